package quantity

import (
	"context"
	"testing"

	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// degradedSource has an unavailable range that contains none of its streams.
type degradedSource struct{ memorySource }

func (degradedSource) FindStreamsWithOwnIDs(context.Context, series.StreamFilter, int) ([]series.Stream, error) {
	return nil, series.Errorf(series.CodeUnavailable, "the range has no owner")
}

func TestAnalysisWithoutAStatusStreamNeedsNoOtherRange(t *testing.T) {
	err := FindStatusStreams(t.Context(), degradedSource{}, []*Quantity{FromStream(series.Named("meter/V"))}, false)
	expectedfailure.RequireFailure(t, err, "search all ranges")
}

func TestUnknownNameNeedsNoOtherRange(t *testing.T) {
	_, err := Parse(t.Context(), degradedSource{}, `"unknown"`)
	if series.HasCode(err, series.CodeNotFound) {
		err = nil
	}
	expectedfailure.RequireFailure(t, err, "search all ranges")
}
