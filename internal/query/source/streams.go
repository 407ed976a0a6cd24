package source

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// Describe returns the metadata of each of ids, or nil for an unknown stream.
// Like every result, a stream has its canonical name, which series.IDFromName resolves to its ID.
func (r Reader) Describe(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	keyedIDs := slices.DeleteFunc(slices.Clone(ids), func(id series.StreamID) bool { return id.Version() != series.KeyedIDVersion })
	if err := r.CheckReadIDs(ctx, keyedIDs); err != nil {
		return nil, err
	}
	return r.describe(ctx, ids)
}

// DescribeStored is Describe without CheckReadIDs. A write can depend on it, so its calls are too small to wait for scans.
func (r Reader) DescribeStored(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	r.usesSmallCalls = true
	return r.describe(ctx, ids)
}

func (r Reader) describe(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	cursors := newCursors(ids, series.AllTime)
	if err := r.fetchUncheckedPages(ctx, &pb.QueryRequest{Kind: &pb.QueryRequest_Describe_{Describe: &pb.QueryRequest_Describe{}}}, cursors, 0); err != nil {
		return nil, err
	}
	streams := make([]*series.Stream, len(ids))
	for index, current := range cursors {
		if stream := current.pages[0].Stream; stream != nil {
			streams[index] = new(r.NameListedStream(stream.ToSeries()))
		}
	}
	return streams, nil
}

// FindStreams returns the first limit streams that match filter, in the order
// of series.CompareStreams, and the number of all matches. A limit of 0 is unlimited.
func (r Reader) FindStreams(ctx context.Context, filter series.StreamFilter, limit int) (streams []series.Stream, matchCount int, err error) {
	return r.ListStreams(ctx, filter, limit, ListOptions{})
}

// FindNeighbors is FindStreams in the ranges of ids, or in all if that is nil.
func (r Reader) FindNeighbors(ctx context.Context, ids []series.StreamID, filter series.StreamFilter, limit int) (streams []series.Stream, matchCount int, err error) {
	return r.ListStreams(ctx, filter, limit, ListOptions{neighbors: ids})
}

// FindStreamsWithOwnIDs is FindStreams for the streams whose IDs are not the series.LiteralID of their names.
func (r Reader) FindStreamsWithOwnIDs(ctx context.Context, filter series.StreamFilter, limit int) ([]series.Stream, error) {
	streams, _, err := r.ListStreams(ctx, filter, limit, ListOptions{onlyOwnIDs: true})
	return streams, err
}

// RangeSpan is the ranges with the indexes [Start, End).
type RangeSpan struct{ Start, End int }

// ListOptions are the further conditions of ListStreams.
type ListOptions struct {
	// Search has words, each of which must be in the name or in a tag value.
	Search string
	// Ranges is nil for all ranges.
	Ranges *RangeSpan
	// DeletedSince, if not 0, lists the streams that were deleted after that snapshot instead of the existing ones.
	DeletedSince series.SnapshotID
	// ObserveOldNode, if not nil, is called for each reply of release 0.4.0, which looks like that of an older one.
	ObserveOldNode func()
	neighbors      []series.StreamID
	onlyOwnIDs     bool
	literalIDs     [][]byte
}

// ListStreams is FindStreams with options.
func (r Reader) ListStreams(ctx context.Context, filter series.StreamFilter, limit int, options ListOptions,
) (streams []series.Stream, matchCount int, err error) {
	if limit < 0 || limit > math.MaxInt32 {
		return nil, 0, series.Errorf(series.CodeInvalid, "limit=%d, expected 0 to %d", limit, math.MaxInt32)
	}
	if err := filter.ValidateComparisons(); err != nil {
		return nil, 0, err
	}
	after := series.Stream{ID: filter.After.ID, Name: filter.After.BaseName()}
	var mutex sync.Mutex
	var lists [][]series.Stream
	search, span := options.Search, *cmp.Or(options.Ranges, &RangeSpan{End: r.RangeCount()})
	call := Call{MaxItemCount: r.getMaxItemCount()}
	hasNeighbor := make([]bool, r.RangeCount())
	for _, id := range options.neighbors {
		hasNeighbor[series.RangeOf(id, len(hasNeighbor))] = true
	}
	for index := span.Start; index < span.End; index++ {
		if options.neighbors == nil || hasNeighbor[index] {
			call.Ranges = append(call.Ranges, uint32(index))
		}
	}
	call.Send = func(ctx context.Context, owner Owner, indexes []int) error {
		ranges := make([]uint32, len(indexes))
		for position, index := range indexes {
			ranges[position] = call.Ranges[index]
		}
		request := &pb.ListStreamsRequest{Ranges: ranges, Prefix: filter.Prefix, Contains: filter.Contains, Tags: filter.Tags,
			Search: search, After: pb.NewStream(after), Limit: uint32(limit), Snapshot: uint64(r.Snapshot.ID),
			DeletedSince: uint64(options.DeletedSince), OnlyOwnIds: options.onlyOwnIDs, LiteralIds: options.literalIDs,
			Comparisons: pb.NewTagComparisons(filter.Comparisons)}
		response, err := owner.ListStreams(ctx, request)
		if err != nil {
			return err
		}
		if search != "" && !response.SupportsSearch {
			return series.Errorf(series.CodeInvalid, "a node has ignored search=%q; upgrade the servers", search)
		}
		if len(filter.Comparisons) > 0 && !response.SupportsComparisons {
			return series.Errorf(series.CodeInvalid, "a node has ignored the tag %q; upgrade the servers", filter.Comparisons[0])
		}
		listed := make([]series.Stream, len(response.Streams))
		for index, stream := range response.Streams {
			listed[index] = r.NameListedStream(stream.ToSeries())
		}
		mutex.Lock()
		defer mutex.Unlock()
		if !response.SupportsComparisons && options.ObserveOldNode != nil {
			options.ObserveOldNode()
		}
		// Merging lists of similar lengths takes a few comparisons for each stream, and bounds the memory.
		for ; len(lists) > 0 && len(lists[len(lists)-1]) < 2*len(listed); lists = lists[:len(lists)-1] {
			listed = mergeStreams(lists[len(lists)-1], listed, limit)
		}
		lists, matchCount = append(lists, listed), matchCount+int(response.MatchCount)
		return nil
	}
	if err := r.CallOwners(ctx, call); err != nil {
		return nil, 0, err
	}
	for _, listed := range slices.Backward(lists) {
		if len(listed) > 0 {
			streams = mergeStreams(listed, streams, limit)
		}
	}
	return streams, matchCount, nil
}

// mergeStreams is series.SortStreams for two sorted lists.
func mergeStreams(left, right []series.Stream, limit int) []series.Stream {
	count := min(len(left)+len(right), cmp.Or(limit, math.MaxInt))
	if len(right) == 0 {
		return left[:count]
	}
	merged := make([]series.Stream, count)
	for index := range merged {
		if len(left) == 0 || len(right) > 0 && series.CompareStreams(right[0], left[0]) < 0 {
			merged[index], right = right[0], right[1:]
		} else {
			merged[index], left = left[0], left[1:]
		}
	}
	return merged
}

// ErrOutdatedServers refuses a query whose answer a node before release 0.4.0 would get wrong.
var ErrOutdatedServers = series.Errorf(series.CodeInvalid, "this query needs servers of release 0.4.0 or later; upgrade and finalize the cluster")
