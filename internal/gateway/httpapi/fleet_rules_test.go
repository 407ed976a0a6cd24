//go:build e2e

package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

// newRun returns a stream with pointCount points, whose times and values getPoint computes.
func newRun(name string, tags map[string]string, pointCount int, getPoint func(index int) (int64, float64)) client.Run {
	run := client.Run{Stream: series.Named(name)}
	run.Stream.Tags = tags
	for index := range pointCount {
		pointTime, value := getPoint(index)
		run.Points.Times, run.Points.Values = append(run.Points.Times, pointTime), append(run.Points.Values, value)
	}
	return run
}

// testMedianOfRecords has records that are days apart, with a sag in a third of each. The median of the second stream is that of a sample.
func testMedianOfRecords(t *testing.T, s *testServer) {
	for name, recordCount := range map[string]int{"records/few": 40, "records/many": 400} {
		const recordLength = 1500
		s.writeRuns(t, newRun(name, nil, recordCount*recordLength, func(index int) (int64, float64) {
			record, position, sag := index/recordLength, index%recordLength, 40
			if record == 7 {
				sag = 80
			}
			return int64(record*record)*int64(time.Hour) + int64(position)*1e7, float64(newPulse(500, 1000, sag, 100)(position))
		}))
		search := series.EventSearch{Threshold: series.Threshold{Value: 0.9, Below: true}, Base: series.BaseMedian}
		events, _, err := s.client.FindEvents(t.Context(), []series.StreamID{series.IDFromName(name)}, series.AllTime, search)
		require.NoError(t, err)
		require.Len(t, events, recordCount, name)
		assert.Equal(t, 100.0, events[7].Streams[0].Nominal, name)
	}
	s.writeSignal(t, "records/words/status", "", 10, newPulse(3, 5, 0x8000, 0))
	s.expectWarnings(t, map[string]string{"events?prefix=records/words/&below=0.9&relative_to=median&exclude_status=none": "not_evaluated,records/words/status,0"})
}

// testAmbiguousBaseInAFleet has enough streams for one request with a threshold for each.
func testAmbiguousBaseInAFleet(t *testing.T, s *testServer) {
	for index := range 16 {
		s.writeSignal(t, fmt.Sprintf("scaled/V%02d", index), `"unit":"V","scale":"10"`, 1200, newPulse(180, 1020*max(1-index, 0), 432, 720))
	}
	s.expectRefusals(t, map[string]string{"events?prefix=scaled/&below=0.9&relative_to=median": "median level 4320, and 7200"})
}

func testValuesAtTheThreshold(t *testing.T, s *testServer) {
	s.writeStream(t, "equal/scaled", `"unit":"kV","scale":"0.01"`, "1,2,3", "6400,6410,6411")
	s.writeStream(t, "equal/relative", `"nominal":"100"`, "1,2,3", "100,55,54")
	s.expectRows(t, map[string]string{
		"excursions?stream=equal/scaled&above=64.1":                       "equal/scaled,3,3,1,64.11",
		"excursions?stream=equal/relative&below=0.55&relative_to=nominal": "equal/relative,3,3,1,54,100,0.54",
	})
}

