package ingest

import (
	"cmp"
	"context"
	"maps"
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
	// A range whose marks take markReadTimeout is refused, so that the producer's other ranges continue.
	markReadTimeout        = 3 * time.Second
	maxConcurrentMarkReads = 16
)

var errUnknownOutcome = series.Errorf(series.CodeUnavailable, "the range cannot tell whether the write is stored: "+
	"it has had too many producers or requests since the first attempt, or another request of the same producer with the same or a higher number, "+
	"or it cannot read its marks from the object store")

// failedMutationError makes the producer fail the mutations with a number, and continue with the later ones.
type failedMutationError struct {
	error
	number     uint64
	isUnstored bool
}

func (e *failedMutationError) Unwrap() error { return e.error }

// needsLookup is true for each mutation of a request, because even its first attempt can arrive after another.
func (p pendingMutation) needsLookup() bool {
	return !p.isResolved && (p.resend != nil || p.request != nil)
}

// isOmitted reports whether p must not enter the journal.
func (p pendingMutation) isOmitted() bool { return p.outcome != dedup.NotStored || p.refusal != nil }

// resolveOutcomes looks up the pending mutations that may have been sent before. Each earlier
// transmission of one had all of its columns and was atomic, so the range of its first column decides.
func (s *session) resolveOutcomes(ctx context.Context, mayBlock bool) error {
	if !slices.ContainsFunc(s.pending, pendingMutation.needsLookup) {
		return nil
	}
	if err := s.waitForClock(ctx, mayBlock); err != nil {
		return err
	}
	tracker := s.sequencer.marks
	if firstEpochs := tracker.listUnreadSlices(s.pending); len(firstEpochs) > 0 {
		if !mayBlock {
			return transport.ErrWouldBlock
		}
		err := s.loadMarks(ctx, slices.Collect(maps.Keys(firstEpochs)), func(ctx context.Context, owned *ownedRange) error {
			return s.sequencer.loadSliceMarks(ctx, owned, firstEpochs[owned])
		})
		if err == nil {
			err = s.sequencer.waitForPortions(ctx, s.countDecidingPortions()) // The marks of a Writer follow its commits.
		}
		if err != nil {
			return err
		}
		s.receivedAt = s.scheduler.Now() // The wait says nothing about the load of this node.
	}
	for {
		unreadRoots := tracker.setOutcomes(s.pending, s.source.producer)
		if len(unreadRoots) == 0 {
			s.checkNewRequests()
			return nil
		}
		if !mayBlock {
			return transport.ErrWouldBlock
		}
		if err := s.loadMarks(ctx, unreadRoots, s.sequencer.loadRootMarks); err != nil && !s.failUnreadRequests() {
			return err
		}
		s.receivedAt = s.scheduler.Now()
	}
}

// countDecidingPortions returns the number of the Sequencer's portions that include every earlier transmission of
// the pending resent mutations. Lower numbers decide nothing, so the requests of a backlog do not wait for each other.
func (s *session) countDecidingPortions() (portionCount uint64) {
	for _, pending := range s.pending {
		if pending.resend == nil {
			continue
		}
		if pending.number <= s.source.maxNumber {
			return s.source.portionCount
		}
		portionCount = s.source.initialPortionCount
	}
	return portionCount
}

// failUnreadRequests follows a failed read of the marks of roots. It leaves the outcomes of requests unknown, because their clients
// repeat them, and the refusal of a range would also delay the other requests of the gateway. It reports whether all mutations are resolved.
func (s *session) failUnreadRequests() (areResolved bool) {
	s.sequencer.marks.setOutcomes(s.pending, s.source.producer)
	ranges := s.sequencer.config.GetState().Ranges
	for index := range s.pending {
		pending := &s.pending[index]
		if !pending.needsLookup() {
			continue
		}
		if owned := pending.layout.ranges[0]; pending.resend != nil || ranges[owned.Range].Epoch != owned.Epoch {
			return false
		}
		pending.isResolved = true
	}
	return true
}

// listUnreadSlices returns the first epoch whose slice the lookups need, by range. It has the ranges of all resent mutations.
func (t *markTracker) listUnreadSlices(mutations []pendingMutation) (firstEpochs map[*ownedRange]uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, pending := range mutations {
		if !pending.needsLookup() {
			continue
		}
		owned := pending.layout.ranges[0]
		needsAllSlices := pending.request != nil && pending.firstAttempt == nil && !owned.marks.hasAllSlices
		if pending.resend == nil && !needsAllSlices {
			continue
		}
		firstEpoch := pending.resend.GetEpoch()
		if needsAllSlices {
			firstEpoch = 0
		}
		if firstEpochs == nil {
			firstEpochs = map[*ownedRange]uint64{}
		}
		if listed, isListed := firstEpochs[owned]; !isListed || firstEpoch < listed {
			firstEpochs[owned] = firstEpoch
		}
	}
	return firstEpochs
}

