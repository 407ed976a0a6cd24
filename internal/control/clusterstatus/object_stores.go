package clusterstatus

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/series"
)

// getStoreList shows a store as joining until the cluster could continue with it alone.
func (o *observation) getStoreList() cluster.StoreList {
	list := cluster.StoreList{Stores: slices.Clone(o.state.Stores.Stores)}
	for index, store := range list.Stores {
		if store.AwaitsCheckpoint {
			list.Stores[index].State, list.Stores[index].CopiedRangeCount = cluster.StoreJoining, uint32(len(o.state.Ranges))
		}
	}
	return list
}

func (o *observation) listObjectStores() (stores []series.ObjectStoreStatus) {
	for _, store := range o.getStoreList().Stores {
		stores = append(stores, series.ObjectStoreStatus{Site: store.Name, State: store.State.String(),
			CopiedRangeCount: int(store.CopiedRangeCount), CopiedBytes: store.CopiedBytes, Reason: store.Reason})
	}
	return stores
}

func (o *observation) diagnoseObjectStores(problems *problemList) {
	var names []string
	for _, store := range o.getStoreList().Select(cluster.StoreSynchronized) {
		names = append(names, store.Name)
	}
	complete := strings.Join(names, " and ")
	journalCopy := ""
	if o.state.Stores.RetainsFlushes {
		journalCopy = " (and the journals, until they need the space)"
	}
	if len(names) == 1 && len(o.state.Stores.Stores) > 1 && o.isObjectStoreUnreadable() {
		problems.add(critical, "last_object_store_unavailable",
			"Bring that store back. Writes continue until the journal is full. If it is lost, run `phasordb restore --replace --accept-data-loss` "+
				"with the --object-store of another site, which gives up the flushes since that one left, unless the journals have kept them.",
			"no node can read the object store of %s, which is the only synchronized one", complete)
	}
	for _, store := range o.getStoreList().Stores {
		switch store.State {
		case cluster.StoreAbsent:
			problems.add(warning, "object_store_absent",
				"Repair the store, or the nodes' access to it. It then catches up by itself. To give it up, remove it from every node's --object-store.",
				"the object store of %s receives no flushes, so only %s has them%s: %s", store.Name, complete, journalCopy, store.Reason)
		case cluster.StoreJoining:
			if store.Reason != "" {
				problems.add(critical, "object_store_join_blocked",
					"Keep both stores. Bring back the missing objects, or run `phasordb verify` and follow its advice. The join then finishes by itself.",
					"the object store of %s cannot become synchronized: %s", store.Name, store.Reason)
			}
			problems.add(warning, "object_store_joining", "None, unless the progress stops: then read the log of the node with the oldest journal.",
				"the object store of %s is catching up, so only %s has all flushes%s: %s", store.Name, complete, journalCopy,
				describeCopy(int(store.CopiedRangeCount), len(o.state.Ranges), store.CopiedBytes))
		case cluster.StoreSynchronized:
		}
	}
}

func (o *observation) isObjectStoreUnreadable() bool {
	for _, report := range o.nodes {
		if report.ObjectStoreError == "" {
			return false
		}
	}
	return len(o.nodes) > 0
}

// ProbeClusterAndStore is ProbeCluster, and also reports whether a node has confirmed the object store and still reads it.
// The status names an unreadable store only after several failed probes, so it cannot tell that soon after a fault.
func ProbeClusterAndStore(ctx context.Context, dependencies Dependencies) (status series.ClusterStatus, isStoreConfirmed bool) {
	o := observeCurrentCluster(ctx, dependencies)
	for _, report := range o.nodes {
		if report.PendingConfirmation == nil && !report.IsStoreReadFailing && report.ObjectStoreError == "" {
			isStoreConfirmed = true
		}
	}
	return o.summarize(), isStoreConfirmed
}

func describeCopy(copiedRangeCount, rangeCount int, copiedBytes uint64) string {
	return fmt.Sprintf("%d of %d ranges are complete, after %s", copiedRangeCount, rangeCount, formatBytes(int64(copiedBytes)))
}

func printObjectStores(printLine func(format string, arguments ...any), status *series.ClusterStatus) {
	if len(status.ObjectStores) > 0 {
		printLine("\nOBJECT STORE\tSTATE")
	}
	for _, store := range status.ObjectStores {
		if store.State == cluster.StoreJoining.String() {
			store.State += ": " + describeCopy(store.CopiedRangeCount, status.Ranges.Total, store.CopiedBytes)
		}
		printLine("%s\t%s", store.Site, store.State)
	}
}
