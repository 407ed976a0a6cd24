//go:build e2e

package httpapi

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestFlaggedSamples(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 1})
	// Time 2 has flagged filler, time 3 has a flagged NaN, time 5 has no status word, and time 6 is flagged.
	s.writeStream(t, "p/frequency", `"unit":"Hz"`, "1,2,3,4,5,6", `60,0,"NaN",62,61,0`)
	s.writeStream(t, "p/status", "", "1,2,3,4,6", "0,32768,32768,0,8192")
	s.writeStream(t, "q/frequency", "", "1,2", "50,52")
	const omission, inclusion = "omitted the 3 samples that p/status flags", "include the 3 samples that p/status flags"

	t.Run("Windows", func(t *testing.T) {
		const windows = "windows?stream=p/frequency&width=2"
		s.expectRows(t, map[string]string{
			windows:                                                                       "0,1,60,60,60,0,0 4,2,61,61.5,62,0.5,0",
			windows + "&count_flagged=true":                                               "0,1,60,60,60,0,0,0 2,0,NaN,NaN,NaN,NaN,0,2 4,2,61,61.5,62,0.5,0,0 6,0,NaN,NaN,NaN,NaN,0,1",
			windows + "&end=4&exclude_status=none":                                        "0,1,60,60,60,0,0 2,1,0,0,0,0,1",
			windows + "&start=6&exclude_status=0xC000":                                    "6,1,0,0,0,0,0",
			windows + "&start=6&exclude_status=none&count_flagged=true":                   "6,1,0,0,0,0,0,1",
			"windows?stream=p/frequency&start=4&end=6&max_windows=1":                      "4,2,61,61.5,62,0.5,0",
			"windows?stream=p/frequency&start=3&end=6&max_windows=1":                      "0,3,60,61,62,0.816,0",
			"windows?stream=p/status&width=2&start=6":                                     "6,1,8192,8192,8192,0,0",
			"batch/windows?stream=q/frequency&stream=p/frequency&stream=unknown&width=1s": "q/frequency,0,2,50,51,52,1,0 p/frequency,0,3,60,61,62,0.816,0",
		})
		assert.Contains(t, s.fetchWarningHeader(t, windows+"&format=parquet"), omission)
		assert.Empty(t, s.fetchWarningHeader(t, windows+"&exclude_status=none"))
		assert.Empty(t, s.fetchWarningHeader(t, "windows?stream=p/status&width=2"))
		s.expectRefusals(t, map[string]string{windows + "&count_flagged=true&rate=1": "without quantity, rate"})
	})
	t.Run("WidenedWindows", func(t *testing.T) {
		s.writeStream(t, "widened/V", "", "0,1,2", "0,100,100")
		s.writeStream(t, "widened/status", "", "0", "32768")
		s.expectRows(t, map[string]string{"windows?stream=widened/V&start=1&end=3&max_windows=1": "0,2,100,100,100,0,0"})
	})
	t.Run("SinglePoints", func(t *testing.T) {
		s.expectRows(t, map[string]string{
			"latest?stream=p/frequency&stream=q/frequency":   "p/frequency,6,0,true q/frequency,2,52,",
			"latest?stream=q/frequency":                      "q/frequency,2,52",
			"latest?stream=p/frequency&exclude_status=none":  "p/frequency,6,0",
			"earliest?stream=p/frequency":                    "p/frequency,1,60,false",
			"nearest?stream=p/frequency&time=5&time_unit=ns": "p/frequency,5,61,",
		})
		assert.Contains(t, s.fetchWarningHeader(t, "latest?prefix=p/"), "the point of p/frequency has a bad status word")
	})
	t.Run("Completeness", func(t *testing.T) {
		const completeness = "completeness?rate=1e9&start=1&end=7&stream=p/frequency"
		s.expectRows(t, map[string]string{completeness: "p/frequency,6,3,0,0,3,,,", completeness + "&exclude_status=none": "p/frequency,6,6,1,0,,,"})
		assert.Contains(t, s.fetchWarningHeader(t, completeness), omission)
	})
	t.Run("Join", func(t *testing.T) {
		s.expectRows(t, map[string]string{"join?stream=p/frequency&start=6": "6,0"})
		assert.Contains(t, s.fetchWarningHeader(t, "join?prefix=p/"), inclusion)
		assert.Empty(t, s.fetchWarningHeader(t, "join?prefix=p/&exclude_status=none"))
	})
	t.Run("UncertainStatus", func(t *testing.T) {
		s.writeStream(t, "p/V A/B", "", "2", "0")
		s.writeStream(t, "tagged", `"status_stream":"missing"`, "2", "0")
		assert.Contains(t, s.fetchWarningHeader(t, "windows?stream=p/V A/B&width=1s"), "p/status flags samples, and may be its status stream")
		assert.Contains(t, s.fetchWarningHeader(t, "latest?stream=tagged"), "may include flagged samples of tagged")
	})
	t.Run("LateStatusWord", func(t *testing.T) {
		now := time.Now().UnixNano()
		s.writeStream(t, "live/V", "", fmt.Sprint(now-1, ",", now), "100,0")
		s.writeStream(t, "live/status", "", fmt.Sprint(now-1), "0")
		assert.Contains(t, s.fetchWarningHeader(t, "windows?stream=live/V&width=1s"), "live/status has no status words for the newest ones")
		s.writeStream(t, "live/status", "", fmt.Sprint(now), "0")
		assert.Empty(t, s.fetchWarningHeader(t, "windows?stream=live/V&width=1s"))
	})
	t.Run("GoClient", func(t *testing.T) { testFlaggedSamplesInGoClient(t, s.client) })
	t.Run("StoredPoints", func(t *testing.T) {
		s.expectRows(t, map[string]string{"raw?stream=p/frequency&exclude_status=bad": "1,60 4,62 5,61", "raw?stream=p/frequency&start=6": "6,0"})
		for _, query := range []string{"raw?stream=p/frequency", "batch/raw?contains=frequency"} {
			assert.Contains(t, s.fetchWarningHeader(t, query+"&count_flagged=true"), inclusion)
		}
		testFlaggedPointsInGoClient(t, s.client)
	})
	t.Run("Fleet", func(t *testing.T) { testFlaggedFleet(t, s) })
	t.Run("FleetWithFewStatusStreams", func(t *testing.T) {
		var streams []string
		for device := range 100 {
			streams = append(streams, fmt.Sprintf(`{"name":"few/%02d/f","times":[1],"values":[0]}`, device))
		}
		for _, name := range []string{"few/07/Status", "few/key::f", "few/key::stat"} {
			streams = append(streams, fmt.Sprintf(`{"name":%q,"times":[1],"values":[32768]}`, name))
		}
		status, reply := s.send(t, "POST /v1/write", `{"streams":[`+strings.Join(streams, ",")+`]}`)
		require.Equal(t, http.StatusOK, status, reply)
		_, reply = s.send(t, escapeQuery("latest?prefix=few/&format=csv&time_format=ns"), "")
		assert.Equal(t, []string{"few/07/f,1,0,true", "few/key::f,1,32768,true"}, regexp.MustCompile(`.*,true`).FindAllString(reply, -1))
	})
	t.Run("Units", func(t *testing.T) { testUnitsOfOneStream(t, s) })
}

