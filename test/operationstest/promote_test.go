//go:build e2e

package operationstest

import (
	"context"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/configstore/etcdclient"
	"github.com/phasordb/phasordb/internal/control/promotion"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

var promoteCommandPattern = regexp.MustCompile("`phasordb (promote[^`]*)`")

func (c *testCluster) listSiteNames(site int, roles ...localcluster.Role) (names []string) {
	for _, process := range c.ListSiteProcesses(localcluster.SiteName(site), roles...) {
		names = append(names, process.Name)
	}
	return names
}

// fetchStatusFrom runs the status command against one server. The status is empty if that does not answer.
func (c *testCluster) fetchStatusFrom(name string) (status series.ClusterStatus) {
	if output, err := c.RunCommand(c.t.Context(), "status", "--json", "--url", "http://"+c.GetProcess(name).Address()); err == nil {
		require.NoError(c.t, json.Unmarshal([]byte(output), &status))
	}
	return status
}

// waitForPromoteCommand returns the arguments of the command that the status of the server name prints.
func (c *testCluster) waitForPromoteCommand(name string, needsAttestation bool) (arguments []string) {
	c.t.Helper()
	waitUntil(c.t, "the status of "+name+" has the command", func() bool {
		output, _ := c.RunCommand(c.t.Context(), "status", "--url", "http://"+c.GetProcess(name).Address())
		commands := promoteCommandPattern.FindAllStringSubmatch(output, -1)
		if len(commands) != 1 {
			return false
		}
		arguments = strings.Fields(commands[0][1])
		return slices.Contains(arguments, "--attest") == needsAttestation
	})
	return arguments
}

func (c *testCluster) promote(writes *load, arguments []string) {
	c.t.Helper()
	startedAt := time.Now()
	output, err := c.RunCommand(c.t.Context(), arguments...)
	require.NoError(c.t, err)
	writes.waitForFrames(10)
	c.t.Logf("writes continued after %v:\n%s", time.Since(startedAt), output)
}

func (c *testCluster) waitForTolerances(name string, voterCount int, expected ...series.Outcome) {
	c.t.Helper()
	var status series.ClusterStatus
	defer func() {
		if c.t.Failed() {
			c.t.Logf("tolerances %+v, voters %+v, problems %+v", status.Tolerances, status.Voters, status.Problems)
		}
	}()
	waitUntil(c.t, "the status has the expected tolerances", func() bool {
		status = c.fetchStatusFrom(name)
		hasOutcome := func(actual series.Tolerance, expected series.Outcome) bool { return actual.Outcome == expected }
		return len(status.Voters) == voterCount && slices.EqualFunc(status.Tolerances, expected, hasOutcome)
	})
}

func TestPromoteInTwoSites(t *testing.T) {
	c := startCluster(t, localcluster.Config{Sites: localcluster.Sites{Count: 2}, RangeCount: 64, ExtraArgs: frequentFlushes})
	first, second := c.listSiteNames(0), c.listSiteNames(1)
	// The client's URL and all owners are in the site that is lost.
	standbys := c.listSiteNames(1, localcluster.RoleNode)
	setDraining := func(flags ...string) {
		for _, name := range standbys {
			_, err := c.runCommand(append([]string{"drain", "--node", name}, flags...)...)
			require.NoError(t, err)
		}
	}
	setDraining()
	writes := startLoad(t, "http://"+c.GetProcess(c.listSiteNames(0, localcluster.RoleNode)[0]).Address())
	waitForBothSites := func(name string) {
		c.waitForTolerances(name, 6, series.OutcomeContinues, series.OutcomeNeedsOperator, series.OutcomeLosesData)
	}
	waitForBothSites(second[0])

	// A paused site keeps its connections and its view of the cluster, like one that is cut off.
	c.Apply(c.Pause, first...)
	var arguments []string
	for _, role := range []localcluster.Role{localcluster.RoleCoordinator, localcluster.RoleJournal, localcluster.RoleNode} {
		arguments = c.waitForPromoteCommand(c.listSiteNames(1, role)[0], false)
	}
	promoted := task.StartCalls(task.System, 1, func(int) error {
		output, err := c.RunCommand(t.Context(), arguments...)
		if t.Context().Err() == nil {
			t.Log(output)
		}
		return err
	})
	for _, name := range standbys {
		waitUntil(t, name+" has rejoined", func() bool { return c.CountLogEntries(name, "opened a journal") > 1 })
	}
	setDraining("--cancel")
	_, err := promoted.Next()
	require.NoError(t, err)
	writes.waitForFrames(10)
	c.waitForTolerances(second[0], 3, series.OutcomeContinues, series.OutcomeLosesData, series.OutcomeLosesData)
	c.Apply(c.Resume, first...)
	waitForBothSites(second[0])
	writes.waitForFrames(10)

	// Only one survivor has the last transaction, and the other two have restarted.
	coordinators := c.listSiteNames(0, localcluster.RoleCoordinator)
	c.Apply(c.Kill, coordinators[:2]...)
	putKey(t, c.DialEtcd(), "/test/last", "committed")
	c.Apply(c.Kill, second...)
	c.Apply(c.Restart, coordinators[:2]...)
	arguments = c.waitForPromoteCommand(coordinators[2], true)
	_, err = c.runCommand("promote")
	require.ErrorContains(t, err, "cannot prove that its disk is current")
	c.promote(writes, arguments)
	stored, err := c.DialEtcd().Get(t.Context(), "/test/last")
	require.NoError(t, err)
	require.Len(t, stored.Kvs, 1)

	// The site returns with one replica and one coordinator replaced.
	c.Apply(c.Wipe, c.listSiteNames(1, localcluster.RoleJournal)[0], c.listSiteNames(1, localcluster.RoleCoordinator)[0])
	c.Apply(c.Restart, second...)
	waitForBothSites(first[0])
	waitUntil(t, "the cluster is healthy", func() bool { return c.fetchStatusFrom(first[0]).Healthy })
	writes.verify()
}

func TestPromoteAfterASiteAndAMachine(t *testing.T) {
	c := startCluster(t, localcluster.Config{Sites: localcluster.Sites{Count: 3}, NodeCount: 3, RangeCount: 64, ExtraArgs: frequentFlushes})
	writes := startLoad(t, c.URL())
	survivor := c.listSiteNames(2)[0]
	c.waitForTolerances(survivor, 6, series.OutcomeContinues, series.OutcomeContinues, series.OutcomeNeedsOperator)
	c.Apply(c.Kill, c.listSiteNames(0)...)
	writes.waitForFrames(10)
	c.waitForTolerances(survivor, 6, series.OutcomeNeedsOperator, series.OutcomeLosesData, series.OutcomeLosesData)

	replicas := c.listSiteNames(1, localcluster.RoleJournal)
	c.Apply(c.Kill, replicas[0], c.listSiteNames(1, localcluster.RoleCoordinator)[0])
	c.promote(writes, c.waitForPromoteCommand(survivor, false))
	c.Apply(c.Kill, replicas[1]) // Two of the three remaining replicas are a majority.
	writes.verify()
}

func TestPromoteAfterAPowerLoss(t *testing.T) {
	c := startCluster(t, localcluster.Config{CoordinatorCount: 5, JournalGroupSize: 5, NodeCount: 2, RangeCount: 64})
	writes := startLoad(t, c.URL())
	c.Apply(c.Pause, c.ListNames()...) // No server may outlive another, and see it exit.
	c.Apply(c.Kill, c.ListNames()...)
	isLost := func(name string) bool {
		return name == localcluster.CoordinatorName(4) || name == localcluster.JournalName(0, 4)
	}
	c.Apply(c.Restart, slices.DeleteFunc(c.ListNames(), isLost)...)
	c.promote(writes, c.waitForPromoteCommand(localcluster.NodeName(0), true))
	writes.verify()
}

func TestSitesThatWereBothPromotedAreNotMerged(t *testing.T) {
	c := startCluster(t, localcluster.Config{Sites: localcluster.Sites{Count: 2}, RangeCount: 64, Restart: true})
	writes := startLoad(t, c.URL())
	firstServers := c.listSiteNames(0, localcluster.RoleCoordinator, localcluster.RoleJournal)
	second := c.listSiteNames(1)
	c.Apply(c.Kill, c.listSiteNames(0)...)
	c.promote(writes, c.waitForPromoteCommand(second[0], false))
	c.waitForTolerances(second[0], 3, series.OutcomeContinues, series.OutcomeLosesData, series.OutcomeLosesData)

	// The command would wait for nodes, so the other operator calls the promotion itself.
	c.Apply(c.Pause, second...)
	c.Apply(c.Restart, firstServers...)
	store, err := configstore.Open(task.System, etcdclient.NewConnector(c.EtcdEndpoints(), nil))
	require.NoError(t, err)
	defer store.Close()
	c.waitForPromoteCommand(firstServers[0], true)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	dependencies := promotion.Dependencies{Scheduler: task.System, Network: peer.NewNetwork(transport.NewDialer(nil, "")), ConfigStore: store}
	_, err = promotion.Run(ctx, dependencies, promotion.Config{AttestsDisks: true})
	require.NoError(t, err)
	c.waitUntilHealthy(firstServers...)

	c.Apply(c.Resume, second...)
	for _, name := range slices.Concat(c.listSiteNames(1, localcluster.RoleNode), c.listSiteNames(0, localcluster.RoleJournal)) {
		c.waitForLogEntry(name, "promoted separately")
	}
	waitUntil(t, "the status reports both promotions", func() bool {
		problems := c.fetchStatusFrom(localcluster.NodeName(1)).Problems
		return len(problems) > 0 && problems[0].Code == "promoted_twice"
	})
	_, err = c.runCommand("promote", "--attest")
	require.ErrorContains(t, err, "promoted separately")

	// Without its coordinators, the replicas of the first site still refuse the state of the second.
	c.Apply(c.Kill, c.listSiteNames(0, localcluster.RoleCoordinator)...)
	writes.waitForFrames(10)
	for _, name := range c.listSiteNames(0, localcluster.RoleJournal) {
		c.waitForLogEntry(name, "empty its directory")
	}
	c.Apply(c.Kill, firstServers...)
	c.Apply(c.Wipe, firstServers...)
	c.Apply(c.Restart, firstServers...)
	c.waitForTolerances(second[0], 6, series.OutcomeContinues, series.OutcomeNeedsOperator, series.OutcomeLosesData)
	writes.verify()
}
