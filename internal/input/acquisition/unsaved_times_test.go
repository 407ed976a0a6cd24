package acquisition

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestStepIntoSpooledFramesWithUnsavedTimesOverwritesNothing(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		destination := &stalledHistory{fakeDestination: newFakeDestination(), hasRecovered: make(chan struct{})}
		killed, restarted := newSteppedCollector(t, destination), newSteppedCollector(t, destination)
		destination.isStalled.Store(true)
		// The first round stalls, so that both repetitions share the second.
		spooled, _ := killed.receiveFrames(1, 0, 1, 1)
		writes := restarted.submitBatches(spooled, time.Time{})
		synctest.Wait()
		spooled, _ = killed.receiveFrames(1, 1, 51, 51)
		writes.acks = append(writes.acks, restarted.submitBatches(spooled, time.Time{}).acks...)
		repeated, _ := restarted.receiveFrames(2, 1, 51, 101)
		writes.acks = append(writes.acks, restarted.submitBatches(repeated, time.Now().Add(-time.Second)).acks...)
		close(destination.hasRecovered)
		restarted.waitForWrites(writes)
		if counts := destination.countStatuses(); counts[1]+counts[2] < 101 {
			err = fmt.Errorf("%d frames are overwritten", 101-counts[1]-counts[2])
		}
	})
	expectedfailure.RequireFailure(t, err, "50 frames are overwritten")
}
