package store

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
)

// staleSegmentAge is well above the 3 s after which a writer closes a segment.
const staleSegmentAge = 10 * time.Second

// ListStaleJournals returns a request for the freed spans of each journal that has had an incomplete segment for staleSegmentAge.
// A replica that has lost contact with the writer learns only from them that the segment has ended and is released.
func (s *Store) ListStaleJournals(now time.Time) (requests []*pb.FetchRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isStale := func(stored *storedSegment) bool {
		return !stored.isComplete() && !stored.firstSeenAt.IsZero() && now.Sub(stored.firstSeenAt).Abs() >= staleSegmentAge
	}
	for _, j := range s.listJournals() {
		if slices.ContainsFunc(j.segments, isStale) {
			requests = append(requests, &pb.FetchRequest{Journal: uint64(j.id)})
		}
	}
	return requests
}

// ApplyCheckpoint applies the releases of checkpoint, which must be of the same history as the states of ApplyState.
func (s *Store) ApplyCheckpoint(checkpoint *cluster.State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if checkpoint.Revision <= s.releaseState.Revision {
		return
	}
	s.releaseState = checkpoint
	for _, j := range s.listJournals() {
		if j.revision > checkpoint.Revision || checkpoint.Journals[j.id] != nil {
			continue
		}
		// The entry of a deleted journal stays until ApplyState removes it, because findJournal could create it again, unsealed.
		j.isSealed = true
		if len(j.segments) > 0 {
			last := j.segments[len(j.segments)-1]
			s.addFreed(j, span.Span{First: 1, Last: max(last.first, last.getSpan().Last)})
		}
	}
}
