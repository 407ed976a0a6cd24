package segment

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/dedup"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

// Outline says which ranges a segment mutates, and at which timestamps. With it, a
// query skips a segment without reading it, whether or not the segment has a file.
type Outline struct {
	// Coverage is ordered, and has one element for each block.
	Coverage []cluster.RangeEpoch
	// summaries has an element for each element of Coverage. It is nil for a file of format version 1.
	summaries []BlockSummary
	// recordIntervals has the timestamps that each record mutates. It is nil for a file. The interval
	// is series.AllTime if the record defines a layout, or can create, describe or delete a stream.
	recordIntervals []series.Interval
}

// BlockSummary describes the mutations of one range and epoch in one segment.
type BlockSummary struct {
	// Interval contains every timestamp that they write or delete.
	Interval series.Interval
	// IdentityDigest is a hash of the streams, and of whether each gets points and metadata.
	// It is zero if a stream may be deleted.
	IdentityDigest uint64
	// Marks has the highest mutation number of each producer and the request marks, for dedup.Table.AddSummaries.
	Marks string
}

// emptyInterval is the identity element of unite.
var emptyInterval = series.Interval{Start: series.EndOfTime, End: series.MinTime}

func unite(a, b series.Interval) series.Interval {
	return series.Interval{Start: min(a.Start, b.Start), End: max(a.End, b.End)}
}

func intersects(a, b series.Interval) bool { return max(a.Start, b.Start) < min(a.End, b.End) }

// Covers reports whether the segment has a block for key.
func (o *Outline) Covers(key cluster.RangeEpoch) bool {
	_, ok := slices.BinarySearchFunc(o.Coverage, key, CompareCoverage)
	return ok
}

// GetSummary returns the summary of the block for key, which the segment must cover.
func (o *Outline) GetSummary(key cluster.RangeEpoch) BlockSummary {
	position, _ := slices.BinarySearchFunc(o.Coverage, key, CompareCoverage)
	return o.getSummaryAt(position)
}

func (o *Outline) getSummaryAt(position int) BlockSummary {
	if o.summaries == nil {
		return BlockSummary{Interval: series.AllTime}
	}
	return o.summaries[position]
}

// blockOverheadBytes is the memory of a block in an Outline or an Index, apart from its marks.
const blockOverheadBytes = 80

// MeasureMemory estimates the bytes of o, or of the Index that contains it.
func (o *Outline) MeasureMemory() int64 {
	sizeBytes := blockOverheadBytes * (len(o.Coverage) + 2)
	for _, summary := range o.summaries {
		sizeBytes += len(summary.Marks)
	}
	return int64(sizeBytes)
}

// The effects of the mutations of a layout on the identity of its streams.
const (
	effectPoints byte = 1 << iota
	effectMetadata
	effectStreamDeletion
)

// layoutOutline is the combined effect of the mutations of one layout.
type layoutOutline struct {
	columns  []streamKey
	interval series.Interval
	effects  byte
	// number is the highest one of the mutations, which all have one producer.
	producer, number uint64
	// streamDeletionCount is that of the builder at the last points of the layout.
	streamDeletionCount int
}

// splitByRange yields the adjacent columns of each range. With a placement key, those are all.
func (l *layoutOutline) splitByRange(yield func([]streamKey) bool) {
	for start, end := 0, 0; start < len(l.columns); start = end {
		for end < len(l.columns) && l.columns[end].RangeEpoch == l.columns[start].RangeEpoch {
			end++
		}
		if !yield(l.columns[start:end]) {
			return
		}
	}
}

// OutlineBuilder computes an outline from one record after another. The zero value has none.
type OutlineBuilder struct {
	layouts             []*layoutOutline
	layoutsByID         map[uint64]*layoutOutline
	streamDeletionCount int
	recordIntervals     []series.Interval
	requests            map[cluster.RangeEpoch]dedup.Table
	block               batch.Block
}

// CountRecords returns the number of added records.
func (b *OutlineBuilder) CountRecords() int { return len(b.recordIntervals) }

// AddRecord adds the next record of the segment, or nothing if it fails. It does not retain record.
func (b *OutlineBuilder) AddRecord(record *pb.Record) error {
	return visitBodies([]*pb.Record{record}, func(body *pb.RecordBody) error {
		interval := emptyInterval
		for _, layout := range body.Layouts {
			b.addLayout(layout)
			interval = series.AllTime
		}
		for _, mutation := range body.Mutations {
			interval = unite(interval, b.addMutation(mutation))
		}
		b.recordIntervals = append(b.recordIntervals, interval)
		b.block = batch.Block{Times: b.block.Times}
		return nil
	})
}

// BuildOutline requires that all records of the segment were added.
func (b *OutlineBuilder) BuildOutline() *Outline {
	summaries, marks := b.summarizeBlocks(), encodeMarks(b.collectNumbers(), b.requests)
	outline := &Outline{Coverage: slices.SortedFunc(maps.Keys(summaries), CompareCoverage), recordIntervals: b.recordIntervals}
	for _, key := range outline.Coverage {
		summary := summaries[key]
		summary.Marks = marks[key]
		outline.summaries = append(outline.summaries, summary)
	}
	return outline
}

func (b *OutlineBuilder) addLayout(layout *pb.Layout) {
	added := &layoutOutline{columns: make([]streamKey, len(layout.Columns)), interval: emptyInterval, producer: layout.Producer}
	for index, column := range layout.Columns {
		added.columns[index] = makeStreamKey(column)
	}
	if b.layoutsByID == nil {
		b.layoutsByID, b.requests = map[uint64]*layoutOutline{}, map[cluster.RangeEpoch]dedup.Table{}
	}
	b.layouts = append(b.layouts, added)
	b.layoutsByID[layout.Id] = added
}

