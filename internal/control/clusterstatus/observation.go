package clusterstatus

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

// probeTimeout is the time after which a server is reported as unreachable, and a mirror as stale.
const probeTimeout = 500 * time.Millisecond

// ConfigStore is the part of configstore.Store that a status needs.
type ConfigStore interface {
	IsLoaded() bool
	Snapshot() *cluster.State
	WaitUntil(context.Context, func(*cluster.State) bool) (*cluster.State, error)
	ProbeMembers(context.Context) []configstore.MemberReport
	DescribeCoordinators(context.Context) []configstore.CoordinatorAnswer
	ReadRegistry(context.Context) (*configstore.Registry, error)
}

// Dependencies gives a status access to the cluster.
type Dependencies struct {
	Scheduler   task.Scheduler
	Network     peer.Network
	ConfigStore ConfigStore
	// CheckHealth is transport.Dialer.CheckHealth.
	CheckHealth func(ctx context.Context, address string) error
}

// observation is the input of a status. A server that did not answer has no entry in the maps.
type observation struct {
	now            time.Time
	state          *cluster.State
	members        []configstore.MemberReport
	coordinators   []configstore.CoordinatorAnswer
	registry       *configstore.Registry // It is nil if the config store did not answer.
	nodes          map[cluster.JournalID]*pb.NodeStatus
	replicas       map[cluster.ReplicaID]*pb.ReplicaStatus
	unlistedStores unlistedStores
	// isRunning covers the coordinators, and the nodes without an open journal.
	isRunning map[configstore.Registration]bool
}

func newObservation(state *cluster.State) *observation {
	return &observation{
		state:     state,
		nodes:     map[cluster.JournalID]*pb.NodeStatus{},
		replicas:  map[cluster.ReplicaID]*pb.ReplicaStatus{},
		isRunning: map[configstore.Registration]bool{},
	}
}

// isStale reports whether the state may lack a change of a journal or a replica.
func (o *observation) isStale() bool {
	return o.registry == nil || o.state.Revision < o.registry.MembershipRevision
}

// listNodesWithoutJournal returns the registered nodes that have no open journal.
func (o *observation) listNodesWithoutJournal() (nodes []configstore.Registration) {
	if o.isStale() {
		return nil
	}
	hasJournal := map[string]bool{}
	for _, journal := range o.state.Journals {
		if journal.State == cluster.Open {
			hasJournal[journal.Node] = true
		}
	}
	for _, node := range o.registry.Nodes {
		if !hasJournal[node.Name] {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ProbeCluster returns the status as this process observes it.
func ProbeCluster(ctx context.Context, dependencies Dependencies) series.ClusterStatus {
	return observeCurrentCluster(ctx, dependencies).summarize()
}

// probeWithoutState returns the status of a server that has not read the config store yet. It has only the coordinators.
func probeWithoutState(ctx context.Context, dependencies Dependencies) series.ClusterStatus {
	ctx, cancel := dependencies.Scheduler.WithTimeout(ctx, probeTimeout)
	defer cancel()
	o := newObservation(cluster.NewState(0, 0))
	o.probeConfigStore(ctx, dependencies)
	status := series.ClusterStatus{Stale: true, Voters: o.listVoters(), DownCoordinators: o.listDownCoordinators()}
	var problems problemList
	if o.diagnoseQuorum(&problems, status.Voters) {
		problems.add(critical, "server_starting", "Ask another server. If this persists, read this one's log.",
			"the config store answers, but this server has not read the state of the cluster yet")
	}
	status.Problems = problems
	return status
}

// observeCurrentCluster repeats an observation that is stale.
func observeCurrentCluster(ctx context.Context, dependencies Dependencies) *observation {
	result := observeCluster(ctx, dependencies, nil)
	if result.registry != nil && result.isStale() {
		// A working mirror is only milliseconds behind.
		waitContext, cancel := dependencies.Scheduler.WithTimeout(ctx, probeTimeout)
		defer cancel()
		isCurrent := func(state *cluster.State) bool { return state.Revision >= result.registry.MembershipRevision }
		_, err := dependencies.ConfigStore.WaitUntil(waitContext, isCurrent)
		if err == nil {
			result = observeCluster(ctx, dependencies, result.registry)
		}
	}
	return result
}

// observeCluster reads the registry if registry is nil. Each of its concurrent probes sets its own fields of the result.
func observeCluster(ctx context.Context, dependencies Dependencies, registry *configstore.Registry) *observation {
	scheduler, store := dependencies.Scheduler, dependencies.ConfigStore
	probeContext, cancel := scheduler.WithTimeout(ctx, probeTimeout)
	defer cancel()
	o := newObservation(store.Snapshot())
	o.now, o.registry = scheduler.Now(), registry
	probes := []func(){
		func() { o.probeConfigStore(probeContext, dependencies) },
		func() { o.nodes = peer.PollNodes(probeContext, scheduler, dependencies.Network, o.state) },
		func() { o.probeReplicas(probeContext, dependencies) },
		func() { o.probeUnlistedStores(probeContext, dependencies) },
		func() {
			if o.registry == nil {
				o.registry, _ = store.ReadRegistry(probeContext) // A failure makes the status stale.
			}
			if o.registry != nil {
				o.probeRegisteredServers(ctx, dependencies)
			}
		},
	}
	_ = scheduler.ForEach(ctx, len(probes), len(probes), func(_ context.Context, index int) error {
		probes[index]()
		return nil
	})
	if o.state.IsPartial {
		o.state = removeReplayedSlices(o.state, o.nodes)
	}
	return o
}

func (o *observation) probeConfigStore(ctx context.Context, dependencies Dependencies) {
	store := dependencies.ConfigStore
	descriptions := task.StartCalls(dependencies.Scheduler, 1, func(int) []configstore.CoordinatorAnswer { return store.DescribeCoordinators(ctx) })
	o.members = store.ProbeMembers(ctx)
	_, o.coordinators = descriptions.Next()
}

func (o *observation) probeReplicas(ctx context.Context, dependencies Dependencies) {
	groups := group.Client{Scheduler: dependencies.Scheduler, Network: dependencies.Network}
	o.replicas = groups.PollReplicas(ctx, o.state)
}

func (o *observation) probeRegisteredServers(ctx context.Context, dependencies Dependencies) {
	ctx, cancel := dependencies.Scheduler.WithTimeout(ctx, probeTimeout)
	defer cancel()
	servers := slices.Concat(o.registry.Coordinators, o.listNodesWithoutJournal())
	calls := task.StartCalls(dependencies.Scheduler, len(servers), func(index int) bool {
		server := servers[index]
		if server.Role == configstore.RoleCoordinator {
			return dependencies.CheckHealth(ctx, server.Address) == nil
		}
		return isNodeJoining(ctx, dependencies.Network.Node(server.Address), o.state)
	})
	for range servers {
		index, isRunning := calls.Next()
		o.isRunning[servers[index]] = isRunning
	}
}

// isNodeJoining reports whether node runs without a journal that state shows as
// open. A node with such a journal has taken over the address.
func isNodeJoining(ctx context.Context, node peer.Node, state *cluster.State) bool {
	report, err := node.GetNodeStatus(ctx, &pb.GetNodeStatusRequest{})
	if err != nil {
		return series.HasCode(transport.FromRPCError(err), series.CodeNotOwner)
	}
	return !state.IsOpen(cluster.JournalID(report.Journal))
}
