package failure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

const restartedFleetSize = 32

// newRestartedFleet gives the first restartedCount nodes an earlier, sealed journal.
func newRestartedFleet(restartedCount int) *testFleet {
	f := newTestFleet(restartedFleetSize)
	f.State = f.State.Clone()
	for id := cluster.JournalID(1); int(id) <= restartedCount; id++ {
		earlier := *f.State.Journals[id]
		earlier.ID, earlier.CreateRevision, earlier.State = 1000+id, -1, cluster.Sealed
		f.State.Journals[earlier.ID] = &earlier
	}
	return f
}

func TestRestartOfMostNodesSuspendsSuspicionsForATime(t *testing.T) {
	for name, degrade := range map[string]degradation{"slow": delayUpTo(2, time.Second), "pauses": pauseHosts(1, 2, time.Second)} {
		t.Run(name, func(t *testing.T) {
			f := newRestartedFleet(restartedFleetSize)
			f.Detector = Detector{} // The coordinator has restarted too.
			sealed, _ := f.observeFor(restartGrace-time.Second, degrade)
			require.Empty(t, sealed)
			sealed, _ = f.observeFor(5*time.Second, silenceUpTo(2))
			require.Equal(t, journalIDs{1, 2}, sealed)
		})
	}
}

func TestLongSilenceAndExitAreSealedAfterARestartOfMostNodes(t *testing.T) {
	sealed, elapsed := newRestartedFleet(restartedFleetSize).observeFor(restartGrace, silenceUpTo(2))
	require.Equal(t, journalIDs{1, 2}, sealed)
	require.InDelta(t, restartSilenceLimit, elapsed, float64(100*ms))

	f := newRestartedFleet(restartedFleetSize)
	f.observeFor(time.Second, func(*pb.WriterLag, int, time.Duration) {})
	require.Equal(t, journalIDs{1}, f.reportFailure(0))
}

func TestReturnOfASiteDelaysNoDetection(t *testing.T) {
	newRestartedFleet(restartedFleetSize/2+2).requireDetection(t, 2, 0, 200*ms)
}
