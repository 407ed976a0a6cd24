package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/series"
)

// firstReleaseService ignores ListStreamsRequest.Search.
type firstReleaseService struct {
	pbconnect.QueryServiceClient
	streams []series.Stream
}

func (s firstReleaseService) ListStreams(_ context.Context, request *pb.ListStreamsRequest) (*pb.ListStreamsResponse, error) {
	response := &pb.ListStreamsResponse{MatchCount: uint64(len(s.streams))}
	for _, stream := range series.SortStreams(s.streams, int(request.Limit)) {
		response.Streams = append(response.Streams, pb.NewStream(stream))
	}
	return response, nil
}

func TestSearchIsAppliedWhenTheNodeIgnoresIt(t *testing.T) {
	service := firstReleaseService{streams: []series.Stream{series.Named("a/angle"), series.Named("b/angle"), series.Named("b/freq")}}
	actual, err := listStreams(t.Context(), service, &pb.ListStreamsRequest{Search: "FREQ b", Limit: 1})
	require.NoError(t, err)
	require.EqualValues(t, 1, actual.MatchCount)
	require.Len(t, actual.Streams, 1)
	require.Equal(t, "b/freq", actual.Streams[0].Name)
}
