package storesync

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

const (
	// rangesPerBatch is the number of roots that are pinned at a time. It grows while the batches are short, because each one reads the whole state.
	rangesPerBatch    = 32
	maxRangesPerBatch = 1024
	// maxConcurrentWalks hides the round trips to a distant store. Each walk has rangesPerBatch ranges.
	maxConcurrentWalks   = 8
	progressInterval     = 2 * time.Second
	snapshotPollInterval = 500 * time.Millisecond
)

// Neither a root nor a snapshot reaches the objects with these prefixes. Hints are not copied, because the collector lists them in all stores.
var (
	immutablePrefixes = append([]string{storeset.MissedPrefix}, storeset.UnreferencedPrefixes...)
	mutablePrefixes   = []string{"clusters/", "expiry-clock", "registered-nodes", "unreported-loss"}
)

// damageBackoff separates the attempts to copy what a damaged object has prevented.
var damageBackoff = retry.Backoff{Initial: 2 * time.Second, Max: 30 * time.Second}

// copier fills a joining store. Each flush since the join has stored its own objects there, and a root reaches only those and
// what its predecessor did. So a range is complete for good once the objects of any one of its roots since the join are copied.
//
// It pins each root until its objects are copied, so a missing one is never garbage. The join waits until that damage is repaired or given up.
type copier struct {
	*Service
	journal     cluster.JournalID
	destination joiningStore
	trees       TreeStore
	// base is a state whose objects the destination has.
	base       *cluster.State
	lastState  *cluster.State
	continuity *continuityCheck
	copying    task.Semaphore

	mutex    sync.Mutex
	progress cluster.Store
	// isComplete has objects that the destination has as a whole.
	isComplete map[string]bool
	// nextTime is the time at which the rate permits the next request.
	nextTime time.Time
}

// newCopier takes a nil base for a store that may be empty.
func (s *Service) newCopier(journal cluster.JournalID, joining cluster.Store, base *cluster.State) *copier {
	if base == nil {
		base = cluster.NewState(0, len(s.ConfigStore.Snapshot().Ranges))
	}
	return &copier{
		Service: s, journal: journal, destination: joiningStore{s.Stores.FindMember(joining.Name)}, trees: s.NewTreeStore(s.Stores), base: base,
		continuity: s.newContinuityCheck(joining), isComplete: map[string]bool{}, copying: s.Scheduler.NewSemaphore(maxConcurrentCopies), progress: joining,
	}
}

// beginMembership precedes copyAll. Without a base, nothing vouches for the objects that the destination already has.
func (c *copier) beginMembership(ctx context.Context, hasBase bool) error {
	state := c.ConfigStore.Snapshot()
	isMember, err := c.destination.HasMembership(ctx, state, c.progress.JoinNumber)
	if err == nil && !isMember && c.progress.CopiedRangeCount == 0 {
		if !hasBase {
			err = c.replaceDamagedObjects(objectstore.WithSlowTransfers(ctx))
		}
		if err == nil {
			err = c.destination.BeginMembership(ctx, state, c.progress.JoinNumber)
		}
	}
	if err != nil {
		return err
	}
	return c.continuity.resume(ctx)
}

// copyAll continues at the stored progress.
func (c *copier) copyAll(ctx context.Context) error {
	ctx = objectstore.WithSlowTransfers(ctx)
	if err := c.copyAllRanges(ctx); err != nil {
		return err
	}
	// A snapshot that begins after the ranges are complete holds only complete roots, and one from before can hold any.
	if err := c.retryUntilRepaired(ctx, func() error { return c.copySnapshots(ctx) }); err != nil {
		return err
	}
	// Only a listing names these objects. A store that is empty during both listings is empty during the check between them.
	for range 2 {
		for _, prefix := range slices.Concat(immutablePrefixes, mutablePrefixes) {
			if err := c.copyPrefix(ctx, prefix); err != nil {
				return err
			}
		}
		if err := c.confirmStores(ctx); err != nil {
			return err
		}
	}
	return nil
}

