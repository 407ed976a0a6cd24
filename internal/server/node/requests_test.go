package node

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/dedup"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// storedMarkCount is the number of marks of each kind in the root of the fixture's range.
const storedMarkCount = 4096

// makeRequest returns the first mutation of a request that began age ago.
func makeRequest(producerID uint64, age time.Duration, digest uint32) *pb.RequestMark {
	return &pb.RequestMark{Producer: producerID, Number: uint64(time.Now().Add(-age).UnixNano()), Index: 1, Digest: digest}
}

func getNextMutation(mark *pb.RequestMark) *pb.RequestMark {
	return &pb.RequestMark{Producer: mark.Producer, Number: mark.Number, Index: mark.Index + 1, Digest: mark.Digest}
}

// startRequests sends one point for each of marks through a new gateway. attempt is nil unless that has release 0.4.0.
func (f *fixture) startRequests(timestamp int64, attempt *pb.WriteAttempt, marks ...*pb.RequestMark) *producer {
	hello := &pb.WriteHello{Producer: uint64(timestamp), Generation: 1, FirstGeneration: 1}
	p, request := f.connectWithHello(hello, f.getRange().Epoch), new(pb.WriteRequest)
	for index, mark := range marks {
		mutation := journaltest.MakeConstantPoints([]int64{timestamp}, 1)
		mutation.Layout, mutation.Number, mutation.Request = 1, uint64(index+1), mark
		request.Mutations = append(request.Mutations, mutation)
	}
	if attempt != nil {
		request.Attempts = []*pb.AttemptSpan{{Attempt: attempt, End: uint32(len(marks))}}
	}
	p.input <- request
	synctest.Wait()
	return p
}

func (f *fixture) writeRequests(timestamp int64, marks ...*pb.RequestMark) *pb.WriteResponse {
	return f.startRequests(timestamp, nil, marks...).lastResponse.Load()
}

func (f *fixture) requireAcknowledged(timestamp int64, marks ...*pb.RequestMark) {
	f.t.Helper()
	response := f.writeRequests(timestamp, marks...)
	require.Nil(f.t, response.Refusal)
	require.EqualValues(f.t, len(marks), response.DurableCount)
}

func (f *fixture) requireFailed(timestamp int64, mark *pb.RequestMark, isUnstored bool) {
	f.t.Helper()
	response := f.writeRequests(timestamp, mark)
	require.EqualValues(f.t, 1, response.FailedNumber)
	require.Equal(f.t, isUnstored, response.IsUnstored)
}

// writeSingleRequests writes requestCount requests, each of a new producer.
func (f *fixture) writeSingleRequests(timestamp int64, requestCount int, age time.Duration) {
	var marks []*pb.RequestMark
	for index := range uint64(requestCount) {
		marks = append(marks, makeRequest(uint64(timestamp)<<32+index, age, 0))
	}
	f.requireAcknowledged(timestamp, marks...)
}

func (f *fixture) flushAndTransfer() {
	require.NoError(f.t, <-f.startFlush())
	flushed := f.getRange()
	f.commitStep(cluster.Step{Range: flushed.Transfer(f.journalID, flushed.Flushed.Sequence)})
}

