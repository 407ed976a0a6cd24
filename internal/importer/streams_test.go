package importer

import (
	"context"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

type tags = map[string]string

// newTestTable returns a table for a cluster in which every stream has storedTags, or in which none exists if that is nil.
func newTestTable(storedTags, flagTags tags) *streamTable {
	describeStreams := func(_ context.Context, ids []series.StreamID) ([]*series.Stream, error) {
		streams := make([]*series.Stream, len(ids))
		for index := 0; index < len(ids) && storedTags != nil; index++ {
			streams[index] = &series.Stream{ID: ids[index], Name: "p/VA_ANG", Tags: storedTags}
		}
		return streams, nil
	}
	return newStreamTable(Destination{Prefix: "p", Tags: flagTags, DescribeStreams: describeStreams})
}

func TestRunWithAnotherScaleThanItsStreamIsRejected(t *testing.T) {
	secondary := tags{"side": "secondary", "ratio": "1200"}
	for _, test := range []struct {
		run                  Run
		storedTags, flagTags tags
		expectedError        string
	}{
		{Run{Unit: "V"}, tags{"unit": "kV"}, nil, `unit is "V" in the file and "kV" in the stream`},
		{Run{Tags: secondary}, tags{}, nil, `side is "secondary" in the file and "primary"`},
		{Run{IsPrimary: true}, secondary, nil, `side is "primary" in the file and "secondary"`},
		{Run{Tags: secondary}, tags{"side": "secondary", "ratio": "400"}, nil, `ratio is "1200" in the file and "400"`},
		{Run{HasUnknownOrigin: true}, tags{"scale": "600"}, nil, "has the tag scale=600, and the file does not state"},
		{Run{HasUnknownOrigin: true}, secondary, nil, "has the tag side=secondary"},
		{Run{Skew: 800}, tags{"skew_us": "800"}, nil, "omit its skew of 800 µs"},
		{Run{HasUnknownOrigin: true}, tags{"scale": "600"}, tags{"scale": "600"}, ""},
		{Run{HasUnknownOrigin: true}, tags{"unit": "V", "scale": "1", "side": "primary"}, nil, ""},
		{Run{Skew: 800}, tags{}, nil, ""},
		{Run{Unit: "V", Tags: secondary}, nil, nil, ""},
		{Run{Unit: "V", IsPrimary: true}, tags{"unit": "V", "nominal": "230"}, nil, ""},
		{Run{Unit: "V"}, secondary, nil, ""},
		{Run{Unit: "Vrms"}, tags{"unit": "volt"}, tags{"unit": "V"}, ""},
	} {
		_, err := newTestTable(test.storedTags, test.flagTags).resolveRuns(t.Context(), []Run{test.run})
		if test.expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expectedError)
		}
	}
}

func TestSkewedRunDoesNotDuplicatePointsWithoutTheSkew(t *testing.T) {
	for storedTime, isDuplicate := range map[int64]bool{1000: true, 1800: false, 900: false} {
		table := newTestTable(tags{}, nil)
		table.ScanPoints = func(context.Context, []series.StreamID, series.Interval) iter.Seq2[client.Part[series.Points], error] {
			return func(yield func(client.Part[series.Points], error) bool) {
				yield(client.Part[series.Points]{Data: series.Points{Times: []int64{storedTime}}}, nil)
			}
		}
		_, err := table.resolveRuns(t.Context(), []Run{{Skew: 800, Points: series.Points{Times: []int64{1800, 2800}}}})
		require.Equal(t, isDuplicate, err != nil, "storedTime=%d: %v", storedTime, err)
		_, err = table.resolveRuns(t.Context(), []Run{{Skew: 800, Points: series.Points{Times: []int64{1800, 2200, 2600}}}})
		require.NoError(t, err, "the stored point is in the period of the run")
		_, err = table.resolveRuns(t.Context(), []Run{{Skew: 800, Points: series.Points{Times: []int64{1800, 2067, 2333, 2600}}}})
		require.NoError(t, err, "the skew is 3 periods of 266.7 ns")
	}
}

func TestAngleWithoutUnitGetsAWarningIfItCouldBeRadians(t *testing.T) {
	radians, degrees := series.Points{Values: []float64{3.1, -3.1}}, series.Points{Values: []float64{3.1, -179}}
	for index, test := range []struct {
		run                  Run
		storedTags, flagTags tags
		expectedCount        int
	}{
		{Run{Name: "VA_ANG", Points: radians}, nil, nil, 1},
		{Run{Name: "VA_ANG", Points: radians, Unit: "rad"}, tags{}, nil, 1},
		{Run{Name: "VA_ANG", Points: radians, Unit: "rad"}, nil, nil, 0},
		{Run{Name: "VA_ANG", Points: radians}, tags{"unit": "rad"}, nil, 0},
		{Run{Name: "VA_ANG", Points: radians}, tags{}, tags{"unit": "rad"}, 0},
		{Run{Name: "VA_ANG", Points: degrees}, nil, nil, 0},
		{Run{Name: "VA_MAG", Points: radians}, nil, nil, 0},
	} {
		table := newTestTable(test.storedTags, test.flagTags)
		_, err := table.resolveRuns(t.Context(), []Run{test.run})
		require.NoError(t, err)
		require.Len(t, table.listWarnings(), test.expectedCount, "case %d", index)
	}
}

func TestUnitThatCannotBeComparedIsRefused(t *testing.T) {
	destination := Destination{DescribeStreams: func(context.Context, []series.StreamID) ([]*series.Stream, error) {
		return nil, series.Errorf(series.CodeForbidden, "the token lacks the scope read")
	}}
	resolveRun := func(run Run) error {
		_, err := newStreamTable(destination).resolveRuns(t.Context(), []Run{run})
		return err
	}
	require.NoError(t, resolveRun(Run{Name: "a"}))
	require.ErrorContains(t, resolveRun(Run{Name: "a", Unit: "kV"}), "--skip-stream-check")
	destination.SkipStreamCheck = true
	require.NoError(t, resolveRun(Run{Name: "a", Unit: "kV"}))
}

func TestExportWithoutItsMetadataCreatesNoStreamThatMayLackACalibration(t *testing.T) {
	for index, test := range []struct {
		origin               Origin
		sourceTags, flagTags tags
		isRefused            bool
	}{
		{ProbableExport, nil, nil, true}, {ProbableExport, tags{"scale": "600"}, tags{"unit": "V"}, true}, {PossibleExport, tags{"side": "secondary"}, nil, true},
		{ProbableExport, tags{"unit": "V"}, nil, false}, {ProbableExport, nil, tags{"unit": "V"}, false}, {ProbableExport, tags{"scale": "600"}, tags{"scale": "600"}, false},
		{PossibleExport, nil, nil, false}, {OtherOrigin, tags{"scale": "600"}, nil, false},
	} {
		destination := Destination{Prefix: "copy", Tags: test.flagTags}
		destination.DescribeStreams = func(_ context.Context, ids []series.StreamID) ([]*series.Stream, error) {
			if ids[0] == series.IDFromName("pmu/VA") && test.sourceTags != nil {
				return []*series.Stream{{Tags: test.sourceTags}}, nil
			}
			return []*series.Stream{nil}, nil
		}
		for _, destination.SkipStreamCheck = range []bool{false, true} {
			_, err := newStreamTable(destination).resolveRuns(t.Context(), []Run{{Name: "pmu/VA", Origin: test.origin}})
			require.Equal(t, test.isRefused && !destination.SkipStreamCheck, err != nil, "case %d: %v", index, err)
		}
	}
}