// confirmStores fails if a source or the destination was emptied or reverted.
func (c *copier) confirmStores(ctx context.Context) error {
	if err := c.Stores.RequireCurrent(ctx, c.lastState); err != nil {
		return err
	}
	return c.continuity.confirm(ctx)
}

// rangeBatch has the indexes from start to end-1.
type rangeBatch struct{ start, end int }

// copyAllRanges copies the intact ranges before it waits for the damaged ones.
func (c *copier) copyAllRanges(ctx context.Context) error {
	var damaged []rangeBatch
	rangeCount, reportTime := len(c.base.Ranges), c.Scheduler.Now()
	for end, batchSize := int(c.progress.CopiedRangeCount), rangesPerBatch; end < rangeCount; {
		batch, startTime := rangeBatch{end, min(end+batchSize, rangeCount)}, c.Scheduler.Now()
		end = batch.end
		if err := c.copyRanges(ctx, batch); isDamage(err) {
			damaged = append(damaged, batch)
		} else if err != nil {
			return err
		}
		if c.Scheduler.Since(startTime).Abs() < progressInterval {
			batchSize = min(2*batchSize, maxRangesPerBatch)
		} else {
			batchSize = max(batchSize/2, rangesPerBatch)
		}
		if len(damaged) == 0 && end < rangeCount && c.Scheduler.Since(reportTime).Abs() >= progressInterval {
			if err := c.recordProgress(ctx, end); err != nil {
				return err
			}
			reportTime = c.Scheduler.Now()
		}
	}
	for _, batch := range damaged {
		if err := c.retryUntilRepaired(ctx, func() error { return c.copyRanges(ctx, batch) }); err != nil {
			return err
		}
	}
	if int(c.progress.CopiedRangeCount) == rangeCount {
		return nil
	}
	return c.recordProgress(ctx, rangeCount)
}

func isDamage(err error) bool { return series.HasCode(err, series.CodeDataLoss) }

