//go:build e2e

package httpapi

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

func (s *testServer) writeRuns(t *testing.T, runs ...client.Run) {
	writer := s.client.NewWriter(client.WriterOptions{})
	defer writer.Close()
	for _, run := range runs {
		_, err := writer.Write(t.Context(), run)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Flush(t.Context()))
}

// testManyScans has more streams than a join, and than a group of scans.
func testManyScans(t *testing.T, s *testServer) {
	const streamCount, flaggedCount, second = query.MaxJoinedStreams + 4, 100, int64(1e9)
	times := []int64{0, second, 1000 * second}
	runs := []client.Run{
		{Stream: series.Named("many/bad/status"), Points: series.Points{Times: times, Values: []float64{0, 0x8000, 0}}},
		{Stream: series.Named("many/good/status"), Points: series.Points{Times: times, Values: []float64{0, 0, 0}}},
	}
	var expected []string
	for index := range streamCount {
		stream := series.Named(fmt.Sprintf("many/%s/V%d", []string{"bad", "good"}[min(index/flaggedCount, 1)], index))
		runs = append(runs, client.Run{Stream: stream, Points: series.Points{Times: times, Values: []float64{float64(index), float64(index), 7}}})
		expected = append(expected, fmt.Sprintf("%s,0,%d", stream.Name, index), stream.Name+",1000000000000,7")
		if index >= flaggedCount {
			expected = append(expected, fmt.Sprintf("%s,1000000000,%d", stream.Name, index))
		}
	}
	s.writeRuns(t, runs...)
	s.requireStatus(t, "POST /v1/snapshots", `{"name":"many"}`, http.StatusOK)
	const selection = "?prefix=many/&contains=/V"
	for _, options := range []string{"&exclude_status=bad", "&exclude_status=auto&snapshot=many", "&rate=1&max_gap=2s"} {
		actual := decodeArrowRows(t, s.requireStatus(t, "GET /v1/batch/raw"+selection+options+"&format=arrow", "", http.StatusOK))
		slices.Sort(actual)
		require.Equal(t, slices.Sorted(slices.Values(expected)), actual, options)
	}
	const rows = "0,4100,0,2049.5,2049.5,4099,4099 1000000000,4000,100,2099.5,2099.5,4099,3999 1000000000000,4100,7,7,7,7,0"
	s.expectRows(t, map[string]string{"aggregate" + selection: rows})
}

// testDiverseThresholds has a different level in each stream. The sag of stream 0 is flagged.
func testDiverseThresholds(t *testing.T, s *testServer) {
	const streamCount, frameCount = 20, 640
	times, statuses := make([]int64, frameCount), make([]float64, frameCount)
	for frame := range times {
		times[frame] = int64(frame)
	}
	statuses[100] = 0x8000
	runs := []client.Run{{Stream: series.Named("levels/status"), Points: series.Points{Times: times, Values: statuses}}}
	var expected []string
	for index := range streamCount {
		level, name := float64(100*(index+1)), fmt.Sprintf("levels/V%02d", index)
		values := slices.Repeat([]float64{level}, frameCount)
		values[100+index], values[300] = level/2, level*0.95
		runs = append(runs, client.Run{Stream: series.Named(name), Points: series.Points{Times: times, Values: values}})
		expected = append(expected, fmt.Sprintf("%s,%d,%[2]d,1,%v,%v,0.5", name, 100+index, level/2, level))
	}
	s.writeRuns(t, runs...)
	s.expectRows(t, map[string]string{"excursions?prefix=levels/V&start=0&end=640&below=0.9&relative_to=median": strings.Join(expected[1:], " ")})
}

// testSteadyStreams has streams whose medians need not be read. One of them is below its tag nominal all the time.
func testSteadyStreams(t *testing.T, s *testServer) {
	const times = "1,2,3,4,5,6,7,8,9"
	s.writeStream(t, "steady/normal", `"nominal":"100"`, times, "100,101,99,100,100,101,99,100,100")
	s.writeStream(t, "steady/low", `"nominal":"100"`, times, "80,80,80,80,80,80,80,80,80")
	s.writeStream(t, "steady/offset", `"kind":"analog","offset":"-990"`, times, "1000,1000,1000,1000,995,1000,1000,1000,1000")
	s.writeStream(t, "steady/shallow", "", times, "100,100,100,100,89,100,100,100,100")
	s.expectRows(t, map[string]string{
		"excursions?prefix=steady/&start=0&end=32&below=0.9&relative_to=median": "steady/low,1,9,9,80,100,0.8 steady/offset,5,5,1,5,10,0.5 steady/shallow,5,5,1,89,100,0.89",
	})
}

