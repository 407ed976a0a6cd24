package store

import (
	"context"
	"errors"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

const (
	// A replica that falls this far behind a writer ends the session, and catches
	// up by repair.
	maxQueuedSessionBytes = 8 * protocol.MaxWindowBytes
	// maxSyncBytes keeps acknowledgements flowing while the disk is behind.
	maxSyncBytes = 8 << 20
)

// ErrSealed is the answer to every request of a sealed journal's writer.
var ErrSealed = errors.New("the journal is sealed")

// Session is one connection of a journal's writer.
type Session struct {
	respond     func(*pb.AppendResponse)
	journal     *journal
	next        uint64
	durable     uint64
	queuedBytes int
	// hasDroppedRecord is set once a queued record did not fit on the disk. No later one is acknowledged.
	hasDroppedRecord bool
	// openCommit is the writer's commit index at the start of the session.
	openCommit uint64
	// isBlocked is set if the group had then not committed a record that this replica had refused.
	isBlocked bool
}

// isRequired reports whether the writer can flush only after this replica has stored record. That is so for the
// empty record that closes a segment, and for the records that were in flight when a refusal blocked the journal.
func (s *Session) isRequired(record *pb.Record) bool {
	return len(record.Body) == 0 || (s.isBlocked && record.Commit <= s.openCommit)
}

func (s *Session) checkDroppedRecord() error {
	if s.hasDroppedRecord {
		return series.Errorf(series.CodeJournalFull, "the disk had no space for record %d of journal %v", s.durable+1, s.journal.id)
	}
	return nil
}

type queuedRecord struct {
	journal *journal
	record  *pb.Record
	session *Session // Nil for a record from a peer or a sealer.
}

// OpenSession replaces the journal's previous session. It ends the abstention,
// because the writer has discarded this replica's earlier acknowledgements and
// names the commit index. The results of Sync pass responses to respond.
func (s *Store) OpenSession(open *pb.AppendRequest_Open, respond func(*pb.AppendResponse)) (*Session, error) {
	if target := (cluster.ReplicaID{Group: open.Group, Member: int(open.Member)}); target != s.config.ID {
		return nil, series.Errorf(series.CodeUnavailable, "this is replica %v, expected %v", s.config.ID, target)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	j, err := s.findJournal(open.Target, cluster.JournalID(open.Journal), open.Revision)
	if series.HasCode(err, series.CodeUnavailable) {
		return nil, err
	}
	if err != nil || j.isSealed {
		return nil, ErrSealed
	}
	j.abstains, j.isAttested, j.commit = false, false, max(j.commit, open.Commit)
	j.session = &Session{respond: respond, journal: j, next: open.Commit + 1, durable: open.Commit,
		openCommit: open.Commit, isBlocked: open.Commit < j.refusedSequence}
	return j.session, nil
}

// IsCurrent reports whether no later session has replaced session.
func (s *Store) IsCurrent(session *Session) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return session.journal.session == session
}

// Handle applies a request of the writer. A record is queued for Sync; any
// other request has an immediate response. After an error, the driver closes
// the connection. After series.CodeJournalFull, it may first pass on further
// requests without a record, which have a response even if they repeat the error.
func (s *Store) Handle(session *Session, request *pb.AppendRequest) (*pb.AppendResponse, error) {
	requiredVersion, err := record.FindRequiredVersion(request.Record.GetBody())
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	j, record := session.journal, request.Record
	switch {
	case j.isSealed:
		return nil, ErrSealed
	case j.session != session:
		return nil, series.Errorf(series.CodeUnavailable, "journal %v has a newer connection", j.id)
	case record == nil:
		j.commit = max(j.commit, request.Commit)
		return &pb.AppendResponse{Round: request.Round, Usage: s.getUsage()}, session.checkDroppedRecord()
	case record.Sequence != session.next:
		return nil, series.Errorf(series.CodeInvalid, "journal %v sent record %d, expected %d", j.id, record.Sequence, session.next)
	case !s.state.Permits(requiredVersion):
		return nil, series.Errorf(series.CodeUnavailable, "journal %v sent a record of format version %d, expected at most %d",
			j.id, requiredVersion, s.state.FormatVersion)
	case session.queuedBytes > maxQueuedSessionBytes:
		return nil, series.Errorf(series.CodeOverloaded, "journal %v has %d bytes queued for the disk", j.id, session.queuedBytes)
	case session.hasDroppedRecord:
		return nil, session.checkDroppedRecord()
	case s.isOutOfMemory() && len(record.Body) > 0:
		return nil, series.Errorf(series.CodeOverloaded, "replica has %d bytes of records in memory, limit is %d", s.memoryBytes, s.config.MemoryLimitBytes)
	}
	if err := validateRecord(record); err != nil {
		return nil, err
	}
	if err := s.checkSpace(int64(len(record.Body))); err != nil && !session.isRequired(record) {
		j.refusedSequence = record.Sequence
		return nil, err
	}
	session.next++
	session.queuedBytes += len(record.Body)
	s.enqueue(queuedRecord{j, record, session})
	return nil, nil
}

func (s *Store) enqueue(queued queuedRecord) {
	s.queue = append(s.queue, queued)
	s.memoryBytes += int64(len(queued.record.Body))
	s.queuedBytes += int64(len(queued.record.Body))
}

// releaseQueued ends the accounting of a record that takeQueued has returned. It requires the mutex.
func (s *Store) releaseQueued(queued queuedRecord) {
	s.memoryBytes -= int64(len(queued.record.Body))
	s.queuedBytes -= int64(len(queued.record.Body))
	if queued.session != nil {
		queued.session.queuedBytes -= len(queued.record.Body)
	}
}

// dropRecords discards records that did not fit on the disk. Their senders repeat them.
func (s *Store) dropRecords(queue []queuedRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, queued := range queue {
		s.releaseQueued(queued)
		if queued.session != nil {
			queued.session.hasDroppedRecord = true
		}
	}
}

func validateRecord(record *pb.Record) error {
	if record.GetSegment() == 0 || record.Segment > record.Sequence || record.Commit >= record.Sequence {
		return series.Errorf(series.CodeInvalid, "record has sequence=%d segment=%d commit=%d", record.GetSequence(), record.GetSegment(), record.GetCommit())
	}
	return nil
}

// CountQueued returns the number of records that no Sync has taken.
func (s *Store) CountQueued() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queue)
}

