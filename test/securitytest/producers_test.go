//go:build e2e

package securitytest

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

// testProducerReports checks that a token without the scope write has no influence on the standby site.
func (c *securedCluster) testProducerReports(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("nodes measure round trips only on Linux")
	}
	address := c.Processes(localcluster.RoleNode)[0].Address()
	for index, scope := range []string{"read", "write"} {
		dialer := transport.NewDialer(c.Credentials().Identity.NewAnonymousConfig(), c.runTokenCommand(t, "create", "reporter-"+scope, "--scope", scope))
		defer dialer.Close()
		request := &pb.WatchRoutesRequest{Producer: &pb.ProducerReport{Id: uint64(index), BytesPerSecond: 1000 >> index}}
		watchRoutes := transport.NewClient(dialer, address, pbconnect.NewRoutingServiceClient).WatchRoutes
		require.NoError(t, transport.ReceiveStream(t.Context(), waitTimeout, watchRoutes, request, func(*pb.RouteUpdate) error { return transport.ErrStopStream }))
	}
	dialer := transport.NewDialer(c.Credentials().Identity.NewMutualConfig(), "")
	defer dialer.Close()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		status, err := transport.NewClient(dialer, address, pbconnect.NewNodeServiceClient).GetNodeStatus(t.Context(), new(pb.GetNodeStatusRequest))
		require.NoError(collect, err)
		require.EqualValues(collect, 500, status.ProducerDistance.GetBytesPerSecond())
	}, waitTimeout, pollInterval)
}
