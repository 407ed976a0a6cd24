package subscription

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// hangingSource stands for reads of points from an object store that does not answer.
type hangingSource struct{ *testRange }

func (hangingSource) SnapshotStreams(ctx context.Context, _ []series.StreamID) ([]tree.RangeState, func(), error) {
	<-ctx.Done()
	return nil, nil, ctx.Err()
}

func TestHangingCatchUpsDelayNoLiveSubscriber(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		behind := r.newMirror(series.StreamFilter{})
		r.write(testStream, 0, 20, 1)
		r.forceCatchUps()
		var oldRequest *pb.SubscribeRequest
		behind.onRequest = func(request *pb.SubscribeRequest) { oldRequest = request }
		behind.receiveAll()
		hanging := &Server{Scheduler: task.System, Log: r.log, Source: hangingSource{r}, Trees: r.trees, Limits: r.limits,
			GetClosedSequence: r.getClosedSequence, SaveRoot: r.saveRoot}
		for range 2 * maxOpenSnapshots {
			go hanging.Serve(security.WithCaller(t.Context(), security.Caller{}), oldRequest, func(*pb.SubscribeResponse) error { return nil }) //nolint:errcheck // It ends with the test.
		}
		time.Sleep(time.Second)

		var mutationCount atomic.Int64
		r.startSession(t.Context(), func(response *pb.SubscribeResponse) {
			mutationCount.Add(int64(len(response.GetChanges().GetMutations())))
		})
		r.write(series.Named("new"), 0, 1, 1)
		time.Sleep(time.Second)
		require.EqualValues(t, 1, mutationCount.Load())
	})
}
