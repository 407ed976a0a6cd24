package etcdmember

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// fakeMembershipServer is an etcd server with a constant membership and no keys.
type fakeMembershipServer struct {
	etcdserverpb.UnimplementedClusterServer
	etcdserverpb.UnimplementedKVServer
	etcdserverpb.UnimplementedMaintenanceServer
	ownID      uint64
	members    []*etcdserverpb.Member
	removedIDs chan uint64
}

func (*fakeMembershipServer) Range(context.Context, *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	return &etcdserverpb.RangeResponse{}, nil
}

func (*fakeMembershipServer) Put(context.Context, *etcdserverpb.PutRequest) (*etcdserverpb.PutResponse, error) {
	return &etcdserverpb.PutResponse{}, nil
}

func (f *fakeMembershipServer) MemberList(context.Context, *etcdserverpb.MemberListRequest) (*etcdserverpb.MemberListResponse, error) {
	return &etcdserverpb.MemberListResponse{Header: &etcdserverpb.ResponseHeader{}, Members: f.members}, nil
}

func (f *fakeMembershipServer) MemberRemove(_ context.Context, request *etcdserverpb.MemberRemoveRequest) (*etcdserverpb.MemberRemoveResponse, error) {
	f.removedIDs <- request.ID
	return &etcdserverpb.MemberRemoveResponse{}, nil
}

func (*fakeMembershipServer) MemberAdd(context.Context, *etcdserverpb.MemberAddRequest) (*etcdserverpb.MemberAddResponse, error) {
	return &etcdserverpb.MemberAddResponse{Member: &etcdserverpb.Member{}}, nil
}

func (f *fakeMembershipServer) Status(context.Context, *etcdserverpb.StatusRequest) (*etcdserverpb.StatusResponse, error) {
	return &etcdserverpb.StatusResponse{Header: &etcdserverpb.ResponseHeader{MemberId: f.ownID}}, nil
}

// startServing returns the client URL.
func (f *fakeMembershipServer) startServing(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	etcdserverpb.RegisterClusterServer(server, f)
	etcdserverpb.RegisterKVServer(server, f)
	etcdserverpb.RegisterMaintenanceServer(server, f)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return "http://" + listener.Addr().String()
}

// joinAfterSwap returns the members that the join of c removes, after b and c have swapped their addresses.
func joinAfterSwap(t *testing.T) (removedNames []string, _ error) {
	fake := &fakeMembershipServer{removedIDs: make(chan uint64, 3), members: []*etcdserverpb.Member{
		{ID: 1, Name: "a", PeerURLs: []string{toPeerURL("a:1")}},
		{ID: 2, Name: "b", PeerURLs: []string{toPeerURL("b:1")}},
		{ID: 3, Name: "c", PeerURLs: []string{toPeerURL("c:1")}},
	}}
	s := &starter{Config: Config{Name: "c", Peers: map[string]string{"a": "a:1", "b": "c:1", "c": "b:1"}}}
	voter := memberRecord{Name: "a", ClientURLs: []string{fake.startServing(t)}}
	peers := map[string]*peerState{"a": {IsVoter: true, Members: []memberRecord{voter}}}
	_, err := s.addLearner(t.Context(), peers, diskState{}, func() error { return nil })
	for len(fake.removedIDs) > 0 {
		removedNames = append(removedNames, fake.members[<-fake.removedIDs-1].Name)
	}
	return removedNames, err
}

func TestJoinAfterAnAddressSwapRemovesTheResumedVoterLast(t *testing.T) {
	t.Parallel()
	removedNames, err := joinAfterSwap(t)
	for deadline := time.Now().Add(time.Minute); errors.Is(err, context.DeadlineExceeded) && time.Now().Before(deadline); {
		removedNames, err = joinAfterSwap(t) // A busy host can exceed requestTimeout.
	}
	require.NoError(t, err)
	require.Equal(t, []string{"c", "b"}, removedNames)
}
