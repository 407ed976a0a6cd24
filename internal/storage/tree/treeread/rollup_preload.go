package treeread

import (
	"context"
	"math/bits"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

// rollupSelection predicts the rollups that the windows of one target read.
type rollupSelection struct {
	interval series.Interval
	grid     windowGrid
	entries  []treeformat.Entry
}

func (s *rollupSelection) needsContent(entry *treeformat.Entry) bool {
	return entry.Overlaps(s.interval) && (entry.First < s.interval.Start || entry.Last >= s.interval.End || !s.grid.fitsInWindow(entry))
}

// visitWithRollups is visitGroup, but first caches the rollups that windows will need, one level of all their trees at a time.
func (t *traversal) visitWithRollups(ctx context.Context, streams []traversedStream) error {
	if t.access.Kind != AccessWindows || t.access.Width <= 0 || len(streams) < minSharedTargets {
		return t.visitGroup(ctx, streams)
	}
	for level, totalBytes := t.selectRollupTops(streams), 0; len(level) > 0; {
		var loads []treeload.EntryLoad
		var next []rollupSelection
		for _, selection := range level {
			for index := range selection.entries {
				if entry := &selection.entries[index]; selection.needsContent(entry) {
					loads, next = append(loads, treeload.EntryLoad{Entry: entry, Interval: selection.interval, IsCached: true}), append(next, selection)
					totalBytes += int(entry.Length) + estimateContentBytes(entry, selection.interval)
				}
			}
		}
		if totalBytes > t.store.MaxGroupBytes {
			if err := t.visitWithRollups(ctx, streams[:len(streams)/2]); err != nil {
				return err
			}
			return t.visitWithRollups(ctx, streams[len(streams)/2:])
		}
		if err := t.store.NewLoader(ctx).LoadMany(loads); err != nil {
			return err
		}
		for index := range loads {
			next[index].entries = loads[index].Children
		}
		level = next
	}
	return t.visitGroup(ctx, streams)
}

func (t *traversal) selectRollupTops(streams []traversedStream) (selections []rollupSelection) {
	for _, stream := range streams {
		if stream.stored.catalog == nil {
			continue
		}
		target := &t.targets[stream.index]
		tops := stream.stored.catalog.Streams.GetTrees(target.ID)[treeformat.RollupTree]
		if len(tops) == 0 {
			continue
		}
		interval := series.Interval{Start: max(target.Interval.Start, tops[0].First), End: target.Interval.End}
		overflow, span := bits.Mul64(uint64(t.access.Width), uint64(t.access.MaxCount)+1)
		if interval.Start < interval.End && t.access.MaxCount > 0 && overflow == 0 && span < uint64(interval.End-interval.Start) {
			interval.End = interval.Start + int64(span)
		}
		selections = append(selections, rollupSelection{interval, windowGrid{target.Interval.Start, uint64(t.access.Width)}, tops})
	}
	return selections
}
