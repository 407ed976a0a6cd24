package importer

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/snappy"

	"github.com/phasordb/phasordb/series"
)

// timeBlockBytes is the size at which a timeBlock is compressed. Each timeLog has one that is not.
const timeBlockBytes = 2048

// Repeats describes the occurrences of times after their first.
type Repeats struct {
	Count int64
	// Earliest is the lowest repeated time, if Count is positive.
	Earliest int64
}

func (r *Repeats) add(other Repeats) {
	if other.Count > 0 && (r.Count == 0 || other.Earliest < r.Earliest) {
		r.Earliest = other.Earliest
	}
	r.Count += other.Count
}

// PointIndex records the times of each stream, to count exactly the points that replace earlier ones.
// The zero value is ready.
type PointIndex struct {
	// logs is keyed by stream name. Streams share a log while they have the same times, as most columns of a file do.
	logs map[string]*timeLog
}

func (x *PointIndex) addRuns(runs []Run) {
	if x.logs == nil {
		x.logs = map[string]*timeLog{}
	}
	for len(runs) > 0 {
		log, times := x.logs[runs[0].Name], runs[0].Points.Times
		count := 1
		for count < len(runs) && runs[count].Key == runs[0].Key && x.logs[runs[count].Name] == log &&
			slices.Equal(runs[count].Points.Times, times) {
			count++
		}
		if len(times) > 0 {
			x.detachLog(log, runs[:count]).appendTimes(times)
		}
		runs = runs[count:]
	}
}

// detachLog returns a log with the content of shared, which may be nil, that only the streams of runs use.
func (x *PointIndex) detachLog(shared *timeLog, runs []Run) *timeLog {
	if shared != nil && shared.streamCount == len(runs) {
		return shared
	}
	log := &timeLog{key: runs[0].Key, streamCount: len(runs)}
	if shared != nil {
		shared.streamCount -= len(runs)
		log.sealed, log.open = slices.Clone(shared.sealed), shared.open
		log.open.data = slices.Clone(shared.open.data)
	}
	for _, run := range runs {
		x.logs[run.Name] = log
	}
	return log
}

// CountRepeats returns the points that have the stream and the time of an earlier point, and
// a lower bound of the number of their rows, which is exact if no cell is blank.
func (x *PointIndex) CountRepeats() (total Repeats, rowCount int64) {
	repeatsByLog := map[*timeLog]Repeats{}
	rowCountsByKey := map[string]int64{}
	for _, log := range x.logs {
		repeats, isCounted := repeatsByLog[log]
		if !isCounted {
			repeats = log.countRepeats()
			repeatsByLog[log] = repeats
		}
		total.add(repeats)
		rowCountsByKey[log.key] = max(rowCountsByKey[log.key], repeats.Count)
	}
	for _, count := range rowCountsByKey {
		rowCount += count
	}
	return total, rowCount
}

// findTimeRange returns the lowest and the highest time.
func (x *PointIndex) findTimeRange() (minTime, maxTime int64) {
	minTime, maxTime = series.EndOfTime, series.MinTime
	for _, log := range x.logs {
		for _, block := range log.sealed {
			minTime, maxTime = min(minTime, block.minTime), max(maxTime, block.maxTime)
		}
		minTime, maxTime = min(minTime, log.open.minTime), max(maxTime, log.open.maxTime)
	}
	return minTime, maxTime
}

// timeLog is a compressed sequence of times in any order.
type timeLog struct {
	key         string // That of all of its streams.
	streamCount int
	sealed      []timeBlock
	open        timeBlock // Never empty.
}

func (l *timeLog) appendTimes(times []int64) {
	for _, timestamp := range times {
		if len(l.open.data) > timeBlockBytes-binary.MaxVarintLen64 {
			l.sealed = append(l.sealed, l.open.compress())
			l.open = timeBlock{data: l.open.data[:0]}
		}
		l.open.appendTime(timestamp)
	}
}

// countRepeats sweeps over the blocks in time order, and decodes only those that overlap or are not monotonic.
func (l *timeLog) countRepeats() (repeats Repeats) {
	blocks := append(slices.Clone(l.sealed), l.open)
	slices.SortFunc(blocks, func(a, b timeBlock) int { return cmp.Compare(a.minTime, b.minTime) })
	var times []int64
	maxTime, retainedCount := series.MinTime, 0
	for index, block := range blocks {
		nextMinTime := series.EndOfTime
		if index+1 < len(blocks) {
			nextMinTime = blocks[index+1].minTime
		}
		if block.mayRepeat || block.minTime <= maxTime || block.maxTime >= nextMinTime {
			times = block.decodeTimes(times)
		}
		maxTime = max(maxTime, block.maxTime)
		// Sorting only after the length has doubled keeps the cost of a shuffled file at O(n log n).
		if len(times) < 2*retainedCount && maxTime >= nextMinTime {
			continue
		}
		slices.Sort(times)
		for offset := 1; offset < len(times); offset++ {
			if times[offset] == times[offset-1] {
				repeats.add(Repeats{Count: 1, Earliest: times[offset]})
			}
		}
		finalCount, _ := slices.BinarySearch(times, nextMinTime)
		times = slices.Compact(slices.Delete(times, 0, finalCount))
		retainedCount = len(times)
	}
	return repeats
}

// timeBlock holds the second differences of a sequence of times as varints. Those of a
// device are periodic, so they compress to almost nothing.
type timeBlock struct {
	data                []byte
	minTime, maxTime    int64
	lastTime, lastDelta int64
	// mayRepeat is set if a time lies between earlier times of the block.
	mayRepeat    bool
	isCompressed bool
}

func (b *timeBlock) appendTime(timestamp int64) {
	switch {
	case len(b.data) == 0:
		b.minTime, b.maxTime = timestamp, timestamp
	case timestamp > b.maxTime:
		b.maxTime = timestamp
	case timestamp < b.minTime:
		b.minTime = timestamp
	default:
		b.mayRepeat = true
	}
	delta := timestamp - b.lastTime
	b.data = binary.AppendVarint(b.data, delta-b.lastDelta)
	b.lastTime, b.lastDelta = timestamp, delta
}

// compress returns a compressed copy of the block.
func (b *timeBlock) compress() timeBlock {
	compressed := *b
	compressed.data = slices.Clone(snappy.Encode(nil, b.data)) // The clone has no spare capacity.
	compressed.isCompressed = true
	return compressed
}

// decodeTimes appends the times of the block to times.
func (b *timeBlock) decodeTimes(times []int64) []int64 {
	data := b.data
	if b.isCompressed {
		var err error
		if data, err = snappy.Decode(nil, data); err != nil {
			panic(err) // The data is the output of snappy.Encode, and has never left memory.
		}
	}
	var timestamp, delta int64
	for len(data) > 0 {
		difference, size := binary.Varint(data)
		delta += difference
		timestamp += delta
		times = append(times, timestamp)
		data = data[size:]
	}
	return times
}
