package placement

import (
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

const observationInterval = 500 * time.Millisecond

// testMonitor observes three nodes with one range each.
type testMonitor struct {
	HealthMonitor
	state    *cluster.State
	statuses map[cluster.JournalID]*pb.NodeStatus
	now      time.Time
}

func newTestMonitor() *testMonitor {
	m := &testMonitor{state: makeState(3, 1), statuses: map[cluster.JournalID]*pb.NodeStatus{1: {}, 2: {}, 3: {}}, now: time.Unix(1, 0)}
	m.observeFor(observationInterval)
	return m
}

// observeFor returns at the first diagnosis that calls for an action.
func (m *testMonitor) observeFor(duration time.Duration) (diagnosis Diagnosis, elapsed time.Duration) {
	for ; elapsed < duration; elapsed += observationInterval {
		m.now = m.now.Add(observationInterval)
		if diagnosis = m.Observe(m.now, m.state, m.statuses); len(diagnosis.Failed)+len(diagnosis.SlowReplays) > 0 {
			break
		}
	}
	return diagnosis, elapsed
}

func (m *testMonitor) startReplay(rangeIndexes ...int) {
	for _, index := range rangeIndexes {
		m.state.Ranges[index] = m.state.Ranges[index].Transfer(m.state.Ranges[index].Owner, 9)
		m.state.Ranges[index].Revision, m.statuses[m.state.Ranges[index].Owner].Revision = 1, 1
	}
}

func TestOutlierIsSealedAfterItsTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		breakNode func(*testMonitor)
		timeout   time.Duration
	}{
		"unreachable":  {func(m *testMonitor) { delete(m.statuses, 1) }, unresponsiveTimeout},
		"cannot flush": {func(m *testMonitor) { m.statuses[1].FlushFailingMs, m.statuses[2].FlushCount = 1, 1 }, flushFailureTimeout},
	} {
		m := newTestMonitor()
		test.breakNode(m)
		if diagnosis, elapsed := m.observeFor(time.Minute); len(diagnosis.Failed) != 1 || diagnosis.Failed[1] == "" || elapsed != test.timeout+observationInterval {
			t.Errorf("%s: diagnosis=%+v after %v, expected journal 1 to fail after %v", name, diagnosis, elapsed, test.timeout)
		}
	}
}

func TestCommonFailureIsBlamedOnNoNode(t *testing.T) {
	for name, breakCluster := range map[string]func(*testMonitor){
		"the observer is cut off": func(m *testMonitor) { m.statuses = map[cluster.JournalID]*pb.NodeStatus{1: {}} },
		"a new observer finds old flushes": func(m *testMonitor) {
			m.HealthMonitor = HealthMonitor{}
			m.statuses[1].FlushFailingMs, m.statuses[2].FlushCount = 1, 1
		},
		"the node that flushed last fails too": func(m *testMonitor) {
			m.statuses[1].FlushFailingMs, m.statuses[2].FlushCount = 1, 1
			m.observeFor(time.Second)
			m.statuses[2].FlushFailingMs = 1
		},
		"the object store is down": func(m *testMonitor) {
			m.startReplay(0, 1)
			m.statuses[1].FlushFailingMs, m.statuses[2].FlushFailingMs = 1, 1
		},
	} {
		m := newTestMonitor()
		breakCluster(m)
		if diagnosis, elapsed := m.observeFor(time.Minute); elapsed < time.Minute {
			t.Errorf("%s: diagnosis=%+v after %v, expected no action", name, diagnosis, elapsed)
		}
	}
}

func TestReplayThatIsSlowerThanAPeersIsMoved(t *testing.T) {
	m := newTestMonitor()
	m.startReplay(0, 1)
	m.observeFor(time.Second)
	m.state.Ranges[1] = m.state.Ranges[1].Advance(nil, 9)
	if diagnosis, elapsed := m.observeFor(time.Minute); len(diagnosis.SlowReplays[1]) != 1 || !diagnosis.Unhealthy[1] || elapsed > minSlowReplay {
		t.Fatalf("diagnosis=%+v after %v, expected a slow replay of journal 1 within %v", diagnosis, elapsed, minSlowReplay)
	}
}