func testFlaggedSamplesInGoClient(t *testing.T, connection *client.Client) {
	ids, interval := []series.StreamID{series.IDFromName("p/frequency"), series.IDFromName("q/frequency")}, series.Interval{Start: 1, End: 7}
	windows, err := connection.Windows(t.Context(), ids[0], interval, 3)
	require.NoError(t, err)
	assert.Equal(t, []series.Window{{Start: 1, Count: 1, Min: 60, Mean: 60, Max: 60}, {Start: 4, Count: 2, Min: 61, Mean: 61.5, Max: 62, StdDev: 0.5}}, windows)
	windows, err = connection.WithFlaggedSamples().Windows(t.Context(), ids[0], interval, 3)
	require.NoError(t, err)
	assert.EqualValues(t, 30, windows[0].Mean)

	var warnings []series.Warning
	windowCounts := make([]int, len(ids))
	for part, err := range connection.ScanWindows(t.Context(), ids, interval, 1) {
		require.NoError(t, err)
		warnings = append(warnings, part.Warnings...)
		windowCounts[part.StreamIndex] += len(part.Data)
	}
	assert.Equal(t, []int{3, 2}, windowCounts)
	require.Len(t, warnings, 2)
	assert.EqualValues(t, 3, warnings[0].Count)
	assert.Contains(t, warnings[1].Message, "p/status has no status words for at least 1 of them")

	reports, err := connection.Completeness(t.Context(), ids, interval, 1e9, 0)
	require.NoError(t, err)
	assert.Equal(t, []uint64{3, 3, 0, 2, 0}, []uint64{reports[0].Received, reports[0].Flagged, reports[0].NonFinite, reports[1].Received, reports[1].Flagged})

	for _, name := range []string{"p/V A/B", "tagged"} {
		_, err = connection.Windows(t.Context(), series.IDFromName(name), interval, 1)
		assert.ErrorContains(t, err, "status_stream")
	}
}

