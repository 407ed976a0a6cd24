package node

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

// testSubscriber is one call of Subscribe for the fixture's range.
type testSubscriber struct {
	cancel context.CancelFunc
	result <-chan error
	// A response waits while receiving is full.
	receiving chan struct{}

	mutex    sync.Mutex
	times    []int64
	progress *pb.Stamp
}

func (f *fixture) subscribe(after *pb.Stamp) *testSubscriber {
	ctx, cancel := context.WithCancel(security.WithCaller(f.t.Context(), security.Caller{}))
	s := &testSubscriber{cancel: cancel, receiving: make(chan struct{}, 1), progress: after}
	request := &pb.SubscribeRequest{Starts: []*pb.SubscribeRequest_Start{{Ranges: []uint32{0}, After: after}}}
	s.result = startCall(func() error { return f.node.Subscribe(ctx, request, s.receive) })
	return s
}

func (s *testSubscriber) receive(response *pb.SubscribeResponse) error {
	s.receiving <- struct{}{}
	<-s.receiving
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, mutation := range response.Changes.Mutations {
		var block batch.Block
		if err := block.Parse(mutation.Points, 1); err != nil {
			return err
		}
		s.times = append(s.times, block.Times...)
	}
	if response.Progress != nil {
		s.progress = response.Progress
	}
	return nil
}

func (s *testSubscriber) requireTimes(t *testing.T, expected ...int64) (progress *pb.Stamp) {
	t.Helper()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	require.Equal(t, expected, s.times)
	return s.progress
}

func TestSubscriberReceivesOnlyCommittedWritesAfterItsStart(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		p := f.connectProducer(1, 1)
		p.writePoint(1)
		s := f.subscribe(nil)
		f.journal.setBehavior(journalBehavior{isSilent: true})
		p.writePoint(2)
		s.requireTimes(t)
		f.journal.setBehavior(journalBehavior{})
		synctest.Wait()
		s.requireTimes(t, 2)
	})
}

func TestLogServesAReturningSubscriberAndIsThenReleased(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		p, first := f.connectProducer(1, 1), f.subscribe(nil)
		p.writePoint(1)
		progress := first.requireTimes(t, 1)
		first.cancel()
		p.writePoint(2)
		second := f.subscribe(progress)
		second.requireTimes(t, 2)
		second.cancel()

		time.Sleep(3 * time.Minute)
		p.writePoint(3)
		count, logBytes := f.node.GetSubscriptionUsage()
		require.Zero(t, count)
		require.Zero(t, logBytes)
		f.subscribe(progress).requireTimes(t, 1, 2, 3)
	})
}

func TestStalledSubscriberDelaysNeitherWritesNorFlushesAndCatchesUp(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		const writeCount = 1000
		p, stalled := f.connectProducer(1, 1), f.subscribe(nil)
		stalled.receiving <- struct{}{}
		var expected []int64
		for timestamp := range int64(writeCount) {
			p.writePoint(timestamp)
			expected = append(expected, timestamp)
		}
		require.Equal(t, writeCount, p.getDurableCount())
		require.NoError(t, <-f.startFlush())
		require.Equal(t, f.journal.getLastSequence(), f.getRange().Flushed.Sequence)
		_, logBytes := f.node.GetSubscriptionUsage()
		require.LessOrEqual(t, logBytes, f.node.config.BufferLimitBytes/changeLogDivisor)

		<-stalled.receiving
		requireCode(t, series.CodeOverloaded, <-stalled.result)
		resumed := f.subscribe(stalled.requireTimes(t, 0))
		p.writePoint(writeCount)
		resumed.requireTimes(t, append(expected, writeCount)...)
	})
}

func TestSubscriberMakesNoProgressWhileItsRangeIsSuspended(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		first := f.subscribe(nil)
		resume := f.node.current.Load().changeLog.Suspend(0)
		requireCode(t, series.CodeOverloaded, <-first.result)
		progress := first.requireTimes(t)
		second := f.subscribe(progress)
		f.connectProducer(1, 1).writePoint(1)
		time.Sleep(time.Second)
		require.Same(t, progress, second.requireTimes(t))
		resume()
		synctest.Wait()
		second.requireTimes(t, 1)
	})
}
