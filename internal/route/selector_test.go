package route

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const owner = "a1"

// outcome describes the answer to a probe.
type outcome struct {
	latency    time.Duration
	isAnswered bool
}

var (
	fast    = outcome{time.Millisecond, true}
	slow    = outcome{600 * time.Millisecond, true}
	refused = outcome{time.Millisecond, false}
	silent  = outcome{ProbeTimeout, false}
)

// fixture drives a Selector of three hosts on a manual clock.
type fixture struct {
	*Selector
	now        time.Time
	getOutcome func(forwarder string) outcome
	pending    []*Probe
	// dropsLargePackets makes the direct path silent for padded probes.
	dropsLargePackets bool

	probeCount, changeCount int
	probeBytes              float64
}

func newFixture(seed uint64, direct, forwarded outcome) *fixture {
	f := &fixture{Selector: New(seed), now: time.Unix(1, 0)}
	f.SetNodes([]Node{{"a1", "a"}, {"a2", "a"}, {"b1", "b"}, {"b2", "b"}, {"c1", "c"}, {"c2", "c"}})
	f.setOutcomes(direct, forwarded)
	return f
}

func (f *fixture) setOutcomes(direct, forwarded outcome) {
	f.getOutcome = func(forwarder string) outcome {
		if forwarder == Direct {
			return direct
		}
		return forwarded
	}
}

// advanceClock reports the owner as late at each tick if isLate is set.
func (f *fixture) advanceClock(duration time.Duration, isLate bool) {
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
		f.pending = slices.DeleteFunc(f.pending, f.completeProbe)
		if elapsed%TickInterval == 0 {
			if isLate {
				f.ReportLate(f.now, owner)
			}
			f.Tick(f.now)
		}
		for _, event := range f.TakeEvents() {
			switch event.Kind {
			case StartProbe:
				f.probeCount++
				f.probeBytes += event.Probe.estimateBytes()
				f.pending = append(f.pending, event.Probe)
			case PathChanged:
				f.changeCount++
			case PathConfirmed:
			}
		}
		f.now = f.now.Add(time.Millisecond)
	}
}

func (f *fixture) completeProbe(probe *Probe) (isComplete bool) {
	result := f.getOutcome(probe.Forwarder)
	if f.dropsLargePackets && probe.IsPadded && probe.Forwarder == Direct {
		result = silent
	}
	if f.now.Sub(probe.startedAt) < result.latency {
		return false
	}
	f.HandleProbeResult(f.now, probe, result.isAnswered)
	return true
}

func TestFaultyDirectPathIsReplacedByOneThroughAnotherHost(t *testing.T) {
	for _, direct := range []outcome{silent, refused, slow} {
		for seed := range uint64(6) {
			f := newFixture(seed, direct, fast)
			f.advanceClock(3*TickInterval, true)
			require.Contains(t, []string{"b1", "b2", "c1", "c2"}, f.GetForwarder(owner))
			f.advanceClock(time.Minute, true)
			require.Equal(t, 1, f.changeCount)
		}
	}
}

func TestOwnerThatIsLateOnAllPathsKeepsItsPathAndGetsFewProbes(t *testing.T) {
	for result, maxProbeCount := range map[outcome]int{fast: 40, slow: 150, refused: 200, silent: 100} {
		f := newFixture(0, result, result)
		f.advanceClock(time.Minute, true)
		require.Zero(t, f.changeCount, result)
		require.LessOrEqual(t, f.probeCount, maxProbeCount, result)
		f.advanceClock(2*ProbeTimeout, false)
		require.False(t, f.NeedsTicks())
	}
}

func TestOwnerThatResumesKeepsItsPathInAnyOrderOfAnswers(t *testing.T) {
	f := newFixture(0, silent, silent)
	f.advanceClock(5*TickInterval, true)
	require.Greater(t, len(f.pending), 1)
	slices.Reverse(f.pending)
	f.setOutcomes(fast, fast)
	f.advanceClock(time.Second, false)
	require.Zero(t, f.changeCount)
}

func TestFailedForwarderIsReplaced(t *testing.T) {
	for _, failure := range []outcome{silent, refused} {
		for _, working := range []string{"c2", Direct} {
			f := newFixture(0, silent, fast)
			f.advanceClock(3*TickInterval, true)
			require.Equal(t, "b1", f.GetForwarder(owner))
			f.getOutcome = func(forwarder string) outcome {
				if forwarder == working {
					return fast
				}
				return failure
			}
			f.advanceClock(10*TickInterval, true)
			require.Equal(t, working, f.GetForwarder(owner))
		}
	}
}

func TestForwarderThatLosesItsRangesIsReplaced(t *testing.T) {
	f := newFixture(0, silent, fast)
	f.advanceClock(3*TickInterval, true)
	f.SetNodes([]Node{{"a1", "a"}, {"c1", "c"}})
	f.advanceClock(5*TickInterval, false)
	require.Equal(t, "c1", f.GetForwarder(owner))
}

