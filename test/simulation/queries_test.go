package simulation

import (
	"context"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/query/source"
	nodequery "github.com/phasordb/phasordb/internal/server/node/query"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/test/simulation/network"
)

func (s *nodeService) newPeers(ownAddress string) *nodequery.Peers {
	return &nodequery.Peers{
		Scheduler: s.endpoint.Process.GetScheduler(), ConfigStore: s.configStore, Address: ownAddress,
		Connect: func(address string) source.Owner { return simulatedOwner{s.endpoint, address} },
	}
}

// openQueries returns the query service of a node, its peers, and the context in which those run on the simulated processors.
func (s *nodeService) openQueries(ctx context.Context) (context.Context, source.Owner, *nodequery.Peers) {
	peers := s.newPeers(s.address)
	service := nodequery.NewService(s.Node, s.GetSnapshotService(), s.GetTreeStore().(*tree.Store), peers)
	return admission.WithController(security.WithCaller(ctx, security.Caller{}), admission.NewController(peers.Scheduler, 4)), service, peers
}

type simulatedOwner struct {
	from    *network.Endpoint
	address string
}

func (o simulatedOwner) Query(ctx context.Context, request *pb.QueryRequest) (*pb.QueryResponse, error) {
	return network.Call(ctx, o.from, o.address, func(s *nodeService, ctx context.Context, request *pb.QueryRequest) (*pb.QueryResponse, error) {
		ctx, service, _ := s.openQueries(ctx)
		return service.Query(ctx, request)
	}, request)
}

func (o simulatedOwner) ListStreams(ctx context.Context, request *pb.ListStreamsRequest) (*pb.ListStreamsResponse, error) {
	return network.Call(ctx, o.from, o.address, func(s *nodeService, ctx context.Context, request *pb.ListStreamsRequest) (*pb.ListStreamsResponse, error) {
		ctx, service, _ := s.openQueries(ctx)
		return service.ListStreams(ctx, request)
	}, request)
}
