//go:build e2e

package httpapi

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
)

func TestUnflushedDeletionsAreUndoneAfterTheirNodeCrashed(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 2, RangeCount: 8})
	s.requireStatus(t, "POST /v1/write", `{"streams":[{"name":"a","tags":{"unit":"V"},"times":[1,2,3,4],"values":[1,2,3,4]}]}`, http.StatusOK)
	s.requireStatus(t, "DELETE /v1/points?stream=a&start=2&end=4", "", http.StatusOK)
	s.requireStatus(t, "POST /v1/write", `{"streams":[{"name":"a","times":[3],"values":[30]}]}`, http.StatusOK)
	s.requireStatus(t, "DELETE /v1/streams?stream=a", "", http.StatusOK)
	listed := s.requireStatus(t, "GET /v1/deletions?prefix=a&since=now-1h", "", http.StatusOK)
	require.Regexp(t, `"name":"a",.*"start":2,"end":4,"whole_stream":false.*"name":"a",.*"whole_stream":true`, listed)

	require.NoError(t, s.cluster.Kill(s.client.OwnerOf(series.IDFromName("a")).Node))
	s.expectReply(t, "GET /v1/deletions", "", listed)
	deletions, err := s.client.ListDeletions(t.Context(), series.DeletionFilter{})
	require.NoError(t, err)
	s.requireStatus(t, "POST /v1/deletions/undo?deletion=1234&deletion="+deletions[1].ID.String(), "", http.StatusNotFound)
	s.requireStatus(t, "POST /v1/deletions/undo?stream=a&stream=unknown", "", http.StatusNotFound)
	s.expectReply(t, "GET /v1/deletions", "", listed)
	s.requireStatus(t, "POST /v1/deletions/undo?deletion="+deletions[1].ID.String(), "", http.StatusOK)
	s.expectReply(t, "GET /v1/raw?stream=a", "", `{"times":[1,3,4],"values":[1,30,4]}`)
	require.Contains(t, s.requireStatus(t, "GET /v1/streams?tag=unit=V", "", http.StatusOK), `"name":"a"`)
	s.requireStatus(t, "POST /v1/deletions/undo?stream=a", "", http.StatusOK)
	s.expectReply(t, "GET /v1/raw?stream=a", "", `{"times":[1,2,3,4],"values":[1,2,30,4]}`)

	s.expectReply(t, "GET /v1/deletions", "", `{"deletions":[]}`)
	s.requireStatus(t, "POST /v1/deletions/undo?stream=a", "", http.StatusNotFound)
	for _, parameters := range []string{"", "deletion=xyz", "since=never", "since=1799504366", "since=20240131", "start=1"} {
		s.requireStatus(t, "POST /v1/deletions/undo?"+parameters, "", http.StatusBadRequest)
	}
}

func TestDeletedPointsHoldTheirSpaceOnlyForTheUndoPeriod(t *testing.T) {
	const pointCount, noiseBytes = 100_000, 600_000
	s, directory := startServerWithFrequentFlushes(t)
	s.writeNoise(t, "a", pointCount)
	expected := s.requireStatus(t, "GET /v1/raw?stream=a", "", http.StatusOK)
	require.Eventually(t, func() bool { return measureFlushedBytes(directory) > noiseBytes }, time.Minute, 50*time.Millisecond)
	s.requireStatus(t, "DELETE /v1/streams?stream=a", "", http.StatusOK)
	s.waitForCollections(t)
	s.requireStatus(t, "POST /v1/deletions/undo?stream=a", "", http.StatusOK)
	require.True(t, expected == s.requireStatus(t, "GET /v1/raw?stream=a", "", http.StatusOK))

	s.requireStatus(t, "DELETE /v1/streams?stream=a", "", http.StatusOK)
	s.expectReply(t, "PUT /v1/deletions/period", `{"period":"2s"}`, `{"undo_period":2000000000}`)
	require.Eventually(t, func() bool { return measureFlushedBytes(directory) < noiseBytes/50 }, time.Minute, 50*time.Millisecond)
	s.requireStatus(t, "POST /v1/deletions/undo?stream=a", "", http.StatusNotFound)
}

func TestUndoPeriodOfZeroMakesUnflushedDeletionsPermanent(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 2, RangeCount: 8})
	for _, name := range []string{"a", "b", "c", "d"} {
		s.requireStatus(t, "POST /v1/write", `{"streams":[{"name":"`+name+`","times":[1],"values":[1]}]}`, http.StatusOK)
		s.requireStatus(t, "DELETE /v1/streams?stream="+name, "", http.StatusOK)
	}
	s.requireStatus(t, "PUT /v1/deletions/period", `{"period":"0"}`, http.StatusOK)
	s.requireStatus(t, "PUT /v1/deletions/period", `{"period":"7d"}`, http.StatusOK)
	s.expectReply(t, "GET /v1/deletions", "", `{"deletions":[]}`)
}
