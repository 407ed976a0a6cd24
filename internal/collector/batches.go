package collector

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/collector/source/c37118source"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

// The devices form shards, whose batches are spread over the batch interval. A frame then waits only for the
// reading and sending of its own shard. See journal/decisions/collector-cost.md.
const (
	minShardDeviceCount = 150
	maxShardCount       = 10
	// Without placement keys, each shard costs a message to every node.
	maxUnkeyedShardCount = 4
	shardPlanLifetime    = time.Second
)

// maxPollInterval bounds the time for which frames stay in the kernel's buffer, whatever the batch interval.
const maxPollInterval = 100 * time.Millisecond

// shardState belongs to the goroutine that has set isBusy.
type shardState struct {
	isBusy atomic.Bool
	buffer []byte
}

// pollSockets reads the sockets between the batches of a long interval, so that no device seems silent.
func (c *Collector) pollSockets(ctx context.Context, interval time.Duration) {
	buffer := make([]byte, c37118source.ReadBufferBytes)
	task.System.Repeat(ctx, interval, func() {
		for _, r := range c.devices.ListReceivers() {
			r.PollSocket(buffer)
		}
	})
}

// planShards divides receivers so that the devices of one node are in few shards, and so take few messages.
func (c *Collector) planShards(receivers []*c37118source.Receiver) [][]*c37118source.Receiver {
	owners, shardLimit := make(map[*c37118source.Receiver]string, len(receivers)), maxShardCount
	for _, r := range receivers {
		if strings.Contains(r.GetDeviceName(), series.KeySeparator) {
			owners[r] = c.options.Store.GetOwnerName(series.IDFromName(r.GetDeviceName() + "/"))
		} else {
			shardLimit = maxUnkeyedShardCount
		}
	}
	sorted := slices.SortedStableFunc(slices.Values(receivers), func(a, b *c37118source.Receiver) int { return cmp.Compare(owners[a], owners[b]) })
	shards := make([][]*c37118source.Receiver, min(max(len(sorted)/minShardDeviceCount, 1), shardLimit))
	for index := range shards {
		shards[index] = sorted[index*len(sorted)/len(shards) : (index+1)*len(sorted)/len(shards)]
	}
	return shards
}

// makeBatches moves the frames of each device from its socket to the spool once in each batch interval, until ctx ends.
func (c *Collector) makeBatches(ctx context.Context, hasOutput task.Signal) {
	var shards [maxShardCount]shardState
	var running sync.WaitGroup
	defer running.Wait()
	var planned []*c37118source.Receiver
	var plan [][]*c37118source.Receiver
	var plannedAt time.Time
	for dueAt := time.Now(); ; {
		if receivers := c.devices.ListReceivers(); !slices.Equal(receivers, planned) || time.Since(plannedAt) >= shardPlanLifetime {
			planned, plan, plannedAt = receivers, c.planShards(receivers), time.Now()
		}
		if time.Since(dueAt) > c.options.BatchInterval { // After a pause of this process, one batch has all frames.
			dueAt = time.Now()
		}
		for index, members := range plan {
			if dueAt = dueAt.Add(c.options.BatchInterval / time.Duration(len(plan))); !task.System.Sleep(ctx, time.Until(dueAt)) {
				return
			}
			shard := &shards[index]
			if shard.isBusy.Swap(true) {
				continue
			}
			running.Go(func() {
				defer shard.isBusy.Store(false)
				if shard.buffer == nil {
					shard.buffer = make([]byte, c37118source.ReadBufferBytes)
				}
				for _, r := range members {
					r.PollSocket(shard.buffer)
				}
				c.spoolOutput(members, false)
				hasOutput.Notify()
			})
		}
	}
}
