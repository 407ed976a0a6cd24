//go:build e2e

package faulttest

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

// upgradeScenario is a cluster that a release has created.
type upgradeScenario struct {
	*scenario
	oldBinary, newBinary string
	// binaryLink is the symbolic link through which every server starts.
	binaryLink string
	oldClient  *releasedClient
}

// startReleasedCluster starts the load of the released client. The servers get the variables of environment.
func startReleasedCluster(t *testing.T, released release, flushArgument string, environment ...string) *upgradeScenario {
	newBinary := clustertest.Binary(t)
	built := buildRelease(t, released)
	u := &upgradeScenario{oldBinary: built.server, newBinary: newBinary, binaryLink: filepath.Join(t.TempDir(), "phasordb")}
	require.NoError(t, renameio.Symlink(u.oldBinary, u.binaryLink))
	config := makeConfig(flushArgument)
	config.Binary, config.NodeCount, config.CommandPrefix = u.binaryLink, 3, append([]string{"env"}, environment...)
	config.OmitsLocations = released == firstRelease
	u.scenario = startCluster(t, config)
	u.cluster.Binary = newBinary // Commands must not follow binaryLink.
	u.oldClient = u.startReleasedClient(built.client, releasedPrefix, 0)
	u.oldClient.waitForRound()
	return u
}

// listServersAt returns the server of each role that has index.
func listServersAt(index int) []string {
	return []string{localcluster.CoordinatorName(index), localcluster.JournalName(0, index), localcluster.NodeName(index)}
}

// startWith starts a stopped server on its disk.
func (u *upgradeScenario) startWith(binary, name string) {
	u.t.Helper()
	u.require(renameio.Symlink(binary, u.binaryLink))
	u.restart(name)
}

// waitForServer returns when the cluster tolerates the loss of the next server, and serves both clients.
func (u *upgradeScenario) waitForServer(name string) {
	u.t.Helper()
	process := u.cluster.GetProcess(name)
	u.waitUntil(recoveryTimeout, func(ctx context.Context) error { return u.dialer.CheckHealth(ctx, process.Address()) })
	switch process.Role {
	case localcluster.RoleCoordinator:
		u.findLeader()
	case localcluster.RoleJournal:
		u.waitForCatchUp(name)
	case localcluster.RoleNode:
		u.getJournal(name)
	}
	u.waitForProgress()
	u.oldClient.waitForRound()
}

// restartInTurn is the runbook's rolling restart.
func (u *upgradeScenario) restartInTurn(binary string, names ...string) {
	u.t.Helper()
	for _, name := range names {
		u.require(u.cluster.Terminate(name))
		u.startWith(binary, name)
		u.waitForServer(name)
	}
}

// injectFaults crashes and then pauses each of the servers, which run binary.
func (u *upgradeScenario) injectFaults(binary string, names ...string) {
	u.t.Helper()
	for _, name := range names {
		u.interruptServer(name, u.kill)
		u.startWith(binary, name)
		u.waitForServer(name)
		u.interruptServer(name, u.pause)
		u.resume(name)
		u.waitForServer(name)
	}
}

// interruptServer returns when the cluster serves without the server.
func (u *upgradeScenario) interruptServer(name string, inject func(...string)) {
	u.t.Helper()
	if u.cluster.GetProcess(name).Role == localcluster.RoleNode {
		id := u.getJournal(name)
		inject(name)
		u.waitForTakeover(id)
	} else {
		inject(name)
	}
	u.waitForService()
}

func (u *upgradeScenario) runFinalize(arguments ...string) (string, error) {
	common := []string{"finalize", "--etcd", strings.Join(u.cluster.EtcdEndpoints(), ",")}
	return u.runCommand(slices.Concat(common, arguments)...)
}

// requireRefusal repeats the command until it names reason, because a probe can time out on a busy machine.
func (u *upgradeScenario) requireRefusal(reason string, arguments ...string) {
	u.t.Helper()
	u.waitUntil(recoveryTimeout, func(context.Context) error {
		output, err := u.runFinalize(append(arguments, "--wait=0s")...)
		require.Error(u.t, err, output)
		if strings.Contains(output, reason) {
			return nil
		}
		return err
	})
}

