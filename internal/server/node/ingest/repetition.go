package ingest

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/journal/marks"
	"github.com/phasordb/phasordb/internal/journal/requestmarks"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const (
	// Above maxCachedRequestMarks in all of its ranges, an owner evicts the older half of those of a range that has many.
	maxCachedRequestMarks = 1 << 21
	// A start time that is further ahead of the owner's clock is from a wrong clock. Its mark would displace those of later requests.
	maxStartTimeLead = 30 * time.Minute
)

func (p pendingMutation) needsRequestLookup() bool { return p.isRepeated && !p.mayBeStored() }

// resolveRepetitions sets the outcome of the pending mutations that an earlier attempt of their request may have stored.
// A later attempt could store them after that, but admitAttempt then refuses them.
func (s *session) resolveRepetitions(ctx context.Context, mayBlock bool) error {
	if !slices.ContainsFunc(s.pending, pendingMutation.needsRequestLookup) {
		return nil
	}
	if !mayBlock {
		return transport.ErrWouldBlock
	}
	if err := s.sequencer.supersedeAttempts(s.source, s.pending); err != nil {
		return err
	}
	if err := s.loadMarks(ctx, func(pending pendingMutation) (uint64, bool) { return 0, pending.needsRequestLookup() }); err != nil {
		return err
	}
	if err := s.sequencer.waitForCommits(ctx, s.source); err != nil {
		return err
	}
	s.receivedAt = s.scheduler.Now() // The wait says nothing about the load of this node.
	type rangeRequest struct {
		owned *ownedRange
		key   uint64
	}
	statuses := map[rangeRequest]requestStatus{}
	for index := range s.pending {
		pending := &s.pending[index]
		if !pending.needsRequestLookup() {
			continue
		}
		request := rangeRequest{pending.layout.ranges[0], pending.request.Key}
		status, isFound := statuses[request]
		if !isFound {
			status = s.sequencer.marks.findRequest(request.owned, request.key)
			statuses[request] = status
		}
		pending.outcome, pending.isRepeated = status.getOutcome(pending.request.Index, pending.request.StartTime, s.receivedAt), false
	}
	return nil
}

// supersedeAttempts ensures that the earlier attempts of the repeated mutations are in no portion after from.portionCount.
func (s *Sequencer) supersedeAttempts(from *source, mutations []pendingMutation) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	from.portionCount = s.portionCount
	for _, pending := range mutations {
		if !pending.needsRequestLookup() {
			continue
		}
		if err := s.checkServed(pending.layout); err != nil {
			return err
		}
		if err := s.admitAttempt(pending); err != nil {
			return err
		}
	}
	return nil
}

// requestStatus is what the marks of a range say about one request.
type requestStatus struct {
	highestIndex uint32
	minStartTime uint64
}

func (r requestStatus) getOutcome(index uint32, startTime uint64, now time.Time) marks.Outcome {
	switch {
	case index <= r.highestIndex:
		return marks.Stored
	case startTime < r.minStartTime, startTime > convertTime(now.Add(maxStartTimeLead)):
		return marks.Unknown
	default:
		return marks.NotStored
	}
}

func convertTime(instant time.Time) uint64 { return uint64(max(instant.UnixNano(), 1)) }

func (t *markTracker) findRequest(owned *ownedRange, key uint64) requestStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	m := &owned.marks
	return requestStatus{m.cachedRequests.FindHighestIndex(key), m.cachedRequests.MinStartTime}
}

// recordRequest follows the commit of a mutation with a request mark. It requires the mutex.
func (t *markTracker) recordRequest(committed pendingMutation) {
	m := &committed.layout.ranges[0].marks
	if m.unflushedRequests.AddMark(committed.request); len(m.unflushedRequests.Marks) >= 2*marks.MaxStoredCount {
		m.unflushedRequests.KeepNewest(marks.MaxStoredCount)
	}
	previousCount := len(m.cachedRequests.Marks)
	m.cachedRequests.AddMark(committed.request)
	t.limitCachedRequests(&m.cachedRequests, previousCount)
}

// limitCachedRequests follows an addition to cached. It requires the mutex.
func (t *markTracker) limitCachedRequests(cached *requestmarks.Table, previousCount int) {
	if count := len(cached.Marks); t.cachedRequestCount > maxCachedRequestMarks && 2*count*t.rangeCount > maxCachedRequestMarks {
		cached.EvictFirst(count / 2)
	}
	t.cachedRequestCount += len(cached.Marks) - previousCount
}

// countCachedRequests follows a change of the owned ranges.
func (t *markTracker) countCachedRequests(ranges map[uint32]*ownedRange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rangeCount, t.cachedRequestCount = len(ranges), 0
	for _, owned := range ranges {
		t.cachedRequestCount += len(owned.marks.cachedRequests.Marks)
	}
}