func testFlaggedPointsInGoClient(t *testing.T, connection *client.Client) {
	ids := []series.StreamID{series.IDFromName("p/frequency"), series.IDFromName("q/frequency"), series.IDFromName("unknown")}
	points, err := connection.WithoutFlaggedSamples().RawMany(t.Context(), ids, series.AllTime)
	require.NoError(t, err)
	assert.Equal(t, []series.Points{{Times: []int64{1, 4, 5}, Values: []float64{60, 62, 61}}, {Times: []int64{1, 2}, Values: []float64{50, 52}}, {}}, points)

	var isPresent []bool
	for rows, err := range connection.WithoutFlaggedSamples().Join(t.Context(), ids, series.AllTime, 0) {
		require.NoError(t, err)
		isPresent = append(isPresent, rows.Columns[0].Present...)
	}
	assert.Equal(t, []bool{true, false, true, true}, isPresent)

	latest, err := connection.Latest(t.Context(), ids)
	require.NoError(t, err)
	isFlagged, err := connection.FindFlaggedPoints(t.Context(), ids, latest)
	require.NoError(t, err)
	assert.Equal(t, []bool{true, false, false}, isFlagged)

	statuses, err := connection.FindStatusStreams(t.Context(), ids)
	require.NoError(t, err)
	assert.Equal(t, "p/status", statuses[0].Name)
	assert.Equal(t, []*series.Stream{nil, nil}, statuses[1:])
}

func TestStatusLookupInUnavailableRanges(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 2})
	const streamCount = 32
	for index := range streamCount {
		s.writeStream(t, fmt.Sprintf("%d/f", index), "", "1", "60")
		s.writeStream(t, fmt.Sprintf("%d::f", index), "", "1", "60")
	}
	for _, coordinator := range s.cluster.Processes(localcluster.RoleCoordinator) { // This prevents a takeover.
		require.NoError(t, s.cluster.Kill(coordinator.Name))
	}
	require.NoError(t, s.cluster.Kill(localcluster.NodeName(1)))
	t.Run("KeyedStreamsNeedOnlyTheirRanges", func(t *testing.T) {
		var ids []series.StreamID
		for index := range streamCount {
			if id := series.IDFromName(fmt.Sprintf("%d::f", index)); s.client.OwnerOf(id).Node == localcluster.NodeName(0) {
				ids = append(ids, id)
			}
		}
		require.NotEmpty(t, ids)
		for _, selected := range [][]series.StreamID{ids[:1], slices.Repeat(ids, 64)} {
			windows, err := s.client.WindowsMany(t.Context(), selected, series.AllTime, time.Second)
			require.NoError(t, err)
			require.Len(t, windows[0], 1)
		}
	})
	for index := range streamCount {
		name := fmt.Sprintf("%d/f", index)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := s.client.Raw(ctx, series.IDFromName(name), series.AllTime)
		if cancel(); err == nil {
			assert.Contains(t, s.fetchWarningHeader(t, "windows?width=1s&stream="+name), "its status streams are unknown")
			t.Run("KnownIssueGoClientWaits", func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				defer cancel()
				_, err := s.client.WithFlaggedSamples().Windows(ctx, series.IDFromName(name), series.AllTime, time.Second)
				require.NoError(t, err)
				_, err = s.client.Windows(ctx, series.IDFromName(name), series.AllTime, time.Second)
				expectedfailure.RequireFailure(t, err, "find the flagged samples")
			})
			return
		}
	}
	t.Fatalf("none of %d streams is readable", streamCount)
}

