package segment

import (
	"cmp"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// pointFilter selects the mutations of some streams in an interval. It shortens the interval until they
// fit in maxBytes. The origin of the interval, which is its start, or its end if isBackward, stays.
type pointFilter struct {
	ids        []series.StreamID
	interval   series.Interval
	isBackward bool
	maxBytes   int
	// lacksStream has the identity digests of the blocks in which none of the streams occurs.
	lacksStream map[uint64]bool
	selected    []sequencedDelta
	sizeBytes   int
}

type sequencedDelta struct {
	sequence uint64
	id       series.StreamID
	delta    memtable.Delta
}

// measureDistance returns the nanoseconds from the origin to mutated, which must intersect f.interval.
func (f *pointFilter) measureDistance(mutated series.Interval) uint64 {
	if f.isBackward {
		return uint64(f.interval.End - min(mutated.End, f.interval.End))
	}
	return uint64(max(mutated.Start, f.interval.Start) - f.interval.Start)
}

func (f *pointFilter) OrderBlocks(summaries []BlockSummary) (indexes []int) {
	for index, summary := range summaries {
		if f.NeedsBlock(summary) {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int {
		return cmp.Compare(f.measureDistance(summaries[a].Interval), f.measureDistance(summaries[b].Interval))
	})
	return indexes
}

func (f *pointFilter) NeedsBlock(summary BlockSummary) bool {
	return intersects(summary.Interval, f.interval) && !f.lacksStream[summary.IdentityDigest]
}

func (f *pointFilter) NeedsRecord(outline *Outline, recordIndex int) bool {
	return intersects(outline.recordIntervals[recordIndex], f.interval)
}

func (f *pointFilter) ListStreams() []series.StreamID { return f.ids }

func (f *pointFilter) AddBlock(block []byte, sequence, identityDigest uint64) error {
	hasStream, previousCount := false, len(f.selected)
	err := visitSelectedDeltas(block, func(id series.StreamID) bool { return containsID(f.ids, id) }, func(id series.StreamID, delta memtable.Delta) {
		hasStream = true
		if selected := delta.SelectInterval(f.interval); !selected.IsEmpty() {
			for index, chunk := range selected.Chunks() {
				selected.Chunks()[index].Block = slices.Clone(chunk.Block)
			}
			f.addDelta(sequencedDelta{sequence, id, selected})
		}
	})
	if err != nil {
		return err
	}
	if !hasStream && identityDigest != 0 {
		f.lacksStream[identityDigest] = true
	}
	if len(f.selected) == previousCount {
		return nil
	}
	if f.sizeBytes > f.maxBytes {
		f.shortenInterval()
	}
	if f.sizeBytes > f.maxBytes+maxExcessBytes {
		return ErrResultTooLarge
	}
	return nil
}

func (f *pointFilter) addDelta(added sequencedDelta) {
	f.selected = append(f.selected, added)
	visitItems(added.delta, func(_ series.Interval, sizeBytes int) { f.sizeBytes += sizeBytes })
}

// visitItems passes the interval and the memory of each chunk and each deletion to visit.
func visitItems(delta memtable.Delta, visit func(mutated series.Interval, sizeBytes int)) {
	if delta.DeletesStream() {
		visit(series.AllTime, itemOverheadBytes)
	}
	for _, chunk := range delta.Chunks() {
		visit(series.Interval{Start: chunk.First, End: chunk.Last + 1}, itemOverheadBytes+len(chunk.Block))
	}
	for _, deletion := range delta.Deletions() {
		visit(deletion.Interval, itemOverheadBytes)
	}
}

// shortenInterval discards the mutations that are farthest from the origin.
func (f *pointFilter) shortenInterval() {
	length, isShorter := f.findLength()
	if !isShorter {
		return
	}
	if f.isBackward {
		f.interval.Start = f.interval.End - int64(length)
	} else {
		f.interval.End = f.interval.Start + int64(length)
	}
	previous := f.selected
	f.selected, f.sizeBytes = nil, 0
	for _, candidate := range previous {
		if kept := candidate.delta.SelectInterval(f.interval); !kept.IsEmpty() {
			f.addDelta(sequencedDelta{candidate.sequence, candidate.id, kept})
		}
	}
}

// findLength returns the distance of the nearest item that follows maxBytes of others. The items
// that span the origin do not count, so that each result advances by maxBytes, however many they are.
func (f *pointFilter) findLength() (length uint64, found bool) {
	type item struct {
		distance  uint64
		sizeBytes int
	}
	var items []item
	for _, selected := range f.selected {
		visitItems(selected.delta, func(mutated series.Interval, sizeBytes int) {
			if distance := f.measureDistance(mutated); distance > 0 {
				items = append(items, item{distance, sizeBytes})
			}
		})
	}
	slices.SortFunc(items, func(a, b item) int { return cmp.Compare(a.distance, b.distance) })
	totalBytes := 0
	for _, next := range items {
		if totalBytes >= f.maxBytes {
			return next.distance, true
		}
		totalBytes += next.sizeBytes
	}
	return 0, false
}

func (f *pointFilter) GetResult() ([][]byte, *pb.FilterResult) {
	deltas := make([]filteredDelta, len(f.selected))
	for index, selected := range f.selected {
		deltas[index] = filteredDelta{selected.sequence, selected.id, selected.delta.AppendBinary(nil)}
	}
	return encodeBlocks(deltas), &pb.FilterResult{Interval: pb.NewInterval(f.interval), HasListedStreams: true}
}
