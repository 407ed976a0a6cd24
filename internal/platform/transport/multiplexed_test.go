package transport

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/task"
)

func (s *pipeServer) sendMultiplexed(ctx context.Context) error {
	return sendGet(ctx, s.dialer.multiplexer.Do)
}

func TestCanceledMultiplexedCallsEndTheirHandlersAndKeepTheConnection(t *testing.T) {
	const callCount = 500
	synctest.Test(t, func(t *testing.T) {
		server := newPipeServer(t)
		var endedCount atomic.Int64
		server.startServing(t.Context(), http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			<-request.Context().Done()
			endedCount.Add(1)
		}))
		for range callCount {
			require.ErrorIs(t, callWithTimeout(t.Context(), 40*time.Millisecond, server.sendMultiplexed), context.DeadlineExceeded)
		}
		synctest.Wait()
		require.EqualValues(t, callCount, endedCount.Load())
		require.EqualValues(t, 1, server.dialCount.Load())
	})
}

func TestRevokedLeaseClosesItsConnectionAndTheNextCallReplacesThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newPipeServer(t)
		pool := budget.NewPool(task.System, budget.Config{StallTimeout: time.Second, QueueTimeout: time.Minute})
		server.startServing(t.Context(), http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			lease := pool.NewRequestLease(request.Context())
			defer lease.Release()
			if server.dialCount.Load() == 1 && lease.Grow(request.Context(), 1) == nil {
				lease.BeginTransfer()
				<-request.Context().Done()
			}
		}))
		time.AfterFunc(time.Second, func() { _ = pool.NewLease(nil).Grow(t.Context(), 1) })
		require.Error(t, server.sendMultiplexed(t.Context()))
		require.NoError(t, server.sendMultiplexed(t.Context()))
	})
}

func TestConnectionThatOutlivesItsIdleTimerIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newPipeServer(t)
		server.startServing(t.Context(), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		require.NoError(t, server.sendMultiplexed(t.Context()))
		// A call that starts just as the timer fires keeps the connection open, although it takes no further request.
		for _, shared := range server.dialer.multiplexer.connections {
			require.NoError(t, shared.conn.Reserve())
			time.Sleep(server.dialer.pool.IdleConnTimeout + time.Millisecond)
			shared.conn.Release()
		}
		_ = server.sendMultiplexed(t.Context()) // That call can fail.
		require.NoError(t, server.sendMultiplexed(t.Context()))
	})
}
