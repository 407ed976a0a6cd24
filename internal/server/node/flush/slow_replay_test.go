package flush

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// inheritedSeconds is the time for which the range of a slowReplay has spilled behind an inherited slice.
const inheritedSeconds = 40

// slowReplay is a node that writes one record in each second.
type slowReplay struct {
	*bufferingNode
	t *testing.T
	// position is the fractional sequence number that the replay has reached.
	position float64
}

func startSlowReplay(t *testing.T) *slowReplay {
	r := &slowReplay{bufferingNode: startBufferingNode(t, true, 0), t: t}
	for range inheritedSeconds {
		r.writeStreams(5, time.Second)
	}
	r.commitReplay(r.state.Load().Ranges[0].Pending[0].End)
	return r
}

func (r *slowReplay) commitReplay(sequence uint64) {
	_, err := r.flusher.CommitReplay(r.t.Context(), []writebuffer.Update{{Base: r.state.Load().Ranges[0], Sequence: sequence}})
	require.NoError(r.t, err)
}

func (r *slowReplay) isFinished() bool { return r.buffers.CountSpilledRanges(r.state.Load()) == 0 }

// runSecond replays recordCount records, and writes one unless the buffers are full.
func (r *slowReplay) runSecond(recordCount float64) (hasWritten bool) {
	r.position += recordCount
	r.commitReplay(min(uint64(r.position), r.buffers.AddSpilledSlice(r.state.Load().Ranges[0]).Pending[0].End))
	if r.buffers.GetSpace().GetUtilization() > stallWatermark {
		time.Sleep(time.Second)
		return false
	}
	r.writeStreams(5, time.Second)
	return true
}

func TestSpillsContinueWhileASlowReplayGainsOnTheWrites(t *testing.T) {
	for _, recordsPerSecond := range []float64{1.15, 1.25, 1.5} {
		synctest.Test(t, func(t *testing.T) {
			for r := startSlowReplay(t); !r.isFinished(); {
				require.True(t, r.runSecond(recordsPerSecond), "the buffers are full with recordsPerSecond=%v", recordsPerSecond)
				require.LessOrEqual(t, r.buffers.GetSpace().GetUtilization(), stallWatermark, "recordsPerSecond=%v", recordsPerSecond)
			}
		})
	}
}

// Snapshots and undos wait for the end of the replay, which would take 32 s if the writes waited instead.
func TestKnownIssueSmallGainProlongsAReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxDuration = 2 * inheritedSeconds * time.Second
		r := startSlowReplay(t)
		startTime := time.Now()
		for !r.isFinished() {
			r.runSecond(1.25)
		}
		var err error
		if duration := time.Since(startTime); duration > maxDuration {
			err = fmt.Errorf("the replay has lasted %v, expected at most %v", duration, maxDuration)
		}
		expectedfailure.RequireFailure(t, err, "the replay has lasted")
	})
}

func TestSpillsEndIfTheReplayDoesNotGainOnTheWrites(t *testing.T) {
	for recordsPerSecond, maxSeconds := range map[float64]uint64{0.25: 2 * inheritedSeconds, 0.75: 2 * inheritedSeconds, 1: 4 * inheritedSeconds} {
		synctest.Test(t, func(t *testing.T) {
			r := startSlowReplay(t)
			for r.runSecond(recordsPerSecond) {
				require.Less(t, r.sequence.Load(), inheritedSeconds+maxSeconds, "recordsPerSecond=%v", recordsPerSecond)
			}
			for !r.isFinished() {
				require.False(t, r.runSecond(recordsPerSecond), "spills have resumed with recordsPerSecond=%v", recordsPerSecond)
			}
		})
	}
}
