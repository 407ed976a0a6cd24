package table

import (
	"bytes"
	"context"
	"encoding/base64"
	"io"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/parquet-go/parquet-go"

	"github.com/phasordb/phasordb/series"
)

// A row group is buffered in memory until it has this many cells.
const rowGroupCellCount = 4 << 20

// orderedGroup keeps the order of its fields, which parquet.Group sorts by name.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }

func (g *orderedGroup) addField(name string, node parquet.Node) {
	g.Group[name] = node
	g.fields = append(g.fields, parquet.Group{name: node}.Fields()...)
}

func newParquetWriter(output io.Writer, schema Schema) Writer {
	// pyarrow adds columns with these names while it reads a file.
	names := schema.listFieldNames("__fragment_index", "__batch_index", "__last_in_fragment", "__filename")
	return newColumnarWriter(output, Format{Name: "parquet"}, schema, names)
}

// newParquetFile starts a file whose columns are those of root and of schema.
func newParquetFile(output io.Writer, root orderedGroup, schema *arrow.Schema) *parquet.GenericWriter[any] {
	// Each column allocates a page buffer.
	pageBytes := min(parquet.DefaultPageBufferSize, 8*rowGroupCellCount/len(root.fields))
	return parquet.NewGenericWriter[any](output, parquet.NewSchema("table", root),
		parquet.Compression(&parquet.Snappy), parquet.PageBufferSize(pageBytes), parquet.KeyValueMetadata("ARROW:schema", encodeArrowSchema(schema)))
}

// EncodeParquet returns the same file as an export of the points of stream.
func EncodeParquet(ctx context.Context, stream series.Stream, points series.Points) ([]byte, error) {
	var file bytes.Buffer
	writer := newParquetWriter(&file, Schema{IsJoin: true, Columns: []Column{NewColumn(stream)}})
	defer writer.Release()
	err := writer.Write(ctx, series.Rows{Times: points.Times, Columns: []series.Cells{{Values: points.Values}}})
	if err == nil {
		err = writer.Finish()
	}
	return file.Bytes(), err
}

// encodeArrowSchema returns the form in which Arrow's libraries store a schema in a Parquet file, which has no field for units.
func encodeArrowSchema(schema *arrow.Schema) string {
	var message bytes.Buffer
	payload := ipc.GetSchemaPayload(schema, memory.DefaultAllocator)
	_, _ = payload.WritePayload(&message) // Writes to a bytes.Buffer do not fail.
	return base64.StdEncoding.EncodeToString(message.Bytes())
}
