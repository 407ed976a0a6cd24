package flush

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const (
	flushCheckInterval = 100 * time.Millisecond
	flushRetryDelay    = 500 * time.Millisecond
	// minFlushGap limits the flushes that cannot lower what triggered them.
	minFlushGap = time.Second
	// minUselessFlushGap limits the flushes for journal space that free almost none: those for a minority of the group, whose disk may
	// hold almost nothing, those that a replay must precede, and those of a journal below minUsefulShare of its part of the group's space.
	minUselessFlushGap = 10 * time.Second
	minUsefulShare     = 1.0 / 8
	// Nodes that have started or flushed together would reach the watermark together. So from minEarlyUtilization on, each
	// flushes once at a random share, of up to earlyShareRange above minUsefulShare. See journal/decisions/flush-queue.md.
	minEarlyUtilization = 0.1
	earlyShareRange     = 0.45
	// catchUpUrgentUtilization replaces the journal's urgent watermark while spilled mutations are replayed, so that live writes come first.
	catchUpUrgentUtilization = 0.95
	// postponedRetryDelay bounds the time until an unreadable range is flushed again.
	postponedRetryDelay = 30 * time.Second

	// A flush starts before the watermark if the writes during the last one would take the buffers to maxPeakUtilization,
	// above which a large range is soon refused. It does not start below minEarlyBufferUtilization.
	maxPeakUtilization        = 0.7
	minEarlyBufferUtilization = 0.3

	// A flush waits in the hostQueue for at most 1/queueWaitDivisor of the interval, and at most maxQueueWait.
	queueWaitDivisor = 10
	maxQueueWait     = 30 * time.Second
	// It does not wait at these utilizations. That of the journal is higher, because the flushes of other nodes lower it.
	urgentBufferUtilization  = 0.7
	urgentJournalUtilization = 0.8
)

// Journal is the part of *writer.Writer that a Flusher uses.
type Journal interface {
	CloseSegment(completion func(last uint64))
	GetUsage() *pb.JournalUsage
}

// CloseSegment ends the segment of journal, and runs action with its last sequence number, after the
// earlier mutations are visible and before the later ones. action must not block.
func CloseSegment(ctx context.Context, scheduler task.Scheduler, journal Journal, action func(last uint64)) error {
	done := make(chan struct{})
	journal.CloseSegment(func(last uint64) {
		action(last)
		close(done)
	})
	if !scheduler.Wait(ctx, done) {
		return cluster.ErrFenced
	}
	return nil
}

// FlusherConfig describes a Flusher.
type FlusherConfig struct {
	Scheduler task.Scheduler
	Network   peer.Network
	JournalID cluster.JournalID
	Journal   Journal
	Buffers   *writebuffer.Set
	Committer *Committer
	Health    *Health
	GetState  func() *cluster.State
	// PrepareFreeze, unless nil, precedes each OnFrozen. Commits do not wait for it.
	PrepareFreeze func()
	// OnFrozen, unless nil, receives the last record of a flush or a spill before any later one is visible. It must not block.
	OnFrozen func(last uint64)
	// OnEvicted receives the idle streams whose buffers a flush has removed. It must not block.
	OnEvicted func(rangeIndex uint32, ids []series.StreamID)
	// OnSpilled follows each spill. It must not block.
	OnSpilled func()
	// Interval is the age of the oldest unflushed write at which a flush is due.
	Interval time.Duration
	// The journal quota causes no flush while less than QuotaPercent of it is used.
	QuotaPercent int
	// HasFillingMember, unless nil, reports whether a minority of the journal group needs a flush.
	HasFillingMember func() bool
}

// Flusher flushes the node's own writes. It is safe for concurrent use. The
// context of a call must end only with the journal, as for a Committer.
type Flusher struct {
	config         FlusherConfig
	scheduler      task.Scheduler
	jitter         float64 // From 0 to 1.
	mayBeDue       task.Signal
	spillMayBeDue  task.Signal
	queue          *hostQueue
	unflushedBytes atomic.Int64 // In the journal.
	// flushGrowthBytes is what the writes during the last flush have added to the buffers.
	flushGrowthBytes atomic.Int64
	// unflushableBytes is a recent result of writebuffer.Set.MeasureUnflushable.
	unflushableBytes atomic.Int64

	// replayMutex is held during the commit of a replay of spilled mutations, and during maintenance and undos. It follows mutex.
	replayMutex task.Mutex

	// mutex is held during a flush, and guards the remaining fields.
	mutex     task.Mutex
	dueAt     time.Time // Zero while nothing is unflushed.
	nextDelay time.Duration
	notBefore time.Time
	frozenAt  time.Time // Of the last flush.
	// awaitsSpilled is set if the last flush has left out a range with spilled mutations.
	awaitsSpilled bool
	// isStaggered is set by a flush that the group's other nodes have not begun at the same time.
	isStaggered bool
}

