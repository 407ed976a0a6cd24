package node

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/node/writebuffer"
	"github.com/phasordb/phasordb/internal/pb"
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

// replayer moves the inherited slices of the node's ranges into tree storage.
type replayer struct {
	*incarnation
	hasWork       clock.Signal
	replayedBytes atomic.Int64

	queueMutex sync.Mutex
	isAwaited  map[uint32]bool
	hasFailed  map[uint32]bool
}

func newReplayer(inc *incarnation) *replayer {
	return &replayer{incarnation: inc, hasWork: clock.NewSignal(), isAwaited: map[uint32]bool{}, hasFailed: map[uint32]bool{}}
}

// prioritize moves a range that a query waits for to the front.
func (r *replayer) prioritize(index uint32) {
	r.queueMutex.Lock()
	defer r.queueMutex.Unlock()
	r.isAwaited[index] = true
}

// shouldPostpone reports whether queries wait for a range that can be replayed, and none for the range index.
func (r *replayer) shouldPostpone(index uint32) bool {
	r.queueMutex.Lock()
	defer r.queueMutex.Unlock()
	for awaited := range r.isAwaited {
		if !r.hasFailed[awaited] {
			return !r.isAwaited[index]
		}
	}
	return false
}

// listPending returns the ranges to replay: awaited ones first, failed ones last.
func (r *replayer) listPending(state *cluster.State) []*cluster.Range {
	r.queueMutex.Lock()
	defer r.queueMutex.Unlock()
	var awaited, others, failed []*cluster.Range
	for _, record := range state.Ranges {
		switch {
		case record.Owner != r.journal.ID || len(record.Pending) == 0:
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

func (r *replayer) run() {
	for r.hasWork.Wait(r.ctx) && clock.Sleep(r.ctx, replayStartDelay) {
		for r.ctx.Err() == nil {
			state := r.Config.Snapshot()
			pending := r.listPending(state)
			if len(pending) == 0 {
				break
			}
			if updates := r.readStep(state, pending); len(updates) == 0 || !r.commitStep(updates) {
				clock.Sleep(r.ctx, replayRetryDelay)
			}
		}
	}
}

// commitStep reports whether any range advanced.
func (r *replayer) commitStep(updates []writebuffer.Update) bool {
	damage, err := r.commitUpdates(updates)
	r.queueMutex.Lock()
	defer r.queueMutex.Unlock()
	for index := range damage {
		r.hasFailed[index] = true
	}
	return err == nil && len(damage) < len(updates)
}

// readStep reads from the first pending slice of as many ranges as fit in a step.
func (r *replayer) readStep(state *cluster.State, pending []*cluster.Range) []writebuffer.Update {
	step := new(replayStep)
	updates := make([]writebuffer.Update, len(pending))
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for position, record := range pending {
		if position >= shortStepRanges && r.shouldPostpone(record.Index) {
			continue
		}
		group.Go(func() error {
			if !step.isFull() {
				var err error
				updates[position], err = r.readRange(state, record, step)
				r.recordRead(record.Index, err)
			}
			return nil
		})
	}
	_ = group.Wait() // A range that fails must not hold back the others.
	return slices.DeleteFunc(updates, func(update writebuffer.Update) bool { return update.Base == nil })
}

// readRange returns an update without a base if the step became full before the range had a whole block.
func (r *replayer) readRange(state *cluster.State, record *cluster.Range, step *replayStep) (writebuffer.Update, error) {
	read := &rangeRead{step: step, deltas: writebuffer.Deltas{}}
	last, err := r.sliceReader.Read(r.ctx, state, record.Index, func(response *pb.ReadSliceResponse) bool {
		r.replayedBytes.Add(int64(response.SizeVT()))
		return read.addResponse(response)
	})
	if err = errors.Join(err, read.err); err != nil {
		return writebuffer.Update{}, err
	}
	if last == record.Flushed.Sequence && last < record.Pending[0].End {
		return writebuffer.Update{}, nil
	}
	return writebuffer.Update{Base: record, Deltas: read.deltas, Sequence: last}, nil
}

func (r *replayer) recordRead(index uint32, err error) {
	r.queueMutex.Lock()
	defer r.queueMutex.Unlock()
	if err != nil && !r.hasFailed[index] && r.ctx.Err() == nil {
		slog.Error("cannot replay a range; retrying", "range", index, "error", err)
	}
	r.hasFailed[index] = err != nil
}
