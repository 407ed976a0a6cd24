package table

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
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
	maxTimestamp = math.MaxUint32 - 1
)

// COMTRADEDevice is the recording device of an export.
const COMTRADEDevice = "PhasorDB"

// comtradeWriter writes IEEE C37.111-2013 with FLOAT32 data. The configuration
// depends on every row, so the rows wait in a spool.
type comtradeWriter struct {
	configuration io.Writer
	data          io.Writer // Nil for a combined file.
	columns       []comtradeColumn
	triggerTime   *int64

	spool               spool
	extents             []extent
	rowCount            int64
	startTime, lastTime int64
	rate                rateEstimator
	buffer              []byte
}

// NewCOMTRADEWriter returns a Writer of a .cfg file and a .dat file.
func NewCOMTRADEWriter(configuration, data io.Writer, schema Schema) Writer {
	w := &comtradeWriter{configuration: configuration, data: data, triggerTime: schema.TriggerTime}
	for _, column := range schema.Columns {
		w.columns = append(w.columns, newCOMTRADEColumn(column))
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
		w.rate.addTime(timestamp)
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(timestamp))
		for index, cells := range rows.Columns {
			if err := w.columns[index].observePoint(timestamp, cells.Values[row]); err != nil {
				return err
			}
			buffer = binary.LittleEndian.AppendUint32(buffer, math.Float32bits(float32(cells.Values[row])))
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
	for _, column := range w.columns {
		if column.minInterval > 0 && column.minInterval < tick {
			return series.Errorf(series.CodeInvalid, "stream %q has points %v apart, but the 32-bit timestamps of this COMTRADE record "+
				"resolve only %v; select a shorter interval with start and end, or another format",
				column.Name, time.Duration(column.minInterval), time.Duration(tick))
		}
	}
	channels := selectChannels(w.columns)
	recordBytes := recordHeaderBytes + 4*len(channels.analogIndexes) + channels.countDigitalBytes()
	header, data := w.formatConfiguration(channels, tick), w.data
	if data == nil {
		data = w.configuration
		header = "--- file type: CFG ---\r\n" + header + "--- file type: INF ---\r\n\r\n--- file type: HDR ---\r\n\r\n" +
			fmt.Sprintf("--- file type: DAT FLOAT32: %d ---\r\n", w.rowCount*int64(recordBytes))
	}
	if _, err := io.WriteString(w.configuration, header); err != nil {
		return err
	}
	var records []byte
	var sampleNumber uint32
	for _, source := range w.extents {
		if w.buffer, err = w.spool.read(source, w.buffer); err != nil {
			return err
		}
		records = records[:0]
		for row := range slices.Chunk(w.buffer, recordHeaderBytes+4*len(w.columns)) {
			sampleNumber++
			offset := binary.LittleEndian.Uint64(row) - uint64(w.startTime)
			records = binary.LittleEndian.AppendUint32(records, sampleNumber)
			records = binary.LittleEndian.AppendUint32(records, uint32(offset/tick+offset%tick*2/tick))
			records = w.appendValues(records, channels, row[recordHeaderBytes:])
		}
		if _, err := data.Write(records); err != nil {
			return err
		}
	}
	return nil
}

// appendValues appends the analog values and the digital words of a row. cells has a float32 for each column.
func (w *comtradeWriter) appendValues(buffer []byte, channels comtradeChannels, cells []byte) []byte {
	for _, index := range channels.analogIndexes {
		buffer = binary.LittleEndian.AppendUint32(buffer, binary.LittleEndian.Uint32(cells[4*index:]))
	}
	bitOffset := 8 * len(buffer)
	buffer = append(buffer, make([]byte, channels.countDigitalBytes())...)
	for _, index := range channels.digitalIndexes {
		word := uint16(math.Float32frombits(binary.LittleEndian.Uint32(cells[4*index:])))
		for bit := range w.columns[index].bitCount {
			buffer[bitOffset/8] |= byte(word>>bit&1) << (bitOffset % 8)
			bitOffset++
		}
	}
	return buffer
}

func (w *comtradeWriter) formatConfiguration(channels comtradeChannels, tickNanoseconds uint64) string {
	station := toField(cmp.Or(findStation(w.columns), COMTRADEDevice), maxStationLength)
	lines := append([]string{station + "," + COMTRADEDevice + ",2013"}, channels.formatLines(w.columns)...)
	rate, rateCount := w.rate.findRate(), "1"
	if rate == 0 { // Only the timestamps apply.
		rateCount = "0"
	}
	lines = append(lines,
		formatDecimal(findLineFrequency(w.columns)), // The reader of the Grid Solutions Framework rejects an empty one.
		rateCount, formatDecimal(rate)+","+strconv.FormatInt(w.rowCount, 10),
		formatCOMTRADETime(w.startTime), formatCOMTRADETime(*cmp.Or(w.triggerTime, &w.startTime)),
		"FLOAT32", formatDecimal(float64(tickNanoseconds)/float64(time.Microsecond)),
		"0,0", // UTC.
		"0,0", // Time quality and leap second.
	)
	return strings.Join(lines, "\r\n") + "\r\n"
}

// formatCOMTRADETime writes six fractional digits, which make the microsecond the base unit of the timestamps.
// Nine would select the nanosecond, which the reader of the Grid Solutions Framework ignores.
func formatCOMTRADETime(timestamp int64) string {
	return time.Unix(0, timestamp).UTC().Format("02/01/2006,15:04:05.000000")
}

func formatDecimal(number float64) string { return strconv.FormatFloat(number, 'f', -1, 64) }

func (w *comtradeWriter) Release() { w.spool.release() }
