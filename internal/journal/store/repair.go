package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

// ListRepairs returns a request for each journal of which committed records are
// missing or damaged, apart from those that the writer has already sent.
// Without space for them, a request has no spans. Its response still has the freed spans, which free incomplete segments.
func (s *Store) ListRepairs() []*pb.FetchRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var requests []*pb.FetchRequest
	for _, j := range s.listJournals() {
		missing := j.getMissing()
		if j.session != nil && !j.isSealed {
			missing = slices.DeleteFunc(missing, func(gap span.Span) bool { return gap.First > j.session.durable })
		}
		if len(missing) == 0 {
			continue
		}
		if s.checkRepairSpace(j, j.refusedRepairBytes) != nil {
			missing = nil
		}
		requests = append(requests, &pb.FetchRequest{Journal: uint64(j.id), Spans: missing.ToMessages()})
	}
	return requests
}

// maxReplayGapRecords is the number of missing records up to which a sealed journal is repaired on a full disk.
// Members that fill up together refuse different records, and a replay needs each segment complete on one of them.
const maxReplayGapRecords = 128

// checkRepairSpace requires the mutex.
func (s *Store) checkRepairSpace(j *journal, sizeBytes int64) error {
	err := s.checkSpace(sizeBytes)
	if err != nil && j.hasEnd && j.getMissing().Count() <= maxReplayGapRecords {
		return nil
	}
	return err
}

// reserveSpace takes sizeBytes from the free space, until updateQuota measures that again.
func (r *Repair) reserveSpace(j *journal, sizeBytes int) error {
	if sizeBytes == 0 {
		return nil
	}
	s := r.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkRepairSpace(j, int64(sizeBytes)); err != nil {
		j.refusedRepairBytes = r.partialFileBytes + int64(sizeBytes)
		return err
	}
	s.diskBytes -= int64(sizeBytes)
	j.refusedRepairBytes = 0
	return nil
}

// partialFileName holds the parts of a segment file that a repair has received.
const partialFileName = "repair" + vfs.TemporarySuffix

// Repair receives the entries of one Fetch from a peer. It is for one task.
type Repair struct {
	store     *Store
	journalID cluster.JournalID
	// partialFileBytes is the size of the file partialFileName.
	partialFileBytes int64
}

// BeginRepair must follow the Close of the previous Repair, because they share partialFileName.
func (s *Store) BeginRepair(id cluster.JournalID) *Repair { return &Repair{store: s, journalID: id} }

// ApplyEntries stores entries that the peer has sent.
func (r *Repair) ApplyEntries(entries []*pb.ReplicationEntry) error {
	r.store.mutex.Lock()
	j := r.store.journals[r.journalID]
	r.store.mutex.Unlock()
	if j == nil {
		return nil
	}
	var sizeBytes int
	for _, entry := range entries {
		r.applyFreed(j, entry)
		sizeBytes += len(entry.Record.GetBody()) + len(entry.SegmentFile) + len(entry.SegmentPart.GetData())
	}
	if err := r.reserveSpace(j, sizeBytes); err != nil {
		return err
	}
	var records []*pb.Record
	for _, entry := range entries {
		if entry.Record != nil {
			records = append(records, entry.Record)
		}
		if entry.SegmentFile != nil {
			if err := r.applyFile(j, entry.SegmentFile); err != nil {
				return err
			}
		}
		if entry.SegmentPart != nil {
			if err := r.applyPart(j, entry.SegmentPart); err != nil {
				return err
			}
		}
	}
	if err := r.store.storeRecords(context.Background(), j, records); err != nil {
		return err
	}
	r.store.EvictRecords()
	return nil
}

func (r *Repair) applyFreed(j *journal, entry *pb.ReplicationEntry) {
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	if entry.Revision > r.store.releaseState.Revision {
		return // Config.BeforeDelete needs a state that shows the release.
	}
	for _, message := range entry.Freed {
		if held, ok := j.freed.Find(message.First); !ok || held.Last < message.Last {
			r.store.addFreed(j, span.FromMessage(message))
			j.refusedRepairBytes = 0 // The refused data may be among the freed.
		}
	}
}

func (r *Repair) applyFile(j *journal, file []byte) error {
	index, err := segment.Verify(file)
	if err != nil {
		return err
	}
	return r.installSegment(j, index, func(name string) error { return vfs.PublishDurably(r.store.directory, name, file) })
}

// installSegment calls publish with the name of a verified file, if j needs that file.
func (r *Repair) installSegment(j *journal, index *segment.Index, publish func(name string) error) error {
	r.store.mutex.Lock()
	if r.store.journals[index.Journal] != j || j.freed.Contains(index.Span.First) {
		r.store.mutex.Unlock()
		return nil
	}
	stored := r.store.getSegment(j, index.Span.First)
	r.store.mutex.Unlock()

	stored.fileMutex.Lock()
	defer stored.fileMutex.Unlock()
	r.store.mutex.Lock()
	isNeeded := !stored.isRemoved && (stored.directory == nil || stored.isDamaged)
	r.store.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	return r.store.publishSegment(stored, index, publish)
}

// applyPart stores a part of a segment file, and installs the file after its last part.
func (r *Repair) applyPart(j *journal, part *pb.FilePart) error {
	if part.Offset != 0 && part.Offset != r.partialFileBytes {
		return series.Errorf(series.CodeInvalid, "segment file continues at offset %d, expected %d",
			part.Offset, r.partialFileBytes)
	}
	openFile := r.store.directory.Open
	if part.Offset == 0 {
		openFile = r.store.directory.Create
	}
	file, err := openFile(partialFileName)
	if vfs.IsOutOfDescriptors(err) {
		return err
	}
	if err != nil {
		return WrapWriteError(vfs.MarkDiskFull(err))
	}
	defer file.Close()
	r.partialFileBytes = part.Offset + int64(len(part.Data))
	if _, err := file.WriteAt(part.Data, part.Offset); err != nil || !part.IsLast {
		return WrapWriteError(vfs.MarkDiskFull(err))
	}
	index, err := segment.CopyVerified(io.Discard, file, r.partialFileBytes)
	if err != nil {
		return err
	}
	return r.installSegment(j, index, func(name string) error {
		if err := file.Sync(); err != nil {
			return err
		}
		if err := r.store.directory.Rename(partialFileName, name); err != nil {
			return vfs.MarkDiskFull(err)
		}
		r.partialFileBytes = 0
		return r.store.directory.SyncDirectory()
	})
}

// Close deletes the parts of a file that was not installed.
func (r *Repair) Close() error {
	if r.partialFileBytes == 0 {
		return nil
	}
	r.partialFileBytes = 0
	if err := r.store.directory.Remove(partialFileName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return WrapDiskError(fmt.Errorf("delete %s: %w", partialFileName, err))
	}
	return nil
}

// Scrub verifies the segment file that was verified least recently, so that
// repair replaces a damaged one while its peers are intact. It returns the
// file's size.
func (s *Store) Scrub() int64 {
	s.mutex.Lock()
	var oldest *storedSegment
	for _, j := range s.listJournals() {
		for _, stored := range j.segments {
			if stored.directory != nil && (oldest == nil || stored.scrubNumber < oldest.scrubNumber) {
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
