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
	require.InDelta(t, suspendedSilenceLimit, elapsed, float64(100*ms))

	f := newRestartedFleet(restartedFleetSize)
	f.observeFor(time.Second, func(*pb.WriterLag, int, time.Duration) {})
	require.Equal(t, journalIDs{1}, f.reportFailure(0))
}

func TestReturnOfASiteDelaysNoDetection(t *testing.T) {
	newRestartedFleet(restartedFleetSize/2+2).requireDetection(t, 2, 0, 200*ms)
}

// stallInTurn stalls each of the first hostCount hosts for 4 s in every 12 s, which exceeds any backoff.
func stallInTurn(hostCount uint64) degradation {
	return func(lag *pb.WriterLag, _ int, elapsed time.Duration) {
		hostIndex := (lag.Journal - 1) / 2
		if phase := (elapsed + time.Duration(hostIndex)*750*ms) % (12 * time.Second); hostIndex < hostCount && phase < 4*time.Second {
			lag.TransferLag = int64(phase)
		}
	}
}

func TestSuspensionAfterARestartLastsWhileSuspectsRecover(t *testing.T) {
	f := newRestartedFleet(restartedFleetSize)
	sealed, _ := f.observeFor(3*restartGrace, stallInTurn(restartedFleetSize/2))
	require.Empty(t, sealed)

	sealed, _ = f.observeFor(falseSuspicionLifetime+time.Second, delayUpTo(0, 0))
	require.Empty(t, sealed)
	f.requireDetection(t, 2, 0, 200*ms)
}

func TestStallDuringASuspensionDoesNotCountAfterIt(t *testing.T) {
	f := newRestartedFleet(restartedFleetSize)
	sealed, _ := f.observeFor(restartGrace-time.Second, func(lag *pb.WriterLag, member int, elapsed time.Duration) {
		delayUpTo(2, max(elapsed-15*time.Second, 0))(lag, member, elapsed)
	})
	require.Empty(t, sealed)
	sealed, _ = f.observeFor(3*time.Second, delayUpTo(0, 0))
	require.Empty(t, sealed)

	sealed, _ = f.observeFor(70*ms, silenceUpTo(2))
	require.Empty(t, sealed)
}

func TestNodeThatStaysLateIsSealedDuringASuspension(t *testing.T) {
	f := newRestartedFleet(restartedFleetSize)
	sealed, _ := f.observeFor(12*time.Second, stallInTurn(restartedFleetSize/2))
	require.Empty(t, sealed)

	sealed, elapsed := f.observeFor(time.Minute, func(lag *pb.WriterLag, member int, elapsed time.Duration) {
		stallInTurn(restartedFleetSize/2)(lag, member, elapsed)
		if lag.Journal == 1 {
			lag.TransferLag = int64(4*time.Second + elapsed)
		}
	})
	require.Equal(t, journalIDs{1}, sealed)
	require.InDelta(t, suspendedLatenessLimit, elapsed, float64(time.Second))
}

func TestSeparateSealsOfNodesThatReturnSuspendSuspicions(t *testing.T) {
	// Each quarantine belongs to an open journal, so its node has returned.
	newFleet := func(hostCount int, interval time.Duration) *testFleet {
		f := newTestFleet(restartedFleetSize)
		for hostIndex := range hostCount {
			f.State = f.State.Clone()
			f.addQuarantine(cluster.JournalID(restartedFleetSize-2*hostIndex), 4*time.Second)
			f.observeFor(interval, delayUpTo(0, 0))
		}
		f.observeFor(2*time.Second, delayUpTo(0, 0))
		return f
	}
	t.Run("a chain", func(t *testing.T) {
		sealed, elapsed := newFleet(minFalseSuspicionCount, time.Second).observeFor(time.Minute, silenceUpTo(2))
		require.Equal(t, journalIDs{1, 2}, sealed)
		require.InDelta(t, suspendedSilenceLimit, elapsed, float64(100*ms))
	})
	t.Run("too few hosts", func(t *testing.T) { newFleet(minFalseSuspicionCount-1, time.Second).requireDetection(t, 2, 0, 200*ms) })
	t.Run("a site that was cut off", func(t *testing.T) { newFleet(minFalseSuspicionCount, 0).requireDetection(t, 2, 0, 200*ms) })
	t.Run("rare seals", func(t *testing.T) { newFleet(minFalseSuspicionCount, 3*time.Second).requireDetection(t, 2, 0, 200*ms) })
}
