package clusterstatus

import (
	"context"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// unlistedStores has the sites in the nodes' --object-store while the state lists no store. The nodes then use only one.
type unlistedStores struct{ used, unused []string }

// probeUnlistedStores asks only the nodes whose location has a site.
func (o *observation) probeUnlistedStores(ctx context.Context, dependencies Dependencies) {
	if len(o.state.Stores.Stores) > 0 {
		return
	}
	journals := slices.DeleteFunc(o.state.ListOpenJournals(), func(journal *cluster.Journal) bool { return journal.Location.GetSite() == "" })
	calls := task.StartCalls(dependencies.Scheduler, len(journals), func(index int) *pb.CheckStoreResponse {
		response, _ := dependencies.Network.Node(journals[index].Address).CheckStore(ctx, new(pb.CheckStoreRequest)) // It is nil after an error.
		return response
	})
	for range journals {
		_, response := calls.Next()
		o.unlistedStores.addResponse(response)
	}
}

// addResponse omits a store without a site. response may be nil.
func (u *unlistedStores) addResponse(response *pb.CheckStoreResponse) {
	merge := func(names, added, omitted []string) []string {
		names = slices.DeleteFunc(append(names, added...), func(name string) bool { return name == "" || slices.Contains(omitted, name) })
		slices.Sort(names)
		return slices.Compact(names)
	}
	u.used = merge(u.used, response.GetSynchronizedStores(), nil)
	u.unused = merge(u.unused, response.GetConfiguredStores(), u.used)
}

func (o *observation) diagnoseUnlistedStores(problems *problemList) {
	for _, name := range o.unlistedStores.unused {
		problems.add(warning, "object_store_absent",
			"Pass every store to every node, each as --object-store SITE=URL, and finalize a pending upgrade. The store then catches up by itself.",
			"the object store of %s is not in use yet, so only %s has the flushes", name, strings.Join(o.unlistedStores.used, " or "))
	}
}
