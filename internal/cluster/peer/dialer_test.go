package peer

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

func TestReadsOfMarksShareAConnectionThatNoReplayUses(t *testing.T) {
	clientAddresses := make(chan string, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		clientAddresses <- request.RemoteAddr
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	dialer := transport.NewDialer(nil, "")
	defer dialer.Close()
	findClientAddress := func(filter *pb.SliceFilter) string {
		replica := NewNetwork(dialer).Replica(server.Listener.Addr().String())
		err := replica.ReadSlice(t.Context(), &pb.ReadSliceRequest{Filter: filter}, func(*pb.ReadSliceResponse) error { return nil })
		require.Len(t, clientAddresses, 1, "err=%v", err)
		return <-clientAddresses
	}
	marks := &pb.SliceFilter{SelectsMarks: true}
	expected := findClientAddress(marks)
	require.NotEqual(t, expected, findClientAddress(nil))
	require.Equal(t, expected, findClientAddress(marks))
}

func TestClientsOfAnAddressAreBuiltOnce(t *testing.T) {
	dialer := transport.NewDialer(nil, "")
	defer dialer.Close()
	network := NewNetwork(dialer)
	require.True(t, network.Replica("first:1") == network.Replica("first:1") && network.Node("first:1") == network.Node("first:1"))
	require.False(t, network.Replica("first:1") == network.Replica("second:1") || network.Node("first:1") == network.Node("second:1"))
}
