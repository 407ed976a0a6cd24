package coordinator

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// observedStore has 256 sealed journals, and counts the snapshots that a detector takes.
type observedStore struct {
	configStore
	state         *cluster.State
	snapshotCount atomic.Int64
}

func (s *observedStore) Follow(context.Context, func(*cluster.State)) {}

func (s *observedStore) Snapshot() *cluster.State {
	s.snapshotCount.Add(1)
	return s.state
}

func TestReportsShareObservationsUnlessTheClusterWasCalmOrANodeHasExited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const snapshotsPerObservation = 2
		store := &observedStore{state: cluster.NewState(1, 1)}
		for id := range cluster.JournalID(256) {
			store.state.Journals[id+1] = &cluster.Journal{ID: id + 1, State: cluster.Sealed}
		}
		d := newDetector(task.System, nil, store, nil)
		go d.run(t.Context())
		countObservations := func(reportCount int, failed ...uint64) int {
			synctest.Wait()
			store.snapshotCount.Store(0)
			for range reportCount {
				time.Sleep(400 * time.Microsecond)
				d.setReport(cluster.ReplicaID{}, &pb.WatchWritersResponse{Failed: failed})
				synctest.Wait()
			}
			return int(store.snapshotCount.Load()) / snapshotsPerObservation
		}
		require.Equal(t, observationBurst, countObservations(observationBurst))
		require.LessOrEqual(t, countObservations(2500), int(time.Second/maxObservationInterval)+3)
		require.GreaterOrEqual(t, countObservations(1, 7), 1)
		require.GreaterOrEqual(t, countObservations(1, 7, 8), 1)
	})
}
