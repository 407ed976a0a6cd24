package tree

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// A flush waits for many reads at once, as far as their memory allows. The admission controller bounds its computation.
const (
	// The reads in progress share maxResponseBytes. Each counts as at least 1/maxFlushReads of that.
	maxResponseBytes = 64 << 20
	maxFlushReads    = 256
	// The ranges in progress share maxCatalogBytes for their catalogs and metadata lists.
	maxCatalogBytes = 64 << 20
)

const (
	announceTimeout = 5 * time.Second
	// stepInterval bounds the time for which a finished range waits for the others.
	stepInterval = 2 * time.Second
)

// RangeUpdate is the input of Flush for one range.
type RangeUpdate struct {
	treeread.RangeState
	Range           uint32
	Epoch, Sequence uint64 // The position that the new root records.
	// DefersOnDamage stores the deltas that need damaged data beside the trees, and
	// applies those of earlier flushes once that is possible. Otherwise Deltas and Maintenance precede the deferred mutations.
	DefersOnDamage bool
	// Stamp follows all of Deltas.
	Stamp stamp.Stamp
	// EarliestTime, unless 0, is a Unix time in nanoseconds that has passed even if Stamp is from a fast clock.
	EarliestTime int64
	// Undone holds the deletions whose undo Deltas complete.
	Undone DeletionSet
	// RestoredExpiries has the rollups that an undo adds. Each of its streams is in Deltas.
	RestoredExpiries ExpiryChanges
	// EncodeMarks is nil if the marks of Root stay valid.
	EncodeMarks MarkEncoder
	// WritesIndex adds sections and latest points to what the update rewrites, and records expiries. It needs format version 5.
	WritesIndex bool
	// ListsDeletions sets treeformat.DeferredBlob.ListsDeleted. It needs format version 6.
	ListsDeletions bool
	Maintenance

	// version is that of the new root, or 0 if the update does not raise it.
	version treeformat.Version
	// expiries is the valid part of Expiry.
	expiries ExpiryChanges
	// lostRollups has the spans of the damaged subtrees of rollups that a repair gives up.
	lostRollups map[series.StreamID][]series.Interval
	// indexedNodeLimit is the share of each stream in maxIndexedNodes.
	indexedNodeLimit int
	// isDamaged has the blobs of DropsDamage. losesHistory reports that it is unknown which streams the repair changes.
	isDamaged    map[treeformat.Pointer]bool
	losesHistory bool
	// undoDeltas replaces Deltas in the new undo records of the streams that have lost a deferred blob.
	undoDeltas map[series.StreamID][]memtable.Delta
	// lostPoints has the streams that lose deferred blobs in a repair, with the spans of their points.
	// lostIdentities has the names of those that may lose more than points.
	lostPoints     map[series.StreamID][]series.Interval
	lostIdentities map[series.StreamID]string
	// lostCatalog, if not nil, is the newest mark of the catalog that a repair gives up.
	lostCatalog *treeformat.VersionMark
}

// Maintenance is work that a flush does on every stream of a range, with or
// without deltas. The zero value is none.
type Maintenance struct {
	// Expiry, if not nil, follows the deltas.
	Expiry *Expiry
	// ForgetDeletionsBefore makes the deletions that precede this time permanent.
	ForgetDeletionsBefore int64
	// UndoExpiry, if not nil, was planned for ForgetDeletionsBefore.
	UndoExpiry *UndoExpiry
	Relocation *treewalk.Relocation
	// AddsSecondCopies rewrites a catalog or a metadata list that has one copy.
	AddsSecondCopies bool
	// AddsIndex rewrites a bounded number of the nodes that were written without WritesIndex, which it requires. It moves no leaf.
	AddsIndex bool
	// DropsDamage, if not nil, is the result of VerifyRange for this or an earlier root of the range.
	// The flush gives up what remains of its damaged blobs. The update must have no deltas.
	DropsDamage *treewalk.Verification
}

// SkippedRangesError holds, by range index, the error of each range that a flush
// left out. It is not empty.
type SkippedRangesError map[uint32]error

func (e SkippedRangesError) Error() string {
	return fmt.Sprintf("flush left out %d ranges: %v", len(e), e.Unwrap())
}

// Unwrap returns the error of the lowest range index.
func (e SkippedRangesError) Unwrap() error { return e[slices.Min(slices.Collect(maps.Keys(e)))] }

