// Package replay moves the journal slices that a node's ranges have inherited, and those of their spilled mutations, into tree storage.
//
// Invariant: the slices of a range are committed in order, in steps of bounded
// memory, so that the next owner continues after the last committed step.
package replay

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/dedup"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

const (
	// A step has one concurrent read for each minReadBytes.
	maxConcurrentReads = 6
	minReadBytes       = 2 << 20
	replayRetryDelay   = 250 * time.Millisecond
	// After a failed commit, a step has at most probeStepBytes, so that an outage of the object store costs little processor time.
	// Each success then multiplies that limit by stepGrowth.
	probeStepBytes = 64 << 10
	stepGrowth     = 4
)

// SliceReader is *group.SliceReader.
type SliceReader interface {
	Read(ctx context.Context, state *cluster.State, base *cluster.Range, maxBytes int64,
		visit func(*pb.ReadSliceResponse) (shouldContinue bool)) (last uint64, err error)
}

// Committer is *flush.Flusher.
type Committer interface {
	CommitReplay(ctx context.Context, updates []writebuffer.Update) (unreadable tree.SkippedRangesError, err error)
}

// Config describes a Replayer.
type Config struct {
	Scheduler task.Scheduler
	// JournalID is the owner of the ranges to replay.
	JournalID cluster.JournalID
	Slices    SliceReader
	Committer Committer
	GetState  func() *cluster.State
	// AddSpilledSlice, unless nil, is that of writebuffer.Set.
	AddSpilledSlice func(*cluster.Range) *cluster.Range
	// StepBytes is about the most that a step reads before it flushes. The default is 32 MiB.
	StepBytes int64
	// AddMarks receives the marks of the inherited blocks that a step is about to commit, if they have any. An error prevents that commit.
	AddMarks func(ctx context.Context, base *cluster.Range, replayed dedup.Table) error
	// OnRead, if not nil, receives in one call all inherited blocks of base that a step is about to commit.
	OnRead func(base *cluster.Range, blocks []Block)
}

// Replayer replays the ranges of one journal. It is safe for concurrent use.
type Replayer struct {
	config        Config
	hasWork       task.Signal
	replayedBytes atomic.Int64
	// reducedStepBytes, unless 0, limits the steps after a failed commit.
	reducedStepBytes atomic.Int64

	mutex     sync.Mutex
	isAwaited map[uint32]bool
	hasFailed map[uint32]bool
	// lastSteps has the value of stepCount at the last step of each pending range.
	lastSteps map[uint32]int
	stepCount int
}

// New returns a replayer that starts with Run.
func New(config Config) *Replayer {
	return &Replayer{
		config: config, hasWork: task.NewSignal(), isAwaited: map[uint32]bool{}, hasFailed: map[uint32]bool{}, lastSteps: map[uint32]int{},
	}
}

// GetReplayedBytes returns the bytes that were read from journals.
func (r *Replayer) GetReplayedBytes() int64 { return r.replayedBytes.Load() }

// ApplyChanges starts the replay of the changed ranges that need one.
func (r *Replayer) ApplyChanges(changed []*cluster.Range) {
	if slices.ContainsFunc(changed, r.isPending) {
		r.hasWork.Notify()
	}
}

// NotifySpill starts the replay of the ranges that have just spilled.
func (r *Replayer) NotifySpill() { r.hasWork.Notify() }

// IsFinished reports whether state has no inherited slice to replay.
func (r *Replayer) IsFinished(state *cluster.State) bool {
	return !slices.ContainsFunc(state.Ranges, r.isPending)
}

func (r *Replayer) isPending(record *cluster.Range) bool {
	return record.Owner == r.config.JournalID && len(record.Pending) > 0
}

// hasInheritedSlice and hasSpilledSlice require a pending slice.
func hasInheritedSlice(record *cluster.Range) bool { return record.Pending[0].Epoch != record.Epoch }

func hasSpilledSlice(record *cluster.Range) bool {
	return record.Pending[len(record.Pending)-1].Epoch == record.Epoch
}

// Prioritize moves a range that a query waits for to the front.
func (r *Replayer) Prioritize(index uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isAwaited[index] = true
}

