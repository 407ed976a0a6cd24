package writer

import (
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
)

// IsSilent reports whether a voter of the journal is disconnected, has missed several heartbeats, or took as long for its last record. It is false for any other replica.
func (w *Writer) IsSilent(id cluster.ReplicaID) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, voter := range w.config.GetState().ListVoters(w.config.Journal) {
		if voter.ID == id {
			m := &w.members[index]
			return m.conn == nil || max(w.config.Scheduler.Since(w.commits.responseTimes[index]), m.path.lastDelay) > protocol.HeartbeatInterval
		}
	}
	return false
}
