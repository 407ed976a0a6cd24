package importfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"
)

// craftedFile is a Parquet file whose columns all refer to one page, and whose footer agrees with that page.
type craftedFile struct {
	node                          parquet.Node
	columnCount                   int
	valueCount, uncompressedBytes int32
	encoding                      format.Encoding
	codec                         format.CompressionCodec
	values                        []byte
}

func (c craftedFile) encodeFile(t *testing.T) string {
	columns := parquet.Group{"time": c.node}
	for index := 1; index < c.columnCount; index++ {
		columns[fmt.Sprint("value", index)] = c.node
	}
	var empty bytes.Buffer
	require.NoError(t, parquet.NewWriter(&empty, parquet.NewSchema("table", columns)).Close())
	template, err := parquet.OpenFile(bytes.NewReader(empty.Bytes()), int64(empty.Len()))
	require.NoError(t, err)

	body, err := parquet.LookupCompressionCodec(c.codec).Encode(nil, c.values)
	require.NoError(t, err)
	header := format.PageHeader{CompressedPageSize: int32(len(body)), UncompressedPageSize: max(c.uncompressedBytes, int32(len(c.values)))}
	header.DataPageHeader.V = format.DataPageHeader{NumValues: c.valueCount, Encoding: c.encoding}
	header.DataPageHeader.Valid = true
	page, err := thrift.Marshal(new(thrift.CompactProtocol), &header)
	require.NoError(t, err)
	page = append(page, body...)

	group := format.RowGroup{NumRows: int64(c.valueCount)}
	for _, path := range template.Schema().Columns() {
		group.Columns = append(group.Columns, format.ColumnChunk{MetaData: format.ColumnMetaData{
			Type: format.Type(c.node.Type().Kind()), PathInSchema: path, Codec: c.codec, NumValues: group.NumRows, DataPageOffset: 4,
			TotalCompressedSize: int64(len(page)), TotalUncompressedSize: int64(header.UncompressedPageSize),
		}})
	}
	metadata := *template.Metadata()
	metadata.NumRows = group.NumRows
	metadata.RowGroups = []format.RowGroup{group}
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), &metadata)
	require.NoError(t, err)
	return "PAR1" + string(page) + string(binary.LittleEndian.AppendUint32(footer, uint32(len(footer)))) + "PAR1"
}

// encodeZeroList returns valueCount zeros in the encoding DELTA_BINARY_PACKED, with two bytes for each block.
func encodeZeroList(valueCount uint64) (list []byte) {
	const blockValueCount = 1 << 16
	for _, field := range []uint64{blockValueCount, 1, valueCount, 0} {
		list = binary.AppendUvarint(list, field)
	}
	return append(list, make([]byte, 2*((valueCount+blockValueCount-2)/blockValueCount))...)
}

// encodeRepeatedText returns valueCount equal texts in the encoding DELTA_BYTE_ARRAY.
func encodeRepeatedText(t *testing.T, valueCount int, textBytes int32) []byte {
	prefixLengths, suffixLengths := slices.Repeat([]int32{textBytes}, valueCount), make([]int32, valueCount)
	prefixLengths[0], suffixLengths[0] = 0, textBytes
	prefixes, err := parquet.DeltaBinaryPacked.EncodeInt32(nil, prefixLengths)
	require.NoError(t, err)
	suffixes, err := parquet.DeltaBinaryPacked.EncodeInt32(nil, suffixLengths)
	require.NoError(t, err)
	return slices.Concat(prefixes, suffixes, make([]byte, textBytes))
}

func TestParquetPagesWithHugeSizesAreRejected(t *testing.T) {
	const tooLarge, tooManyValues = "smaller pages", "its delta encoding declares 134217728 values"
	integers, texts := parquet.Leaf(parquet.Int64Type), parquet.String()
	for name, test := range map[string]struct {
		file     craftedFile
		expected string
	}{
		"uncompressed size": {craftedFile{node: integers, valueCount: 1, uncompressedBytes: math.MaxInt32, codec: format.Gzip}, tooLarge},
		"value count":       {craftedFile{node: integers, valueCount: 1 << 27, encoding: format.DeltaBinaryPacked, values: encodeZeroList(1 << 27)}, tooLarge},
		"sum of columns": {
			craftedFile{node: integers, columnCount: 100, valueCount: 1 << 20, encoding: format.DeltaBinaryPacked, values: encodeZeroList(1 << 20)}, tooLarge,
		},
		"count of integers": {
			craftedFile{node: integers, valueCount: 1, encoding: format.DeltaBinaryPacked, codec: format.Zstd, values: encodeZeroList(1 << 27)}, tooManyValues,
		},
		"count of lengths": {craftedFile{node: texts, valueCount: 1, encoding: format.DeltaLengthByteArray, values: encodeZeroList(1 << 27)}, tooManyValues},
		"count of suffixes": {
			craftedFile{node: texts, valueCount: 2, encoding: format.DeltaByteArray, values: append(encodeZeroList(2), encodeZeroList(1<<27)...)}, tooManyValues,
		},
		"shared prefixes": {craftedFile{node: texts, valueCount: 1 << 17, encoding: format.DeltaByteArray, values: encodeRepeatedText(t, 1<<17, 1<<12)}, tooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			require.ErrorContains(t, checkImport(t, test.file.encodeFile(t)), test.expected)
		})
	}
}

func TestParquetDictionaryThatExpandsToHugeTextIsRejected(t *testing.T) {
	type reading struct {
		Time    int64  `parquet:"time,timestamp(millisecond),dict"`
		Comment string `parquet:"comment,dict"`
	}
	rows := slices.Repeat([]reading{{noon / 1e6, strings.Repeat("x", 1<<20)}}, 129)
	var file strings.Builder
	require.NoError(t, parquet.Write(&file, rows, parquet.Compression(&parquet.Zstd)))
	require.ErrorContains(t, checkImport(t, file.String()), "bytes of text")
}

func TestDeltaEncodedParquetIsReadWithEachCodecAndPageVersion(t *testing.T) {
	type reading struct {
		Time    int64  `parquet:"time,timestamp(millisecond),delta"`
		Voltage string `parquet:"voltage,delta,optional"`
		Absent  string `parquet:"absent,delta,optional"`
	}
	var rows []reading
	for index := range int64(1000) {
		rows = append(rows, reading{Time: noon/1e6 + index, Voltage: fmt.Sprint(index*index, ".5")})
	}
	for _, codec := range []compress.Codec{&parquet.Uncompressed, &parquet.Snappy, &parquet.Gzip, &parquet.Brotli, &parquet.Zstd, &parquet.Lz4Raw} {
		for _, version := range []int{1, 2} {
			var file strings.Builder
			require.NoError(t, parquet.Write(&file, rows, parquet.Compression(codec), parquet.DataPageVersion(version)))
			result, err := importFiles(t, Options{}, "file", file.String())
			require.NoError(t, err, "codec=%v version=%d", codec, version)
			require.EqualValues(t, len(rows), result.Points)
		}
	}
}
