package restore

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// tailReceiver records the number of records in each request.
type tailReceiver struct {
	peer.Replica
	recordCounts []int
}

func (r *tailReceiver) InspectDisk(_ context.Context, request *pb.InspectDiskRequest) (*pb.DiskInventory, error) {
	r.recordCounts = append(r.recordCounts, len(request.Tails))
	return new(pb.DiskInventory), nil
}

type tailNetwork struct {
	peer.Network
	receiver *tailReceiver
}

func (n tailNetwork) Replica(string) peer.Replica { return n.receiver }

func TestTailsAboveTheLimitOfARequestAreCopiedInBatches(t *testing.T) {
	const recordCount = 300
	base, disks := newTestCluster()
	body := make([]byte, 1<<20)
	for member := range 2 {
		journal := disks[getReplicaID(member)].journals[2]
		for range recordCount {
			journal.Known[0].Last++
			journal.Tail = append(journal.Tail, &pb.Record{Sequence: journal.Known[0].Last, Body: body})
		}
	}
	answers, receiver := makeAnswers(disks), new(tailReceiver)
	state, _ := planState(base, answers, 1, placeholder)
	state.FormatVersion = cluster.FormatVersion4
	r := &restorer{scheduler: task.System, network: tailNetwork{receiver: receiver},
		config: Config{ReplicaTimeout: time.Minute}, result: Result{Base: base, State: state}}
	require.NoError(t, r.copyTails(t.Context(), answers, 1))
	require.Equal(t, []int{64, 64, 64, 64, 44}, receiver.recordCounts)
	require.Equal(t, base.Replicas[getReplicaID(0)].StartToken, state.Replicas[getReplicaID(0)].StartToken)
	require.Greater(t, state.Replicas[getReplicaID(2)].StartToken, base.Replicas[getReplicaID(2)].StartToken, "a copy of that disk lacks the tails")
}