// FlushHooks connect a running flush to its caller. Each may be nil.
type FlushHooks struct {
	// OnProgress is called, concurrently, after each successful request and each part of the output.
	OnProgress func()
	// OnDeltasRead is called, concurrently, when the flush has last used the Deltas of an update. The caller may then modify them.
	OnDeltasRead func(updateIndex int)
	// CheckStore is called once, when a range first cannot be read. Its error ends the flush.
	CheckStore func() error
	// CommitStep receives the durable roots of the updates that have finished long
	// before the others, with nil for the rest. Its error ends the flush.
	CommitStep func(roots [][]byte) error
}

// flush is the state that the ranges of one Flush call share.
type flush struct {
	store        *Store
	ctx          context.Context
	cancel       context.CancelCauseFunc
	updates      []RangeUpdate
	hooks        FlushHooks
	uploader     *uploader
	garbage      treewalk.GarbageHints
	storeCheck   sync.Once
	catalogBytes *semaphore.Weighted
	batchLimits

	// These fields belong to the goroutine that called Flush.
	finished         []rangeResult // Not yet durable.
	skipped          SkippedRangesError
	hasCommittedStep bool
}

type rangeResult struct {
	updateIndex int
	root        []byte
	err         error
}

// Flush applies the deltas of each update to its root, and returns the new
// roots once all that they reference is durable. The old roots stay valid.
//
// It writes the objects objectPrefix-0, objectPrefix-1, ... and
// HintPrefix+objectPrefix, or none if nothing changes. An objectPrefix must
// never be used twice, even after an error.
//
// With a SkippedRangesError, the roots that are not nil are valid.
func (s *Store) Flush(ctx context.Context, objectPrefix string, updates []RangeUpdate) (roots [][]byte, err error) {
	return s.FlushWithHooks(ctx, objectPrefix, updates, FlushHooks{})
}

// FlushWithHooks is Flush, but returns nil for each root that hooks.CommitStep has received.
func (s *Store) FlushWithHooks(ctx context.Context, objectPrefix string, updates []RangeUpdate, hooks FlushHooks,
) (roots [][]byte, err error) {
	f := newFlush(ctx, *s, objectPrefix, updates, hooks)
	defer f.cancel(nil)
	if s.Executor.IsSerial {
		f.flushRangesSerially()
	} else {
		results := make(chan rangeResult, len(updates))
		go f.flushRanges(results)
		f.collectResults(results)
	}
	roots = f.uploadFinished()
	if len(updates) > 0 && len(f.skipped) == len(updates) {
		f.cancel(f.skipped)
	}
	if f.ctx.Err() != nil {
		if len(f.uploader.names) > 0 {
			s.Scheduler.Go(f.announceOrphans)
		}
		return nil, context.Cause(f.ctx)
	}
	if len(f.skipped) > 0 {
		return roots, f.skipped
	}
	return roots, nil
}

func newFlush(ctx context.Context, store Store, objectPrefix string, updates []RangeUpdate, hooks FlushHooks) *flush {
	if hooks.OnProgress == nil {
		hooks.OnProgress = func() {}
	}
	if hooks.OnDeltasRead == nil {
		hooks.OnDeltasRead = func(int) {}
	}
	store.Blobs.Objects = flushObjects{store.Blobs.Objects, semaphore.NewWeighted(maxResponseBytes), hooks.OnProgress}
	store.Blobs.MaxConcurrentReads = maxFlushReads
	f := &flush{
		store:        &store,
		updates:      updates,
		hooks:        hooks,
		batchLimits:  newBatchLimits(),
		catalogBytes: semaphore.NewWeighted(maxCatalogBytes),
		skipped:      SkippedRangesError{},
	}
	f.ctx, f.cancel = context.WithCancelCause(ctx)
	store.Blobs.Objects = blobio.ShareReads(f.ctx, store.Blobs.Objects, predictRootReads(updates))
	f.uploader = newUploader(f, objectPrefix)
	return f
}

// flushRanges sends the result of each update, unless the flush ends early, and closes results.
func (f *flush) flushRanges(results chan<- rangeResult) {
	defer close(results)
	// A store that is down receives the requests of only treeload.MaxConcurrentRanges ranges.
	rangeTokens := semaphore.NewWeighted(maxFlushReads)
	const withheldCount = maxFlushReads - treeload.MaxConcurrentRanges
	rangeTokens.TryAcquire(withheldCount)
	raiseLimit := sync.OnceFunc(func() { rangeTokens.Release(withheldCount) })
	var ranges sync.WaitGroup
	for index := range f.updates {
		tokenCount := countRangeTokens(&f.updates[index])
		if rangeTokens.Acquire(f.ctx, tokenCount) != nil {
			break
		}
		ranges.Go(func() {
			defer rangeTokens.Release(tokenCount)
			result := f.flushUpdate(index)
			if results <- result; result.err == nil {
				raiseLimit()
			}
		})
	}
	ranges.Wait()
}

