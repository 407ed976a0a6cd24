// Package gc deletes unreachable objects and compacts sparse ones.
//
// Invariant: an object is deleted only if the flush that wrote it is settled,
// and no committed root, snapshot, or root that an unfenced node can still read
// reaches it. A new root reaches only what its predecessor did and its own
// objects, so such an object stays unreachable. The proof uses no clock, and
// holds if several collectors run at once or one is paused.
package gc

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

const (
	// CacheBytes is the cache size that Dependencies.Trees needs.
	CacheBytes = 32 << 20
	// maxRelocationBytes bounds the bytes that one cycle asks the nodes to copy.
	maxRelocationBytes = 128 << 20
)

var (
	deletedBytes = promauto.NewCounter(prometheus.CounterOpts{Name: "phasordb_gc_deleted_bytes_total",
		Help: "Bytes of blobs in the unreachable objects that were deleted."})
	relocatedBytes = promauto.NewCounter(prometheus.CounterOpts{Name: "phasordb_gc_relocated_bytes_total",
		Help: "Reachable bytes in the sparse objects whose compaction was requested."})
	queuedFlushes = promauto.NewGauge(prometheus.GaugeOpts{Name: "phasordb_gc_queued_flushes",
		Help: "Flushes whose garbage is not yet collected."})
	failedCycles = promauto.NewCounter(prometheus.CounterOpts{Name: "phasordb_gc_failed_cycles_total",
		Help: "Garbage collection cycles that failed or were suspended."})
)

// Config configures a collector. The periods affect only its promptness.
type Config struct {
	Interval time.Duration
	// AfterCycle, if set, receives the result of each cycle of Run.
	AfterCycle func(error)
	// CompactionDelay is how long a sparse object is left, because ordinary
	// flushes may yet make all of it unreachable.
	CompactionDelay time.Duration
	// BeforeDelete, if set, receives the state that justifies a cycle's deletions.
	// Its error cancels them.
	BeforeDelete func(context.Context, *cluster.State) error
}

// TreeStore is the part of *tree.Store that a collector uses.
type TreeStore interface {
	ResolveHints(ctx context.Context, info objectstore.ObjectInfo, isSettled bool) ([]string, error)
	VisitObjectIndexes(ctx context.Context, names []string, visit func([]*tree.ObjectIndex) error) error
	MeasureUsage(ctx context.Context, indexes []*tree.ObjectIndex, getRoots func(rangeIndex uint32) [][]byte,
		isConclusive func(tree.Usage) bool) ([]tree.Usage, error)
}

// Dependencies are a collector's access to the outside.
type Dependencies struct {
	Scheduler task.Scheduler
	Cluster   Cluster
	Objects   objectstore.Store
	// Trees reads from Objects. It must not share its cache with queries.
	Trees TreeStore
}

// Collector is not safe for concurrent use. It has no state that must survive it.
type Collector struct {
	config     Config
	cluster    Cluster
	objects    objectstore.Store
	store      TreeStore
	scheduler  task.Scheduler
	hasClaimed bool
	snapshots  snapshot.RetainedRoots
	queue      map[string]*hintedFlush // By the name of the hints.
	// candidates holds those of the queue and of the sweep, by object name. Many flushes can name one object.
	candidates map[string]*candidate

	swept          hintedFlush
	nextSwept      func() (objectstore.ObjectInfo, error, bool)
	stopSweep      func()
	sweepNotBefore time.Time
}

// New returns a collector. The caller must close it.
func New(dependencies Dependencies, config Config) *Collector {
	return &Collector{
		config: config, scheduler: dependencies.Scheduler, cluster: dependencies.Cluster,
		objects: dependencies.Objects, store: dependencies.Trees, stopSweep: func() {},
		candidates: map[string]*candidate{},
	}
}

// Close releases the listing of a running sweep.
func (c *Collector) Close() {
	c.stopSweep()
	queuedFlushes.Set(0)
}

// startSweep takes the first bytes of the journal IDs in a random order, so that
// sweeps which never finish still reach every journal.
func (c *Collector) startSweep(ctx context.Context) {
	c.nextSwept, c.stopSweep = iter.Pull2(func(yield func(objectstore.ObjectInfo, error) bool) {
		for _, firstByte := range c.scheduler.Random().Perm(256) {
			for info, err := range c.objects.List(ctx, fmt.Sprintf("%02x", firstByte)) {
				if !yield(info, err) {
					return
				}
			}
		}
	})
}

// Run runs cycles until ctx ends.
func (c *Collector) Run(ctx context.Context) {
	lastError := ""
	for {
		hasMore, err := c.RunCycle(ctx, c.scheduler.Now())
		if c.config.AfterCycle != nil {
			c.config.AfterCycle(err)
		}
		if err != nil && ctx.Err() == nil {
			failedCycles.Inc()
			if err.Error() != lastError {
				slog.Warn("garbage collection failed and will be retried", "error", err)
			}
			lastError = err.Error()
		} else {
			lastError = ""
		}
		if (err != nil || !hasMore) && !c.scheduler.Sleep(ctx, c.config.Interval) {
			return
		}
	}
}

