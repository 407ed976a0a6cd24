package admission

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

// journalModel is one of 16 writers of a group. Its portions pass one disk in order.
type journalModel struct {
	loop               *virtual.Loop
	scheduler          task.Scheduler
	window             *Window
	diskFreeAt         time.Duration
	diskBytesPerSecond int64
	// getCommitTime returns the time of the commit of a portion that has left the disk at writtenAt.
	getCommitTime func(writtenAt time.Duration) time.Duration
	pathDelay     time.Duration
}

func newJournalModel(getCommitTime func(writtenAt time.Duration) time.Duration) *journalModel {
	m := &journalModel{loop: virtual.NewLoop(1), diskBytesPerSecond: 200e6, getCommitTime: getCommitTime}
	m.scheduler = m.loop.NewProcess("node").GetScheduler()
	m.window = newTestWindow(m.scheduler, 16)
	m.window.config.GetPathDelay = func() time.Duration { return m.pathDelay }
	return m
}

// modelProducer writes one portion in each period, from dueAt to endAt. It sends nothing before connectAt.
type modelProducer struct {
	sizeBytes               int64
	period                  time.Duration
	dueAt, connectAt, endAt time.Duration
	isLive                  bool
}

// startProducer calls onCommitted with the time at which each portion was due.
func (m *journalModel) startProducer(p modelProducer, onCommitted func(dueAt time.Duration)) {
	m.scheduler.Go(func() {
		f := NewFlow()
		if p.isLive {
			f.LiveBytesPerSecond = p.sizeBytes * int64(time.Second) / int64(p.period)
		}
		for next := p.dueAt; next < p.endAt; next += p.period {
			dueAt := next
			m.scheduler.Sleep(context.Background(), max(dueAt, p.connectAt)-m.loop.Now())
			granted, ok := m.window.TryAcquire(f, p.sizeBytes)
			for ; !ok; granted, ok = m.window.TryAcquire(f, p.sizeBytes) {
				m.scheduler.Wait(context.Background(), f.MayProceed)
			}
			m.diskFreeAt = max(m.diskFreeAt, m.loop.Now()) + time.Duration(p.sizeBytes*int64(time.Second)/m.diskBytesPerSecond)
			m.scheduler.AfterFunc(m.getCommitTime(m.diskFreeAt)-m.loop.Now(), func() {
				m.window.Release(granted)
				onCommitted(dueAt)
			})
		}
	})
}

// measureMaxDelay returns the longest time from due to commit among the portions of p that are due from measuredFrom on.
func (m *journalModel) measureMaxDelay(t *testing.T, p modelProducer, measuredFrom time.Duration) (maxDelay time.Duration) {
	m.startProducer(p, func(dueAt time.Duration) {
		if dueAt >= measuredFrom {
			maxDelay = max(maxDelay, m.loop.Now()-dueAt)
		}
	})
	require.NoError(t, m.loop.Run())
	require.Positive(t, maxDelay)
	return maxDelay
}

func makeFixedDelay(delay time.Duration) func(time.Duration) time.Duration {
	return func(writtenAt time.Duration) time.Duration { return writtenAt + delay }
}

// makePausingReplica has a round trip of 10 ms, and is stopped for pause at the start of each period, from the second 1 on.
func makePausingReplica(pause, period time.Duration) func(time.Duration) time.Duration {
	return func(writtenAt time.Duration) time.Duration {
		arrivedAt := writtenAt + 5*time.Millisecond
		if phase := arrivedAt % period; arrivedAt > time.Second && phase < pause {
			arrivedAt += pause - phase
		}
		return arrivedAt + 5*time.Millisecond
	}
}

// largeProducer has 12 MB/s.
var largeProducer = modelProducer{sizeBytes: 96_000, period: 8 * time.Millisecond, endAt: 20 * time.Second}

