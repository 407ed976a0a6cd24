package export

import (
	"context"
	"maps"

	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

// selectSearched returns the calibrated values of the selected streams, for a search of excursions.
// Where a filter selects both parts of a rectangular phasor, its magnitude replaces them.
func (r *Request) selectSearched(ctx context.Context) (quantities []*quantity.Quantity, _ error) {
	streams, err := r.selectSearchedStreams(ctx)
	if err != nil {
		return nil, err
	}
	indexByOtherPart := map[string]int{}
	for index, stream := range streams {
		if otherName := quantity.FindOtherPart(stream.BaseName()); otherName != "" && r.hasFilter() {
			if otherIndex, exists := indexByOtherPart[otherName]; exists {
				return nil, invalidf("both %q and %q can form a phasor with %q; narrow the selection", streams[otherIndex].Name, stream.Name, otherName)
			}
			indexByOtherPart[otherName] = index
		}
	}
	for index, stream := range streams {
		var searched *quantity.Quantity
		switch otherIndex, isPart := indexByOtherPart[stream.BaseName()]; {
		case !isPart:
			searched, err = quantity.CalibrateStream(ctx, r.Client, stream)
		case index < otherIndex:
			continue
		default:
			searched, err = quantity.FromRectangularParts(stream, streams[otherIndex])
		}
		if err != nil {
			return nil, err
		}
		quantities = append(quantities, searched)
	}
	return quantities, nil
}

// selectSearchedStreams returns stored metadata. The filter kind=magnitude also selects the parts of rectangular phasors.
func (r *Request) selectSearchedStreams(ctx context.Context) ([]series.Stream, error) {
	mustExist := r.IsCommand || r.hasAnyParameter("quantity", "rate", "relative_to", "exclude_status")
	if !r.hasFilter() {
		streams, err := r.parseListedStreams(ctx)
		if err != nil {
			return nil, err
		}
		return streams, r.loadMetadata(ctx, streams, mustExist)
	}
	filter, err := r.parseFilter()
	if err != nil {
		return nil, err
	}
	filters := []series.StreamFilter{filter}
	if filter.Tags["kind"] == "magnitude" {
		for _, kind := range []string{"real", "imaginary"} {
			filter.Tags = maps.Clone(filter.Tags)
			filter.Tags["kind"] = kind
			filters = append(filters, filter)
		}
	}
	streams, err := r.findStreams(ctx, mustExist, filters...)
	if err == nil && len(streams) == 0 {
		r.addWarning(series.Warning{Code: series.WarningNotEvaluated, Message: "nothing was searched: no stream matches the filter"})
	}
	return streams, err
}
