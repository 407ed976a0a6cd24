package rollup

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/storage/codec"
	"github.com/phasordb/phasordb/series"
)

// A rollup ends at an outage, so that the points of a backfill get their own, and are part of the statistics. That is a gap of at least minOutage
// and outagePeriods of the rollup's mean period. minPointsBeforeOutage keeps the rollups of an irregular stream smaller than its points.
const (
	minOutage             = int64(time.Second)
	outagePeriods         = 8
	minPointsBeforeOutage = 16
)

// Flags holds the times that a status stream flags. They are compressed, because a device can flag all of its frames.
type Flags struct {
	// Span covers the words that were read. Those of a rollup outside it are unknown, because they can still arrive.
	Span   series.Interval
	blocks [][]byte
	recent []int64
}

// AddTime adds a time that follows all earlier ones.
func (f *Flags) AddTime(time int64) {
	if f.recent = append(f.recent, time); len(f.recent) == codec.MaxPoints {
		f.blocks, f.recent = append(f.blocks, codec.Append(nil, f.recent, make([]float64, len(f.recent)))), f.recent[:0]
	}
}

// flagCursor has the remainder of a Flags.
type flagCursor struct {
	Flags
	times []int64
}

// findNext returns the first flagged time from start on, or series.EndOfTime. start must not decrease between calls.
func (c *flagCursor) findNext(start int64) int64 {
	for {
		for ; len(c.times) > 0; c.times = c.times[1:] {
			if c.times[0] >= start {
				return c.times[0]
			}
		}
		switch {
		case len(c.blocks) > 0:
			c.times, _, _ = codec.Decode(c.blocks[0], nil, nil) // AddTime has encoded it.
			c.blocks = c.blocks[1:]
		case len(c.recent) > 0:
			c.times, c.recent = c.recent, nil
		default:
			return series.EndOfTime
		}
	}
}

// Builder computes the rollups of one stream.
type Builder struct {
	// Width is that of the windows, which start at its multiples.
	Width    int64
	FullTurn float64
	// Flags is nil if the status words are unknown.
	Flags *Flags
	// AddsFlagDigests needs format version 6.
	AddsFlagDigests bool
	// ConflictTimes has the times at which runs have different values, in order. It must be empty before format version 6.
	ConflictTimes []int64
	// FindStored returns the first stored rollup that overlaps an interval, or nil.
	FindStored func(series.Interval) (*Rollup, error)
	Emit       func(*Rollup)
	// Expired covers the added points that rollups describe, in time order. It omits those in the span of a stored rollup,
	// unless they repeat all of its points: the rollup cannot tell whether they are new or replace some, so they must stay.
	Expired []series.Interval

	flags, digested *flagCursor
	current         Rollup
	// The points before end belong to current. stored is nil unless they are in its span.
	end                       int64
	stored                    *Rollup
	isStarted, followsExpired bool
	unflagged                 series.Points
}

// AddPoints adds points that follow all earlier ones.
func (b *Builder) AddPoints(points series.Points) error {
	for len(points.Times) > 0 {
		if !b.isStarted || points.Times[0] >= b.end {
			if err := b.startRollup(points.Times[0]); err != nil {
				return err
			}
		}
		count, _ := slices.BinarySearch(points.Times, b.end)
		if outage := b.findOutage(points.Times[:count]); outage < count {
			count, b.end = outage, points.Times[outage]
		}
		if count > 0 {
			b.extendRollup(points.Slice(0, count))
		}
		points = points.Slice(count, len(points.Times))
	}
	return nil
}

// findOutage returns the index of the first of times that follows an outage in the current rollup, or their number.
func (b *Builder) findOutage(times []int64) int {
	if b.stored != nil || b.Width <= minOutage {
		return len(times)
	}
	first, previous := b.current.First, b.current.Last
	if b.current.Count == 0 {
		first = times[0]
	}
	for index, time := range times {
		count := int64(b.current.Count) + int64(index)
		if gap := time - previous; count >= minPointsBeforeOutage && gap >= minOutage && gap/outagePeriods >= (previous-first)/(count-1) {
			return index
		}
		previous = time
	}
	return len(times)
}

func (b *Builder) startRollup(first int64) (err error) {
	b.Finish()
	b.isStarted, b.end = true, AlignAfter(first, b.Width)
	if b.stored, err = b.FindStored(series.Interval{Start: first, End: b.end}); b.stored != nil && b.stored.First <= first {
		b.end = b.stored.Last + 1
	} else if b.stored != nil {
		b.end, b.stored = b.stored.First, nil
	}
	return err
}

func (b *Builder) extendRollup(points series.Points) {
	if b.flags == nil && b.Flags != nil {
		b.flags = &flagCursor{Flags: *b.Flags}
	}
	hasNewFlags := b.flags != nil && b.flags.findNext(points.Times[0]) <= points.Times[len(points.Times)-1]
	hadFlags := b.current.hasFlaggedSamples()
	if b.current.addPoints(points, b.FullTurn); !hasNewFlags && !hadFlags {
		b.current.Unflagged = b.current.Totals
		return
	}
	b.unflagged = b.unflagged.Slice(0, 0)
	for index, time := range points.Times {
		if b.flags.findNext(time) != time {
			b.unflagged.Times, b.unflagged.Values = append(b.unflagged.Times, time), append(b.unflagged.Values, points.Values[index])
		}
	}
	b.current.Unflagged.addPoints(b.unflagged, b.FullTurn)
}

// digestFlags takes a span that follows all earlier ones.
func (b *Builder) digestFlags(span series.Interval) FlagDigest {
	if b.digested == nil {
		b.digested = &flagCursor{Flags: *b.Flags}
	}
	digest := EmptyFlagDigest
	for time := b.digested.findNext(span.Start); time < span.End; time = b.digested.findNext(time + 1) {
		digest = digest.WithTime(time)
	}
	return digest
}

// Finish emits the last rollup.
func (b *Builder) Finish() {
	if b.current.Count == 0 {
		return
	}
	isExpired := b.stored == nil || b.stored.isRepeatedBy(&b.current.Summary)
	if isExpired && b.followsExpired {
		b.Expired[len(b.Expired)-1].End = b.current.Last + 1
	} else if isExpired {
		b.Expired = append(b.Expired, b.current.GetSpan())
	}
	if b.followsExpired = isExpired; b.stored == nil {
		firstConflict, _ := slices.BinarySearch(b.ConflictTimes, b.current.First)
		conflictCount, _ := slices.BinarySearch(b.ConflictTimes[firstConflict:], b.current.Last+1)
		b.current.FullTurn, b.current.Conflicts = b.FullTurn, uint64(conflictCount)
		b.current.HasStatus = b.Flags != nil && b.current.First < b.Flags.Span.End && b.current.Last >= b.Flags.Span.Start
		if b.current.HasStatus && b.AddsFlagDigests {
			b.current.FlagDigest = b.digestFlags(b.current.GetSpan())
		}
		b.current.finish()
		b.Emit(&b.current)
	}
	b.current = Rollup{}
}
