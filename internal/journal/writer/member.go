package writer

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/transport"
)

const (
	reconnectDelay = 50 * time.Millisecond
	// A replica that is this far behind is disconnected, and catches up by repair.
	maxBacklogBytes          = 4 * protocol.MaxWindowBytes
	maxInlineCompletionBytes = 16 << 10
)

var errSealed = errors.New("the journal is sealed")

// member is the connection to one replica.
type member struct {
	conn        *transport.Conn // Nil while disconnected.
	diskID      uint64          // The disk to which conn leads.
	silentTicks int
}

func (w *Writer) broadcast(request *pb.AppendRequest) {
	frame := transport.EncodeFrame(request)
	for _, m := range w.members {
		if m.conn == nil {
			continue
		}
		if m.conn.SendFrame(frame); m.conn.BacklogBytes() > maxBacklogBytes {
			m.conn.Close()
		}
	}
}

func (w *Writer) runMember(index int) {
	for ok := true; ok; ok = clock.Sleep(w.ctx, reconnectDelay) {
		w.runSession(index)
	}
}

// runSession processes the responses of one connection. Sessions of a member
// never overlap, so a response of an earlier one cannot count.
func (w *Writer) runSession(index int) {
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	journal, state := w.config.Journal, w.config.GetState()
	replica := state.ListMembers(journal.Group)[index]
	conn, err := w.config.Dialer.DialFramed(ctx, replica.Address, transport.AppendPath)
	if err != nil {
		return
	}
	w.mutex.Lock()
	w.members[index] = member{conn: conn, diskID: replica.DiskID}
	for _, request := range w.appender.Connect(&pb.AppendRequest_Open{
		Journal: uint64(journal.ID), Revision: journal.CreateRevision, Group: journal.Group, Member: uint32(index),
		Target: protocol.MakeTarget(state, replica.ID),
	}) {
		conn.Send(request)
	}
	w.mutex.Unlock()

	err = transport.ReceiveEach(conn, func(response *pb.AppendResponse, _ bool) error {
		if response.Sealed {
			return errSealed
		}
		w.receive(index, response)
		return nil
	})
	if errors.Is(err, errSealed) {
		w.config.OnSealed()
	}
	if ctx.Err() == nil {
		slog.Warn("lost the connection to a replica", "replica", replica.ID, "error", err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.members[index].conn = nil
	w.appender.Reset(index)
}

func (w *Writer) receive(index int, response *pb.AppendResponse) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.members[index].silentTicks = 0
	isSmall := w.appender.UncommittedBytes() <= maxInlineCompletionBytes
	w.completions = w.appender.Receive(index, response, w.completions)
	w.progressed.Notify()
	w.runCompletions(isSmall)
}

// closeObsoleteConnections ends the sessions of silent and of superseded disks. It
// runs at each tick, and requires the mutex.
func (w *Writer) closeObsoleteConnections() {
	for index, registered := range w.config.GetState().ListMembers(w.config.Journal.Group) {
		m := &w.members[index]
		m.silentTicks++ // Counting ticks discounts a pause of this process.
		isSilent := time.Duration(m.silentTicks)*protocol.HeartbeatInterval > protocol.ReplicaTimeout
		if m.conn != nil && (isSilent || m.diskID != registered.DiskID) {
			m.conn.Close()
		}
	}
}
