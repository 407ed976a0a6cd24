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
		freed = &pb.ReplicationEntry{Journal: request.Journal, Freed: j.freed.ToMessages(), Revision: s.releaseState.Revision}
	}
	for _, stored := range j.segments {
		if !isRequested(stored.getSpan()) {
			continue
		}
		if stored.directory != nil {
			files = append(files, stored)
		}
		records := slices.DeleteFunc(slices.Clone(stored.records), func(r loggedRecord) bool {
			return !isRequested(span.Span{First: r.sequence, Last: r.sequence})
		})
		logged = append(logged, recordSelection{stored, records})
	}
	return freed, logged, files
}

// copySegmentFile verifies the file of a segment while it writes it to output.
// It reports whether the file is intact, and marks the segment if not. err is an error of output.
func (s *Store) copySegmentFile(output io.Writer, stored *storedSegment) (isIntact bool, err error) {
	var size int64
	file, err := s.directory.Open(stored.getFileName())
	if err == nil {
		defer file.Close()
		size, err = file.Size()
	}
	if err == nil {
		_, err = segment.CopyVerified(output, file, size)
	}
	if errors.Is(err, segment.ErrOutput) {
		return false, err
	}
	if err != nil {
		_ = s.markDamaged(stored, err)
	}
	return err == nil, nil
}

// sendSegmentFile never sends the end of a damaged file. Another peer may have an intact copy.
func (s *Store) sendSegmentFile(stored *storedSegment, request *pb.FetchRequest, send func(*pb.ReplicationEntry) error) error {
	sender := &fileSender{request: request, send: send}
	isIntact, err := s.copySegmentFile(sender, stored)
	if !isIntact {
		return err
	}
	if sender.offset == 0 {
		return send(&pb.ReplicationEntry{Journal: request.Journal, SegmentFile: sender.unsent})
	}
	return sender.sendPart(true)
}

// fileSender is an io.Writer that sends full parts, if the request accepts parts.
type fileSender struct {
	request *pb.FetchRequest
	send    func(*pb.ReplicationEntry) error
	offset  int64 // Of unsent in the file.
	unsent  []byte
}

func (f *fileSender) Write(data []byte) (int, error) {
	if f.request.AcceptsParts && len(f.unsent) >= targetResponseBytes {
		if err := f.sendPart(false); err != nil {
			return 0, err
		}
	}
	f.unsent = append(f.unsent, data...)
	return len(data), nil
}

func (f *fileSender) sendPart(isLast bool) error {
	part := &pb.FilePart{Offset: f.offset, Data: f.unsent, IsLast: isLast}
	f.offset += int64(len(f.unsent))
	f.unsent = nil
	return f.send(&pb.ReplicationEntry{Journal: f.request.Journal, SegmentPart: part})
}