// testWideEvent has enough streams for one lookup of status streams for each device.
func testWideEvent(t *testing.T, s *testServer) {
	const deviceCount, channelCount = 110, 10
	var runs []client.Run
	addRun := func(stream series.Stream, times []int64, value float64) {
		runs = append(runs, client.Run{Stream: stream, Points: series.Points{Times: times, Values: slices.Repeat([]float64{value}, len(times))}})
	}
	times := []int64{10, 20, 30, 40, 50, 60, 70, 80}
	for index := range deviceCount * channelCount {
		addRun(series.Named(fmt.Sprintf("wide/%d/V%d", index/channelCount, index%channelCount)), times, float64(index))
	}
	addRun(series.Named("wide/0/status"), times[:1], 0x8000)
	addRun(series.Named("wide/1/STAT"), times[:2], 0x8000)
	addRun(series.Named("other/words"), times[:3], 0x8000)
	addRun(series.Named("wide/2/V5/status"), times[:4], 0x8000) // It may belong to a stream that is not the first of its device.
	tagged := series.Named("wide/0/W")
	tagged.Tags = map[string]string{"status_stream": "other/words"}
	addRun(tagged, times, 1)
	s.writeRuns(t, runs...)
	response, err := http.Get(s.url + "/v1/batch/raw?prefix=wide/&count_flagged=true&format=arrow&layout=arrays")
	require.NoError(t, err)
	defer response.Body.Close()
	assert.Equal(t, "4", response.Header.Get("Phasordb-Warning-Count"))
	for _, expected := range []string{"1 samples that wide/0/status", "2 samples that wide/1/STAT", "3 samples that other/words", "samples of wide/2/V5:"} {
		assert.Contains(t, strings.Join(response.Header.Values("Phasordb-Warning"), " "), expected)
	}
}

// testLongScans has a stream that is resampled in slices, and whose device is flagged for a long period.
func testLongScans(t *testing.T, s *testServer) {
	const frameCount, flaggedStart, flaggedEnd = 600_000, 290_000, 400_000
	var values, statuses series.Points
	for frame := range int64(frameCount) {
		word := 0.0
		if frame >= flaggedStart && frame < flaggedEnd {
			word = 0x8000
		}
		values.Times, values.Values, statuses.Values = append(values.Times, frame*1e9/120), append(values.Values, float64(frame%977)), append(statuses.Values, word)
	}
	statuses.Times = values.Times
	s.writeRuns(t, client.Run{Stream: series.Named("long/V"), Points: values}, client.Run{Stream: series.Named("long/status"), Points: statuses})
	s.requireStatus(t, "POST /v1/snapshots", `{"name":"long"}`, http.StatusOK) // It flushes.

	sliced := s.fetchSortedRows(t, "join?stream=long/V&rate=1")
	require.Greater(t, len(sliced), 4000)
	assert.Equal(t, sliced, s.fetchSortedRows(t, `join?quantity=V=1*"long/V"&rate=1`))
	assert.Equal(t, sliced, s.fetchSortedRows(t, "join?stream=long/V&rate=1&exclude_status=auto"))
	s.expectRows(t, map[string]string{`raw?quantity=1-"long/V"&exclude_status=auto&end=1`: "0,1"})
	joined := strings.Join(s.fetchSortedRows(t, "batch/raw?prefix=long/&rate=1"), "\n")
	assert.Contains(t, joined, "long/V,"+strings.Join(sliced, "\nlong/V,"))

	ids := series.ListIDs([]series.Stream{series.Named("long/V"), series.Named("long/status")})
	digests, err := s.client.NewExecutor().Reader.DigestTimes(t.Context(), ids, series.Interval{End: 5000e9}, 300e9)
	require.NoError(t, err)
	assert.Equal(t, digests[0], digests[1])
	assert.NotZero(t, digests[0][9].Digest)
	reports, err := s.client.Completeness(t.Context(), ids[:1], series.Interval{End: 5000e9}, 120, 0)
	require.NoError(t, err)
	assert.EqualValues(t, flaggedEnd-flaggedStart, reports[0].Flagged)
}
