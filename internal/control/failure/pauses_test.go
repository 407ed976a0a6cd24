package failure

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
)

// newLocatedFleet puts the host of each journal in the result of getRack.
func newLocatedFleet(nodeCount int, getRack func(cluster.JournalID) string) *testFleet {
	f := newTestFleet(nodeCount)
	f.State, f.Detector = f.State.Clone(), Detector{}
	for id, journal := range f.State.Journals {
		journal.Location = cluster.Location(getRack(id) + "/" + string(journal.Location))
	}
	f.observeFor(5*time.Second, delayUpTo(0, 0))
	return f
}

// silenceUpTo makes the journals up to last overdue from the start.
func silenceUpTo(last uint64) degradation {
	return func(lag *pb.WriterLag, _ int, elapsed time.Duration) {
		if lag.Journal <= last {
			lag.Current, lag.Overdue = lag.Current+int64(elapsed), int64(elapsed)
		}
	}
}

// pauseHosts pauses each host with a journal from first to last for duration in every 2 s, at different times.
func pauseHosts(first, last uint64, duration time.Duration) degradation {
	return func(lag *pb.WriterLag, _ int, elapsed time.Duration) {
		phase := elapsed%(2*time.Second) - time.Duration(lag.Journal-1)/2*100*ms
		if lag.Journal >= first && lag.Journal <= last && phase > protocol.MaxEchoGap && phase <= duration {
			lag.Overdue = int64(phase - protocol.MaxEchoGap)
			lag.Current = lag.Overdue
		}
	}
}

// learnPauses lets the pauses of the hosts from first to last grow to 300 ms, and requires that none is sealed.
func (f *testFleet) learnPauses(t *testing.T, first, last uint64) {
	for _, duration := range []time.Duration{110 * ms, 200 * ms, 300 * ms} {
		sealed, _ := f.observeFor(4*time.Second, pauseHosts(first, last, duration))
		require.Empty(t, sealed, "duration=%v", duration)
	}
}

func (f *testFleet) requireDetection(t *testing.T, last uint64, minTime, maxTime time.Duration) {
	sealed, elapsed := f.observeFor(5*time.Second, silenceUpTo(last))
	require.Len(t, sealed, int(last))
	require.GreaterOrEqual(t, elapsed, minTime)
	require.LessOrEqual(t, elapsed, maxTime)
}

func TestSharedPausesSealNoNodeAndDelayOnlyTheLossOfAHostThatHasThem(t *testing.T) {
	newFleet := func(firstPausing uint64) *testFleet {
		f := newLocatedFleet(32, func(id cluster.JournalID) string { return fmt.Sprintf("site%d/rack", int(id-1)/16) })
		f.learnPauses(t, firstPausing, 32)
		return f
	}
	t.Run("a host without pauses", func(t *testing.T) { newFleet(3).requireDetection(t, 2, 0, maxSilence+20*ms) })
	t.Run("a host with pauses", func(t *testing.T) { newFleet(1).requireDetection(t, 2, 500*ms, 600*ms) })
	t.Run("a site of hosts with pauses", func(t *testing.T) { newFleet(1).requireDetection(t, 16, 0, 180*ms) })
	t.Run("a host whose pauses have ended", func(t *testing.T) {
		f := newFleet(1)
		f.observeFor(pauseLifetime, delayUpTo(0, 0))
		f.requireDetection(t, 2, 0, maxSilence+20*ms)
	})
}

func TestUsualPausesExcludeNoHost(t *testing.T) {
	f := newTestFleet(16)
	f.learnPauses(t, 1, 16)
	f.observeFor(1500*ms, pauseHosts(1, 16, 300*ms))
	require.Empty(t, f.listExcluded())
}

func TestPausesOfOneHostAreToleratedOnlyWhileATakeoverCostsMore(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount      int
		bytesPerSecond int64
		expected       journalIDs
	}{
		"a light load": {16, 400 << 10, journalIDs{1, 2}},
		"a heavy load": {16, 6 << 20, nil},
		"many nodes":   {192, 400 << 10, nil},
	} {
		f := newTestFleet(test.nodeCount)
		var sealed journalIDs
		for _, duration := range []time.Duration{110 * ms, 200 * ms, 350 * ms} {
			sealed, _ = f.observeFor(4*time.Second, func(lag *pb.WriterLag, member int, elapsed time.Duration) {
				lag.BytesPerSecond = test.bytesPerSecond
				pauseHosts(1, 2, duration)(lag, member, elapsed)
			})
		}
		require.Equal(t, test.expected, sealed, name)
	}
}