func TestReplayIsNotSlowWhileMostPeersAreReplaying(t *testing.T) {
	m := newTestMonitor()
	m.startReplay(0, 1, 2)
	m.observeFor(time.Second)
	m.state.Ranges[2] = m.state.Ranges[2].Advance(nil, 9)
	if diagnosis, elapsed := m.observeFor(3 * minSlowReplay); len(diagnosis.SlowReplays) > 0 {
		t.Fatalf("diagnosis=%+v after %v, expected no slow replay", diagnosis, elapsed)
	}
}

func TestStalledReplayIsMovedWithBackoff(t *testing.T) {
	for sliceCount := range 3 {
		m := newTestMonitor()
		for range sliceCount + 1 {
			m.startReplay(0)
		}
		expected := stalledReplayTimeout*time.Duration(sliceCount+1) + observationInterval
		if diagnosis, elapsed := m.observeFor(time.Hour); len(diagnosis.SlowReplays[1]) != 1 || elapsed != expected {
			t.Errorf("diagnosis=%+v after %v, expected a slow replay after %v", diagnosis, elapsed, expected)
		}
	}
}

func TestReplaysThatStallOnManyHostsMoveLater(t *testing.T) {
	for hostCount, timeout := range map[int]time.Duration{maxFailingHosts: stalledReplayTimeout, maxFailingHosts + 1: commonCauseFactor * stalledReplayTimeout} {
		m := newTestMonitor()
		m.state = makeState(10, 1)
		for id := range m.state.Journals {
			m.statuses[id] = &pb.NodeStatus{}
		}
		for index := range hostCount {
			m.startReplay(index)
		}
		if diagnosis, elapsed := m.observeFor(time.Hour); len(diagnosis.SlowReplays) != hostCount || elapsed != timeout+observationInterval {
			t.Errorf("%d of %d replays move after %v, expected all after %v", len(diagnosis.SlowReplays), hostCount, elapsed, timeout)
		}
	}
}

