package replica

import (
	"errors"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

// After it has refused a record for lack of space, a replica answers heartbeats for fullSessionDuration, so that reads continue and
// the writer learns the usage. If the record is still uncommitted on the next connection, the group cannot do without this replica.
const fullSessionDuration = 500 * time.Millisecond

// ServeAppends serves one connection of a journal's writer.
func (r *Replica) ServeAppends(conn transport.Stream) {
	var first pb.AppendRequest
	if !task.TryReceive(r.ready) || conn.Receive(&first) != nil || first.Open == nil {
		return
	}
	id := cluster.JournalID(first.Open.Journal)
	if err := r.checkRequest("", first.Open.Target); err != nil {
		slog.Warn("refused a writer", "journal", id, "error", err)
		return
	}
	session, err := r.store.OpenSession(first.Open, func(response *pb.AppendResponse) { r.sendResponse(conn, response) })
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
	r.detector.recordRequest(id, 0, &pb.AppendRequest{})
	r.syncs.writerCount.Add(1)
	defer r.syncs.writerCount.Add(-1)
	var refusedAt time.Time
	_ = transport.ReceiveEach(conn, func(request *pb.AppendRequest, _ bool) error {
		if len(request.Padding) > 0 {
			return nil
		}
		var err error
		if refusal == nil || request.Record == nil {
			err = r.handleAppend(conn, session, request)
		}
		switch {
		case err != nil && !series.HasCode(err, series.CodeJournalFull):
			refusal = err
			return refusal
		case err != nil && refusal == nil:
			refusal, refusedAt = err, r.scheduler.Now()
		case refusal != nil && r.scheduler.Since(refusedAt).Abs() >= fullSessionDuration:
			return refusal
		}
		var echo int64
		if r.config.ID.Member < len(request.Echoes) {
			echo = request.Echoes[r.config.ID.Member]
		}
		r.detector.recordRequest(id, time.Duration(echo), request)
		return nil
	})
	return refusal
}

// handleAppend never waits for the disk.
func (r *Replica) handleAppend(conn transport.Stream, session *store.Session, request *pb.AppendRequest) error {
	response, err := r.store.Handle(session, request)
	if response != nil {
		r.sendResponse(conn, response)
	} else if err == nil {
		r.syncs.requestSync()
	}
	return err
}

func (r *Replica) sendResponse(conn transport.Stream, response *pb.AppendResponse) {
	r.detector.addMeasurements(response)
	response.StartToken = r.startToken
	conn.Send(response)
}
