//go:build e2e

package faulttest

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

func TestFirstOwnStatusStreamAfterAnUpgrade(t *testing.T) {
	u := startNameUpgrade(t, "old::a")
	u.continueFormerStreams(0)
	u.requireReply(0, "POST", "/v1/write", `{"streams":[{"name":"pmu/V","times":[1,2],"values":[100,0]}]}`, http.StatusOK, "")
	u.upgradeServers(localcluster.NodeName(0))
	u.finalize()
	u.waitForListing()
	require.False(t, u.cluster.ConnectClient(t.Context()).MayHaveOwnStatusStreams())

	statusWrite := fmt.Sprintf(`{"streams":[{"name":"pmu/status","id":%q,"times":[1,2],"values":[0,32768]}]}`, uuid.New())
	u.requireReply(0, "POST", "/v1/write", statusWrite, http.StatusOK, "")
	require.Eventually(t, func() bool {
		const message = "so queries of streams without a status stream search all ranges"
		return u.cluster.CountLogEntries(localcluster.NodeName(0), message)+u.cluster.CountLogEntries(localcluster.NodeName(1), message) > 0
	}, recoveryTimeout, 20*time.Millisecond)
	checkQueries := func() {
		for node := range 2 {
			u.requireReply(node, "GET", `/v1/raw?quantity=%22pmu/V%22`, "", http.StatusOK, `"values":[100]`)
		}
		u.continueFormerStreams(0)
	}
	checkQueries()
	require.NoError(t, u.cluster.WipeAndRestoreConfigStore(t.Context()))
	checkQueries()
	require.True(t, u.cluster.ConnectClient(t.Context()).MayHaveOwnStatusStreams())
}
