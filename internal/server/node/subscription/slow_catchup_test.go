package subscription

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// slowSource needs 50 ms for each read of streams, as a busy node does during a replay.
type slowSource struct{ *testRange }

func (s slowSource) SnapshotStreams(ctx context.Context, ids []series.StreamID) ([]tree.RangeState, func(), error) {
	time.Sleep(50 * time.Millisecond)
	return s.testRange.SnapshotStreams(ctx, ids)
}

func TestCatchUpFillsItsPages(t *testing.T) {
	const streamCount, pointCount = 640, 10 * 120
	runWithRange(t, func(t *testing.T, r *testRange) {
		m := r.newMirror(series.StreamFilter{})
		for index := range streamCount {
			r.write(series.Named(fmt.Sprint(index)), 0, pointCount, 1)
		}
		r.beginFlush()()
		r.takeOver()
		var request *pb.SubscribeRequest
		m.onRequest = func(sent *pb.SubscribeRequest) { request = sent }
		m.receiveUntil(func(series.Change) bool { return true })

		server := &Server{
			Scheduler: task.System, Log: r.log, Source: slowSource{r}, Trees: r.trees, Limits: DefaultLimits,
			GetClosedSequence: r.getClosedSequence, SaveRoot: r.saveRoot,
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		start, lastWriteAt := time.Now(), time.Time{}
		_ = server.Serve(security.WithCaller(ctx, security.Caller{}), request, func(response *pb.SubscribeResponse) error { // It ends with ctx.
			if response.SizeVT() > pointCount/10 {
				lastWriteAt = time.Now()
			}
			return nil
		})
		require.NotZero(t, lastWriteAt)
		require.Less(t, lastWriteAt.Sub(start), 5*time.Second)
		t.Logf("the catch-up took %v", lastWriteAt.Sub(start))
	})
}
