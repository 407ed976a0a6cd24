//go:build e2e

package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

func TestFleetQueries(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 2})
	// Device a sags at the times 2 and 3, b at 3 and 4, and c at 6. The zero of c is flagged, and d has a gap.
	for _, format := range []string{"plain/%s/%s", "keyed/%s::%s"} {
		const tags = `"unit":"V","nominal":"100","rate":"1e9"`
		s.writeStream(t, fmt.Sprintf(format, "a", "V"), tags, "1,2,3,4,5,6", "100,80,70,100,100,100")
		s.writeStream(t, fmt.Sprintf(format, "b", "V"), tags+`,"scale":"2"`, "1,2,3,4,5,6", "50,50,40,25,50,50")
		s.writeStream(t, fmt.Sprintf(format, "c", "V"), tags, "1,2,3,4,5,6", "0,101,102,103,104,60")
		s.writeStream(t, fmt.Sprintf(format, "c", "status"), "", "1,2,3,4,5,6", "32768,0,0,0,0,0")
		s.writeStream(t, fmt.Sprintf(format, "d", "V"), tags, "1,2,6", `99,"NaN",99`)
	}
	t.Run("Events", func(t *testing.T) { testEvents(t, s) })
	t.Run("Aggregate", func(t *testing.T) { testAggregate(t, s) })
	t.Run("Quality", func(t *testing.T) { testQuality(t, s) })
	t.Run("OwnersApplyStatusWords", func(t *testing.T) { testPushedStatusWords(t, s) })
	t.Run("ColumnarBatches", func(t *testing.T) { testColumnarBatches(t, s) })
	t.Run("ManyScans", func(t *testing.T) { testManyScans(t, s) })
	t.Run("DiverseThresholds", func(t *testing.T) { testDiverseThresholds(t, s) })
	t.Run("SteadyStreams", func(t *testing.T) { testSteadyStreams(t, s) })
	t.Run("WideEvent", func(t *testing.T) { testWideEvent(t, s) })
	t.Run("LongScans", func(t *testing.T) { testLongScans(t, s) })
	t.Run("Scans", func(t *testing.T) { testScans(t, s) })
}

func listDeviceIDs(format string) (ids []series.StreamID) {
	for _, device := range "abcd" {
		ids = append(ids, series.IDFromName(fmt.Sprintf(format, device)))
	}
	return ids
}

func testEvents(t *testing.T, s *testServer) {
	const events, a, b, c = "events?prefix=plain/&tag=unit=V", "2,5,plain/a/V,2,3,2,70,", "2,5,plain/b/V,3,4,2,50,", "6,7,plain/c/V,6,6,1,60,"
	s.expectRows(t, map[string]string{
		events + "&below=0.9&relative_to=nominal": b + "0.5,100,0.5 " + a + "0.3,100,0.7 " + c + "0.4,100,0.6",
		events + "&below=90&order=onset":          a + "0.222 " + b + "0.444 " + c + "0.333",
		events + "&below=1":                       "",
	})
	s.expectRefusals(t, map[string]string{events + "&below=1&order=name": "expected depth or onset", events: "above and below"})

	search := series.EventSearch{Threshold: series.Threshold{Value: 0.9, Below: true}, Base: series.BaseNominalTag}
	found, warnings, err := s.client.FindEvents(t.Context(), listDeviceIDs("keyed/%c::V"), series.AllTime, search)
	require.NoError(t, err)
	require.Len(t, found, 2)
	assert.Equal(t, []string{"keyed/b::V", "keyed/a::V"}, []string{found[0].Streams[0].Stream.Name, found[0].Streams[1].Stream.Name})
	require.Len(t, warnings, 1)
	assert.Equal(t, series.WarningBadStatus, warnings[0].Code)
}

