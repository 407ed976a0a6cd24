package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestPartialSnapshotSelection(t *testing.T) {
	server := startTestServer(t, localcluster.Config{NodeCount: 1})
	for name, test := range map[string]func(*testing.T, *testServer){
		"DuplicateStatusName": testDuplicateStatusName, "DeletedMatch": testDeletedMatch, "EarlierClient": testSnapshotOfAnEarlierClient,
	} {
		t.Run(name, func(t *testing.T) { test(t, server) })
	}
}

// createListedSnapshot sends request for exactly the streams called names, without the additions of the client.
func (s *testServer) createListedSnapshot(t *testing.T, request *pb.CreateSnapshotRequest, names ...string) error {
	var selection series.SnapshotSelection
	for _, name := range names {
		selection.Streams = append(selection.Streams, series.IDFromName(name))
	}
	request.Selection = pb.NewSnapshotSelection(selection)
	_, err := pbconnect.NewSnapshotServiceClient(http.DefaultClient, s.cluster.URL()).CreateSnapshot(t.Context(), request)
	return err
}

func testDuplicateStatusName(t *testing.T, s *testServer) {
	selection := series.SnapshotSelection{Streams: []series.StreamID{series.IDFromName("duplicate/V")}}
	s.writeStream(t, "duplicate/V", "", "1", "100")
	_, err := s.client.CreateSnapshot(t.Context(), "before", selection)
	require.NoError(t, err)
	for _, seed := range []string{"first", "second"} {
		body := fmt.Sprintf(`{"streams":[{"id":"%s","name":"duplicate/status","times":[1],"values":[0]}]}`, series.IDFromName(seed))
		status, reply := s.send(t, "POST /v1/write", body)
		require.Equal(t, http.StatusOK, status, reply)
	}
	s.expectRows(t, map[string]string{"excursions?stream=duplicate/V&below=90&snapshot=before": ""})
	after, err := s.client.CreateSnapshot(t.Context(), "after", selection)
	require.NoError(t, err)
	require.EqualValues(t, 3, after.Cost.StreamCount)
}

func testDeletedMatch(t *testing.T, s *testServer) {
	s.writeStream(t, "match/kept", "", "1", "100")
	names := []string{"match/kept", "match/deleted"}
	require.ErrorContains(t, s.createListedSnapshot(t, &pb.CreateSnapshotRequest{Name: "listed"}, names...), "do not exist")
	require.NoError(t, s.createListedSnapshot(t, &pb.CreateSnapshotRequest{Name: "matched", AllowsMissingStreams: true}, names...))
}

func testSnapshotOfAnEarlierClient(t *testing.T, s *testServer) {
	s.writeStream(t, "earlier/V", `"unit":"V"`, "1,2,3", "100,0,100")
	s.writeStream(t, "earlier/status", "", "1,2,3", "0,32768,0")
	require.NoError(t, s.createListedSnapshot(t, &pb.CreateSnapshotRequest{Name: "earlier"}, "earlier/V"))
	status, reply := s.send(t, escapeQuery("excursions?stream=earlier/V&below=90&snapshot=earlier&format=csv"), "")
	require.Equal(t, http.StatusOK, status, reply)
	var err error
	if strings.Contains(reply, "earlier/V") {
		err = fmt.Errorf("a flagged sample is a sag: %s", reply)
	}
	expectedfailure.RequireFailure(t, err, "a flagged sample is a sag")
}
