package query_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/node/query"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// blockingSource counts the snapshots that have begun, and completes none.
type blockingSource struct{ snapshotCount atomic.Int64 }

func (s *blockingSource) SnapshotRanges(ctx context.Context, _ []uint32) ([]tree.RangeState, func(), error) {
	s.snapshotCount.Add(1)
	<-ctx.Done()
	return nil, nil, ctx.Err()
}

func (s *blockingSource) SnapshotStreams(ctx context.Context, _ []series.StreamID) ([]tree.RangeState, func(), error) {
	return s.SnapshotRanges(ctx, nil)
}

func TestWaitingListHoldsNoSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := new(blockingSource)
		service := query.NewService(source, nil, nil, singleOwner{})
		for range 100 {
			go func() {
				_, _ = service.ListStreams(addCaller(t.Context()), &pb.ListStreamsRequest{Ranges: []uint32{0}})
			}()
		}
		synctest.Wait()
		require.EqualValues(t, 8, source.snapshotCount.Load())
	})
}
