package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/series"
)

// ListDeletions returns the deletions that match filter and can be undone, from the oldest to the newest.
func (c *Client) ListDeletions(ctx context.Context, filter series.DeletionFilter) (deletions []series.Deletion, _ error) {
	streamsByRange := map[uint32][][]byte{}
	for _, id := range filter.Streams {
		index := series.RangeOf(id, c.RangeCount())
		streamsByRange[index] = append(streamsByRange[index], id[:])
	}
	var ids []uint64
	for _, id := range filter.IDs {
		ids = append(ids, uint64(id))
	}
	var mutex sync.Mutex
	err := c.callAllRanges(ctx, func(ctx context.Context, service pbconnect.QueryServiceClient, ranges []uint32) error {
		request := &pb.ListDeletionsRequest{Ids: ids, Prefix: filter.Prefix, Since: filter.Since, DeletesStream: filter.DeletesStream}
		for _, index := range ranges {
			if len(filter.Streams) == 0 || streamsByRange[index] != nil {
				request.Ranges = append(request.Ranges, index)
				request.Streams = append(request.Streams, streamsByRange[index]...)
			}
		}
		if len(request.Ranges) == 0 {
			return nil
		}
		response, err := service.ListDeletions(ctx, request)
		mutex.Lock()
		defer mutex.Unlock()
		if len(deletions)+len(response.GetDeletions()) > pb.MaxListedDeletions {
			return pb.ErrTooManyDeletions
		}
		for _, deletion := range response.GetDeletions() {
			listed := deletion.ToSeries()
			listed.Stream = c.reader.NameListedStream(listed.Stream)
			if listed.DeletesStream || !filter.DeletesStream {
				deletions = append(deletions, listed)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(deletions, func(a, b series.Deletion) int { return cmp.Compare(a.Time, b.Time) })
	return deletions, nil
}

// UndoDeletions gives the streams the content that they would have without the given results of ListDeletions.
// Later writes and other deletions stay in effect. After an error, a part may be restored, and the call can be repeated.
func (c *Client) UndoDeletions(ctx context.Context, deletions []series.Deletion) error {
	request := new(pb.UndoDeletionsRequest)
	for _, deletion := range deletions {
		request.Deletions = append(request.Deletions, &pb.Deletion{Id: uint64(deletion.ID), Stream: &pb.Stream{Id: deletion.Stream.ID[:]}})
	}
	_, err := callAnyNode(ctx, c, int(rand.Int32()), pbconnect.StorageServiceClient.UndoDeletions, request)
	return err
}

// SetUndoPeriod sets the time for which a deletion can be undone, also for earlier deletions.
// With 0, it returns once all earlier deletions are permanent. Status reports the present value.
func (c *Client) SetUndoPeriod(ctx context.Context, period time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, setRetentionTimeout)
	defer cancel()
	newRequest := func(ticket *pb.CallTicket) *pb.SetUndoPeriodRequest {
		return &pb.SetUndoPeriodRequest{Period: int64(period), Ticket: ticket}
	}
	_, err := callWithTickets(ctx, c, 0, pbconnect.NewStorageServiceClient, pbconnect.StorageServiceClient.SetUndoPeriod, newRequest)
	return err
}
