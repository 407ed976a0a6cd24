package replica

import (
	"errors"
	"log/slog"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/task"
	"github.com/phasordb/phasordb/internal/transport"
)

// ServeAppends serves one connection of a journal's writer.
func (r *Replica) ServeAppends(conn transport.Stream) {
	var first pb.AppendRequest
	if !task.TryReceive(r.ready) || conn.Receive(&first) != nil || first.Open == nil {
		return
	}
	id := cluster.JournalID(first.Open.Journal)
	session, err := r.store.OpenSession(first.Open, func(response *pb.AppendResponse) { conn.Send(response) })
	if err == nil {
		err = r.receiveAppends(conn, id, session)
		if r.store.IsCurrent(session) {
			r.detector.disconnect(id)
		}
	}
	if errors.Is(err, store.ErrSealed) {
		// Best effort: the writer also learns of the seal from the config store.
		conn.Send(&pb.AppendResponse{Sealed: true})
	} else if err != nil {
		slog.Warn("refused a writer", "journal", id, "error", err)
	}
}

// receiveAppends returns nil when the connection ends.
func (r *Replica) receiveAppends(conn transport.Stream, id cluster.JournalID, session *store.Session) (refusal error) {
	r.detector.recordHeartbeat(id)
	_ = transport.ReceiveEach(conn, func(request *pb.AppendRequest, _ bool) error {
		var response *pb.AppendResponse
		response, refusal = r.store.Handle(session, request) // It never waits for the disk.
		switch {
		case refusal != nil:
			return refusal
		case response != nil:
			conn.Send(response)
		default:
			r.hasQueued.Notify()
		}
		r.detector.recordHeartbeat(id)
		return nil
	})
	return refusal
}