func testAggregate(t *testing.T, s *testServer) {
	const aggregate = "aggregate?prefix=keyed/&tag=unit=V&end=3"
	s.writeStream(t, "angles/1", `"unit":"deg"`, "1,2", "170,10")
	s.writeStream(t, "angles/2", `"unit":"deg"`, "1,2", "-160,50")
	s.expectRows(t, map[string]string{
		aggregate:                          "1,3,99,99.667,100,100,1 2,3,80,93.667,100,101,21",
		aggregate + "&exclude_status=none": "1,4,0,74.75,99.5,100,100 2,3,80,93.667,100,101,21",
		aggregate + "&width=10":            "0,6,80,96.667,99.5,101,21",
		"aggregate?stream=plain/a/V&stream=plain/c/V&width=10&end=3": "0,3,80,93.667,95.5,101,21",
		"aggregate?prefix=angles/":                                   "1,2,170,-175,-175,-160,30 2,2,10,30,30,50,40",
	})
	s.expectRefusals(t, map[string]string{
		"aggregate?stream=angles/1&stream=plain/a/V": "select streams of one kind", "aggregate?prefix=angles/&width=1s": "pass rate instead",
		"aggregate?prefix=unknown": "no stream matches", aggregate + "&count_streams=true": "together with width",
	})
	s.expectRows(t, map[string]string{aggregate + "&width=10&count_streams=true": "0,6,80,96.667,99.5,101,21,4"})
	var medians []float64
	for part, err := range s.client.ScanAggregates(t.Context(), listDeviceIDs("plain/%c/V"), series.Interval{End: 4}, client.AggregateOptions{}) {
		require.NoError(t, err)
		for _, row := range part.Data {
			medians = append(medians, row.Median)
		}
	}
	assert.Equal(t, []float64{100, 100, 80}, medians)
}

func testQuality(t *testing.T, s *testServer) {
	s.writeStream(t, "keyed/e::V", `"unit":"V"`, "1", "1")
	const quality = "quality?prefix=keyed/&tag=unit=V&start=1&end=7"
	const gaps, flagged = "keyed/d::V,gaps,0.667,6,6,3,0,1,1", "keyed/c::V,flagged,0.167,6,6,5,1,0,0"
	s.expectRows(t, map[string]string{
		quality:                               gaps + " " + flagged,
		quality + "&stopped_after=3&rate=1e9": "keyed/e::V,stopped,0.833,1,6,1,0,0,1 " + gaps + " " + flagged,
		quality + "&limit=1":                  gaps,
	})
	assert.Contains(t, s.fetchWarningHeader(t, quality), "1 streams, such as keyed/e::V, lack the tag rate")
	start := time.Now().Add(-time.Minute).UnixNano()
	s.writeStream(t, "healthy/V", `"rate":"0.001"`, fmt.Sprint(start), "1")
	s.requireStatus(t, fmt.Sprintf("GET /v1/quality?stream=healthy/V&start=%d&end=%d", start+86400e9, start+2*86400e9), "", http.StatusBadRequest)
	for _, recentStart := range []string{"now", "now%2B1h"} {
		assert.Contains(t, s.requireStatus(t, "GET /v1/quality?stream=healthy/V&start="+recentStart, "", http.StatusBadRequest), "no point is due")
	}
	assert.Contains(t, s.requireStatus(t, fmt.Sprintf("GET /v1/quality?stream=healthy/V&start=%d&end=%d", start, start+86400e9), "", http.StatusOK), `"match_count":0`)
	reports, _, err := s.client.CheckQuality(t.Context(), listDeviceIDs("plain/%c/V"), series.Interval{Start: 1, End: 7}, series.QualityCheck{})
	require.NoError(t, err)
	require.Len(t, reports, 2)
	assert.Equal(t, []series.QualityState{series.QualityGaps, series.QualityFlagged}, []series.QualityState{reports[0].State, reports[1].State})
}

