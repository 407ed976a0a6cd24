package node

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/phasordb/phasordb/internal/server"
	"github.com/phasordb/phasordb/series"
)

var (
	refusedWrites = promauto.NewCounterVec(prometheus.CounterOpts{Name: "phasordb_node_refused_writes_total",
		Help: "Write requests that the node refused, by error code."}, []string{"code"})
	failedFlushes = promauto.NewCounter(prometheus.CounterOpts{Name: "phasordb_node_failed_flushes_total",
		Help: "Attempts to flush or replay that failed."})
)

// A series that starts at zero lets rate see its first increase.
func init() {
	for _, code := range []series.Code{series.CodeJournalFull, series.CodeOverloaded, series.CodeUnavailable} {
		refusedWrites.WithLabelValues(string(code))
	}
}

// collectMetrics reports the running incarnation, so its counters restart with each journal.
func (n *node) collectMetrics(samples server.Samples) {
	inc, err := n.getIncarnation()
	samples.AddFlag("node_journal_open", "1 if the node has an open journal, and so can own ranges.", err == nil)
	samples.AddGauge("node_buffer_limit_bytes", "The buffered bytes at which writes are refused.", float64(n.config.BufferLimitBytes))
	samples.AddGauge("node_cache_bytes", "The memory of cached tree nodes.", float64(n.trees.CachedBytes()))
	status, statusError := controlService{n}.GetNodeStatus(context.Background(), nil)
	if err != nil || statusError != nil {
		return
	}
	samples.AddGauge("node_ranges", "The ranges that the node owns.", float64(len(status.Ranges)))
	samples.AddGauge("node_buffered_bytes", "The memory of unflushed writes.", float64(status.BufferedBytes))
	samples.AddGauge("node_unflushed_journal_bytes", "The journal bytes of unflushed writes.", float64(status.UnflushedJournalBytes))
	samples.AddGauge("node_flush_failing_seconds", "The time for which flushes have been failing.", float64(status.FlushFailingMs)/1000)
	samples.AddCounter("node_accepted_points_total", "The points that the node has journaled.", float64(status.AcceptedPointCount))
	samples.AddCounter("node_flushes_total", "The committed flushes and replay steps.", float64(status.FlushCount))
	samples.AddCounter("node_replayed_bytes_total", "The bytes read from other nodes' journals.", float64(status.ReplayedBytes))
	current, total := inc.writer.GetStall()
	samples.AddGauge("node_write_stall_seconds", "The time for which records have waited with no commit, in steps of 0.1 s.", current.Seconds())
	samples.AddCounter("node_stalled_seconds_total", "The sum of such stalls.", total.Seconds())
}
