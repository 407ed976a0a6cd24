package ingest

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/dedup"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	// Above maxCachedCount marks of requests in all of its ranges, an owner evicts the earlier half of those of a range that has many.
	maxCachedCount = 1 << 21
	// maxRecentCount bounds the time for which the eviction or the copy of one range's marks delays commits.
	maxRecentCount = 1 << 16
	// maxNumberLead bounds the time for which the eviction of a mark from a fast clock can make other requests unknown.
	maxNumberLead = 5 * time.Minute
)

var (
	// errOutcomeOutdated never reaches a producer. Its code makes it no shortage.
	errOutcomeOutdated      = series.Errorf(series.CodeNotOwner, "another attempt has overtaken a mutation since its lookup")
	errRequestNeedsVersion5 = series.Errorf(series.CodeUnavailable,
		"a request with the parameter producer needs format version 5; finalize the upgrade of the cluster")
)

// requestKey names an HTTP client in a range.
type requestKey struct {
	owned    *ownedRange
	producer uint64
}

func (p pendingMutation) getRequestKey() requestKey {
	return requestKey{p.layout.ranges[0], p.request.Producer}
}

// findRequestOutcome looks up a mutation of an HTTP request. It requires the mutex, and the marks of the pending slices.
func (t *markTracker) findRequestOutcome(pending pendingMutation) dedup.Outcome {
	mutation := dedup.MakeRequestMark(pending.request)
	outcome := t.findMarkOutcome(pending, mutation)
	if outcome == dedup.NotStored && pending.closingProducer != 0 {
		mutation.Producer = pending.closingProducer
		return t.findMarkOutcome(pending, mutation)
	}
	return outcome
}

func (t *markTracker) findMarkOutcome(pending pendingMutation, mutation dedup.Mark) dedup.Outcome {
	key := requestKey{pending.layout.ranges[0], mutation.Producer}
	m := &key.owned.marks
	newest, isFound := t.uncommitted[key]
	if !isFound {
		newest, isFound = m.cache.FindMark(key.producer)
	}
	if isFound {
		return newest.FindOutcome(mutation)
	}
	evicted := m.cache.GetEvicted()
	if pending.firstAttempt != nil {
		if evicted == (dedup.Bounds{}) {
			return dedup.NotStored
		}
		return dedup.Unknown // Its gateway may have raised the number. The client's retry has the original one.
	}
	outcome := m.findInTable(mutation)
	if outcome == dedup.NotStored && evicted.Covers(mutation) {
		return dedup.Unknown
	}
	return outcome
}

// areRequestsNew reports whether no attempt has stored a mutation of a request among mutations. It requires the Sequencer's mutex.
func (t *markTracker) areRequestsNew(mutations []pendingMutation) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !slices.ContainsFunc(mutations, func(pending pendingMutation) bool {
		return pending.request != nil && t.findRequestOutcome(pending) != dedup.NotStored
	})
}

// recordAppend makes the requests among mutations visible to lookups before they commit. It requires the Sequencer's mutex.
func (t *markTracker) recordAppend(mutations []pendingMutation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, pending := range mutations {
		if pending.request != nil {
			t.uncommitted[pending.getRequestKey()] = dedup.MakeRequestMark(pending.request)
		}
	}
}

// recordRequest follows the commit of a mutation of a request. It requires the mutex.
func (t *markTracker) recordRequest(committed pendingMutation) {
	key, mark := committed.getRequestKey(), dedup.MakeRequestMark(committed.request)
	if t.uncommitted[key] == mark {
		delete(t.uncommitted, key)
	}
	cache := &key.owned.marks.cache
	previousCount, recentCount := cache.CountMarks()
	if recentCount >= maxRecentCount || (t.cachedCount > maxCachedCount && 4*recentCount*t.rangeCount > maxCachedCount) {
		cache.EvictPrevious(t.getPresentNumber())
	}
	cache.AddMark(mark)
	count, _ := cache.CountMarks()
	t.cachedCount += count - previousCount
}

// countCachedMarks follows a change of the owned ranges.
func (t *markTracker) countCachedMarks(ranges map[uint32]*ownedRange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rangeCount, t.cachedCount = len(ranges), 0
	for _, owned := range ranges {
		count, _ := owned.marks.cache.CountMarks()
		t.cachedCount += count
	}
}

// attemptOrder divides the mutations of a portion at one that the lookup of an earlier one could change. The zero value is ready.
type attemptOrder map[uint64]dedup.Mark

// addMutation reports whether mutation follows all added ones of its producer.
func (o *attemptOrder) addMutation(request *pb.RequestMark) bool {
	if *o == nil {
		*o = attemptOrder{}
	}
	mutation := dedup.MakeRequestMark(request)
	earlier, isFound := (*o)[mutation.Producer]
	(*o)[mutation.Producer] = mutation
	return !isFound || earlier.FindOutcome(mutation) == dedup.NotStored
}

// checkNewRequests sets the refusals of the pending mutations of requests that are not stored, and must not enter the journal.
func (s *session) checkNewRequests() {
	config, presentNumber := &s.sequencer.config, s.sequencer.marks.getPresentNumber()
	permitsDigests := config.GetState().Permits(cluster.FormatVersion5)
	for index := range s.pending {
		pending := &s.pending[index]
		if pending.refusal = nil; pending.request == nil || pending.outcome != dedup.NotStored {
			continue
		}
		if pending.request.Digest != 0 && !permitsDigests {
			pending.refusal = errRequestNeedsVersion5
		} else if lead := time.Duration(int64(pending.request.Number) - int64(presentNumber)); lead > maxNumberLead {
			pending.refusal = series.Errorf(series.CodeUnavailable,
				"the number of the request is %v ahead of the clocks of the journal group of node %s, limit is %v", lead, config.NodeName, maxNumberLead)
		}
	}
}

// waitForClock precedes checkNewRequests and the check of deletions.
func (s *session) waitForClock(ctx context.Context, mayBlock bool) error {
	ready := s.sequencer.config.ClockReady
	needsClock := func(pending pendingMutation) bool {
		return pending.request != nil || pending.mutation.Kind == pb.Mutation_KIND_DELETE_INTERVAL
	}
	if ready == nil || task.TryReceive(ready) || !slices.ContainsFunc(s.pending, needsClock) {
		return nil
	}
	if !mayBlock {
		return transport.ErrWouldBlock
	}
	ctx, cancel := s.scheduler.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if !s.scheduler.Wait(ctx, ready) {
		return errClockNotReady
	}
	return nil
}
