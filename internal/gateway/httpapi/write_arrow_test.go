package httpapi

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

// encodeArrow returns a stream with the columns time, a and b, and two record batches of the JSON rows.
func encodeArrow(t testing.TB, timeType, valueType arrow.DataType, rows string, options ...ipc.Option) []byte {
	metadata := arrow.MetadataFrom(map[string]string{"unit": "V", "PARQUET:field_id": "1"})
	schema := arrow.NewSchema([]arrow.Field{
		{Name: "time", Type: timeType, Nullable: true},
		{Name: "a", Type: arrow.PrimitiveTypes.Float64, Nullable: true, Metadata: metadata},
		{Name: "b", Type: valueType, Nullable: true},
	}, nil)
	batch, _, err := array.RecordFromJSON(memory.DefaultAllocator, schema, strings.NewReader(rows))
	require.NoError(t, err)
	var body bytes.Buffer
	writer := ipc.NewWriter(&body, append(options, ipc.WithSchema(schema))...)
	require.NoError(t, writer.Write(batch.NewSlice(0, 1)))
	require.NoError(t, writer.Write(batch.NewSlice(1, batch.NumRows())))
	require.NoError(t, writer.Close())
	return body.Bytes()
}

func encodeValidArrow(t testing.TB, options ...ipc.Option) []byte {
	const rows = `[{"time": 3, "a": 0.1, "b": 1.5}, {"time": -1, "a": 0.2, "b": null}, {"time": 2, "a": 0.3, "b": 2.5}]`
	return encodeArrow(t, arrow.FixedWidthTypes.Timestamp_us, arrow.PrimitiveTypes.Float32, rows, options...)
}

func TestArrowColumnsBecomeRunsWithoutTheirNulls(t *testing.T) {
	runs, err := parseArrowRequest(encodeValidArrow(t), new(writeMeter))
	require.NoError(t, err)
	require.Len(t, runs, 2)
	require.Equal(t, series.Stream{ID: series.IDFromName("a"), Name: "a", Tags: map[string]string{"unit": "V"}}, runs[0].Stream)
	require.Equal(t, series.Points{Times: []int64{3000, -1000, 2000}, Values: []float64{0.1, 0.2, 0.3}}, runs[0].Points)
	require.Equal(t, series.Points{Times: []int64{3000, 2000}, Values: []float64{1.5, 2.5}}, runs[1].Points)
}

func TestInvalidArrowBodyIsRefusedWithItsCause(t *testing.T) {
	integer, float := arrow.PrimitiveTypes.Int64, arrow.PrimitiveTypes.Float64
	valid := encodeValidArrow(t)
	for expected, body := range map[string][]byte{
		"must have timestamps":          encodeArrow(t, float, float, `[{"time": 1}]`),
		`column "b": expected the type`: encodeArrow(t, integer, integer, `[{"time": 1}]`),
		"times has a null":              encodeArrow(t, integer, float, `[{"a": 1}]`),
		"overflows":                     encodeArrow(t, arrow.FixedWidthTypes.Timestamp_s, float, `[{"time": 10000000000}]`),
		"compressed buffers":            encodeValidArrow(t, ipc.WithLZ4()),
		"streaming format":              slices.Concat([]byte("ARROW1\x00\x00"), valid),
		"end-of-stream marker":          slices.Concat(valid, valid),
		"truncated":                     valid[:len(valid)-16],
	} {
		_, err := parseArrowRequest(body, new(writeMeter))
		require.ErrorContains(t, err, expected)
		require.True(t, series.HasCode(err, series.CodeInvalid), "err=%v", err)
	}
}

func TestArrowPointsAreReservedFromThePool(t *testing.T) {
	const rowCount = 1000
	rows := "[" + formatList(`{"time": %d}`, rowCount) + "]"
	body := encodeArrow(t, arrow.PrimitiveTypes.Int64, arrow.PrimitiveTypes.Float32, rows)
	lease := budget.NewPool(task.System, writeMemory).NewLease(nil)
	_, err := parseArrowRequest(body, &writeMeter{ctx: t.Context(), lease: lease})
	require.NoError(t, err)
	require.GreaterOrEqual(t, lease.SizeBytes(), int64(2*rowCount*pointBytes))
}

func TestCorruptArrowLengthsCauseNoLargeAllocation(t *testing.T) {
	valid := encodeValidArrow(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for offset := range len(valid) - 3 {
		for _, word := range []uint32{0, 1 << 28, 1<<31 - 1, 1<<32 - 4} {
			body := slices.Clone(valid)
			binary.LittleEndian.PutUint32(body[offset:], word)
			runs, _ := parseArrowRequest(body, new(writeMeter))
			for _, run := range runs {
				require.Len(t, run.Points.Values, len(run.Points.Times), "offset=%d word=%#x", offset, word)
			}
		}
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<28))
}
