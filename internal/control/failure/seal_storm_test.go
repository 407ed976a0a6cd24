package failure

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// sealSuspects applies the first failures within duration to the state, and counts them.
func (f *testFleet) sealSuspects(duration time.Duration, degrade degradation) (sealedCount int) {
	sealed, _ := f.observeFor(duration, degrade)
	f.State = f.State.Clone()
	for _, id := range sealed {
		f.addQuarantine(id, 0)
		f.State.Journals[id].State = cluster.Sealed
	}
	return len(sealed)
}

func TestSuccessiveLateMinoritiesSealAtMostAMinority(t *testing.T) {
	const nodeCount = 64
	f := newTestFleet(nodeCount)
	sealedCount := 0
	for range 8 {
		sealedCount += f.sealSuspects(time.Second, delayUpTo(uint64(sealedCount+(nodeCount-sealedCount)/4), time.Second))
	}
	require.Equal(t, nodeCount/2-1, sealedCount)
}

func TestLongStallsSealAtMostAMinority(t *testing.T) {
	f := newTestFleet(64)
	require.Equal(t, 10, f.sealSuspects(time.Second, delayUpTo(10, time.Second)))
	require.Equal(t, 21, f.sealSuspects(time.Second, delayUpTo(36, time.Second)))
}

func TestSuspicionStaysWithinItsBudget(t *testing.T) {
	f := newTestFleet(64)
	require.Equal(t, 4, f.sealSuspects(5*time.Second, delayUpTo(4, 100*ms)))
	require.Equal(t, 2, f.sealSuspects(5*time.Second, delayUpTo(20, 100*ms)))
	require.Zero(t, f.sealSuspects(5*time.Second, delayUpTo(20, 100*ms)))
	require.Zero(t, f.sealSuspects(surchargeLifetime, delayUpTo(0, 0)))
	require.Equal(t, 6, f.sealSuspects(5*time.Second, delayUpTo(20, 100*ms)))
	require.Equal(t, 2, newTestFleet(6).sealSuspects(5*time.Second, delayUpTo(2, 100*ms)), "one whole host is always within the budget")
}

// replaceJournal seals a journal, and gives its range to a new journal of the same node.
func (f *testFleet) replaceJournal(id cluster.JournalID) {
	f.State = f.State.Clone()
	f.addQuarantine(id, 0)
	next := *f.State.Journals[id]
	next.ID = cluster.JournalID(len(f.State.Journals) + 1)
	f.State.Journals[id].State, f.State.Journals[next.ID] = cluster.Sealed, &next
	f.transferRange(slices.IndexFunc(f.State.Ranges, func(r *cluster.Range) bool { return r.Owner == id }), next.ID)
}

// sealSuccessiveOutliers gives each node in turn a round trip of 500 ms, and all nodes typicalLag for 3 s after that.
func sealSuccessiveOutliers(typicalLag time.Duration) (sealCounts []int) {
	const nodeCount = 12
	f := newTestFleet(nodeCount)
	for round := range 2 * nodeCount {
		sealed, _ := f.observeFor(time.Second, func(lag *pb.WriterLag, _ int, _ time.Duration) {
			lag.Current = int64(typicalLag)
			if f.State.Journals[cluster.JournalID(lag.Journal)].Node == cluster.JournalID(round%nodeCount+1).String() {
				lag.Current = int64(500 * ms)
			}
		})
		for _, id := range sealed {
			f.replaceJournal(id)
		}
		f.observeFor(3*time.Second, delayUpTo(math.MaxUint64, typicalLag))
		sealCounts = append(sealCounts, len(sealed))
	}
	return sealCounts
}

func TestSealsOfOutliersEndUnderOverload(t *testing.T) {
	require.Equal(t, append(slices.Repeat([]int{1}, 5), make([]int, 19)...), sealSuccessiveOutliers(50*ms))
}

func TestSealsThatRemoveAllLagsRenewTheBudget(t *testing.T) {
	require.Equal(t, slices.Repeat([]int{1}, 24), sealSuccessiveOutliers(2*ms))
}

func TestSealsThatTheStateDoesNotShowYetUseTheBudget(t *testing.T) {
	f := newTestFleet(12)
	sealed, _ := f.observeFor(time.Second, delayUpTo(5, time.Second))
	require.Len(t, sealed, 5)
	sealed, _ = f.observeFor(time.Second, func(lag *pb.WriterLag, _ int, _ time.Duration) {
		if lag.Journal > 8 {
			lag.Current = int64(time.Second)
		}
	})
	require.Empty(t, sealed)
}

func TestLastingFaultIsSealedBeyondTheBudget(t *testing.T) {
	f := newTestFleet(12)
	require.Equal(t, 5, f.sealSuspects(time.Second, delayUpTo(5, time.Second)))
	require.Zero(t, f.sealSuspects(maxSuspectTime-time.Second, delayUpTo(7, time.Second)))
	require.Len(t, f.ListFailures(map[cluster.JournalID]string{12: "it cannot flush"}), 1)
	require.Equal(t, 2, f.sealSuspects(2*time.Second, delayUpTo(7, time.Second)))
}

func TestLaterFailureOfASuspectFreesNoBudget(t *testing.T) {
	f := newTestFleet(12)
	require.Equal(t, 5, f.sealSuspects(time.Second, delayUpTo(5, time.Second)))
	f.State.Quarantines[cluster.JournalID(1).String()].IsSuspicion = false
	require.Zero(t, f.sealSuspects(time.Second, delayUpTo(7, time.Second)))
}
