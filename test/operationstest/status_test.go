//go:build e2e

package operationstest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
	"github.com/phasordb/phasordb/test/clustertest/proxy"
	"github.com/phasordb/phasordb/test/clustertest/testport"
)

// waitForStatus returns the first document of GET /v1/status that satisfies isExpected.
func waitForStatus(t *testing.T, url, description string, isExpected func(*series.ClusterStatus) bool) *series.ClusterStatus {
	t.Helper()
	var document string
	var status *series.ClusterStatus
	defer func() {
		if t.Failed() {
			t.Logf("the last status is %s", document)
		}
	}()
	waitUntil(t, description, func() bool {
		document, status = clustertest.GetPage(url+"/v1/status"), new(series.ClusterStatus)
		err := json.Unmarshal([]byte(document), status)
		return err == nil && isExpected(status)
	})
	return status
}

// waitForProblems returns the first status whose set of problem codes is expectedCodes.
func waitForProblems(t *testing.T, url string, expectedCodes ...string) *series.ClusterStatus {
	t.Helper()
	slices.Sort(expectedCodes)
	return waitForStatus(t, url, "the problems are ["+strings.Join(expectedCodes, " ")+"]", func(status *series.ClusterStatus) bool {
		var actual []string
		for _, problem := range status.ListProblems() {
			actual = append(actual, problem.Code)
		}
		slices.Sort(actual)
		return slices.Equal(slices.Compact(actual), expectedCodes)
	})
}

func runStatusCheck(t *testing.T, url string, flags ...string) (string, error) {
	arguments := append([]string{"status", "--check", "--url", url}, flags...)
	output, err := exec.CommandContext(t.Context(), clustertest.Binary(t), arguments...).CombinedOutput()
	return string(output), err
}

func (c *testCluster) getFirstNodeURL() string {
	return c.GetProcess(localcluster.NodeName(0)).HTTPURL
}

func TestNoRangeIsServingWithoutAMajorityOfReplicasAndCoordinators(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	url := c.getFirstNodeURL()
	victims := slices.Concat(coordinators[1:], c.ListNames(localcluster.RoleJournal)[1:])
	c.Apply(c.Kill, victims...)
	status := waitForStatus(t, url, "the status is stale", func(status *series.ClusterStatus) bool { return status.Stale })
	require.False(t, status.Ready)
	require.Equal(t, series.RangeCounts{Total: status.Ranges.Total, Unavailable: status.Ranges.Total}, status.Ranges)
	output, err := runStatusCheck(t, url)
	require.Error(t, err)
	require.Contains(t, output, "is not ready. Ranges: 0 serving")
	require.NotContains(t, output, "empty")
	require.Regexp(t, `unreachable +- +- +- +- +journal-0-1\n`, output)
	isZero := func(value float64) bool { return value == 0 }
	c.waitForMetric(coordinators[0], `phasordb_ranges{state="serving"}`, isZero)
	c.waitForMetric(coordinators[0], "phasordb_config_store_available", isZero)
	waitUntil(t, "the node fails its health check", func() bool { return !c.IsHealthy(localcluster.NodeName(0)) })

	c.Apply(c.Restart, victims...)
	waitForProblems(t, url)
	c.waitUntilHealthy(localcluster.NodeName(0))
}

func TestNodeIsListedAsDownUnlessItWasDrainedStoppedOrForgotten(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 6})
	url := c.getFirstNodeURL()
	const crashed, forgotten, paused, terminated, drained = "node-1", "node-2", "node-3", "node-4", "node-5"
	waitForDownNodes := func(liveCount int, expected ...string) {
		t.Helper()
		status := waitForStatus(t, url, "only the expected nodes are down", func(status *series.ClusterStatus) bool {
			hasName := func(node series.DownNode, name string) bool { return node.Name == name && !node.Reachable }
			return len(status.Nodes) == liveCount && len(status.Problems) == 0 && slices.EqualFunc(status.DownNodes, expected, hasName)
		})
		require.Equal(t, len(expected) == 0, status.Healthy)
	}
	for _, arguments := range [][]string{{drained}, {crashed}, {crashed, "--cancel"}} {
		_, err := c.runCommand(append([]string{"drain", "--node"}, arguments...)...)
		require.NoError(t, err)
	}
	waitUntil(t, crashed+" owns ranges again", func() bool { return c.countRanges(crashed) > 0 })
	c.Apply(c.Terminate, terminated)
	c.Apply(c.Kill, crashed, forgotten, drained)
	c.Apply(c.Pause, paused)
	waitForDownNodes(1, crashed, forgotten, paused)
	c.waitForMetric(coordinators[0], `phasordb_problems{code="node_down"}`, func(value float64) bool { return value == 3 })
	var output string
	var err error
	waitUntil(t, "the status is not stale", func() bool {
		output, err = runStatusCheck(t, url)
		return !strings.Contains(output, "status_stale")
	})
	require.Error(t, err)
	require.Regexp(t, `(?s)node-1 +\S+ +down.*is degraded.*phasordb forget --node node-1`, output)

	for name, expected := range map[string]string{"node-0": "is not down", terminated: "no node is registered"} {
		_, err = c.runCommand("forget", "--node", name)
		require.ErrorContains(t, err, expected)
	}
	for _, name := range []string{forgotten, paused} {
		_, err = c.runCommand("forget", "--node", name)
		require.NoError(t, err)
	}
	waitForDownNodes(1, crashed)
	c.Apply(c.Restart, crashed)
	c.Apply(c.Resume, paused)
	waitForDownNodes(3)
	c.Apply(c.Kill, paused)
	waitForDownNodes(2, paused)
}

