package writer

import (
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
)

// IsSilent reports whether a voter of the journal is disconnected, or has missed several heartbeats. It is false for any other replica.
func (w *Writer) IsSilent(id cluster.ReplicaID) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, voter := range w.config.GetState().ListVoters(w.config.Journal) {
		if voter.ID == id {
			return w.members[index].conn == nil || w.config.Scheduler.Since(w.commits.responseTimes[index]) > protocol.HeartbeatInterval
		}
	}
	return false
}
