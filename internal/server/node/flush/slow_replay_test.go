package flush

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// The replay of the spilled records takes 1.25 of them in each second, in which one more is written.
func TestKnownIssueSpillsEndBeforeASlowReplayHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const inheritedSeconds = 40
		n := startBufferingNode(t, true, 0)
		for range inheritedSeconds {
			n.writeStreams(5, time.Second)
		}
		commitReplay := func(sequence uint64) {
			_, err := n.flusher.CommitReplay(t.Context(), []writebuffer.Update{{Base: n.state.Load().Ranges[0], Sequence: sequence}})
			require.NoError(t, err)
		}
		commitReplay(n.state.Load().Ranges[0].Pending[0].End)
		var err error
		for second := uint64(1); err == nil && n.buffers.CountSpilledRanges(n.state.Load()) > 0; second++ {
			commitReplay(min(second*5/4, n.buffers.AddSpilledSlice(n.state.Load().Ranges[0]).Pending[0].End))
			if n.writeStreams(5, time.Second); n.buffers.GetSpace().GetUtilization() > stallWatermark {
				err = errors.New("the buffers fill although the replay gains on the writes")
			}
		}
		expectedfailure.RequireFailure(t, err, "the buffers fill")
	})
}
