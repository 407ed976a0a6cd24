package replica

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

// maxEarlyRecords bounds the relayed records of a session that wait for an earlier one.
const maxEarlyRecords = 16

// appendSession is one connection of a journal's writer. Its records arrive on that
// connection or from the writer's relay, and are acknowledged on the same path.
type appendSession struct {
	replica *Replica
	conn    transport.Stream
	journal cluster.JournalID
	id      uint64 // Random, and never zero.
	stored  *store.Session

	mutex        sync.Mutex
	nextSequence uint64
	// earlyRecords are relayed records that have overtaken one on the connection.
	earlyRecords []*pb.Record
	// directSequence is the last record that the writer sent directly, and respondedSequence the last acknowledged one.
	directSequence, respondedSequence uint64
	relayMember                       int
	// acknowledgements is indexed by member, and used if this replica is the relay.
	acknowledgements []*pb.RelayedAcknowledgement
	// majoritySequence is the last record that the relay has reported as durable on a majority.
	majoritySequence uint64
}

// ServeAppends serves one connection of a journal's writer, or of a member that relays.
func (r *Replica) ServeAppends(conn transport.Stream) {
	var first pb.AppendRequest
	if !task.TryReceive(r.ready) || conn.Receive(&first) != nil {
		return
	}
	if first.Batch != nil {
		r.relay.serveLink(conn)
	}
	if first.Open == nil {
		return
	}
	err := r.serveWriter(conn, first.Open)
	if errors.Is(err, store.ErrSealed) {
		// Best effort: the writer also learns of the seal from the config store.
		conn.Send(&pb.AppendResponse{Sealed: true})
	} else if err != nil {
		slog.Warn("refused a writer", "journal", cluster.JournalID(first.Open.Journal), "error", err)
	}
}

// serveWriter returns nil when the connection ends.
func (r *Replica) serveWriter(conn transport.Stream, open *pb.AppendRequest_Open) (refusal error) {
	s := &appendSession{
		replica: r, conn: conn, journal: cluster.JournalID(open.Journal), id: r.scheduler.Random().Uint64() | 1,
		nextSequence: open.Commit + 1, acknowledgements: make([]*pb.RelayedAcknowledgement, r.config.GroupSize),
	}
	if s.stored, refusal = r.store.OpenSession(open, s.acknowledge); refusal != nil {
		return refusal
	}
	r.relay.sessions.Store(s.journal, s)
	defer r.relay.sessions.CompareAndDelete(s.journal, s)
	r.detector.recordRequest(s.journal, 0, 0)
	_ = transport.ReceiveEach(conn, func(request *pb.AppendRequest, _ bool) error {
		if refusal = s.handleRequest(request); refusal != nil {
			return refusal
		}
		var echo int64
		if r.config.ID.Member < len(request.Echoes) {
			echo = request.Echoes[r.config.ID.Member]
		}
		r.detector.recordRequest(s.journal, time.Duration(echo), len(request.Record.GetBody()))
		return nil
	})
	if r.store.IsCurrent(s.stored) {
		r.detector.disconnect(s.journal)
	}
	return refusal
}

// handleRequest never waits for the disk.
func (s *appendSession) handleRequest(request *pb.AppendRequest) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.Record == nil {
		response, err := s.replica.store.Handle(s.stored, request)
		if err == nil {
			response.Session = s.id
			s.sendResponse(response)
		}
		return err
	}
	if len(request.RelaySessions) == len(s.acknowledgements) {
		s.relayMember = s.replica.config.ID.Member
		s.replica.relay.forwardRecord(s.journal, request.Record, request.RelaySessions)
	} else {
		s.directSequence = request.Record.Sequence
		s.replica.directRecordCount.Add(1)
	}
	err := s.storeRecord(request.Record)
	for err == nil && len(s.earlyRecords) > 0 && s.earlyRecords[0].Sequence <= s.nextSequence {
		err = s.storeRecord(s.earlyRecords[0])
		s.earlyRecords = slices.Delete(s.earlyRecords, 0, 1)
	}
	return err
}

// handleRelayed drops a record that it cannot store. The writer then sends that directly.
func (s *appendSession) handleRelayed(relayMember int, record *pb.Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.relayMember = relayMember
	if record.Sequence == s.nextSequence {
		_ = s.storeRecord(record)
	} else if record.Sequence > s.nextSequence && len(s.earlyRecords) < maxEarlyRecords {
		s.earlyRecords = append(s.earlyRecords, record)
	}
}

// storeRecord requires the mutex.
func (s *appendSession) storeRecord(record *pb.Record) error {
	response, err := s.replica.store.Handle(s.stored, &pb.AppendRequest{Record: record})
	if response != nil {
		s.sendResponse(response)
	} else if err == nil {
		s.nextSequence++
		s.replica.hasQueued.Notify()
	}
	return err
}

// acknowledge reports the result of a sync.
func (s *appendSession) acknowledge(response *pb.AppendResponse) {
	s.mutex.Lock()
	isDirect, relayMember := s.respondedSequence < s.directSequence, s.relayMember
	isStale := response.Durable <= s.respondedSequence // The acknowledgements of two syncs can overlap.
	s.respondedSequence = max(s.respondedSequence, response.Durable)
	s.mutex.Unlock()
	if isStale {
		return
	}
	if isDirect {
		s.sendResponse(response)
		return
	}
	relayed := &pb.RelayedAcknowledgement{Journal: uint64(s.journal), Session: s.id, Durable: response.Durable}
	if relayMember == s.replica.config.ID.Member {
		s.mergeAcknowledgement(relayMember, relayed)
	} else {
		s.replica.relay.links[relayMember].addAcknowledgement(relayed)
	}
}

// mergeAcknowledgement passes the acknowledgements of all members to the writer, once they commit a record.
func (s *appendSession) mergeAcknowledgement(member int, relayed *pb.RelayedAcknowledgement) {
	s.mutex.Lock()
	if known := s.acknowledgements[member]; known.GetSession() != relayed.Session || known.GetDurable() < relayed.Durable {
		s.acknowledgements[member] = relayed
	}
	sequences := make([]uint64, 0, 8)
	for _, known := range s.acknowledgements {
		sequences = append(sequences, known.GetDurable())
	}
	slices.Sort(sequences)
	majoritySequence := sequences[len(sequences)-cluster.Majority(len(sequences))]
	var merged []*pb.RelayedAcknowledgement
	if majoritySequence > s.majoritySequence {
		s.majoritySequence = majoritySequence
		merged = slices.DeleteFunc(slices.Clone(s.acknowledgements), func(known *pb.RelayedAcknowledgement) bool { return known == nil })
	}
	s.mutex.Unlock()
	if merged != nil {
		s.sendResponse(&pb.AppendResponse{Relayed: merged})
	}
}

func (s *appendSession) sendResponse(response *pb.AppendResponse) {
	response.Time = int64(s.replica.detector.getTime())
	s.conn.Send(response)
}
