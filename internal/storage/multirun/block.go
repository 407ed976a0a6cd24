package multirun

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/codec"
	"github.com/phasordb/phasordb/series"
)

// A block is a codec block if all versions are ordinary. Otherwise it has the codec block of the preferred
// versions, and then for each run its times and its differing values. docs/internals/formats/leaf.md specifies it.
const (
	// runsHeader is a first byte that no codec block has.
	runsHeader = 2 << 5
	// MaxBlockVersions bounds the decoded size of a block with more than one time.
	MaxBlockVersions = codec.MaxPoints
	minRunBytes      = len(series.RunID{}) + 4
)

// runColumn is the part of a block that describes one run. It identifies a time by its index among the preferred versions.
type runColumn struct {
	run series.RunID
	// spans has the indexes at which the run has a version.
	spans []indexSpan
	// differences has the indexes, as its times, at which the run's value is not the preferred one.
	differences series.Points
}

type indexSpan struct{ start, end int }

var pointBuffers = sync.Pool{New: func() any { return new(series.Points) }}

// AppendBlock appends the encoding of p, which must be a result of MeasurePrefix. preferred is that of SelectPreferred.
func (p Points) AppendBlock(buffer []byte, preferred series.Points) []byte {
	if !slices.ContainsFunc(p.Runs, func(run series.RunID) bool { return !run.IsZero() }) {
		return codec.Append(buffer, p.Times, p.Values)
	}
	return appendColumns(appendNestedBlock(append(buffer, runsHeader), preferred), p.listColumns(preferred))
}

// AssignRuns returns the block in which each of runs, which ascend, has the pointCount points of a codec block. It is a fast path of AppendBlock.
func AssignRuns(codecBlock []byte, pointCount int, runs ...series.RunID) []byte {
	const maxHeaderBytes, maxRunBytes = 8, 24
	buffer := wire.AppendBytes(append(make([]byte, 0, len(codecBlock)+maxHeaderBytes+len(runs)*maxRunBytes), runsHeader), codecBlock)
	columns := make([]*runColumn, len(runs))
	for index, run := range runs {
		columns[index] = &runColumn{run: run, spans: []indexSpan{{0, pointCount}}}
	}
	return appendColumns(buffer, columns)
}

func appendColumns(buffer []byte, columns []*runColumn) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(columns)))
	for _, column := range columns {
		buffer = binary.AppendUvarint(append(buffer, column.run[:]...), uint64(len(column.spans)))
		previousEnd := 0
		for _, span := range column.spans {
			buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(span.start-previousEnd)), uint64(span.end-span.start))
			previousEnd = span.end
		}
		buffer = appendNestedBlock(buffer, column.differences)
	}
	return buffer
}

// appendNestedBlock appends a length and a codec block, which is empty if there is no point.
func appendNestedBlock(buffer []byte, points series.Points) []byte {
	start := len(buffer)
	if len(points.Times) > 0 {
		buffer = codec.Append(buffer, points.Times, points.Values)
	}
	var length [binary.MaxVarintLen64]byte
	return slices.Insert(buffer, start, binary.AppendUvarint(length[:0], uint64(len(buffer)-start))...)
}

// listColumns returns the columns in the order of their runs.
func (p Points) listColumns(preferred series.Points) []*runColumn {
	var columns []*runColumn
	byRun := map[series.RunID]*runColumn{}
	// previous has the columns of the previous time, which are usually those of the next.
	var previous []*runColumn
	for start, index := 0, 0; start < len(p.Times); index++ {
		end := p.FindTimeEnd(start)
		for rank, run := range p.Runs[start:end] {
			if rank == len(previous) || previous[rank].run != run {
				if byRun[run] == nil {
					byRun[run] = &runColumn{run: run}
					columns = append(columns, byRun[run])
				}
				previous = append(previous[:rank], byRun[run])
			}
			previous[rank].addVersion(index, p.Values[start+rank], preferred.Values[index])
		}
		start = end
	}
	slices.SortFunc(columns, func(a, b *runColumn) int { return a.run.Compare(b.run) })
	return columns
}

func (c *runColumn) addVersion(index int, value, preferredValue float64) {
	if last := len(c.spans) - 1; last >= 0 && c.spans[last].end == index {
		c.spans[last].end++
	} else {
		c.spans = append(c.spans, indexSpan{index, index + 1})
	}
	if !isSameValue(value, preferredValue) {
		c.differences.Times, c.differences.Values = append(c.differences.Times, int64(index)), append(c.differences.Values, value)
	}
}

// BlockHasRuns reports whether a version in block belongs to a run.
func BlockHasRuns(block []byte) bool { return len(block) > 0 && block[0] == runsHeader }