// NewFlusher returns a flusher that starts with Run.
func NewFlusher(config FlusherConfig) *Flusher {
	random := config.Scheduler.Random()
	// Nodes that start together flush at different times.
	minDelay := config.Interval / 10
	firstDelay := minDelay + time.Duration(random.Float64()*float64(config.Interval-minDelay))
	return &Flusher{
		config: config, scheduler: config.Scheduler, jitter: random.Float64(), mayBeDue: task.NewSignal(), spillMayBeDue: task.NewSignal(),
		mutex: config.Scheduler.NewMutex(), replayMutex: config.Scheduler.NewMutex(), nextDelay: firstDelay,
		queue: &hostQueue{scheduler: config.Scheduler, network: config.Network, journalID: config.JournalID},
	}
}

// GetTicket returns pb.NodeStatus.FlushTicket.
func (f *Flusher) GetTicket() int64 { return f.queue.ticket.Load() }

// GetUnflushedBytes returns the journal bytes of the writes that are not in tree storage.
func (f *Flusher) GetUnflushedBytes() int64 { return f.unflushedBytes.Load() }

// CountWrite follows each addition of committed mutations to the buffers. It does not block.
func (f *Flusher) CountWrite(journalBytes int64) {
	f.unflushedBytes.Add(journalBytes)
	if f.isBufferLarge() {
		f.mayBeDue.Notify()
	}
	if f.config.Buffers.GetSpace().GetUtilization() >= 2*generationShare {
		f.spillMayBeDue.Notify()
	}
}

func (f *Flusher) getBufferUtilization() float64 {
	return admission.Space{UsedBytes: f.config.Buffers.ActiveBytes(), LimitBytes: f.config.Buffers.ActiveLimitBytes()}.GetUtilization()
}

func (f *Flusher) isBufferLarge() bool {
	pressure := admission.Pressure{Utilization: f.getBufferUtilization(), RelativeUse: 1}
	// No other node frees this space, so a smaller jitter must leave enough of it for the wait and the flush.
	return (pressure.IsFlushDue(admission.FlushWatermark, f.jitter/8) || f.isFlushLate()) && !f.isFlushUseless()
}

// isFlushUseless reports whether the buffers mostly belong to ranges that must first replay, and still have room.
// Flushes would then follow each other without a pause, and delay that replay.
func (f *Flusher) isFlushUseless() bool {
	space := f.config.Buffers.GetSpace()
	flushable := admission.Space{UsedBytes: space.UsedBytes - f.unflushableBytes.Load(), LimitBytes: space.LimitBytes}
	return flushable.GetUtilization() < minUsefulShare && space.GetUtilization() < maxPeakUtilization
}

// isFlushLate reports whether the buffers would become too full during a flush like the last one.
func (f *Flusher) isFlushLate() bool {
	peak := admission.Space{UsedBytes: f.config.Buffers.ActiveBytes() + f.flushGrowthBytes.Load(), LimitBytes: f.config.Buffers.ActiveLimitBytes()}
	return peak.GetUtilization() >= maxPeakUtilization && f.getBufferUtilization() >= minEarlyBufferUtilization
}

// Run flushes whenever the interval, the buffers or the journal quota require it, until ctx ends.
func (f *Flusher) Run(ctx context.Context) {
	checkSpace := func() {
		admission.RecordBufferSpace(ctx, f.config.Buffers.GetSpace())
		utilization := f.getJournalPressure().Utilization
		if utilization >= catchUpUrgentUtilization || f.config.Buffers.CountSpilledRanges(f.config.GetState()) == 0 {
			admission.RecordUtilization(ctx, utilization)
		}
		f.mayBeDue.Notify()
		f.spillMayBeDue.Notify()
	}
	f.scheduler.Go(func() { f.runSpills(ctx) })
	f.scheduler.Go(func() { f.scheduler.Repeat(ctx, flushCheckInterval, checkSpace) })
	for f.scheduler.Wait(ctx, f.mayBeDue) {
		f.flushIfDue(ctx)
	}
}

