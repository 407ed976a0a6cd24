package storesync

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

const (
	// A batch is the changed ranges whose roots are pinned at a time. Each one reads the whole state, and ends with its slowest copy.
	// So it grows until it takes batchDuration, which bounds the names that it holds. That must be far more than one walk takes in busy stores.
	minRangesPerBatch = 32
	maxRangesPerBatch = 16384
	maxBatchGrowth    = 8
	batchDuration     = 5 * time.Minute
	rangesPerWalk     = 32
	// maxConcurrentWalks bounds the requests in the stores. A walk has one for each of its ranges.
	maxConcurrentWalks   = 64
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
	base             *cluster.State
	lastState        *cluster.State
	continuity       *continuityCheck
	walkers, copiers *workerPool
	// These have maxConcurrentObjects and maxCopyingWalks tokens.
	runningObjects, copyingWalks task.Semaphore

	mutex    sync.Mutex
	progress cluster.Store
	// isComplete has objects that the destination has as a whole.
	isComplete map[string]bool
	// nextTime is the time at which the rate permits the next request.
	nextTime time.Time
}

// newCopier takes a state from after the start of the join, and a nil base for a store that may be empty.
func (s *Service) newCopier(journal cluster.JournalID, joining cluster.Store, state, base *cluster.State) *copier {
	if base == nil {
		base = cluster.NewState(0, len(state.Ranges))
	}
	return &copier{
		Service: s, journal: journal, destination: joiningStore{s.Stores.FindMember(joining.Name)}, trees: s.NewTreeStore(s.Stores), base: base,
		lastState: state, continuity: s.newContinuityCheck(joining), isComplete: map[string]bool{}, progress: joining,
		walkers: s.newWorkerPool(journal, joining, maxConcurrentWalks), copiers: s.newWorkerPool(journal, joining, maxConcurrentCopies),
		runningObjects: s.Scheduler.NewSemaphore(maxConcurrentObjects), copyingWalks: s.Scheduler.NewSemaphore(maxCopyingWalks),
	}
}

// beginMembership precedes copyAll. Without a base, nothing vouches for the objects that the destination already has.
func (c *copier) beginMembership(ctx context.Context, hasBase bool) error {
	state := c.ConfigStore.Snapshot()
	isMember, err := c.destination.HasMembership(ctx, state, c.progress.JoinNumber)
	if err == nil && !isMember && !c.progress.HasJoinProgress() {
		if !hasBase {
			err = c.checkExistingObjects(ctx, state)
		}
		if err == nil {
			err = c.destination.BeginMembership(ctx, state, c.progress.JoinNumber)
		}
	}
	if err == nil {
		err = c.continuity.resume(ctx)
	}
	if err != nil || c.progress.CopiedRangeCount > 0 {
		return err
	}
	// The flushes that follow the first copied root must require the membership. So its one byte is the first progress, which every node must know.
	c.progress.CopiedBytes = max(c.progress.CopiedBytes, 1)
	if state, err = c.ConfigStore.Update(ctx, cluster.RecordJoinProgress(c.progress)); err == nil {
		_, err = c.askAllNodes(ctx, state, new(pb.CheckStoreRequest))
	}
	return err
}

