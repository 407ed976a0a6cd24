package storesync

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

const (
	// rangesPerBatch is the number of roots that are pinned at a time. It grows while the batches are short, because each one reads the whole state.
	rangesPerBatch    = 32
	maxRangesPerBatch = 1024
	// maxConcurrentWalks hides the round trips to a distant store. Each walk has rangesPerBatch ranges.
	maxConcurrentWalks = 8
	// maxConcurrentCopies bounds the memory, because an object has up to 24 MiB.
	maxConcurrentCopies   = 8
	maxConcurrentRequests = 32
	// requestCostBytes is what an object counts toward the rate, in addition to the bytes that are copied.
	requestCostBytes = 64 << 10
	// maxRememberedObjects bounds the names that later ranges need not look up again.
	maxRememberedObjects = 1 << 19
	progressInterval     = 2 * time.Second
	snapshotPollInterval = 500 * time.Millisecond
)

// Neither a root nor a snapshot reaches the objects with these prefixes. Hints are not copied, because the collector lists them in all stores.
var (
	immutablePrefixes = append([]string{storeset.MissedPrefix}, storeset.UnreferencedPrefixes...)
	mutablePrefixes   = []string{"clusters/", "expiry-clock", "registered-nodes", "unreported-loss"}
)

var copiedBytes = promauto.NewCounterVec(prometheus.CounterOpts{Name: "phasordb_object_store_copied_bytes_total",
	Help: "Bytes that this node has copied to a joining object store."}, []string{"store"})

// copier fills a joining store. Each flush since the join has stored its own objects there, and a root reaches only those and
// what its predecessor did. So a range is complete for good once the objects of any one of its roots since the join are copied.
type copier struct {
	*Service
	journal     cluster.JournalID
	destination joiningStore
	trees       TreeStore
	// base is a state whose objects the destination has.
	base      *cluster.State
	lastState *cluster.State
	isPresent map[string]bool
	// hasDamage is set once a walk may have missed objects.
	hasDamage bool
	copying   task.Semaphore

	mutex    sync.Mutex
	progress cluster.Store
	// nextTime is the time at which the rate permits the next request.
	nextTime time.Time
}

// joiningStore reports an unreadable object as missing, so that it cannot block the join.
type joiningStore struct{ *storeset.Member }

func (s joiningStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	data, err := s.Member.ReadAt(ctx, name, offset, length)
	if errors.Is(s.ClassifyFailure(ctx, err), storeset.ErrUnreadable) {
		slog.Error("a joining object store cannot read one of its objects; run phasordb verify once it is synchronized", "object", name, "error", err)
		return nil, objectstore.ErrNotFound
	}
	return data, err
}

// newCopier takes a nil base for a store that may be empty.
func (s *Service) newCopier(journal cluster.JournalID, joining cluster.Store, base *cluster.State) *copier {
	if base == nil {
		base = cluster.NewState(0, len(s.ConfigStore.Snapshot().Ranges))
	}
	return &copier{
		Service: s, journal: journal, destination: joiningStore{s.Stores.FindMember(joining.Name)}, trees: s.NewTreeStore(s.Stores), base: base,
		isPresent: map[string]bool{}, copying: s.Scheduler.NewSemaphore(maxConcurrentCopies), progress: joining,
	}
}

// copyAll continues at the stored progress.
func (c *copier) copyAll(ctx context.Context) error {
	ctx = objectstore.WithSlowTransfers(ctx)
	rangeCount, reportTime := len(c.base.Ranges), c.Scheduler.Now()
	for end, batchSize := int(c.progress.CopiedRangeCount), rangesPerBatch; end < rangeCount && !c.hasDamage; {
		start, startTime := end, c.Scheduler.Now()
		end = min(start+batchSize, rangeCount)
		if err := c.copyRanges(ctx, start, end); err != nil {
			return fmt.Errorf("copy ranges %d to %d: %w", start, end-1, err)
		}
		if c.Scheduler.Since(startTime).Abs() < progressInterval {
			batchSize = min(2*batchSize, maxRangesPerBatch)
		} else {
			batchSize = max(batchSize/2, rangesPerBatch)
		}
		if !c.hasDamage && (end == rangeCount || c.Scheduler.Since(reportTime).Abs() >= progressInterval) {
			c.progress.CopiedRangeCount, reportTime = uint32(end), c.Scheduler.Now()
			if err := c.recordProgress(ctx); err != nil {
				return err
			}
		}
	}
	// A snapshot that begins after the ranges are complete holds only complete roots, and one from before can hold any.
	if err := c.copySnapshots(ctx); err != nil {
		return err
	}
	for _, prefix := range slices.Concat(immutablePrefixes, mutablePrefixes) {
		if err := c.copyPrefix(ctx, prefix); err != nil {
			return err
		}
	}
	// Damage hides the objects below it, which can be intact.
	for firstByte := 0; firstByte < 256 && c.hasDamage; firstByte++ {
		if err := c.copyPrefix(ctx, fmt.Sprintf("%02x", firstByte)); err != nil {
			return err
		}
	}
	return nil
}

