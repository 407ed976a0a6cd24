package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/maintenance"
	"github.com/phasordb/phasordb/internal/server/node/flush"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// deleteInterval returns the code with which the node fails the deletion of testStream, or "".
func (p *namingProducer) deleteInterval(interval series.Interval) series.Code {
	p.number++
	p.input <- &pb.WriteRequest{
		FollowsRefusal: p.followsRefusal, ResetLayouts: true,
		Layouts:   []*pb.Layout{{Id: 1, Columns: []*pb.Column{{Stream: pb.NewStream(testStream), Epoch: p.f.getRange().Epoch}}}},
		Mutations: []*pb.Mutation{{Layout: 1, Number: p.number, Kind: pb.Mutation_KIND_DELETE_INTERVAL, Interval: pb.NewInterval(interval)}},
	}
	p.followsRefusal, p.layoutEpoch = false, 0
	select {
	case response := <-p.refusals:
		p.followsRefusal = true
		require.Equal(p.f.t, p.number, response.FailedNumber, "only the deletion fails")
		if response.Failure != nil {
			return series.Code(response.Failure.Code)
		}
		return series.Code(response.Refusal.Code)
	case <-time.After(10 * time.Second):
		return ""
	}
}

// summarizePoints replaces the points before end by rollups of a minute, as an earlier owner would have done.
func (f *fixture) summarizePoints(end int64) {
	require.NoError(f.t, <-f.startFlush())
	planned, policy := new(tree.Expiry), tree.ExpiryPolicy{
		GetCutoffs: func(series.Stream) tree.Cutoffs { return tree.Cutoffs{PointsBefore: end, Width: int64(time.Minute)} },
		ReadFlags: func(_ context.Context, streams []series.Stream, _ series.Interval) ([]*rollup.Flags, error) {
			return make([]*rollup.Flags, len(streams)), nil
		},
	}
	_, err := f.node.trees.PlanExpiry(f.t.Context(), f.getRange().Root, policy, func(changes tree.ExpiryChanges) error {
		planned.AddChanges(0, changes)
		return nil
	})
	require.NoError(f.t, err)
	owner, err := f.node.getOwner()
	require.NoError(f.t, err)
	require.NoError(f.t, owner.MaintainTrees(flush.Maintenance{Maintenance: tree.Maintenance{Expiry: planned}, Settings: f.configStore.Snapshot().Settings}))
	f.requireTimes()
}

func TestSlowClockLetsNoDeletionRemoveAKeptWindow(t *testing.T) {
	journal := &fakeJournal{readClock: func() time.Time { return time.Now().Add(time.Hour) }}
	runWithJournal(t, cluster.NewestFormatVersion, journal, func(t *testing.T, f *fixture) {
		p, start := f.connectNamingProducer(1), time.Now().Add(10*time.Minute).UnixNano()
		require.Empty(t, p.writeStream(testStream, start+1))
		require.Empty(t, p.writeStream(testStream, start+5))
		f.summarizePoints(start + int64(time.Minute))
		require.Equal(t, series.CodeInvalid, p.deleteInterval(series.Interval{Start: start + 2, End: start + 3}))
		require.Empty(t, p.deleteInterval(series.Interval{Start: start, End: start + int64(time.Minute)}))
	})
}

// failingRollupCheck fails while failureCount is positive.
type failingRollupCheck struct {
	maintenance.TreeStore
	failureCount *atomic.Int64
}

func (c failingRollupCheck) HasRollups(context.Context, []byte, series.StreamID) (bool, error) {
	if c.failureCount.Add(-1) >= 0 {
		return false, series.Errorf(series.CodeUnavailable, "the object store refuses reads")
	}
	return false, nil
}

func TestDeletionsThatCannotBeCheckedFailAndDelayTheirProducerOnce(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		var failureCount atomic.Int64
		synctest.Wait()
		f.node.maintenance.Trees = failingRollupCheck{f.node.maintenance.Trees, &failureCount}
		p, old := f.connectNamingProducer(1), series.Interval{Start: 1, End: 2}
		failureCount.Store(3)
		require.Empty(t, p.deleteInterval(old), "a short failure only delays the deletion")

		failureCount.Store(1 << 30)
		startTime := time.Now()
		for range 20 {
			require.Equal(t, series.CodeUnavailable, p.deleteInterval(old))
		}
		require.Less(t, time.Since(startTime), 10*time.Second)
		require.Empty(t, p.writeStream(testStream, 1))
		f.requireTimes(1)
		failureCount.Store(0)
		require.Empty(t, p.deleteInterval(old))
		f.requireTimes()
	})
}
