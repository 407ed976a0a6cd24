package roles

import (
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/process/server"
)

func addReplicaMetrics(samples server.Samples, id cluster.ReplicaID, status *pb.ReplicaStatus, state *cluster.State) {
	var segmentCount, missingCount, abstainingCount, pinnedCount, pinnedBytes float64
	for _, journal := range status.Journals {
		segmentCount += float64(journal.SegmentCount)
		missingCount += float64(journal.MissingRecordCount)
		if journal.Abstains {
			abstainingCount++
		}
		// A live journal's segments wait for its next flush, which is normal.
		if !state.IsOpen(cluster.JournalID(journal.Journal)) {
			pinnedCount += float64(journal.SegmentCount)
			pinnedBytes += float64(journal.Bytes)
		}
	}
	samples.AddGauge("journal_used_bytes", "The bytes that count against the quota.", float64(status.Usage.UsedBytes))
	samples.AddGauge("journal_quota_bytes", "The quota, or less on a small disk.", float64(status.Usage.QuotaBytes))
	samples.AddGauge("journal_free_memory_bytes", "The memory that remains for records that are in no segment file yet.", float64(status.Usage.FreeMemoryBytes))
	samples.AddGauge("journal_log_bytes", "The size of the shared log, with its spare files.", float64(status.LogBytes))
	samples.AddGauge("journal_writers", "The open journals of the group.", float64(status.Usage.WriterCount))
	samples.AddGauge("journal_segments", "The stored segments.", segmentCount)
	samples.AddGauge("journal_pinned_segments", "The segments of sealed journals that wait for a replay.", pinnedCount)
	samples.AddGauge("journal_pinned_bytes", "The bytes of those segments.", pinnedBytes)
	samples.AddGauge("journal_missing_records", "The committed records that this replica has yet to copy from its peers.", missingCount)
	samples.AddGauge("journal_abstaining_journals", "The journals in whose seal this replica would not vote, because it restarted.", abstainingCount)
	samples.AddFlag("journal_rebuilding", "1 if the replica has a new disk and has not caught up.", state.Replicas[id].Rebuilding)
}

func addLagMetrics(samples server.Samples, lags []*pb.WriterLag, state *cluster.State) {
	// A node that has just restarted has two open journals.
	peaks := map[string]time.Duration{}
	for _, lag := range lags {
		if id := cluster.JournalID(lag.Journal); state.IsOpen(id) {
			node := state.Journals[id].Node
			peaks[node] = max(peaks[node], time.Duration(lag.Peak))
		}
	}
	for node, peak := range peaks {
		samples.AddGauge("journal_writer_lag_seconds", "The recent peak of the round trip between this replica and a node.",
			peak.Seconds(), "node", node)
	}
}