func TestNodeThatCannotJoinIsReported(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	startProcess(t, clustertest.Binary(t), "node", "--listen", testport.ReserveAddress(t), "--journal-group", "absent",
		"--etcd", strings.Join(c.EtcdEndpoints(), ","), "--object-store", localcluster.FileURL(c.GetObjectDirectory()))
	waitForStatus(t, c.getFirstNodeURL(), "a node is joining", func(status *series.ClusterStatus) bool {
		return len(status.DownNodes) == 1 && status.DownNodes[0].Reachable
	})
}

func TestRateIsReportedFromTheStartOfALoad(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	writes := startLoad(t, c.URL())
	writes.waitForFrames(10)
	require.Positive(t, c.getStatus().Nodes[0].PointsPerSecond)
	writes.verify()
	waitUntil(t, "the rate is zero", func() bool { return c.getStatus().Nodes[0].PointsPerSecond == 0 })
}

func TestIdleClusterReportsALostObjectStore(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	require.NoError(t, os.Rename(c.GetObjectDirectory(), c.GetObjectDirectory()+".unmounted"))
	status := waitForStatus(t, c.getFirstNodeURL(), "the object store is unavailable", func(status *series.ClusterStatus) bool {
		return len(status.Problems) > 0 && status.Problems[0].Code == "object_store_unavailable"
	})
	require.Zero(t, status.Ranges.Serving)
}

func TestSuspendedGarbageCollectionIsReportedUntilItsMarkerIsDeleted(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1, ExtraArgs: frequentFlushes})
	url := c.getFirstNodeURL()
	writes := startLoad(t, c.URL())
	marker := filepath.Join(c.GetObjectDirectory(), "clusters", "config-restored")
	waitUntil(t, "the marker is created", func() bool { return os.WriteFile(marker, []byte{1}, 0o600) == nil })
	require.Contains(t, waitForProblems(t, url, "gc_suspended").Problems[0].Message, "clusters/config-restored")
	_, err := runStatusCheck(t, url)
	require.Error(t, err)
	waitUntil(t, "the check passes with --ignore", func() bool {
		_, err := runStatusCheck(t, url, "--ignore", "gc_suspended")
		return err == nil
	})
	require.NoError(t, os.Remove(marker))
	waitForProblems(t, url)
	writes.verify()
}

func TestFailingGarbageCollectionIsReported(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1, ExtraArgs: frequentFlushes})
	writes := startLoad(t, c.URL())
	// A symbolic link to itself fails each listing of the collector's markers.
	marker := filepath.Join(c.GetObjectDirectory(), "clusters", "loop")
	waitUntil(t, "the link is created", func() bool { return os.Symlink(marker, marker) == nil })
	waitForProblems(t, c.getFirstNodeURL(), "gc_failing")
	require.NoError(t, os.Remove(marker))
	waitForProblems(t, c.getFirstNodeURL())
	writes.verify()
}

// The buffers fill first, but only the journal limits the writes.
func TestBlockedFlushesMakeRangesUnavailableAtTheQuota(t *testing.T) {
	const quotaBytes = 512 << 10
	c := startCluster(t, localcluster.Config{NodeCount: 1,
		ExtraArgs: map[localcluster.Role][]string{
			localcluster.RoleNode: {"--buffer-limit", "512KiB"}, localcluster.RoleJournal: {"--quota", fmt.Sprint(quotaBytes)},
		}})
	unblockFlushes := c.blockFlushes()
	writes := startLoad(t, c.URL())
	waitForStatus(t, c.getFirstNodeURL(), "the node refuses all writes", func(status *series.ClusterStatus) bool {
		isRefusal := func(problem series.Problem) bool { return problem.Code == "writes_refused" }
		return status.Ranges.Serving == 0 && slices.ContainsFunc(status.Problems, isRefusal) && status.Nodes[0].UnflushedJournalBytes > quotaBytes/2
	})
	require.Positive(t, c.CountLogEntries(localcluster.NodeName(0), "keeping the older unflushed writes only in the journal"))
	unblockFlushes()
	waitForProblems(t, c.getFirstNodeURL())
	writes.verify()
}

func TestNodeWithAStaleMirrorReturnsTheStatusOfAnotherNode(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	etcdProxy := proxy.StartTCP(t, c.EtcdEndpoints()[0])
	address := testport.ReserveAddress(t)
	url := "http://" + address
	startProcess(t, clustertest.Binary(t), "node", "--name", "disconnected", "--listen", address, "--etcd", etcdProxy.Address(),
		"--object-store", localcluster.FileURL(c.GetObjectDirectory()))
	waitForStatus(t, url, "the ranges are balanced", func(status *series.ClusterStatus) bool {
		return status.Healthy && len(status.Nodes) == 2 && status.Nodes[1].RangeCount >= status.Ranges.Total*2/5
	})
	etcdProxy.Close()
	status := waitForProblems(t, url, "node_config_store_unreachable")
	require.Equal(t, localcluster.NodeName(0), status.ReportedBy)
	require.NotEmpty(t, clustertest.GetPage(url+"/healthz"), "the node still serves its ranges")
}

func TestAlertRules(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not on the PATH")
	}
	command := exec.CommandContext(t.Context(), "promtool", "test", "rules", "../../deploy/prometheus/alerts_test.yml")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
