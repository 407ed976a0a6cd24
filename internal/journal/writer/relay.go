package writer

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/experiment"
)

// proximityLifetime is the time for which one short round trip shows that a member is near.
const proximityLifetime = 2 * time.Second

// relayState is the writer's half of relaying. The functions of this file require the Writer's mutex.
type relayState struct {
	selector protocol.RelaySelector
	// unconfirmed has the relayed records that a member may still need directly.
	unconfirmed                   []*record.Draft
	lastSequence, checkedSequence uint64
	checkedAt                     time.Time
}

// proximityMeter times the heartbeats of one connection, each of which has one response.
type proximityMeter struct {
	unansweredCount int
	sentAt          time.Time
	nearUntil       time.Time
}

func (m *proximityMeter) recordRequest(now time.Time) {
	m.unansweredCount++
	m.sentAt = now
}

func (m *proximityMeter) recordResponse(now time.Time) {
	m.unansweredCount--
	if m.unansweredCount == 0 && now.Sub(m.sentAt) <= protocol.MaxRelayRoundTrip {
		m.nearUntil = now.Add(proximityLifetime)
	}
}

// getRelay spreads the writers of a group over its members, because journal IDs are random.
func (w *Writer) getRelay() *member {
	return &w.members[uint64(w.config.Journal.ID)%uint64(len(w.members))]
}

// tryRelay queues draft for the relay. If it returns false, the caller must send it to every member.
func (w *Writer) tryRelay(draft *record.Draft) bool {
	w.relay.lastSequence = draft.Sequence
	if !w.relay.selector.IsRelaying() || draft.BodyBytes > protocol.MaxRelayedBytes {
		w.resendUnconfirmed()
		return false
	}
	sessions := make([]uint64, len(w.members))
	for index := range w.members {
		sessions[index] = w.members[index].sessionID
	}
	w.relay.unconfirmed = append(w.relay.unconfirmed, draft)
	w.outbox.add(outgoingRecord{draft: draft, conn: w.getRelay().conn, relaySessions: sessions})
	return true
}

// resendUnconfirmed queues each relayed record for the members that have not acknowledged it.
// Their connections then have no gap before the next record.
func (w *Writer) resendUnconfirmed() {
	for _, draft := range w.relay.unconfirmed {
		for index := range w.members {
			m := &w.members[index]
			if m.conn != nil && draft.Sequence > w.appender.GetDurable(index) {
				w.outbox.add(outgoingRecord{draft: draft, conn: m.conn})
			}
		}
	}
	w.relay.unconfirmed = nil
}

// stopRelaying follows the loss of a connection.
func (w *Writer) stopRelaying() {
	w.relay.selector.Reset()
	w.resendUnconfirmed()
}

// checkRelay runs whenever echoes are sent, and so at least once in each protocol.EchoInterval.
func (w *Writer) checkRelay(now time.Time) {
	relay := &w.relay
	if now.Sub(relay.checkedAt) < protocol.RelayCheckInterval || experiment.NoRelay {
		return
	}
	observed := protocol.RelayObservation{
		WriterCount:    w.getRelay().usage.GetWriterCount(),
		RecordCount:    relay.lastSequence - relay.checkedSequence,
		IsAvailable:    now.Before(w.getRelay().proximity.nearUntil) || w.config.PrefersRelay,
		IsCommitted:    w.appender.Commit() >= relay.checkedSequence,
		IsDurableOnAll: true,
	}
	for index := range w.members {
		observed.IsAvailable = observed.IsAvailable && w.members[index].sessionID != 0
		observed.IsDurableOnAll = observed.IsDurableOnAll && w.appender.GetDurable(index) >= relay.checkedSequence
	}
	relay.selector.RecordCheck(observed)
	if relay.selector.IsRelaying() {
		isConfirmed := func(draft *record.Draft) bool { return draft.Sequence <= relay.checkedSequence }
		relay.unconfirmed = slices.DeleteFunc(relay.unconfirmed, isConfirmed)
	} else {
		w.resendUnconfirmed()
	}
	relay.checkedAt, relay.checkedSequence = now, relay.lastSequence
}

// receiveRelayed counts the relayed acknowledgements that belong to current connections.
func (w *Writer) receiveRelayed(acknowledgements []*pb.RelayedAcknowledgement) {
	for _, relayed := range acknowledgements {
		for index := range w.members {
			if relayed.Session != 0 && relayed.Session == w.members[index].sessionID {
				w.dueCompletions = w.appender.Receive(index, &pb.AppendResponse{Durable: relayed.Durable}, w.dueCompletions)
			}
		}
	}
}
