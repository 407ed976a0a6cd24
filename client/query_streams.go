package client

import (
	"context"
	"math"
	"sync"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/series"
)

// Describe returns the metadata of each of ids, or nil for an unknown stream.
func (c *Client) Describe(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	pages, err := c.fetchSinglePages(ctx, &pb.QueryRequest{Kind: &pb.QueryRequest_Describe_{Describe: &pb.QueryRequest_Describe{}}}, ids, series.AllTime)
	if err != nil {
		return nil, err
	}
	streams := make([]*series.Stream, len(ids))
	for index, page := range pages {
		if page.Stream != nil {
			streams[index] = new(page.Stream.ToSeries())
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

// FindStreamsWithOwnIDs is FindStreams for the streams whose IDs are not derived from their names.
// A node of a release up to 8e01133 also returns its other streams.
func (c *Client) FindStreamsWithOwnIDs(ctx context.Context, filter series.StreamFilter, limit int) ([]series.Stream, error) {
	streams, _, err := c.listStreams(ctx, "", filter, limit, listOptions{onlyOwnIDs: true})
	return streams, err
}

// SearchDeletedStreams is SearchStreams for the streams that were deleted after the snapshot called since. They have no tags,
// and match any filter.Tags that they may have had. A node of a release up to 8e01133 returns its existing streams instead.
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
}

func (c *Client) listStreams(ctx context.Context, search string, filter series.StreamFilter, limit int, options listOptions,
) (streams []series.Stream, matchCount int, err error) {
	if limit < 0 || limit > math.MaxInt32 {
		return nil, 0, series.Errorf(series.CodeInvalid, "limit=%d, expected 0 to %d", limit, math.MaxInt32)
	}
	var mutex sync.Mutex
	err = c.callAllRanges(ctx, func(ctx context.Context, service pbconnect.QueryServiceClient, ranges []uint32) error {
		request := &pb.ListStreamsRequest{Ranges: ranges, Prefix: filter.Prefix, Contains: filter.Contains, Tags: filter.Tags,
			Search: search, After: pb.NewStream(filter.After), Limit: uint32(limit), Snapshot: uint64(c.snapshot.ID),
			DeletedSince: uint64(options.deletedSince), OnlyOwnIds: options.onlyOwnIDs}
		response, err := service.ListStreams(ctx, request)
		if err != nil {
			return err
		}
		if search != "" && !response.SupportsSearch {
			return series.Errorf(series.CodeInvalid, "a node has ignored search=%q; upgrade the servers", search)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, stream := range response.Streams {
			streams = append(streams, stream.ToSeries())
		}
		if matchCount += int(response.MatchCount); limit > 0 && len(streams) > 4*limit {
			streams = series.SortStreams(streams, limit)
		}
		return nil
	})
	if err != nil {
		return nil, 0, err
	}
	return series.SortStreams(streams, limit), matchCount, nil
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
