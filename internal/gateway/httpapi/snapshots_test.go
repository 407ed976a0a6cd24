//go:build e2e

package httpapi

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

// measureFlushedBytes returns the size of the objects of flushes in a cluster's data directory.
func measureFlushedBytes(directory string) (sizeBytes int64) {
	root := filepath.Join(directory, localcluster.ObjectDirectoryName)
	_ = filepath.Walk(root, func(path string, info fs.FileInfo, err error) error { // Objects are deleted meanwhile.
		if first, _, _ := strings.Cut(strings.TrimPrefix(path, root+"/"), "/"); err == nil && !info.IsDir() && len(first) == 16 {
			sizeBytes += info.Size()
		}
		return nil
	})
	return sizeBytes
}

// writeNoise writes the times 0 to pointCount-1, with about 7 bytes for each point.
func (s *testServer) writeNoise(t *testing.T, name string, pointCount int) {
	run := client.Run{Stream: series.Named(name)}
	for index := range pointCount {
		run.Points.Times = append(run.Points.Times, int64(index))
		run.Points.Values = append(run.Points.Values, rand.Float64())
	}
	writer := s.client.NewWriter(client.WriterOptions{})
	defer writer.Close()
	_, err := writer.Write(t.Context(), run)
	require.NoError(t, err)
	require.NoError(t, writer.Flush(t.Context()))
}

// waitForCollections causes flushes until the garbage collector has deleted objects in several cycles.
func (s *testServer) waitForCollections(t *testing.T) {
	const cycleCount = 5
	getDeletedBytes := func() (total float64) {
		for _, node := range s.cluster.Processes(localcluster.RoleNode) {
			total += clustertest.GetMetric(node.HTTPURL, "phasordb_gc_deleted_bytes_total")
		}
		return total
	}
	for range cycleCount {
		deadline := time.Now().Add(time.Minute)
		for initial := getDeletedBytes(); getDeletedBytes() <= initial; time.Sleep(50 * time.Millisecond) {
			require.False(t, time.Now().After(deadline), "the garbage collector deletes no object")
			for index := range 8 {
				s.writeNoise(t, fmt.Sprint("garbage/", index), 1)
			}
		}
	}
}

func startServerWithFrequentFlushes(t *testing.T) (_ *testServer, directory string) {
	directory = t.TempDir()
	arguments := map[localcluster.Role][]string{localcluster.RoleNode: {"--flush-interval=200ms"}}
	return startTestServer(t, localcluster.Config{NodeCount: 2, RangeCount: 8, DataDirectory: directory, ExtraArgs: arguments}), directory
}

