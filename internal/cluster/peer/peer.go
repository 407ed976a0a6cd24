// Package peer defines the calls between servers. A role implements the interface
// that the other roles call, so the simulation can connect them without sockets.
package peer

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

// Network reaches other servers by their addresses.
type Network interface {
	Replica(address string) Replica
	Node(address string) Node
	// ForwardToNode is Node, with calls that pass through the node at forwarder.
	ForwardToNode(forwarder, address string) Node
	// DialAppends opens a writer's stream to a replica. It closes when ctx ends.
	DialAppends(ctx context.Context, address string) (transport.Stream, error)
	// DialLoop opens a stream to the node at address, through the node at forwarder. It closes when ctx ends.
	DialLoop(ctx context.Context, forwarder, address string) (transport.Stream, error)
	// HoldPresence is presence.Hold.
	HoldPresence(ctx context.Context, address string, journal cluster.JournalID) error
}

// EventLoop is implemented by a Network whose timers are cheaper than those of the scheduler. No callback may block.
type EventLoop interface {
	// AfterFunc is transport.AfterFuncOnLoop.
	AfterFunc(ctx context.Context, delay time.Duration, callback func()) task.Timer
	// HoldWrites is transport.HoldInput.
	HoldWrites(duration time.Duration, release func())
}

// ConnectionPool is implemented by a Network in which each running RPC has its own connection.
type ConnectionPool interface {
	// OpenConnections is transport.OpenConnections.
	OpenConnections(ctx context.Context, connectionCount int, call func(context.Context))
}

// Replica has the RPCs of a journal replica. proto/ documents them.
type Replica interface {
	Seal(context.Context, *pb.SealRequest) (*pb.SealResponse, error)
	StoreTail(context.Context, *pb.StoreTailRequest) (*pb.StoreTailResponse, error)
	Attest(context.Context, *pb.AttestRequest) (*pb.AttestResponse, error)
	GetReplicaStatus(context.Context, *pb.GetReplicaStatusRequest) (*pb.ReplicaStatus, error)
	InspectDisk(context.Context, *pb.InspectDiskRequest) (*pb.DiskInventory, error)
	ReadSlice(context.Context, *pb.ReadSliceRequest, func(*pb.ReadSliceResponse) error) error
	Fetch(context.Context, *pb.FetchRequest, func(*pb.ReplicationEntry) error) error
	WatchWriters(context.Context, *pb.WatchWritersRequest, func(*pb.WatchWritersResponse) error) error
}

// Node has the RPCs that servers call on a node. proto/ documents them.
type Node interface {
	pbconnect.NodeServiceHandler
	pbconnect.StorageServiceHandler
}
