package roles

import (
	"context"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/process/server"
	"github.com/phasordb/phasordb/internal/server/node"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

// addNodeMetrics reports the open journal, so the counters restart with each journal.
func addNodeMetrics(samples server.Samples, component *node.Node, config node.Config, trees *tree.Store) {
	status, err := component.GetNodeStatus(context.Background(), &pb.GetNodeStatusRequest{})
	samples.AddFlag("node_journal_open", "1 if the node has an open journal, and so can own ranges.", err == nil)
	samples.AddGauge("node_buffer_limit_bytes", "The buffered bytes at which writes are refused.",
		float64(config.BufferLimitBytes))
	samples.AddGauge("node_cache_bytes", "The memory of cached tree nodes.", float64(trees.CachedBytes()))
	if err != nil {
		return
	}
	samples.AddGauge("node_ranges", "The ranges that the node owns.", float64(len(status.Ranges)))
	subscriptionCount, logBytes := component.GetSubscriptionUsage()
	samples.AddGauge("node_subscriptions", "The subscriptions that follow ranges of the node.", float64(subscriptionCount))
	samples.AddGauge("node_subscription_log_bytes", "The memory of the recent writes that the node keeps for subscribers.",
		float64(logBytes))
	samples.AddGauge("node_buffered_bytes", "The memory of unflushed writes.", float64(status.BufferedBytes))
	samples.AddGauge("node_unflushed_journal_bytes", "The journal bytes of unflushed writes.",
		float64(status.UnflushedJournalBytes))
	samples.AddGauge("node_spilled_ranges", "The ranges whose unflushed writes did not fit in the buffers, and are read from the journal.",
		float64(status.SpilledRangeCount))
	samples.AddGauge("node_flush_failing_seconds", "The time for which flushes have been failing.",
		float64(status.FlushFailingMs)/1000)
	samples.AddCounter("node_accepted_points_total", "The points that the node has journaled.",
		float64(status.AcceptedPointCount))
	samples.AddCounter("node_flushes_total", "The committed flushes and replay steps.", float64(status.FlushCount))
	samples.AddCounter("node_replayed_bytes_total", "The bytes that replays have read from journals.",
		float64(status.ReplayedBytes))
	samples.AddGauge("node_write_stall_seconds", "The time for which records have waited with no commit, in steps of 0.1 s.",
		float64(status.WriteStallMs)/1000)
	samples.AddCounter("node_stalled_seconds_total", "The sum of such stalls.", component.GetTotalWriteStall().Seconds())
}
