//go:build e2e

package faulttest

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

// Release 0.5.0 lists the names after their streams were deleted. One of them then gets a new stream with a placement key.
func TestStreamsThatWereDeletedBeforeTheListing(t *testing.T) {
	u := startNameUpgrade(t)
	u.requireReply(0, "POST", "/v1/write", `{"streams":[{"name":"gone::V","times":[1,2],"values":[7,0]},`+
		`{"name":"gone::status","times":[1,2],"values":[0,32768]},{"name":"reused::V","times":[1],"values":[8]}]}`, http.StatusOK, "")
	u.requireReply(0, "POST", "/v1/snapshots", `{"name":"whole"}`, http.StatusOK, "")
	u.requireReply(0, "POST", "/v1/snapshots", `{"name":"partial","prefix":"gone::"}`, http.StatusOK, "")
	u.requireReply(0, "DELETE", "/v1/streams?stream=gone::V&stream=gone::status&stream=reused::V", "", http.StatusOK, "")
	servers := u.cluster.ListNames(localcluster.RoleCoordinator, localcluster.RoleJournal, localcluster.RoleNode)
	fifth := buildRelease(t, fifthRelease).server
	require.NoError(t, renameio.Symlink(fifth, u.binaryLink))
	u.restartServers(servers...)
	runTool(t, ".", fifth, "finalize", "--wait=1m", "--etcd", strings.Join(u.cluster.EtcdEndpoints(), ","))
	u.waitForListing()
	u.requireReply(0, "POST", "/v1/write", formatWrite("reused::V", 5), http.StatusOK, "")

	checkSnapshots := func() {
		for _, snapshot := range []string{"whole", "partial"} {
			u.requireReply(1, "GET", "/v1/windows?width=10&stream=gone::V&snapshot="+snapshot, "", http.StatusOK, `"count":[1],"min":[7]`)
		}
		u.requireReply(1, "GET", "/v1/raw?stream=reused::V&snapshot=whole", "", http.StatusOK, `"values":[8]`)
		u.requireReply(1, "GET", "/v1/changes?stream=gone::V&since=whole", "", http.StatusOK, `"name":"gone::V"`)
	}
	u.upgradeServers(servers...)
	checkSnapshots()
	const undoPath = "/v1/deletions/undo?stream=gone::V&stream=gone::status"
	u.requireReply(0, "POST", undoPath, "", http.StatusBadRequest, "after phasordb finalize")
	_, err := u.cluster.RunConfigStoreCommand(t.Context(), "finalize", "--wait=1m")
	require.NoError(t, err)
	for node := range 2 {
		require.Eventually(t, func() bool {
			_, reply := u.send(node, "GET", "/v1/deletions?prefix=gone::V", "")
			return strings.Contains(reply, `"name":"gone::V"`)
		}, recoveryTimeout, 20*time.Millisecond)
	}
	checkSnapshots()
	u.requireReply(0, "POST", undoPath, "", http.StatusOK, "")
	u.requireReply(1, "POST", "/v1/write", formatWrite("gone::V", 3), http.StatusOK, "")
	u.requireReply(1, "GET", "/v1/windows?width=10&stream=gone::V", "", http.StatusOK, `"count":[2],"min":[1]`)
	u.requireReply(1, "GET", "/v1/raw?stream=reused::V", "", http.StatusOK, `"times":[5]`)
}
