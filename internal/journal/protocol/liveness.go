package protocol

import (
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// The timing of failure detection. It affects the length of a stall, and never
// the result of a write.
const (
	// HeartbeatInterval is the longest time between two messages of a writer.
	HeartbeatInterval = 100 * time.Millisecond
	// LivenessTickInterval is how often a replica calls Liveness.Report.
	LivenessTickInterval = 10 * time.Millisecond
	// ReplicaTimeout is the silence after which a writer replaces a connection.
	ReplicaTimeout = 2 * time.Second

	silenceTimeout = 500 * time.Millisecond
	connectTimeout = 2 * time.Second
	// A longer time between two reports is a pause of the replica itself.
	maxTickGap = 4 * LivenessTickInterval
)

// Liveness is a replica's view of which writers are alive. It measures silence
// on a clock that stops while the replica itself is paused.
type Liveness struct {
	// TransferRevision is that of the last change of any range's owner. Every node watches those.
	TransferRevision int64

	writers map[cluster.JournalID]*writerLiveness
	// presenceCounts also has the journals that the replica does not yet know as open.
	presenceCounts map[cluster.JournalID]int
	runTime        time.Duration
	lastReport     time.Time
	// Until this run time, a closed connection is no evidence: writers close
	// their connections to a replica that was paused.
	graceUntil time.Duration
}

type writerLiveness struct {
	lastHeartbeatAt time.Duration // Or when the journal was first seen.
	hasHeartbeat    bool
	isConnected     bool
	// isFenced means that the journal was sealed here while the writer ran.
	isFenced bool
	// Until exitedUntil, a message may be one that the process sent before it ended.
	exitedUntil time.Duration
	lag         lagMeter
}

// NewLiveness returns the view of a replica that starts at now.
func NewLiveness(now time.Time) *Liveness {
	return &Liveness{writers: map[cluster.JournalID]*writerLiveness{}, presenceCounts: map[cluster.JournalID]int{}, lastReport: now}
}

func (l *Liveness) getWriter(id cluster.JournalID) *writerLiveness {
	if l.writers[id] == nil {
		l.writers[id] = &writerLiveness{lastHeartbeatAt: l.runTime}
	}
	return l.writers[id]
}

// RecordHeartbeat records a message of a writer.
func (l *Liveness) RecordHeartbeat(id cluster.JournalID) {
	writer := l.getWriter(id)
	writer.lastHeartbeatAt, writer.hasHeartbeat, writer.isConnected = l.runTime, true, true
}

// GetTime returns the value for AppendResponse.Time, which is never zero.
func (l *Liveness) GetTime(now time.Time) time.Duration {
	return l.runTime + min(max(now.Sub(l.lastReport), 1), maxTickGap)
}

// MeasureRequest records the echo for this replica, or zero, and the size and the health report, or nil, of a request.
func (l *Liveness) MeasureRequest(now time.Time, id cluster.JournalID, echo time.Duration, sizeBytes int, health *pb.NodeHealth) {
	l.getWriter(id).lag.recordRequest(l.GetTime(now), echo, sizeBytes, health)
}

// Disconnect records that the writer's current connection has closed.
func (l *Liveness) Disconnect(id cluster.JournalID) { l.getWriter(id).isConnected = false }

// RecordSeal precedes the seal of a journal. A writer that runs then closes its connections,
// which another coordinator must not record as an exit, with its shorter quarantine.
func (l *Liveness) RecordSeal(id cluster.JournalID) {
	if writer := l.writers[id]; writer != nil && writer.isConnected && l.runTime >= writer.exitedUntil {
		writer.isFenced = true
	}
}

// OpenPresence records that the writer has opened a presence connection.
func (l *Liveness) OpenPresence(id cluster.JournalID) {
	l.presenceCounts[id]++
	l.getWriter(id).exitedUntil = 0
}

// ClosePresence records the end of a presence connection. That of the last one
// counts as an exit of the writer's process, for silenceTimeout.
func (l *Liveness) ClosePresence(id cluster.JournalID) {
	if l.presenceCounts[id]--; l.presenceCounts[id] == 0 {
		delete(l.presenceCounts, id)
		l.getWriter(id).exitedUntil = l.runTime + silenceTimeout
	}
}

// Report classifies the writers of the open journals. A writer that is in
// neither list has not had the time to connect, or has just been sealed.
func (l *Liveness) Report(now time.Time, open []cluster.JournalID) *pb.WatchWritersResponse {
	gap := max(now.Sub(l.lastReport), 0)
	l.lastReport = now
	l.runTime += min(gap, maxTickGap)
	if gap > ReplicaTimeout/2 {
		l.graceUntil = l.runTime + connectTimeout
	}
	report := &pb.WatchWritersResponse{}
	writers := make(map[cluster.JournalID]*writerLiveness, len(open))
	for _, id := range open {
		writer := l.getWriter(id)
		writers[id] = writer
		silence := l.runTime - writer.lastHeartbeatAt
		if lag := writer.lag.report(l.runTime, l.TransferRevision); lag != nil {
			lag.Journal = uint64(id)
			report.Lags = append(report.Lags, lag)
		}
		// A writer closes a slow connection itself. Its presence connection then shows that it still runs.
		isRunning := writer.isConnected || (writer.hasHeartbeat && l.presenceCounts[id] > 0)
		switch {
		case writer.isFenced && silence <= silenceTimeout:
		case isRunning && silence <= silenceTimeout && l.runTime >= writer.exitedUntil:
			report.Alive = append(report.Alive, uint64(id))
		case l.runTime >= l.graceUntil && (writer.hasHeartbeat || silence > connectTimeout):
			report.Failed = append(report.Failed, uint64(id))
		}
	}
	l.writers = writers
	return report
}
