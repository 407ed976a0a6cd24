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
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/clusterstatus"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/configstore/etcdclient"
	"github.com/phasordb/phasordb/internal/control/promotion"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	// statusPollInterval limits the load of the polling, because each status probes every server.
	statusPollInterval   = 250 * time.Millisecond
	statusRequestTimeout = 10 * time.Second
)

var promoteCommandPattern = regexp.MustCompile("`phasordb (promote[^`]*)`")

func (c *testCluster) listSiteNames(site int, roles ...localcluster.Role) (names []string) {
	for _, process := range c.ListSiteProcesses(localcluster.SiteName(site), roles...) {
		names = append(names, process.Name)
	}
	return names
}

// waitForStatus polls the status of the server name until isExpected accepts it.
func (c *testCluster) waitForStatus(name, description string, isExpected func(*series.ClusterStatus) bool) {
	c.t.Helper()
	service := transport.NewClient(transport.NewDialer(nil, ""), c.GetProcess(name).Address(), pbconnect.NewStatusServiceClient)
	var status *series.ClusterStatus
	var err error
	defer func() {
		if c.t.Failed() {
			c.t.Logf("the last status of %s is %+v, with the error %v", name, status, err)
		}
	}()
	waitUntil(c.t, description, func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), statusRequestTimeout)
		defer cancel()
		if status, err = clusterstatus.Fetch(ctx, service); err == nil && isExpected(status) {
			return true
		}
		time.Sleep(statusPollInterval)
		return false
	})
}

// waitForPromoteCommand returns the arguments of the command that the status of the server name prints.
func (c *testCluster) waitForPromoteCommand(name string, needsAttestation bool) (arguments []string) {
	c.t.Helper()
	waitUntil(c.t, "the status of "+name+" has the command", func() bool {
		output, _ := c.RunCommand(c.t.Context(), "status", "--url", "http://"+c.GetProcess(name).Address())
		commands := promoteCommandPattern.FindAllStringSubmatch(output, -1)
		if len(commands) == 1 {
			if arguments = strings.Fields(commands[0][1]); slices.Contains(arguments, "--attest") == needsAttestation {
				return true
			}
		}
		time.Sleep(statusPollInterval)
		return false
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
	c.waitForStatus(name, "the status has the expected tolerances", func(status *series.ClusterStatus) bool {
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
	c.waitForStatus(first[0], "the cluster is healthy", func(status *series.ClusterStatus) bool { return status.Healthy })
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
		var status series.ClusterStatus
		if output, err := c.RunCommand(t.Context(), "status", "--json", "--url", c.GetProcess(localcluster.NodeName(1)).HTTPURL); err == nil {
			require.NoError(t, json.Unmarshal([]byte(output), &status))
		}
		return len(status.Problems) > 0 && status.Problems[0].Code == "promoted_twice"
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

// The first promotion ends while its only voter runs alone, and the second one continues without that member.
func TestPromoteAgainWithoutThePromotedCoordinator(t *testing.T) {
	t.Parallel()
	t.Run("paused", func(t *testing.T) { checkRepeatedPromotion(t, false) })
	t.Run("killed", func(t *testing.T) { checkRepeatedPromotion(t, true) })
}

func checkRepeatedPromotion(t *testing.T, killsPromoted bool) {
	c := startCluster(t, localcluster.Config{CoordinatorCount: 6, NodeCount: 1, RangeCount: 8})
	names := c.ListNames(localcluster.RoleCoordinator)
	dialMember := func(name string) *clientv3.Client {
		member, err := clientv3.New(clientv3.Config{Endpoints: []string{c.GetProcess(name).GetFlag("--etcd-listen")}})
		require.NoError(t, err)
		t.Cleanup(func() { member.Close() })
		return member
	}
	store, err := configstore.Open(task.System, etcdclient.NewConnector(c.EtcdEndpoints(), nil))
	require.NoError(t, err)
	defer store.Close()
	c.Apply(c.Kill, names[3:]...)
	request := &pb.PromotionRequest{Promotion: 1, IsMinority: true}
	var survivors []configstore.CoordinatorAnswer
	waitUntil(t, "three survivors are fenced", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		survivors = slices.DeleteFunc(store.DescribeCoordinators(ctx), func(answer configstore.CoordinatorAnswer) bool {
			if answer.Report.IsRunning {
				_ = answer.Fence(t.Context(), request) // The next poll repeats a failed call.
			}
			return answer.Report.Fence == 0
		})
		return len(survivors) == 3
	})
	promoted := survivors[0].Report.Name
	others := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == promoted })
	c.Apply(c.Kill, others[:2]...)
	waitUntil(t, promoted+" accepts the promotion", func() bool { return survivors[0].Promote(t.Context(), request) == nil })
	c.waitForLogEntry(promoted, "continues as the only voter")
	putKey(t, dialMember(promoted), "/test/first", "committed")
	// A repeated call, as after a lost reply, must not restart the only voter.
	waitUntil(t, promoted+" accepts the repetition", func() bool { return survivors[0].Promote(t.Context(), request) == nil })
	time.Sleep(time.Second)
	putKey(t, dialMember(promoted), "/test/first", "repeated")
	readLastKey := func(name string, timeout time.Duration) (*clientv3.GetResponse, error) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return dialMember(name).Get(ctx, "/test/last")
	}
	_, err = readLastKey(promoted, time.Second)
	require.Error(t, err, "the only voter has answered a read")
	watchContext, cancelWatch := context.WithTimeout(t.Context(), time.Second)
	defer cancelWatch()
	require.Empty(t, (<-dialMember(promoted).Watch(watchContext, "/test/first", clientv3.WithRev(1))).Events, "the only voter has served a watch")
	stopPromoted, startPromoted := c.Pause, c.Resume
	if killsPromoted {
		stopPromoted, startPromoted = c.Kill, c.Restart
	}
	c.Apply(stopPromoted, promoted)

	c.Apply(c.Restart, others...)
	waitUntil(t, "the second promotion succeeds", func() bool {
		_, err := c.runCommand("promote", "--attest")
		return err == nil
	})
	c.waitUntilHealthy(others...)
	putKey(t, dialMember(others[1]), "/test/last", "committed")
	require.NoError(t, store.Load(t.Context()))
	require.Len(t, store.Snapshot().Promotions, 1, "the state must tell this history from that of the first promotion")

	// The first promoted member must join the second promotion, and so must one that restarts meanwhile.
	c.Apply(startPromoted, promoted)
	c.Apply(c.Kill, others[0])
	c.Apply(c.Restart, others[0])
	c.waitForStatus(others[1], "six voters run", func(status *series.ClusterStatus) bool {
		return len(status.Voters) == 6 && !slices.ContainsFunc(status.Voters, func(voter series.VoterStatus) bool { return voter.State != series.VoterRunning })
	})
	for _, name := range []string{promoted, others[0]} {
		stored, err := readLastKey(name, waitTimeout)
		require.NoError(t, err)
		require.Len(t, stored.Kvs, 1, name)
	}
}