// testSwitchedOffLines has two sags, and lines that are switched off before those.
func testSwitchedOffLines(t *testing.T, s *testServer) {
	newLine := func(name string, tags map[string]string, signal func(int) int) client.Run {
		return newRun("off/"+name, tags, 600, func(index int) (int64, float64) { return int64(index) * 1e8, float64(signal(index)) })
	}
	s.writeRuns(t, newLine("healthy", nil, newPulse(300, 305, 3600, 7200)),
		newLine("healthy too", nil, newPulse(500, 505, 3600, 7200)), newLine("reclosed", nil, newPulse(502, 510, 0, 7200)),
		newLine("zero", nil, newPulse(100, 600, 0, 7200)), newLine("zero too", nil, newPulse(110, 550, 0, 7200)),
		newLine("tagged", map[string]string{"nominal": "7200"}, newPulse(200, 600, 4, 7200)), newLine("induced", nil, newPulse(100, 600, 4, 7200)))
	streams, _, err := s.client.FindStreams(t.Context(), series.StreamFilter{Prefix: "off/"}, 0)
	require.NoError(t, err)
	search := series.EventSearch{Threshold: series.Threshold{Value: 0.9, Below: true}, Base: series.BaseMedian, OrdersByOnset: true}
	events, warnings, err := s.client.FindEvents(t.Context(), series.ListIDs(streams), series.AllTime, search)
	require.NoError(t, err)
	var actual []string
	for _, event := range events {
		text := fmt.Sprintf("%d-%d", event.Start/1e8, event.End/1e8)
		for _, member := range event.Streams {
			text += "," + strings.TrimPrefix(member.Stream.Name, "off/")
		}
		actual = append(actual, text)
	}
	assert.Equal(t, []string{"100-599,zero,zero too", "200-599,tagged", "300-304,healthy", "500-509,healthy too,reclosed"}, actual)
	require.Len(t, warnings, 1)
	assert.Equal(t, series.WarningNotEvaluated, warnings[0].Code)
	assert.Equal(t, "off/induced", warnings[0].Name)
}

// testSignedStatusWords has a gap in the leaf at the start of the interval, so an estimate of its count is too low.
func testSignedStatusWords(t *testing.T, s *testServer) {
	newChannel := func(name string, flagged, valid int) client.Run {
		return newRun("int16/"+name, nil, 7200, func(index int) (int64, float64) {
			return int64(index + newPulse(0, 1100, 0, 6)(index)), float64(newPulse(3000, 3060, flagged, valid)(index))
		})
	}
	s.writeRuns(t, newChannel("F", 0, 60), newChannel("status", -0x8000, 0))
	_, err := s.client.CreateSnapshot(t.Context(), "int16", series.SnapshotSelection{}) // It flushes the points into leaves.
	require.NoError(t, err)
	const windows = "windows?stream=int16/F&start=1200&end=4800&width=3600"
	s.expectRows(t, map[string]string{windows: "1200,3540,60,60,60,0,0"})
	assert.Contains(t, s.fetchWarningHeader(t, windows), "omitted the 60 samples")
}

func testUnitsOfAggregates(t *testing.T, s *testServer) {
	for name, tags := range map[string]string{
		"hertz/F": `"unit":"Hz"`, "hertz/status": `"kind":"status"`, "plain/F": "", "plain/STAT": "", "words": "", "tagged": `"status_stream":"mix/words"`,
		"kV": `"unit":"kV"`, "V": `"unit":"V"`, "A": `"unit":"A"`, "Angle": "", "deg": `"unit":"deg"`,
	} {
		s.writeStream(t, "mix/"+name, tags, "1", "20")
	}
	const voltAmperes = `aggregate?quantity=a="mix/V" * "mix/A"&quantity=b=`
	s.expectRefusals(t, map[string]string{
		"aggregate?prefix=mix/hertz/": "has no unit", "aggregate?stream=mix/plain/F&stream=mix/hertz/F": "has no unit",
		"aggregate?prefix=mix/plain/": "status or digital words", "aggregate?stream=mix/tagged&stream=mix/words": "status or digital words",
		voltAmperes + `"mix/kV" * "mix/A"`: "kV*A", voltAmperes + `"mix/V" / "mix/A"`: "V/A",
	})
	s.expectRows(t, map[string]string{
		voltAmperes + `"mix/A" * "mix/V"`: "1,2,400,400,400,400,0", "aggregate?stream=mix/Angle&stream=mix/deg": "1,2,20,20,20,20,0",
	})
}