// RunCycle examines a bounded number of objects, and reports whether more are
// due. Every call must get the same ctx.
func (c *Collector) RunCycle(ctx context.Context, now time.Time) (hasMore bool, err error) {
	// The first claim does not wait for the nodes, so that it precedes most changes to a restored config store.
	if !c.hasClaimed {
		if err := c.claimStore(ctx, c.cluster.ReadState); err != nil {
			return false, err
		}
		c.hasClaimed = true
	}
	if !permitsCollection(c.cluster.Snapshot()) {
		return false, nil
	}
	// Candidates are discovered before the view is read, as the view requires.
	if err := errors.Join(c.discoverHints(ctx), c.advanceSweep(ctx, now)); err != nil {
		return false, err
	}
	queuedFlushes.Set(float64(len(c.queue)))
	if !c.hasDueWork(now) {
		return false, nil
	}
	var v *view
	if err := c.claimStore(ctx, func(ctx context.Context) (_ *cluster.State, err error) {
		if v, err = c.readView(ctx); err != nil {
			return nil, err
		}
		return v.state, nil
	}); err != nil {
		return false, err
	}
	if !permitsCollection(v.state) { // The mirror has missed a rollback past the finalization.
		return false, nil
	}
	if err := c.snapshots.Update(ctx, c.objects, v.state); errors.Is(err, snapshot.ErrCreating) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := c.saveState(ctx, v.state); err != nil {
		return false, err
	}
	if err := c.loadHints(ctx, v); err != nil {
		return false, err
	}
	selected, hasMore := c.selectCandidates(now)
	findings, err := c.examineObjects(ctx, v, slices.Sorted(maps.Keys(selected)))
	if err != nil {
		return false, err
	}
	if err := c.deleteUnreachable(ctx, findings); err != nil {
		return false, err
	}
	relocations := c.updateCandidates(v, selected, findings, now)
	return hasMore, errors.Join(c.deleteFinishedHints(ctx), c.requestRelocations(ctx, v, relocations))
}

// permitsCollection is false while replicas free flushes that have no checkpoint. After a rollback
// of the config store, the objects of such a flush would be its only copy.
func permitsCollection(state *cluster.State) bool { return state.Permits(cluster.FormatVersion5) }

// ReadSavedState returns a current state that can justify a deletion: Config.BeforeDelete has
// accepted it, and collection is not suspended. It may run concurrently with a cycle.
func (c *Collector) ReadSavedState(ctx context.Context) (state *cluster.State, _ error) {
	err := c.claimStore(ctx, func(ctx context.Context) (_ *cluster.State, err error) {
		state, err = c.cluster.ReadState(ctx)
		return state, err
	})
	if err != nil {
		return nil, err
	}
	return state, c.saveState(ctx, state)
}

func (c *Collector) deleteUnreachable(ctx context.Context, findings []finding) error {
	var names []string
	var sizeBytes int64
	for _, current := range findings {
		if current.reachability == unreachable {
			names = append(names, current.name)
			sizeBytes += current.usage.Total
		}
	}
	if len(names) == 0 {
		return nil
	}
	if err := c.objects.Delete(ctx, names); err != nil {
		return err
	}
	deletedBytes.Add(float64(sizeBytes))
	return nil
}

// updateCandidates applies the findings, and returns the objects that each node must compact.
func (c *Collector) updateCandidates(v *view, selected map[string]*candidate, findings []finding, now time.Time) map[cluster.JournalID][]string {
	relocations := map[cluster.JournalID][]string{}
	var sizeBytes int64
	for _, current := range findings {
		examined := selected[current.name]
		examined.isDone = current.reachability == retained || current.reachability == unreachable
		examined.notBefore = now.Add(c.config.Interval / 2)
		if examined.isDone {
			delete(c.candidates, current.name)
		}
		if current.reachability != sparse {
			continue
		}
		examined.sparseBytes = current.estimateReachableBytes()
		isDue := examined.wasSparse && !now.Before(examined.compactAt) && sizeBytes < maxRelocationBytes
		if isDue || !examined.wasSparse {
			examined.wasSparse = true
			examined.compactAt = now.Add(c.config.CompactionDelay)
		}
		if examined.compactAt.After(examined.notBefore) {
			examined.notBefore = examined.compactAt
		}
		if !isDue {
			continue
		}
		examined.isCompacting = true
		sizeBytes += examined.sparseBytes
		owners := map[cluster.JournalID]bool{}
		for _, index := range current.ranges {
			if int(index) < len(v.state.Ranges) && v.state.IsOpen(v.state.Ranges[index].Owner) {
				owners[v.state.Ranges[index].Owner] = true
			}
		}
		for owner := range owners {
			relocations[owner] = append(relocations[owner], current.name)
		}
	}
	relocatedBytes.Add(float64(sizeBytes))
	return relocations
}

func (c *Collector) deleteFinishedHints(ctx context.Context) error {
	isDone := func(current *candidate) bool { return current.isDone }
	c.swept.candidates = slices.DeleteFunc(c.swept.candidates, isDone)
	var names []string
	for name, flush := range c.queue {
		flush.candidates = slices.DeleteFunc(flush.candidates, isDone)
		if flush.isLoaded && len(flush.candidates) == 0 {
			names = append(names, name)
			delete(c.queue, name)
		}
	}
	queuedFlushes.Set(float64(len(c.queue)))
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return c.objects.Delete(ctx, names)
}

func (c *Collector) requestRelocations(ctx context.Context, v *view, relocations map[cluster.JournalID][]string) error {
	owners := slices.Sorted(maps.Keys(relocations))
	calls := task.StartCalls(c.scheduler, len(owners), func(index int) error {
		owner := owners[index]
		return c.cluster.Relocate(ctx, v.state.Journals[owner], relocations[owner])
	})
	failures := make([]error, len(owners))
	for range owners {
		index, err := calls.Next()
		failures[index] = err
	}
	return errors.Join(failures...)
}
