package collector

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/collector/source/c37118source"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// The devices form shards, whose batches are spread over the batch interval. A frame then waits only for the
// reading and sending of its own shard. More shards would cost more messages. See journal/decisions/collector-cost.md.
const (
	minShardDeviceCount = 200
	maxShardCount       = 5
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

// makeBatches moves the frames of each device from its socket to the spool once in each batch interval, until ctx ends.
func (c *Collector) makeBatches(ctx context.Context, hasOutput task.Signal) {
	var shards [maxShardCount]shardState
	var running sync.WaitGroup
	defer running.Wait()
	dueAt := time.Now()
	for {
		receivers := c.devices.ListReceivers()
		shardCount := min(max(len(receivers)/minShardDeviceCount, 1), maxShardCount)
		if time.Since(dueAt) > c.options.BatchInterval { // After a pause of this process, one batch has all frames.
			dueAt = time.Now()
		}
		for index := range shardCount {
			if dueAt = dueAt.Add(c.options.BatchInterval / time.Duration(shardCount)); !task.System.Sleep(ctx, time.Until(dueAt)) {
				return
			}
			// Neighbors in the device file usually share a placement key, and so a message.
			shard, members := &shards[index], receivers[index*len(receivers)/shardCount:(index+1)*len(receivers)/shardCount]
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
