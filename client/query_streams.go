package client

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/series"
)

// Describe returns the metadata of each of ids, or nil for an unknown stream.
// Like every result, a stream has its canonical name, which series.IDFromName resolves to its ID.
func (c *Client) Describe(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	keyedIDs := slices.DeleteFunc(slices.Clone(ids), func(id series.StreamID) bool { return id.Version() != keyedStreamsVersion })
	if err := c.checkReadIDs(ctx, keyedIDs); err != nil {
		return nil, err
	}
	return c.describeStored(ctx, ids)
}

// describeStored is Describe without checkReadIDs.
func (c *Client) describeStored(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	cursors := newCursors(ids, series.AllTime)
	if err := c.fetchUncheckedPages(ctx, &pb.QueryRequest{Kind: &pb.QueryRequest_Describe_{Describe: &pb.QueryRequest_Describe{}}}, cursors, 0); err != nil {
		return nil, err
	}
	streams := make([]*series.Stream, len(ids))
	for index, current := range cursors {
		if stream := current.pages[0].Stream; stream != nil {
			streams[index] = new(c.nameListedStream(stream.ToSeries()))
		}
	}
	return streams, nil
}

// FindStreams returns the first limit streams that match filter, in the order
// of series.CompareStreams, and the number of all matches. A limit of 0 is unlimited.
func (c *Client) FindStreams(ctx context.Context, filter series.StreamFilter, limit int) (streams []series.Stream, matchCount int, err error) {
	return c.SearchStreams(ctx, "", filter, limit)
}

// SearchStreams is FindStreams for the streams that also have each word of search
// in their name or in a tag value, in any letter case.
func (c *Client) SearchStreams(ctx context.Context, search string, filter series.StreamFilter, limit int,
) (streams []series.Stream, matchCount int, err error) {
	return c.listStreams(ctx, search, filter, limit, listOptions{})
}

// FindStreamsWithOwnIDs is FindStreams for the streams whose IDs are not the series.LiteralID of their names.
func (c *Client) FindStreamsWithOwnIDs(ctx context.Context, filter series.StreamFilter, limit int) ([]series.Stream, error) {
	streams, _, err := c.listStreams(ctx, "", filter, limit, listOptions{onlyOwnIDs: true})
	return streams, err
}

// SearchDeletedStreams is SearchStreams for the streams that were deleted after the snapshot called since. They have no tags,
// and match any filter.Tags that they may have had.
func (c *Client) SearchDeletedStreams(ctx context.Context, since, search string, filter series.StreamFilter, limit int,
) (streams []series.Stream, matchCount int, err error) {
	origin, err := c.GetSnapshot(ctx, since)
	if err != nil {
		return nil, 0, err
	}
	return c.listStreams(ctx, search, filter, limit, listOptions{deletedSince: origin.ID})
}

type listOptions struct {
	deletedSince series.SnapshotID
	onlyOwnIDs   bool
	literalIDs   [][]byte
}

func (c *Client) listStreams(ctx context.Context, search string, filter series.StreamFilter, limit int, options listOptions,
) (streams []series.Stream, matchCount int, err error) {
	if limit < 0 || limit > math.MaxInt32 {
		return nil, 0, series.Errorf(series.CodeInvalid, "limit=%d, expected 0 to %d", limit, math.MaxInt32)
	}
	if err := filter.ValidateComparisons(); err != nil {
		return nil, 0, err
	}
	after := series.Stream{ID: filter.After.ID, Name: filter.After.BaseName()}
	var mutex sync.Mutex
	mayIgnoreOptions := false
	err = c.callAllRanges(ctx, func(ctx context.Context, service pbconnect.QueryServiceClient, ranges []uint32) error {
		request := &pb.ListStreamsRequest{Ranges: ranges, Prefix: filter.Prefix, Contains: filter.Contains, Tags: filter.Tags,
			Search: search, After: pb.NewStream(after), Limit: uint32(limit), Snapshot: uint64(c.snapshot.ID),
			DeletedSince: uint64(options.deletedSince), OnlyOwnIds: options.onlyOwnIDs, LiteralIds: options.literalIDs,
			Comparisons: pb.NewTagComparisons(filter.Comparisons)}
		response, err := service.ListStreams(ctx, request)
		if err != nil {
			return err
		}
		if search != "" && !response.SupportsSearch {
			return series.Errorf(series.CodeInvalid, "a node has ignored search=%q; upgrade the servers", search)
		}
		if len(filter.Comparisons) > 0 && !response.SupportsComparisons {
			return series.Errorf(series.CodeInvalid, "a node has ignored the tag %q; upgrade the servers", filter.Comparisons[0])
		}
		mutex.Lock()
		defer mutex.Unlock()
		mayIgnoreOptions = mayIgnoreOptions || !response.SupportsComparisons // A reply of 0.4.0 looks like that of an older node.
		for _, stream := range response.Streams {
			streams = append(streams, c.nameListedStream(stream.ToSeries()))
		}
		if matchCount += int(response.MatchCount); limit > 0 && len(streams) > 4*limit {
			streams = series.SortStreams(streams, limit)
		}
		return nil
	})
	if err == nil && mayIgnoreOptions && options.deletedSince != 0 {
		err = c.requireSupportedServers(ctx)
	}
	if err != nil {
		return nil, 0, err
	}
	return series.SortStreams(streams, limit), matchCount, nil
}

var errOutdatedServers = series.Errorf(series.CodeInvalid, "this query needs servers of release 0.4.0 or later; upgrade and finalize the cluster")

// requireSupportedServers fails unless the format version excludes every node before 0.4.0.
func (c *Client) requireSupportedServers(ctx context.Context) error {
	const formatVersionOfRelease = 4
	status, err := c.Status(ctx)
	if err == nil && status.FormatVersion < formatVersionOfRelease {
		return errOutdatedServers
	}
	return err
}

// callAllRanges is a routedCall with one item for each range.
func (c *Client) callAllRanges(ctx context.Context, send func(context.Context, pbconnect.QueryServiceClient, []uint32) error) error {
	call := routedCall{client: c, ranges: make([]uint32, c.RangeCount())}
	for index := range call.ranges {
		call.ranges[index] = uint32(index)
	}
	call.send = func(ctx context.Context, service pbconnect.QueryServiceClient, indexes []int) error {
		ranges := make([]uint32, len(indexes))
		for position, index := range indexes {
			ranges[position] = uint32(index)
		}
		return send(ctx, service, ranges)
	}
	return call.run(ctx)
}
