package roles

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSubscriptionEndsIfOtherHostsKeepRefusingConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			probeError     error
			isSubscription bool
			expected       time.Duration
		}{
			{syscall.ECONNREFUSED, true, refusalTimeout},
			{syscall.ECONNREFUSED, false, time.Minute},
			{context.DeadlineExceeded, false, 0},
			{nil, true, time.Minute},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			start := time.Now()
			waitForIsolation(ctx, func() error { return test.probeError }, test.isSubscription)
			cancel()
			require.Equal(t, test.expected, time.Since(start), "%+v", test)
		}
	})
}
