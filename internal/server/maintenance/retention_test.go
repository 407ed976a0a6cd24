package maintenance

import (
	"context"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/diagnostics"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
)

// clockGroup is a config store and a network with one replica, whose clock is that of the node.
type clockGroup struct {
	ConfigStore
	peer.Network
}

type clockReplica struct{ peer.Replica }

func (clockGroup) Snapshot() *cluster.State {
	state, id := cluster.NewState(1, 1), cluster.ReplicaID{Group: "a"}
	state.Replicas[id] = &cluster.Replica{ID: id, GroupSize: 1}
	return state
}

func (clockGroup) Replica(string) peer.Replica { return clockReplica{} }

func (clockReplica) GetReplicaStatus(context.Context, *pb.GetReplicaStatusRequest) (*pb.ReplicaStatus, error) {
	return &pb.ReplicaStatus{Time: time.Now().UnixNano()}, nil
}

// readShiftedClock returns what time.Now would return with a wall clock that is wrong by offset. No function of the package time keeps the monotonic reading.
func readShiftedClock(t *testing.T, offset time.Duration) time.Time {
	now := time.Now()
	shifted := now.Add(offset)
	(*struct{ wall, monotonic int64 })(unsafe.Pointer(&shifted)).monotonic -= int64(offset)
	require.Zero(t, shifted.Sub(now))
	require.Equal(t, offset, shifted.Round(0).Sub(now.Round(0)))
	return shifted
}

func TestSafeTimeFollowsAForwardStepOnlyUpToTheExpiryClock(t *testing.T) {
	const step = 30 * 24 * time.Hour
	// The wall clocks have stepped since the start of the node. An expiry clock without a lag shows that they were slow before.
	for _, expiryLag := range []time.Duration{0, step} {
		for _, usesExpiryClock := range []bool{true, false} {
			objects := memory.New()
			service := &Service{expiryClock: newExpiryClock(task.System, objects), Dependencies: Dependencies{
				Scheduler: task.System, ConfigStore: clockGroup{}, Network: clockGroup{}, Diagnostics: new(diagnostics.Recorder),
				Snapshots: snapshot.NewService(snapshot.Dependencies{WaitUntilWritable: func(context.Context) (cluster.JournalID, error) { return 1, nil }}),
			}}
			expected := time.Now().Add(-expiryLag).UnixNano()
			_, err := service.expiryClock.readTime(t.Context(), expected, true)
			require.NoError(t, err)
			require.NoError(t, objects.Delete(t.Context(), []string{expiryClockObject, expiryClockCopy}), "a running node needs neither object")
			actual, err := service.readSafeTime(t.Context(), &cluster.Journal{Group: "a"}, readShiftedClock(t, -step), usesExpiryClock)
			require.NoError(t, err)
			require.InDelta(t, 0, time.Duration(actual-expected).Hours(), 1, "expiryLag=%v usesExpiryClock=%t", expiryLag, usesExpiryClock)
		}
	}
}