// listPending returns the ranges to replay: awaited ones first, failed ones last. The others
// take turns, because a segment is freed only when all of its ranges have advanced past it.
// So do the awaited ones, because one that keeps spilling never ends.
func (r *Replayer) listPending(state *cluster.State) []*cluster.Range {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var awaited, others, failed []*cluster.Range
	for _, record := range state.Ranges {
		if record.Owner == r.config.JournalID && r.config.AddSpilledSlice != nil {
			record = r.config.AddSpilledSlice(record)
		}
		switch {
		case !r.isPending(record):
			delete(r.isAwaited, record.Index)
			delete(r.lastSteps, record.Index)
		case r.hasFailed[record.Index]:
			failed = append(failed, record)
		case r.isAwaited[record.Index]:
			awaited = append(awaited, record)
		default:
			others = append(others, record)
		}
	}
	// A range keeps spilling while any other has inherited slices, so its reader waits for those too.
	if slices.ContainsFunc(awaited, hasSpilledSlice) {
		for _, record := range others {
			if hasInheritedSlice(record) {
				awaited = append(awaited, record)
			}
		}
		others = slices.DeleteFunc(others, hasInheritedSlice)
	}
	compareLastSteps := func(a, b *cluster.Range) int { return cmp.Compare(r.lastSteps[a.Index], r.lastSteps[b.Index]) }
	slices.SortStableFunc(awaited, compareLastSteps)
	slices.SortStableFunc(others, compareLastSteps)
	return slices.Concat(awaited, others, failed)
}

// Run replays until ctx ends.
func (r *Replayer) Run(ctx context.Context) {
	for r.config.Scheduler.Wait(ctx, r.hasWork) {
		if !r.IsFinished(r.config.GetState()) { // A spill causes no backlog.
			r.waitForBacklog(ctx)
		}
		r.replayPending(ctx)
	}
}

// replayPending reads each step while the previous one, which has other ranges, is flushed and committed.
func (r *Replayer) replayPending(ctx context.Context) {
	scheduler := r.config.Scheduler
	admission.StartSlowly(ctx)
	var previous runningCommit
	var hasAdvanced bool
	for ctx.Err() == nil {
		state := r.config.GetState()
		pending := slices.DeleteFunc(r.listPending(state), previous.hasRange)
		if len(pending) == 0 && len(previous.ranges) == 0 {
			return
		}
		if hasAdvanced && len(previous.ranges) == 0 { // The last step had all ranges. The other half is now read during this commit.
			pending = pending[:(len(pending)+1)/2]
		}
		step := &replayStep{limitBytes: cmp.Or(r.config.StepBytes, defaultStepBytes)}
		if reducedBytes := r.reducedStepBytes.Load(); reducedBytes > 0 {
			step.limitBytes = min(step.limitBytes, reducedBytes)
		}
		updates := r.readStep(ctx, state, pending, step)
		if hasAdvanced = previous.wait(); !hasAdvanced && (len(previous.ranges) > 0 || len(updates) == 0) {
			scheduler.Sleep(ctx, replayRetryDelay)
		}
		previous = r.startCommit(ctx, updates)
	}
	previous.wait()
}

// runningCommit is a step that is being flushed and committed. The zero value has no ranges.
type runningCommit struct {
	ranges map[uint32]bool
	result task.Calls[bool]
}

func (r *Replayer) startCommit(ctx context.Context, updates []writebuffer.Update) runningCommit {
	if len(updates) == 0 {
		return runningCommit{}
	}
	commit := runningCommit{ranges: map[uint32]bool{}}
	for _, update := range updates {
		commit.ranges[update.Base.Index] = true
	}
	commit.result = task.StartCalls(r.config.Scheduler, 1, func(int) bool { return r.commitStep(ctx, updates) })
	return commit
}

func (c runningCommit) hasRange(record *cluster.Range) bool { return c.ranges[record.Index] }

// wait may be called once.
func (c runningCommit) wait() (hasAdvanced bool) {
	if len(c.ranges) > 0 {
		_, hasAdvanced = c.result.Next()
	}
	return hasAdvanced
}

// commitStep reports whether any range advanced.
func (r *Replayer) commitStep(ctx context.Context, updates []writebuffer.Update) bool {
	unreadable, err := r.config.Committer.CommitReplay(ctx, updates)
	r.adjustStepSize(ctx, err != nil)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stepCount++
	for _, update := range updates {
		r.lastSteps[update.Base.Index] = r.stepCount
		r.hasFailed[update.Base.Index] = unreadable[update.Base.Index] != nil
	}
	return err == nil && len(unreadable) < len(updates)
}

// adjustStepSize follows each commit. At the end of an outage, all nodes would otherwise begin whole steps in the same instant.
func (r *Replayer) adjustStepSize(ctx context.Context, hasFailed bool) {
	switch reducedBytes := r.reducedStepBytes.Load(); {
	case hasFailed:
		r.reducedStepBytes.Store(probeStepBytes)
	case reducedBytes == probeStepBytes:
		admission.ResetShare(ctx)
		fallthrough
	case reducedBytes < defaultStepBytes:
		r.reducedStepBytes.Store(stepGrowth * reducedBytes)
	default:
		r.reducedStepBytes.Store(0)
	}
}

