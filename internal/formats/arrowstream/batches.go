package arrowstream

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/apache/arrow-go/v18/arrow/bitutil"

	"github.com/phasordb/phasordb/series"
)

const (
	// A column has a validity bitmap and a buffer of cells.
	buffersPerColumn = 2
	float32Bytes     = 4
	wordBytes        = 8
	maxBatchCount    = 1 << 16
)

// decodeBatches sets the points of columns from the messages that follow the schema.
func decodeBatches(data []byte, timeUnit time.Duration, columns []Column, budget Budget) error {
	batches, rowCount, err := splitBatches(data, 1+len(columns))
	if err != nil {
		return err
	}
	if err := budget.ReservePoints(rowCount * max(1, len(columns))); err != nil {
		return err
	}
	times, err := decodeTimes(batches, rowCount, timeUnit)
	if err != nil {
		return err
	}
	for index := range columns {
		columns[index].Points = decodePoints(batches, 1+index, columns[index].isFloat32, times)
	}
	return nil
}

func splitBatches(data []byte, columnCount int) (batches []message, rowCount int, err error) {
	for len(data) > 0 && string(data) != endOfStreamMarker {
		if len(batches) == maxBatchCount {
			return nil, 0, series.Errorf(series.CodeTooLarge, "the stream has more than %d record batches", maxBatchCount)
		}
		var batch message
		batch, data, err = cutMessage(data)
		if err == nil {
			err = batch.validateBatch(columnCount)
		}
		if err != nil {
			return nil, 0, fmt.Errorf("record batch %d: %w", len(batches), err)
		}
		batches = append(batches, batch)
		rowCount += batch.countRows()
	}
	return batches, rowCount, nil
}

func (m message) countRows() int { return int(m.header.getInt64(batchLength)) }

func (m message) validateBatch(columnCount int) error {
	switch {
	case m.headerType != headerRecordBatch:
		return fmt.Errorf("the message has the type %d, expected %d", m.headerType, headerRecordBatch)
	case m.header.hasField(batchCompression):
		return errors.New("compressed buffers are not supported; use Content-Encoding: gzip")
	case m.header.countElements(batchNodes) != columnCount,
		m.header.countElements(batchBuffers) != buffersPerColumn*columnCount:
		return fmt.Errorf("expected the %d columns of the schema", columnCount)
	case m.countRows() < 0 || m.countRows() > len(m.body)/float32Bytes/columnCount: // Buffers could overlap.
		return fmt.Errorf("%d rows of %d columns do not fit in %d bytes", m.countRows(), columnCount, len(m.body))
	}
	for index := range columnCount {
		if length, _ := m.header.getPair(batchNodes, index); length != int64(m.countRows()) {
			return fmt.Errorf("column %d has %d rows, expected %d", index, length, m.countRows())
		}
	}
	return nil
}

// getColumn returns the buffers of a column. validity is nil if no cell is null.
func (m message) getColumn(index int) (validity, cells []byte) {
	if _, nullCount := m.header.getPair(batchNodes, index); nullCount != 0 {
		validity = m.getBuffer(buffersPerColumn * index)
	}
	return validity, m.getBuffer(buffersPerColumn*index + 1)
}

func decodeTimes(batches []message, rowCount int, unit time.Duration) ([]int64, error) {
	times := make([]int64, 0, rowCount)
	maxCount := math.MaxInt64 / int64(unit)
	for _, batch := range batches {
		validity, cells := batch.getColumn(0)
		if validity != nil {
			return nil, errors.New("the column of times has a null")
		}
		for row := range batch.countRows() {
			count := int64(binary.LittleEndian.Uint64(cells[row*wordBytes:]))
			if count > maxCount || count < -maxCount {
				return nil, fmt.Errorf("the time %d in row %d, in units of %v, overflows int64 nanoseconds", count, len(times), unit)
			}
			times = append(times, count*int64(unit))
		}
	}
	return times, nil
}

func decodePoints(batches []message, columnIndex int, isFloat32 bool, times []int64) series.Points {
	points := series.Points{Times: times, Values: make([]float64, 0, len(times))}
	hasNull := slices.ContainsFunc(batches, func(batch message) bool {
		validity, _ := batch.getColumn(columnIndex)
		return validity != nil
	})
	if hasNull {
		points.Times = make([]int64, 0, len(times))
	}
	for _, batch := range batches {
		validity, cells := batch.getColumn(columnIndex)
		for row := range batch.countRows() {
			if validity != nil && bitutil.BitIsNotSet(validity, row) {
				continue
			}
			if hasNull {
				points.Times = append(points.Times, times[row])
			}
			points.Values = append(points.Values, decodeValue(cells, row, isFloat32))
		}
		times = times[batch.countRows():]
	}
	return points
}

func decodeValue(cells []byte, row int, isFloat32 bool) float64 {
	if isFloat32 {
		return float64(math.Float32frombits(binary.LittleEndian.Uint32(cells[row*float32Bytes:])))
	}
	return math.Float64frombits(binary.LittleEndian.Uint64(cells[row*wordBytes:]))
}
