package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/journal/marks"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// writeRequestPoint returns the last response to a new producer that writes one point. Its attempt has the number timestamp.
func (f *fixture) writeRequestPoint(key uint64, index uint32, startTime time.Time, isRetry bool, timestamp int64) *pb.WriteResponse {
	hello := &pb.WriteHello{Producer: uint64(timestamp), Generation: key, FirstGeneration: key, NumbersMutations: true}
	p, state := f.connectWithHello(hello, f.getRange().Epoch), f.configStore.Snapshot()
	mutation := journaltest.MakeConstantPoints([]int64{timestamp}, 1)
	mutation.Layout, mutation.Number, mutation.Request = 1, 1, &pb.RequestMark{Key: key, Index: index, StartTime: uint64(startTime.UnixNano())}
	attempt := &pb.WriteAttempt{
		Request: key, Number: uint64(timestamp), IsRetry: isRetry, IsRepeated: isRetry,
		Stamp: &pb.OwnershipStamp{ClusterId: state.ClusterID, Generation: state.Generation, Revision: state.Revision},
	}
	p.input <- &pb.WriteRequest{Mutations: []*pb.Mutation{mutation}, Attempts: []*pb.AttemptSpan{{Attempt: attempt, End: 1}}}
	synctest.Wait()
	return p.lastResponse.Load()
}

func (f *fixture) flushAndTransfer() {
	require.NoError(f.t, <-f.startFlush())
	flushed := f.getRange()
	f.commitStep(cluster.Step{Range: flushed.Transfer(f.journalID, flushed.Flushed.Sequence)})
}

func TestNextOwnerCompletesAFlushedRequestOrRefusesIt(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		const evictedKey, keptKey, newKey = 1, 2, 100
		early, late := time.Now().Add(-time.Second), time.Now()
		f.writeRequestPoint(evictedKey, 1, early, false, 1)
		for offset := range uint64(marks.MaxStoredCount) {
			f.writeRequestPoint(keptKey+offset, 1, late, false, 1)
		}
		require.NoError(t, <-f.startFlush())
		require.EqualValues(t, 1, f.writeRequestPoint(evictedKey, 1, early, true, 2).DurableCount)
		f.flushAndTransfer()

		require.EqualValues(t, 1, f.writeRequestPoint(keptKey, 1, late, true, 3).DurableCount)
		require.EqualValues(t, 1, f.writeRequestPoint(keptKey, 2, late, true, 4).DurableCount)
		require.EqualValues(t, 1, f.writeRequestPoint(keptKey, 2, late, true, 5).DurableCount)
		require.EqualValues(t, 1, f.writeRequestPoint(evictedKey, 1, early, true, 6).FailedNumber)
		require.EqualValues(t, 1, f.writeRequestPoint(newKey, 1, late, true, 7).DurableCount)
		require.EqualValues(t, 1, f.writeRequestPoint(newKey+1, 1, early, false, 8).DurableCount)
		f.requireTimes(1, 4, 7, 8)
	})
}

// The first attempt was refused in this range and stored in another, so the repetition has its start time.
func TestNextOwnerStoresASlowRequestThatNoOwnerHasAccepted(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		const slowKey = 100
		startTime := time.Now().Add(-12 * time.Second)
		for key := range uint64(marks.MaxStoredCount + 1) {
			f.writeRequestPoint(key+1, 1, time.Now(), false, 1)
		}
		f.flushAndTransfer()
		var err error
		if refusal := f.writeRequestPoint(slowKey, 1, startTime, true, 2).Refusal; refusal != nil {
			err = refusal.ToSeries()
		}
		expectedfailure.RequireFailure(t, err, "was lost")
	})
}

func TestStartTimesFromAWrongClockFailOnlyTheirOwnRepetitions(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		future := time.Now().AddDate(1, 0, 0)
		for key := range uint64(marks.MaxStoredCount + 1) {
			f.writeRequestPoint(key+1, 1, future, false, 1)
		}
		f.flushAndTransfer()
		require.EqualValues(t, 1, f.writeRequestPoint(1, 1, future, true, 2).FailedNumber)
		require.EqualValues(t, 1, f.writeRequestPoint(100, 1, time.Now(), true, 3).DurableCount)
		f.requireTimes(1, 3)
	})
}
