package maintenance

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/server/node/flush"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const (
	minMaintenanceInterval = 100 * time.Millisecond
	// minExpiriesPerRetention bounds the expired points of a retention that is near the flush interval.
	minExpiriesPerRetention = 4
	// maxSilentExpiryLag is the lag of the expiry clock above which the status reports a problem.
	maxSilentExpiryLag = 24 * time.Hour
	// A pass of the retention commits once it has planned maxPlannedBytes of rollups, or maxPlannedRanges.
	maxPlannedBytes  = 32 << 20
	maxPlannedRanges = 32
)

// runRetention deletes the expired points and undo records of the node's ranges, idle ones
// included, periodically and after each change of the settings, until ctx ends.
func (s *Service) runRetention(ctx context.Context) {
	startTime := s.Scheduler.Now()
	for ctx.Err() == nil {
		state := s.ConfigStore.Snapshot()
		settings, interval := state.Settings, s.FlushInterval
		s.ApplyDeferred(ctx)
		s.expireUndoRecords(ctx, state, startTime)
		for _, rule := range settings.ListRetentionRules() {
			interval = min(interval, cmp.Or(rule.RawAge/minExpiriesPerRetention, interval))
		}
		if passStart := s.Scheduler.Now(); s.expirePoints(ctx, settings, startTime) {
			interval = s.Scheduler.Since(passStart) // A backlog takes half of the time.
		}
		waitContext, cancel := s.Scheduler.WithTimeout(ctx, max(interval, minMaintenanceInterval))
		_, _ = s.ConfigStore.WaitUntil(waitContext, func(state *cluster.State) bool { return state.Settings != settings })
		cancel()
	}
}

// expirePoints does one step for each stream of the node, and reports whether another has further work.
func (s *Service) expirePoints(ctx context.Context, settings cluster.Settings, startTime time.Time) (hasMore bool) {
	owner, err := s.GetOwner()
	rules := Rules(settings.ListRetentionRules())
	if err != nil || len(rules) == 0 {
		return false
	}
	now, err := s.readSafeTime(ctx, owner.GetJournal(), startTime, true)
	if err == nil {
		indexes, flushError := s.flushBeforeExpiry(ctx, owner, settings, now)
		tagged, listError := s.ListTaggedStatusNames(ctx, rules)
		flushError = cmp.Or(flushError, listError)
		pass := &expiryPass{Service: s, owner: owner, settings: settings, planned: new(tree.Expiry), rangeError: flushError}
		policy := tree.ExpiryPolicy{ReadFlags: s.ReadFlags, AddsFlagDigests: s.ConfigStore.Snapshot().Permits(cluster.FormatVersion6)}
		policy.GetCutoffs = func(stream series.Stream) tree.Cutoffs {
			cutoffs := rules.ComputeCutoffs(stream, tagged, now)
			if flushError != nil {
				return tree.NewCutoffs(cutoffs.StatisticsBefore)
			}
			return s.pendingDeletions.limitCutoffs(stream.ID, cutoffs)
		}
		hasMore, err = pass.run(ctx, indexes, policy)
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, cluster.ErrSettingsChanged) {
		slog.Warn("some points could not expire; retrying", "error", err)
	}
	return hasMore
}

// expiryScope determines the points that a pass of the retention summarizes.
type expiryScope struct {
	settings cluster.Settings
	indexes  []uint32
	cutoffs  []int64
}

// flushBeforeExpiry returns the ranges of a pass. Unless it fails, their trees hold each write, deletion and tag that was acknowledged
// before the points became due at now. A rollup cannot be corrected, so a mutation that is still buffered would be lost, or remove its whole window.
func (s *Service) flushBeforeExpiry(ctx context.Context, owner Owner, settings cluster.Settings, now int64) ([]uint32, error) {
	scope, last := expiryScope{settings: settings, cutoffs: Rules(settings.ListRetentionRules()).listSummarizedCutoffs(now)}, s.flushedScope
	ranges, journal, startTime := s.ConfigStore.Snapshot().Ranges, owner.GetJournal().ID, s.Scheduler.Now()
	for _, record := range ranges {
		if record.Owner == journal && len(record.Pending) == 0 {
			scope.indexes = append(scope.indexes, record.Index)
		}
	}
	// A range that has moved expires nothing before its replay, which includes the deletion.
	endsWithFlush := func(deletion *pendingDeletion) bool {
		record := ranges[series.RangeOf(deletion.id, len(ranges))]
		return !deletion.acceptedAt.IsZero() && startTime.Sub(deletion.acceptedAt) >= deletionMargin && (record.Owner != journal || len(record.Pending) == 0)
	}
	deletedIDs := s.pendingDeletions.listStreams(endsWithFlush)
	isFlushed := settings == last.settings && slices.Equal(scope.indexes, last.indexes) && slices.Equal(scope.cutoffs, last.cutoffs)
	if len(deletedIDs) == 0 && (len(scope.cutoffs) == 0 || isFlushed) {
		return scope.indexes, nil
	}
	err := owner.FlushRanges(ctx, scope.indexes)
	if err == nil {
		s.flushedScope = scope
		s.pendingDeletions.removeDeletions(deletedIDs, endsWithFlush)
	}
	return scope.indexes, err
}

