package store

import (
	"errors"
	"io"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// ListRepairs returns a request for each journal of which committed records are
// missing or damaged, apart from those that the writer has already sent.
func (s *Store) ListRepairs() []*pb.FetchRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var requests []*pb.FetchRequest
	for _, j := range s.listJournals() {
		missing := j.getMissing()
		if j.session != nil && !j.isSealed {
			missing = slices.DeleteFunc(missing, func(gap span.Span) bool { return gap.First > j.session.durable })
		}
		if len(missing) > 0 {
			requests = append(requests, &pb.FetchRequest{Journal: uint64(j.id), Spans: missing.ToMessages()})
		}
	}
	return requests
}

// Fetch sends what the replica knows about the requested spans.
func (s *Store) Fetch(request *pb.FetchRequest, send func(*pb.ReplicationEntry) error) error {
	if err := s.CheckTarget(request.Target); err != nil {
		return err
	}
	freed, logged, files := s.collectFacts(request)
	if freed != nil {
		if err := send(freed); err != nil {
			return series.AsError(err)
		}
	}
	for _, selected := range logged {
		err := s.visitRecords(selected.stored, selected.records, func(record *pb.Record) error {
			return send(&pb.ReplicationEntry{Journal: request.Journal, Record: record})
		})
		if err != nil && !errors.Is(err, sharedlog.ErrEntryLost) {
			return series.AsError(err)
		}
	}
	for _, stored := range files {
		if err := s.sendSegmentFile(stored, request, send); err != nil {
			return series.AsError(err)
		}
	}
	return nil
}

// recordSelection is some records of one segment.
type recordSelection struct {
	stored  *storedSegment
	records []loggedRecord
}

func (s *Store) collectFacts(request *pb.FetchRequest,
) (freed *pb.ReplicationEntry, logged []recordSelection, files []*storedSegment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	j := s.journals[cluster.JournalID(request.Journal)]
	if j == nil {
		return nil, nil, nil
	}
	isRequested := func(held span.Span) bool {
		return slices.ContainsFunc(request.Spans, func(message *pb.Span) bool { return span.FromMessage(message).Overlaps(held) })
	}
	if len(j.freed) > 0 {
		freed = &pb.ReplicationEntry{Journal: request.Journal, Freed: j.freed.ToMessages(), Revision: s.state.Revision}
	}
	for _, stored := range j.segments {
		if !isRequested(stored.getSpan()) {
			continue
		}
		if stored.index != nil {
			files = append(files, stored)
		}
		records := slices.DeleteFunc(slices.Clone(stored.records), func(r loggedRecord) bool {
			return !isRequested(span.Span{First: r.sequence, Last: r.sequence})
		})
		logged = append(logged, recordSelection{stored, records})
	}
	return freed, logged, files
}

// ApplyRepair stores entries about one journal that a peer's Fetch sent. Calls
// with parts of files must not run concurrently with each other or with EndRepair.
func (s *Store) ApplyRepair(id cluster.JournalID, entries []*pb.ReplicationEntry) error {
	s.mutex.Lock()
	j := s.journals[id]
	s.mutex.Unlock()
	if j == nil {
		return nil
	}
	var records []*pb.Record
	for _, entry := range entries {
		if entry.Record != nil {
			records = append(records, entry.Record)
		}
		s.repairFreed(j, entry)
		if entry.SegmentFile != nil {
			if err := s.repairFile(j, entry.SegmentFile); err != nil {
				return err
			}
		}
		if entry.SegmentPart != nil {
			if err := s.repairPart(j, entry.SegmentPart); err != nil {
				return err
			}
		}
	}
	if err := s.storeRecords(j, records); err != nil {
		return err
	}
	s.EvictRecords()
	return nil
}

func (s *Store) repairFreed(j *journal, entry *pb.ReplicationEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry.Revision > s.state.Revision {
		return // Config.BeforeDelete needs a state that shows the release.
	}
	for _, message := range entry.Freed {
		if held, ok := j.freed.Find(message.First); !ok || held.Last < message.Last {
			s.addFreed(j, span.FromMessage(message))
		}
	}
}

func (s *Store) repairFile(j *journal, file []byte) error {
	index, err := segment.Verify(file)
	if err != nil {
		return err
	}
	return s.repairSegment(j, index, func(name string) error { return publishDurably(s.directory, name, file) })
}

// repairSegment calls publish with the name of a verified file, if j needs that file.
func (s *Store) repairSegment(j *journal, index *segment.Index, publish func(name string) error) error {
	s.mutex.Lock()
	if s.journals[index.Journal] != j || j.freed.Contains(index.Span.First) {
		s.mutex.Unlock()
		return nil
	}
	stored := s.getSegment(j, index.Span.First)
	s.mutex.Unlock()

	stored.fileMutex.Lock()
	defer stored.fileMutex.Unlock()
	s.mutex.Lock()
	isNeeded := !stored.isRemoved && (stored.index == nil || stored.isDamaged)
	s.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	return s.publishSegment(stored, index, publish)
}

// Scrub verifies the segment file that was verified least recently, so that
// repair replaces a damaged one while its peers are intact. It returns the
// file's size.
func (s *Store) Scrub() int64 {
	s.mutex.Lock()
	var oldest *storedSegment
	for _, j := range s.listJournals() {
		for _, stored := range j.segments {
			if stored.index != nil && (oldest == nil || stored.scrubNumber < oldest.scrubNumber) {
				oldest = stored
			}
		}
	}
	if oldest == nil {
		s.mutex.Unlock()
		return 0
	}
	s.scrubCount++
	oldest.scrubNumber = s.scrubCount
	size := oldest.size
	s.mutex.Unlock()
	_, _ = s.copySegmentFile(io.Discard, oldest) // A failure marks the segment.
	return size
}