func TestSnapshots(t *testing.T) {
	const pointCount, noiseBytes = 100_000, 600_000
	s, directory := startServerWithFrequentFlushes(t)
	s.requireStatus(t, "POST /v1/snapshots", `{"name":"empty"}`, http.StatusOK)
	s.writeNoise(t, "a", pointCount)
	s.writeNoise(t, "b", 10)
	parameters := map[string]string{"windows": "&width=999", "batch/windows": "&width=999", "nearest": "&time=7",
		"excursions": "&above=0.9999", "events": "&above=0.9999", "quality": "&rate=1e9&start=0&end=100",
		"completeness": "&rate=1e9", "changes": "&since=empty"}
	replies := map[string]string{}
	for path := range export.Kinds {
		line := "GET /v1/" + path + "?stream=a" + parameters[path]
		replies[line] = s.requireStatus(t, line, "", http.StatusOK)
	}
	for _, line := range []string{"GET /v1/streams?prefix=", "GET /v1/join?prefix=&end=20&format=parquet"} {
		replies[line] = s.requireStatus(t, line, "", http.StatusOK)
	}
	event := s.requireStatus(t, "GET /v1/raw?stream=a&start=5000&end=6000", "", http.StatusOK)
	s.requireStatus(t, "POST /v1/snapshots", `{"name":"report"}`, http.StatusOK)
	created := s.requireStatus(t, "POST /v1/snapshots", `{"name":"event","streams":["a"],"start":5000,"end":"6000"}`, http.StatusOK)
	require.Contains(t, created, `"stream_count":1,"point_count":1000,`)

	t.Run("InvalidRequestsAreRefused", func(t *testing.T) {
		for body, expected := range map[string]int{
			`{"name":"report"}`:                         http.StatusConflict,
			`{"name":"a/b"}`:                            http.StatusBadRequest,
			`{"name":"x","stream":"a"}`:                 http.StatusBadRequest,
			`{"name":"x","streams":[]}`:                 http.StatusBadRequest,
			`{"name":"x","streams":["a"],"prefix":"a"}`: http.StatusBadRequest,
			`{"name":"x","start":5,"end":5}`:            http.StatusBadRequest,
			`{"name":"x","streams":["a","typo"]}`:       http.StatusNotFound,
			`{"name":"x","prefix":"typo"}`:              http.StatusNotFound,
		} {
			s.requireStatus(t, "POST /v1/snapshots", body, expected)
		}
		s.requireStatus(t, "GET /v1/raw?stream=a&snapshot=x", "", http.StatusNotFound)
		s.requireStatus(t, "GET /v1/raw?stream=a&snapshot=", "", http.StatusBadRequest)
		s.requireStatus(t, "DELETE /v1/snapshots/x", "", http.StatusNotFound)
	})
	t.Run("EveryQueryRepeatsItsResultAfterTheRetention", func(t *testing.T) {
		s.writeNoise(t, "a", 50)
		s.writeNoise(t, "c", 50)
		require.NoError(t, s.client.SetRetention(t.Context(), time.Hour))
		require.Eventually(t, func() bool {
			return s.requireStatus(t, "GET /v1/raw?stream=a", "", http.StatusOK) == `{"times":[],"values":[]}`
		}, time.Minute, 50*time.Millisecond)
		s.waitForCollections(t)
		for line, expected := range replies {
			s.expectReply(t, line+"&snapshot=report", "", expected)
		}
		listed := s.requireStatus(t, "GET /v1/snapshots", "", http.StatusOK)
		require.Regexp(t, fmt.Sprintf(`"report".*"stream_count":2,"point_count":%d,"size_bytes":\d{6}}.*"event".*"size_bytes":\d{4}}`, pointCount+10), listed)
		require.Greater(t, measureFlushedBytes(directory), int64(noiseBytes))
	})
	t.Run("PartialSnapshotPinsNoOtherData", func(t *testing.T) {
		s.requireStatus(t, "DELETE /v1/snapshots/report?created=1", "", http.StatusNotFound)
		s.requireStatus(t, "DELETE /v1/snapshots/report", "", http.StatusOK)
		s.requireStatus(t, "GET /v1/raw?stream=a&snapshot=report", "", http.StatusNotFound)
		require.Eventually(t, func() bool { return measureFlushedBytes(directory) < noiseBytes/50 }, time.Minute, 50*time.Millisecond)
		s.expectReply(t, "GET /v1/raw?stream=a&snapshot=event", "", event)
		s.requireStatus(t, "GET /v1/snapshots/event", "", http.StatusOK)
	})
}

func TestLongListOfSnapshotsIsMeasuredOnRequest(t *testing.T) {
	const streamCount = 25_001
	s, ctx := startTestServer(t, localcluster.Config{NodeCount: 1, RangeCount: 16}), t.Context()
	writer := s.client.NewWriter(client.WriterOptions{})
	defer writer.Close()
	runs := make([]client.Run, streamCount)
	for version := range 2 {
		for index := range runs {
			points := series.Points{Times: []int64{0}, Values: []float64{float64(version)}}
			runs[index] = client.Run{Stream: series.Named(fmt.Sprint(index)), Points: points}
		}
		_, err := writer.Write(ctx, runs...)
		require.NoError(t, err)
		require.NoError(t, writer.Flush(ctx))
		_, err = s.client.CreateSnapshot(ctx, fmt.Sprint("version-", version), series.SnapshotSelection{})
		require.NoError(t, err)
	}
	overwritten, err := s.client.GetSnapshot(ctx, "version-0")
	require.NoError(t, err)
	require.Equal(t, series.SnapshotCost{StreamCount: streamCount, PointCount: streamCount}, overwritten.Cost)
	expected, err := s.client.MeasureSnapshot(ctx, overwritten)
	require.NoError(t, err)
	require.NotZero(t, expected.SizeBytes)
	counts := fmt.Sprintf(`"stream_count":%d,"point_count":%[1]d`, streamCount)
	measured := fmt.Sprintf(`%s,"size_bytes":%d}`, counts, expected.SizeBytes)
	for target, part := range map[string]string{"": counts + "}", "?measure=true": measured, "/version-0": measured} {
		require.Contains(t, s.requireStatus(t, "GET /v1/snapshots"+target, "", http.StatusOK), part)
	}
}
