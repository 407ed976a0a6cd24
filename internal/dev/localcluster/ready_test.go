package localcluster

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/test/clustertest/testport"
)

func TestRestoreIsNotReadyFromTheExitOfANodeUntilItListens(t *testing.T) {
	t.Parallel()
	node := &supervisor{description: Process{Name: "node-0", Role: RoleNode, HTTPURL: "http://" + testport.ReserveAddress(t)}}
	c := &Cluster{ProcessSet: ProcessSet{supervisors: []*supervisor{node}}}
	dialer := transport.NewDialer(nil, "")
	defer dialer.Close()
	checkReady := func() error { return c.checkReady(t.Context(), dialer, new(cluster.State)) }
	require.NoError(t, checkReady(), "a node without ranges may be down outside a restore")

	c.isRestoring.Store(true)
	require.ErrorContains(t, checkReady(), "node-0 exited")
	node.current = &incarnation{process: &os.Process{Pid: os.Getpid()}}
	require.ErrorContains(t, checkReady(), "get status of node-0")
	node.current, node.held = nil, true
	require.NoError(t, checkReady(), "a node that Kill ended does not restart")
}
