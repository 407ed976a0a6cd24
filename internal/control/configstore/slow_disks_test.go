package configstore_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/test/simulation/memetcd"
	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

// A read waits for several syncs, so it takes that long if those of all coordinators take 2.5 s.
func TestReadThatNeedsSixSecondsCompletes(t *testing.T) {
	loop := virtual.NewLoop(1)
	simulated := network.New(loop, func() time.Duration { return 3 * time.Second })
	memberHost, process := simulated.AddHost(), loop.NewProcess("client")
	memberHost.AddAddress("etcd")
	members := memetcd.NewCluster(loop, []string{"etcd"})
	members.StartMember(0, memberHost.NewEndpoint(loop.NewProcess("member")))
	connect := members.NewConnector(simulated.AddHost().NewEndpoint(process))
	var openError, readError error
	process.Go(func() {
		defer loop.Stop()
		var store *configstore.Store
		if store, openError = configstore.Open(process.GetScheduler(), connect); openError == nil {
			ctx, cancel := process.GetScheduler().WithTimeout(context.Background(), time.Minute)
			defer cancel()
			readError = store.WaitForQuorum(ctx)
		}
	})
	require.NoError(t, loop.Run())
	require.NoError(t, openError)
	require.NoError(t, readError)
}
