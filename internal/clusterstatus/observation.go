package clusterstatus

import (
	"context"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/configstore"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/peer"
	"github.com/phasordb/phasordb/internal/task"
	"github.com/phasordb/phasordb/internal/transport"
	"github.com/phasordb/phasordb/series"
)

// probeTimeout is the time after which a server is reported as unreachable, and a mirror as stale.
const probeTimeout = 500 * time.Millisecond

// ConfigStore is the part of configstore.Store that a status needs.
type ConfigStore interface {
	Snapshot() *cluster.State
	WaitUntil(context.Context, func(*cluster.State) bool) (*cluster.State, error)
	ProbeMembers(context.Context) []configstore.MemberReport
	ReadRegistry(context.Context) (*configstore.Registry, error)
}

// observation is the input of a status. A server that did not answer has no entry in the maps.
type observation struct {
	state    *cluster.State
	members  []configstore.MemberReport
	registry *configstore.Registry // It is nil if the config store did not answer.
	nodes    map[cluster.JournalID]*pb.NodeStatus
	replicas map[cluster.ReplicaID]*pb.ReplicaStatus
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
func ProbeCluster(ctx context.Context, store ConfigStore, dialer *transport.Dialer) series.ClusterStatus {
	result := observeCluster(ctx, store, dialer, nil)
	if result.registry != nil && result.isStale() {
		// A working mirror is only milliseconds behind.
		waitContext, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		isCurrent := func(state *cluster.State) bool { return state.Revision >= result.registry.MembershipRevision }
		if _, err := store.WaitUntil(waitContext, isCurrent); err == nil {
			result = observeCluster(ctx, store, dialer, result.registry)
		}
	}
	return result.summarize()
}

// prober fills an observation concurrently.
type prober struct {
	dialer *transport.Dialer
	probes sync.WaitGroup
	mutex  sync.Mutex // It guards the maps of result.
	result *observation
}

// observeCluster reads the registry if registry is nil.
func observeCluster(ctx context.Context, store ConfigStore, dialer *transport.Dialer, registry *configstore.Registry) *observation {
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	p := &prober{dialer: dialer, result: newObservation(store.Snapshot())}
	p.probes.Go(func() { p.result.members = store.ProbeMembers(probeContext) })
	for _, journal := range p.result.state.Journals {
		if journal.State == cluster.Open {
			p.probes.Go(func() { p.probeNode(probeContext, journal) })
		}
	}
	for id := range p.result.state.Replicas {
		p.probes.Go(func() { p.probeReplica(probeContext, id) })
	}
	if registry == nil {
		registry, _ = store.ReadRegistry(probeContext) // A failure makes the status stale.
	}
	p.result.registry = registry
	if registry != nil {
		p.startServerProbes(ctx, registry.Coordinators, p.isCoordinatorRunning)
		p.startServerProbes(ctx, p.result.listNodesWithoutJournal(), p.isNodeJoining)
	}
	p.probes.Wait()
	return p.result
}

func (p *prober) getNodeStatus(ctx context.Context, address string) (*pb.NodeStatus, error) {
	service := transport.NewClient(p.dialer, address, pbconnect.NewNodeServiceClient)
	return service.GetNodeStatus(ctx, &pb.GetNodeStatusRequest{})
}

func (p *prober) probeNode(ctx context.Context, journal *cluster.Journal) {
	report, err := p.getNodeStatus(ctx, journal.Address)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil && cluster.JournalID(report.Journal) == journal.ID { // Not a later incarnation at the same address.
		p.result.nodes[journal.ID] = report
	}
}

func (p *prober) probeReplica(ctx context.Context, id cluster.ReplicaID) {
	report, err := (group.Client{Scheduler: task.System, Network: peer.NewNetwork(p.dialer)}).GetStatus(ctx, p.result.state, id)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		p.result.replicas[id] = report
	}
}

func (p *prober) startServerProbes(
	ctx context.Context, servers []configstore.Registration, probe func(ctx context.Context, address string) bool,
) {
	for _, server := range servers {
		p.probes.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			isRunning := probe(ctx, server.Address)
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.result.isRunning[server] = isRunning
		})
	}
}

// isNodeJoining reports whether a node runs at address without a journal that the
// state shows as open. A node with such a journal has taken over the address.
func (p *prober) isNodeJoining(ctx context.Context, address string) bool {
	report, err := p.getNodeStatus(ctx, address)
	if err != nil {
		return series.HasCode(transport.FromRPCError(err), series.CodeNotOwner)
	}
	return !p.result.state.IsOpen(cluster.JournalID(report.Journal))
}

func (p *prober) isCoordinatorRunning(ctx context.Context, address string) bool {
	return p.dialer.CheckHealth(ctx, address) == nil
}
