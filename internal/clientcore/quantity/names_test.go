package quantity

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// degradedSource has a range that stays unavailable. The other ranges have the streams in listed.
type degradedSource struct {
	memorySource
	listed []series.Stream
}

func (s degradedSource) FindStreamsWithOwnIDs(ctx context.Context, _ series.StreamFilter, _ int) ([]series.Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	<-ctx.Done()
	return s.listed, series.Errorf(series.CodeUnavailable, "the range has no owner")
}

func TestAnalysisWithoutAStatusStreamNeedsNoOtherRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		status, start := series.Stream{ID: series.StreamID{1}, Name: "pmu/status"}, time.Now()
		quantities := []*Quantity{FromStream(series.Named("meter/V")), FromStream(series.Named("pmu/V"))}
		require.NoError(t, FindStatusStreams(t.Context(), degradedSource{listed: []series.Stream{status}}, quantities, false))
		require.Equal(t, optionalSearchTimeout, time.Since(start))
		require.Equal(t, []series.Stream{status}, listStatusStreams(quantities...))
		warnings := ExcludedCounts{}.ListWarnings(quantities...)
		require.Len(t, warnings, 1)
		require.Equal(t, series.Warning{Code: series.WarningStatusUnknown, Name: "meter/V", Count: 1, Message: warnings[0].Message}, warnings[0])
	})
}

func TestSearchForAnExpectedStatusStreamNeedsEveryRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tagged := series.Named("meter/V")
		tagged.Tags = map[string]string{"status_stream": "flags"}
		for index, stream := range []series.Stream{series.Named("meter/V"), tagged, {ID: series.StreamID{1}, Name: "meter/V"}} {
			err := FindStatusStreams(t.Context(), degradedSource{}, []*Quantity{FromStream(stream)}, index == 0)
			require.ErrorContains(t, err, "search all ranges", "index=%d", index)
		}
	})
}

func TestUnknownNameNeedsNoOtherRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := Parse(t.Context(), degradedSource{}, `"unknown"`)
		if series.HasCode(err, series.CodeNotFound) {
			err = nil
		}
		expectedfailure.RequireFailure(t, err, "search all ranges")
	})
}
