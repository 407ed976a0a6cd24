package client

import (
	"context"
	"iter"

	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

// ResolveName returns the stream that name identifies, without any I/O. That is series.Named(name), unless
// a release up to 0.4.0 has stored a stream called name, which then keeps its ID. Unless SupportsPlacementKeys is true,
// every name with a placement key is taken for one of those, and none with the suffix @UUID; ResolveNames is always exact.
func (c *Client) ResolveName(name string) series.Stream {
	return c.reader.ResolveName(name)
}

// ResolveNames is ResolveName for each of names. But until the cluster has listed the names that a release
// up to 0.4.0 has stored, it asks whether each one with a placement key or the suffix @UUID is among them.
func (c *Client) ResolveNames(ctx context.Context, names []string) ([]series.Stream, error) {
	return c.reader.ResolveNames(ctx, names)
}

// MayHaveOwnStatusStreams reports whether the cluster may have a status stream with an ID of its own.
// The result covers every write that was acknowledged before the start of a completed query of c.
func (c *Client) MayHaveOwnStatusStreams() bool {
	return c.reader.MayHaveOwnStatusStreams()
}

// Describe returns the metadata of each of ids, or nil for an unknown stream.
// Like every result, a stream has its canonical name, which series.IDFromName resolves to its ID.
func (c *Client) Describe(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	return c.reader.Describe(ctx, ids)
}

// FindStreams returns the first limit streams that match filter, in the order
// of series.CompareStreams, and the number of all matches. A limit of 0 is unlimited.
func (c *Client) FindStreams(ctx context.Context, filter series.StreamFilter, limit int) (streams []series.Stream, matchCount int, err error) {
	return c.reader.FindStreams(ctx, filter, limit)
}

// SearchStreams is FindStreams for the streams that also have each word of search
// in their name or in a tag value, in any letter case.
func (c *Client) SearchStreams(ctx context.Context, search string, filter series.StreamFilter, limit int,
) (streams []series.Stream, matchCount int, err error) {
	return c.reader.ListStreams(ctx, filter, limit, source.ListOptions{Search: search})
}

// FindStreamsWithOwnIDs is FindStreams for the streams whose IDs are not the series.LiteralID of their names.
func (c *Client) FindStreamsWithOwnIDs(ctx context.Context, filter series.StreamFilter, limit int) ([]series.Stream, error) {
	return c.reader.FindStreamsWithOwnIDs(ctx, filter, limit)
}

// SearchDeletedStreams is SearchStreams for the streams that were deleted after the snapshot called since. They have no tags,
// and match any filter.Tags that they may have had.
func (c *Client) SearchDeletedStreams(ctx context.Context, since, search string, filter series.StreamFilter, limit int,
) (streams []series.Stream, matchCount int, err error) {
	origin, err := c.GetSnapshot(ctx, since)
	if err != nil {
		return nil, 0, err
	}
	hasOldNode := false
	streams, matchCount, err = c.reader.ListStreams(ctx, filter, limit, source.ListOptions{Search: search, DeletedSince: origin.ID, ObserveOldNode: func() { hasOldNode = true }})
	if err == nil && hasOldNode {
		err = c.requireSupportedServers(ctx)
	}
	if err != nil {
		return nil, 0, err
	}
	return streams, matchCount, nil
}

// requireSupportedServers fails unless the format version excludes every node before 0.4.0.
func (c *Client) requireSupportedServers(ctx context.Context) error {
	const formatVersionOfRelease = 4
	status, err := c.Status(ctx)
	if err == nil && status.FormatVersion < formatVersionOfRelease {
		return source.ErrOutdatedServers
	}
	return err
}

// Changes returns, for each of ids, disjoint intervals in time order that cover every write and deletion in
// interval since the snapshot called since. They can also contain unchanged points. On the result
// of OpenSnapshot, it returns the changes up to that snapshot, which must be a later and a whole one.
// A stream whose tags have changed has all of interval.
func (c *Client) Changes(ctx context.Context, ids []series.StreamID, interval series.Interval, since string) ([][]series.Interval, error) {
	return source.CollectParts(c.ScanChanges(ctx, ids, interval, since), len(ids))
}

// ScanChanges yields the result of Changes as ScanWindows does.
func (c *Client) ScanChanges(ctx context.Context, ids []series.StreamID, interval series.Interval, since string) iter.Seq2[Part[[]series.Interval], error] {
	return func(yield func(Part[[]series.Interval], error) bool) {
		origin, err := c.GetSnapshot(ctx, since)
		if err != nil {
			yield(Part[[]series.Interval]{}, err)
			return
		}
		c.reader.ScanChanges(ctx, ids, interval, origin)(yield)
	}
}

// ListChangedTags returns, for each of ids, the sorted keys of the tags that differ from those
// in the snapshot called since. A stream that is absent from either version has none.
func (c *Client) ListChangedTags(ctx context.Context, ids []series.StreamID, since string) ([][]string, error) {
	origin, err := c.GetSnapshot(ctx, since)
	if err != nil {
		return nil, err
	}
	return c.reader.ListChangedTags(ctx, ids, origin)
}