// testFlaggedFleet has more frequencies and status streams together than a join can select.
func testFlaggedFleet(t *testing.T, s *testServer) {
	const deviceCount = 4000
	var streams, means []string
	for device := range deviceCount {
		status, mean := 0, 30
		if device%1000 == 7 {
			status, mean = 0x8000, 60
		}
		streams = append(streams, fmt.Sprintf(`{"name":"fleet/%04d/f","tags":{"unit":"Hz"},"times":[1,2],"values":[60,0]}`, device),
			fmt.Sprintf(`{"name":"fleet/%04d/STAT","times":[1,2],"values":[0,%d]}`, device, status))
		means = append(means, fmt.Sprint(mean))
	}
	status, reply := s.send(t, "POST /v1/write", `{"streams":[`+strings.Join(streams, ",")+`]}`)
	require.Equal(t, http.StatusOK, status, reply)

	status, reply = s.send(t, escapeQuery("join?prefix=fleet/&tag=unit=Hz&exclude_status=bad"), "")
	require.Equal(t, http.StatusOK, status, reply)
	assert.Equal(t, 4, strings.Count(reply, "[60,null]"))
	s.expectRefusals(t, map[string]string{"join?prefix=fleet/": "8000 streams are selected, the limit of a join is 4096"})

	_, reply = s.send(t, escapeQuery("batch/windows?prefix=fleet/&tag=unit=Hz&width=1s&format=csv"), "")
	var actual []string
	for _, line := range strings.Split(strings.TrimSpace(reply), "\n")[1:] {
		actual = append(actual, strings.Split(line, ",")[4])
	}
	assert.Equal(t, means, actual)
}

func testUnitsOfOneStream(t *testing.T, s *testServer) {
	for query, expected := range map[string]string{
		"raw?stream=p/frequency": ",Hz", `raw?quantity=per_unit("p/frequency", 60)`: ",pu", "raw?stream=unknown": ",",
		"windows?stream=p/frequency&width=1s": ",,Hz,Hz,Hz,Hz,",
	} {
		_, reply := s.send(t, escapeQuery(query+"&format=arrow"), "")
		arrowReader, err := ipc.NewReader(strings.NewReader(reply))
		require.NoError(t, err)
		_, reply = s.send(t, escapeQuery(query+"&format=parquet"), "")
		parquetFile, err := parquet.OpenFile(strings.NewReader(reply), int64(len(reply)))
		require.NoError(t, err)
		encoded, _ := parquetFile.Lookup("ARROW:schema")
		schemaReader, err := ipc.NewReader(base64.NewDecoder(base64.StdEncoding, strings.NewReader(encoded)))
		require.NoError(t, err)
		for _, schema := range []*arrow.Schema{arrowReader.Schema(), schemaReader.Schema()} {
			var units []string
			for _, field := range schema.Fields() {
				unit, _ := field.Metadata.GetValue("unit")
				units = append(units, unit)
			}
			assert.Equal(t, expected, strings.Join(units, ","), query)
		}
	}
}