// readStep reads from the pending slices of as many ranges as fit in step. Each concurrent
// read has its own share, so that the replicas need not send blocks for which the step has no room.
func (r *Replayer) readStep(
	ctx context.Context, state *cluster.State, pending []*cluster.Range, step *replayStep,
) []writebuffer.Update {
	updates := make([]writebuffer.Update, len(pending))
	readCount := min(int(max(step.limitBytes/minReadBytes, 1)), maxConcurrentReads, len(pending))
	var startedCount atomic.Int64
	// The body returns no error, because a range that fails must not hold back the others.
	_ = r.config.Scheduler.ForEach(ctx, readCount, readCount, func(ctx context.Context, _ int) error {
		for shareBytes := step.limitBytes / int64(readCount); shareBytes > 0 && step.hasRoomForRange(); {
			position := int(startedCount.Add(1)) - 1
			if position >= len(pending) {
				break
			}
			record := pending[position]
			read := &rangeRead{step: step, deltas: writebuffer.Deltas{}}
			update, err := r.readRange(ctx, state, record, read, shareBytes)
			updates[position] = update
			shareBytes -= read.sizeBytes
			if err != nil && ctx.Err() == nil {
				r.recordFailedRead(record.Index, err)
			}
		}
		return nil
	})
	return slices.DeleteFunc(updates, func(update writebuffer.Update) bool { return update.Base == nil })
}

// readRange returns an update without a base if the step became full before the range had a whole block.
// It reads as many inherited slices as fit, because each step of a range rewrites the edges of all its streams.
func (r *Replayer) readRange(
	ctx context.Context, state *cluster.State, record *cluster.Range, read *rangeRead, maxBytes int64,
) (writebuffer.Update, error) {
	last, hasAdvanced, err := r.readSlice(ctx, state, record, read, maxBytes)
	if !hasAdvanced {
		return writebuffer.Update{}, err
	}
	update, blocks := writebuffer.Update{Base: record, Deltas: read.deltas, Sequence: last}, read.blocks
	// A spilled slice has its own step, whose commit must exclude the node's flushes.
	for index := 1; index < len(record.Pending) && record.Pending[index].Epoch != record.Epoch; index++ {
		if last < record.Pending[index-1].End || read.sizeBytes >= maxBytes || read.step.isFull() {
			break
		}
		// A failed read leaves the update as it is. The next step begins with that slice, and reports the error.
		read.deltas = maps.Clone(read.deltas)
		if last, hasAdvanced, _ = r.readSlice(ctx, state, record.CompleteSlices(index), read, maxBytes-read.sizeBytes); !hasAdvanced {
			break
		}
		update, blocks = writebuffer.Update{Base: record, Deltas: read.deltas, PrecedingSliceCount: index, Sequence: last}, read.blocks
	}
	if hasInheritedSlice(record) && r.config.OnRead != nil {
		r.config.OnRead(record, blocks)
	}
	return update, nil
}

// readSlice adds to read from the first pending slice of record. Without hasAdvanced, nothing that it has added may be committed.
func (r *Replayer) readSlice(
	ctx context.Context, state *cluster.State, record *cluster.Range, read *rangeRead, maxBytes int64,
) (last uint64, hasAdvanced bool, err error) {
	defer read.addSliceCost()
	var cost time.Duration
	var replayedMarks dedup.Table
	last, err = r.config.Slices.Read(ctx, state, record, maxBytes, func(response *pb.ReadSliceResponse) bool {
		sizeBytes := response.SizeVT()
		r.replayedBytes.Add(int64(sizeBytes))
		cost += admission.MessageCost + time.Duration(sizeBytes)*admission.EncodedByteCost
		position := cluster.Position{Epoch: record.Flushed.Epoch, Sequence: response.Span.GetLast()}
		replayedMarks.AddSummaries(response.Marks, position)
		return read.addResponse(position.Epoch, response)
	})
	// A wait during the read would look like a slow replica.
	err = errors.Join(err, read.err, admission.Charge(ctx, admission.Flush, cost))
	if err == nil && hasInheritedSlice(record) && !replayedMarks.IsEmpty() { // The node has the marks of its own records.
		err = r.config.AddMarks(ctx, record, replayedMarks)
	}
	return last, err == nil && (last > record.Flushed.Sequence || last >= record.Pending[0].End), err
}

func (r *Replayer) recordFailedRead(index uint32, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.hasFailed[index] {
		slog.Error("cannot replay a range; retrying", "range", index, "error", err)
	}
	r.hasFailed[index] = true
}