// waitForVersions requires that every node runs the new binary, because any of them may report the status.
func (u *upgradeScenario) waitForVersions(expected cluster.FormatVersion) {
	u.t.Helper()
	u.waitUntil(recoveryTimeout, func(ctx context.Context) error {
		status, err := u.connection.Status(ctx)
		if err != nil {
			return err
		}
		isPending := expected < cluster.NewestFormatVersion
		isOld := func(coordinator series.CoordinatorStatus) bool {
			return coordinator.Version == fourthRelease.commit || coordinator.Version == fifthRelease.commit
		}
		if !status.Healthy || status.FormatVersion != int(expected) || status.FinalizationPending != isPending ||
			len(status.Coordinators) != 3 || slices.ContainsFunc(status.Coordinators, isOld) {
			return fmt.Errorf("the status is %+v, expected upgraded, healthy servers and format version %d", status, expected)
		}
		return nil
	})
}

// requireServerRefuses waits until the server has logged message, and requires that it is not healthy.
func (u *upgradeScenario) requireServerRefuses(name, message string) {
	u.t.Helper()
	u.waitUntil(recoveryTimeout, func(context.Context) error {
		if !u.hasLogged(name, message) {
			return fmt.Errorf("%s has not logged %q", name, message)
		}
		return nil
	})
	require.Error(u.t, u.dialer.CheckHealth(u.t.Context(), u.cluster.GetProcess(name).Address()), name)
}

func (u *upgradeScenario) waitUntilExited(name string) {
	u.t.Helper()
	u.waitUntil(recoveryTimeout, func(context.Context) error {
		if pid := u.cluster.GetProcess(name).PID; pid != 0 {
			return fmt.Errorf("%s still runs with pid=%d", name, pid)
		}
		return nil
	})
}

func (u *upgradeScenario) restoreConfigStore() {
	u.t.Helper()
	u.runWithTimeout(u.cluster.WipeAndRestoreConfigStore)
	u.loadConfigStore()
	u.waitForService()
}

// requireFormatVersion reads the config store, and not a mirror.
func (u *upgradeScenario) requireFormatVersion(expected cluster.FormatVersion) {
	u.t.Helper()
	state, err := u.config.ReadState(u.t.Context())
	u.require(err)
	require.Equal(u.t, expected, state.FormatVersion)
}

func (u *upgradeScenario) requireFinalizeOutput(expected string, arguments ...string) {
	u.t.Helper()
	output, err := u.runFinalize(arguments...)
	u.require(err)
	require.Contains(u.t, output, expected)
}

// runOnServedReleases calls test for each release whose servers can run beside the current ones.
func runOnServedReleases(t *testing.T, test func(*testing.T, release)) {
	t.Parallel()
	for _, released := range []release{fourthRelease, fifthRelease} {
		t.Run(released.commit, func(t *testing.T) { test(t, released) })
	}
}

func TestRollingUpgradeRollbackAndFinalizationLoseNothing(t *testing.T) {
	runOnServedReleases(t, upgradeRollBackAndFinalize)
}

