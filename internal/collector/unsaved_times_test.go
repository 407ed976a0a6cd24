package collector

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
)

// restartCollector returns a new collector with the spool directory of c, as after a kill.
func (c *steppedCollector) restartCollector() *steppedCollector {
	collector, err := New(c.options)
	require.NoError(c.t, err)
	collector.receivers[0].receiveBytes(new(c37118.Splitter), encodeConfigFrames(c37118.TypeConfig2, testIDCode, buildConfig(1, "VA")), c.start)
	collector.receivers[0].checksGaps = false
	return &steppedCollector{collector, c.t, startDispatcher(c.t, collector), c.start}
}

func TestStepIntoSpooledFramesWithUnsavedTimesOverwritesNothing(t *testing.T) {
	for _, test := range []struct{ killCount, firstIndex, overlapCount int }{{1, 1, 50}, {2, 1, 50}, {1, 51, 0}} {
		synctest.Test(t, func(t *testing.T) {
			destination := &stalledHistory{fakeDestination: newFakeDestination(), hasRecovered: make(chan struct{})}
			killed := newSteppedCollector(t, destination)
			require.NoError(t, killed.writeUsedTimes())
			first, _ := killed.receiveFrames(1, 0, 1, 1)
			spooled, _ := killed.receiveFrames(1, 1, 51, 51)
			require.True(t, killed.queue.add(first, time.Now()) && killed.queue.add(spooled, time.Now()))
			require.NoError(t, (&mirror{queue: killed.queue}).update(time.Now()))
			restarted := killed.restartCollector()
			for range test.killCount - 1 {
				require.NoError(t, restarted.writeUsedTimes())
				restarted = restarted.restartCollector()
			}

			// The first round stalls, so that both repetitions share the second.
			destination.isStalled.Store(true)
			writes := restarted.submitBatches(first, time.Time{})
			synctest.Wait()
			writes.acks = append(writes.acks, restarted.submitBatches(spooled, time.Time{}).acks...)
			repeated, _ := restarted.receiveFrames(2, test.firstIndex, test.firstIndex+50, 101)
			writes.acks = append(writes.acks, restarted.submitBatches(repeated, time.Now().Add(-time.Second)).acks...)
			close(destination.hasRecovered)
			restarted.waitForWrites(writes)
			require.Equal(t, map[float64]int{1: 51, 2: 50}, destination.countStatuses(), "%+v", test)
			require.Len(t, destination.getPoints("site/overlap1/PMU/status"), test.overlapCount, "%+v", test)
		})
	}
}
