package client

import (
	"context"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/series"
)

// DescribeDeclarations is Describe for a token with only the scope write. The streams have no names, and only the tags
// of series.IsDeclaredTag. After Writer.CreateStreams, those show whether another producer has created a stream first.
func (c *Client) DescribeDeclarations(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	streams := make([]*series.Stream, len(ids))
	call := routedCall{client: c, ranges: make([]uint32, len(ids))}
	for index, id := range ids {
		call.ranges[index] = series.RangeOf(id, c.RangeCount())
	}
	call.send = func(ctx context.Context, service pbconnect.QueryServiceClient, indexes []int) error {
		request := new(pb.DescribeDeclarationsRequest)
		for _, index := range indexes {
			request.Targets = append(request.Targets, &pb.QueryRequest_Target{Stream: ids[index][:], Interval: pb.NewInterval(series.AllTime)})
		}
		response, err := service.DescribeDeclarations(ctx, request)
		if err != nil {
			return err
		}
		if len(response.Pages) != len(indexes) {
			return series.Errorf(series.CodeDataLoss, "response has %d pages for %d streams", len(response.Pages), len(indexes))
		}
		for position, page := range response.Pages {
			if page.Stream != nil {
				streams[indexes[position]] = &series.Stream{ID: ids[indexes[position]], Tags: page.Stream.Tags}
			}
		}
		return nil
	}
	if err := call.run(ctx); err != nil {
		return nil, err
	}
	return streams, nil
}