func testPhasorInBothFormsCountsOnce(t *testing.T, s *testServer) {
	s.writeStream(t, "forms/V.magnitude", `"unit":"V"`, "2,3,4,5", "5,10,10,10")
	s.writeStream(t, "forms/V.real", `"unit":"V"`, "0,1,2", "6,3,3")
	s.writeStream(t, "forms/V.imaginary", `"unit":"V"`, "0,1,2", "8,4,4")
	s.expectRows(t, map[string]string{
		"aggregate?prefix=forms/&end=4": "0,1,10,10,10,10,0 1,1,5,5,5,5,0 2,1,5,5,5,5,0 3,1,10,10,10,10,0", "aggregate?prefix=forms/&width=10": "0,6,5,8.333,8.333,10,5",
		"excursions?prefix=forms/&below=0.9&relative_to=median": "forms/V.magnitude,1,2,2,5,10,0.5",
	})
}

// testStatusStreamsOfKeys queries one stream, and as many as are looked up by a listing.
func testStatusStreamsOfKeys(t *testing.T, s *testServer) {
	newChannel := func(name string, flagged, valid int) client.Run {
		return newRun(name, nil, 2, func(index int) (int64, float64) { return int64(index), float64(newPulse(1, 2, flagged, valid)(index)) })
	}
	runs := []client.Run{newChannel("adopted::pmu1::Status", 0x8000, 0), newChannel("site/status", 0x8000, 0), newChannel("adopted::site/pmu2::status", 0x8000, 0)}
	var expected []string
	for index := range 70 {
		runs = append(runs, newChannel(fmt.Sprintf("adopted::pmu1::F%02d", index), 0, 60), newChannel(fmt.Sprintf("site/pmu1::F%02d", index), 0, 60))
		expected = append(expected, fmt.Sprintf("adopted::pmu1::F%02d,0,1,60,60,60,0,0", index))
	}
	s.writeRuns(t, append(runs, newChannel("adopted::site/pmu2::F", 0, 60))...)
	s.expectRows(t, map[string]string{
		"windows?width=10&stream=adopted::site/pmu2::F": "0,1,60,60,60,0,0", "batch/windows?width=10&prefix=adopted::pmu1::F": strings.Join(expected, " "),
	})
	for _, prefix := range []string{"site/pmu1::F00", "site/pmu1::"} {
		assert.Contains(t, s.fetchWarningHeader(t, "batch/windows?width=10&prefix="+prefix), "site/status flags samples")
		s.expectRefusals(t, map[string]string{"excursions?below=1&prefix=" + prefix: "set its tag status_stream"})
	}
	_, err := s.client.Windows(t.Context(), series.IDFromName("site/pmu1::F00"), series.AllTime, time.Second)
	assert.ErrorContains(t, err, "set its tag status_stream")
}

// testUnevenScans has a stream with one frame from a reset clock, and one with a record on each day.
func testUnevenScans(t *testing.T, s *testServer) {
	const pointCount, partitionRows, start = 64_000, 500, int64(1_700_000_000e9)
	s.writeRuns(t, newRun("uneven/reset", nil, pointCount, func(index int) (int64, float64) { return start*int64(min(index, 1)) + int64(index)*1e7, 1 }),
		newRun("uneven/records", nil, pointCount, func(index int) (int64, float64) {
			return start + int64(index/4000)*int64(24*time.Hour) + int64(index%4000)*1e7, 1
		}))
	for _, name := range []string{"uneven/reset", "uneven/records"} {
		scan, rowCount := s.createScan(t, fmt.Sprintf("stream=%s&partition_rows=%d", name, partitionRows)), 0
		for _, partition := range scan.Partitions {
			rows := decodeArrowRows(t, s.requireStatus(t, "GET "+partition.Path, "", http.StatusOK))
			require.LessOrEqual(t, len(rows), 2*partitionRows, name)
			rowCount += len(rows)
		}
		assert.Equal(t, pointCount, rowCount, name)
	}
}

