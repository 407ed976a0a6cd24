package table

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/phasordb/phasordb/series"
)

const (
	// A record of the data file starts with a uint32 sample number and a uint32
	// timestamp. In the spool, the same 8 bytes hold Unix nanoseconds.
	recordHeaderBytes = 8
	// The timestamp 0xFFFFFFFF means "missing".
	maxTimestamp       = math.MaxUint32 - 1
	maxChannelIDLength = 128
	maxUnitLength      = 32
)

// comtradeWriter writes IEEE C37.111-2013 with FLOAT32 data. The configuration
// depends on every row, so the rows wait in a spool.
type comtradeWriter struct {
	configuration io.Writer
	data          io.Writer // Nil for a combined file.
	columns       []Column

	spool               spool
	extents             []extent
	rowCount            int64
	startTime, lastTime int64
	limits              [][2]float32 // The minimum and the maximum of each column.
	buffer              []byte
}

// NewCOMTRADEWriter returns a Writer of a .cfg file and a .dat file.
func NewCOMTRADEWriter(configuration, data io.Writer, schema Schema) Writer {
	w := &comtradeWriter{configuration: configuration, data: data, columns: schema.Columns}
	for range schema.Columns {
		w.limits = append(w.limits, [2]float32{math.MaxFloat32, -math.MaxFloat32})
	}
	return w
}

func newCombinedCOMTRADEWriter(output io.Writer, schema Schema) Writer {
	return NewCOMTRADEWriter(output, nil, schema)
}

func (w *comtradeWriter) Write(_ context.Context, rows series.Rows) error {
	buffer := w.buffer[:0]
	for row, timestamp := range rows.Times {
		if w.rowCount++; w.rowCount == 1 {
			w.startTime = time.Unix(0, timestamp).Truncate(time.Microsecond).UnixNano()
		}
		w.lastTime = timestamp
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(timestamp))
		for index, cells := range rows.Columns {
			value := float32(cells.Values[row])
			if math.Abs(float64(value)) <= math.MaxFloat32 {
				w.limits[index] = [2]float32{min(w.limits[index][0], value), max(w.limits[index][1], value)}
			}
			buffer = binary.LittleEndian.AppendUint32(buffer, math.Float32bits(value))
		}
	}
	appended, err := w.spool.append(buffer)
	w.buffer, w.extents = buffer, append(w.extents, appended)
	return err
}

func (w *comtradeWriter) Finish() (err error) {
	// The finest power of ten of nanoseconds in which the last timestamp fits.
	tick := uint64(1)
	for uint64(w.lastTime-w.startTime)/tick >= maxTimestamp {
		tick *= 10
	}
	recordBytes := recordHeaderBytes + 4*len(w.columns)
	header, data := w.formatConfiguration(tick), w.data
	if data == nil {
		data = w.configuration
		header = "--- file type: CFG ---\r\n" + header + "--- file type: INF ---\r\n\r\n--- file type: HDR ---\r\n\r\n" +
			fmt.Sprintf("--- file type: DAT FLOAT32: %d ---\r\n", w.rowCount*int64(recordBytes))
	}
	if _, err := io.WriteString(w.configuration, header); err != nil {
		return err
	}
	output, sampleNumber := bufio.NewWriter(data), uint32(0)
	for _, source := range w.extents {
		if w.buffer, err = w.spool.read(source, w.buffer); err != nil {
			return err
		}
		for record := w.buffer; len(record) > 0; record = record[recordBytes:] {
			sampleNumber++
			offset := binary.LittleEndian.Uint64(record) - uint64(w.startTime)
			binary.LittleEndian.PutUint32(record, sampleNumber)
			binary.LittleEndian.PutUint32(record[4:], uint32(offset/tick+offset%tick*2/tick))
		}
		if _, err := output.Write(w.buffer); err != nil {
			return err
		}
	}
	return output.Flush()
}

func (w *comtradeWriter) formatConfiguration(tickNanoseconds uint64) string {
	lines := []string{"PhasorDB,export,2013", fmt.Sprintf("%[1]d,%[1]dA,0D", len(w.columns))}
	var names []string
	for _, column := range w.columns {
		names = append(names, column.Name)
	}
	channelIDs := makeDistinct(names, func(name string) string { return toField(name, maxChannelIDLength) })
	for index, column := range w.columns {
		low, high := w.limits[index][0], w.limits[index][1]
		if low > high {
			low, high = 0, 0
		}
		lines = append(lines, fmt.Sprintf("%d,%s,,,%s,1,0,0,%.7G,%.7G,1,1,P", index+1,
			channelIDs[index], toField(cmp.Or(column.Unit, "NONE"), maxUnitLength), low, high))
	}
	// Six fractional digits make the microsecond the base unit of the timestamps. Nine would select the
	// nanosecond, which the reader of the Grid Solutions Framework ignores. It also needs a line frequency.
	start := time.Unix(0, w.startTime).UTC().Format("02/01/2006,15:04:05.000000")
	timeMultiplier := float64(tickNanoseconds) / float64(time.Microsecond)
	lines = append(lines,
		strconv.FormatFloat(w.findLineFrequency(), 'f', -1, 64),
		"0", "0,"+strconv.FormatInt(w.rowCount, 10), // There is no fixed rate: the timestamps apply.
		start, start, "FLOAT32", strconv.FormatFloat(timeMultiplier, 'f', -1, 64),
		"0,0", // UTC.
		"0,0", // Time quality and leap second.
	)
	return strings.Join(lines, "\r\n") + "\r\n"
}

// findLineFrequency returns the nominal frequency on which the columns agree, or 0 for an unknown one.
func (w *comtradeWriter) findLineFrequency() (result float64) {
	for index, column := range w.columns {
		frequency := cmp.Or(column.NominalFrequency, inferNominalFrequency(column, float64(w.limits[index][1])))
		if frequency != 0 && result != 0 && frequency != result {
			return 0
		}
		result = cmp.Or(result, frequency)
	}
	return result
}

// inferNominalFrequency returns 50 or 60 for a column of frequencies whose maximum is near that value, and otherwise 0.
func inferNominalFrequency(column Column, maximum float64) float64 {
	const toleranceHertz = 3
	isFrequency := strings.EqualFold(column.Unit, "Hz") || strings.Contains(strings.ToLower(column.Name), "freq")
	for _, nominal := range []float64{50, 60} {
		if isFrequency && math.Abs(maximum-nominal) <= toleranceHertz {
			return nominal
		}
	}
	return 0
}

// toField removes the commas that the format cannot quote, and keeps the last
// maxLength characters, which are the most specific part of a stream name.
func toField(text string, maxLength int) string {
	characters := []rune(strings.ReplaceAll(text, ",", ";"))
	return string(characters[max(0, len(characters)-maxLength):])
}

func (w *comtradeWriter) Release() { w.spool.release() }
