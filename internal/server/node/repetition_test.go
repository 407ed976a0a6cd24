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
	"github.com/phasordb/phasordb/internal/platform/fencing"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// writeRequestPoint returns the last response to a new producer that writes one point. Its attempt has the number timestamp.
func (f *fixture) writeRequestPoint(key uint64, index uint32, startTime time.Time, isRetry bool, timestamp int64) *pb.WriteResponse {
	message := &pb.WriteAttempt{Request: key, IsRetry: isRetry, IsRepeated: isRetry}
	return f.writeAttemptPoint(&fencing.Attempt{Message: message, StartTime: uint64(startTime.UnixNano())}, index, timestamp)
}

func (f *fixture) writeAttemptPoint(attempt *fencing.Attempt, index uint32, timestamp int64) *pb.WriteResponse {
	key := attempt.Message.Request
	hello := &pb.WriteHello{Producer: uint64(timestamp), Generation: key, FirstGeneration: key, NumbersMutations: true}
	p, state := f.connectWithHello(hello, f.getRange().Epoch), f.configStore.Snapshot()
	mutation := journaltest.MakeConstantPoints([]int64{timestamp}, 1)
	mutation.Layout, mutation.Number, mutation.Request = 1, 1, &pb.RequestMark{Key: key, Index: index, StartTime: attempt.StartTime}
	attempt.Message.Number = uint64(timestamp)
	attempt.Message.Stamp = &pb.OwnershipStamp{ClusterId: state.ClusterID, Generation: state.Generation, Revision: state.Revision}
	p.input <- &pb.WriteRequest{Mutations: []*pb.Mutation{mutation}, Attempts: []*pb.AttemptSpan{{Attempt: attempt.Message, End: 1}}}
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

// continueAttempt returns the attempt that follows the refusal of previous in range 0.
func continueAttempt(previous *fencing.Attempt, writtenRange uint32) *fencing.Attempt {
	previous.RefusedRanges.AddRange(0)
	previous.WrittenRanges.AddRange(writtenRange)
	next := &fencing.Attempt{Message: &pb.WriteAttempt{Request: previous.Message.Request}}
	next.RestrictToRemainder(previous.GetRemainder())
	next.RecordSubmission(time.Now())
	return next
}

// writeManyRequests writes more requests than the record of the range has marks.
func (f *fixture) writeManyRequests(startTime time.Time) {
	for key := range uint64(marks.MaxStoredCount + 1) {
		f.writeRequestPoint(key+1, 1, startTime, false, 1)
	}
}

func TestNextOwnerStoresASlowRequestThatNoOwnerHasAccepted(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		startTime := uint64(time.Now().Add(-12 * time.Second).UnixNano())
		refused := &fencing.Attempt{Message: &pb.WriteAttempt{Request: 100}, StartTime: startTime}
		partlyStored := &fencing.Attempt{Message: &pb.WriteAttempt{Request: 101}, StartTime: startTime}
		f.writeAttemptPoint(partlyStored, 1, 2)
		f.writeManyRequests(time.Now())
		f.flushAndTransfer()
		require.EqualValues(t, 1, f.writeAttemptPoint(continueAttempt(refused, 1), 1, 3).DurableCount)
		require.EqualValues(t, 1, f.writeAttemptPoint(continueAttempt(continueAttempt(partlyStored, 0), 1), 1, 4).FailedNumber)
		f.requireTimes(1, 2, 3)
	})
}

func getRefusalError(response *pb.WriteResponse) error {
	if response.Refusal == nil {
		return nil
	}
	return response.Refusal.ToSeries()
}

func TestNextOwnerCompletesAPartlyStoredRequestAfterManyLaterOnes(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		attempt := &fencing.Attempt{Message: &pb.WriteAttempt{Request: 100}, StartTime: uint64(time.Now().UnixNano())}
		f.writeAttemptPoint(attempt, 1, 2)
		f.writeManyRequests(time.Now().Add(time.Second))
		f.flushAndTransfer()
		expectedfailure.RequireFailure(t, getRefusalError(f.writeAttemptPoint(continueAttempt(attempt, 0), 2, 3)), "too many producers or requests")
	})
}

func TestNextOwnerKeepsTheMarkOfASlowUpload(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		const slowKey = 100
		startTime := time.Now().Add(-12 * time.Second)
		f.writeManyRequests(time.Now().Add(-time.Second))
		slow := &fencing.Attempt{Message: &pb.WriteAttempt{Request: slowKey}, StartTime: uint64(startTime.UnixNano())}
		slow.RecordSubmission(time.Now())
		f.writeAttemptPoint(slow, 1, 2)
		f.flushAndTransfer()
		require.EqualValues(t, 1, f.writeRequestPoint(slowKey, 1, startTime, true, 3).DurableCount)
		require.EqualValues(t, 1, f.writeAttemptPoint(continueAttempt(slow, 0), 2, 4).DurableCount)
		f.requireTimes(1, 2, 4)
	})
}

func TestStartTimesFromAWrongClockFailOnlyTheirOwnRepetitions(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		future := time.Now().AddDate(1, 0, 0)
		f.writeManyRequests(future)
		f.flushAndTransfer()
		require.EqualValues(t, 1, f.writeRequestPoint(1, 1, future, true, 2).FailedNumber)
		require.EqualValues(t, 1, f.writeRequestPoint(100, 1, time.Now(), false, 3).DurableCount)
		require.EqualValues(t, 1, f.writeRequestPoint(100, 1, time.Now(), true, 4).DurableCount)
		f.requireTimes(1, 3)
		expectedfailure.RequireFailure(t, getRefusalError(f.writeRequestPoint(101, 1, time.Now(), true, 5)), "too many producers or requests")
	})
}

func TestRepetitionsWithFutureStartTimesFailNoOtherRequest(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		const requestCount = 40
		for key := range uint64(requestCount) {
			f.writeRequestPoint(key+1, 1, time.Now().AddDate(1, 0, 0), true, 1)
		}
		f.writeRequestPoint(100, 1, time.Now(), false, 2)
		f.flushAndTransfer()
		require.NoError(t, getRefusalError(f.writeRequestPoint(101, 1, time.Now(), true, 3)))
		f.requireTimes(2, 3)
	})
}

func TestRepetitionTakesEffectAtMostOnceAfterRequestsFromAFastClock(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		const key, clockSkew = 100, 4 * time.Second
		f.writeManyRequests(time.Now().Add(2 * time.Hour))
		f.flushAndTransfer()
		startTime := time.Now().Add(clockSkew)
		f.writeRequestPoint(key, 1, startTime, false, 2)
		f.flushAndTransfer()
		f.writeRequestPoint(key, 1, startTime, true, 3)
		f.requireTimes(1, 2)
	})
}

func TestRepetitionFromAClientWithASlowClockTakesEffectAtMostOnce(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		const slowKey = 100
		startTime := time.Now().Add(-2 * time.Hour)
		f.writeRequestPoint(slowKey, 1, startTime, false, 2)
		f.flushAndTransfer()
		require.EqualValues(t, 1, f.writeRequestPoint(slowKey, 1, startTime, true, 3).DurableCount)
		f.writeManyRequests(time.Now())
		f.flushAndTransfer()
		require.EqualValues(t, 1, f.writeRequestPoint(slowKey, 1, startTime, true, 4).FailedNumber)
		f.requireTimes(1, 2)
	})
}
