package network

import (
	"context"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

// appendServer is the part of a replica that is no RPC.
type appendServer interface {
	ServeAppends(transport.Stream)
	OpenPresence(cluster.JournalID) (onClose func())
}

// loopForwarder connects a stream to the loop handler of the node at address.
type loopForwarder interface {
	ForwardLoop(source transport.Stream, address string)
}

// callForwarder has the endpoint from which a node forwards calls.
type callForwarder interface {
	GetEndpoint() *Endpoint
}

// Replica implements peer.Network.
func (e *Endpoint) Replica(address string) peer.Replica {
	return remoteServer{from: e, address: address}
}

// Node implements peer.Network.
func (e *Endpoint) Node(address string) peer.Node { return remoteServer{from: e, address: address} }

// ForwardToNode implements peer.Network.
func (e *Endpoint) ForwardToNode(forwarder, address string) peer.Node {
	return remoteServer{from: e, address: address, forwarder: forwarder}
}

// DialAppends implements peer.Network. The result is a *Stream.
func (e *Endpoint) DialAppends(ctx context.Context, address string) (transport.Stream, error) {
	stream, err := DialStream(ctx, e, address, appendServer.ServeAppends)
	if err != nil {
		return nil, err
	}
	return stream, nil
}

// DialLoop implements peer.Network.
func (e *Endpoint) DialLoop(ctx context.Context, forwarder, address string) (transport.Stream, error) {
	stream, err := DialStream(ctx, e, forwarder, func(server loopForwarder, source transport.Stream) { server.ForwardLoop(source, address) })
	if err != nil {
		return nil, err
	}
	return stream, nil
}

// HoldPresence implements peer.Network.
func (e *Endpoint) HoldPresence(ctx context.Context, address string, journal cluster.JournalID) error {
	client := e.connect(address, 0, func(ctx context.Context, listener any, accepted *socket) {
		if server, isServed := listener.(appendServer); isServed {
			onClose := server.OpenPresence(journal)
			accepted.waitUntilReadable(ctx)
			onClose()
		}
	})
	client.closesEarly = true
	defer client.close()
	_, err := client.receive(ctx)
	return err
}

// remoteServer implements peer.Replica and peer.Node.
type remoteServer struct {
	from    *Endpoint
	address string
	// forwarder is empty for direct calls.
	forwarder string
}

func callNode[Request, Response any](ctx context.Context, r remoteServer,
	method func(peer.Node, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	if r.forwarder == "" {
		return Call(ctx, r.from, r.address, method, request)
	}
	return Call(ctx, r.from, r.forwarder, func(forwarder callForwarder, ctx context.Context, request *Request) (*Response, error) {
		return Call(ctx, forwarder.GetEndpoint(), r.address, method, request)
	}, request)
}

func (r remoteServer) Seal(ctx context.Context, request *pb.SealRequest) (*pb.SealResponse, error) {
	return Call(ctx, r.from, r.address, peer.Replica.Seal, request)
}

func (r remoteServer) StoreTail(ctx context.Context, request *pb.StoreTailRequest) (*pb.StoreTailResponse, error) {
	return Call(ctx, r.from, r.address, peer.Replica.StoreTail, request)
}

func (r remoteServer) Attest(ctx context.Context, request *pb.AttestRequest) (*pb.AttestResponse, error) {
	return Call(ctx, r.from, r.address, peer.Replica.Attest, request)
}

func (r remoteServer) GetReplicaStatus(
	ctx context.Context, request *pb.GetReplicaStatusRequest,
) (*pb.ReplicaStatus, error) {
	return Call(ctx, r.from, r.address, peer.Replica.GetReplicaStatus, request)
}

func (r remoteServer) InspectDisk(ctx context.Context, request *pb.InspectDiskRequest) (*pb.DiskInventory, error) {
	return Call(ctx, r.from, r.address, peer.Replica.InspectDisk, request)
}

func (r remoteServer) ReadSlice(
	ctx context.Context, request *pb.ReadSliceRequest, consume func(*pb.ReadSliceResponse) error,
) error {
	return CallStream(ctx, r.from, r.address, peer.Replica.ReadSlice, request, consume)
}

func (r remoteServer) Fetch(ctx context.Context, request *pb.FetchRequest, consume func(*pb.ReplicationEntry) error) error {
	return CallStream(ctx, r.from, r.address, peer.Replica.Fetch, request, consume)
}

func (r remoteServer) WatchWriters(
	ctx context.Context, request *pb.WatchWritersRequest, consume func(*pb.WatchWritersResponse) error,
) error {
	return CallStream(ctx, r.from, r.address, peer.Replica.WatchWriters, request, consume)
}

func (r remoteServer) GetNodeStatus(ctx context.Context, request *pb.GetNodeStatusRequest) (*pb.NodeStatus, error) {
	return callNode(ctx, r, peer.Node.GetNodeStatus, request)
}

func (r remoteServer) Flush(ctx context.Context, request *pb.FlushRequest) (*pb.FlushResponse, error) {
	return callNode(ctx, r, peer.Node.Flush, request)
}

func (r remoteServer) HandOff(ctx context.Context, request *pb.HandOffRequest) (*pb.HandOffResponse, error) {
	return callNode(ctx, r, peer.Node.HandOff, request)
}

func (r remoteServer) ChangeGroup(ctx context.Context, request *pb.ChangeGroupRequest) (*pb.ChangeGroupResponse, error) {
	return callNode(ctx, r, peer.Node.ChangeGroup, request)
}

func (r remoteServer) ListFormerNames(ctx context.Context, request *pb.ListFormerNamesRequest) (*pb.ListFormerNamesResponse, error) {
	return callNode(ctx, r, peer.Node.ListFormerNames, request)
}

func (r remoteServer) GetPins(ctx context.Context, request *pb.GetPinsRequest) (*pb.GetPinsResponse, error) {
	return callNode(ctx, r, peer.Node.GetPins, request)
}

func (r remoteServer) Relocate(ctx context.Context, request *pb.RelocateRequest) (*pb.RelocateResponse, error) {
	return callNode(ctx, r, peer.Node.Relocate, request)
}

func (r remoteServer) VerifyRange(ctx context.Context, request *pb.VerifyRangeRequest) (*pb.VerifyRangeResponse, error) {
	return callNode(ctx, r, peer.Node.VerifyRange, request)
}

func (r remoteServer) DropDamage(ctx context.Context, request *pb.DropDamageRequest) (*pb.DropDamageResponse, error) {
	return callNode(ctx, r, peer.Node.DropDamage, request)
}

func (r remoteServer) MeasureStore(
	ctx context.Context, request *pb.MeasureStoreRequest,
) (*pb.MeasureStoreResponse, error) {
	return callNode(ctx, r, peer.Node.MeasureStore, request)
}

func (r remoteServer) CheckStore(ctx context.Context, request *pb.CheckStoreRequest) (*pb.CheckStoreResponse, error) {
	return callNode(ctx, r, peer.Node.CheckStore, request)
}

func (r remoteServer) CompareRoots(ctx context.Context, request *pb.CompareRootsRequest) (*pb.CompareRootsResponse, error) {
	return callNode(ctx, r, peer.Node.CompareRoots, request)
}

func (r remoteServer) CopyObject(ctx context.Context, request *pb.CopyObjectRequest) (*pb.CopyObjectResponse, error) {
	return callNode(ctx, r, peer.Node.CopyObject, request)
}

func (r remoteServer) FindProbe(ctx context.Context, request *pb.FindProbeRequest) (*pb.FindProbeResponse, error) {
	return callNode(ctx, r, peer.Node.FindProbe, request)
}

func (r remoteServer) SetRetention(
	ctx context.Context, request *pb.SetRetentionRequest,
) (*pb.SetRetentionResponse, error) {
	return callNode(ctx, r, peer.Node.SetRetention, request)
}

func (r remoteServer) ChangeRetentionRule(ctx context.Context, request *pb.ChangeRetentionRuleRequest) (*pb.ChangeRetentionRuleResponse, error) {
	return callNode(ctx, r, peer.Node.ChangeRetentionRule, request)
}

func (r remoteServer) PreviewRetention(ctx context.Context, request *pb.PreviewRetentionRequest) (*pb.PreviewRetentionResponse, error) {
	return callNode(ctx, r, peer.Node.PreviewRetention, request)
}

func (r remoteServer) CaptureRanges(
	ctx context.Context, request *pb.CaptureRangesRequest,
) (*pb.CaptureRangesResponse, error) {
	return callNode(ctx, r, peer.Node.CaptureRanges, request)
}

func (r remoteServer) UndoDeletions(
	ctx context.Context, request *pb.UndoDeletionsRequest,
) (*pb.UndoDeletionsResponse, error) {
	return callNode(ctx, r, peer.Node.UndoDeletions, request)
}

func (r remoteServer) UndoOwnDeletions(
	ctx context.Context, request *pb.UndoDeletionsRequest,
) (*pb.UndoDeletionsResponse, error) {
	return callNode(ctx, r, peer.Node.UndoOwnDeletions, request)
}

func (r remoteServer) SetUndoPeriod(
	ctx context.Context, request *pb.SetUndoPeriodRequest,
) (*pb.SetUndoPeriodResponse, error) {
	return callNode(ctx, r, peer.Node.SetUndoPeriod, request)
}

func (r remoteServer) PreferRun(ctx context.Context, request *pb.PreferRunRequest) (*pb.PreferRunResponse, error) {
	return callNode(ctx, r, peer.Node.PreferRun, request)
}

func (r remoteServer) PreferOwnRun(ctx context.Context, request *pb.PreferRunRequest) (*pb.PreferRunResponse, error) {
	return callNode(ctx, r, peer.Node.PreferOwnRun, request)
}

func (r remoteServer) BackUpData(ctx context.Context, request *pb.BackUpDataRequest) (*pb.BackUpDataResponse, error) {
	return callNode(ctx, r, peer.Node.BackUpData, request)
}

func (r remoteServer) CopyRanges(ctx context.Context, request *pb.CopyRangesRequest) (*pb.CopyRangesResponse, error) {
	return callNode(ctx, r, peer.Node.CopyRanges, request)
}
