package writequeue

import (
	"fmt"
	"testing"
	"time"

	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestWriteCompletesOnALinkThatNeedsOver20SecondsForOneRequest(t *testing.T) {
	const transferSeconds, sessionCount = 33, 8 // A block of 2 MiB at 0.5 Mbit/s.
	f := newFixture(t, Config{}, 1)
	f.submitFrame(f.newLayout(0), 0)
	err := fmt.Errorf("each of %d sessions ended during its transfer", sessionCount)
	for session := 0; session < sessionCount && err != nil; session++ {
		c := f.completeHandshake("a")
		f.takeMessage(c)
		for second := 0; second < transferSeconds && !c.isClosed; second++ {
			f.advanceClock(time.Second)
		}
		if !c.isClosed {
			err = nil
		}
		f.advanceClock(time.Second)
	}
	expectedfailure.RequireFailure(t, err, "sessions ended during its transfer")
}
