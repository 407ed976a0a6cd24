package node

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/writer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
)

const (
	// The retention ends releaseTime before a write could be refused, at the rate of the last growthWindow.
	// That covers its transaction, and the replicas' deletions.
	releaseTime  = 5 * time.Second
	growthWindow = time.Second
	// It leaves at least minRetentionMargin for a burst, and lasts at least to minRetentionUtilization.
	minRetentionMargin      = admission.RefusalWatermark - admission.RetentionWatermark
	minRetentionUtilization = 1.0 / 3
	// Writes wait for a replica's rewrites once its directory has less than half of this part of the quota left.
	minDirectoryShare      = 1.0 / 32
	retentionCheckInterval = 50 * time.Millisecond
)

// limitFlushRetention ends cluster.StoreList.RetainsFlushes whenever that could hold up the journal of inc, until inc ends. The flags of its node name storeCount stores.
func (inc *incarnation) limitFlushRetention(storeCount int) {
	isRetaining := func(state *cluster.State) bool { return state.Stores.RetainsFlushes }
	for {
		if _, err := inc.configStore.WaitUntil(inc.ctx, isRetaining); err != nil {
			return
		}
		var growth growthMeter
		for state := inc.configStore.Snapshot(); isRetaining(state); state = inc.configStore.Snapshot() {
			usage := inc.writer.GetUsage()
			cause := findNeedForRelease(state, inc.journal, usage, growth.addSample(usage), inc.writer.HasFillingMember())
			if len(state.Stores.Stores) == 0 && storeCount == 1 {
				cause = "the restored cluster has only one object store"
			}
			if cause != "" {
				if _, err := inc.configStore.Update(inc.ctx, cluster.EndFlushRetention()); err == nil {
					slog.Error("the journals no longer keep the flushes that only one object store has", "cause", cause)
				}
			}
			if !inc.scheduler.Sleep(inc.ctx, retentionCheckInterval) {
				return
			}
		}
	}
}

// growthMeter predicts the growth of a group's usage. The zero value is ready for use.
type growthMeter struct {
	previous *pb.JournalUsage
	// increments has the growth between each two samples of the last growthWindow.
	increments []int64
}

// addSample is called at each retentionCheckInterval, and returns the expected growth within releaseTime. usage may be nil.
// It omits the largest increment, which can be the change to the report of another replica.
func (m *growthMeter) addSample(usage *pb.JournalUsage) (growthBytes int64) {
	var increment int64
	if usage != nil && m.previous != nil {
		increment = usage.UsedBytes - m.previous.UsedBytes
	}
	m.previous = usage
	if m.increments = append(m.increments, increment); len(m.increments) > int(growthWindow/retentionCheckInterval) {
		m.increments = m.increments[1:]
	}
	for _, increment := range m.increments {
		growthBytes += increment
	}
	return max(growthBytes-max(slices.Max(m.increments), 0), 0) * int64(releaseTime/growthWindow)
}

// findNeedForRelease returns the empty string if nothing waits for flushed records to be freed. usage may be nil.
func findNeedForRelease(state *cluster.State, journal *cluster.Journal, usage *pb.JournalUsage, growthBytes int64, hasFillingMember bool) string {
	quota := admission.Space{UsedBytes: usage.GetUsedBytes(), LimitBytes: usage.GetQuotaBytes()}
	margin := max(admission.Space{UsedBytes: growthBytes, LimitBytes: quota.LimitBytes}.GetUtilization(), minRetentionMargin)
	switch {
	case usage != nil && quota.GetUtilization() >= max(admission.RefusalWatermark-margin, minRetentionUtilization):
		return fmt.Sprintf("journal group %q uses %d of %d bytes", journal.Group, quota.UsedBytes, quota.LimitBytes)
	case usage != nil && usage.FreeDirectoryBytes <= growthBytes+int64(minDirectoryShare*float64(min(quota.LimitBytes, protocol.MaxLoggedBytes))):
		return fmt.Sprintf("the directories of journal group %q have space for %d bytes", journal.Group, usage.FreeDirectoryBytes)
	case hasFillingMember:
		return fmt.Sprintf("a replica of journal group %q with a smaller quota is nearly full", journal.Group)
	case state.HasLostMajority(journal.ID): // Its empty disks are rebuilt only up to the released records.
		return fmt.Sprintf("journal group %q has lost a majority of its disks", journal.Group)
	}
	for id := range state.Replicas {
		if id.Member == 0 && state.IsGroupDraining(id.Group) {
			return "a journal group is being drained"
		}
	}
	return ""
}

// flushedJournal is the journal of inc as its flusher sees it.
type flushedJournal struct {
	*writer.Writer
	inc *incarnation
}

// GetUsage omits the retained flushes, which no further flush could free.
func (j flushedJournal) GetUsage() *pb.JournalUsage {
	usage := j.Writer.GetUsage()
	if usage == nil || !j.inc.configStore.Snapshot().Stores.RetainsFlushes {
		return usage
	}
	return estimateUnflushedUsage(usage, j.inc.flusher.GetUnflushedBytes())
}

// estimateUnflushedUsage assumes that each node of the group has ownBytes that are not flushed.
func estimateUnflushedUsage(usage *pb.JournalUsage, ownBytes int64) *pb.JournalUsage {
	unflushedBytes := min(usage.UsedBytes, ownBytes*max(usage.WriterCount, 1))
	return &pb.JournalUsage{
		UsedBytes: unflushedBytes, QuotaBytes: usage.QuotaBytes, WriterCount: usage.WriterCount, FreeMemoryBytes: usage.FreeMemoryBytes,
		DirectoryPercent: min(usage.DirectoryPercent, 100*unflushedBytes/protocol.MaxLoggedBytes),
	}
}
