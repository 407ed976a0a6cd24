//go:build e2e

package httpapi

import (
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

// getFirstWarning returns the first warning header of a successful query.
func (s *testServer) getFirstWarning(t *testing.T, query string) string {
	response, err := http.Get(s.url + "/v1/" + query)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s returned %.300s", query, body)
	return response.Header.Get("Phasordb-Warning")
}

func listWarningCodes[T any](t *testing.T, parts iter.Seq2[client.Part[T], error]) (codes []series.WarningCode) {
	for part, err := range parts {
		require.NoError(t, err)
		for _, warning := range part.Warnings {
			codes = append(codes, warning.Code)
		}
	}
	return codes
}

func TestConflicts(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 2})
	first, second := series.MakeRunID(1, 1), series.MakeRunID(2, 2)
	clustertest.WriteRun(t, s.client, second, "pmu/f", []int64{3, 4}, []float64{62, 59})
	clustertest.WriteRun(t, s.client, first, "pmu/f", []int64{1, 2, 3, 4}, []float64{60, 61, 62, 63})

	t.Run("Warning", func(t *testing.T) {
		for _, query := range []string{
			"raw?stream=pmu/f", "raw?quantity=2*%22pmu/f%22", "windows?stream=pmu/f&width=10", "join?prefix=pmu/", "batch/raw?prefix=pmu/",
			"batch/windows?prefix=pmu/&max_windows=1", "excursions?prefix=pmu/&below=59.5", "completeness?prefix=pmu/&rate=1000", "raw?stream=pmu/f&format=parquet",
		} {
			require.Contains(t, s.getFirstWarning(t, query), "conflicting values", query)
			if !strings.Contains(query, "max_windows") { // Its windows extend beyond the interval.
				require.Empty(t, s.getFirstWarning(t, query+"&end=4&time_unit=ns"), query)
			}
		}
		require.Contains(t, s.getFirstWarning(t, "latest?stream=pmu/f"), "conflicting values")
		require.Empty(t, s.getFirstWarning(t, "earliest?stream=pmu/f"))
		require.Contains(t, s.requireStatus(t, "GET /v1/excursions?prefix=pmu/&below=59.5", "", http.StatusOK), `"code":"conflicts"`)
	})

	t.Run("WarningOfTheGoClient", func(t *testing.T) {
		ids := []series.StreamID{series.IDFromName("pmu/f")}
		for end, expected := range map[int64][]series.WarningCode{4: nil, 5: {series.WarningConflicts}} {
			interval, threshold := series.Interval{Start: 0, End: end}, series.Threshold{Value: 59.5}
			require.Equal(t, expected, listWarningCodes(t, s.client.ScanRaw(t.Context(), ids, interval)))
			require.Equal(t, expected, listWarningCodes(t, s.client.ScanWindows(t.Context(), ids, interval, 10)))
			require.Equal(t, expected, listWarningCodes(t, s.client.ScanExcursions(t.Context(), ids, interval, threshold)))
			require.Empty(t, listWarningCodes(t, s.client.WithRun(second).ScanRaw(t.Context(), ids, interval)))
		}
	})

	t.Run("WarningOfIndirectInputs", func(t *testing.T) {
		times := []int64{1e9, 2e9, 3e9, 4e9}
		for _, name := range []string{"interpolated/f", "counted/f", "counted/status"} {
			clustertest.WriteRun(t, s.client, first, name, times, []float64{0, 0, 0, 0})
		}
		for _, name := range []string{"interpolated/f", "counted/status"} {
			clustertest.WriteRun(t, s.client, second, name, times[1:2], []float64{0x8000})
		}
		for _, query := range []string{"raw?stream=interpolated/f&rate=4&start=2200&end=2800&time_unit=ms", "completeness?stream=counted/f&rate=1"} {
			require.Contains(t, s.getFirstWarning(t, query), "conflicting values", query)
		}
	})

	t.Run("WarningOfALongReply", func(t *testing.T) {
		const pointCount = 200_000
		times, values := make([]int64, pointCount), make([]float64, pointCount)
		for index := range times {
			times[index] = 1e18 + int64(index)
		}
		for _, name := range []string{"long/a", "long/b", "long/c"} {
			clustertest.WriteRun(t, s.client, first, name, times, values)
		}
		require.Empty(t, s.getFirstWarning(t, "batch/raw?prefix=long/"))
		clustertest.WriteRun(t, s.client, second, "long/c", times[pointCount-1:], []float64{1})
		require.Contains(t, s.getFirstWarning(t, "batch/raw?prefix=long/"), "such as long/c")

		// The check for many streams starts with the scan. It finds a conflict that no page has reached when the reply starts.
		var runs []client.Run
		for index := range 300 {
			runs = append(runs, client.Run{Stream: series.Named(fmt.Sprint("long/b", index)), Points: series.Points{Times: times[:1], Values: values[:1]}})
		}
		s.writeRuns(t, runs...)
		require.Contains(t, s.getFirstWarning(t, "batch/raw?prefix=long/"), "such as long/c")
	})

	t.Run("WarningPrecedesOthers", func(t *testing.T) {
		for index := range maxWarningHeaders {
			clustertest.WriteRun(t, s.client, first, fmt.Sprintf("flagged/%d/status", index), []int64{1}, []float64{0x8000})
			clustertest.WriteRun(t, s.client, first, fmt.Sprintf("flagged/%d/f", index), []int64{1, 2}, []float64{0, 60})
		}
		clustertest.WriteRun(t, s.client, second, "flagged/0/f", []int64{2}, []float64{59})
		require.Contains(t, s.getFirstWarning(t, "batch/windows?prefix=flagged/&width=10"), "conflicting values")
	})

	t.Run("ListAndRead", func(t *testing.T) {
		s.expectReply(t, "GET /v1/conflicts?prefix=pmu/", "", fmt.Sprintf(
			`{"conflicts":[{"name":"pmu/f","start":4,"end":5,"count":1,"runs":[{"id":"%s","preferred":true},{"id":"%s","preferred":false}]}]}`, first, second))
		s.expectReply(t, "GET /v1/raw?stream=pmu/f&run="+second.String(), "", `{"times":[3,4],"values":[62,59]}`)
		s.expectReply(t, "GET /v1/join?prefix=pmu/&run="+second.String(), "", `{"times":[3,4],"streams":[{"name":"pmu/f","values":[62,59]}]}`)
		require.Empty(t, s.getFirstWarning(t, "raw?stream=pmu/f&run="+second.String()))
	})

	t.Run("InvalidRequests", func(t *testing.T) {
		run := "&run=" + second.String()
		for line, expected := range map[string]int{
			"GET /v1/raw?stream=pmu/f&run=2":                                 http.StatusBadRequest,
			"GET /v1/raw?stream=pmu/f&rate=1" + run:                          http.StatusBadRequest,
			"GET /v1/windows?stream=pmu/f&width=1" + run:                     http.StatusBadRequest,
			"POST /v1/conflicts/prefer?prefix=pmu/":                          http.StatusBadRequest,
			"POST /v1/conflicts/prefer?prefix=pmu/&end=4&time_unit=ns" + run: http.StatusNotFound,
		} {
			s.requireStatus(t, line, "", expected)
		}
	})

	t.Run("PreferAndRevert", func(t *testing.T) {
		s.requireStatus(t, "POST /v1/snapshots", `{"name":"before"}`, http.StatusOK)
		s.expectReply(t, "POST /v1/conflicts/prefer?prefix=pmu/&run="+second.String(), "", `{"point_count":1}`)
		s.expectReply(t, "GET /v1/raw?stream=pmu/f", "", `{"times":[1,2,3,4],"values":[60,61,62,59]}`)
		s.expectReply(t, "GET /v1/raw?stream=pmu/f&snapshot=before", "", `{"times":[1,2,3,4],"values":[60,61,62,63]}`)
		require.Contains(t, s.getFirstWarning(t, "raw?stream=pmu/f&snapshot=before"), "conflicting values")
		s.expectReply(t, "POST /v1/conflicts/prefer?prefix=pmu/&run="+first.String(), "", `{"point_count":1}`)
		s.expectReply(t, "GET /v1/raw?stream=pmu/f", "", `{"times":[1,2,3,4],"values":[60,61,62,63]}`)
	})
}
