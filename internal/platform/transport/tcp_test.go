package transport

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowDialIsOvertakenAndItsConnectionIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		late, _ := net.Pipe()
		expected, _ := net.Pipe()
		var attemptCount atomic.Int64
		dial := hedgeDials(func(context.Context, string, string) (net.Conn, error) {
			attempt := attemptCount.Add(1)
			if attempt > 1 {
				return expected, nil
			}
			time.Sleep(time.Second)
			return late, nil
		})
		startedAt := time.Now()
		actual, err := dial(t.Context(), "tcp", "")
		require.NoError(t, err)
		require.Same(t, expected, actual)
		require.Equal(t, dialHedgeDelay, time.Since(startedAt))
		_, err = late.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.ErrClosedPipe)
	})
}
