package peer

import (
	"context"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/presence"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

// NewNetwork returns the Network of a real process.
func NewNetwork(dialer *transport.Dialer) Network { return &dialerNetwork{dialer: dialer} }

type dialerNetwork struct {
	dialer *transport.Dialer
	// replicas and nodes have the clients of each address. Building one costs more than a call, of which a takeover makes several for each range.
	replicas, nodes sync.Map
}

func findOrBuildClient[Client any](clients *sync.Map, address string, build func(address string) Client) Client {
	client, isFound := clients.Load(address)
	if !isFound {
		client, _ = clients.LoadOrStore(address, build(address))
	}
	return client.(Client)
}

var (
	_ EventLoop      = &dialerNetwork{}
	_ ConnectionPool = &dialerNetwork{}
)

func (*dialerNetwork) OpenConnections(ctx context.Context, connectionCount int, call func(context.Context)) {
	transport.OpenConnections(ctx, connectionCount, call)
}

func (*dialerNetwork) AfterFunc(ctx context.Context, delay time.Duration, callback func()) task.Timer {
	return transport.AfterFuncOnLoop(ctx, delay, callback)
}

func (*dialerNetwork) HoldWrites(duration time.Duration, release func()) {
	transport.HoldInput(duration, release)
}

func (n *dialerNetwork) Replica(address string) Replica {
	return findOrBuildClient(&n.replicas, address, n.buildReplica)
}

func (n *dialerNetwork) buildReplica(address string) Replica {
	return remoteReplica{
		transport.NewClient(n.dialer, address, pbconnect.NewJournalServiceClient),
		transport.NewClient(n.dialer, address, pbconnect.NewRestoreServiceClient),
		transport.NewMultiplexedClient(n.dialer, address, pbconnect.NewJournalServiceClient),
		transport.NewUrgentClient(n.dialer, address, pbconnect.NewJournalServiceClient),
	}
}

func (n *dialerNetwork) Node(address string) Node {
	return findOrBuildClient(&n.nodes, address, n.buildNode)
}

func (n *dialerNetwork) buildNode(address string) Node {
	return remoteNode{
		transport.NewClient(n.dialer, address, pbconnect.NewNodeServiceClient),
		transport.NewFailFastClient(n.dialer, address, pbconnect.NewStorageServiceClient),
	}
}

func (n *dialerNetwork) ForwardToNode(forwarder, address string) Node {
	return NewNetwork(n.dialer.ForwardThrough(forwarder)).Node(address)
}

func (n *dialerNetwork) DialAppends(ctx context.Context, address string) (transport.Stream, error) {
	conn, err := n.dialer.DialFramed(ctx, address, transport.AppendPath)
	if err != nil {
		return nil, err
	}
	return conn, nil
}

func (n *dialerNetwork) DialLoop(ctx context.Context, forwarder, address string) (transport.Stream, error) {
	conn, err := n.dialer.DialLoop(ctx, forwarder, address)
	if err != nil {
		return nil, err
	}
	return conn, nil
}

func (n *dialerNetwork) HoldPresence(ctx context.Context, address string, journal cluster.JournalID) error {
	return presence.Hold(ctx, n.dialer, address, journal)
}

type remoteNode struct {
	pbconnect.NodeServiceClient
	pbconnect.StorageServiceClient
}

type remoteReplica struct {
	pbconnect.JournalServiceClient
	pbconnect.RestoreServiceClient
	// multiplexed carries the hedged reads. A seal must not wait behind their responses.
	multiplexed pbconnect.JournalServiceClient
	// urgent carries the reads of marks, for which writes wait. A replay can queue seconds of responses in the socket of multiplexed.
	urgent pbconnect.JournalServiceClient
}

func (r remoteReplica) ReadSlice(ctx context.Context, request *pb.ReadSliceRequest, consume func(*pb.ReadSliceResponse) error) error {
	if request.Filter.GetSelectsMarks() {
		return transport.AdaptStream(r.urgent.ReadSlice)(ctx, request, consume)
	}
	return transport.AdaptStream(r.multiplexed.ReadSlice)(ctx, request, consume)
}

func (r remoteReplica) Fetch(ctx context.Context, request *pb.FetchRequest, consume func(*pb.ReplicationEntry) error) error {
	return transport.AdaptStream(r.JournalServiceClient.Fetch)(ctx, request, consume)
}

func (r remoteReplica) WatchWriters(ctx context.Context, request *pb.WatchWritersRequest, consume func(*pb.WatchWritersResponse) error) error {
	return transport.AdaptStream(r.JournalServiceClient.WatchWriters)(ctx, request, consume)
}