func upgradeRollBackAndFinalize(t *testing.T, released release) {
	const finalizationDelay = time.Second
	u := startReleasedCluster(t, released, frequentFlushes, fmt.Sprint("PHASORDB_FINALIZATION_DELAY=", finalizationDelay))
	u.usesHistory = true
	u.startLoad()
	u.requireFinalizeOutput("is on hold", "--hold")
	first, second, third := listServersAt(0), listServersAt(1), listServersAt(2)
	u.restartInTurn(u.newBinary, first...)
	u.injectFaults(u.newBinary, first...)
	u.injectFaults(u.oldBinary, second...)
	u.restartInTurn(u.newBinary, slices.Concat(second, third)...)
	u.waitForVersions(released.formatVersion)
	time.Sleep(3 * finalizationDelay)
	u.requireFormatVersion(released.formatVersion)

	u.restartInTurn(u.oldBinary, u.cluster.ListNames()...)
	u.waitForService()
	u.requireFinalizeOutput("by itself", "--resume")

	u.restartInTurn(u.newBinary, slices.Concat(third, second)...)
	coordinatorAddress := u.cluster.GetProcess(first[0]).Address()
	for _, address := range []string{coordinatorAddress, u.cluster.GetProcess(replica0).Address(), u.cluster.GetProcess(node0).Address()} {
		u.requireRefusal(address+" runs the version "+released.commit, "--ignore-unreachable")
	}
	u.restartInTurn(u.newBinary, first[:2]...)
	time.Sleep(3 * finalizationDelay)
	u.requireFormatVersion(released.formatVersion)

	u.restartInTurn(u.newBinary, first[2])
	u.waitForVersions(cluster.NewestFormatVersion)
	u.requireFinalizeOutput("the hold applies to the next upgrade", "--hold")
	u.requireFinalizeOutput("already has format version")
	finalized, err := u.config.ReadState(t.Context())
	u.require(err)
	require.False(t, finalized.Upgrade.IsHeld, "finalize did not end the hold")
	u.waitUntil(recoveryTimeout, u.flushNodes)
	for _, name := range u.cluster.ListNames() {
		require.False(t, u.hasLogged(name, "the config store was replaced"), "%s took the finalization for a restore", name)
	}

	for _, name := range first {
		u.require(u.cluster.Terminate(name))
		u.startWith(u.oldBinary, name)
	}
	for _, name := range first {
		u.requireServerRefuses(name, fmt.Sprintf("has format version %d", cluster.NewestFormatVersion))
	}
	u.restartInTurn(u.newBinary, first...)
	u.oldClient.finish()
	u.finish()
}

// After a crash of every server, the unflushed writes and the config store exist only on disks that the other binary wrote.
func TestEachBinaryRecoversTheDisksOfTheOtherAndRestoresKeepTheFormatVersion(t *testing.T) {
	runOnServedReleases(t, recoverDisksOfOtherBinary)
}

func recoverDisksOfOtherBinary(t *testing.T, released release) {
	u := startReleasedCluster(t, released, noFlushes)
	u.startLoad()
	initial := u.config.Snapshot()
	for _, binary := range []string{u.newBinary, u.oldBinary, u.newBinary} {
		u.kill(u.cluster.ListNames()...)
		for _, name := range u.cluster.ListNames() {
			u.startWith(binary, name)
		}
		u.runWithTimeout(u.cluster.WaitUntilReady)
		u.waitForService()
		u.oldClient.waitForRound()
	}
	recovered, err := u.config.ReadState(t.Context())
	u.require(err)
	for id, before := range initial.Replicas {
		expected := *before
		// Each start rewrites the record.
		expected.Revision, expected.StartToken = recovered.Replicas[id].Revision, recovered.Replicas[id].StartToken
		expected.SavedStartToken = expected.StartToken
		require.Greater(t, expected.StartToken, before.StartToken)
		require.Equal(t, &expected, recovered.Replicas[id], "a replica did not continue on its disk")
	}

	u.restoreConfigStore()
	u.waitForVersions(released.formatVersion)

	// An old node that was paused during the finalization stops when it resumes. It was registered by the new binary.
	u.killOwner(node0)
	u.startWith(u.oldBinary, node0)
	u.waitForServer(node0)
	u.interruptServer(node0, u.pause)
	u.requireRefusal("node " + node0 + " at " + u.cluster.GetProcess(node0).Address() + "\n")
	u.requireFinalizeOutput(fmt.Sprint("Raised the format version from ", released.formatVersion), "--ignore-unreachable")
	u.resume(node0)
	u.waitUntilExited(node0)
	u.startWith(u.newBinary, node0)
	u.waitForServer(node0)

	u.restoreConfigStore()
	u.waitForVersions(cluster.NewestFormatVersion)
	u.oldClient.finish()
	u.finish()
}

func TestLocalClusterFinalizesTheDataOfTheRelease(t *testing.T) {
	t.Parallel()
	clustertest.ReserveCPUs(t, clustertest.LightLoadCPUCount)
	config := localcluster.Config{Binary: buildRelease(t, firstRelease).server, DataDirectory: t.TempDir(), NodeCount: 1, OmitsLocations: true}
	require.NoError(t, clustertest.Start(t, config).Stop())
	s := &scenario{t: t, cluster: clustertest.Start(t, localcluster.Config{DataDirectory: config.DataDirectory, Finalize: true})}
	s.loadConfigStore()
	require.Equal(t, cluster.NewestFormatVersion, s.config.Snapshot().FormatVersion)
}
