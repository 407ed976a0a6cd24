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
