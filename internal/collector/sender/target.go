package sender

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// target is the state of one schema.
type target struct {
	schema source.Schema
	// write is nil while the schema is being opened or checked. Only the goroutine of Run clears it.
	write  atomic.Pointer[WriteFunc]
	usedAt time.Time
	// isOpening is set from the start of the first attempt on.
	isOpening bool
	// isAttempted is closed after the first attempt to open the schema.
	isAttempted chan struct{}

	// pendingPoints are unacknowledged, and none was acknowledged since progressAt.
	pendingPoints int
	progressAt    time.Time
	// postponedCount is the number of deliveries that have postponed the target.
	postponedCount int
	// isHeldBack means that the target is stalled, and maxStalledPoints is reached.
	isStalled, isHeldBack bool
	// wasWritable and wasBlocked are results of the last updateTargets. A postponement clears the former.
	wasWritable, wasBlocked bool
}

func (t *target) isWritable() bool { return t.write.Load() != nil && !t.isHeldBack }

// selectTarget returns the target of schema. A new one waits for openTarget.
func (s *Sender) selectTarget(schema source.Schema, now time.Time) *target {
	selected := s.targets[schema]
	if selected == nil {
		selected = &target{schema: schema, isAttempted: make(chan struct{})}
		s.targets[schema], s.waitingTargets = selected, append(s.waitingTargets, selected)
	}
	selected.usedAt = now
	return selected
}

func (s *Sender) openWaitingTargets(ctx context.Context) {
	for _, waiting := range s.waitingTargets {
		if !waiting.isOpening {
			s.openTarget(ctx, waiting)
		}
	}
	s.waitingTargets = nil
}

// openTarget starts to open the schema of added.
func (s *Sender) openTarget(ctx context.Context, added *target) {
	device, _, _, _ := added.schema.Decode() // Destination.Open reports an invalid schema.
	previous := s.lastTargets[device.Name]
	s.lastTargets[device.Name], added.isOpening = added, true
	s.openers.Go(func() {
		if previous != nil { // The first of a device's configurations gets the plain names.
			task.System.Wait(ctx, previous.isAttempted)
		}
		markAttempted := sync.OnceFunc(func() { close(added.isAttempted) })
		s.retry(ctx, "cannot open the streams of a device: its frames stay buffered", func() error {
			defer markAttempted()
			write, err := s.destination.Open(ctx, added.schema)
			if err == nil {
				s.enableTarget(added, write)
			}
			return err
		})
	})
}

// suspendTarget follows a failed write. It checks the target before the next one, because a refusal also fails the writes of other targets.
func (s *Sender) suspendTarget(ctx context.Context, failed *target, err error) {
	write := failed.write.Swap(nil)
	if write == nil || ctx.Err() != nil {
		return
	}
	s.log.LogError("cannot complete a write: its frames are sent again", err)
	s.openers.Go(func() {
		checkWritable := func() error { return s.destination.CheckWritable(ctx, failed.schema) }
		if task.System.Sleep(ctx, RetryDelay) && s.retry(ctx, "cannot write the streams of a device: its frames stay buffered", checkWritable) {
			s.enableTarget(failed, *write)
		}
	})
}

func (s *Sender) enableTarget(enabled *target, write WriteFunc) {
	enabled.write.Store(&write)
	s.hasOpened.Notify()
}

// updateTargets finds the stalled targets, and tells the spool which schemas are blocked.
func (s *Sender) updateTargets() {
	now, stalledPoints := time.Now(), 0
	for _, t := range s.targets {
		if t.isStalled = t.pendingPoints > 0 && now.Sub(t.progressAt) >= stallTimeout; t.isStalled {
			stalledPoints += t.pendingPoints
		}
	}
	var hasChanged, hasUnblocked bool
	for _, t := range s.targets {
		t.isHeldBack = t.isStalled && stalledPoints >= maxStalledPoints
		isWritable := t.isWritable()
		isBlocked := t.isStalled || !isWritable
		s.hasResends = s.hasResends || isWritable && !t.wasWritable && t.postponedCount > 0
		hasChanged, hasUnblocked = hasChanged || isBlocked != t.wasBlocked, hasUnblocked || !isBlocked
		t.wasWritable, t.wasBlocked = isWritable, isBlocked
	}
	if hasChanged {
		blocked := map[source.Schema]bool{}
		for schema, t := range s.targets {
			blocked[schema] = t.wasBlocked
		}
		s.spool.SetBlockedSchemas(blocked, hasUnblocked)
	}
}

func (s *Sender) closeIdleTargets() {
	if now := time.Now(); now.Sub(s.sweptAt) >= maxIdleDuration {
		s.sweptAt = now
		maps.DeleteFunc(s.targets, func(_ source.Schema, idle *target) bool {
			return idle.isWritable() && idle.pendingPoints == 0 && idle.postponedCount == 0 && now.Sub(idle.usedAt) >= maxIdleDuration
		})
	}
}