func (f *Flusher) flushIfDue(ctx context.Context) {
	defer f.queue.leaveQueue()
	for f.isFlushDue() {
		if f.queue.tryStartFlush(ctx, f.config.GetState(), f.getMaxQueueWait()) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			_, _ = f.flushBuffers(ctx) // The journal is closed, or the error is recorded.
			return
		}
		if !f.scheduler.Sleep(ctx, flushCheckInterval) {
			return
		}
	}
}

func (f *Flusher) isFlushDue() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := f.scheduler.Now()
	if f.scheduler.Since(f.frozenAt).Abs() >= minUselessFlushGap && f.config.GetState().HasLostMajority(f.config.JournalID) {
		return true // The buffers may have the only copy, and the rebuild ends only after a flush.
	}
	if f.GetUnflushedBytes() == 0 || now.Before(f.notBefore) {
		return false
	}
	if f.dueAt.IsZero() {
		f.dueAt = now.Add(f.nextDelay)
	}
	hasCaughtUp := f.awaitsSpilled && f.config.Buffers.CountSpilledRanges(f.config.GetState()) == 0
	return now.After(f.dueAt) || hasCaughtUp || f.isBufferLarge() || f.isJournalLarge() || f.isMemberFlushDue()
}

// isMemberFlushDue keeps a replica with a small disk in its group. It requires the mutex.
func (f *Flusher) isMemberFlushDue() bool {
	return f.config.HasFillingMember != nil && f.scheduler.Since(f.frozenAt).Abs() >= minUselessFlushGap && f.config.HasFillingMember()
}

// getMaxQueueWait returns the time for which a due flush may wait for those of its host.
func (f *Flusher) getMaxQueueWait() time.Duration {
	if f.getBufferUtilization() >= urgentBufferUtilization || f.getJournalPressure().Utilization >= urgentJournalUtilization {
		return 0
	}
	return min(f.config.Interval/queueWaitDivisor, maxQueueWait)
}

func (f *Flusher) getJournalPressure() admission.Pressure {
	return protocol.GetPressure(f.config.Journal.GetUsage(), f.GetUnflushedBytes())
}

// getJournalShare returns the unflushed bytes, as a fraction of an equal part of the space for records without a segment file.
func (f *Flusher) getJournalShare() float64 {
	usage := f.config.Journal.GetUsage()
	return admission.Space{
		UsedBytes: f.GetUnflushedBytes() * max(usage.GetWriterCount(), 1), LimitBytes: min(usage.GetQuotaBytes(), protocol.MaxLoggedBytes),
	}.GetUtilization()
}

// isJournalLarge requires the mutex.
func (f *Flusher) isJournalLarge() bool {
	pressure, share := f.getJournalPressure(), f.getJournalShare()
	watermark := max(float64(f.config.QuotaPercent)/100, admission.FlushWatermark)
	isEarlyFlushDue := !f.isStaggered && watermark == admission.FlushWatermark &&
		pressure.Utilization >= minEarlyUtilization && share >= minUsefulShare+earlyShareRange*f.jitter
	if !isEarlyFlushDue && !pressure.IsFlushDue(watermark, f.jitter) {
		return false
	}
	// Otherwise the nodes that have caught up would flush without a pause, and slow the replays that hold the space.
	return f.scheduler.Since(f.frozenAt).Abs() >= minUselessFlushGap || (share >= minUsefulShare && !f.isReplaying())
}

// isReplaying reports whether a range has inherited slices or spilled mutations.
func (f *Flusher) isReplaying() bool {
	return slices.ContainsFunc(f.config.GetState().Ranges, func(r *cluster.Range) bool {
		return r.Owner == f.config.JournalID && len(f.config.Buffers.AddSpilledSlice(r).Pending) > 0
	})
}

// Flush returns when every earlier acknowledged write is in tree storage, except in ranges with inherited slices, those in
// spilled, and those of a tree.SkippedRangesError. If waitContext ends first, it returns at once, and a flush that has begun continues.
func (f *Flusher) Flush(ctx, waitContext context.Context) (spilled []uint32, _ error) {
	if err := f.lockMutex(waitContext); err != nil {
		return nil, err
	}
	var leftOut []uint32
	var err error
	done := make(chan struct{})
	f.scheduler.Go(func() {
		defer close(done)
		defer f.mutex.Unlock()
		leftOut, err = f.flushBuffers(ctx)
	})
	if !f.scheduler.Wait(waitContext, done) {
		return nil, waitContext.Err()
	}
	return leftOut, err
}

func (f *Flusher) lockMutex(ctx context.Context) error {
	if !f.mutex.LockUnlessDone(ctx) {
		return ctx.Err()
	}
	return nil
}

