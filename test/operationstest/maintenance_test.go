//go:build e2e

package operationstest

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

func (c *testCluster) getStatus() *series.ClusterStatus {
	c.t.Helper()
	connection, err := client.Connect(c.t.Context(), c.URL(), client.Options{})
	require.NoError(c.t, err)
	defer connection.Close()
	status, err := connection.Status(c.t.Context())
	require.NoError(c.t, err)
	return status
}

func (c *testCluster) waitUntilNoProblems() {
	c.t.Helper()
	waitUntil(c.t, "status reports no problem", func() bool { return len(c.getStatus().Problems) == 0 })
}

func postPoint(url string, body io.Reader) error {
	request, err := http.NewRequest(http.MethodPost, url+"/v1/write", body)
	if err != nil {
		return err
	}
	return sendWrite(http.DefaultClient, request)
}

func sendWrite(httpClient *http.Client, request *http.Request) error {
	request.Header.Set("Content-Type", "application/json")
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if reply, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, reply)
	}
	return nil
}

func formatPoint(timestamp int64) string {
	return fmt.Sprintf(`{"streams": [{"name": "http/%d", "times": [%d], "values": [1]}]}`, timestamp%16, timestamp)
}

// The HTTP writers behave as a load balancer: they follow /healthz, and never retry.
func TestRollingRestartFailsNoWrite(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, ExtraArgs: map[localcluster.Role][]string{
		localcluster.RoleNode: {"--flush-interval", "1s", "--shutdown-delay", "1s"}}})
	writes := startLoad(t, c.URL())
	ctx, cancel := context.WithCancel(t.Context())
	var pointCount atomic.Int64
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for _, node := range c.Processes(localcluster.RoleNode) {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				if clustertest.GetPage(node.HTTPURL+"/healthz") == "" {
					continue
				}
				if err := postPoint(node.HTTPURL, strings.NewReader(formatPoint(pointCount.Add(1)))); err != nil {
					t.Errorf("write through %s: %v", node.Name, err)
				}
			}
		})
	}
	for _, name := range c.ListNames() {
		c.Apply(c.Terminate, name)
		c.Apply(c.Restart, name)
		c.waitUntilHealthy(name)
		c.waitUntilNoProblems()
	}
	cancel()
	writers.Wait()
	writes.verify()
	writes.ids = nil
	for index := range 16 {
		writes.ids = append(writes.ids, series.IDFromName(fmt.Sprintf("http/%d", index)))
	}
	var actual int64
	for _, points := range writes.readStreams() {
		actual += int64(len(points.Times))
	}
	if expected := pointCount.Load(); actual != expected || expected == 0 {
		t.Errorf("the HTTP streams have %d points, expected %d", actual, expected)
	}
}

func TestTerminatedNodeFinishesHTTPWriteInFlight(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2})
	name, body := localcluster.NodeName(0), formatPoint(1)
	reader, writer := io.Pipe()
	results := make(chan error, 2)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.GetProcess(name).HTTPURL+"/v1/write", reader)
	require.NoError(t, err)
	request.Header.Set("Expect", "100-continue") // The client reads the body only once the handler does.
	httpClient := &http.Client{Transport: &http.Transport{ExpectContinueTimeout: time.Hour, DisableKeepAlives: true}}
	go func() { results <- sendWrite(httpClient, request) }()
	_, _ = io.WriteString(writer, body[:10])
	go func() { results <- c.Terminate(name) }()
	c.waitForLogEntry(name, "drained")
	time.Sleep(200 * time.Millisecond)
	_, _ = io.WriteString(writer, body[10:])
	require.NoError(t, writer.Close())
	require.NoError(t, <-results)
	require.NoError(t, <-results)
}

func (c *testCluster) countRanges(name string) (rangeCount int) {
	for _, node := range c.getStatus().Nodes {
		if node.Name == name {
			rangeCount += node.RangeCount
		}
	}
	return rangeCount
}

func TestDrainedNodeOwnsNoRangeUntilTheDrainIsCanceled(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2})
	writes := startLoad(t, c.URL())
	name := localcluster.NodeName(0)
	_, err := c.runCommand("drain", "--node", name)
	require.NoError(t, err)
	if actual := c.countRanges(name); actual != 0 {
		t.Fatalf("the drained node owns %d ranges, expected 0", actual)
	}
	for target, expected := range map[string]string{
		"--node=node-1": "no other node", "--node=absent": "no running node", "--group=group-0": "no other journal group", "--group=absent": "does not exist",
	} {
		if output, err := c.runCommand("drain", target); err == nil || !strings.Contains(output, expected) {
			t.Errorf("drain %s returned %v and %q, expected an error with %q", target, err, output, expected)
		}
	}
	_, err = c.runCommand("drain", "--node", name, "--cancel")
	require.NoError(t, err)
	waitUntil(t, name+" owns ranges again", func() bool { return c.countRanges(name) > 0 })
	writes.verify()
}

func TestNodesLeaveDrainedGroupAndSpreadOntoEmptyOne(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2, JournalGroupCount: 2})
	writes := startLoad(t, c.URL())
	waitUntilSpread := func() {
		waitUntil(t, "each group has a node", func() bool {
			nodes := c.getStatus().Nodes
			return len(nodes) == 2 && nodes[0].Group != nodes[1].Group && nodes[0].RangeCount > 0 && nodes[1].RangeCount > 0
		})
	}
	waitUntilSpread()
	_, err := c.runCommand("drain", "--group", "group-0")
	require.NoError(t, err)
	members := c.ListNames(localcluster.RoleJournal)[:3]
	c.Apply(c.Wipe, members...)
	writes.waitForFrames(20)
	c.waitUntilNoProblems()

	c.Apply(c.Restart, members...)
	_, err = c.runCommand("drain", "--group", "group-0", "--cancel")
	require.NoError(t, err)
	waitUntilSpread()
	writes.verify()
}

func TestPlannedStopsAreNotLoggedAsFailures(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2})
	c.Apply(c.Terminate, localcluster.NodeName(0))
	waitUntil(t, "a coordinator logs the seal of a drained node", func() bool {
		return slices.ContainsFunc(coordinators, func(name string) bool { return c.CountLogEntries(name, "after a complete drain") > 0 })
	})
	c.Apply(c.Terminate, coordinators[0])
	for _, text := range []string{"stacktrace", "serving from embedded etcd failed"} {
		if count := c.CountLogEntries(coordinators[0], text); count > 0 {
			t.Errorf("the log of %s has %q %d times, expected 0", coordinators[0], text, count)
		}
	}
}
