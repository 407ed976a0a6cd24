package failure

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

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

func TestBackoff(t *testing.T) {
	t.Run("seals of outliers end under overload", func(t *testing.T) {
		require.Equal(t, append([]int{1}, make([]int, 23)...), sealSuccessiveOutliers(50*ms))
	})
	t.Run("successive faults of a healthy cluster are sealed", func(t *testing.T) {
		require.Equal(t, slices.Repeat([]int{1}, 24), sealSuccessiveOutliers(2*ms))
	})
	for name, test := range map[string]struct {
		takeoverCount int
		sharedLag     time.Duration
		expected      time.Duration
	}{
		"no takeover":           {0, time.Second, 0},
		"one takeover":          {1, time.Second, 300 * ms},
		"two takeovers":         {2, time.Second, 1500 * ms},
		"limited by the lags":   {4, 100 * ms, 800 * ms},
		"short lags":            {4, 40 * ms, 0},
		"limited by maxBackoff": {4, 5 * time.Second, maxBackoff},
	} {
		t.Run(name, func(t *testing.T) {
			f := newOverloadedFleet(test.takeoverCount, test.sharedLag)
			require.Equal(t, test.expected, f.getBackoff())
		})
	}
	t.Run("real faults do not count", func(t *testing.T) {
		f := newOverloadedFleet(1, 100*ms)
		f.State = f.State.Clone()
		f.State.Journals[12].State, f.State.Journals[16].State = cluster.Sealed, cluster.Sealed
		f.observeFor(maxReturnTime, delayUpTo(16, 100*ms))
		require.Zero(t, f.getBackoff())
	})
	t.Run("an exit does not wait", func(t *testing.T) {
		f := newOverloadedFleet(4, 100*ms)
		require.Equal(t, journalIDs{1}, f.reportFailure(0))
	})
	t.Run("the timeout of the replicas does not wait", func(t *testing.T) {
		f := newOverloadedFleet(4, 100*ms)
		f.observeFor(time.Second, delayUpTo(16, 100*ms))
		require.Equal(t, journalIDs{1}, f.reportFailure(500*ms))
	})
	t.Run("a silence waits no longer than without takeovers", func(t *testing.T) {
		measureDetection := func(takeoverCount int) time.Duration {
			f := newOverloadedFleet(takeoverCount, 100*ms)
			f.observeFor(time.Second, delayUpTo(16, 100*ms))
			sealed, elapsed := f.observeFor(5*time.Second, func(lag *pb.WriterLag, member int, elapsed time.Duration) {
				lag.Current = int64(100 * ms)
				silenceUpTo(2)(lag, member, elapsed)
			})
			require.Equal(t, journalIDs{1, 2}, sealed)
			return elapsed
		}
		require.Equal(t, measureDetection(0), measureDetection(4))
	})
}

// One node after another becomes silent for 380 ms, and none of them has returned from a seal.
func TestSilencesAtSeparateTimesRaiseTheBackoffBeforeAnyNodeReturns(t *testing.T) {
	for interval, isSaturated := range map[time.Duration]bool{0: false, 120 * ms: true, 450 * ms: false} {
		f := newTestFleet(16)
		var sealed journalIDs
		for elapsed := time.Duration(0); elapsed < 3*interval+200*ms; elapsed += 10 * ms {
			sealed, _ = f.observeFor(10*ms, func(lag *pb.WriterLag, _ int, _ time.Duration) {
				silence := elapsed - time.Duration(lag.Journal/2)*interval
				if lag.Journal%2 == 1 && lag.Journal <= 7 && silence > 0 && silence < 380*ms {
					lag.Current, lag.Overdue = int64(silence), int64(silence)
				} else if lag.Journal == 9 || lag.Journal == 11 {
					lag.Current = int64(minSharedLag)
				}
			})
		}
		require.Equal(t, isSaturated, !slices.Contains(sealed, 7), "interval=%v sealed=%v", interval, sealed)
		require.Equal(t, isSaturated, f.getBackoff() > time.Second, "interval=%v backoff=%v", interval, f.getBackoff())
		f.observeFor(3*time.Second, delayUpTo(0, 0))
		require.Zero(t, f.backoff.saturationTime, "the lags have ended")
	}
}

func TestSilentRackDoesNotWaitForTheBackoff(t *testing.T) {
	for _, otherLag := range []time.Duration{2 * ms, minSharedLag} {
		f := newRackedFleet()
		f.addQuarantine(16, time.Minute)
		sealed, _ := f.observeFor(maxSilence+20*ms, func(lag *pb.WriterLag, member int, elapsed time.Duration) {
			if silenceUpTo(4)(lag, member, elapsed); lag.Journal > 4 && lag.Journal <= 7 {
				lag.Current = int64(otherLag)
			}
		})
		require.Equal(t, journalIDs{1, 2, 3, 4}, sealed, "otherLag=%v", otherLag)
	}
}

// newRackedFleet has four racks of two hosts. The first has the journals 1 to 4.
func newRackedFleet() *testFleet {
	return newLocatedFleet(16, func(id cluster.JournalID) string { return fmt.Sprint("rack", int(id-1)/4) })
}

// newOverloadedFleet has had takeoverCount takeovers of two nodes each, and all nodes have sharedLag.
func newOverloadedFleet(takeoverCount int, sharedLag time.Duration) *testFleet {
	f := newTestFleet(16)
	f.observeFor(sharedTakeoverTime, delayUpTo(16, sharedLag))
	for index := range takeoverCount {
		f.State = f.State.Clone()
		f.addQuarantine(cluster.JournalID(16-index), time.Minute)
		f.addQuarantine(cluster.JournalID(12-index), time.Minute)
		f.observeFor(sharedTakeoverTime, delayUpTo(16, sharedLag))
	}
	f.observeFor(2*time.Second, delayUpTo(16, sharedLag))
	return f
}

// reportFailure lets all replicas report journal 1 as failed, and returns the journals to seal.
func (f *testFleet) reportFailure(overdue time.Duration) (sealed journalIDs) {
	for _, report := range f.Reports {
		report.Alive = slices.DeleteFunc(report.Alive, func(id uint64) bool { return id == 1 })
		report.Failed = []uint64{1}
		for _, lag := range report.Lags {
			if lag.Journal == 1 {
				lag.Overdue, lag.Current, lag.Peak = int64(overdue), int64(overdue), int64(overdue)
			}
		}
	}
	f.Observe(f.Observation)
	for _, failure := range f.ListFailures(nil) {
		sealed = append(sealed, failure.Journal)
	}
	return sealed
}

func (f *testFleet) getBackoff() time.Duration { return f.backoff.getDuration(f.backoff.takeoverCount) }