// lockRoots excludes all other changes of the roots of ranges without inherited slices.
func (f *Flusher) lockRoots() {
	f.mutex.Lock()
	f.replayMutex.Lock()
}

// lockRootsUnlessDone is lockRoots, but fails when ctx ends.
func (f *Flusher) lockRootsUnlessDone(ctx context.Context) error {
	if err := f.lockMutex(ctx); err != nil {
		return err
	}
	if !f.replayMutex.LockUnlessDone(ctx) {
		f.mutex.Unlock()
		return ctx.Err()
	}
	return nil
}

func (f *Flusher) unlockRoots() {
	f.replayMutex.Unlock()
	f.mutex.Unlock()
}

// flushBuffers has the results of Flush. It leaves unreadable ranges to the next flush. It requires the mutex.
func (f *Flusher) flushBuffers(ctx context.Context) (spilled []uint32, _ error) {
	frozen, frozenJournalBytes, err := f.freezeBuffers(ctx)
	if err != nil {
		return nil, err
	}
	f.nextDelay = f.config.Interval
	f.isStaggered = f.getJournalShare() >= minUsefulShare && f.getJournalPressure().Utilization < admission.CommonFlushWatermark
	f.frozenAt = f.scheduler.Now()
	f.dueAt = f.frozenAt.Add(f.nextDelay)
	admission.StartSlowly(ctx)
	initialBytes := f.config.Buffers.ActiveBytes()
	postponed, err := f.commitFrozen(ctx, frozen)
	if err != nil {
		return nil, err
	}
	f.flushGrowthBytes.Store(f.config.Buffers.ActiveBytes() - initialBytes)
	frozen.Drop()
	f.awaitsSpilled = len(frozen.Spilled) > 0
	if frozen.IsComplete {
		remainingBytes := f.unflushedBytes.Add(-frozenJournalBytes)
		if remainingBytes == 0 {
			f.dueAt = time.Time{}
		}
		return nil, nil
	}
	now := f.scheduler.Now()
	f.notBefore = now.Add(minFlushGap)
	if len(postponed) == 0 {
		return frozen.Spilled, nil
	}
	f.dueAt = now.Add(min(f.config.Interval, postponedRetryDelay))
	return frozen.Spilled, postponed
}

// freezeBuffers closes the journal's segment, and freezes the mutations up to its end.
func (f *Flusher) freezeBuffers(ctx context.Context) (frozen *writebuffer.Frozen, journalBytes int64, _ error) {
	var pending *writebuffer.Pending[*writebuffer.Frozen]
	var unflushedBytes int64
	err := f.closeSegment(ctx, func(last uint64) {
		pending = f.config.Buffers.EnqueueFreeze(f.config.GetState(), last)
		unflushedBytes = f.GetUnflushedBytes()
	})
	if err != nil {
		return nil, 0, err
	}
	frozen = pending.Wait()
	f.reportEvictions(frozen.Evicted)
	return frozen, unflushedBytes, nil
}

// closeSegment is CloseSegment for a flush or a spill.
func (f *Flusher) closeSegment(ctx context.Context, action func(last uint64)) error {
	if f.config.PrepareFreeze != nil {
		f.config.PrepareFreeze()
	}
	return CloseSegment(ctx, f.scheduler, f.config.Journal, func(last uint64) {
		action(last)
		if f.config.OnFrozen != nil {
			f.config.OnFrozen(last)
		}
	})
}

func (f *Flusher) reportEvictions(evicted writebuffer.Evictions) {
	for rangeIndex, ids := range evicted {
		f.config.OnEvicted(rangeIndex, ids)
	}
}

// commitFrozen retries until each range of frozen is committed, transferred, postponed or spilled.
func (f *Flusher) commitFrozen(ctx context.Context, frozen *writebuffer.Frozen) (tree.SkippedRangesError, error) {
	postponed := tree.SkippedRangesError{}
	for {
		updates := frozen.ListUpdates(f.config.GetState())
		if len(updates) == 0 {
			return postponed, nil
		}
		unreadable, err := f.commitUpdates(ctx, updates)
		if err != nil {
			f.queue.leaveQueue() // The neighbors may be able to flush.
			if !f.scheduler.Sleep(ctx, flushRetryDelay) {
				return nil, cluster.ErrFenced
			}
			frozen.RemoveSpilled()
		}
		for index, cause := range unreadable {
			frozen.Postpone(index)
			postponed[index] = cause
		}
	}
}
