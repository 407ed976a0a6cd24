package server

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/phasordb/phasordb/internal/control/configstore"
)

func TestFinishRequestsWaitsUnlessTheConfigStoreWasReplaced(t *testing.T) {
	for cause, expected := range map[error]time.Duration{context.Canceled: finishTimeout, configstore.ErrReplaced: 0} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		synctest.Test(t, func(t *testing.T) {
			env := &Environment{listener: listener}
			env.requestCount.Store(1)
			ctx, cancel := context.WithCancelCause(t.Context())
			cancel(cause)
			startedAt := time.Now()
			env.FinishRequests(ctx)
			if actual := time.Since(startedAt); actual != expected {
				t.Errorf("cause=%q: waited %v, expected %v", cause, actual, expected)
			}
		})
	}
}
