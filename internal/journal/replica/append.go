package replica

import (
	"context"
	"errors"
	"log/slog"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/transport"
)

// serveAppends serves one connection of a journal's writer.
func (r *replica) serveAppends(_ context.Context, conn *transport.Conn) {
	var first pb.AppendRequest
	if conn.Receive(&first) != nil || first.Open == nil {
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
func (r *replica) receiveAppends(conn *transport.Conn, id cluster.JournalID, session *store.Session) error {
	for {
		r.detector.hear(id)
		var request pb.AppendRequest
		if conn.Receive(&request) != nil {
			return nil
		}
		response, err := r.store.Handle(session, &request)
		switch {
		case err != nil:
			return err
		case response != nil:
			conn.Send(response)
		default:
			r.hasQueued.Notify()
		}
	}
}