// testPushedStatusWords compares the answers of owners, for streams with placement keys, with those of the gateway.
func testPushedStatusWords(t *testing.T, s *testServer) {
	s.requireStatus(t, "POST /v1/snapshots", `{"name":"pushed"}`, http.StatusOK)
	toPlain := strings.NewReplacer("keyed/", "plain/", "::", "/")
	for _, query := range []string{"batch/windows?width=2", "batch/windows?max_windows=1", "completeness?rate=1e9", "earliest?", "nearest?time=3"} {
		for _, source := range []string{"", "&snapshot=pushed"} {
			keyed := query + source + "&stream=keyed/a::V&stream=keyed/c::V&stream=keyed/c::status&stream=keyed/unknown::V"
			assert.Equal(t, s.requireStatus(t, "GET /v1/"+toPlain.Replace(keyed), "", http.StatusOK), toPlain.Replace(s.requireStatus(t, "GET /v1/"+keyed, "", http.StatusOK)))
			assert.Equal(t, s.fetchWarningHeader(t, toPlain.Replace(keyed)), toPlain.Replace(s.fetchWarningHeader(t, keyed)), keyed)
		}
	}
	for _, name := range []string{"plain/c/V", "keyed/c::V"} { // The native protocol, with one window in each page.
		id := series.IDFromName(name)
		target := &pb.QueryRequest_Target{Stream: id[:], Interval: &pb.Interval{End: 7}}
		request := &pb.QueryRequest{Targets: []*pb.QueryRequest_Target{target}, PageBytes: 1, Kind: &pb.QueryRequest_Windows_{Windows: &pb.QueryRequest_Windows{Width: 2}}}
		assert.Equal(t, pb.Page_STATUS_USE_IGNORED, s.queryOwner(t, id, request).StatusUse)
		var minimums []float64
		for request.StatusMask = series.BadStatusMask; target.Interval != nil; {
			page := s.queryOwner(t, id, request)
			assert.Equal(t, pb.Page_STATUS_USE_APPLIED, page.StatusUse)
			minimums, target.Interval = append(minimums, page.Windows.Min...), page.Remainder
		}
		assert.Equal(t, []float64{101, 103, 60}, minimums, name)
	}
	s.writeStream(t, "slash::V A/B", "", "1", "0")
	s.writeStream(t, "slash::status", "", "1", "32768")
	assert.Contains(t, s.fetchWarningHeader(t, "batch/windows?width=2&prefix=slash::V"), "slash::status flags samples")
	s.expectRefusals(t, map[string]string{"excursions?below=1&prefix=slash::V": "set its tag status_stream"})
	s.writeStream(t, "uncertain::V", `"status_stream":"missing"`, "1", "1")
	assert.Contains(t, s.fetchWarningHeader(t, "windows?width=2&stream=uncertain::V"), "may include flagged samples")
	_, err := s.client.Windows(t.Context(), series.IDFromName("uncertain::V"), series.AllTime, time.Second)
	assert.ErrorContains(t, err, "status_stream")
}

// decodeArrowRows returns the rows of a stream in the form of CSV with integer times, sorted.
func decodeArrowRows(t *testing.T, reply string) (rows []string) {
	reader, err := ipc.NewReader(strings.NewReader(reply))
	require.NoError(t, err)
	for reader.Next() {
		for row := range int(reader.RecordBatch().NumRows()) {
			var cells []string
			for _, column := range reader.RecordBatch().Columns() {
				if cells = append(cells, column.ValueStr(row)); column.IsNull(row) {
					cells[len(cells)-1] = ""
				} else if column.DataType().ID() == arrow.TIMESTAMP {
					cells[len(cells)-1] = fmt.Sprint(int64(column.(*array.Timestamp).Value(row)))
				}
			}
			rows = append(rows, strings.Join(cells, ","))
		}
	}
	require.NoError(t, reader.Err())
	slices.Sort(rows)
	return rows
}

func decodeParquetRows(t *testing.T, reply string) (rows []string) {
	reader := parquet.NewReader(strings.NewReader(reply))
	decoded := make([]parquet.Row, reader.NumRows())
	count, _ := reader.ReadRows(decoded)
	require.Len(t, decoded, count)
	for _, row := range decoded {
		var cells []string
		for _, value := range row {
			if cells = append(cells, strings.TrimPrefix(value.String(), "<null>")); !value.IsNull() && value.Kind() == parquet.Double {
				cells[len(cells)-1] = fmt.Sprint(value.Double())
			}
		}
		rows = append(rows, strings.Join(cells, ","))
	}
	slices.Sort(rows)
	return rows
}

func (s *testServer) fetchSortedRows(t *testing.T, query string) []string {
	rows := strings.Split(strings.TrimSpace(s.requireStatus(t, escapeQuery(query+"&format=csv&time_format=ns"), "", http.StatusOK)), "\n")[1:]
	slices.Sort(rows)
	return rows
}

