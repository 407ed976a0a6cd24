package ingest

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

// lateDriver fires every timer late, as on saturated processors.
type lateDriver struct{ task.Driver }

func (s lateDriver) AfterFunc(delay time.Duration, run func()) task.Timer {
	return s.Driver.AfterFunc(delay+5*time.Millisecond, run)
}

func TestBackfillsWaitWhileLiveFramesFallBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := admission.NewController(task.Scheduler{Driver: lateDriver{task.System.Driver}}, 8)
		ctx := admission.WithController(t.Context(), controller)
		sequencer := &Sequencer{config: SequencerConfig{Admission: controller}, window: controller.NewWindow(admission.WindowConfig{})}
		live, backfill := &session{scheduler: task.System, sequencer: sequencer}, &session{scheduler: task.System, sequencer: sequencer}
		sendFrames := func(age time.Duration) {
			for range 50 {
				require.NoError(t, admission.RunInClass(ctx, admission.Query, func(context.Context) error {
					time.Sleep(50 * time.Millisecond)
					return nil
				}))
				live.measureFrameAge(time.Now(), []pendingMutation{{liveTime: time.Now().Add(-age).UnixNano()}})
			}
		}
		submitBackfill := func(s *session, mayBlock bool) error {
			s.pending = []pendingMutation{{awaitsTurn: true, pointCount: 100_000, layout: new(boundLayout), mutation: new(pb.Mutation)}}
			return s.waitForBackfillTurn(ctx, mayBlock)
		}
		sendFrames(20 * time.Second)
		require.NoError(t, submitBackfill(backfill, false), "a constant age is a slow clock")

		sendFrames(21 * time.Second)
		require.ErrorIs(t, submitBackfill(backfill, false), transport.ErrWouldBlock)
		require.NoError(t, submitBackfill(live, false), "live frames would wait behind it")
		require.NoError(t, submitBackfill(backfill, true))
		require.True(t, series.HasCode(submitBackfill(backfill, true), series.CodeOverloaded))

		sendFrames(20 * time.Second)
		require.NoError(t, submitBackfill(backfill, false))
		time.Sleep(time.Minute)
	})
}

func TestLoadCountsThePointsOfProducersThatAreBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sequencer := NewSequencer(SequencerConfig{Scheduler: task.System, Admission: admission.NewController(task.System, 8)})
		live := &session{scheduler: task.System, sequencer: sequencer}
		measureBacklog := func(age time.Duration) float64 {
			for range 30 {
				time.Sleep(loadTickInterval / 2)
				live.measureFrameAge(time.Now(), []pendingMutation{{liveTime: time.Now().Add(-age).UnixNano(), pointCount: 500}})
				sequencer.advanceLoad()
			}
			return sequencer.GetLoad().BacklogPointsPerSecond
		}
		require.Zero(t, measureBacklog(20*time.Second), "a constant age is a slow clock")
		require.InDelta(t, 1000, measureBacklog(22*time.Second), 1)
		require.Equal(t, 2*time.Second, sequencer.GetLoad().BacklogAge)
		require.Zero(t, measureBacklog(20*time.Second+500*time.Millisecond))
	})
}
