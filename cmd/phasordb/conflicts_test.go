//go:build e2e

package main

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestConflictCommands(t *testing.T) {
	runner := commandRunner{clustertest.Start(t, localcluster.Config{NodeCount: 1}), t.TempDir()}
	connection := runner.cluster.ConnectClient(t.Context())
	first, second := series.MakeRunID(1, 1), series.MakeRunID(2, 2)
	clustertest.WriteRun(t, connection, first, "pmu/f", []int64{1, 2}, []float64{60, 61})
	clustertest.WriteRun(t, connection, second, "pmu/f", []int64{2, 3}, []float64{59, 58})

	output, err := exec.CommandContext(t.Context(), clustertest.Binary(t), "query", "pmu/f", "--url", runner.cluster.URL()).CombinedOutput()
	require.NoError(t, err)
	require.Contains(t, string(output), "warning: conflicting values")
	require.Equal(t, fmt.Sprintf("name,start,end,count,run_id,run_preferred\npmu/f,2,3,1,%s,true\npmu/f,2,3,1,%s,false\n", first, second),
		runner.runCommand(t, "query", "conflicts", "--prefix", "pmu/", "--time-format", "ns"))
	require.Equal(t, "time,value\n2,59\n3,58\n", runner.runCommand(t, "query", "pmu/f", "--run", second.String(), "--time-format", "ns"))
	require.Equal(t, "time,pmu/f\n2,59\n3,58\n", runner.runCommand(t, "export", "--prefix", "pmu/", "--run", second.String(), "--time-format", "ns"))
	runner.runCommand(t, "prefer", "--prefix", "pmu/", "--run", second.String())
	require.Equal(t, "time,value\n1,60\n2,59\n3,58\n", runner.runCommand(t, "query", "pmu/f", "--time-format", "ns"))
}
