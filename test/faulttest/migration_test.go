//go:build e2e

package faulttest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

func (u *upgradeScenario) requireFormatVersion(expected cluster.FormatVersion) {
	u.t.Helper()
	state, err := u.config.ReadState(u.t.Context())
	u.require(err)
	require.Equal(u.t, expected, state.FormatVersion)
}

// The path without an outage leads through the latest release, which needs no finalization.
func TestMigrationWaitsWhileTheFirstReleaseRuns(t *testing.T) {
	u := startUpgradeScenario(t, firstRelease, frequentFlushes)
	for _, name := range listServersAt(0) {
		u.require(u.cluster.Terminate(name))
		u.startWith(u.newBinary, name)
		u.requireServerRefuses(name, "waiting to migrate")
		u.waitForService()
		u.restartInTurn(u.oldBinary, name)
	}
	u.restartInTurn(buildRelease(t, secondRelease).server, u.cluster.ListNames()...)
	u.requireFormatVersion(cluster.FormatVersion1)

	u.restartInTurn(u.newBinary, replica0)
	u.requireFormatVersion(cluster.FormatVersion2)
	u.restartInTurn(u.newBinary, u.cluster.ListNames()...)
	u.waitForVersions(cluster.FormatVersion2)
	u.oldClient.finish()
	u.finish()
}

func TestMigrationLosesNothingIfAServerOfTheFirstReleaseResumes(t *testing.T) {
	t.Parallel()
	for _, paused := range []string{node0, replica0} {
		t.Run(paused, func(t *testing.T) { testMigrationWithPausedServer(t, paused) })
	}
}

func testMigrationWithPausedServer(t *testing.T, paused string) {
	u := startUpgradeScenario(t, firstRelease, noFlushes)
	others := slices.DeleteFunc(u.cluster.ListNames(), func(name string) bool { return name == paused })
	u.pause(paused)
	u.kill(others...)
	for _, name := range others {
		u.startWith(u.newBinary, name)
	}
	u.waitForState(func(state *cluster.State) bool { return state.FormatVersion == cluster.FormatVersion2 })
	if paused == node0 { // A paused replica blocks every seal, because the restarted ones abstain.
		u.waitForService()
	}

	u.resume(paused)
	u.waitUntilExited(paused)
	u.startWith(u.newBinary, paused)
	u.waitForServer(paused)
	u.waitForVersions(cluster.FormatVersion2)
	u.oldClient.finish()
	u.finish()
}
