//go:build e2e

package localcluster_test

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

const testTimeout = 2 * time.Minute

func TestMain(m *testing.M) { clustertest.Main(m) }

// waitForPublishedProcess returns the entry of cluster.json for name once it satisfies condition.
func waitForPublishedProcess(t *testing.T, directory, name string, condition func(pid int) bool) localcluster.Process {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		content, err := os.ReadFile(filepath.Join(directory, localcluster.DescriptionFileName))
		require.NoError(t, err)
		var description localcluster.Description
		require.NoError(t, json.Unmarshal(content, &description))
		for _, process := range description.Processes {
			if process.Name == name && condition(process.PID) {
				return process
			}
		}
	}
	t.Fatalf("cluster.json never showed the expected process ID for %s", name)
	return localcluster.Process{}
}

func TestSecondStartKeepsTheDataAfterEveryProcessIsKilled(t *testing.T) {
	config := localcluster.Config{DataDirectory: t.TempDir(), NodeCount: 2, Binary: clustertest.Binary(t)}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	first := clustertest.Start(t, config)
	if _, err := localcluster.Start(ctx, config); err == nil || !strings.Contains(err.Error(), "already running") {
		t.Fatalf("a start in the directory of a running cluster returned %v, expected a refusal", err)
	}
	c, err := client.Connect(ctx, first.URL(), client.Options{})
	require.NoError(t, err)
	defer c.Close()
	stream, expected := series.Named("a/b"), series.Points{Times: []int64{1, 2}, Values: []float64{3, 4}}
	ack, err := c.NewWriter(client.WriterOptions{}).Write(ctx, client.Run{Stream: stream, Points: expected})
	require.NoError(t, err)
	require.NoError(t, ack.Wait(ctx))
	require.NoError(t, first.KillAll())

	config.NodeCount = 3
	clustertest.Start(t, config)
	actual, err := c.Raw(ctx, stream.ID, series.AllTime)
	require.NoError(t, err)
	if !slices.Equal(actual.Times, expected.Times) || !slices.Equal(actual.Values, expected.Values) {
		t.Errorf("points=%v, expected %v", actual, expected)
	}
}

func TestSupervisorRestartsAProcessOrAdoptsOneStartedFromOutside(t *testing.T) {
	for _, restarts := range []bool{true, false} {
		directory, name := t.TempDir(), localcluster.NodeName(1)
		cluster := clustertest.Start(t, localcluster.Config{DataDirectory: directory, NodeCount: 2, Restart: restarts})
		killed := waitForPublishedProcess(t, directory, name, func(pid int) bool { return pid != 0 })
		require.NoError(t, syscall.Kill(killed.PID, syscall.SIGKILL))
		isExpected, exited := func(pid int) bool { return pid != 0 && pid != killed.PID }, make(chan struct{})
		if !restarts {
			waitForPublishedProcess(t, directory, name, func(pid int) bool { return pid == 0 })
			if cluster.CheckExits() == nil {
				t.Error("CheckExits reported no exit")
			}
			outside := exec.CommandContext(t.Context(), killed.Args[0], killed.Args[1:]...)
			require.NoError(t, outside.Start())
			go func() {
				_ = outside.Wait()
				close(exited)
			}()
			isExpected = func(pid int) bool { return pid == outside.Process.Pid }
		} else {
			close(exited)
		}
		waitForPublishedProcess(t, directory, name, isExpected)
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		require.NoError(t, cluster.WaitUntilReady(ctx))
		cancel()

		processes := cluster.Processes()
		require.NoError(t, cluster.Stop())
		<-exited
		for _, process := range processes {
			if syscall.Kill(process.PID, 0) == nil {
				t.Errorf("restarts=%t: %s is running after Stop", restarts, process.Name)
			}
		}
	}
}

func TestStartReportsTheLogOfAProcessThatExits(t *testing.T) {
	_, err := localcluster.Start(t.Context(), localcluster.Config{
		Binary: clustertest.Binary(t), DataDirectory: t.TempDir(), NodeCount: 1,
		ExtraArgs: map[localcluster.Role][]string{localcluster.RoleNode: {"--no-such-flag"}},
	})
	if err == nil || !strings.Contains(err.Error(), "unknown flag --no-such-flag") {
		t.Errorf("Start returned %v, expected the node's error message", err)
	}
}