// readState refuses a state that lacks a root which was copied. After such a rollback of etcd, the earlier root can reach other objects.
func (c *copier) readState(ctx context.Context) (*cluster.State, error) {
	state, err := c.ConfigStore.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	return state, c.acceptState(state)
}

func (c *copier) acceptState(state *cluster.State) error {
	if err := lineage.CheckDescent(state, cmp.Or(c.lastState, state)); err != nil {
		return refusal{err}
	}
	c.lastState = state
	return nil
}

// recordProgress first saves the copied roots in the chain, which then refuses any history that has the progress without them.
func (c *copier) recordProgress(ctx context.Context) error {
	if err := c.Stores.SaveCheckpoint(ctx, c.lastState); err != nil {
		return err
	}
	_, err := c.ConfigStore.Update(ctx, cluster.RecordJoinProgress(c.progress))
	return err
}

func (c *copier) copyRanges(ctx context.Context, start, end int) error {
	hold := c.Pins.NewHold(c.journal)
	defer hold.Release()
	roots, err := c.pinRoots(ctx, hold, start, end)
	if err != nil {
		return err
	}
	names, err := c.listObjects(ctx, roots, c.base.ListRoots()[start:end])
	if series.HasCode(err, series.CodeDataLoss) {
		slog.Error("a tree is damaged, so a listing of all objects completes the joining store; run phasordb verify", "error", err)
		c.hasDamage, err = true, nil
	}
	if err != nil {
		return err
	}
	// An object that is collected from now on is one that no later root needs.
	hold.Release()
	return c.copyObjects(ctx, names)
}

// pinRoots returns a current root of each range. A root that is still current after its pin is one that every later collection either reaches or finds pinned.
func (c *copier) pinRoots(ctx context.Context, hold *gc.Hold, start, end int) ([][]byte, error) {
	roots, isSafe := make([][]byte, end-start), make([]bool, end-start)
	for slices.Contains(isSafe, false) {
		state, err := c.readState(ctx)
		if err != nil {
			return nil, err
		}
		for index, record := range state.Ranges[start:end] {
			if isSafe[index] = isSafe[index] || bytes.Equal(record.Root, roots[index]); !isSafe[index] {
				hold.PinRecord(record)
				roots[index] = record.Root
			}
		}
	}
	return roots, nil
}

// listObjects returns the objects that roots need beyond those of bases, which the destination has. It reads nothing for an unchanged range.
func (c *copier) listObjects(ctx context.Context, roots, bases [][]byte) ([]string, error) {
	var changedRoots, changedBases [][]byte
	for index, root := range roots {
		if !bytes.Equal(root, bases[index]) {
			changedRoots, changedBases = append(changedRoots, root), append(changedBases, bases[index])
		}
	}
	parts := make([][]string, (len(changedRoots)+rangesPerBatch-1)/rangesPerBatch)
	err := c.Scheduler.ForEach(ctx, len(parts), maxConcurrentWalks, func(ctx context.Context, index int) error {
		start, end, trees := index*rangesPerBatch, min((index+1)*rangesPerBatch, len(changedRoots)), c.NewTreeStore(c.Stores)
		unshared, err := trees.ListUnsharedObjects(ctx, changedRoots[start:end], changedBases[start:end], c.destination)
		if err != nil {
			return err
		}
		pending, err := trees.ListPendingObjects(ctx, changedRoots[start:end])
		parts[index] = append(unshared.ListAll(), pending...)
		return err
	})
	return slices.Concat(parts...), err
}

func (c *copier) copySnapshots(ctx context.Context) error {
	state, err := c.readState(ctx)
	if err != nil {
		return err
	}
	for _, record := range state.ListSnapshots() {
		if before := c.base.FindSnapshot(record.ID); before != nil && before.IsComplete() {
			continue
		}
		if err := c.copySnapshot(ctx, record, state.ListRoots()); err != nil {
			return fmt.Errorf("copy snapshot %q: %w", record.Name, err)
		}
	}
	return nil
}