// expiryPass plans the expiry of one range after another, and commits it in steps. Flushes continue while it plans.
type expiryPass struct {
	*Service
	owner    Owner
	settings cluster.Settings
	planned  *tree.Expiry
	// rangeError is the first error that has left out some streams, and commitError one that ends the pass.
	rangeError, commitError error
	hasCommitted            bool
}

func (p *expiryPass) run(ctx context.Context, indexes []uint32, policy tree.ExpiryPolicy) (hasMore bool, _ error) {
	journal := p.owner.GetJournal().ID
	for _, index := range indexes {
		state := p.ConfigStore.Snapshot()
		if state.Settings != p.settings || p.commitError != nil || ctx.Err() != nil {
			return false, p.commitError
		}
		if record := state.Ranges[index]; record.Owner != journal || len(record.Pending) > 0 || len(record.Root) == 0 {
			continue
		}
		hold := p.Pins.NewHold(journal)
		isUnfinished, err := p.Trees.PlanExpiry(ctx, hold.PinRange(index).Ranges[index].Root, policy, func(changes tree.ExpiryChanges) error {
			if p.planned.AddChanges(index, changes); p.planned.SizeBytes >= maxPlannedBytes || p.planned.CountRanges() >= maxPlannedRanges {
				p.commitPlanned()
			}
			return p.commitError
		})
		hold.Release()
		hasMore, p.rangeError = hasMore || isUnfinished, cmp.Or(p.rangeError, err)
	}
	p.commitPlanned()
	return hasMore && p.hasCommitted, cmp.Or(p.commitError, p.rangeError)
}

func (p *expiryPass) commitPlanned() {
	if p.planned.CountRanges() == 0 {
		return
	}
	err := p.owner.MaintainTrees(flush.Maintenance{Maintenance: tree.Maintenance{Expiry: p.planned}, Settings: p.settings})
	skipped, isPartial := errors.AsType[tree.SkippedRangesError](err)
	if isPartial {
		p.rangeError = cmp.Or(p.rangeError, err)
	} else {
		p.commitError = err
	}
	p.hasCommitted = p.hasCommitted || p.commitError == nil && len(skipped) < p.planned.CountRanges()
	p.planned = new(tree.Expiry)
}

func (s *Service) expireUndoRecords(ctx context.Context, state *cluster.State, startTime time.Time) {
	// An undo that has begun must keep its records, or it would restore only a part.
	if !s.UndoMutex.TryLock() {
		return
	}
	defer s.UndoMutex.Unlock()
	s.runMaintenance(ctx, func(journal *cluster.Journal) (work flush.Maintenance, err error) {
		ownCutoff := s.Scheduler.Now().Add(-state.GetUndoPeriod()).UnixNano()
		isDue := func(r *cluster.Range) bool {
			return r.Owner == journal.ID && tree.HasDeletionsBefore(r.Root, ownCutoff)
		}
		if !slices.ContainsFunc(state.Ranges, isDue) {
			return work, nil
		}
		// Once the node has run for a whole period, each deletion from before its start has expired on any clock.
		usesExpiryClock := s.Scheduler.Since(startTime) < state.GetUndoPeriod()
		cutoff, err := s.readSafeTime(ctx, journal, startTime, usesExpiryClock)
		if period := state.GetUndoPeriod(); period > 0 {
			cutoff = cluster.ComputeExpiryCutoff(period, cluster.MaxExpiryStep, cutoff)
		}
		if err != nil {
			return work, err
		}
		return s.PlanUndoExpiry(ctx, journal.ID, state.Settings, cutoff)
	})
}

