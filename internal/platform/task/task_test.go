package task

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestForEachVisitsEveryIndexWithBoundedConcurrency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, visitCounts := time.Now(), make([]int, 7)
		require.NoError(t, System.ForEach(t.Context(), len(visitCounts), 3, func(ctx context.Context, index int) error {
			visitCounts[index]++
			System.Sleep(ctx, time.Second)
			return nil
		}))
		require.Equal(t, []int{1, 1, 1, 1, 1, 1, 1}, visitCounts)
		require.Equal(t, 3*time.Second, time.Since(startTime))
	})
}

func TestForEachReturnsTheFirstErrorAndStartsNoFurtherCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected := errors.New("failure")
		var callCount atomic.Int64
		actual := System.ForEach(t.Context(), 10, 2, func(ctx context.Context, index int) error {
			callCount.Add(1)
			if System.Sleep(ctx, time.Duration(index+1)*time.Second) {
				return expected
			}
			return ctx.Err()
		})
		require.Equal(t, expected, actual)
		require.EqualValues(t, 2, callCount.Load())
	})
}

func TestCallsDeliverResultsInTheOrderOfCompletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delays := []time.Duration{3, 1, 2}
		calls := StartCalls(System, len(delays), func(index int) time.Duration {
			time.Sleep(delays[index])
			return delays[index]
		})
		for _, expectedIndex := range []int{1, 2, 0} {
			index, delay := calls.Next()
			require.Equal(t, expectedIndex, index)
			require.Equal(t, delays[index], delay)
		}
	})
}

func TestMutexIsHeldAcrossAWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, mutex := time.Now(), System.NewMutex()
		mutex.Lock()
		require.False(t, mutex.TryLock())
		System.AfterFunc(time.Second, mutex.Unlock)
		mutex.Lock()
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
