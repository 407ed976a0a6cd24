//go:build e2e

package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/series"
)

func TestMigration(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		released release
		// paused, unless empty, is a server that misses the stop of all servers.
		paused string
	}{
		"FirstRelease": {firstRelease, ""}, "SecondRelease": {secondRelease, ""}, "ThirdRelease": {thirdRelease, ""},
		"PausedNode": {firstRelease, node0}, "PausedReplica": {thirdRelease, replica0},
	} {
		t.Run(name, func(t *testing.T) { testMigration(t, test.released, test.paused) })
	}
}

func testMigration(t *testing.T, released release, paused string) {
	u := startReleasedCluster(t, released, noFlushes)
	others := slices.DeleteFunc(u.cluster.ListNames(), func(name string) bool { return name == paused })
	if paused != "" {
		u.pause(paused)
	}
	u.kill(others...)
	for _, name := range others {
		u.startWith(u.newBinary, name)
	}
	u.waitForState(func(state *cluster.State) bool { return state.FormatVersion == cluster.OldestServedFormatVersion })
	if paused != "" {
		u.resume(paused)
		u.waitUntilExited(paused)
		u.startWith(u.newBinary, paused)
	}
	u.runWithTimeout(u.cluster.WaitUntilReady)
	u.waitForVersions(cluster.OldestServedFormatVersion)
	u.startLoad()
	u.finish()
	u.requireOldClientWaits()
}

// requireOldClientWaits requires that the released client keeps its refused write, and that the cluster has all earlier ones.
func (u *upgradeScenario) requireOldClientWaits() {
	u.t.Helper()
	points, err := u.connection.Raw(u.t.Context(), series.IDFromName(releasedPrefix+"/0"), series.AllTime)
	u.require(err)
	roundCount := u.oldClient.countRounds()
	require.Contains(u.t, []int{roundCount, roundCount + 1}, len(points.Times), "the last write can lack its acknowledgement")
	refused := u.startReleasedClient(u.oldClient.command.Path, "refused", 2*time.Second)
	refused.waitForOutput(series.ErrOutdatedClient.Message+" (retryable=true)", 1)
	require.Error(u.t, refused.command.Wait())
	require.True(u.t, slices.ContainsFunc(u.cluster.ListNames(), func(name string) bool { return u.hasLogged(name, `upgrade it","client":"127.0.0.1`) }))
	require.Equal(u.t, roundCount, u.oldClient.countRounds())
	u.require(u.oldClient.command.Process.Kill())
	require.ErrorContains(u.t, u.oldClient.command.Wait(), "killed", "the client has given up")
}

func TestMigrationWaitsWhileAnOlderReleaseRuns(t *testing.T) {
	u := startReleasedCluster(t, thirdRelease, frequentFlushes)
	for _, name := range []string{replica0, node0} {
		u.require(u.cluster.Terminate(name))
		u.startWith(u.newBinary, name)
		u.requireServerRefuses(name, "waiting to migrate")
		u.oldClient.waitForRound()
		u.require(u.cluster.Terminate(name))
		u.startWith(u.oldBinary, name)
		u.runWithTimeout(u.cluster.WaitUntilReady)
	}
	u.requireFormatVersion(thirdRelease.formatVersion)
	runTool(t, ".", u.oldBinary, "snapshot", "create", "before", "--url", u.cluster.URL())
	_, _, err := u.connection.SearchDeletedStreams(t.Context(), "before", "", series.StreamFilter{}, 0)
	require.ErrorContains(t, err, "needs servers of release 0.4.0")
	u.oldClient.finish()
}

// The path without an outage leads through the latest release, which needs no finalization.
func TestRollingUpgradeOfAClusterThatWasNeverFinalized(t *testing.T) {
	u := startReleasedCluster(t, secondRelease, frequentFlushes)
	latest := buildRelease(t, fourthRelease)
	u.oldClient.finish()
	u.kill(u.cluster.ListNames()...)
	for _, name := range u.cluster.ListNames() {
		u.startWith(latest.server, name)
	}
	u.runWithTimeout(u.cluster.WaitUntilReady)
	u.oldClient = u.startReleasedClient(latest.client, "latest", 0)
	u.oldClient.waitForRound()
	u.requireFormatVersion(secondRelease.formatVersion)

	u.require(u.cluster.Terminate(replica0))
	u.startWith(u.newBinary, replica0)
	u.waitForState(func(state *cluster.State) bool { return state.FormatVersion == cluster.OldestServedFormatVersion })
	u.startLoad()
	u.waitForServer(replica0)
	u.restartInTurn(u.newBinary, u.cluster.ListNames()...)
	u.waitForVersions(cluster.OldestServedFormatVersion)
	u.oldClient.finish()
	u.finish()
}

func TestCoordinatorOfAnOlderReleaseRemovesNoMember(t *testing.T) {
	u := startReleasedCluster(t, thirdRelease, frequentFlushes)
	u.kill(u.cluster.ListNames()...)
	for _, name := range u.cluster.ListNames() {
		u.startWith(u.newBinary, name)
	}
	u.runWithTimeout(u.cluster.WaitUntilReady)
	etcd := u.cluster.DialEtcd()
	defer etcd.Close()
	listMemberIDs := func() (ids []uint64) {
		listing, err := etcd.MemberList(u.t.Context())
		u.require(err)
		for _, member := range listing.Members {
			ids = append(ids, member.ID)
		}
		return ids
	}
	expected, name := listMemberIDs(), listServersAt(0)[0]
	u.require(u.cluster.Terminate(name))
	u.startWith(u.oldBinary, name)
	u.requireServerRefuses(name, "cannot join this config store")
	require.ElementsMatch(t, expected, listMemberIDs())
}