func TestRequests(t *testing.T) {
	for name, test := range map[string]func(*testing.T, *fixture){
		"PartlyStoredAfterManyLaterOnes": func(_ *testing.T, f *fixture) {
			single, numbered := makeRequest(1, time.Second, 0), makeRequest(2, time.Second, 7)
			f.requireAcknowledged(1, single, numbered)
			f.writeSingleRequests(2, storedMarkCount-2, 0)
			f.flushAndTransfer()
			f.flushAndTransfer()
			f.requireAcknowledged(3, single, numbered)
			f.requireAcknowledged(4, single, getNextMutation(single), numbered, getNextMutation(numbered))
			f.requireAcknowledged(5, getNextMutation(single), getNextMutation(numbered))
			f.requireTimes(1, 2, 4)
		},
		"EvictedMark": func(t *testing.T, f *fixture) {
			evicted := makeRequest(1, time.Second, 7)
			f.requireAcknowledged(1, evicted)
			f.writeSingleRequests(2, storedMarkCount, 0)
			require.NoError(t, <-f.startFlush())
			f.requireAcknowledged(3, evicted)
			f.flushAndTransfer()
			f.requireFailed(4, evicted, false)
			f.requireAcknowledged(5, makeRequest(1, 0, 7))
			f.requireTimes(1, 2, 5)
		},
		"ReusedProducerEvictsNothing": func(_ *testing.T, f *fixture) {
			first := makeRequest(1, time.Hour, 7)
			marks := []*pb.RequestMark{first}
			for index := range time.Duration(2 * storedMarkCount) {
				marks = append(marks, makeRequest(2, time.Minute-index, 7))
			}
			f.requireAcknowledged(1, marks...)
			f.flushAndTransfer()
			f.requireAcknowledged(2, first)
			f.requireAcknowledged(3, makeRequest(3, 2*time.Hour, 7))
			f.requireTimes(1, 3)
		},
		"EarlierRequestOrOtherBody": func(_ *testing.T, f *fixture) {
			f.requireAcknowledged(1, makeRequest(1, 0, 7))
			f.requireFailed(2, makeRequest(1, time.Second, 7), false)
			f.requireFailed(3, makeRequest(1, 0, 9), false)
			f.requireTimes(1)
		},
		"DuplicateOfAnUncommittedMutation": func(t *testing.T, f *fixture) {
			mark := makeRequest(1, 0, 7)
			f.requireAcknowledged(1, makeRequest(2, 0, 7))
			f.journal.setBehavior(journalBehavior{isSilent: true})
			original, duplicate := f.startRequests(2, nil, mark), f.startRequests(3, nil, mark)
			require.Zero(t, duplicate.getDurableCount())
			f.journal.setBehavior(journalBehavior{})
			synctest.Wait()
			require.Equal(t, []int{1, 1}, []int{original.getDurableCount(), duplicate.getDurableCount()})
			f.requireTimes(1, 2)
		},
		"DuplicateInOneMessage": func(t *testing.T, f *fixture) {
			mark, p := makeRequest(1, 0, 7), f.startRequests(1, nil)
			request := new(pb.WriteRequest)
			for timestamp := range int64(2) {
				mutation := journaltest.MakeConstantPoints([]int64{timestamp}, 1)
				mutation.Layout, mutation.Number, mutation.Request = 1, uint64(timestamp+1), mark
				request.Mutations = append(request.Mutations, mutation)
			}
			p.input <- request
			synctest.Wait()
			require.Equal(t, 2, p.getDurableCount())
			f.requireTimes(0)
		},
		"FastClockFailsOnlyItsOwnRequests": func(_ *testing.T, f *fixture) {
			f.requireFailed(1, makeRequest(1, -365*24*time.Hour, 0), true)
			f.requireFailed(2, &pb.RequestMark{Producer: 1, Number: math.MaxInt64, Index: 1}, true)
			f.writeSingleRequests(3, storedMarkCount/2, -time.Minute)
			f.flushAndTransfer()
			f.writeSingleRequests(4, storedMarkCount, time.Second)
			f.flushAndTransfer()
			f.requireAcknowledged(5, makeRequest(1, 0, 7))
			f.requireTimes(3, 4, 5)
		},
		"SlowClockTakesEffectAtMostOnce": func(_ *testing.T, f *fixture) {
			slow := makeRequest(1, 2*time.Hour, 0)
			f.requireAcknowledged(1, slow)
			f.flushAndTransfer()
			f.requireAcknowledged(2, slow)
			f.writeSingleRequests(3, storedMarkCount, 0)
			f.flushAndTransfer()
			f.requireFailed(4, slow, false)
			f.requireTimes(1, 3)
		},
		"OnlyAnEarlierRequestReadsTheRoot": func(t *testing.T, f *fixture) {
			flushed := makeRequest(1, time.Second, 7)
			f.requireAcknowledged(1, flushed)
			require.NoError(t, <-f.startFlush())
			require.Less(t, len(f.getRange().Marks), 32, "the record has only the bounds")
			f.refusesReads.Store(true)
			f.flushAndTransfer()
			f.requireAcknowledged(2, makeRequest(2, 0, 7))
			response := f.writeRequests(3, flushed)
			require.Empty(t, response.RefusedRanges, "the other requests of its gateway continue")
			require.EqualValues(t, 1, response.FailedNumber)
			require.False(t, response.IsUnstored)
			f.refusesReads.Store(false)
			f.requireAcknowledged(4, flushed)
			f.requireTimes(1, 2)
		},
		"FirstAttemptOfAnOldGateway": func(t *testing.T, f *fixture) {
			f.writeSingleRequests(1, storedMarkCount+1, 0)
			f.flushAndTransfer()
			slow := makeRequest(1, time.Minute, 0)
			refusal := f.startRequests(2, new(pb.WriteAttempt), slow).lastResponse.Load().AttemptRefusal
			require.Equal(t, []uint32{0}, refusal.StaleRanges)
			require.Equal(t, 1, f.startRequests(3, &pb.WriteAttempt{Stamp: refusal.Stamp}, slow).getDurableCount())
			require.Equal(t, 1, f.startRequests(4, &pb.WriteAttempt{Stamp: refusal.Stamp}, makeRequest(1, 0, 0)).getDurableCount())
			f.requireTimes(1, 3)
		},
	} {
		t.Run(name, func(t *testing.T) { runWithNode(t, test) })
	}
}

func TestRequestsAtFormatVersion4(t *testing.T) {
	runWithNodeAtVersion(t, cluster.FormatVersion4, func(t *testing.T, f *fixture) {
		single := makeRequest(1, 0, 0)
		f.requireAcknowledged(1, single)
		f.requireFailed(2, makeRequest(2, 0, 7), true)
		f.flushAndTransfer()
		recorded, err := dedup.Decode(f.getRange().Marks)
		require.NoError(t, err)
		require.Len(t, recorded.Marks, 2, "release 0.4.0 finds those of the gateway and of the request in the record")
		f.requireAcknowledged(3, single)
		f.requireTimes(1)
	})
}

// No owner can keep the marks of unboundedly many producers, and no later one can tell an evicted request from a new one.
func TestKnownIssueSlowRequestFailsAfterManyProducersAndAMove(t *testing.T) {
	for version, markCount := range map[cluster.FormatVersion]int{cluster.FormatVersion4: 64, cluster.FormatVersion5: storedMarkCount} {
		runWithNodeAtVersion(t, version, func(t *testing.T, f *fixture) {
			slow := makeRequest(1, time.Second, 0)
			f.writeSingleRequests(1, markCount+1, 0)
			f.flushAndTransfer()
			var err error
			if refusal := f.writeRequests(2, slow).Refusal; refusal != nil {
				err = refusal.ToSeries()
			}
			expectedfailure.RequireFailure(t, err, "too many producers")
		})
	}
}
