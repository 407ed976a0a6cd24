package gc

import (
	"context"
	"log/slog"

	"github.com/phasordb/phasordb/internal/storage/tree"
)

const (
	// An object is compacted if less than sparseFraction of it is reachable. A
	// sample with denseSampleFraction ends its examination early.
	sparseFraction      = 2.0 / 3
	denseSampleFraction = 0.85
	// Only a deletion needs proof. A sample of sufficientSampleStreams decides on a compaction.
	sufficientSampleStreams = 64
)

type reachability int

const (
	retained    reachability = iota // Mostly reachable, held by a snapshot or an undo log, already deleted, or damaged.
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

// estimateReachableBytes extrapolates from the examined part of the object.
func (f *finding) estimateReachableBytes() int64 {
	return f.usage.Reachable * f.usage.Total / max(f.usage.Examined, 1)
}

// examineObjects returns a finding for each of names.
func (c *Collector) examineObjects(ctx context.Context, v *view, names []string) ([]finding, error) {
	findings, byName := make([]finding, len(names)), map[string]*finding{}
	var searched []string
	for index, name := range names {
		result := &findings[index]
		result.name = name
		switch id, isPartial, ok := parseName(name); {
		case !ok:
			result.reachability = retained
		case !v.isSettled(id):
			result.reachability = undecided
		case isPartial:
			result.reachability = unreachable
		default:
			searched = append(searched, name)
			byName[name] = result
		}
	}
	return findings, c.store.VisitObjectIndexes(ctx, searched, func(indexes []*tree.ObjectIndex) error {
		uncommitted, err := c.searchCommittedRoots(ctx, v, indexes, byName)
		if err != nil {
			return err
		}
		unretained, err := c.searchSnapshots(ctx, v, uncommitted, byName)
		if err != nil {
			return err
		}
		return c.searchPinnedRoots(ctx, v, unretained, byName)
	})
}

// searchCommittedRoots updates findings, and returns the objects that no committed root reaches.
func (c *Collector) searchCommittedRoots(ctx context.Context, v *view, indexes []*tree.ObjectIndex,
	findings map[string]*finding,
) (uncommitted []*tree.ObjectIndex, _ error) {
	usages, err := c.store.MeasureUsage(ctx, indexes, v.getCommittedRoots, isSampleConclusive)
	for position, usage := range usages {
		index := indexes[position]
		result := findings[index.Name]
		result.usage = usage
		switch {
		case usage.Damage != nil:
			slog.Warn("object is retained because it or a tree is unreadable; run phasordb verify",
				"object", index.Name, "error", usage.Damage)
		case usage.IsUnreachable():
			result.reachability = undecided
			uncommitted = append(uncommitted, index)
		case !usage.IsRetained && needsCompaction(usage):
			result.reachability = sparse
			result.ranges = index.ListRanges()
		}
	}
	return uncommitted, err
}

// searchPinnedRoots completes the proof. It leaves an object undecided until the pinned
// roots that reach it, or that are damaged, are released.
func (c *Collector) searchPinnedRoots(ctx context.Context, v *view, indexes []*tree.ObjectIndex,
	findings map[string]*finding,
) error {
	usages, err := c.store.MeasureUsage(ctx, indexes, v.getPinnedRoots, isReached)
	for position, usage := range usages {
		if usage.IsUnreachable() {
			findings[indexes[position].Name].reachability = unreachable
		}
	}
	return err
}

func isReached(usage tree.Usage) bool { return usage.Reachable > 0 }

func isSampleConclusive(usage tree.Usage) bool {
	if usage.ExaminedStreams >= sufficientSampleStreams {
		return isReached(usage)
	}
	return float64(usage.Reachable) >= denseSampleFraction*float64(usage.Examined)
}

// needsCompaction requires that a compaction reduces the total garbage, or two objects could make each other sparse forever.
func needsCompaction(usage tree.Usage) bool {
	isSparse := float64(usage.Reachable) < sparseFraction*float64(usage.Examined)
	return isSparse && usage.Examined-usage.Reachable > usage.Ancestors
}
