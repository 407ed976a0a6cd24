//go:build e2e

package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/remotestore"
)

// startBackfill adds a producer that submits writeCount blocks of about blockBytes at once.
// GetMaxWriteLatency excludes them. The result counts those that are complete.
func startBackfill(c *Cluster, writeCount, blockBytes int) (countCompleted func() int) {
	const pointBytes = 8
	frames := batch.Frames{ColumnCount: 1}
	for index := range int64(blockBytes / pointBytes) {
		frames.Times = append(frames.Times, firstTime+index)
		frames.Values = append(frames.Values, c.random.NormFloat64())
	}
	layout := producer.NewLayout([]series.Stream{bulkStream}, c.Settings.RangeCount)
	var writes []*clientWrite
	c.ClientHosts[0].addServer("backfill", func(ctx context.Context, endpoint *network.Endpoint) {
		greedy := newProducer(c.workload, c.Settings.ProducerCount, endpoint)
		greedy.pendingCount = writeCount + c.Settings.MaxPendingWrites // It draws no other writes.
		for range writeCount {
			for index := range frames.Times {
				frames.Times[index] += int64(len(frames.Times))
			}
			write := new(clientWrite)
			write.queued = producer.MakeWrite(greedy.queue.GetRouting(), write)
			write.queued.AddFrames(layout, frames)
			writes = append(writes, write)
			greedy.queue.Submit(greedy.scheduler.Now(), &write.queued)
		}
		greedy.run(ctx)
	})
	return func() int {
		return len(slices.DeleteFunc(slices.Clone(writes), func(write *clientWrite) bool { return !write.isComplete }))
	}
}

// requireLiveWrites runs for duration, in which no node may be sealed and no live write may exceed maxStall.
func requireLiveWrites(c *Cluster, duration, maxStall time.Duration) {
	start, journals := c.Now(), c.GetState().ListOpenJournals()
	c.Sleep(duration)
	if stall := c.GetMaxWriteLatency(start); stall > maxStall {
		c.Fail("a backfill does not stall live writes", "%v, expected at most %v", stall, maxStall)
	}
	for _, journal := range journals {
		if !c.GetState().IsOpen(journal.ID) {
			c.Fail("a backfill gets no node sealed", "%s was sealed", journal.Node)
		}
	}
}

func TestScenarioBackfillFillsTheJournalLinksWithoutStallingLiveWrites(t *testing.T) {
	const duration, bytesPerSecond, writeCount, blockBytes = 500 * time.Millisecond, 10 << 20, 100, 64 << 10
	settings := MakeDefaultSettings()
	settings.NodeCount, settings.StreamCount, settings.Node.FlushInterval = 4, 2, 5*time.Second
	runScript(t, settings, func(c *Cluster) {
		for _, sender := range c.Nodes {
			for _, receiver := range c.Replicas {
				sender.Host.DegradeLink(receiver.Host, network.Conditions{BytesPerSecond: bytesPerSecond}, duration)
			}
		}
		countCompleted := startBackfill(c, writeCount, blockBytes)
		requireLiveWrites(c, duration, 200*time.Millisecond)
		if expected := int(0.7 * bytesPerSecond * duration.Seconds() / blockBytes); countCompleted() < expected {
			c.Fail("a backfill gets the spare capacity", "%d writes, expected at least %d", countCompleted(), expected)
		}
	})
}

func TestScenarioBackfillLeavesJournalSpaceToLiveWrites(t *testing.T) {
	const outage, writeCount = 4 * time.Second, 400
	settings := MakeDefaultSettings()
	settings.Replica.QuotaBytes = 2 << 20
	runScript(t, settings, func(c *Cluster) {
		c.Sleep(8 * time.Second)
		for _, flusher := range c.Nodes {
			flusher.Host.DegradeObjectStore(remotestore.Conditions{FailureProbability: 1}, outage)
		}
		countCompleted := startBackfill(c, writeCount, 16<<10)
		requireLiveWrites(c, outage, 200*time.Millisecond)
		if countCompleted() == writeCount {
			c.Fail("the backfill exceeds the quota", "all %d writes are complete", writeCount)
		}
	})
}
