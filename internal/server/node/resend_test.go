package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/pb"
)

// writeNumberedPoint returns the last response to a new connection that writes one point.
func (f *fixture) writeNumberedPoint(producerID, number uint64, resend *pb.Resend, timestamp int64) *pb.WriteResponse {
	generation := uint64(timestamp)
	hello := &pb.WriteHello{Producer: producerID, Generation: generation, FirstGeneration: generation}
	p := f.connectWithHello(hello, f.getRange().Epoch)
	mutation := journaltest.MakeConstantPoints([]int64{timestamp}, 1)
	mutation.Layout, mutation.Number, mutation.Resend = 1, number, resend
	p.input <- &pb.WriteRequest{Mutations: []*pb.Mutation{mutation}}
	synctest.Wait()
	return p.lastResponse.Load()
}

func TestNextOwnerFindsTheOutcomeOfAFlushedMutationOrRefusesIt(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		const evictedProducer, keptProducer = 100_000, 1
		f.evictMark(evictedProducer)
		require.NoError(t, <-f.startFlush())
		flushed := f.getRange()
		f.commitStep(cluster.Step{Range: flushed.Transfer(f.journalID, flushed.Flushed.Sequence)})

		early, late := &pb.Resend{Epoch: 1}, &pb.Resend{Epoch: 1, CommittedSequence: flushed.Flushed.Sequence}
		require.EqualValues(t, 1, f.writeNumberedPoint(keptProducer, 5, early, 2).DurableCount)
		require.EqualValues(t, 1, f.writeNumberedPoint(keptProducer, 6, early, 3).DurableCount)
		require.EqualValues(t, 1, f.writeNumberedPoint(keptProducer, 6, early, 4).DurableCount)
		require.EqualValues(t, 5, f.writeNumberedPoint(evictedProducer, 5, early, 5).FailedNumber)
		require.EqualValues(t, 1, f.writeNumberedPoint(evictedProducer, 6, late, 6).DurableCount)
		f.requireTimes(1, 3, 6)
	})
}

func TestManyProducersResendAfterFlushesAndMoves(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		const producerCount = 200
		for producerID := range uint64(producerCount) {
			f.writeNumberedPoint(producerID, 5, nil, 1)
		}
		for round := range uint64(3) {
			f.writeNumberedPoint(producerCount+round, 1, nil, 2)
			f.flushAndTransfer()
		}
		for producerID := range uint64(producerCount) {
			require.EqualValues(t, 1, f.writeNumberedPoint(producerID, 5, &pb.Resend{Epoch: 1}, 3).DurableCount)
			require.EqualValues(t, 1, f.writeNumberedPoint(producerID, 6, &pb.Resend{Epoch: 1}, 4).DurableCount)
		}
		f.requireTimes(1, 2, 4)
	})
}

// evictMark lets evictedProducer write, and after a flush storedMarkCount producers from 1 on.
func (f *fixture) evictMark(evictedProducer uint64) {
	f.writeNumberedPoint(evictedProducer, 5, nil, 1)
	require.NoError(f.t, <-f.startFlush())
	for producerID := range uint64(storedMarkCount) {
		f.writeNumberedPoint(1+producerID, 5, nil, 1)
	}
}

func TestOneOfManyProducersResendsAfterALongOutageAndAMove(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		const producerCount = 1000
		f.writeNumberedPoint(0, 5, nil, 1)
		for round := range uint64(2) {
			require.NoError(t, <-f.startFlush())
			time.Sleep(time.Hour)
			for producerID := range uint64(producerCount) {
				f.writeNumberedPoint(1+round*producerCount+producerID, 5, nil, 1)
			}
		}
		f.writeSingleRequests(10_000, 2*storedMarkCount, 0)
		f.flushAndTransfer()
		require.EqualValues(t, 1, f.writeNumberedPoint(0, 5, &pb.Resend{Epoch: 1}, 2).DurableCount)
		require.EqualValues(t, 1, f.writeNumberedPoint(0, 6, &pb.Resend{Epoch: 1}, 3).DurableCount)
		f.requireTimes(1, 3, 10_000)
	})
}

func TestResendAfterTheLastFlushNeedsNoObjectStore(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		f.writeNumberedPoint(1, 5, nil, 1)
		connected := f.connectWithHello(&pb.WriteHello{Producer: 2, Generation: 1, FirstGeneration: 1}, 1)
		f.flushAndTransfer()
		f.refusesReads.Store(true)
		resend := &pb.Resend{Epoch: 1, CommittedSequence: connected.lastResponse.Load().GetCommittedSequence()}
		require.EqualValues(t, 1, f.writeNumberedPoint(2, 1, resend, 2).DurableCount)
	})
}

func TestMutationAfterADuplicateIsJournaledWhileAnotherProducerAwaitsItsCommit(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		f.writeNumberedPoint(1, 5, nil, 1)
		f.journal.setBehavior(journalBehavior{isSilent: true})
		f.writeNumberedPoint(2, 1, nil, 2)
		p := f.connectWithHello(&pb.WriteHello{Producer: 1, Generation: 2, FirstGeneration: 2}, 1)
		resendPoint := func(number uint64, timestamp int64) {
			mutation := journaltest.MakeConstantPoints([]int64{timestamp}, 1)
			mutation.Layout, mutation.Number, mutation.Resend = 1, number, &pb.Resend{Epoch: 1}
			p.input <- &pb.WriteRequest{Mutations: []*pb.Mutation{mutation}}
			synctest.Wait()
		}
		resendPoint(5, 3)
		resendPoint(6, 4)
		status, err := f.node.GetNodeStatus(t.Context(), &pb.GetNodeStatusRequest{})
		require.NoError(t, err)
		require.EqualValues(t, 3, status.AcceptedPointCount)
		require.Zero(t, p.getDurableCount())

		f.journal.setBehavior(journalBehavior{})
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, 2, p.getDurableCount())
		f.requireTimes(1, 2, 4)
	})
}

func TestResendOnANewConnectionWaitsForItsUncommittedTransmission(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		f.journal.setBehavior(journalBehavior{isSilent: true})
		f.writeNumberedPoint(1, 5, nil, 1)
		require.Zero(t, f.writeNumberedPoint(1, 5, &pb.Resend{Epoch: 1}, 2).DurableCount)
		f.journal.setBehavior(journalBehavior{})
		time.Sleep(time.Second)
		f.requireTimes(1)
	})
}