// setOutcomes resolves the mutations of producer, except those that need the marks of a root. It returns their ranges.
func (t *markTracker) setOutcomes(mutations []pendingMutation, producer uint64) (unreadRoots []*ownedRange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range mutations {
		pending := &mutations[index]
		if !pending.needsLookup() {
			continue
		}
		owned := pending.layout.ranges[0]
		if resend := pending.resend; resend != nil {
			sentAfter := cluster.Position{Epoch: resend.Epoch, Sequence: resend.CommittedSequence}
			pending.outcome = t.findWriterOutcome(owned, dedup.Mark{Producer: producer, Number: pending.number, Position: sentAfter})
		}
		if pending.request != nil && (pending.resend == nil || pending.outcome != dedup.Stored) {
			pending.outcome = t.findRequestOutcome(*pending)
		}
		if pending.isResolved = pending.outcome != dedup.Unknown || owned.marks.unreadRoot == (dedup.Bounds{}); !pending.isResolved {
			unreadRoots = append(unreadRoots, owned)
		}
	}
	return unreadRoots
}

// loadMarks calls load for each of ranges, and refuses those for which it fails.
func (s *session) loadMarks(ctx context.Context, ranges []*ownedRange, load func(context.Context, *ownedRange) error) error {
	slices.SortFunc(ranges, func(a, b *ownedRange) int {
		return cmp.Or(cmp.Compare(a.Range, b.Range), cmp.Compare(a.Epoch, b.Epoch))
	})
	ranges = slices.Compact(ranges)
	ctx, cancel := s.scheduler.WithTimeout(ctx, markReadTimeout)
	defer cancel()
	isLoaded := make([]bool, len(ranges))
	// The body returns no error, so that one refusal names all ranges that fail.
	_ = s.scheduler.ForEach(ctx, len(ranges), maxConcurrentMarkReads, func(ctx context.Context, index int) error {
		isLoaded[index] = load(ctx, ranges[index]) == nil
		return nil
	})
	var failed []cluster.RangeEpoch
	for index, owned := range ranges {
		if !isLoaded[index] {
			failed = append(failed, owned.RangeEpoch)
		}
	}
	if failed != nil {
		return describeMissingRanges(failed)
	}
	return nil
}

// skipDuplicates acknowledges the first pending mutations, which are stored already, without journaling them.
func (s *session) skipDuplicates() error {
	count := slices.IndexFunc(s.pending, func(pending pendingMutation) bool { return pending.outcome != dedup.Stored })
	if count == 0 {
		first := s.pending[0]
		return &failedMutationError{cmp.Or[error](first.refusal, errUnknownOutcome), first.number, first.refusal != nil}
	}
	if count < 0 {
		count = len(s.pending)
	}
	acknowledge := func(acceptedCount uint64) {
		s.counter.sendAcknowledgement(acceptedCount, s.activityMeter.intervalMs.Load())
	}
	if err := s.sequencer.acceptDuplicates(s.source, s.counter, count, acknowledge); err != nil {
		return err
	}
	s.pending = s.pending[count:]
	return nil
}

// acceptDuplicates calls acknowledge once the portions of all producers so far are committed. The originals may be among them, and an
// acknowledgement covers all earlier mutations of the session. Its later mutations need not wait, because they commit after those portions.
func (s *Sequencer) acceptDuplicates(from *source, counter *mutationCounter, count int, acknowledge func(acceptedCount uint64)) error {
	s.mutex.Lock()
	if from.isSuperseded {
		s.mutex.Unlock()
		return errSuperseded
	}
	acceptedCount, portionCount := counter.acceptMutations(count), s.portionCount
	s.mutex.Unlock()
	s.marks.runAfterCommits(portionCount, func() { acknowledge(acceptedCount) })
	return nil
}

// waitForCommits returns when the portions of from, and those of its producer's earlier sessions, are committed.
func (s *Sequencer) waitForCommits(ctx context.Context, from *source) error {
	return s.waitForPortions(ctx, from.portionCount)
}

func (s *Sequencer) waitForPortions(ctx context.Context, portionCount uint64) error {
	for {
		hasCommitted := s.marks.watchCommits(portionCount)
		if hasCommitted == nil {
			return nil
		}
		if s.config.Scheduler.Select(task.Channels{hasCommitted, ctx.Done(), s.config.JournalContext.Done()}) != 0 {
			return errWindowFull
		}
	}
}

// announceSequence tells all producers that their next mutations follow sequence.
// The outcome of those then does not depend on the marks of its root, which the next owner would have to read.
func (s *Server) announceSequence(sequence uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, producer := range slices.Sorted(maps.Keys(s.sessions)) {
		s.sessions[producer].stream.Send(&pb.WriteResponse{CommittedSequence: &sequence, RequestIntervalMs: s.activity.intervalMs.Load()})
	}
}
