package diagnostics

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

func TestProbeThatIgnoresItsTimeoutCountsAsFailingUntilItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := NewRecorder(task.System)
		hang, endHang := context.WithCancel(t.Context())
		defer endHang()
		probe := func(context.Context) error {
			<-hang.Done()
			return nil
		}
		recorder.StartProbes(t.Context(), probe, probe, probe)
		time.Sleep(2 * objectStoreProbeTimeout)
		var during, after pb.NodeStatus
		recorder.AddToStatus(&during)
		require.True(t, during.IsStoreReadFailing && during.IsStoreWriteFailing)
		require.NotEmpty(t, during.ObjectStoreError)
		endHang()
		synctest.Wait()
		recorder.AddToStatus(&after)
		require.False(t, after.IsStoreReadFailing || after.IsStoreWriteFailing)
		require.EqualValues(t, 1, after.StoreReadCount)
	})
}

func TestLateResponseOfTheObjectStoreEndsTheFailureOfItsProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 2 * objectStoreProbeTimeout
		recorder := NewRecorder(task.System)
		probe := func(ctx context.Context) error {
			task.System.Sleep(ctx, latency)
			return ctx.Err()
		}
		recorder.StartProbes(t.Context(), probe, probe, probe)
		time.Sleep(latency)
		synctest.Wait()
		var status pb.NodeStatus
		recorder.AddToStatus(&status)
		require.False(t, status.IsStoreReadFailing || status.IsStoreWriteFailing)
		require.NotEmpty(t, status.ConfigStoreError)
	})
}
