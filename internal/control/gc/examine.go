package gc

import (
	"context"
	"errors"
	"log/slog"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const (
	maxConcurrentObjects = 4
	// An object is compacted if less than sparseFraction of it is reachable. A
	// sample with denseSampleFraction ends its examination early.
	sparseFraction      = 2.0 / 3
	denseSampleFraction = 0.85
)

type reachability int

const (
	retained    reachability = iota // Mostly reachable, already deleted, or damaged.
	undecided                       // Its flush is not settled, or only a pinned root reaches it.
	sparse                          // Reachable, but mostly garbage.
	unreachable                     // Proven.
)

type finding struct {
	name         string
	reachability reachability
	ranges       []uint32 // Those with a blob in the object.
	usage        tree.Usage
}

func (c *Collector) examineObjects(ctx context.Context, v *view, names []string) ([]finding, error) {
	findings := make([]finding, len(names))
	err := c.scheduler.ForEach(ctx, len(names), maxConcurrentObjects, func(ctx context.Context, index int) (err error) {
		result := &findings[index]
		result.name = names[index]
		result.reachability, err = c.examineObject(ctx, v, result)
		switch {
		case errors.Is(err, objectstore.ErrNotFound):
			result.reachability = retained
		case series.HasCode(err, series.CodeDataLoss):
			result.reachability = retained
			slog.Warn("object is retained because it or a tree is unreadable; run phasordb verify",
				"object", result.name, "error", err)
		default:
			return err
		}
		return nil
	})
	return findings, err
}

func (c *Collector) examineObject(ctx context.Context, v *view, result *finding) (_ reachability, err error) {
	id, isPartial, ok := parseName(result.name)
	switch {
	case !ok:
		return retained, nil
	case !v.isSettled(id):
		return undecided, nil
	case isPartial:
		return unreachable, nil
	}
	index, err := c.store.ReadObjectIndex(ctx, result.name)
	if err != nil {
		return retained, err
	}
	result.ranges = index.ListRanges()
	isDense := func(usage tree.Usage) bool {
		return float64(usage.Reachable) >= min(denseSampleFraction*float64(usage.Examined), sparseFraction*float64(usage.Total))
	}
	if result.usage, err = c.store.MeasureUsage(ctx, index, v.getCommittedRoots, isDense); err != nil {
		return retained, err
	}
	if !result.usage.IsUnreachable() {
		// Each compaction must reduce the total garbage, or two objects could make each other sparse forever.
		if isDense(result.usage) || result.usage.Total-result.usage.Reachable <= result.usage.Ancestors {
			return retained, nil
		}
		return sparse, nil
	}
	pinned, err := c.store.MeasureUsage(ctx, index, v.getPinnedRoots, func(usage tree.Usage) bool { return usage.Reachable > 0 })
	if series.HasCode(err, series.CodeDataLoss) {
		return undecided, nil // Until that root is released.
	}
	if err != nil || !pinned.IsUnreachable() {
		return undecided, err
	}
	return unreachable, nil
}