func testScanOfAReplacedSnapshot(t *testing.T, s *testServer) {
	s.writeStream(t, "replaced/V", "", "1", "1")
	s.requireStatus(t, "POST /v1/snapshots", `{"name":"replaced"}`, http.StatusOK)
	request := "GET " + s.createScan(t, "prefix=replaced/&snapshot=replaced").Partitions[0].Path
	s.requireStatus(t, request, "", http.StatusOK)
	require.NoError(t, s.client.DeleteSnapshot(t.Context(), "replaced"))
	s.requireStatus(t, "POST /v1/snapshots", `{"name":"replaced"}`, http.StatusOK)
	assert.Contains(t, s.requireStatus(t, request, "", http.StatusNotFound), "its snapshot was deleted")
}

// testLargeAggregates has more inputs than a join, and enough resampled streams for slices of time.
func testLargeAggregates(t *testing.T, s *testServer) {
	const phasorCount, streamCount, frameCount = query.MaxJoinedStreams/2 + 1, 70, 100
	var runs []client.Run
	for index := range phasorCount {
		for part, value := range map[string]float64{"real": 3, "imaginary": 4} {
			runs = append(runs, newRun(fmt.Sprintf("parts::%d.%s", index, part), nil, 1, func(int) (int64, float64) { return 1, value }))
		}
	}
	for index := range streamCount {
		runs = append(runs, newRun(fmt.Sprint("stopping::", index), nil, max(min(index, 1)*frameCount, 2), func(frame int) (int64, float64) { return int64(frame) * 1e6, 60 }))
	}
	s.writeRuns(t, runs...)
	s.expectRows(t, map[string]string{"aggregate?prefix=parts::": fmt.Sprintf("1,%d,5,5,5,5,0", phasorCount)})
	rows := s.fetchSortedRows(t, "aggregate?prefix=stopping::&rate=1000")
	require.Len(t, rows, frameCount)
	assert.Subset(t, rows, []string{"0,70,60,60,60,60,0", "99000000,69,60,60,60,60,0"})
}

// expiringContext ends when its method Done has been called remainingCount times.
type expiringContext struct {
	context.Context
	cancel         context.CancelFunc
	remainingCount *atomic.Int64
}

func (c expiringContext) Done() <-chan struct{} {
	if c.remainingCount.Add(-1) < 0 {
		c.cancel()
	}
	return c.Context.Done()
}

// testErrorsOfContexts cancels each query at each point at which it uses its context.
func testErrorsOfContexts(t *testing.T, s *testServer) {
	s.writeSignal(t, "canceled/V", "", 100, newPulse(10, 20, 10, 100))
	s.writeSignal(t, "canceled/status", "", 100, newPulse(12, 14, 0x8000, 0))
	ids, interval := []series.StreamID{series.IDFromName("canceled/V")}, series.Interval{End: 100}
	for name, call := range map[string]func(context.Context) error{
		"FindEvents": func(ctx context.Context) error {
			_, _, err := s.client.FindEvents(ctx, ids, interval, series.EventSearch{Threshold: series.Threshold{Value: 0.5, Below: true}, Base: series.BaseMedian})
			return err
		},
		"CheckQuality": func(ctx context.Context) error {
			_, _, err := s.client.CheckQuality(ctx, ids, interval, series.QualityCheck{Rate: 1e9})
			return err
		},
		"Completeness": func(ctx context.Context) error {
			_, err := s.client.Completeness(ctx, ids, interval, 1e9, 0)
			return err
		},
	} {
		for count := range int64(100) {
			ctx := expiringContext{remainingCount: new(atomic.Int64)}
			ctx.Context, ctx.cancel = context.WithCancel(t.Context())
			ctx.remainingCount.Store(count)
			if err := call(ctx); err != nil {
				require.ErrorAs(t, err, new(*series.Error), name)
			}
			ctx.cancel()
		}
	}
}
