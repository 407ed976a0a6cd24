package gc

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// The limits on the objects that one cycle examines.
const (
	maxCandidatesPerCycle = 1024
	maxCandidatesPerFlush = 128
	sweepObjectsPerCycle  = 8
	sweepPause            = 24 * time.Hour
)

// candidate is an object that may be unreachable or sparse.
type candidate struct {
	name      string
	notBefore time.Time
	wasSparse bool
	isDone    bool
}

// hintedFlush holds the remaining candidates of one hints object. That object
// is the durable form of the queue, and is deleted after the last of them.
type hintedFlush struct {
	id       flushID
	isLoaded bool
	// isInherited means that the hints preceded this collector. Their compaction
	// delay is skipped, or frequent elections would restart it forever.
	isInherited bool
	candidates  []*candidate
}

func (c *Collector) listHints(ctx context.Context) (infos []objectstore.ObjectInfo, err error) {
	for info, err := range c.objects.List(ctx, tree.HintPrefix) {
		if err != nil {
			return nil, err
		}
		if _, _, ok := parseName(info.Name); ok {
			infos = append(infos, info)
		}
	}
	return infos, nil
}

// discoverHints updates the queue from the object store.
func (c *Collector) discoverHints(ctx context.Context) error {
	infos, err := c.listHints(ctx)
	if err != nil {
		return err
	}
	queue := make(map[string]*hintedFlush, len(infos))
	for _, info := range infos {
		queue[info.Name] = c.queue[info.Name]
		if queue[info.Name] == nil {
			id, _, _ := parseName(info.Name)
			queue[info.Name] = &hintedFlush{id: id, isInherited: c.queue == nil}
		}
	}
	c.queue = queue
	return nil
}

// loadHints loads the candidates of the settled flushes in the queue. It also
// resolves all other hints, because any flush that the view includes may have
// dropped nodes that this cycle deletes.
func (c *Collector) loadHints(ctx context.Context, v *view) error {
	infos, err := c.listHints(ctx)
	for _, info := range infos {
		flush := c.queue[info.Name]
		if flush != nil && flush.isLoaded {
			continue
		}
		var names []string
		if _, isPartial, _ := parseName(info.Name); !isPartial {
			// Unreadable hints are treated as those of an unfinished flush.
			if names, err = c.store.ResolveHints(ctx, info); err != nil && !series.HasCode(err, series.CodeDataLoss) {
				return err
			}
		}
		err = nil
		if flush == nil || !v.isSettled(flush.id) {
			continue
		}
		if len(names) == 0 {
			for object, err := range c.objects.List(ctx, FormatObjectPrefix(flush.id.journal, flush.id.number)+"-") {
				if err != nil {
					return err
				}
				names = append(names, object.Name)
			}
		}
		for _, name := range names {
			flush.candidates = append(flush.candidates, &candidate{name: name, wasSparse: flush.isInherited})
		}
		flush.isLoaded = true
	}
	return err
}

// advanceSweep adds the next few objects of a slow pass over the whole store,
// which finds the garbage whose hints were lost.
func (c *Collector) advanceSweep(ctx context.Context, now time.Time) error {
	if c.nextSwept == nil && now.After(c.sweepNotBefore) {
		c.startSweep(ctx)
	}
	for count := 0; c.nextSwept != nil && count < sweepObjectsPerCycle && len(c.swept.candidates) < maxCandidatesPerFlush; {
		info, err, ok := c.nextSwept()
		if !ok || err != nil {
			c.stopSweep()
			c.nextSwept = nil
			if err == nil {
				c.sweepNotBefore = now.Add(sweepPause)
			}
			return err
		}
		if _, _, ok := parseName(info.Name); ok {
			c.swept.candidates = append(c.swept.candidates, &candidate{name: info.Name})
			count++
		}
	}
	return nil
}

// selectCandidates groups the due candidates by name, and reports whether it omitted some.
func (c *Collector) selectCandidates(now time.Time) (selected map[string][]*candidate, hasMore bool) {
	selected = map[string][]*candidate{}
	selectFrom := func(flush *hintedFlush) {
		count := 0
		for _, current := range flush.candidates {
			if now.Before(current.notBefore) {
				continue
			}
			if count == maxCandidatesPerFlush || len(selected) == maxCandidatesPerCycle {
				hasMore = true
				return
			}
			selected[current.name] = append(selected[current.name], current)
			count++
		}
	}
	selectFrom(&c.swept)
	// In a fixed order, undecided candidates could keep the later flushes out of every cycle.
	names := slices.Sorted(maps.Keys(c.queue))
	for _, index := range c.scheduler.Random().Perm(len(names)) {
		selectFrom(c.queue[names[index]])
	}
	return selected, hasMore
}

// hasDueWork reports whether a cycle could make progress.
func (c *Collector) hasDueWork(now time.Time) bool {
	for _, flush := range c.queue {
		if !flush.isLoaded || len(flush.candidates) == 0 {
			return true
		}
	}
	selected, _ := c.selectCandidates(now)
	return len(selected) > 0
}
