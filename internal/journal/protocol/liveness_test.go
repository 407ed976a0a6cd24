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
	l.RecordHeartbeat(1)
	l.requireAfter(silenceTimeout-LivenessTickInterval, "alive")
	l.requireAfter(2*LivenessTickInterval, "failed")
	l.RecordHeartbeat(1)
	l.Disconnect(1)
	l.requireAfter(0, "failed")
}

func TestPauseOfTheReplicaOrAClockStepIsNoEvidenceAgainstAWriter(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		l := newTestLiveness(t)
		l.RecordHeartbeat(1)
		l.now = l.now.Add(step)
		l.requireAfter(0, "alive")
	}
	l := newTestLiveness(t)
	l.RecordHeartbeat(1)
	l.now = l.now.Add(time.Hour)
	l.Disconnect(1)
	l.requireAfter(connectTimeout/2, "unknown")
	l.requireAfter(connectTimeout, "failed")
}

func TestStatusNeedsAMajorityWithAnOpinion(t *testing.T) {
	alive, failed := &pb.WatchWritersResponse{Alive: []uint64{1}}, &pb.WatchWritersResponse{Failed: []uint64{1}}
	for expected, reports := range map[WriterStatus][]*pb.WatchWritersResponse{
		Alive: {alive, failed, alive}, Failed: {failed, failed, alive}, Undecided: {alive, failed, nil},
	} {
		if actual := ClassifyWriters(reports)[1]; actual != expected {
			t.Errorf("reports=%v give the status %d, expected %d", reports, actual, expected)
		}
	}
}

func TestWriterThatHalfOfSixDoNotHearHasFailed(t *testing.T) {
	alive, failed := &pb.WatchWritersResponse{Alive: []uint64{1}}, &pb.WatchWritersResponse{Failed: []uint64{1}}
	for expected, reports := range map[WriterStatus][]*pb.WatchWritersResponse{
		Alive:     {alive, alive, alive, alive, failed, failed},
		Failed:    {failed, failed, failed, {}, nil, nil},
		Undecided: {alive, alive, alive, failed, failed, nil},
	} {
		if actual := ClassifyWriters(reports)[1]; actual != expected {
			t.Errorf("reports=%v give the status %d, expected %d", reports, actual, expected)
		}
	}
}

func TestSilenceTimeoutRisesOnlyWhileSeveralWritersAreLate(t *testing.T) {
	now, open := time.Unix(1, 0), []cluster.JournalID{1, 2}
	liveness := NewLiveness(now)
	// run lets duration pass, in which only the given writers send heartbeats.
	run := func(duration time.Duration, heard ...cluster.JournalID) (failed []uint64) {
		for deadline := now.Add(duration); now.Before(deadline); now = now.Add(LivenessTickInterval) {
			for _, id := range heard {
				liveness.RecordHeartbeat(id)
			}
			failed = liveness.Report(now, open).Failed
		}
		return failed
	}
	for _, test := range []struct {
		name        string
		healthy     []cluster.JournalID
		recovery    time.Duration
		failedCount int
	}{
		{"one writer was late", open[:1], time.Second, 2},
		{"both were late", nil, time.Second, 0},
		{"both were late long ago", nil, 2 * delayLifetime, 2},
	} {
		run(2*delayLifetime, open...)
		run(450*time.Millisecond, test.healthy...)
		run(test.recovery, open...)
		if actual := len(run(700 * time.Millisecond)); actual != test.failedCount {
			t.Errorf("%s: %d writers failed after 700 ms, expected %d", test.name, actual, test.failedCount)
		}
	}
}

func TestCloseOfTheLastPresenceConnectionOutweighsBufferedMessages(t *testing.T) {
	l := newTestLiveness(t)
	l.OpenPresence(1)
	l.Report(l.now, nil) // The replica does not know the journal yet.
	l.OpenPresence(1)
	l.RecordHeartbeat(1)
	l.ClosePresence(1)
	l.requireAfter(0, "alive")
	l.ClosePresence(1)
	l.RecordHeartbeat(1)
	l.requireAfter(0, "failed")
	l.OpenPresence(1)
	l.requireAfter(0, "alive")
	l.ClosePresence(1)
	l.requireAfter(silenceTimeout-LivenessTickInterval, "failed")
	l.RecordHeartbeat(1)
	l.requireAfter(LivenessTickInterval, "alive")
}

func TestDisconnectAfterASealIsNoExit(t *testing.T) {
	l := newTestLiveness(t)
	l.RecordHeartbeat(1)
	l.RecordSeal(1)
	l.Disconnect(1)
	l.requireAfter(0, "unknown")
	l.requireAfter(silenceTimeout+LivenessTickInterval, "failed")
}