func TestDirectPathThatFailsRepeatedlyMustWorkForLonger(t *testing.T) {
	f := newFixture(0, fast, fast)
	for _, answerCount := range []time.Duration{3, 6, 12} {
		f.setOutcomes(silent, fast)
		f.advanceClock(3*TickInterval, true)
		f.setOutcomes(fast, fast)
		f.advanceClock((answerCount-1)*recoveryProbeInterval, false)
		require.NotEqual(t, Direct, f.GetForwarder(owner))
		f.advanceClock(3*recoveryProbeInterval, false)
		require.Equal(t, Direct, f.GetForwarder(owner))
	}
}

func TestOneLostProbeDoesNotChangeThePath(t *testing.T) {
	f := newFixture(0, fast, fast)
	f.advanceClock(time.Millisecond, true)
	f.pending = nil
	f.advanceClock(time.Second, false)
	require.Zero(t, f.changeCount)
	require.False(t, f.NeedsTicks())
}

func TestRacesAreLimitedUntilForwardersProveUseful(t *testing.T) {
	f := newFixture(0, silent, fast)
	reportAll := func() {
		for _, node := range f.nodes {
			if f.GetForwarder(node.Address) == Direct {
				f.ReportLate(f.now, node.Address)
			}
		}
	}
	reportAll()
	require.Len(t, f.events, baseRaceLimit)
	f.advanceClock(3*TickInterval, false)
	reportAll()
	f.advanceClock(3*TickInterval, false)
	for _, node := range f.nodes {
		require.NotEqual(t, Direct, f.GetForwarder(node.Address))
	}
}

func TestSecondLostProbeChangesThePathOfTheLateNodesOfItsHost(t *testing.T) {
	f := newFixture(0, fast, fast)
	for range 2 {
		f.advanceClock(time.Millisecond, true)
		f.pending = nil
		f.advanceClock(5*TickInterval, false)
	}
	require.NotEqual(t, Direct, f.GetForwarder(owner))
	f.ReportLate(f.now, "a2")
	require.Equal(t, f.GetForwarder(owner), f.GetForwarder("a2"))
}

func TestFormerOwnerForwardsIfNoOwnerCan(t *testing.T) {
	f := newFixture(0, silent, silent)
	f.SetNodes(f.nodes[:4])
	f.getOutcome = func(forwarder string) outcome {
		if forwarder == "c1" {
			return fast
		}
		return silent
	}
	f.advanceClock(5*TickInterval, true)
	require.Equal(t, "c1", f.GetForwarder(owner))
	f.advanceClock(time.Minute, false)
	require.Equal(t, 1, f.changeCount)
}

func TestProbeBudget(t *testing.T) {
	const duration = time.Minute
	for name, acknowledgedBytesPerSecond := range map[string]int64{"idle": 0, "busy": 16 << 10} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(0, silent, silent)
			for range duration / time.Second {
				f.RecordAcknowledgedBytes(f.now, acknowledgedBytesPerSecond)
				for _, node := range f.nodes {
					f.ReportLate(f.now, node.Address)
				}
				f.advanceClock(time.Second, true)
			}
			expected := duration.Seconds() * float64(minProbeBytesPerSecond+acknowledgedBytesPerSecond/acknowledgedBytesPerProbeByte)
			require.Less(t, f.probeBytes, expected+2*idleBudgetBytes)
			require.Greater(t, f.probeBytes, expected/2)
		})
	}
}

func TestSaturatedPath(t *testing.T) {
	for name, gain := range map[string]float64{"narrow uplink": 1, "faster forwarder": minTrialGain} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(0, fast, fast)
			f.ReportSaturated(f.now, owner, 1000)
			f.advanceClock(2*time.Second, false)
			require.NotEqual(t, Direct, f.GetForwarder(owner))
			f.ReportSaturated(f.now, owner, gain*1000)
			f.ReportSaturated(f.now, owner, gain*1000)
			f.advanceClock(minTrialInterval/2, false)
			require.Equal(t, gain < minTrialGain, f.GetForwarder(owner) == Direct)
			f.advanceClock(minTrialInterval, false)
			require.Equal(t, Direct, f.GetForwarder(owner))
			require.Equal(t, 2, f.changeCount)
		})
	}
}

func TestFailedTrialDoesNotReturnToABrokenPath(t *testing.T) {
	f := newFixture(0, silent, fast)
	f.advanceClock(200*time.Millisecond, true)
	f.advanceClock(time.Second, false)
	forwarder := f.GetForwarder(owner)
	require.NotEqual(t, Direct, forwarder)
	f.ReportSaturated(f.now, owner, 1000)
	f.advanceClock(time.Second, false)
	require.NotEqual(t, forwarder, f.GetForwarder(owner))
	f.ReportSaturated(f.now, owner, 1000)
	require.Equal(t, forwarder, f.GetForwarder(owner))
}

func TestAlternativesAreNotAwaitedOnceTheCurrentPathHasAnswered(t *testing.T) {
	f := newFixture(0, silent, silent)
	f.advanceClock(5*TickInterval, true)
	require.Greater(t, len(f.pending), 1)
	for _, probe := range f.pending {
		require.True(t, f.IsAwaited(probe))
	}
	f.HandleProbeResult(f.now, f.pending[0], true)
	require.False(t, slices.ContainsFunc(f.pending, f.IsAwaited))
}
