package node

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

const (
	// maxRetentionUtilization is the part of the journal quota that retained flushes may fill. It is below
	// the utilization that causes flushes, which could free nothing, and leaves most of the quota for an outage.
	maxRetentionUtilization = 1.0 / 3
	retentionCheckInterval  = 50 * time.Millisecond
)

// limitFlushRetention ends cluster.StoreList.RetainsFlushes whenever that could hold up the journal of inc, until inc ends.
func (inc *incarnation) limitFlushRetention() {
	isRetaining := func(state *cluster.State) bool { return state.Stores.RetainsFlushes }
	for {
		state, err := inc.configStore.WaitUntil(inc.ctx, isRetaining)
		if err != nil {
			return
		}
		if cause := inc.findNeedForRelease(state); cause != "" {
			if _, err := inc.configStore.Update(inc.ctx, cluster.EndFlushRetention()); err == nil {
				slog.Error("the journals no longer keep the flushes that only one object store has", "cause", cause)
			}
		}
		if !inc.scheduler.Sleep(inc.ctx, retentionCheckInterval) {
			return
		}
	}
}

// findNeedForRelease returns the empty string if nothing waits for flushed records to be freed.
func (inc *incarnation) findNeedForRelease(state *cluster.State) string {
	usage := inc.writer.GetUsage()
	if usage != nil && float64(usage.UsedBytes) >= maxRetentionUtilization*float64(usage.QuotaBytes) {
		return fmt.Sprintf("journal group %q uses %d of %d bytes", inc.journal.Group, usage.UsedBytes, usage.QuotaBytes)
	}
	if state.HasLostMajority(inc.journal.ID) { // Its empty disks are rebuilt only up to the released records.
		return fmt.Sprintf("journal group %q has lost a majority of its disks", inc.journal.Group)
	}
	for id := range state.Replicas {
		if id.Member == 0 && state.IsGroupDraining(id.Group) {
			return "a journal group is being drained"
		}
	}
	return ""
}
