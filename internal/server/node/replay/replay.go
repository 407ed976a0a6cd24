// Package replay moves the journal slices that a node's ranges have inherited into tree storage.
//
// Invariant: the slices of a range are committed in order, in steps of bounded
// memory, so that the next owner continues after the last committed step.
package replay

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

const (
	// While a query waits, a step reads no range that is not awaited after its first
	// shortStepRanges. Each range costs a round trip, however few bytes it has.
	shortStepRanges    = 256
	maxConcurrentReads = 6
	replayRetryDelay   = 250 * time.Millisecond
	// The writes that waited for a takeover get the processors and disks first. See journal/takeover.md.
	replayStartDelay = 40 * time.Millisecond
)

// SliceReader is *group.SliceReader.
type SliceReader interface {
	Read(ctx context.Context, state *cluster.State, rangeIndex uint32,
		visit func(*pb.ReadSliceResponse) (shouldContinue bool)) (last uint64, err error)
}

// Committer is the part of *flush.Committer that a Replayer uses.
type Committer interface {
	CommitUpdates(ctx context.Context, updates []writebuffer.Update) (unreadable tree.SkippedRangesError, err error)
}

// Config describes a Replayer.
type Config struct {
	Scheduler task.Scheduler
	// JournalID is the owner of the ranges to replay.
	JournalID cluster.JournalID
	Slices    SliceReader
	Committer Committer
	GetState  func() *cluster.State
	// StepBytes is about what a step reads before it flushes. The default is 48 MiB.
	StepBytes int64
}

// Replayer replays the ranges of one journal. It is safe for concurrent use.
type Replayer struct {
	config        Config
	hasWork       task.Signal
	replayedBytes atomic.Int64

	mutex     sync.Mutex
	isAwaited map[uint32]bool
	hasFailed map[uint32]bool
}

// New returns a replayer that starts with Run.
func New(config Config) *Replayer {
	return &Replayer{config: config, hasWork: task.NewSignal(), isAwaited: map[uint32]bool{}, hasFailed: map[uint32]bool{}}
}

// GetReplayedBytes returns the bytes that were read from journals.
func (r *Replayer) GetReplayedBytes() int64 { return r.replayedBytes.Load() }

// ApplyChanges starts the replay of the changed ranges that need one.
func (r *Replayer) ApplyChanges(changed []*cluster.Range) {
	if slices.ContainsFunc(changed, r.isPending) {
		r.hasWork.Notify()
	}
}

// IsFinished reports whether state has no range to replay.
func (r *Replayer) IsFinished(state *cluster.State) bool {
	return !slices.ContainsFunc(state.Ranges, r.isPending)
}

func (r *Replayer) isPending(record *cluster.Range) bool {
	return record.Owner == r.config.JournalID && len(record.Pending) > 0
}

// Prioritize moves a range that a query waits for to the front.
func (r *Replayer) Prioritize(index uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isAwaited[index] = true
}

// shouldPostpone reports whether queries wait for a range that can be replayed, and none for the range index.
func (r *Replayer) shouldPostpone(index uint32) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for awaited := range r.isAwaited {
		if !r.hasFailed[awaited] {
			return !r.isAwaited[index]
		}
	}
	return false
}

// listPending returns the ranges to replay: awaited ones first, failed ones last.
func (r *Replayer) listPending(state *cluster.State) []*cluster.Range {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var awaited, others, failed []*cluster.Range
	for _, record := range state.Ranges {
		switch {
		case !r.isPending(record):
			delete(r.isAwaited, record.Index)
		case r.hasFailed[record.Index]:
			failed = append(failed, record)
		case r.isAwaited[record.Index]:
			awaited = append(awaited, record)
		default:
			others = append(others, record)
		}
	}
	return slices.Concat(awaited, others, failed)
}

// Run replays until ctx ends.
func (r *Replayer) Run(ctx context.Context) {
	for r.config.Scheduler.Wait(ctx, r.hasWork) {
		r.config.Scheduler.Sleep(ctx, replayStartDelay)
		r.replayPending(ctx)
	}
}

func (r *Replayer) replayPending(ctx context.Context) {
	for ctx.Err() == nil {
		state := r.config.GetState()
		pending := r.listPending(state)
		if len(pending) == 0 {
			return
		}
		updates := r.readStep(ctx, state, pending)
		hasAdvanced := r.commitStep(ctx, updates)
		if !hasAdvanced {
			r.config.Scheduler.Sleep(ctx, replayRetryDelay)
		}
	}
}

// commitStep reports whether any range advanced.
func (r *Replayer) commitStep(ctx context.Context, updates []writebuffer.Update) bool {
	if len(updates) == 0 {
		return false
	}
	unreadable, err := r.config.Committer.CommitUpdates(ctx, updates)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, update := range updates {
		r.hasFailed[update.Base.Index] = unreadable[update.Base.Index] != nil
	}
	return err == nil && len(unreadable) < len(updates)
}

// readStep reads from the first pending slice of as many ranges as fit in a step.
func (r *Replayer) readStep(ctx context.Context, state *cluster.State, pending []*cluster.Range) []writebuffer.Update {
	step := &replayStep{limitBytes: cmp.Or(r.config.StepBytes, defaultStepBytes)}
	updates := make([]writebuffer.Update, len(pending))
	// The body returns no error, because a range that fails must not hold back the others.
	_ = r.config.Scheduler.ForEach(ctx, len(pending), maxConcurrentReads, func(ctx context.Context, position int) error {
		record := pending[position]
		if step.isFull() || (position >= shortStepRanges && r.shouldPostpone(record.Index)) {
			return nil
		}
		update, err := r.readRange(ctx, state, record, step)
		updates[position] = update
		if err != nil && ctx.Err() == nil {
			r.recordFailedRead(record.Index, err)
		}
		return nil
	})
	return slices.DeleteFunc(updates, func(update writebuffer.Update) bool { return update.Base == nil })
}

// readRange returns an update without a base if the step became full before the range had a whole block.
func (r *Replayer) readRange(
	ctx context.Context, state *cluster.State, record *cluster.Range, step *replayStep,
) (writebuffer.Update, error) {
	read := &rangeRead{step: step, deltas: writebuffer.Deltas{}}
	last, err := r.config.Slices.Read(ctx, state, record.Index, func(response *pb.ReadSliceResponse) bool {
		r.replayedBytes.Add(int64(response.SizeVT()))
		return read.addResponse(response)
	})
	err = errors.Join(err, read.err)
	if err != nil {
		return writebuffer.Update{}, err
	}
	if last == record.Flushed.Sequence && last < record.Pending[0].End {
		return writebuffer.Update{}, nil
	}
	return writebuffer.Update{Base: record, Deltas: read.deltas, Sequence: last}, nil
}

func (r *Replayer) recordFailedRead(index uint32, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.hasFailed[index] {
		slog.Error("cannot replay a range; retrying", "range", index, "error", err)
	}
	r.hasFailed[index] = true
}
