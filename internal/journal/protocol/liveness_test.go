package protocol

import (
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// testLiveness watches the writer of journal 1.
type testLiveness struct {
	*Liveness
	t   *testing.T
	now time.Time
}

func newTestLiveness(t *testing.T) *testLiveness {
	now := time.Unix(1, 0)
	return &testLiveness{NewLiveness(now), t, now}
}

// requireAfter reports at each tick for duration, and once more.
func (l *testLiveness) requireAfter(duration time.Duration, expected string) {
	l.t.Helper()
	report := l.Report(l.now, []cluster.JournalID{1})
	for deadline := l.now.Add(duration); l.now.Before(deadline); report = l.Report(l.now, []cluster.JournalID{1}) {
		l.now = l.now.Add(LivenessTickInterval)
	}
	if actual := []string{"unknown", "alive", "failed", "both"}[len(report.Alive)+2*len(report.Failed)]; actual != expected {
		l.t.Fatalf("after %v the writer is %s, expected %s", duration, actual, expected)
	}
}

func TestWriterFailsBySilenceOrByDisconnect(t *testing.T) {
	l := newTestLiveness(t)
	l.requireAfter(connectTimeout-LivenessTickInterval, "unknown")
	l.requireAfter(2*LivenessTickInterval, "failed")
	l.Hear(1)
	l.requireAfter(silenceTimeout-LivenessTickInterval, "alive")
	l.requireAfter(2*LivenessTickInterval, "failed")
	l.Hear(1)
	l.Disconnect(1)
	l.requireAfter(0, "failed")
}

func TestPauseOfTheReplicaOrAClockStepIsNoEvidenceAgainstAWriter(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		l := newTestLiveness(t)
		l.Hear(1)
		l.now = l.now.Add(step)
		l.requireAfter(0, "alive")
	}
	l := newTestLiveness(t)
	l.Hear(1)
	l.now = l.now.Add(time.Hour)
	l.Disconnect(1)
	l.requireAfter(connectTimeout/2, "unknown")
	l.requireAfter(connectTimeout, "failed")
}

func TestVerdictNeedsAMajorityWithAnOpinion(t *testing.T) {
	alive, failed := &pb.WatchWritersResponse{Alive: []uint64{1}}, &pb.WatchWritersResponse{Failed: []uint64{1}}
	for expected, reports := range map[Verdict][]*pb.WatchWritersResponse{
		Alive: {alive, failed, alive}, Failed: {failed, failed, alive}, Isolated: {alive, failed, nil}, Undecided: {failed, {}, nil},
	} {
		if actual := JudgeWriters(reports)[1]; actual != expected {
			t.Errorf("reports=%v give the verdict %d, expected %d", reports, actual, expected)
		}
	}
}

func TestIsolatedWriterIsSealedOnlyAfterAnUninterruptedTimeout(t *testing.T) {
	var detector FailureDetector
	now := time.Unix(1, 0)
	for position, step := range []struct {
		verdict       Verdict
		expectedCount int
	}{{Isolated, 0}, {Alive, 0}, {Isolated, 0}, {Isolated, 0}, {Isolated, 1}, {Undecided, 0}, {Failed, 1}} {
		now = now.Add(isolationTimeout * 3 / 4)
		if failed := detector.FindFailed(now, map[cluster.JournalID]Verdict{1: step.verdict}); len(failed) != step.expectedCount {
			t.Fatalf("step %d returned %v, expected %d journals", position, failed, step.expectedCount)
		}
	}
}
