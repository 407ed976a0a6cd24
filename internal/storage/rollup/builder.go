package rollup

import (
	"slices"

	"github.com/phasordb/phasordb/internal/storage/codec"
	"github.com/phasordb/phasordb/series"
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
	// FindStored returns the span of the first stored rollup that overlaps an interval. The points in
	// such a span are omitted, because they can repeat those that it describes.
	FindStored func(series.Interval) (span series.Interval, isFound bool, _ error)
	Emit       func(*Rollup)

	flags   *flagCursor
	current Rollup
	// The points before end belong to current, unless isOmitting.
	end                   int64
	isStarted, isOmitting bool
	unflagged             series.Points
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
		if !b.isOmitting {
			b.extendRollup(points.Slice(0, count))
		}
		points = points.Slice(count, len(points.Times))
	}
	return nil
}

func (b *Builder) startRollup(first int64) error {
	b.Finish()
	b.isStarted, b.end = true, AlignAfter(first, b.Width)
	stored, isFound, err := b.FindStored(series.Interval{Start: first, End: b.end})
	if b.isOmitting = isFound && stored.Start <= first; b.isOmitting {
		b.end = stored.End
	} else if isFound {
		b.end = stored.Start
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

// Finish emits the last rollup.
func (b *Builder) Finish() {
	if b.current.Count > 0 {
		b.current.FullTurn = b.FullTurn
		b.current.HasStatus = b.Flags != nil && b.current.First < b.Flags.Span.End && b.current.Last >= b.Flags.Span.Start
		b.current.finish()
		b.Emit(&b.current)
	}
	b.current = Rollup{}
}
