package task

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestPrefetchIsOneElementAheadAndReportsItsInterruption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		produced := 0
		elements := Prefetch(ctx, System, func(yield func(int, error) bool) {
			for produced++; yield(produced, nil); produced++ {
			}
		})
		var received []int
		var lastError error
		for element, err := range elements {
			synctest.Wait()
			if lastError = err; err == nil && ctx.Err() == nil {
				require.Equal(t, element+1, produced)
			}
			if received = append(received, element); element == 2 {
				cancel()
				synctest.Wait()
			}
		}
		require.Equal(t, []int{1, 2, 3, 0}, received)
		require.ErrorIs(t, lastError, context.Canceled)
	})
}