func TestSinglePauseDelaysNoDetection(t *testing.T) {
	f := newTestFleet(16)
	sealed, _ := f.observeFor(2*time.Second, pauseHosts(1, 16, 110*ms))
	require.Empty(t, sealed)
	f.requireDetection(t, 2, 0, maxSilence+20*ms)
}

// drawPauses returns log-normal pauses that take stolenFraction of the time of a host, as the age of its present pause at each 10 ms.
func drawPauses(random *rand.Rand, stolenFraction float64, duration time.Duration) (ages []time.Duration) {
	const median, mean, maxPause, sigma = 40 * ms, 55 * ms, 500 * ms, 0.8
	for len(ages) <= int(duration/(10*ms)) {
		runTime := time.Duration(random.ExpFloat64() * float64(mean) * (1 - stolenFraction) / stolenFraction)
		ages = append(ages, make([]time.Duration, 1+runTime/(10*ms))...)
		pause := min(time.Duration(float64(median)*math.Exp(sigma*random.NormFloat64())), maxPause)
		for age := 10 * ms; age <= pause; age += 10 * ms {
			ages = append(ages, age)
		}
	}
	return ages
}

// Six hosts of 128 lose half of their CPU time, which is too few for a shared pause.
func TestFewHostsThatBeginToPauseInALargeClusterAreRarelySealed(t *testing.T) {
	const seedCount, hostCount, duration = 4, 6, 10 * time.Second
	sealedCount := 0
	for seed := range uint64(seedCount) {
		f, random, isSealed := newTestFleet(256), rand.New(rand.NewPCG(seed, 0)), map[cluster.JournalID]bool{}
		var ages [hostCount][]time.Duration
		for host := range ages {
			ages[host] = drawPauses(random, 0.5, duration)
		}
		for step := range duration / (10 * ms) {
			sealed, _ := f.observeFor(10*ms, func(lag *pb.WriterLag, _ int, _ time.Duration) {
				if host := (lag.Journal - 1) / 2; host < hostCount && ages[host][step] > protocol.MaxEchoGap {
					lag.Overdue = int64(ages[host][step] - protocol.MaxEchoGap)
					lag.Current = lag.Overdue
				}
			})
			for _, id := range sealed {
				isSealed[(id-1)/2] = true
			}
		}
		sealedCount += len(isSealed)
	}
	t.Logf("%d of %d hosts were sealed", sealedCount, seedCount*hostCount)
	require.LessOrEqual(t, sealedCount, seedCount*hostCount/3)
}

func TestRestartedCoordinatorLeavesShortSilencesToTheOthersUntilItKnowsThePauses(t *testing.T) {
	f := newTestFleet(192)
	f.Detector, f.replicaUptime = Detector{}, time.Hour
	f.observeFor(5*time.Second, delayUpTo(0, 0))
	f.requireDetection(t, 2, 300*ms, 400*ms)
	f.observeFor(10*ms, delayUpTo(0, 0))
	f.observeFor(pauseLifetime, delayUpTo(0, 0))
	f.requireDetection(t, 2, 0, maxSilence+20*ms)
}

func TestBacklogOfReceivedRangesSealsNoNodeUnderHeavyLoad(t *testing.T) {
	// observeCommitLag lets the commits of journal 1 wait for 700 ms, from delay after it has received a range.
	observeCommitLag := func(bytesPerSecond int64, delay time.Duration) (sealed journalIDs) {
		f := newTestFleet(16)
		setRate := func(lag *pb.WriterLag, _ int, _ time.Duration) { lag.BytesPerSecond = bytesPerSecond }
		f.observeFor(backlogTime, setRate)
		f.transferRange(15, 1)
		f.observeFor(delay, setRate)
		sealed, _ = f.observeFor(5*time.Second, func(lag *pb.WriterLag, _ int, _ time.Duration) {
			if lag.BytesPerSecond = bytesPerSecond; lag.Journal == 1 {
				lag.Health.CommitLag = int64(700 * ms)
			}
		})
		return sealed
	}
	require.Empty(t, observeCommitLag(8<<20, time.Second))
	require.Equal(t, journalIDs{1}, observeCommitLag(8<<20, backlogTime), "the backlog has drained")
	require.Equal(t, journalIDs{1}, observeCommitLag(400<<10, time.Second), "a light load")
}

func TestRestartedCoordinatorSealsNoLoadedNodeForABacklogThatItHasNotSeenBegin(t *testing.T) {
	f := newTestFleet(16)
	f.Detector, f.replicaUptime = Detector{}, time.Hour
	sealed, _ := f.observeFor(5*time.Second, func(lag *pb.WriterLag, _ int, _ time.Duration) {
		if lag.BytesPerSecond = 8 << 20; lag.Journal == 1 {
			lag.Health.CommitLag = int64(time.Second)
		}
	})
	require.Empty(t, sealed)
}