// retryUntilRepaired repeats step while it finds damage, which the status shows meanwhile.
func (c *copier) retryUntilRepaired(ctx context.Context, step func() error) error {
	for failureCount := 1; ; failureCount++ {
		damage := step()
		if damage == nil && failureCount > 1 {
			_, err := c.ConfigStore.Update(ctx, cluster.RecordStoreReason(c.progress, ""))
			return err
		}
		if !isDamage(damage) {
			return damage
		}
		if err := c.confirmStores(ctx); err != nil {
			return err
		}
		if failureCount == 1 {
			slog.Error("damage in all object stores prevents a join; run phasordb verify", "store", c.destination.Name, "error", damage)
		}
		if _, err := c.ConfigStore.Update(ctx, cluster.RecordStoreReason(c.progress, damage.Error())); err != nil {
			return err
		}
		if !damageBackoff.Wait(ctx, c.Scheduler, failureCount) {
			return ctx.Err()
		}
	}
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
func (c *copier) recordProgress(ctx context.Context, copiedRangeCount int) error {
	c.progress.CopiedRangeCount, c.progress.Reason = uint32(copiedRangeCount), ""
	if err := c.Stores.SaveCheckpoint(ctx, c.lastState); err != nil {
		return err
	}
	if err := c.continuity.confirmProgress(ctx, c.progress.CopiedRangeCount); err != nil {
		return err
	}
	_, err := c.ConfigStore.Update(ctx, cluster.RecordJoinProgress(c.progress))
	return err
}

func (c *copier) copyRanges(ctx context.Context, batch rangeBatch) error {
	hold := c.Pins.NewHold(c.journal)
	defer hold.Release()
	roots, err := c.pinRoots(ctx, hold, batch.start, batch.end)
	if err == nil {
		err = c.copyTrees(ctx, roots, c.base.ListRoots()[batch.start:batch.end])
	}
	if err != nil {
		return fmt.Errorf("copy ranges %d to %d: %w", batch.start, batch.end-1, err)
	}
	return nil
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

// copyTrees copies what roots need beyond bases, which the destination has. With an error for damage, it has copied all else.
//
// A lost object of an undo log or of marks leaves a range complete, so it is no such error. It counts as lost only if it is
// missing both before and after a check of the sources.
func (c *copier) copyTrees(ctx context.Context, roots, bases [][]byte) error {
	for attempt := 1; ; attempt++ {
		source := &observedStore{Store: c.Stores}
		minSizeByName, damage := c.listObjects(ctx, source, roots, bases)
		if damage != nil && !isDamage(damage) {
			return damage
		}
		hasOmissions, err := c.copyObjects(ctx, minSizeByName)
		if err := cmp.Or(err, damage); err != nil || attempt == 2 || (!hasOmissions && !source.hasMissed.Load()) {
			return err
		}
		if err := c.Stores.RequireCurrent(ctx, c.lastState); err != nil {
			return err
		}
	}
}

// observedStore notices the missing objects that a walk passes over.
type observedStore struct {
	objectstore.Store
	hasMissed atomic.Bool
}

func (s *observedStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	data, err := s.Store.ReadAt(ctx, name, offset, length)
	if objectstore.IsAnswer(err) {
		s.hasMissed.Store(true)
	}
	return data, err
}

// listObjects returns the sizes that the objects of copyTrees must have, also with an error for damage. It reads nothing for an unchanged range.
func (c *copier) listObjects(ctx context.Context, source objectstore.Store, roots, bases [][]byte) (minSizeByName map[string]int64, damage error) {
	var changedRoots, changedBases [][]byte
	for index, root := range roots {
		if !bytes.Equal(root, bases[index]) {
			changedRoots, changedBases = append(changedRoots, root), append(changedBases, bases[index])
		}
	}
	minSizeByName = map[string]int64{}
	walkCount := (len(changedRoots) + rangesPerBatch - 1) / rangesPerBatch
	err := c.Scheduler.ForEach(ctx, walkCount, maxConcurrentWalks, func(ctx context.Context, index int) error {
		start, end, trees := index*rangesPerBatch, min((index+1)*rangesPerBatch, len(changedRoots)), c.NewTreeStore(source)
		unshared, treeError := trees.ListUnsharedObjects(ctx, changedRoots[start:end], changedBases[start:end], c.destination)
		if treeError != nil && !isDamage(treeError) {
			return treeError
		}
		pending, err := trees.ListPendingObjects(ctx, changedRoots[start:end])
		if err != nil && !isDamage(err) {
			return err
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		damage = cmp.Or(damage, treeError, err)
		for _, name := range slices.AppendSeq(unshared.ListAll(), maps.Keys(pending)) {
			minSizeByName[name] = max(minSizeByName[name], unshared.MinSizes[name], pending[name])
		}
		return nil
	})
	return minSizeByName, cmp.Or(err, damage)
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
		if !c.Scheduler.Sleep(ctx, snapshotPollInterval) {
			return ctx.Err()
		}
		state, err := c.readState(ctx)
		if err != nil {
			return err
		}
		if record = state.FindSnapshot(record.ID); record == nil {
			return nil
		}
	}
	damage := c.copySnapshotObjects(ctx, record, liveRoots)
	if !isDamage(damage) {
		return damage
	}
	if state, err := c.readState(ctx); err != nil || state.FindSnapshot(record.ID) == nil { // A deleted snapshot looks damaged.
		return err
	}
	return damage
}

func (c *copier) copySnapshotObjects(ctx context.Context, record *cluster.Snapshot, liveRoots [][]byte) error {
	if err := c.copyManifest(ctx, snapshot.FormatManifestName(record.ID)); err != nil {
		return err
	}
	roots, err := snapshot.ReadManifest(ctx, c.destination, record.ID)
	if record.IsPartial { // A copy shares nothing.
		liveRoots = make([][]byte, len(roots))
	}
	for start := 0; start < len(roots) && err == nil; start += rangesPerBatch {
		end := min(start+rangesPerBatch, len(roots))
		err = c.copyTrees(ctx, roots[start:end], liveRoots[start:end])
	}
	return err
}