func (s *Store) takeQueued() []queuedRecord {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := 0
	for size := 0; count < len(s.queue) && size < maxSyncBytes; count++ {
		size += len(s.queue[count].record.Body)
	}
	taken := s.queue[:count]
	s.queue = append(make([]queuedRecord, 0, len(s.queue)), s.queue[count:]...)
	return taken
}

// Sync makes the oldest maxSyncBytes of queued records durable, with one write
// and one fdatasync. It returns a function that sends the acknowledgements, so
// that the driver can overlap that with the next Sync. Only a *DiskError is permanent.
func (s *Store) Sync() (acknowledge func(), err error) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	return s.syncRecords(s.takeQueued())
}

// syncRecords requires syncMutex.
func (s *Store) syncRecords(queue []queuedRecord) (acknowledge func(), err error) {
	if s.logFailure != nil {
		return nil, s.logFailure
	}
	if len(queue) == 0 {
		return func() {}, nil
	}
	messages := make([]*pb.ReplicationEntry, len(queue))
	for position, queued := range queue {
		messages[position] = &pb.ReplicationEntry{Journal: uint64(queued.journal.id), Record: queued.record}
	}
	var entries []sharedlog.Entry
	if err = s.prepareWrite(); err == nil {
		entries, err = s.log.Append(messages)
	}
	if errors.Is(err, vfs.ErrDiskFull) {
		s.dropRecords(queue)
		return nil, WrapWriteError(err)
	}
	if err != nil {
		s.logFailure = WrapDiskError(err)
		return nil, s.logFailure
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for position, queued := range queue {
		s.releaseQueued(queued)
		logged := loggedRecord{queued.record.Sequence, entries[position], queued.record}
		if s.journals[queued.journal.id] != queued.journal || !s.addRecord(queued.journal, queued.record, logged) {
			s.log.Release(entries[position])
		}
		if queued.session != nil && !queued.session.hasDroppedRecord {
			queued.session.durable = queued.record.Sequence
		}
	}
	// Only the last record of each session is acknowledged.
	queue = slices.DeleteFunc(queue, func(queued queuedRecord) bool {
		return queued.session == nil || queued.journal.isSealed || queued.record.Sequence != queued.session.durable
	})
	usage := s.getUsage()
	return func() {
		for _, queued := range queue {
			queued.session.respond(&pb.AppendResponse{Durable: queued.record.Sequence, Usage: usage})
		}
	}, nil
}

// storeRecords makes records durable that do not come from the writer. They need no quota.
func (s *Store) storeRecords(ctx context.Context, j *journal, records []*pb.Record) error {
	for _, record := range records {
		if err := validateRecord(record); err != nil {
			return err
		}
	}
	// No Sync runs meanwhile, so each record is in the queue or has been written.
	if !s.syncMutex.LockUnlessDone(ctx) {
		return ctx.Err()
	}
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	for _, record := range records {
		if !j.known.Contains(record.Sequence) {
			s.enqueue(queuedRecord{journal: j, record: record})
		}
	}
	s.mutex.Unlock()
	failure := s.logFailure
	for remaining := s.CountQueued(); remaining > 0; {
		taken := s.takeQueued()
		remaining -= len(taken)
		acknowledge, err := s.syncRecords(taken)
		if err != nil {
			failure = err
			continue // No Sync is due for the remaining records.
		}
		acknowledge()
	}
	return failure
}
