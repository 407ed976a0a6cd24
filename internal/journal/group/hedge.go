package group

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const maxConcurrentAttempts = 2

// hedgedRead is one call of SliceReader.Read.
//
// Invariant: every attempt that is not canceled is at cursor.Last, because the first one to advance cancels the other.
type hedgedRead struct {
	reader *SliceReader
	state  *cluster.State
	visit  func(*pb.ReadSliceResponse) (shouldContinue bool)
	// hasChanged is notified after each response, and at the end of each attempt.
	hasChanged task.Signal

	mutex          task.Mutex
	cursor         protocol.SliceCursor
	isStopped      bool
	waitingMembers []*cluster.Replica
	attempts       []*readAttempt // The oldest is first.
	failures       error
}

// readAttempt is one request to one member.
type readAttempt struct {
	member *cluster.Replica
	cursor protocol.SliceCursor
	// hedgeDelay is the delay that was in effect when the attempt started.
	hedgeDelay time.Duration
	cancel     context.CancelFunc
	isCanceled bool
}

func (h *hedgedRead) isFinished() bool { return h.isStopped || h.cursor.IsDone() }

// runPass returns when the read is finished or each member has failed once. No attempt outlives it.
func (h *hedgedRead) runPass(ctx context.Context, members []*cluster.Replica, timeout time.Duration) error {
	h.waitingMembers, h.failures = members, nil
	var hedgeDelay time.Duration
	for isSilent := false; ; isSilent = !h.waitForChange(hedgeDelay) {
		h.mutex.Lock()
		// The time that visit takes is not silence.
		hasChanged := task.TryReceive(h.hasChanged)
		shouldHedge := isSilent && !hasChanged && len(h.attempts) < maxConcurrentAttempts
		if !h.isFinished() && len(h.waitingMembers) > 0 && (len(h.attempts) == 0 || shouldHedge) {
			h.startAttempt(ctx, timeout, hedgeDelay)
		}
		isIdle := len(h.attempts) == 0
		h.mutex.Unlock()
		if isIdle {
			return h.failures
		}
		hedgeDelay = h.reader.getHedgeDelay()
	}
}

// waitForChange needs no context, because the attempts end with theirs.
func (h *hedgedRead) waitForChange(timeout time.Duration) (hasChanged bool) {
	scheduler := h.reader.client.Scheduler
	ctx, cancel := scheduler.WithTimeout(context.Background(), timeout)
	defer cancel()
	return scheduler.Wait(ctx, h.hasChanged)
}

func (h *hedgedRead) startAttempt(ctx context.Context, timeout, hedgeDelay time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	attempt := &readAttempt{member: h.waitingMembers[0], cursor: h.cursor, hedgeDelay: hedgeDelay, cancel: cancel}
	h.waitingMembers = h.waitingMembers[1:]
	h.attempts = append(h.attempts, attempt)
	request := attempt.cursor.MakeRequest()
	request.Target = protocol.MakeTarget(h.state, attempt.member.ID)
	client := h.reader.client
	client.Scheduler.Go(func() {
		defer cancel()
		consume := func(response *pb.ReadSliceResponse) error { return h.consumeResponse(attempt, response) }
		replica := client.Network.Replica(attempt.member.Address)
		err := transport.ReceiveWhileActive(ctx, client.Scheduler, timeout, replica.ReadSlice, request, consume)
		h.endAttempt(attempt, err)
	})
}

func (h *hedgedRead) consumeResponse(attempt *readAttempt, response *pb.ReadSliceResponse) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if attempt.isCanceled || h.isFinished() {
		return transport.ErrStopStream
	}
	if err := attempt.cursor.Advance(response); err != nil {
		return err
	}
	if attempt.cursor.Last > h.cursor.Last {
		h.cursor = attempt.cursor
		h.recordWinner(attempt)
		h.cancelOtherAttempts(attempt)
	}
	h.isStopped = !h.visit(response)
	h.hasChanged.Notify()
	if h.isStopped && !h.cursor.IsDone() {
		h.cancelOtherAttempts(attempt)
		return transport.ErrStopStream
	}
	return nil
}

// recordWinner tells the reader whether a hedge was useful.
func (h *hedgedRead) recordWinner(winner *readAttempt) {
	winnerIndex := slices.Index(h.attempts, winner)
	for index, other := range h.attempts {
		switch {
		case other.isCanceled:
		case index < winnerIndex:
			h.reader.penalizeMember(other.member.ID)
		case index > winnerIndex:
			h.reader.raiseHedgeDelay(other.hedgeDelay)
		}
	}
}

// cancelOtherAttempts queues their members again, because the member of kept may lack later records.
func (h *hedgedRead) cancelOtherAttempts(kept *readAttempt) {
	for _, other := range h.attempts {
		if other != kept && !other.isCanceled {
			other.isCanceled = true
			other.cancel()
			h.waitingMembers = append(h.waitingMembers, other.member)
		}
	}
}

func (h *hedgedRead) endAttempt(attempt *readAttempt, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !attempt.isCanceled && !h.isFinished() {
		h.reader.penalizeMember(attempt.member.ID)
		h.failures = errors.Join(h.failures, err)
	}
	h.attempts = slices.DeleteFunc(h.attempts, func(other *readAttempt) bool { return other == attempt })
	h.hasChanged.Notify()
}