func TestPausesOfReplicasDoNotShrinkTheWindow(t *testing.T) {
	for _, test := range []struct{ pause, period time.Duration }{
		{60 * time.Millisecond, 80 * time.Millisecond},
		{30 * time.Millisecond, 55 * time.Millisecond},
		{150 * time.Millisecond, 210 * time.Millisecond},
	} {
		m := newJournalModel(makePausingReplica(test.pause, test.period))
		require.Less(t, m.measureMaxDelay(t, largeProducer, 5*time.Second), 2*test.period, "pause=%v", test.pause)
	}
}

func TestLiveFramesNeverWaitForTheWindowWhileCommitsAreUneven(t *testing.T) {
	live := largeProducer
	live.isLive = true
	m := newJournalModel(makePausingReplica(300*time.Millisecond, time.Second))
	require.Less(t, m.measureMaxDelay(t, live, 0), 315*time.Millisecond)
}

func TestLiveFramesKeepUpAfterAnOpenConnectionBecomesMuchSlower(t *testing.T) {
	const riseAt, longDelay = 2 * time.Second, 300 * time.Millisecond
	live := largeProducer
	live.isLive = true
	m := newJournalModel(func(writtenAt time.Duration) time.Duration {
		if writtenAt > riseAt {
			return writtenAt + longDelay
		}
		return writtenAt + time.Millisecond
	})
	require.Less(t, m.measureMaxDelay(t, live, 0), longDelay+targetQueueDelay)
}

func TestBackfillKeepsItsRateAfterTheLossOfTheNearReplicas(t *testing.T) {
	const lossAt, nearDelay, farDelay = 2 * time.Second, 6 * time.Millisecond, 50 * time.Millisecond
	var m *journalModel
	m = newJournalModel(func(writtenAt time.Duration) time.Duration {
		if m.pathDelay = nearDelay; writtenAt > lossAt {
			m.pathDelay = farDelay
		}
		return writtenAt + m.pathDelay
	})
	backfill := modelProducer{sizeBytes: 100_000, period: time.Nanosecond, endAt: 10_000 * time.Nanosecond}
	require.Less(t, m.measureMaxDelay(t, backfill, 0), 5500*time.Millisecond, "the disk needs 5 s")
	require.Zero(t, m.window.controller.congestion.slowCommitAt, "distance must not slow other work")
}

func TestBacklogDrainsWithinFewCommitsOnAnIdleJournal(t *testing.T) {
	const backlog, commitTime = 3 * time.Second, 40 * time.Millisecond
	for isLive, maxCommitCount := range map[bool]time.Duration{true: 8, false: 14} {
		late := largeProducer
		late.connectAt, late.isLive = backlog, isLive
		m := newJournalModel(makeFixedDelay(commitTime))
		require.Less(t, m.measureMaxDelay(t, late, backlog), maxCommitCount*commitTime, "isLive=%v", isLive)
	}
}

func TestLiveProducerThatCatchesUpHardlyDelaysALightOne(t *testing.T) {
	const commitTime = 2 * time.Millisecond
	for _, diskBytesPerSecond := range []int64{200e6, 24e6} {
		m := newJournalModel(makeFixedDelay(commitTime))
		m.diskBytesPerSecond = diskBytesPerSecond
		late := largeProducer
		late.connectAt, late.isLive = 15*time.Second, true
		m.startProducer(late, func(time.Duration) {})
		light := modelProducer{sizeBytes: 500, period: 5 * time.Millisecond, endAt: late.endAt}
		require.Less(t, m.measureMaxDelay(t, light, 0), commitTime+3*targetQueueDelay, "diskBytesPerSecond=%d", diskBytesPerSecond)
	}
}

func TestLiveFramesAboveTheCapacityDoNotFillTheJournal(t *testing.T) {
	m := newJournalModel(makeFixedDelay(2 * time.Millisecond))
	for range 8 {
		m.startProducer(modelProducer{sizeBytes: 100_000, period: time.Millisecond, endAt: 3 * time.Second, isLive: true}, func(time.Duration) {
			require.Less(t, m.window.inFlightBytes, m.window.config.MaxBytes*3/4)
		})
	}
	light := modelProducer{sizeBytes: 500, period: 5 * time.Millisecond, endAt: 10 * time.Second}
	require.Less(t, m.measureMaxDelay(t, light, 0), 3*targetQueueDelay)
}
