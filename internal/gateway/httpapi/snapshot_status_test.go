//go:build e2e

package httpapi

import (
	"fmt"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/series"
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
	ticket, err := pbconnect.NewTicketServiceClient(http.DefaultClient, s.cluster.URL()).IssueTicket(t.Context(), new(pb.IssueTicketRequest))
	require.NoError(t, err)
	request.Ticket = ticket
	_, err = pbconnect.NewSnapshotServiceClient(http.DefaultClient, s.cluster.URL()).CreateSnapshot(t.Context(), request)
	return err
}

func testDuplicateStatusName(t *testing.T, s *testServer) {
	name := "duplicate/V@" + series.IDFromName("own").String()
	selection := series.SnapshotSelection{Streams: []series.StreamID{series.IDFromName(name)}}
	s.writeStream(t, name, "", "1", "100")
	_, err := s.client.CreateSnapshot(t.Context(), "before", selection)
	require.NoError(t, err)
	for _, seed := range []string{"first", "second"} {
		body := fmt.Sprintf(`{"streams":[{"id":"%s","name":"duplicate/status","times":[1],"values":[0]}]}`, series.IDFromName(seed))
		status, reply := s.send(t, "POST /v1/write", body)
		require.Equal(t, http.StatusOK, status, reply)
	}
	s.expectRows(t, map[string]string{"excursions?below=90&snapshot=before&stream=" + name: ""})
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
	request := &pb.CreateSnapshotRequest{Name: "earlier", Selection: &pb.SnapshotSelection{Prefix: "earlier/V"}}
	_, err := pbconnect.NewSnapshotServiceClient(http.DefaultClient, s.cluster.URL()).CreateSnapshot(t.Context(), request)
	require.ErrorContains(t, err, series.ErrOutdatedClient.Message)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	_, err = s.client.GetSnapshot(t.Context(), request.Name)
	require.True(t, series.HasCode(err, series.CodeNotFound), "err=%v", err)
}
