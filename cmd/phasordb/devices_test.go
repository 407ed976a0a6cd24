//go:build e2e

package main

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
	"github.com/phasordb/phasordb/test/clustertest/testport"
)

// waitForStates waits until GET /v1/devices has exactly these devices and collectors.
func waitForStates(t *testing.T, url string, expected map[string]series.DeviceState) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		var list series.DeviceList
		require.NoError(t, json.Unmarshal([]byte(clustertest.GetPage(url+"/v1/devices")), &list))
		actual := map[string]series.DeviceState{}
		for _, device := range list.Devices {
			actual[device.Name] = device.State
		}
		for _, collector := range list.Collectors {
			actual[collector.Name] = collector.State
		}
		require.Equal(t, expected, actual)
	}, time.Minute, 200*time.Millisecond)
}

func TestDevices(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3})
	t.Setenv("PHASORDB_URL", cluster.URL())
	f := newDeviceFleet(t, cluster, 2)
	connection, url := f.connect(), cluster.GetProcess(localcluster.NodeName(0)).HTTPURL
	runCommand := func(t *testing.T, arguments ...string) string {
		output, err := cluster.RunCommand(t.Context(), arguments...)
		require.NoError(t, err, output)
		return output
	}
	f.startCollector()
	ctx, stopSending := context.WithCancel(t.Context())
	isStopped := make(chan struct{})
	go func() {
		defer close(isStopped)
		for ctx.Err() == nil {
			f.sendFrames(100 * time.Millisecond)
		}
	}()
	defer func() { stopSending(); <-isStopped }()
	// The second collector of the pair reports once.
	require.NoError(t, connection.ReportDevices(ctx, series.CollectorReport{Name: "second", Devices: []series.DeviceHealth{
		{Name: "retired", State: series.DeviceOK}, {Name: "fleet/0", State: series.DeviceOK},
	}}))
	first := deriveCollectorName(f.deviceFile + ".spool")
	expected := map[string]series.DeviceState{first: "ok", "second": "down", "fleet/0": "ok", "fleet/1": "ok", "retired": "silent", "added": "never_connected"}

	t.Run("reload", func(t *testing.T) {
		valid, err := os.ReadFile(f.deviceFile)
		require.NoError(t, err)
		reload := func(content []byte, expectedFailure float64) {
			require.NoError(t, os.WriteFile(f.deviceFile, content, 0o600))
			_, err := cluster.RunCommand(ctx, "collect", f.deviceFile, "--check")
			require.Equal(t, expectedFailure == 1, err != nil)
			require.NoError(t, f.process.Process.Signal(syscall.SIGHUP))
			require.Eventually(t, func() bool {
				return clustertest.GetMetric("http://"+f.metricsAddress, "phasordb_collect_reload_failed") == expectedFailure
			}, time.Minute, 20*time.Millisecond)
		}
		reload([]byte("[[device"), 1)
		reload(fmt.Appendf(valid, "[[device]]\nname = 'added'\nid_code = 1\naddress = 'tcp://%s'\n", testport.ReserveAddress(t)), 0)
		waitForStates(t, url, expected)
	})
	t.Run("status", func(t *testing.T) {
		output := runCommand(t, "status")
		for _, line := range []string{"2 ok, 0 invalid, 1 silent, 1 never connected", "do not report: second", "are silent: retired", "never sent data: added"} {
			require.Contains(t, output, line)
		}
		require.Eventually(t, func() bool {
			_, err := cluster.RunCommand(ctx, "status", "--check")
			return err == nil
		}, time.Minute, 100*time.Millisecond, "a rolling restart does not wait for devices")
		output, err := cluster.RunCommand(ctx, "devices", "--check")
		require.Error(t, err)
		require.Regexp(t, `(?s)added +never_connected.*connection refused.*fleet/0 +ok.*1 of 2 ok +second: down`, output)
		runCommand(t, "devices", "--check", "--prefix", "fleet/1")
		coordinator := cluster.Processes(localcluster.RoleCoordinator)[0].HTTPURL
		require.EqualValues(t, 1, clustertest.GetMetric(coordinator, `phasordb_devices{state="silent"}`))
		require.EqualValues(t, 1, clustertest.GetMetric(coordinator, `phasordb_collectors{state="down"}`))
	})
	t.Run("takeover", func(t *testing.T) {
		state := cluster.LoadConfigStore(t.Context()).Snapshot()
		owner := state.Journals[state.Ranges[0].Owner].Node
		require.NoError(t, cluster.Kill(owner))
		if cluster.GetProcess(owner).HTTPURL == url {
			url = cluster.GetProcess(localcluster.NodeName(1)).HTTPURL
		}
		waitForStates(t, url, expected)
	})
	t.Run("forget", func(t *testing.T) {
		request, err := http.NewRequestWithContext(ctx, http.MethodDelete, url+"/v1/collectors?name=third", nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, http.StatusNotFound, response.StatusCode)
		require.NotRegexp(t, `(?m)^(retired|second) `, runCommand(t, "devices", "--forget", "second"))
	})
	stopSending()
	<-isStopped
	f.checkValues(connection)

	t.Run("tag file", func(t *testing.T) {
		streams := f.waitUntilStored(connection)[:2]
		path := filepath.Join(t.TempDir(), "tags.csv")
		// runTag returns the output, and the tag "kv" of streams.
		runTag := func(header string, arguments ...string) (output string, values []string) {
			rows := []string{header, streams[0].Name + ",230,", streams[1].Name + ",69,", "typo,1,"}
			require.NoError(t, os.WriteFile(path, []byte(strings.Join(rows, "\r\n")), 0o600))
			output, _ = cluster.RunCommand(t.Context(), slices.Concat([]string{"tag", "--file", path}, arguments)...)
			stored, err := connection.Describe(t.Context(), series.ListIDs(streams))
			require.NoError(t, err)
			for index, stream := range stored {
				values = append(values, stream.Tags["kv"])
				delete(stream.Tags, "kv")
				require.True(t, maps.Equal(streams[index].Tags, stream.Tags), "the other tags are %v", stream.Tags)
			}
			return output, values
		}
		for _, step := range []struct {
			header, flag, output string
			values               []string
		}{
			{"name,kv,unit", "--dry-run", streams[1].Name + `: kv="69"`, []string{"", ""}},
			{"name,kv,unit", "--encoding=utf-8", `line 4: no stream is called "typo"`, []string{"", ""}},
			{"name,kv,unit", "--skip-unknown", "Updated the tags of 2 streams. Unchanged: 0. Unknown: 1.", []string{"230", "69"}},
			{"Name,KV", "--skip-unknown", "Unchanged: 2.", []string{"230", "69"}},
		} {
			output, values := runTag(step.header, step.flag)
			require.Contains(t, output, step.output)
			require.Equal(t, step.values, values, output)
		}
	})
}
