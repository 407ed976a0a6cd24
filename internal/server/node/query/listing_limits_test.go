package query_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/node/query"
	"github.com/phasordb/phasordb/series"
)

func TestSearchHasFewDistinctWords(t *testing.T) {
	f := newFixture(t)
	f.write(series.Named("site/voltage"), generatePoints(1, 1, 10))
	repeated := strings.Repeat("V v ", 100_000)
	require.Len(t, series.ParseSearch(repeated), 1)
	_, matchCount, err := f.client.SearchStreams(t.Context(), repeated, series.StreamFilter{}, 1)
	require.NoError(t, err)
	require.Equal(t, 1, matchCount)

	distinct := ""
	for index := range series.MaxSearchWords + 1 {
		distinct += fmt.Sprint(index, " ")
	}
	_, _, err = f.client.SearchStreams(t.Context(), distinct, series.StreamFilter{}, 1)
	require.True(t, series.HasCode(err, series.CodeTooLarge), "err=%v", err)
}

func TestListingEndsWithItsContext(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		f := newFixture(t)
		for index := range 10 {
			f.write(series.Named(fmt.Sprint(index)), generatePoints(1, 1, 10))
		}
		if isFlushed {
			f.flush(t)
		}
		ctx, cancel := context.WithCancel(t.Context())
		comparisonCount := 0
		_, err := f.store.ListStreams(ctx, f.state, func(series.Stream) bool {
			comparisonCount++
			cancel()
			return true
		})
		cancel()
		require.ErrorIs(t, err, context.Canceled)
		require.Equal(t, 1, comparisonCount)
	}
}

func TestRepeatedRangeIsRefused(t *testing.T) {
	f, ranges := newFixture(t), []uint32{0, 0}
	service := query.NewService(&fixtureNode{fixture: f}, nil, f.store, singleOwner{})
	_, streamsError := service.ListStreams(t.Context(), &pb.ListStreamsRequest{Ranges: ranges})
	_, deletionsError := service.ListDeletions(t.Context(), &pb.ListDeletionsRequest{Ranges: ranges})
	_, measurementError := service.MeasureSnapshot(t.Context(), &pb.MeasureSnapshotRequest{Ranges: ranges})
	for _, err := range []error{streamsError, deletionsError, measurementError} {
		require.ErrorContains(t, err, "has a duplicate")
	}
}
