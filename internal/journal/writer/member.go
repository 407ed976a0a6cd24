package writer

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const (
	reconnectDelay = 50 * time.Millisecond
	// A replica that is this far behind is disconnected, and catches up by repair.
	maxBacklogBytes = 4 * protocol.MaxWindowBytes
	// Up to one full record, the event loop completes writes itself, which costs less than waking a thread.
	maxInlineCompletionBytes = 256 << 10
)

// dialBackoff spaces the starts of failed connection attempts. A starting replica refuses each only after its TLS
// handshake, and those of 64 writers at reconnectDelay would take the processors that its start needs.
var dialBackoff = retry.Backoff{Initial: reconnectDelay, Max: 500 * time.Millisecond}

var errSealed = errors.New("the journal is sealed")

// member is the connection to one replica.
type member struct {
	conn        transport.Stream // Nil while disconnected.
	diskID      uint64           // The disk to which conn leads.
	silentTicks int
	typicalRate int64
	path        pathMeter
	usage       *pb.JournalUsage // The last report on conn.
	// startToken is the highest one of any connection, so that no earlier process of the member gets a session.
	startToken uint64
	// unrecorded is the replica to which conn leads, until Config.IsRecorded accepts it. withheldDurable is what that has acknowledged.
	unrecorded      *cluster.Replica
	withheldDurable uint64
}

// outgoingRecord is a record for one connection.
type outgoingRecord struct {
	draft *record.Draft
	conn  transport.Stream
	measurements
}

// queueRecord requires the mutex.
func (w *Writer) queueRecord(draft *record.Draft) {
	now := w.config.Scheduler.Now()
	w.commits.uncommitted = append(w.commits.uncommitted, timedRecord{draft.Sequence, now})
	var taken measurements
	if w.echoer.IsDue(now) {
		taken = w.takeMeasurements(now)
	}
	for index := range w.members {
		if m := &w.members[index]; m.conn != nil {
			m.path.recordSend(now, draft.Sequence)
			w.outbox.add(outgoingRecord{draft, m.conn, taken})
		}
	}
}

func sendRecords(records []outgoingRecord) {
	body := bodyBuffers.Get().(*[]byte)
	defer bodyBuffers.Put(body)
	var frame []byte
	for index, next := range records {
		if index == 0 || next.draft != records[index-1].draft {
			encoded := next.draft.EncodeInto(*body)
			*body = encoded.Body
			frame = transport.EncodeFrame(&pb.AppendRequest{Record: encoded, Echoes: next.echoes, Health: next.health})
		}
		next.conn.SendFrame(frame)
		if next.conn.BacklogBytes() > maxBacklogBytes {
			next.conn.Close()
		}
	}
}

// sendHeartbeat requires the mutex.
func (w *Writer) sendHeartbeat(request *pb.AppendRequest) {
	taken := w.takeMeasurements(w.config.Scheduler.Now())
	request.Echoes, request.Health = taken.echoes, taken.health
	frame := transport.EncodeFrame(request)
	for _, m := range w.members {
		if m.conn != nil {
			m.conn.SendFrame(frame)
		}
	}
}

func (w *Writer) runMember(index int) {
	scheduler := w.config.Scheduler
	for failureCount := 1; w.ctx.Err() == nil; failureCount++ {
		startedAt := scheduler.Now()
		wasConnected := w.runSession(index)
		if wasConnected {
			failureCount = 0
		}
		interval := dialBackoff.DrawDelay(scheduler.Random(), failureCount)
		scheduler.Sleep(w.ctx, max(reconnectDelay, interval-scheduler.Since(startedAt).Abs()))
	}
}