// copySnapshot takes the roots of ranges that are complete in the destination.
func (c *copier) copySnapshot(ctx context.Context, record *cluster.Snapshot, liveRoots [][]byte) error {
	for !record.IsComplete() {
		c.Scheduler.Sleep(ctx, snapshotPollInterval)
		state, err := c.readState(ctx)
		if err != nil {
			return err
		}
		if record = state.FindSnapshot(record.ID); record == nil {
			return nil
		}
	}
	if err := c.copyPrefix(ctx, snapshot.FormatPrefix(record.ID)); err != nil || record.IsPartial {
		return err
	}
	roots, err := snapshot.ReadManifest(ctx, c.Stores, record.ID)
	for start := 0; start < len(roots) && err == nil; start += rangesPerBatch {
		end := min(start+rangesPerBatch, len(roots))
		var names []string
		if names, err = c.listObjects(ctx, roots[start:end], liveRoots[start:end]); err == nil {
			err = c.copyObjects(ctx, names)
		}
	}
	if !series.HasCode(err, series.CodeDataLoss) {
		return err
	}
	state, err := c.readState(ctx)
	c.hasDamage = c.hasDamage || (err == nil && state.FindSnapshot(record.ID) != nil) // A deleted snapshot looks damaged.
	return err
}

// copyObjects copies those of the named tree objects that the destination lacks.
func (c *copier) copyObjects(ctx context.Context, names []string) error {
	if len(c.isPresent) > maxRememberedObjects {
		clear(c.isPresent)
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		wasPresent := c.isPresent[name]
		c.isPresent[name] = true // An error ends the copier.
		return wasPresent
	})
	return c.Scheduler.ForEach(ctx, len(names), maxConcurrentRequests, func(ctx context.Context, index int) error {
		if err := c.waitForRate(ctx, requestCostBytes); err != nil {
			return err
		}
		if isPresent, err := objectstore.HasObject(ctx, c.destination, names[index]); isPresent || err != nil {
			return err
		}
		return c.copyObject(ctx, names[index], func() ([]byte, error) { return c.trees.ReadObject(ctx, names[index]) })
	})
}

// copyPrefix copies the objects with prefix that the destination lacks, and all of them if they can have been replaced.
// It keeps a longer copy of an immutable object, which can be the only intact one.
func (c *copier) copyPrefix(ctx context.Context, prefix string) error {
	infos, err := objectstore.ListAll(ctx, c.Stores, prefix)
	if err != nil {
		return err
	}
	sizeByName := map[string]int64{}
	for info, err := range c.destination.List(ctx, prefix) {
		if err != nil {
			return err
		}
		if !slices.Contains(mutablePrefixes, prefix) {
			sizeByName[info.Name] = info.Size
		}
	}
	infos = slices.DeleteFunc(infos, func(info objectstore.ObjectInfo) bool {
		size, isPresent := sizeByName[info.Name]
		return (isPresent && size >= info.Size) || strings.Contains(info.Name, vfs.TemporarySuffix)
	})
	return c.Scheduler.ForEach(ctx, len(infos), maxConcurrentCopies, func(ctx context.Context, index int) error {
		return c.copyObject(ctx, infos[index].Name, func() ([]byte, error) { return objectstore.ReadListed(ctx, c.Stores, infos[index]) })
	})
}

// copyObject skips an object that no synchronized store has. It was collected, or is lost in any case.
func (c *copier) copyObject(ctx context.Context, name string, read func() ([]byte, error)) error {
	if !c.copying.AcquireUnlessDone(ctx) {
		return ctx.Err()
	}
	defer c.copying.Release()
	data, err := read()
	if errors.Is(err, objectstore.ErrNotFound) || series.HasCode(err, series.CodeDataLoss) {
		return nil
	}
	if err == nil {
		err = c.waitForRate(ctx, len(data))
	}
	if err == nil {
		err = c.destination.Put(ctx, name, data)
	}
	if err != nil {
		return err
	}
	copiedBytes.WithLabelValues(c.destination.Name).Add(float64(len(data)))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.progress.CopiedBytes += uint64(len(data))
	return nil
}

// waitForRate returns once byteCount more bytes keep the copy within CopyBytesPerSecond.
func (c *copier) waitForRate(ctx context.Context, byteCount int) error {
	c.mutex.Lock()
	now := c.Scheduler.Now()
	delay := max(c.nextTime.Sub(now), 0) + time.Duration(float64(byteCount)/float64(c.CopyBytesPerSecond)*float64(time.Second))
	c.nextTime = now.Add(delay)
	c.mutex.Unlock()
	c.Scheduler.Sleep(ctx, delay)
	return ctx.Err()
}