// PlanUndoExpiry returns the work that makes the deletions before cutoff permanent. It delays no flush while it reads their trees.
func (s *Service) PlanUndoExpiry(ctx context.Context, journal cluster.JournalID, settings cluster.Settings, cutoff int64) (flush.Maintenance, error) {
	work := tree.Maintenance{ForgetDeletionsBefore: cutoff, UndoExpiry: tree.NewUndoExpiry()}
	for _, record := range s.ConfigStore.Snapshot().Ranges {
		if record.Owner != journal || !tree.HasDeletionsBefore(record.Root, cutoff) {
			continue
		}
		hold := s.Pins.NewHold(journal)
		err := s.Trees.PlanUndoExpiry(ctx, work.UndoExpiry, hold.PinRange(record.Index).Ranges[record.Index].Root, cutoff)
		if hold.Release(); err != nil && ctx.Err() == nil { // One unreadable range must not keep the records of the others.
			slog.Warn("cannot list the objects of expired deletions", "range", record.Index, "error", err)
		}
	}
	return flush.Maintenance{Maintenance: work, Settings: settings}, ctx.Err()
}

// readSafeTime returns the earliest time on the clocks of the node, of its journal group and on the expiry clock. One correct clock therefore prevents
// an early deletion. Without usesExpiryClock, the node's monotonic clock since startTime replaces an expiry clock that is behind it.
func (s *Service) readSafeTime(ctx context.Context, journal *cluster.Journal, startTime time.Time, usesExpiryClock bool) (int64, error) {
	wallTime, err := s.readWallTime(ctx, journal)
	if err != nil {
		return 0, err
	}
	if usesExpiryClock {
		expiryTime, err := s.readExpiryTime(ctx, wallTime, false)
		return min(wallTime, expiryTime), err
	}
	// Neither follows a forward step of all wall clocks. The first keeps the error that the node's clock had at startTime.
	monotonicNow := startTime.Add(s.Scheduler.Since(startTime))
	return min(wallTime, max(monotonicNow.UnixNano(), s.expiryClock.estimateTime())), nil
}

// readWallTime returns the earliest wall clock of the node and of a majority of its journal group.
func (s *Service) readWallTime(ctx context.Context, journal *cluster.Journal) (int64, error) {
	clocks, err := group.Client{Scheduler: s.Scheduler, Network: s.Network}.ReadClocks(ctx, s.ConfigStore.Snapshot(), journal.Group)
	return slices.Min(append(clocks, s.Scheduler.Now().UnixNano())), err
}

// readExpiryTime is expiryClock.readTime.
func (s *Service) readExpiryTime(ctx context.Context, wallTime int64, isConfirmed bool) (int64, error) {
	if _, err := s.Snapshots.WaitUntilWritable(ctx); err != nil {
		return 0, err
	}
	expiryTime, err := s.expiryClock.readTime(ctx, wallTime, isConfirmed)
	if err == nil {
		hasRetention := len(s.ConfigStore.Snapshot().Settings.ListRetentionRules()) > 0
		s.Diagnostics.RecordExpiryClock(hasRetention && time.Duration(wallTime-expiryTime) > maxSilentExpiryLag)
	}
	return expiryTime, err
}

// updateExpiryClock returns the time by which the expiry clock is behind the wall clocks.
func (s *Service) updateExpiryClock(ctx context.Context, journal *cluster.Journal, isConfirmed bool) (time.Duration, error) {
	wallTime, err := s.readWallTime(ctx, journal)
	if err != nil {
		return 0, err
	}
	expiryTime, err := s.readExpiryTime(ctx, wallTime, isConfirmed)
	return time.Duration(wallTime - expiryTime), err
}

// ConfirmTime advances the expiry clock to the wall clocks, on which an operator has chosen the retention.
func (s *Service) ConfirmTime(ctx context.Context) error {
	owner, err := s.GetOwner()
	if err == nil {
		_, err = s.updateExpiryClock(ctx, owner.GetJournal(), true)
	}
	if err != nil {
		return series.Errorf(series.CodeUnavailable, "the retention is set, but the expiry clock is not: %v", err)
	}
	return nil
}

// runExpiryClock keeps the stored time of the expiry clock current until ctx ends.
func (s *Service) runExpiryClock(ctx context.Context, journal *cluster.Journal) {
	updateClock := func() {
		lag, err := s.updateExpiryClock(ctx, journal, false)
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot update the expiry clock; retrying", "error", err)
		} else if err == nil && lag > maxSilentExpiryLag && len(s.ConfigStore.Snapshot().Settings.ListRetentionRules()) > 0 {
			slog.Warn("points expire late, because the servers were stopped, their clocks have jumped or the expiry clock is damaged; "+
				"if the clocks are right, set the retention again", "lag", lag)
		}
	}
	updateClock()
	s.Scheduler.Repeat(ctx, expiryClockInterval, updateClock)
}
