//go:build e2e

package faulttest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// nameUpgrade is a cluster that release 0.4.0 has created, with the streams whose names have since got a syntax.
type nameUpgrade struct {
	t                     *testing.T
	cluster               *clustertest.Cluster
	oldBinary, binaryLink string
	// formerNames were written without an ID. Each has a point at the times from 1 to pointCount.
	formerNames []string
	pointCount  int
}

const (
	influxPath = "/api/v2/write?bucket=grid&org=north"
	influxName = "grid/m/host=::1/f"
)

func (u *nameUpgrade) send(node int, method, path, body string) (int, string) {
	u.t.Helper()
	request, err := http.NewRequestWithContext(u.t.Context(), method, u.cluster.GetProcess(localcluster.NodeName(node)).HTTPURL+path, strings.NewReader(body))
	require.NoError(u.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(u.t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	require.NoError(u.t, err)
	return response.StatusCode, string(reply)
}

func (u *nameUpgrade) requireReply(node int, method, path, body string, expectedStatus int, expectedText string) {
	u.t.Helper()
	status, reply := u.send(node, method, path, body)
	require.Equal(u.t, expectedStatus, status, "%s %s %s: %s", method, path, body, reply)
	require.Contains(u.t, reply, expectedText, path)
}

func formatWrite(name string, timestamp int) string {
	return fmt.Sprintf(`{"streams":[{"name":%q,"times":[%d],"values":[1]}]}`, name, timestamp)
}

// continueFormerStreams adds a point to each of them through node, and reads all their points through each node.
func (u *nameUpgrade) continueFormerStreams(node int) {
	u.t.Helper()
	u.pointCount++
	for _, name := range u.formerNames {
		u.requireReply(node, "POST", "/v1/write", formatWrite(name, u.pointCount), http.StatusOK, "")
	}
	u.requireReply(node, "POST", influxPath, fmt.Sprint("m,host=::1 f=1 ", u.pointCount), http.StatusNoContent, "")
	for reader := range 2 {
		for _, name := range append(u.formerNames, influxName) {
			u.requireReply(reader, "GET", "/v1/windows?width=100&stream="+url.QueryEscape(name), "", http.StatusOK, fmt.Sprintf(`"count":[%d]`, u.pointCount))
		}
		// Programs find their columns by name, so results must call the stream as release 0.4.0 did.
		u.requireReply(reader, "GET", "/v1/join?format=csv&stream="+url.QueryEscape(influxName), "", http.StatusOK, "time,"+influxName+"\n")
		u.requireReply(reader, "GET", "/v1/streams?prefix=grid/", "", http.StatusOK, fmt.Sprintf(`"name":%q`, influxName))
		u.requireReply(reader, "GET", "/v1/streams?prefix=grid/&after="+url.QueryEscape(influxName), "", http.StatusOK, `"streams":[]`)
	}
}

func (u *nameUpgrade) upgradeServers(names ...string) {
	u.t.Helper()
	script := fmt.Sprintf("#!/bin/sh\nPHASORDB_INFLUX_BUCKET_ORG=grid=north exec %q \"$@\"\n", clustertest.Binary(u.t))
	require.NoError(u.t, renameio.WriteFile(u.binaryLink, []byte(script), 0o700))
	u.restartServers(names...)
}

func (u *nameUpgrade) restartServers(names ...string) {
	u.t.Helper()
	for _, name := range names {
		require.NoError(u.t, u.cluster.Terminate(name))
		require.NoError(u.t, u.cluster.Restart(name))
		require.Eventually(u.t, func() bool {
			response, err := http.Get(u.cluster.GetProcess(name).HTTPURL + "/healthz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}, recoveryTimeout, 20*time.Millisecond, name)
	}
}

// importColumn imports one point at the given second as the stream prefix/V. A client that keeps retrying fails at the timeout.
func (u *nameUpgrade) importColumn(binary, prefix string, second int, timeout time.Duration) error {
	path := filepath.Join(u.t.TempDir(), "table.csv")
	require.NoError(u.t, os.WriteFile(path, fmt.Appendf(nil, "time,V\n2024-01-01T00:00:%02dZ,1\n", second), 0o600))
	ctx, cancel := context.WithTimeout(u.t.Context(), timeout)
	defer cancel()
	if output, err := exec.CommandContext(ctx, binary, "import", path, "--prefix", prefix, "--url", u.cluster.URL()).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func startNameUpgrade(t *testing.T, formerNames ...string) *nameUpgrade {
	t.Parallel()
	built := buildRelease(t, fourthRelease)
	clustertest.ReserveCPUs(t, 4)
	u := &nameUpgrade{t: t, oldBinary: built.server, binaryLink: filepath.Join(t.TempDir(), "phasordb"), formerNames: formerNames}
	require.NoError(t, renameio.Symlink(u.oldBinary, u.binaryLink))
	u.cluster = clustertest.Start(t, localcluster.Config{Binary: u.binaryLink, NodeCount: 2})
	return u
}

// finalize follows the upgrade of node 0.
func (u *nameUpgrade) finalize() {
	u.t.Helper()
	u.upgradeServers(append(u.cluster.ListNames(localcluster.RoleCoordinator, localcluster.RoleJournal), localcluster.NodeName(1))...)
	_, err := u.cluster.RunConfigStoreCommand(u.t.Context(), "finalize", "--wait=1m")
	require.NoError(u.t, err)
}

// waitForListing returns when each node accepts a new name with a placement key.
func (u *nameUpgrade) waitForListing() {
	u.t.Helper()
	for node := range 2 {
		require.Eventually(u.t, func() bool {
			status, _ := u.send(node, "POST", "/v1/write", formatWrite("new::a/V", 1))
			return status == http.StatusOK
		}, recoveryTimeout, 20*time.Millisecond)
	}
}

func TestNamesAcrossAnUpgrade(t *testing.T) {
	keyedID := series.IDFromName("looks::keyed") // It is both the ID of the stream "own", and the end of a former name.
	u := startNameUpgrade(t, "old::a", "old@"+keyedID.String())
	newBinary, ownID, otherID := clustertest.Binary(t), uuid.New(), uuid.New()
	u.requireReply(0, "POST", "/v1/write", fmt.Sprintf(`{"streams":[{"name":"own::b","id":%q,"times":[1],"values":[7]}]}`, otherID), http.StatusOK, "")
	u.requireReply(0, "POST", "/v1/write", fmt.Sprintf(`{"streams":[{"name":"own","id":%q,"times":[1],"values":[7]},`+
		`{"name":"pmu/V","times":[1,2],"values":[100,0]},{"name":"pmu/status","id":%q,"times":[1,2],"values":[0,32768]}]}`, keyedID, ownID), http.StatusOK, "")
	require.NoError(t, u.importColumn(u.oldBinary, "imported::a", 1, recoveryTimeout))
	u.continueFormerStreams(0)
	checkOwnIDs := func() {
		u.requireReply(0, "GET", "/v1/raw?stream=own@"+keyedID.String(), "", http.StatusOK, `"values":[7]`)
		u.requireReply(0, "GET", `/v1/raw?quantity=%22pmu/V%22`, "", http.StatusOK, `"values":[100]`)
		for _, request := range [][2]string{{"GET", "/v1/raw"}, {"GET", "/v1/subscribe"}, {"DELETE", "/v1/streams"}} {
			u.requireReply(0, request[0], request[1]+"?stream=own", "", http.StatusNotFound, "own@"+keyedID.String())
		}
		u.requireReply(0, "GET", "/v1/raw?stream=unknown", "", http.StatusOK, `"times":[]`)
		u.requireReply(0, "GET", "/v1/streams?stream=own&unknown=omit", "", http.StatusOK, `"streams":[]`)
	}

	u.upgradeServers(localcluster.NodeName(0))
	u.continueFormerStreams(0)
	u.continueFormerStreams(1)
	checkOwnIDs()
	for _, name := range []string{"new::a", "new@" + uuid.NewString()} {
		u.requireReply(0, "POST", "/v1/write", formatWrite(name, 1), http.StatusServiceUnavailable, "format version 5")
	}
	u.requireReply(1, "POST", "/v1/write", formatWrite("late::a", 1), http.StatusOK, "") // The old gateway still creates former names.
	u.requireReply(0, "POST", "/api/v2/write?bucket=other&org=north", "m f=1 1", http.StatusServiceUnavailable, "--influx-bucket-org other=north")

	u.finalize()
	u.waitForListing()
	for node := range 2 {
		u.continueFormerStreams(node)
	}
	checkOwnIDs()
	u.requireReply(0, "GET", "/v1/raw?stream=own::b", "", http.StatusNotFound, "own::b@"+otherID.String())
	u.requireReply(0, "GET", "/v1/raw?stream=late::a", "", http.StatusOK, `"times":[1]`)
	u.requireReply(0, "POST", "/api/v2/write?bucket=grid&org=south", "m f=1 1", http.StatusServiceUnavailable, "--influx-prefixed-org south")

	require.NoError(t, u.importColumn(u.oldBinary, "imported::a", 2, recoveryTimeout))
	require.NoError(t, u.importColumn(newBinary, "imported::a", 3, recoveryTimeout))
	require.Error(t, u.importColumn(u.oldBinary, "new::a", 1, 3*time.Second))
	output, err := exec.CommandContext(t.Context(), u.oldBinary, "query", "latest", "new::a/V", "--url", u.cluster.URL()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "1970")
	u.checkGoClient()

	destination := localcluster.FileURL(t.TempDir())
	_, err = u.cluster.RunCommand(t.Context(), "backup-data", destination, "--url", u.cluster.URL())
	require.NoError(t, err)
	backup := *u
	backup.cluster = clustertest.Start(t, localcluster.Config{Binary: u.binaryLink, NodeCount: 2, ObjectStoreURL: destination, OpensBackup: true})
	backup.continueFormerStreams(0)
	backup.checkStreamNames()
	require.NoError(t, u.cluster.WipeAndRestoreConfigStore(t.Context()))
	u.continueFormerStreams(0)
	checkOwnIDs()
	u.checkStreamNames()
}

// TestLineProtocolAcrossAnUpgrade has writers that resend each batch until it is stored, as Telegraf does. Each
// batch continues a series with "::" and starts another, so that names are created in every phase of the upgrade.
func TestLineProtocolAcrossAnUpgrade(t *testing.T) {
	u := startNameUpgrade(t)
	const writerCount = 4
	var isStopped atomic.Bool
	var batchCounts [writerCount]atomic.Int64
	var writers errgroup.Group
	for index := range writerCount {
		writers.Go(func() error {
			for attempt := index; !isStopped.Load() && t.Context().Err() == nil; attempt++ {
				next := batchCounts[index].Load() + 1
				lines := fmt.Sprintf("m,host=%[1]d::%[2]d f=1 1\nm,host=%[1]d::%[3]d f=1 2\n", index, next, next-1)
				response, err := http.Post(u.cluster.GetProcess(localcluster.NodeName(attempt%2)).HTTPURL+influxPath, "", strings.NewReader(lines))
				switch {
				case err != nil || response.Body.Close() != nil || response.StatusCode >= http.StatusInternalServerError:
				case response.StatusCode == http.StatusNoContent:
					batchCounts[index].Store(next)
				default:
					return fmt.Errorf("the batch %q has the status %d", lines, response.StatusCode)
				}
				time.Sleep(5 * time.Millisecond)
			}
			return nil
		})
	}
	waitForProgress := func() {
		for index := range batchCounts {
			expected := batchCounts[index].Load() + 10
			require.Eventually(t, func() bool { return batchCounts[index].Load() >= expected }, recoveryTimeout, 20*time.Millisecond)
		}
	}
	waitForProgress()
	u.upgradeServers(localcluster.NodeName(0))
	waitForProgress()
	u.finalize()
	u.waitForListing()
	waitForProgress()
	isStopped.Store(true)
	require.NoError(t, writers.Wait())

	connection := u.cluster.ConnectClient(t.Context())
	for index := range batchCounts {
		var ids []series.StreamID
		for batch := range batchCounts[index].Load() - 1 {
			ids = append(ids, connection.ResolveName(fmt.Sprintf("grid/m/host=%d::%d/f", index, batch+1)).ID)
		}
		windows, err := connection.WindowsMany(t.Context(), ids, series.Interval{Start: 0, End: 10}, 10)
		require.NoError(t, err)
		for batch, window := range windows {
			require.EqualValues(t, 2, window[0].Count, "writer %d, batch %d", index, batch+1)
		}
	}
}

func TestNewLiteralIDInFlightAtTheFinalizationBlocksNoWriter(t *testing.T) {
	u := startNameUpgrade(t)
	u.upgradeServers(u.cluster.ListNames(localcluster.RoleNode)...)
	ctx, cancel := context.WithTimeout(t.Context(), 4*recoveryTimeout)
	defer cancel()
	connection := u.cluster.ConnectClient(ctx)
	writer := connection.NewWriter(client.WriterOptions{})
	defer writer.Close()
	literal, plain := connection.ResolveName("late::a"), series.Named("plain")
	for series.RangeOf(plain.ID, connection.RangeCount()) != series.RangeOf(literal.ID, connection.RangeCount()) {
		plain = series.Named("plain/" + uuid.NewString())
	}
	set, err := writer.NewStreamSet([]series.Stream{plain})
	require.NoError(t, err)
	_, err = set.WriteRun(ctx, series.RunID{1}, []int64{1}, []float64{1}) // The next writes wait behind it until the finalization.
	require.NoError(t, err)
	refused, err := writer.Write(ctx, client.Run{Stream: literal, Points: series.Points{Times: []int64{1}, Values: []float64{1}}})
	require.NoError(t, err)
	later, err := set.Write(ctx, []int64{2}, []float64{1})
	require.NoError(t, err)

	u.finalize()
	ctx, cancel = context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	require.NoError(t, later.Wait(ctx))
	require.True(t, series.AsError(refused.Wait(ctx)).Retryable())
}

func TestTooManyFormerNames(t *testing.T) {
	u := startNameUpgrade(t, "old::a", "old@"+uuid.NewString())
	var lines strings.Builder
	for index := range formernames.MaxNameCount {
		fmt.Fprintf(&lines, "m,host=::%d f=1 1\n", index)
	}
	u.requireReply(0, "POST", "/write?db=many", lines.String(), http.StatusNoContent, "")
	u.continueFormerStreams(0)
	u.upgradeServers(localcluster.NodeName(0))
	u.finalize()
	u.waitForListing()
	u.continueFormerStreams(0)
	u.requireReply(1, "POST", "/write?db=many", "m,host=::7 f=1 2", http.StatusNoContent, "")
	u.requireReply(0, "GET", "/v1/raw?stream=many/m/host=::7/f", "", http.StatusOK, `"times":[1,2]`)
	require.NoError(t, u.importColumn(u.oldBinary, "new::a", 1, recoveryTimeout))
	u.requireReply(0, "GET", "/v1/windows?max_windows=1&stream=new::a/V", "", http.StatusOK, `"count":[2]`)
}

func (u *nameUpgrade) checkGoClient() {
	connection, err := client.Connect(u.t.Context(), u.cluster.URL(), client.Options{})
	require.NoError(u.t, err)
	defer connection.Close()
	writer := connection.NewWriter(client.WriterOptions{})
	defer writer.Close()
	set, err := writer.NewStreamSet([]series.Stream{series.Named("imported::a/V")})
	require.NoError(u.t, err)
	ack, err := set.Write(u.t.Context(), []int64{4}, []float64{1})
	require.NoError(u.t, err)
	require.NoError(u.t, ack.Wait(u.t.Context()))
	_, err = connection.Raw(u.t.Context(), series.IDFromName("imported::a/V"), series.AllTime)
	require.ErrorContains(u.t, err, "release 0.4.0")
	points, err := connection.Raw(u.t.Context(), connection.ResolveName("imported::a/V").ID, series.AllTime)
	require.NoError(u.t, err)
	require.Len(u.t, points.Times, 4)
	u.checkStreamNames()
}

// checkStreamNames requires that no name has a second stream.
func (u *nameUpgrade) checkStreamNames() {
	connection := u.cluster.ConnectClient(u.t.Context())
	streams, _, err := connection.FindStreams(u.t.Context(), series.StreamFilter{}, 0)
	require.NoError(u.t, err)
	var baseNames []string
	for _, stream := range streams {
		require.Equal(u.t, stream.ID, connection.ResolveName(stream.Name).ID, stream.Name)
		baseNames = append(baseNames, stream.BaseName())
	}
	require.ElementsMatch(u.t, append(u.formerNames, influxName, "own", "own::b", "pmu/V", "pmu/status", "imported::a/V", "late::a", "new::a/V"), baseNames)
}

func TestKnownIssueDamagedMetadataAtTheFinalization(t *testing.T) {
	const damagedName = "meter/voltage"
	u := startNameUpgrade(t, "old::a")
	u.continueFormerStreams(0)
	u.requireReply(0, "POST", "/v1/write", formatWrite(damagedName, 1), http.StatusOK, "")
	u.requireReply(0, "POST", "/v1/snapshots", `{"name":"flushed"}`, http.StatusOK, "")
	paths, err := filepath.Glob(filepath.Join(u.cluster.GetObjectDirectory(), "*", "*-0"))
	require.NoError(t, err)
	replaceText := func(from, to string) {
		for _, path := range paths {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(data, []byte(from), []byte(to)), 0o600))
		}
	}
	replaceText(damagedName, strings.ToUpper(damagedName))
	u.upgradeServers(localcluster.NodeName(0))
	u.finalize()
	require.Eventually(t, func() bool {
		return u.cluster.CountLogEntries(localcluster.NodeName(0), "cannot list the stored names") > 0
	}, recoveryTimeout, 20*time.Millisecond)
	if status, reply := u.send(0, "POST", "/v1/write", formatWrite("old::a", 1)); status != http.StatusOK {
		err = fmt.Errorf("the write to an intact stream has the status %d: %s", status, reply)
	}
	expectedfailure.RequireFailure(t, err, "status 503")

	replaceText(strings.ToUpper(damagedName), damagedName)
	u.waitForListing()
	u.continueFormerStreams(0)
}