func TestStalledReplayMovesOnlyOnceMostRangesAreReplayed(t *testing.T) {
	m := newTestMonitor()
	m.state = makeState(10, 1)
	for id := range m.state.Journals {
		m.statuses[id] = &pb.NodeStatus{}
	}
	m.startReplay(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	for step := range int64(6) {
		for _, r := range m.state.Ranges[1:] {
			r.FlushRevision = 2 + step
		}
		if diagnosis, elapsed := m.observeFor(5 * time.Second); len(diagnosis.SlowReplays) > 0 {
			t.Fatalf("diagnosis=%+v in step %d after %v, expected no slow replay", diagnosis, step, elapsed)
		}
	}
	for index := 1; index < len(m.state.Ranges); index++ {
		m.state.Ranges[index] = m.state.Ranges[index].Advance(nil, 9)
	}
	if diagnosis, _ := m.observeFor(time.Minute); len(diagnosis.SlowReplays[m.state.Ranges[0].Owner]) != 1 {
		t.Fatalf("diagnosis=%+v, expected a slow replay of range 0", diagnosis)
	}
}

func TestReplayIsNotMovedAtTheEndOfAnOutage(t *testing.T) {
	m := newTestMonitor()
	m.startReplay(0)
	for _, failingMs := range []int64{1, 0} {
		for _, status := range m.statuses {
			status.FlushFailingMs = failingMs
		}
		duration := stalledReplayTimeout/2 + time.Duration(failingMs)*time.Minute
		if diagnosis, elapsed := m.observeFor(duration); len(diagnosis.SlowReplays) > 0 {
			t.Fatalf("diagnosis=%+v after %v with FlushFailingMs=%d, expected no slow replay", diagnosis, elapsed, failingMs)
		}
	}
}

func TestPendingRangesLeaveANodeThatCannotFlushBeforeItIsSealed(t *testing.T) {
	m := newTestMonitor()
	m.startReplay(0)
	m.statuses[1].FlushFailingMs, m.statuses[2].FlushFailingMs, m.statuses[3].FlushCount = 1, 1, 1
	diagnosis, elapsed := m.observeFor(time.Minute)
	if len(diagnosis.SlowReplays[1]) != 1 || !diagnosis.Unhealthy[2] || diagnosis.Unhealthy[3] || elapsed != replayFailureTimeout {
		t.Fatalf("diagnosis=%+v after %v, expected the range of journal 1 to move after %v, with only journal 3 healthy", diagnosis, elapsed, replayFailureTimeout)
	}
}

func TestReplayStepThatMakesProgressIsMovedOnlyAfterItStallsOrCommits(t *testing.T) {
	for name, endStep := range map[string]func(*testMonitor){
		"stall": func(m *testMonitor) { m.statuses[1].AdvancingRanges = nil },
		"commit": func(m *testMonitor) {
			m.state.Ranges[0] = m.state.Ranges[0].Advance(nil, 5)
			m.state.Ranges[0].Revision, m.statuses[1].Revision = 2, 2
		},
	} {
		m := newTestMonitor()
		m.startReplay(0, 1)
		m.statuses[1].AdvancingRanges = []uint32{0}
		m.observeFor(time.Second)
		m.state.Ranges[1] = m.state.Ranges[1].Advance(nil, 9)
		if diagnosis, elapsed := m.observeFor(time.Hour); elapsed < time.Hour || diagnosis.Unhealthy[1] {
			t.Fatalf("%s: diagnosis=%+v after %v, expected no action during the step", name, diagnosis, elapsed)
		}
		endStep(m)
		if diagnosis, elapsed := m.observeFor(time.Minute); len(diagnosis.SlowReplays[1]) != 1 || elapsed > 0 {
			t.Errorf("%s: diagnosis=%+v after %v, expected an immediate move", name, diagnosis, elapsed)
		}
	}
}

func TestRangesThatWaitForASlowStepAreMoved(t *testing.T) {
	m := newTestMonitor()
	m.state.Ranges[1].Owner = 1
	m.startReplay(0, 1)
	m.statuses[1].AdvancingRanges = []uint32{0}
	diagnosis, _ := m.observeFor(time.Minute)
	if actual := diagnosis.SlowReplays[1]; len(actual) != 1 || actual[0].Index != 1 {
		t.Fatalf("moved ranges are %v, expected only range 1", actual)
	}
}

func TestPeerIsProbedWhenAFlushFailsAfterItsReplayWasMoved(t *testing.T) {
	m := newTestMonitor()
	original := m.state.Ranges[0]
	m.startReplay(0)
	if diagnosis, _ := m.observeFor(time.Minute); len(diagnosis.SlowReplays) != 1 {
		t.Fatalf("diagnosis=%+v, expected a slow replay", diagnosis)
	}
	m.state.Ranges[0] = original
	m.statuses[1].FlushFailingMs, m.statuses[2].UnflushedJournalBytes = 1, 1
	if diagnosis, _ := m.observeFor(observationInterval); diagnosis.ProbeNode != 2 {
		t.Errorf("diagnosis=%+v, expected a probe of journal 2", diagnosis)
	}
}

func TestOverloadedObjectStoreIsBlamedOnNoNode(t *testing.T) {
	for failingCount, expectedCount := range map[int]int{maxFailingHosts: maxFailingHosts, maxFailingHosts + 1: 0} {
		m := newTestMonitor()
		m.state = makeState(10, 1)
		m.statuses[10] = &pb.NodeStatus{}
		m.observeFor(observationInterval)
		for id := range m.state.Journals {
			m.statuses[id] = &pb.NodeStatus{FlushCount: 1}
			if int(id) <= failingCount {
				m.statuses[id] = &pb.NodeStatus{FlushFailingMs: 1}
			}
		}
		if diagnosis, _ := m.observeFor(time.Minute); len(diagnosis.Failed) != expectedCount {
			t.Errorf("%d of %d failing nodes are sealed, expected %d", len(diagnosis.Failed), failingCount, expectedCount)
		}
	}
}

func TestOnlyAFlushOfAPendingRangeIsProgressOfAReplay(t *testing.T) {
	for flushedIndex, expectedCount := range []int{0, 1} {
		m := newTestMonitor()
		m.state.Ranges[1].Owner = 1
		m.startReplay(0)
		var moved []*cluster.Range
		for revision := range int64(4) {
			m.state.Ranges[flushedIndex] = m.state.Ranges[flushedIndex].Advance(nil, uint64(revision))
			m.state.Ranges[flushedIndex].FlushRevision = 2 + revision
			diagnosis, _ := m.observeFor(stalledReplayTimeout / 3)
			moved = append(moved, diagnosis.SlowReplays[1]...)
		}
		if len(moved) != expectedCount {
			t.Errorf("%d ranges move with flushes of range %d, expected %d", len(moved), flushedIndex, expectedCount)
		}
	}
}
