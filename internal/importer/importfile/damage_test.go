package importfile

import (
	"encoding/binary"
	"flag"
	"maps"
	"math"
	"math/rand/v2"
	"runtime/metrics"
	"slices"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/gopacket/gopacket/layers"
	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
)

// maxAllocatedBytes bounds the sum of the allocations for a file of a few kilobytes.
const maxAllocatedBytes = 256 << 20

var mutationCount = flag.Int("mutations", 200, "the number of damaged copies of each sample file")

func encodeArrowFile(t testing.TB, options ...ipc.Option) string {
	metadata := arrow.MetadataFrom(map[string]string{"unit": "V"})
	schema := arrow.NewSchema([]arrow.Field{
		{Name: "time", Type: arrow.FixedWidthTypes.Timestamp_s},
		{Name: "device", Type: &arrow.DictionaryType{IndexType: arrow.PrimitiveTypes.Int8, ValueType: arrow.BinaryTypes.String}},
		{Name: "comment", Type: arrow.BinaryTypes.StringView},
		{Name: "trace", Type: arrow.ListOf(arrow.PrimitiveTypes.Int8)},
		{Name: "voltage", Type: arrow.PrimitiveTypes.Float32, Nullable: true, Metadata: metadata},
	}, &metadata)
	record, _, err := array.RecordFromJSON(memory.DefaultAllocator, schema, strings.NewReader(`[
		{"time": 1706788800, "device": "north", "comment": "longer than a view holds", "trace": [1], "voltage": 230},
		{"time": 1706788800, "device": "south", "comment": "longer than a view holds", "trace": [], "voltage": null}]`))
	require.NoError(t, err)
	var file strings.Builder
	writer, err := ipc.NewFileWriter(&file, append(options, ipc.WithSchema(schema))...)
	require.NoError(t, err)
	require.NoError(t, writer.Write(record))
	require.NoError(t, writer.Close())
	return file.String()
}

func encodeParquetFile(t testing.TB, options ...parquet.WriterOption) string {
	type reading struct {
		Time    int64   `parquet:"time,timestamp(millisecond),delta"`
		Device  string  `parquet:"device,dict"`
		Comment string  `parquet:"comment,delta"`
		Voltage float64 `parquet:"voltage,optional"`
		Trip    bool    `parquet:"trip"`
	}
	var rows []reading
	for index := range int64(20) {
		rows = append(rows, reading{noon/1e6 + index, "north", "none", float64(index), index > 10})
	}
	var file strings.Builder
	require.NoError(t, parquet.Write(&file, rows, options...))
	return file.String()
}

// buildSampleFiles returns a small valid file of each format, by name.
func buildSampleFiles(t testing.TB) map[string]string {
	config, frames := encodeConfig(7), encodeFrames(7, 0, 3)
	return map[string]string{
		"Arrow stream":       exportTable(t, "arrow", exportedSchema, buildRows(5)),
		"Arrow file":         encodeArrowFile(t),
		"Arrow with LZ4":     encodeArrowFile(t, ipc.WithLZ4()),
		"Arrow with zstd":    encodeArrowFile(t, ipc.WithZstd()),
		"Parquet export":     exportTable(t, "parquet", exportedSchema, buildRows(5)),
		"Parquet":            encodeParquetFile(t),
		"Parquet with LZ4":   encodeParquetFile(t, parquet.Compression(&parquet.Lz4Raw)),
		"COMTRADE export":    exportTable(t, "comtrade", exportedSchema, buildRows(5)),
		"COMTRADE in ASCII":  combineRecord(recordConfig, asciiSamples),
		"COMTRADE in binary": combineRecord(editConfig("ASCII", "BINARY", "1\n1000,3", "2\n1000,2\n500,3"), encodeSamples[int16](t, 0)),
		"C37.118 frames":     string(config) + string(frames),
		"pcap with TCP": encodeCapture(t, layers.LinkTypeRaw, math.MaxUint16,
			encodeSegment(t, 0, nil), encodeSegment(t, 1, config), encodeSegment(t, 1+uint32(len(config)), frames)),
		"pcap with ERSPAN": encodeCapture(t, layers.LinkTypeRaw, math.MaxUint16,
			encodeTunnel(t, encodeDatagram(t, layers.EthernetTypeIPv4, 1, config)), encodeTunnel(t, encodeDatagram(t, layers.EthernetTypeIPv4, 1, frames))),
		"pcapng": encodeReorderedCapture(t),
	}
}

func countAllocatedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// checkImport requires that content is read in bounded memory, and yields either an error or a correct summary.
func checkImport(t *testing.T, content string) error {
	initialBytes := countAllocatedBytes()
	result, err := importFiles(t, Options{}, "file", content)
	require.Less(t, countAllocatedBytes()-initialBytes, uint64(maxAllocatedBytes), "the error is: %v", err)
	if err != nil {
		return err
	}
	var expected int
	for _, run := range result.runs {
		expected += len(slices.Compact(slices.Sorted(slices.Values(run.Points.Times))))
	}
	require.EqualValues(t, expected, result.Points)
	return nil
}

// damageFile overwrites a few parts of content, mostly with the large lengths of each encoding of integers.
func damageFile(random *rand.Rand, content string) string {
	replacements := []string{"\x00", "\xff", "\xff\xff\xff\x7f", "\xfe\xff\xff\xff\x07", "9999999999", string([]byte{byte(random.Uint32())})}
	data := []byte(content)
	for range 1 + random.IntN(2) {
		copy(data[random.IntN(len(data)):], replacements[random.IntN(len(replacements))])
	}
	return string(data)
}

func TestRandomlyDamagedFilesAreReadInBoundedMemory(t *testing.T) {
	for name, content := range buildSampleFiles(t) {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, checkImport(t, content))
			random := rand.New(rand.NewPCG(1, 0))
			for range *mutationCount {
				_ = checkImport(t, damageFile(random, content)) // Some damage only changes a value.
			}
		})
	}
}

func TestParquetFooterWithHugeCountsIsRejected(t *testing.T) {
	const version, structList = "\x15\x02", "\x19\xfc"
	const nestingDepth, group, leaf = 30_000, "\x35\x00\x18\x01a\x15\x02\x00", "\x15\x04\x25\x00\x18\x01a\x00"
	for _, schema := range []string{
		string(binary.AppendUvarint(nil, math.MaxInt32)),
		string(binary.AppendUvarint(nil, nestingDepth+1)) + strings.Repeat(group, nestingDepth) + leaf,
	} {
		footer := version + structList + schema + "\x16\x00\x19\x0c\x00"
		file := "PAR1" + footer + string(binary.LittleEndian.AppendUint32(nil, uint32(len(footer)))) + "PAR1"
		require.ErrorContains(t, checkImport(t, file), "truncated or damaged")
	}
}

func FuzzImport(f *testing.F) {
	files := buildSampleFiles(f)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		f.Add(files[name])
	}
	f.Fuzz(func(t *testing.T, content string) { _ = checkImport(t, content) })
}
