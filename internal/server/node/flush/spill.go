package flush

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

const (
	// Spills keep two generations of mutations in memory, each with up to generationShare of the limit and at least minGenerationShare.
	generationShare    = 0.3
	minGenerationShare = 0.05
	// At spillWatermark, they discard both. It is below the lowest utilization at which a write can be refused.
	spillWatermark = 0.7
	// While other ranges flush, those that cannot spill only if they hold minUnflushableShare of the limit.
	minUnflushableShare = 0.2
	// Each spill closes a segment, which can cost a replay one step for each range. So spills are minSpillGap apart.
	minSpillGap = 200 * time.Millisecond
	// Without an outage, they are minRangeSpillGap apart. No replay keeps up with producers that fill the buffers faster.
	minRangeSpillGap = time.Second
	// From stallWatermark on, a flush without progress for spillStallTimeout is not expected to free the buffers in time.
	// Below it, no write is refused, so a slow upload has progressTimeout.
	spillStallTimeout = time.Second
	stallWatermark    = 0.75
	// minSpillCheckGap bounds the cost of the checks that writes cause, each of which visits the node's ranges.
	minSpillCheckGap = 5 * time.Millisecond
)

// isSpillDue applies only while flushes are blocked or catch up.
func (f *Flusher) isSpillDue(isBlocked bool) bool {
	space := f.config.Buffers.GetSpace()
	total, active := space.GetUtilization(), float64(f.config.Buffers.ActiveBytes())/float64(space.LimitBytes)
	return total >= spillWatermark || (total >= 2*generationShare && active >= minGenerationShare) || (isBlocked && active >= generationShare)
}

func (f *Flusher) isFlushBlocked() bool {
	if f.config.Buffers.GetSpace().GetUtilization() >= stallWatermark {
		return f.config.Health.isBlocked(spillStallTimeout)
	}
	return f.config.Health.isBlocked(progressTimeout)
}

// runSpills keeps space in the buffers while all flushes or some ranges are blocked, until ctx ends.
//
// Afterwards, the ranges that must first replay keep spilling for as long as that has lasted, and then while their replay gains
// on the writes. Without those limits, a producer that is faster than the replay would fill the journal, instead of being slowed by the buffers.
func (f *Flusher) runSpills(ctx context.Context) {
	var outage, blockedRanges catchUpTime
	var backlog spillBacklog
	var spilledAt time.Time
	checkedAt := f.scheduler.Now()
	for f.scheduler.Wait(ctx, f.spillMayBeDue) {
		elapsed, isBlocked := f.scheduler.Since(checkedAt).Abs(), f.isFlushBlocked()
		checkedAt = f.scheduler.Now()
		unflushable := admission.Space{LimitBytes: f.config.Buffers.LimitBytes()}
		var hasBlockedRange bool
		if f.GetUnflushedBytes() > 0 {
			unflushable.UsedBytes, hasBlockedRange = f.config.Buffers.MeasureUnflushable(f.config.GetState())
		}
		f.unflushableBytes.Store(unflushable.UsedBytes)
		followsOutage, followsBlockedRange := outage.advance(elapsed, isBlocked), blockedRanges.advance(elapsed, hasBlockedRange)
		backlog.advance(f.config.Buffers.GetReplayedSequence(f.config.GetState()), f.GetUnflushedBytes(), isBlocked || hasBlockedRange)
		f.expediteReplay(ctx, unflushable, followsOutage)
		maySpill := f.isSpillDue(isBlocked) && (isBlocked || unflushable.GetUtilization() >= minUnflushableShare)
		if maySpill && !followsOutage {
			maySpill = f.scheduler.Since(spilledAt).Abs() >= minRangeSpillGap && (followsBlockedRange || backlog.admitSpill(f.GetUnflushedBytes()))
		}
		// After the loss of a majority, the buffers may have the only copy.
		if !maySpill || f.config.GetState().HasLostMajority(f.config.JournalID) {
			f.scheduler.Sleep(ctx, minSpillCheckGap)
			continue
		}
		spilledAt = checkedAt
		if hasSpace := f.spillBuffers(ctx, isBlocked, &backlog); !hasSpace { // Each spill discards only the older generation.
			f.spillBuffers(ctx, isBlocked, &backlog)
		}
		f.scheduler.Sleep(ctx, minSpillGap)
	}
}

