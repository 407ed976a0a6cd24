package gc

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// The limits on the objects that one cycle examines.
const (
	maxCandidatesPerCycle = 1024
	maxCandidatesPerFlush = 512
	maxSweptCandidates    = 128
	sweepObjectsPerCycle  = 8
	sweepPause            = 24 * time.Hour
)

const maxConcurrentHints = 4

// candidate is an object that may be unreachable or sparse.
type candidate struct {
	name         string
	notBefore    time.Time
	isDone       bool
	wasSparse    bool
	isCompacting bool
	// compactAt is the earliest time of the next request to compact a sparse object.
	compactAt time.Time
	// sparseBytes is the reachable part of a sparse object, or 0 if a flush has named it since its examination.
	sparseBytes int64
}

// addCandidate makes the named object due, and adds it to flush.
func (c *Collector) addCandidate(flush *hintedFlush, name string) {
	added := c.candidates[name]
	if added == nil {
		added = &candidate{name: name}
		c.candidates[name] = added
	}
	added.wasSparse = added.wasSparse || flush.skipsDelay
	added.notBefore = time.Time{}
	added.sparseBytes = 0
	flush.candidates = append(flush.candidates, added)
}

// hintedFlush holds the remaining candidates of one hints object. That object
// is the durable form of the queue, and is deleted after the last of them.
type hintedFlush struct {
	id       flushID
	isLoaded bool
	// skipsDelay waives the compaction delay. It is set for hints that preceded this collector, or frequent
	// elections would restart the delay forever, and for those of a compaction, which has already waited.
	skipsDelay bool
	candidates []*candidate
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
			queue[info.Name] = &hintedFlush{id: id, skipsDelay: c.queue == nil}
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
	if err != nil {
		return err
	}
	infos = slices.DeleteFunc(infos, func(info objectstore.ObjectInfo) bool {
		return c.queue[info.Name] != nil && c.queue[info.Name].isLoaded
	})
	var mutex sync.Mutex
	return c.scheduler.ForEach(ctx, len(infos), maxConcurrentHints, func(ctx context.Context, index int) error {
		flush := c.queue[infos[index].Name]
		isSettled := flush != nil && v.isSettled(flush.id)
		names, err := c.resolveHints(ctx, infos[index], isSettled)
		if err != nil || !isSettled {
			return err
		}
		if len(names) == 0 {
			if names, err = c.listObjectsOf(ctx, flush.id); err != nil {
				return err
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		isCompacting := func(name string) bool { return c.candidates[name] != nil && c.candidates[name].isCompacting }
		flush.skipsDelay = flush.skipsDelay || slices.ContainsFunc(names, isCompacting)
		for _, name := range names {
			c.addCandidate(flush, name)
		}
		flush.isLoaded = true
		return nil
	})
}

// resolveHints returns no names for the hints of an unfinished flush, and for unreadable ones.
func (c *Collector) resolveHints(ctx context.Context, info objectstore.ObjectInfo, isSettled bool) ([]string, error) {
	if _, isPartial, _ := parseName(info.Name); isPartial {
		return nil, nil
	}
	names, err := c.store.ResolveHints(ctx, info, isSettled)
	if series.HasCode(err, series.CodeDataLoss) {
		return nil, nil
	}
	return names, err
}

func (c *Collector) listObjectsOf(ctx context.Context, id flushID) (names []string, _ error) {
	for info, err := range c.objects.List(ctx, FormatObjectPrefix(id.journal, id.number)+"-") {
		if err != nil {
			return nil, err
		}
		names = append(names, info.Name)
	}
	return names, nil
}

// advanceSweep adds the next few objects of a slow pass over the whole store,
// which finds the garbage whose hints were lost.
func (c *Collector) advanceSweep(ctx context.Context, now time.Time) error {
	if c.nextSwept == nil && now.After(c.sweepNotBefore) {
		c.startSweep(ctx)
	}
	for count := 0; c.nextSwept != nil && count < sweepObjectsPerCycle && len(c.swept.candidates) < maxSweptCandidates; {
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
			c.addCandidate(&c.swept, info.Name)
			count++
		}
	}
	return nil
}

// selectCandidates returns the due candidates by name, and reports whether it omitted some.
// Of those that are known to be sparse, it takes only as many as one cycle can compact.
func (c *Collector) selectCandidates(now time.Time) (selected map[string]*candidate, hasMore bool) {
	selected = map[string]*candidate{}
	var sparseBytes int64
	selectFrom := func(flush *hintedFlush) {
		count := 0
		for _, current := range flush.candidates {
			exceedsBudget := current.sparseBytes > 0 && sparseBytes >= maxRelocationBytes
			if now.Before(current.notBefore) || selected[current.name] != nil || exceedsBudget {
				continue
			}
			if count == maxCandidatesPerFlush || len(selected) == maxCandidatesPerCycle {
				hasMore = true
				return
			}
			selected[current.name] = current
			sparseBytes += current.sparseBytes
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