// addMutation returns the interval for which a query needs the mutation. It treats a malformed
// mutation like the deletion of a stream, so that a query reads it and reports the error.
// It does so for an update of tags too, which a query must not omit as a repetition.
func (b *OutlineBuilder) addMutation(mutation *pb.Mutation) series.Interval {
	layout := b.layoutsByID[mutation.Layout]
	if layout != nil {
		layout.number = max(layout.number, mutation.Number)
		if mutation.Request != nil && len(layout.columns) == 1 {
			b.addRequestMark(layout.columns[0].RangeEpoch, mutation.Request)
		}
	}
	switch {
	case layout == nil || len(layout.columns) == 0:
	case mutation.Kind.HasPoints() && b.block.ParseTimes(mutation.Points, len(layout.columns)) == nil:
		return b.addPoints(layout, b.block.Times)
	case mutation.Kind == pb.Mutation_KIND_DELETE_INTERVAL:
		layout.interval = unite(layout.interval, mutation.Interval.ToSeries())
		return mutation.Interval.ToSeries()
	case mutation.Kind == pb.Mutation_KIND_DESCRIBE:
		layout.effects |= effectMetadata
	default:
		layout.effects |= effectStreamDeletion
		layout.interval = series.AllTime
		b.streamDeletionCount++
	}
	return series.AllTime
}

func (b *OutlineBuilder) addRequestMark(key cluster.RangeEpoch, mark *pb.RequestMark) {
	requests := b.requests[key]
	if requests.Marks = append(requests.Marks, dedup.MakeRequestMark(mark)); len(requests.Marks) >= 2*maxBlockRequestMarks {
		requests = limitRequests(requests, maxBlockRequestMarks)
	}
	b.requests[key] = requests
}

func (b *OutlineBuilder) addPoints(layout *layoutOutline, times []int64) series.Interval {
	written := series.Interval{Start: slices.Min(times), End: slices.Max(times) + 1}
	layout.interval = unite(layout.interval, written)
	if layout.effects&effectPoints != 0 && layout.streamDeletionCount == b.streamDeletionCount {
		return written
	}
	// These points can create a stream.
	layout.effects |= effectPoints
	layout.streamDeletionCount = b.streamDeletionCount
	return series.AllTime
}

func (b *OutlineBuilder) summarizeBlocks() map[cluster.RangeEpoch]BlockSummary {
	summaries := map[cluster.RangeEpoch]BlockSummary{}
	var hashed []byte
	for _, layout := range b.layouts {
		for columns := range layout.splitByRange {
			summary, exists := summaries[columns[0].RangeEpoch]
			if !exists {
				summary = BlockSummary{Interval: emptyInterval, IdentityDigest: 1}
			}
			summary.Interval = unite(summary.Interval, layout.interval)
			if layout.effects&effectStreamDeletion != 0 {
				summary.IdentityDigest = 0
			}
			for index := 0; index < len(columns) && summary.IdentityDigest != 0; index++ {
				// A sum does not depend on the order of the layouts, which differs between segments.
				hashed = append(append(hashed[:0], layout.effects), columns[index].id[:]...)
				summary.IdentityDigest += xxhash.Sum64(hashed)
			}
			summaries[columns[0].RangeEpoch] = summary
		}
	}
	return summaries
}

// collectNumbers returns the highest mutation number of each producer in each block.
func (b *OutlineBuilder) collectNumbers() map[cluster.RangeEpoch]map[uint64]uint64 {
	numbers := map[cluster.RangeEpoch]map[uint64]uint64{}
	for _, layout := range b.layouts {
		if layout.number == 0 {
			continue
		}
		for columns := range layout.splitByRange {
			key := columns[0].RangeEpoch
			if numbers[key] == nil {
				numbers[key] = map[uint64]uint64{}
			}
			numbers[key][layout.producer] = max(numbers[key][layout.producer], layout.number)
		}
	}
	return numbers
}

// encodeSummaries adds the summaries to the header of the segment's file.
func (o *Outline) encodeSummaries(header *pb.SegmentIndex) {
	hasMarks := slices.ContainsFunc(o.summaries, func(summary BlockSummary) bool { return summary.Marks != "" })
	for _, summary := range o.summaries {
		if hasMarks {
			header.Marks = append(header.Marks, []byte(summary.Marks))
		}
		header.StartTimes = append(header.StartTimes, summary.Interval.Start)
		header.EndTimes = append(header.EndTimes, summary.Interval.End)
		header.IdentityDigests = append(header.IdentityDigests, summary.IdentityDigest)
	}
}

// decodeSummaries returns nil unless header has a summary of each block.
func decodeSummaries(header *pb.SegmentIndex) []BlockSummary {
	count := len(header.Ranges)
	if len(header.StartTimes) != count || len(header.EndTimes) != count || len(header.IdentityDigests) != count {
		return nil
	}
	summaries := make([]BlockSummary, count)
	for position := range summaries {
		interval := series.Interval{Start: header.StartTimes[position], End: header.EndTimes[position]}
		summaries[position] = BlockSummary{Interval: interval, IdentityDigest: header.IdentityDigests[position]}
		if len(header.Marks) == count {
			summaries[position].Marks = string(header.Marks[position])
		}
	}
	return summaries
}