// runSession processes the responses of one connection. Sessions of a member
// never overlap, so a response of an earlier one cannot count.
func (w *Writer) runSession(index int) (wasConnected bool) {
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	journal, state := w.config.Journal, w.config.GetState()
	replica := state.ListVoters(journal)[index]
	conn, err := w.config.Network.DialAppends(ctx, replica.Address)
	if err != nil {
		return false
	}
	w.mutex.Lock()
	target := protocol.MakeTarget(state, replica.ID)
	target.StartToken = max(target.StartToken, w.members[index].startToken)
	w.members[index] = member{conn: conn, diskID: replica.DiskID, startToken: target.StartToken, unrecorded: replica}
	requests, uncommitted := w.appender.Connect(index, &pb.AppendRequest_Open{
		Journal: uint64(journal.ID), Revision: journal.CreateRevision, Group: journal.Group, Member: uint32(replica.ID.Member),
		Target: target,
	})
	for _, request := range requests {
		conn.Send(request)
	}
	for _, draft := range uncommitted {
		w.outbox.add(outgoingRecord{draft: draft, conn: conn})
	}
	w.mutex.Unlock()
	w.SendAppended()

	err = transport.ReceiveEach(conn, func(response *pb.AppendResponse, _ bool) error {
		if response.Sealed {
			return errSealed
		}
		w.receive(index, replica.ID.Member, response)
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
	w.echoer.RecordTime(w.config.Scheduler.Now(), replica.ID.Member, 0)
	return true
}

func (w *Writer) receive(index, groupIndex int, response *pb.AppendResponse) {
	w.mutex.Lock()
	w.members[index].silentTicks = 0
	w.members[index].startToken = max(w.members[index].startToken, response.StartToken)
	w.withholdUntilRecorded(&w.members[index], response)
	w.recordUsage(&w.members[index], response.Usage)
	w.members[index].typicalRate = response.TypicalBytesPerSecond
	now := w.config.Scheduler.Now()
	w.commits.responseTimes[index] = now
	w.echoer.RecordTime(now, groupIndex, response.Time)
	w.members[index].path.recordResponse(now, response.Durable)
	previousCommit := w.appender.Commit()
	isSmall := w.appender.UncommittedBytes() <= maxInlineCompletionBytes
	w.dueCompletions = w.appender.Receive(index, response, w.dueCompletions[:0])
	if w.appender.Commit() > previousCommit {
		w.pathDelay.Store(int64(w.members[index].path.minDelay))
	}
	w.commits.recordCommit(now, w.appender.Commit())
	w.completions.add(w.dueCompletions...)
	clear(w.dueCompletions)
	w.progressed.Notify()
	w.mutex.Unlock()
	w.outbox.run(isSmall)
	w.completions.run(isSmall)
}

// withholdUntilRecorded moves the acknowledgements of m to its first response after Config.IsRecorded accepts it. It requires the mutex.
func (w *Writer) withholdUntilRecorded(m *member, response *pb.AppendResponse) {
	if m.unrecorded == nil || w.config.IsRecorded == nil {
		return
	}
	m.withheldDurable, response.Durable = max(m.withheldDurable, response.Durable), 0
	if w.config.IsRecorded(m.unrecorded) {
		m.unrecorded, response.Durable = nil, m.withheldDurable
	}
}

// recordUsage wakes the writes that wait for space, unless m has gained none. It requires the mutex.
func (w *Writer) recordUsage(m *member, usage *pb.JournalUsage) {
	if usage.GetUsedBytes() < m.usage.GetUsedBytes() || usage.GetQuotaBytes() > m.usage.GetQuotaBytes() ||
		usage.GetFreeMemoryBytes() > m.usage.GetFreeMemoryBytes() {
		w.spaceFreed.Notify()
	}
	m.usage = usage
}

// closeObsoleteConnections ends the sessions of silent and of superseded disks. It
// runs at each tick, and requires the mutex.
func (w *Writer) closeObsoleteConnections() {
	for index, registered := range w.config.GetState().ListVoters(w.config.Journal) {
		m := &w.members[index]
		m.silentTicks++ // Counting ticks discounts a pause of this process.
		isSilent := time.Duration(m.silentTicks)*protocol.HeartbeatInterval > protocol.ReplicaTimeout
		if m.conn != nil && (isSilent || m.diskID != registered.DiskID) {
			m.conn.Close()
		}
	}
}

// bodyBuffers holds the bodies of records until they are copied into frames.
var bodyBuffers = sync.Pool{New: func() any { return new([]byte) }}
