package ingest

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/marks"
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

// unknownOutcomeError refuses a resent or repeated mutation whose mark may have been evicted.
type unknownOutcomeError struct{ number uint64 }

func (e *unknownOutcomeError) Error() string { return e.Unwrap().Error() }

func (e *unknownOutcomeError) Unwrap() error {
	return series.Errorf(series.CodeUnavailable,
		"the acknowledgement of mutation %d was lost, and its range has had too many producers or requests since to tell whether it is stored", e.number)
}

func (p pendingMutation) isUnresolved() bool { return p.resend != nil }

func (p pendingMutation) mayBeStored() bool { return p.outcome != marks.NotStored }

// resolveResends sets the outcome of the pending mutations that were sent before. Each earlier
// transmission of one had all of its columns and was atomic, so the range of its first column decides.
func (s *session) resolveResends(ctx context.Context, mayBlock bool) error {
	if !slices.ContainsFunc(s.pending, pendingMutation.isUnresolved) {
		return nil
	}
	if !mayBlock {
		return transport.ErrWouldBlock
	}
	if err := s.loadMarks(ctx, func(pending pendingMutation) (uint64, bool) { return pending.resend.GetEpoch(), pending.isUnresolved() }); err != nil {
		return err
	}
	if err := s.sequencer.waitForCommits(ctx, s.source); err != nil {
		return err
	}
	for index := range s.pending {
		if pending := &s.pending[index]; pending.isUnresolved() {
			sentAfter := cluster.Position{Epoch: pending.resend.Epoch, Sequence: pending.resend.CommittedSequence}
			pending.outcome = s.sequencer.marks.findOutcome(pending.layout.ranges[0], s.source.producer, pending.number, sentAfter)
			pending.resend = nil
		}
	}
	s.receivedAt = s.scheduler.Now() // The wait says nothing about the load of this node.
	return nil
}

// loadMarks reads the inherited marks that the pending mutations need.
func (s *session) loadMarks(ctx context.Context, getFirstEpoch func(pendingMutation) (epoch uint64, needsMarks bool)) error {
	var ranges []*ownedRange
	firstEpochs := map[*ownedRange]uint64{}
	for _, pending := range s.pending {
		firstEpoch, needsMarks := getFirstEpoch(pending)
		if !needsMarks {
			continue
		}
		owned := pending.layout.ranges[0]
		if _, isListed := firstEpochs[owned]; !isListed {
			ranges, firstEpochs[owned] = append(ranges, owned), owned.Epoch
		}
		firstEpochs[owned] = min(firstEpochs[owned], firstEpoch)
	}
	ctx, cancel := s.scheduler.WithTimeout(ctx, markReadTimeout)
	defer cancel()
	isLoaded := make([]bool, len(ranges))
	// The body returns no error, so that one refusal names all ranges that fail.
	_ = s.scheduler.ForEach(ctx, len(ranges), maxConcurrentMarkReads, func(ctx context.Context, index int) error {
		isLoaded[index] = s.sequencer.loadMarks(ctx, ranges[index], firstEpochs[ranges[index]]) == nil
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
func (s *session) skipDuplicates(ctx context.Context) error {
	count := slices.IndexFunc(s.pending, func(pending pendingMutation) bool { return pending.outcome != marks.Stored })
	if count == 0 {
		return &unknownOutcomeError{s.pending[0].number}
	}
	if count < 0 {
		count = len(s.pending)
	}
	// An acknowledgement covers all earlier mutations of the session.
	if err := s.sequencer.waitForCommits(ctx, s.source); err != nil {
		return err
	}
	acceptedCount, err := s.sequencer.acceptDuplicates(s.source, s.counter, count)
	if err != nil {
		return err
	}
	s.pending = s.pending[count:]
	s.counter.sendAcknowledgement(acceptedCount, s.activityMeter.intervalMs.Load())
	return nil
}

func (s *Sequencer) acceptDuplicates(from *source, counter *mutationCounter, count int) (acceptedCount uint64, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if from.isSuperseded {
		return 0, errSuperseded
	}
	return counter.acceptMutations(count), nil
}

// waitForCommits returns when the portions of from, and those of its producer's earlier sessions, are committed.
func (s *Sequencer) waitForCommits(ctx context.Context, from *source) error {
	for {
		hasCommitted := s.marks.watchCommits(from.portionCount)
		if hasCommitted == nil {
			return nil
		}
		if s.config.Scheduler.Select(task.Channels{hasCommitted, ctx.Done(), s.config.JournalClosed}) != 0 {
			return errWindowFull
		}
	}
}

// announceSequence tells all producers that their next mutations follow sequence.
// The outcome of those then does not depend on the marks that its flush evicts.
func (s *Server) announceSequence(sequence uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, producer := range slices.Sorted(maps.Keys(s.sessions)) {
		if receiver := s.sessions[producer]; receiver.numbersMutations {
			receiver.stream.Send(&pb.WriteResponse{CommittedSequence: &sequence, RequestIntervalMs: s.activity.intervalMs.Load()})
		}
	}
}