// expediteReplay shortens the pauses of a replay whose ranges fill the buffers. A spill empties those, but makes the replay
// more urgent: it must now outrun the writes. Only after an outage, when all nodes catch up at once, does it still yield.
func (f *Flusher) expediteReplay(ctx context.Context, unflushable admission.Space, followsOutage bool) {
	if !followsOutage && f.config.Buffers.CountSpilledRanges(f.config.GetState()) > 0 {
		admission.RecordUtilization(ctx, 1)
	} else if unflushable.GetUtilization() >= minUnflushableShare {
		admission.RecordUtilization(ctx, admission.FlushWatermark)
	}
}

// spillBuffers reports whether it has freed enough space.
func (f *Flusher) spillBuffers(ctx context.Context, includesFlushable bool, backlog *spillBacklog) (hasSpace bool) {
	hadSpilled := f.config.Buffers.CountSpilledRanges(f.config.GetState()) > 0
	var pending *writebuffer.Pending[writebuffer.Evictions]
	var end spillEnd
	err := f.closeSegment(ctx, func(last uint64) {
		pending = f.config.Buffers.EnqueueSpill(f.config.GetState(), last, includesFlushable)
		end = spillEnd{last, f.GetUnflushedBytes()}
	})
	if err != nil {
		return false // The journal is closed.
	}
	f.reportEvictions(pending.Wait())
	backlog.spills = append(backlog.spills, end)
	if !hadSpilled && f.config.Buffers.CountSpilledRanges(f.config.GetState()) > 0 {
		slog.Warn("the buffers cannot be flushed; keeping the older unflushed writes only in the journal")
	}
	f.config.OnSpilled()
	return !f.isSpillDue(includesFlushable)
}

// CommitReplay is Committer.CommitUpdates for a step of a replay. A range that replays only its spilled
// mutations is also maintained, and may be in a running flush, so its commit must exclude those.
func (f *Flusher) CommitReplay(ctx context.Context, updates []writebuffer.Update) (unreadable tree.SkippedRangesError, _ error) {
	isSpilled := func(update writebuffer.Update) bool { return update.Base.Flushed.Epoch == update.Base.Epoch }
	if !slices.ContainsFunc(updates, isSpilled) {
		return f.config.Committer.CommitUpdates(ctx, updates)
	}
	// A later flush leaves these ranges out until their replay has ended.
	if slices.ContainsFunc(updates, func(update writebuffer.Update) bool { return f.config.Buffers.IsInFlush(update.Base.Index) }) {
		if err := f.lockMutex(ctx); err != nil {
			return nil, err
		}
		f.mutex.Unlock()
	}
	if !f.replayMutex.LockUnlessDone(ctx) {
		return nil, ctx.Err()
	}
	defer f.replayMutex.Unlock()
	var rebased []writebuffer.Update
	state := f.config.GetState()
	for _, update := range updates {
		if current := state.Ranges[update.Base.Index]; current.Epoch == update.Base.Epoch && current.Flushed == update.Base.Flushed {
			update.Base = current
			rebased = append(rebased, update)
		}
	}
	if len(rebased) == 0 {
		return nil, nil
	}
	return f.commitUpdates(ctx, rebased)
}

// commitUpdates is Committer.CommitUpdates, and lets the unreadable ranges spill.
func (f *Flusher) commitUpdates(ctx context.Context, updates []writebuffer.Update) (unreadable tree.SkippedRangesError, _ error) {
	unreadable, err := f.config.Committer.CommitUpdates(ctx, updates)
	for _, update := range updates {
		if unreadable[update.Base.Index] != nil {
			f.config.Buffers.MarkUnreadable(update.Base)
		}
	}
	return unreadable, err
}