// checkExistingObjects reads them only in the first of the joins that a failing store needs, because that takes as long as their copy.
func (c *copier) checkExistingObjects(ctx context.Context, state *cluster.State) error {
	marker := c.destination.FormatCheckedName(state)
	if isChecked, err := objectstore.HasObject(ctx, c.destination, marker); isChecked || err != nil {
		return err
	}
	if err := c.replaceDamagedObjects(objectstore.WithSlowTransfers(ctx)); err != nil || !state.Permits(cluster.FormatVersion6) {
		return err
	}
	return c.destination.Member.Put(ctx, marker, []byte{0})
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
	prefixes := slices.Concat(immutablePrefixes, mutablePrefixes)
	// Only a listing names these objects. A store that is empty during both listings is empty during the check between them.
	for range 2 {
		copyPrefix := func(ctx context.Context, index int) error { return c.copyPrefix(ctx, prefixes[index]) }
		if err := c.Scheduler.ForEach(ctx, len(prefixes), len(prefixes), copyPrefix); err != nil {
			return err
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

// selectBatch returns the ranges from start on that include changedCount of those whose root has other blobs than its base, and whether they include any.
func selectBatch(roots, bases [][]byte, start, changedCount int) (batch rangeBatch, hasChanges bool) {
	for batch = (rangeBatch{start, start}); batch.end < len(roots); batch.end++ {
		if treewalk.HasSameBlobs(roots[batch.end], bases[batch.end]) {
			continue
		}
		if changedCount == 0 {
			break
		}
		changedCount, hasChanges = changedCount-1, true
	}
	return batch, hasChanges
}

// copyInBatches calls copyBatch for all changed ranges from start on. getRoots returns the roots of all ranges.
func (c *copier) copyInBatches(getRoots func() [][]byte, bases [][]byte, start int, copyBatch func(rangeBatch) error) error {
	for size := minRangesPerBatch; ; {
		batch, hasChanges := selectBatch(getRoots(), bases, start, size)
		if !hasChanges {
			return nil
		}
		startTime := c.Scheduler.Now()
		if err := copyBatch(batch); err != nil {
			return err
		}
		elapsed := max(c.Scheduler.Since(startTime).Abs(), batchDuration/maxBatchGrowth)
		start, size = batch.end, min(max(int(float64(size)*batchDuration.Seconds()/elapsed.Seconds()), minRangesPerBatch), maxRangesPerBatch)
	}
}

// copyAllRanges copies the intact ranges before it waits for the damaged ones.
func (c *copier) copyAllRanges(ctx context.Context) error {
	var damaged []rangeBatch
	rangeCount, reportTime, hasCopied := len(c.base.Ranges), c.Scheduler.Now(), false
	getRoots := func() [][]byte { return c.lastState.ListRoots() }
	err := c.copyInBatches(getRoots, c.base.ListRoots(), int(c.progress.CopiedRangeCount), func(batch rangeBatch) error {
		hasCopied = true
		err := c.copyRanges(ctx, batch)
		if isDamage(err) {
			damaged, err = append(damaged, batch), nil
		}
		if err == nil && len(damaged) == 0 && batch.end < rangeCount && c.Scheduler.Since(reportTime).Abs() >= progressInterval {
			err, reportTime = c.recordProgress(ctx, batch.end), c.Scheduler.Now()
		}
		return err
	})
	if err != nil || !hasCopied {
		return err
	}
	for _, batch := range damaged {
		if err := c.retryUntilRepaired(ctx, func() error { return c.copyRanges(ctx, batch) }); err != nil {
			return err
		}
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
	if err := lineage.CheckDescent(state, c.lastState); err != nil {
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
	var err error
	hold.PinRecords(func() []*cluster.Range {
		if _, err = c.readState(ctx); err != nil {
			return nil
		}
		return slices.DeleteFunc(slices.Clone(c.lastState.Ranges[batch.start:batch.end]), func(record *cluster.Range) bool {
			return treewalk.HasSameBlobs(record.Root, c.base.Ranges[record.Index].Root)
		})
	})
	if err == nil {
		err = c.copyTrees(ctx, c.lastState.ListRoots()[batch.start:batch.end], c.base.ListRoots()[batch.start:batch.end])
	}
	if err != nil {
		return fmt.Errorf("copy ranges %d to %d: %w", batch.start, batch.end-1, err)
	}
	return nil
}

// copyTrees copies what roots need beyond bases, which the destination has. With an error for damage, it has copied all else.
//
// A lost object of an undo log or of marks leaves a range complete, so it is no such error. It counts as lost only if it is
// missing both before and after a check of the sources.
func (c *copier) copyTrees(ctx context.Context, roots, bases [][]byte) error {
	for attempt := 1; ; attempt++ {
		found, incompleteSizes, err := c.copyDifference(ctx, roots, bases)
		if err == nil {
			err = cmp.Or(findShortObject(incompleteSizes, found.minSizeByName), found.damage)
		}
		if err != nil || attempt == 2 || (len(incompleteSizes) == 0 && !found.hasMissed) {
			return err
		}
		if err := c.Stores.RequireCurrent(ctx, c.lastState); err != nil {
			return err
		}
	}
}

// copyDifference reads nothing for an unchanged range. It copies each object after the first walk that finds it, while the other walks continue.
// incompleteSizes is that of copyObjects.
func (c *copier) copyDifference(ctx context.Context, roots, bases [][]byte) (_ difference, incompleteSizes map[string]int64, _ error) {
	if len(c.isComplete) > maxRememberedObjects {
		clear(c.isComplete)
	}
	var changedRoots, changedBases [][]byte
	for index, root := range roots {
		if !treewalk.HasSameBlobs(root, bases[index]) {
			changedRoots, changedBases = append(changedRoots, root), append(changedBases, bases[index])
		}
	}
	total, incompleteSizes := difference{minSizeByName: map[string]int64{}}, map[string]int64{}
	walkCount := (len(changedRoots) + rangesPerWalk - 1) / rangesPerWalk
	err := c.Scheduler.ForEach(ctx, walkCount, max(walkCount, 1), func(ctx context.Context, index int) error {
		start, end := index*rangesPerWalk, min((index+1)*rangesPerWalk, len(changedRoots))
		found, err := c.walkOnAnyNode(ctx, changedRoots[start:end], changedBases[start:end])
		if err != nil {
			return err
		}
		c.mutex.Lock()
		total.damage, total.hasMissed = cmp.Or(total.damage, found.damage), total.hasMissed || found.hasMissed
		for name, minSize := range found.minSizeByName {
			previous, isKnown := total.minSizeByName[name]
			if total.minSizeByName[name] = max(previous, minSize); isKnown || c.isComplete[name] {
				delete(found.minSizeByName, name)
			}
		}
		c.mutex.Unlock()
		return c.copyObjects(ctx, found.minSizeByName, incompleteSizes)
	})
	return total, incompleteSizes, err
}

func (c *copier) walkOnAnyNode(ctx context.Context, roots, bases [][]byte) (found difference, _ error) {
	err := c.walkers.runShare(ctx, func(ctx context.Context, node peer.Node, share *pb.JoinShare) (bool, error) {
		response, err := node.CompareRoots(ctx, &pb.CompareRootsRequest{Share: share, Roots: roots, Bases: bases})
		if err != nil || len(response.Objects) != len(response.MinSizes) {
			return false, err
		}
		found.minSizeByName = map[string]int64{}
		for index, name := range response.Objects {
			found.minSizeByName[name] = response.MinSizes[index]
		}
		return response.IsComplete, nil
	}, func() (err error) {
		found, err = c.walkDifference(ctx, c.destination, roots, bases)
		return err
	})
	return found, err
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
	if err != nil {
		return err
	}
	if record.IsPartial { // A copy shares nothing.
		liveRoots = make([][]byte, len(roots))
	}
	return c.copyInBatches(func() [][]byte { return roots }, liveRoots, 0, func(batch rangeBatch) error {
		return c.copyTrees(ctx, roots[batch.start:batch.end], liveRoots[batch.start:batch.end])
	})
}
