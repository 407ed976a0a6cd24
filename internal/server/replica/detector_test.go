package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

func TestLastingUrgentLagsAreReportedAtABoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerCount = 64
		state, d := cluster.NewState(1, 1), newDetector(task.System)
		for id := range cluster.JournalID(writerCount) {
			state.Journals[id+1] = &cluster.Journal{ID: id + 1}
		}
		countReports := func(duration time.Duration) (reportCount int) {
			for range duration / protocol.LivenessTickInterval {
				time.Sleep(protocol.LivenessTickInterval)
				for id := range state.Journals {
					d.recordRequest(id, 1, &pb.AppendRequest{Health: &pb.NodeHealth{Sequence: 1, CommitLag: int64(time.Second)}})
				}
				previous, _ := d.watch()
				d.update(func() *cluster.State { return state }, cluster.ReplicaID{}, "")
				if report, _ := d.watch(); report != previous {
					reportCount++
				}
			}
			return reportCount
		}
		require.Equal(t, 100, countReports(time.Second))
		countReports(time.Second)
		require.InDelta(t, urgentLagsPerSecond/writerCount, countReports(time.Second), 1)
	})
}

func TestAppendsAreLateOnlyIfManyActiveWritersWaitForTheReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state, d := cluster.NewState(1, 1), newDetector(task.System)
		for id := range cluster.JournalID(4) {
			state.Journals[id+1] = &cluster.Journal{ID: id + 1}
		}
		delayWriters := func(lastLate cluster.JournalID) (areLate bool) {
			for range 2 * lateAppendTime / protocol.LivenessTickInterval {
				time.Sleep(protocol.LivenessTickInterval)
				for id := range state.Journals {
					echo := d.liveness.GetTime(time.Now())
					if id <= lastLate {
						echo -= minLateAppendLag
					}
					d.recordRequest(id, echo, &pb.AppendRequest{Record: &pb.Record{Body: []byte{1}}})
				}
				d.update(func() *cluster.State { return state }, cluster.ReplicaID{}, "")
			}
			return d.areAppendsLate()
		}
		require.False(t, delayWriters(1))
		require.True(t, delayWriters(3))
		require.False(t, delayWriters(0))
	})
}
