package client

import (
	"context"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

const (
	selectionPageSize = 10_000
	// maxListedSnapshotStreams keeps the IDs of a selection within the 1 MiB of a request.
	maxListedSnapshotStreams = 50_000
)

// ReadsPartialSnapshot reports whether the queries of c read a partial snapshot.
func (c *Client) ReadsPartialSnapshot() bool { return c.reader.Snapshot.IsPartial }

// addStatusStreams returns a selection that also has the status streams of the selected ones,
// without which an analysis of the snapshot would take flagged samples for measurements.
// It also adds the other part of each rectangular phasor, without which resampling would miss a rotation.
// It replaces a filter with comparisons by a list, because the nodes would ignore those.
func (c *Client) addStatusStreams(ctx context.Context, selection series.SnapshotSelection) (series.SnapshotSelection, error) {
	selectsAllStreams := !series.SnapshotSelection{Streams: selection.Streams, Filter: selection.Filter}.IsPartial()
	if err := selection.Validate(); err != nil || selectsAllStreams {
		return selection, err
	}
	live := c.WithSnapshot(series.Snapshot{})
	isSelected, isStatus := map[series.StreamID]bool{}, map[series.StreamID]bool{}
	for _, id := range selection.Streams { // The cluster refuses one that does not exist.
		isSelected[id] = true
	}
	err := live.visitSelectedStreams(ctx, selection, func(streams []series.Stream) error {
		for _, stream := range streams {
			isSelected[stream.ID] = true
		}
		ids, err := quantity.ListStatusIDs(ctx, live.reader, streams)
		if err != nil {
			return err
		}
		partIDs, err := quantity.ListOtherPartIDs(ctx, live.reader, streams)
		for _, id := range append(ids, partIDs...) {
			isStatus[id] = true
		}
		return err
	})
	selectedCount := len(isSelected)
	if maps.Copy(isSelected, isStatus); err != nil || len(isSelected) == selectedCount && len(selection.Filter.Comparisons) == 0 {
		return selection, err
	}
	if len(isSelected) == 0 { // An empty list would select every stream.
		return selection, series.Errorf(series.CodeNotFound, "no stream matches the tag %q and the rest of the filter", selection.Filter.Comparisons[0])
	}
	if len(isSelected) > maxListedSnapshotStreams {
		return selection, series.Errorf(series.CodeTooLarge, "the selection compares tags, or omits status streams or parts of rectangular phasors, "+
			"and has %d streams with those, limit is %d; select fewer streams, or use a filter without comparisons that also matches those streams", len(isSelected), maxListedSnapshotStreams)
	}
	return series.SnapshotSelection{Streams: slices.Collect(maps.Keys(isSelected)), Interval: selection.Interval}, nil
}

// visitSelectedStreams passes the existing streams of selection to visit, in pages.
func (c *Client) visitSelectedStreams(ctx context.Context, selection series.SnapshotSelection, visit func([]series.Stream) error) error {
	if len(selection.Streams) > 0 {
		described, err := c.Describe(ctx, selection.Streams)
		if err != nil {
			return err
		}
		var streams []series.Stream
		for _, stream := range described {
			if stream != nil {
				streams = append(streams, *stream)
			}
		}
		return visit(streams)
	}
	filter := selection.Filter
	filter.After = series.Stream{} // The cluster ignores it in a selection.
	for {
		page, _, err := c.FindStreams(ctx, filter, selectionPageSize)
		if err == nil {
			err = visit(page)
		}
		if err != nil || len(page) < selectionPageSize {
			return err
		}
		filter.After = page[len(page)-1]
	}
}