// GetPreferredBlock returns the part of block that is the codec block of its preferred versions. It is empty if block is malformed.
func GetPreferredBlock(block []byte) []byte {
	if !BlockHasRuns(block) {
		return block
	}
	return wire.NewDecoder(block, runsHeader).ReadBytes()
}

// DecodeBlock is the inverse of AppendBlock. It uses the memory of reuse if that is large enough, and never panics.
func DecodeBlock(block []byte, reuse Points) (_ Points, err error) {
	if reuse.Reset(); !BlockHasRuns(block) {
		reuse.Times, reuse.Values, err = codec.Decode(block, reuse.Times, reuse.Values)
		return reuse, err
	}
	preferred, decoder := pointBuffers.Get().(*series.Points), wire.NewDecoder(block, runsHeader)
	defer pointBuffers.Put(preferred)
	if preferred.Times, preferred.Values, err = codec.Decode(decoder.ReadBytes(), preferred.Times[:0], preferred.Values[:0]); err != nil {
		return Points{}, err
	}
	columns := readColumns(decoder, len(preferred.Times))
	if err := decoder.Finish(); err != nil {
		return Points{}, err
	}
	return expandColumns(columns, *preferred, reuse)
}

// ListBlockLengths is codec.ListLengths for the blocks of AppendBlock.
func ListBlockLengths(data []byte) []int {
	if !BlockHasRuns(data) {
		return codec.ListLengths(data)
	}
	decoder := wire.NewDecoder(data, runsHeader)
	times, _, err := codec.Decode(decoder.ReadBytes(), nil, nil)
	if err != nil {
		return nil
	}
	readColumns(decoder, len(times))
	return []int{len(data) - decoder.CountRemainingBytes()}
}

func readColumns(decoder *wire.Decoder, timeCount int) []runColumn {
	columns := make([]runColumn, decoder.ReadCount(minRunBytes))
	freeVersionCount := MaxBlockVersions
	if timeCount == 1 {
		freeVersionCount = len(columns)
	}
	for index := range columns {
		column := &columns[index]
		if column.run = series.RunID(decoder.ReadID()); index > 0 && columns[index-1].run.Compare(column.run) >= 0 {
			decoder.Failf("run %s follows run %s", column.run, columns[index-1].run)
		}
		var span indexSpan
		versionCount := 0
		for range decoder.ReadCount(2) {
			span.start = span.end + decoder.ReadBounded(timeCount-span.end)
			span.end = span.start + decoder.ReadBounded(min(timeCount-span.start, freeVersionCount-versionCount))
			column.spans, versionCount = append(column.spans, span), versionCount+span.end-span.start
		}
		freeVersionCount -= versionCount
		if block := decoder.ReadBytes(); len(block) > 0 {
			times, values, err := codec.Decode(block, nil, nil)
			if err != nil || len(times) > versionCount {
				decoder.Failf("run %s has %d versions and %d differing values: %v", column.run, versionCount, len(times), err)
			}
			column.differences = series.Points{Times: times, Values: values}
		}
	}
	return columns
}

// expandColumns sorts the versions of columns by time, with a counting sort.
func expandColumns(columns []runColumn, preferred series.Points, reuse Points) (Points, error) {
	// nextIndexes first has the number of versions of each time, and then the index of its next version.
	nextIndexes := make([]int32, len(preferred.Times))
	for _, column := range columns {
		for _, span := range column.spans {
			for index := span.start; index < span.end; index++ {
				nextIndexes[index]++
			}
		}
	}
	length := 0
	for index, count := range nextIndexes {
		if count == 0 {
			return Points{}, fmt.Errorf("no run has the time %d", preferred.Times[index])
		}
		nextIndexes[index], length = int32(length), length+int(count)
	}
	points := Points{slices.Grow(reuse.Times, length)[:length], slices.Grow(reuse.Values, length)[:length], slices.Grow(reuse.Runs, length)[:length]}
	for _, column := range columns {
		differences, usedCount := column.differences, 0
		for _, span := range column.spans {
			for index := span.start; index < span.end; index++ {
				value := preferred.Values[index]
				if usedCount < len(differences.Times) && differences.Times[usedCount] == int64(index) {
					value = differences.Values[usedCount]
					usedCount++
				}
				next := nextIndexes[index]
				points.Times[next], points.Values[next], points.Runs[next] = preferred.Times[index], value, column.run
				nextIndexes[index]++
			}
		}
		if usedCount < len(differences.Times) {
			return Points{}, fmt.Errorf("run %s has a value at the index %d, which it does not cover", column.run, differences.Times[usedCount])
		}
	}
	return points, nil
}
