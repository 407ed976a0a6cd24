package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// clockSampleInterval is also the timeout of a sample.
	clockSampleInterval = 10 * time.Second
	minClockRetryDelay  = 20 * time.Millisecond
	maxClockRetryDelay  = time.Second
)

// groupClock bounds the present time by the node's wall clock and the median of those of its journal group.
// The bounds hold while the node's clock or those of a majority of the group are right. It is safe for concurrent use.
type groupClock struct {
	scheduler task.Scheduler
	// ready is closed when a majority of the group has a sample.
	ready chan struct{}

	mutex       sync.Mutex
	samples     []clockSample // By member index.
	sampleCount int
}

// clockSample is the wall clock of a replica, in Unix nanoseconds. The zero value is unknown.
type clockSample struct {
	wallTime   int64
	receivedAt time.Time
}

func newGroupClock(scheduler task.Scheduler, memberCount int) *groupClock {
	return &groupClock{scheduler: scheduler, ready: make(chan struct{}), samples: make([]clockSample, memberCount)}
}

func (c *groupClock) recordSample(member int, wallTime int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.samples[member].receivedAt.IsZero() {
		if c.sampleCount++; c.sampleCount == cluster.Majority(len(c.samples)) {
			close(c.ready)
		}
	}
	c.samples[member] = clockSample{wallTime, c.scheduler.Now()}
}

// readClocks returns Unix nanoseconds. The medians differ for an even number of samples. Without a sample, they are the node's clock.
func (c *groupClock) readClocks() (ownTime, lowMedian, highMedian int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.scheduler.Now()
	var times []int64
	for _, sample := range c.samples {
		if sample.wallTime != 0 {
			times = append(times, sample.wallTime+int64(now.Sub(sample.receivedAt))) // Sub uses the monotonic clock.
		}
	}
	ownTime = now.UnixNano()
	if len(times) == 0 {
		return ownTime, ownTime, ownTime
	}
	slices.Sort(times)
	return ownTime, times[(len(times)-1)/2], times[len(times)/2]
}

func (c *groupClock) getBounds() (earliest, latest int64) {
	ownTime, lowMedian, highMedian := c.readClocks()
	return min(ownTime, lowMedian), max(ownTime, highMedian)
}

// getMedianTime is right while the clocks of a majority of the group are, whatever that of the node shows.
func (c *groupClock) getMedianTime() int64 {
	ownTime, lowMedian, highMedian := c.readClocks()
	return min(max(ownTime, lowMedian), highMedian)
}

func (c *groupClock) getEarliestTime() int64 {
	earliest, _ := c.getBounds()
	return earliest
}

func (c *groupClock) getLatestTime() int64 {
	_, latest := c.getBounds()
	return latest
}

// GetGroupTime returns the median clock of the node's journal group, or the node's own until it has a sample.
func (n *Node) GetGroupTime() time.Time {
	if current := n.current.Load(); current != nil {
		return time.Unix(0, current.clock.getMedianTime())
	}
	return n.scheduler.Now()
}

// runClockSampler records the wall clock of one voter of journal in clock, until ctx ends.
func (n *Node) runClockSampler(ctx context.Context, clock *groupClock, journal *cluster.Journal, member int) {
	for retryDelay := minClockRetryDelay; ctx.Err() == nil; retryDelay = min(2*retryDelay, maxClockRetryDelay) {
		state, delay := n.configStore.Snapshot(), retryDelay
		callContext, cancel := n.scheduler.WithTimeout(ctx, clockSampleInterval)
		if members := state.ListVoters(journal); member < len(members) {
			if status, err := n.groups.GetStatus(callContext, state, members[member].ID); err == nil {
				clock.recordSample(member, status.Time)
				delay = clockSampleInterval
			}
		}
		cancel()
		n.scheduler.Sleep(ctx, delay)
	}
}