func testColumnarBatches(t *testing.T, s *testServer) {
	for _, query := range []string{
		"batch/raw?contains=/V", "batch/raw?prefix=plain/c/&exclude_status=bad", `batch/raw?stream=plain/a/V&quantity=x="plain/b/V"`,
		"batch/windows?prefix=keyed/&width=3", "batch/windows?prefix=plain/&width=3&count_flagged=true", "earliest?prefix=plain/",
	} {
		expected := s.fetchSortedRows(t, query)
		require.NotEmpty(t, expected, query)
		assert.Equal(t, expected, decodeArrowRows(t, s.requireStatus(t, escapeQuery(query+"&format=arrow"), "", http.StatusOK)), query)
		assert.Equal(t, expected, decodeParquetRows(t, s.requireStatus(t, escapeQuery(query+"&format=parquet"), "", http.StatusOK)), query)
	}
	assert.Empty(t, decodeArrowRows(t, s.requireStatus(t, "GET /v1/batch/raw?prefix=unknown&format=arrow", "", http.StatusOK)))
	arrays := decodeArrowRows(t, s.requireStatus(t, "GET /v1/batch/raw?prefix=keyed/c::&start=5&format=arrow&layout=arrays", "", http.StatusOK))
	assert.Equal(t, "keyed/c::status,,[0,0]", arrays[1], "the second stream has the times of the first")
	assert.Equal(t, []string{"plain/b/V," + series.IDFromName("plain/b/V").String() + ",100,1e9,2,V"},
		decodeParquetRows(t, s.requireStatus(t, "GET /v1/streams?prefix=plain/b&format=parquet", "", http.StatusOK)))
	s.expectRefusals(t, map[string]string{
		"batch/raw?prefix=&layout=arrays": "expected format=arrow", "batch/raw?prefix=&ranges=0-99999": "expected FIRST-LAST",
		"batch/raw?prefix=&format=comtrade": "json, csv, arrow or parquet",
	})
}

func (s *testServer) createScan(t *testing.T, parameters string) (scan export.Scan) {
	require.NoError(t, json.Unmarshal([]byte(s.requireStatus(t, "POST /v1/scans?"+parameters, "", http.StatusOK)), &scan))
	return scan
}

// testScans kills a node.
func testScans(t *testing.T, s *testServer) {
	expiring := s.createScan(t, "prefix=plain/&expires_in=1s")
	expectedByScan := map[*export.Scan][]string{}
	s.writeStream(t, "resampled/V", "", "1200,1400,1600,1800", "1,2,3,4") // Its rows are at 1000 and 2000.
	for parameters, query := range map[string]string{
		"prefix=keyed/": "batch/raw", "stream=plain/a/V&stream=plain/d/V": "batch/raw", "prefix=plain/&width=4": "batch/windows",
		"prefix=resampled/&rate=1000000": "batch/raw",
	} {
		scan := s.createScan(t, parameters+"&partition_rows=1")
		require.Greater(t, len(scan.Partitions), scan.StreamCount)
		expectedByScan[&scan] = s.fetchSortedRows(t, query+"?"+parameters)
	}
	s.writeStream(t, "plain/a/V", "", "1,7", "-1,-1")
	s.writeStream(t, "keyed/new::V", "", "1", "-1")
	require.NoError(t, s.cluster.Kill(localcluster.NodeName(1)))
	for scan, expected := range expectedByScan {
		var actual []string
		for _, partition := range scan.Partitions {
			actual = append(actual, decodeArrowRows(t, s.requireStatus(t, "GET "+partition.Path, "", http.StatusOK))...)
		}
		assert.ElementsMatch(t, expected, actual)
		s.requireStatus(t, "DELETE /v1/scans/"+scan.Snapshot, "", http.StatusOK)
	}
	s.requireStatus(t, "DELETE /v1/scans/pushed", "", http.StatusNotFound)
	s.requireStatus(t, "POST /v1/scans?prefix=&expires_in=8d", "", http.StatusBadRequest)
	assert.Empty(t, s.createScan(t, "prefix=unknown&snapshot=pushed").Partitions)
	require.Eventually(t, func() bool {
		status, _ := s.send(t, "GET "+expiring.Partitions[0].Path, "")
		return status == http.StatusNotFound
	}, time.Minute, 100*time.Millisecond)
	s.requireStatus(t, "GET /v1/snapshots/pushed", "", http.StatusOK)
}
