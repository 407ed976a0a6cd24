package group

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/google/uuid"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// ErrReleased means that a range has flushed more than the caller's record of it shows, and the replicas have freed that.
var ErrReleased = errors.New("the slice is released")

// maxListedStreams bounds the IDs of a request for identities.
const maxListedStreams = 2048

// ErrTooLarge means that no interval is short enough for the size limit of a replica.
var ErrTooLarge = segment.ErrResultTooLarge

// ErrStreamsIgnored means that a replica of release 0.5.0 has ignored pb.SliceFilter.ListedStreams.
var ErrStreamsIgnored = errors.New("the replica filters the points of only one stream")

// PointFilter has the fields of a pb.SliceFilter that select a part of the points.
type PointFilter struct {
	Interval   series.Interval
	IsBackward bool
	MaxBytes   int
}

// Filter returns the mutations of the streams ids that filter selects from all pending slices of base, oldest
// first. They are complete only in interval, which can be shorter than that of filter.
func (r *SliceReader) Filter(ctx context.Context, state *cluster.State, base *cluster.Range, ids []series.StreamID, filter PointFilter,
) (deltas map[series.StreamID][]memtable.Delta, interval series.Interval, _ error) {
	maxSliceBytes := int64(filter.MaxBytes / len(base.Pending))
	deltas, interval = map[series.StreamID][]memtable.Delta{}, filter.Interval
	for ; len(base.Pending) > 0; base = base.Advance(nil, base.Pending[0].End) {
		cursor := protocol.NewSliceCursor(base)
		if r.isEmpty(base) {
			continue
		}
		cursor.Filter = &pb.SliceFilter{
			Stream: ids[0][:], ListedStreams: concatenateIDs(ids[1:]), Interval: pb.NewInterval(interval), IsBackward: filter.IsBackward, MaxBytes: maxSliceBytes,
		}
		response, err := r.filterSlice(ctx, state, cursor)
		if err != nil {
			return nil, interval, err
		}
		if len(ids) > 1 && !response.FilterResult.HasListedStreams {
			return nil, interval, ErrStreamsIgnored
		}
		interval = response.FilterResult.Interval.ToSeries()
		for _, block := range response.Blocks {
			if err := segment.AppendDeltas(deltas, block); err != nil {
				return nil, interval, err
			}
		}
	}
	return deltas, interval, nil
}

func concatenateIDs(ids []series.StreamID) (encoded []byte) {
	for _, id := range ids {
		encoded = append(encoded, id[:]...)
	}
	return encoded
}

// ReadIdentities returns deltas with the existence and the metadata of at least the streams ids, or of all if ids is nil, for all pending slices of base.
func (r *SliceReader) ReadIdentities(ctx context.Context, state *cluster.State, base *cluster.Range, ids []series.StreamID,
) (map[series.StreamID][]memtable.Delta, error) {
	first, last := uuid.Nil, uuid.Max
	if len(ids) > 0 {
		compareIDs := func(a, b series.StreamID) int { return bytes.Compare(a[:], b[:]) }
		first, last = slices.MinFunc(ids, compareIDs), slices.MaxFunc(ids, compareIDs)
	}
	var listed []byte
	if len(ids) <= maxListedStreams {
		listed = concatenateIDs(ids)
	}
	deltas := map[series.StreamID][]memtable.Delta{}
	for ; len(base.Pending) > 0; base = base.Advance(nil, base.Pending[0].End) {
		if r.isEmpty(base) {
			continue
		}
		hasStream := false
		for pageStart := first[:]; len(pageStart) > 0; {
			cursor := protocol.NewSliceCursor(base)
			cursor.Filter = &pb.SliceFilter{FirstStream: pageStart, LastStream: last[:], ListedStreams: listed}
			response, err := r.filterSlice(ctx, state, cursor)
			if err != nil {
				return nil, err
			}
			for _, block := range response.Blocks {
				err := segment.VisitDeltas(block, func(id series.StreamID, delta memtable.Delta) {
					hasStream = true
					if bytes.Compare(pageStart, id[:]) <= 0 && bytes.Compare(id[:], last[:]) <= 0 { // A replica of release 0.5.0 sends all streams.
						deltas[id] = append(deltas[id], delta)
					}
				})
				if err != nil {
					return nil, err
				}
			}
			pageStart = response.FilterResult.NextStream
		}
		if !hasStream && len(ids) == 0 {
			r.probeOtherSlices(ctx, state, base)
		}
	}
	return deltas, nil
}

func (r *SliceReader) filterSlice(ctx context.Context, state *cluster.State, cursor *protocol.SliceCursor,
) (response *pb.ReadSliceResponse, _ error) {
	_, err := r.readSlice(ctx, state, cursor, func(received *pb.ReadSliceResponse) bool {
		response = received
		return true
	})
	if err != nil {
		return nil, err
	}
	switch status := response.FilterResult.Status; status {
	case pb.FilterResult_STATUS_COMPLETE:
		return response, nil
	case pb.FilterResult_STATUS_RELEASED:
		return nil, ErrReleased
	case pb.FilterResult_STATUS_TOO_LARGE:
		return nil, fmt.Errorf("filter a slice of range %d: status=%v: %w", cursor.Base.Index, status, ErrTooLarge)
	default:
		return nil, fmt.Errorf("filter a slice of range %d: status=%v", cursor.Base.Index, status)
	}
}
