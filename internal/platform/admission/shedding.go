package admission

import (
	"context"
	"sync/atomic"
	"time"
)

// A share of the slots is no limit where many servers have one host, because each has slots for half of its processors.
// So while live writes fall behind for lack of processors, the bulk classes of a process together get an absolute number of them.
const (
	maxShedProcessors = 0.5
	minShedProcessors = 1.0 / 32
	// The subscriptions get as many again, and at least minSubscriptionProcessors.
	minSubscriptionProcessors = 1.0 / 4
	// That number halves after each sheddingStepInterval in which 1/lateWriteDivisor of the live writes were late.
	// It doubles after each sheddingRecoveryTime without such an interval.
	lateWriteDivisor     = 16
	sheddingStepInterval = 100 * time.Millisecond
	sheddingRecoveryTime = 500 * time.Millisecond
	// backfillPointCost is the processor time of a point out of order, from its producer to its flush.
	backfillPointCost = time.Microsecond
	// maxBackfillCost bounds the pause of the other bulk work.
	maxBackfillCost = 5 * quantum
)

type shedding struct {
	// liveCount is the number of live writes since intervalStart. The Controller's mutex guards the other fields.
	liveCount     atomic.Int64
	lateCount     int64
	intervalStart time.Time
	// processors applied at reducedAt.
	processors float64
	reducedAt  time.Time
	// isBlocked lasts from a grant to a class of the group until the end of the pause that follows its work.
	isBlocked [shedGroupCount]bool
}

// shedGroup is classes that share a number of processors while work is shed.
type shedGroup int

const (
	notShed shedGroup = iota
	shedBulk
	shedSubscriptions
	shedGroupCount
)

func (c Class) getShedGroup() shedGroup {
	switch c {
	case Bulk, BulkParse, Backfill:
		return shedBulk
	case Subscription:
		return shedSubscriptions
	default:
		return notShed
	}
}

// getProcessors returns zero while nothing is shed.
func (s *shedding) getProcessors(now time.Time) float64 {
	processors := s.processors
	for age := now.Sub(s.reducedAt).Abs(); age >= sheddingRecoveryTime && processors > 0; age -= sheddingRecoveryTime {
		if processors *= 2; processors > maxShedProcessors {
			return 0
		}
	}
	return processors
}

// RecordLiveWrite receives each request with current frames. isLate means that they are much older than is normal for their producer.
func (c *Controller) RecordLiveWrite(isLate bool) {
	s := &c.shedding
	if s.liveCount.Add(1); !isLate {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.scheduler.Now()
	if s.lateCount++; now.Sub(s.intervalStart).Abs() < sheddingStepInterval {
		return
	}
	areManyLate := lateWriteDivisor*s.lateCount >= s.liveCount.Swap(0)
	s.lateCount, s.intervalStart = 0, now
	// If no timer is late, the writes wait for a disk, a network or a takeover, which shedding would not speed up.
	if !areManyLate || now.Sub(c.congestion.lateWakeUpAt).Abs() > sheddingRecoveryTime {
		return
	}
	processors := maxShedProcessors
	if previous := s.getProcessors(now); previous > 0 {
		processors = max(previous/2, minShedProcessors)
	}
	s.processors, s.reducedAt = processors, now
}

// resumeShedClasses follows the release of a lease that has blocked them. It requires the mutex.
func (c *Controller) resumeShedClasses(group shedGroup, cost time.Duration) {
	processors := c.shedding.getProcessors(c.scheduler.Now())
	if processors == 0 {
		c.shedding.isBlocked[group] = false
		return
	}
	if group == shedSubscriptions {
		processors = max(processors, minSubscriptionProcessors)
	}
	c.scheduler.AfterFunc(time.Duration(float64(cost)*(1/processors-1)), func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.shedding.isBlocked[group] = false
		c.grantSlots()
	})
}

// IsShedding reports whether backfills must call ChargeBackfill.
func (c *Controller) IsShedding() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.shedding.getProcessors(c.scheduler.Now()) > 0
}

// ChargeBackfill waits for the turn of a write of pointCount points that are not live, and reports whether that precedes the end of ctx.
func (c *Controller) ChargeBackfill(ctx context.Context, pointCount int) (isAdmitted bool) {
	held := c.acquireSlot(ctx, Backfill, new(jobRounds))
	return held != nil && c.releaseSlot(held, min(time.Duration(pointCount)*backfillPointCost, maxBackfillCost))
}