// countRangeTokens admits only treeload.MaxConcurrentRanges of the updates that have no round trips to overlap,
// and of those that load deferred mutations or whole undo logs, whose memory no other limit covers.
func countRangeTokens(update *RangeUpdate) int64 {
	root, _ := treeformat.ParseRoot(update.Root) // flushRange reports the error.
	if !root.Catalog.IsStored() || root.Deferred.IsStored() || update.ForgetDeletionsBefore != 0 || len(update.Undone) > 0 {
		return maxFlushReads / treeload.MaxConcurrentRanges
	}
	return 1
}

func (f *flush) flushUpdate(index int) rangeResult {
	var root []byte
	err := admission.RunInClass(f.ctx, admission.Flush, func(ctx context.Context) (err error) {
		if update := f.updates[index]; update.DefersOnDamage {
			root, err = f.flushRangeDeferring(ctx, update)
		} else {
			root, err = f.flushRange(ctx, update)
		}
		if err == nil {
			root, err = f.storeMarks(ctx, &f.updates[index], root)
		}
		return err
	})
	f.hooks.OnDeltasRead(index)
	if err != nil && f.ctx.Err() == nil {
		f.checkStore()
	}
	return rangeResult{index, root, err}
}

func (f *flush) recordResult(result rangeResult) {
	if result.err != nil {
		f.skipped[f.updates[result.updateIndex].Range] = result.err
	} else {
		f.finished = append(f.finished, result)
	}
}

func (f *flush) checkStore() {
	if f.hooks.CheckStore == nil {
		return
	}
	f.storeCheck.Do(func() {
		if err := f.hooks.CheckStore(); err != nil {
			f.cancel(err)
		}
	})
}

// collectResults returns when results is closed. Until then, it commits a step in each stepInterval.
func (f *flush) collectResults(results <-chan rangeResult) {
	stepTimer := time.NewTimer(stepInterval)
	defer stepTimer.Stop()
	for {
		select {
		case result, isOpen := <-results:
			if !isOpen {
				return
			}
			f.recordResult(result)
		case <-stepTimer.C:
			f.commitStep()
			stepTimer.Reset(stepInterval)
		}
	}
}

func (f *flush) commitStep() {
	if f.hooks.CommitStep == nil || len(f.finished) == 0 {
		return
	}
	roots := f.uploadFinished()
	if f.ctx.Err() != nil {
		return
	}
	f.hasCommittedStep = true
	if err := f.hooks.CommitStep(roots); err != nil {
		f.cancel(err)
	}
}

// uploadFinished empties f.finished, and returns the roots that are durable. They are invalid if f.ctx has ended.
func (f *flush) uploadFinished() [][]byte {
	if len(f.finished) > 0 && f.ctx.Err() == nil {
		f.uploader.uploadOpenObjects(&f.garbage)
	}
	f.uploader.waitForUploads(f.skipped)
	roots := make([][]byte, len(f.updates))
	for _, result := range f.finished {
		if f.skipped[f.updates[result.updateIndex].Range] == nil {
			roots[result.updateIndex] = result.root
		}
	}
	f.finished = nil
	return roots
}

// announceOrphans writes the hints of a failed flush again. If the node was paused
// and fenced, the collector may have processed them before the last upload.
func (f *flush) announceOrphans() {
	ctx, cancel := f.store.Scheduler.WithTimeout(context.WithoutCancel(f.ctx), announceTimeout)
	defer cancel()
	var hints *treewalk.GarbageHints
	if f.hasCommittedStep {
		hints = &f.garbage
		hints.AddObjects(f.uploader.names...)
	}
	_ = f.store.Blobs.Objects.Put(ctx, treewalk.HintPrefix+f.uploader.prefix, treewalk.EncodeHints(hints)) // The collector's sweep is the fallback.
}

// flushObjects limits the concurrent reads of one flush, and reports its successful requests.
type flushObjects struct {
	objectstore.Store
	responseBytes *semaphore.Weighted
	onProgress    func()
}

func (o flushObjects) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	sizeBytes := int64(min(max(length, maxResponseBytes/maxFlushReads), maxResponseBytes/2))
	if err := o.responseBytes.Acquire(ctx, sizeBytes); err != nil {
		return nil, err
	}
	defer o.responseBytes.Release(sizeBytes)
	data, err := o.Store.ReadAt(ctx, name, offset, length)
	if err == nil {
		o.onProgress()
	}
	return data, err
}

func (o flushObjects) Put(ctx context.Context, name string, data []byte) error {
	err := o.Store.Put(ctx, name, data)
	if err == nil {
		o.onProgress()
	}
	return err
}
