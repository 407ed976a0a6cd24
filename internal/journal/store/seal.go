package store

import (
	"context"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// Seal stops the acknowledgements of a journal, and reports its durable tail.
// It needs no disk access: a record that is still queued is never acknowledged. That is not enough while a file is unreadable.
func (s *Store) Seal(request *pb.SealRequest) (*pb.SealResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	j, err := s.findJournal(request.Target, cluster.JournalID(request.Journal), request.Revision)
	if err != nil {
		return nil, err
	}
	j.isSealed = true
	// A reply would count this disk as a complete one if all members reply.
	if err := s.log.CheckComplete(); err != nil && j.abstains {
		return nil, series.Errorf(series.CodeUnavailable, "replica %v may have records of journal %v that it cannot read: %v", s.config.ID, j.id, err)
	}
	self := s.state.Replicas[s.config.ID]
	response := &pb.SealResponse{Abstains: j.abstains, Attested: j.isAttested, LostDisk: self != nil && self.Rebuilding, Commit: j.commit}
	response.Tail = j.listTail()
	return response, nil
}

// listTail returns the durable records that the replica does not know to be committed.
func (j *journal) listTail() (tail []*pb.Record) {
	for _, stored := range j.segments {
		for _, logged := range stored.records[stored.searchRecords(j.commit+1):] {
			tail = append(tail, logged.cached)
		}
	}
	return tail
}

// StoreTail makes the records that a sealer chose durable.
func (s *Store) StoreTail(ctx context.Context, request *pb.StoreTailRequest) error {
	s.mutex.Lock()
	j, err := s.findJournal(request.Target, cluster.JournalID(request.Journal), request.Revision)
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	return s.storeRecords(ctx, j, request.Records)
}

// Attest ends every abstention, and returns their number. The caller asserts
// that the disk holds everything that this replica ever acknowledged.
func (s *Store) Attest() (journalCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.log.CheckComplete() != nil {
		return 0
	}
	for _, j := range s.journals {
		if j.abstains {
			j.abstains, j.isAttested = false, true
			journalCount++
		}
	}
	return journalCount
}
