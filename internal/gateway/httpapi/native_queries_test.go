package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

// searchResult is the answer of one interface for one stream.
type searchResult struct {
	rows, warnings []string
}

func (r *searchResult) addExcursion(name string, run series.Excursion) {
	r.rows = append(r.rows, fmt.Sprintf("%s,%d,%d,%d,%v", name, run.First, run.Last, run.Count, run.Extreme))
}

func (r *searchResult) addWarning(warning *pb.Warning) {
	r.warnings = append(r.warnings, fmt.Sprintf("%s,%s,%d", warning.Code, warning.Name, warning.Count))
}

func searchWithClient(t *testing.T, connection *client.Client, name string, threshold series.Threshold) (result searchResult) {
	for part, err := range connection.ScanExcursions(t.Context(), []series.StreamID{series.IDFromName(name)}, series.AllTime, threshold) {
		require.NoError(t, err)
		for _, run := range part.Data {
			result.addExcursion(name, run)
		}
		for _, warning := range part.Warnings {
			result.addWarning(pb.NewWarnings([]series.Warning{warning})[0])
		}
	}
	return result
}

// queryOwner repeats request after a retryable error, because a range can move at any time.
func (s *testServer) queryOwner(t *testing.T, id series.StreamID, request *pb.QueryRequest) *pb.Page {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the owner of stream %s has not answered", id)
		address := s.client.OwnerOf(id).Address
		if address == "" {
			continue
		}
		service := pbconnect.NewQueryServiceClient(http.DefaultClient, "http://"+address)
		response, err := service.Query(t.Context(), request)
		if err == nil {
			return response.Pages[0]
		}
		require.True(t, series.AsError(transport.FromRPCError(err)).Retryable(), "Query returned %v", err)
	}
}

// searchWithRPC reads one excursion in each page. It returns the warnings of the first page.
func (s *testServer) searchWithRPC(t *testing.T, snapshotID series.SnapshotID, name string, threshold series.Threshold) (result searchResult) {
	id := series.IDFromName(name)
	target := &pb.QueryRequest_Target{Stream: id[:], Interval: pb.NewInterval(series.AllTime)}
	kind := &pb.QueryRequest_Excursions{Threshold: threshold.Value, Below: threshold.Below, UsesStoredValues: threshold.UsesStoredValues}
	request := &pb.QueryRequest{
		Targets: []*pb.QueryRequest_Target{target}, PageBytes: 1, Snapshot: uint64(snapshotID), Kind: &pb.QueryRequest_Excursions_{Excursions: kind},
	}
	for isFirstPage := true; target.Interval != nil; isFirstPage = false {
		page := s.queryOwner(t, id, request)
		require.LessOrEqual(t, len(page.Excursions), 1)
		for _, run := range page.Excursions {
			result.addExcursion(name, run.ToSeries())
		}
		if isFirstPage {
			for _, warning := range page.Warnings {
				result.addWarning(warning)
			}
		}
		target.Interval = page.Remainder
	}
	return result
}

func TestEveryInterfaceFindsTheSameExcursions(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 2})
	const times, values = "1,2,3,4,5,6", "100,80,0,70,100,0"
	s.writeStream(t, "pmu/status", "", times, "0,0,32768,2048,0,8192")
	s.writeStream(t, "pmu/V", "", times, values)
	s.writeStream(t, "other/V", `"status_stream":"pmu/status"`, times, values)
	s.writeStream(t, "pmu/scaled", `"unit":"V","scale":"10"`, times, "10,8,0,10,10,0")
	s.writeStream(t, "pmu/flagged", "", "3,6", "0,0")
	s.writeStream(t, "plain/V", "", times, values)
	snapshot, err := s.client.CreateSnapshot(t.Context(), "before", series.SnapshotSelection{})
	require.NoError(t, err)

	const omitted = "bad_status,pmu/status,2"
	expectedByName := map[string]searchResult{
		"pmu/V":       {[]string{"pmu/V,2,2,1,80", "pmu/V,4,4,1,70"}, []string{omitted}},
		"other/V":     {[]string{"other/V,2,2,1,80", "other/V,4,4,1,70"}, []string{omitted}},
		"pmu/scaled":  {[]string{"pmu/scaled,2,2,1,80"}, []string{omitted}},
		"pmu/flagged": {nil, []string{omitted, "not_evaluated,pmu/flagged,0"}},
		"plain/V":     {[]string{"plain/V,2,4,3,0", "plain/V,6,6,1,0"}, nil},
	}
	threshold := series.Threshold{Value: 90, Below: true}
	for name, expected := range expectedByName {
		query := "excursions?below=90&stream=" + name
		s.expectRows(t, map[string]string{query: strings.Join(expected.rows, " ")})
		s.expectWarnings(t, map[string]string{query: strings.Join(expected.warnings, " ")})
		require.Equal(t, expected, searchWithClient(t, s.client, name, threshold))
		require.Equal(t, expected, s.searchWithRPC(t, 0, name, threshold))
	}

	stored := series.Threshold{Value: 90, Below: true, UsesStoredValues: true}
	expectedStored := searchResult{rows: []string{"pmu/scaled,1,6,6,0"}}
	require.Equal(t, expectedStored, searchWithClient(t, s.client, "pmu/scaled", stored))
	require.Equal(t, expectedStored, s.searchWithRPC(t, 0, "pmu/scaled", stored))

	// A snapshot has its own status words.
	s.writeStream(t, "pmu/status", "", times, "0,0,0,0,0,0")
	for name, expected := range expectedByName {
		require.Equal(t, expected, searchWithClient(t, s.client.WithSnapshot(snapshot), name, threshold))
		require.Equal(t, expected, s.searchWithRPC(t, snapshot.ID, name, threshold))
	}
}
