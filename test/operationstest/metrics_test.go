//go:build e2e

package operationstest

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

// getMetric returns -1 if the process does not export the series.
func (c *testCluster) getMetric(name, series string) float64 {
	return clustertest.GetMetric(c.GetProcess(name).HTTPURL, series)
}

func (c *testCluster) waitForMetric(name, series string, isExpected func(float64) bool) {
	c.t.Helper()
	waitUntil(c.t, name+" reports the expected "+series, func() bool { return isExpected(c.getMetric(name, series)) })
}

func TestMetricsFollowFaultsAndCoverTheAlertRules(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2})
	writes := startLoad(t, c.URL())
	isPositive, isZero := func(value float64) bool { return value > 0 }, func(value float64) bool { return value == 0 }
	node, replicas := localcluster.NodeName(1), c.ListNames(localcluster.RoleJournal)
	c.waitForMetric(node, "phasordb_node_buffered_bytes", isPositive)
	c.waitForMetric(replicas[0], "phasordb_journal_used_bytes", isPositive)

	c.waitForMetric(coordinators[0], "phasordb_cluster_format_version", isPositive)
	printed, err := exec.CommandContext(t.Context(), clustertest.Binary(t), "--version").Output()
	require.NoError(t, err)
	program := regexp.MustCompile(`^phasordb (\S+) \(commit (\w+),`).FindSubmatch(printed)
	require.NotNil(t, program, "--version printed %q", printed)
	for _, name := range c.ListNames() {
		c.waitForMetric(name, fmt.Sprintf("phasordb_build_info{commit=%q,version=%q}", program[2], program[1]), isPositive)
	}

	unblockFlushes := c.blockFlushes()
	c.Apply(c.Kill, localcluster.NodeName(0))
	c.waitForMetric(coordinators[0], "phasordb_takeover_duration_seconds_count", isPositive)
	c.waitForMetric(coordinators[0], `phasordb_ranges{state="replaying"}`, isPositive)
	c.waitForMetric(replicas[0], "phasordb_journal_pinned_segments", isPositive)
	c.waitForMetric(node, "phasordb_node_failed_flushes_total", isPositive)
	unblockFlushes()
	c.waitForMetric(replicas[0], "phasordb_journal_pinned_segments", isZero)

	c.Apply(c.Kill, replicas[1:]...)
	c.waitForMetric(coordinators[0], `phasordb_group_healthy_members{group="group-0"}`, func(value float64) bool { return value == 1 })
	c.waitForMetric(node, "phasordb_node_write_stall_seconds", isPositive)
	c.Apply(c.Restart, replicas[1:]...)
	c.waitForMetric(node, "phasordb_node_write_stall_seconds", isZero)
	writes.verify()

	c.storeLongQuarantine("a", "b", time.Now().Add(5*time.Minute))
	c.waitForMetric(coordinators[0], `phasordb_quarantine_level{cause="slow",host="b",node="a",state="excluded"}`, isPositive)
	collector, err := client.Connect(t.Context(), c.URL(), client.Options{})
	require.NoError(t, err)
	defer collector.Close()
	require.NoError(t, collector.ReportDevices(t.Context(), series.CollectorReport{Name: "a", Devices: []series.DeviceHealth{{Name: "pmu", State: series.DeviceSilent}}}))
	c.waitForMetric(coordinators[0], `phasordb_devices{state="silent"}`, isPositive)
	var exported strings.Builder
	for _, process := range c.Processes() {
		exported.WriteString(clustertest.GetPage(process.HTTPURL + "/metrics"))
	}
	rules, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`\b(phasordb|etcd)_\w+`).FindAllString(string(rules), -1) {
		if strings.HasPrefix(name, "phasordb_collect_") {
			continue // Package collector checks these.
		}
		// Only a server with TLS has a certificate.
		if !regexp.MustCompile(`\n`+name+`[ {]`).MatchString(exported.String()) && !strings.Contains(name, "certificate") {
			t.Errorf("an alert rule uses %s, which no server exports", name)
		}
	}
}
