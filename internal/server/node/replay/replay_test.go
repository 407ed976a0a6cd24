package replay

import (
	"fmt"
	"slices"
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestReplayStepHasABoundedRangeCountAndBeginsWithAwaitedRanges(t *testing.T) {
	const rangeCount, owner, awaited = 4096, 1, 4000
	const maxStepRanges = defaultStepBytes/sliceCostBytes + maxConcurrentReads
	for name, test := range map[string]struct {
		prepare        func(*Replayer)
		expectsAwaited bool
	}{
		"no query":  {func(*Replayer) {}, false},
		"one range": {func(r *Replayer) { r.Prioritize(awaited) }, true},
		"failed range": {func(r *Replayer) {
			r.Prioritize(awaited)
			r.hasFailed[awaited] = true
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			state := cluster.NewState(1, rangeCount)
			for index := range state.Ranges { // An empty slice needs no replica.
				state.Ranges[index] = &cluster.Range{Index: uint32(index), Epoch: 1, Owner: owner, Pending: []cluster.Slice{{}}}
			}
			r := New(Config{Scheduler: task.System, JournalID: owner, Slices: group.NewSliceReader(group.Client{})})
			test.prepare(r)
			updates := r.readStep(t.Context(), state, r.listPending(state), &replayStep{limitBytes: defaultStepBytes})
			hasAwaited := slices.ContainsFunc(updates, func(update writebuffer.Update) bool { return update.Base.Index == awaited })
			if len(updates) == 0 || len(updates) > maxStepRanges || hasAwaited != test.expectsAwaited {
				t.Fatalf("the step has %d ranges and hasAwaited=%t, expected 1 to %d and %t",
					len(updates), hasAwaited, maxStepRanges, test.expectsAwaited)
			}
		})
	}
}

// Each range stays pending, as one does that keeps spilling, and a step has room for only one.
func TestAwaitedRangesTakeTurns(t *testing.T) {
	const rangeCount, owner = 3, 1
	state := cluster.NewState(1, rangeCount)
	r := New(Config{Scheduler: task.System, JournalID: owner})
	for index := range state.Ranges {
		state.Ranges[index] = &cluster.Range{Index: uint32(index), Epoch: 1, Owner: owner, Pending: []cluster.Slice{{}}}
		r.Prioritize(uint32(index))
	}
	for step := range 2 * rangeCount {
		actual := r.listPending(state)[0].Index
		if expected := uint32(step % rangeCount); actual != expected {
			t.Fatalf("step %d begins with range %d, expected %d", step, actual, expected)
		}
		r.lastSteps[actual] = step + 1
	}
}

func TestReaderOfASpilledRangeAlsoAwaitsTheInheritedSlicesOfOthers(t *testing.T) {
	const owner, spilledEpoch, inheritedEpoch = 1, 2, 1
	state := cluster.NewState(1, 4)
	for index, epoch := range []uint64{spilledEpoch, spilledEpoch, spilledEpoch, inheritedEpoch} {
		state.Ranges[index] = &cluster.Range{Index: uint32(index), Epoch: spilledEpoch, Owner: owner, Pending: []cluster.Slice{{Epoch: epoch}}}
	}
	r := New(Config{Scheduler: task.System, JournalID: owner})
	r.Prioritize(1)
	r.Prioritize(2)
	r.lastSteps[1], r.lastSteps[2] = 1, 2
	var actual []uint32
	for _, record := range r.listPending(state) {
		actual = append(actual, record.Index)
	}
	if expected := []uint32{3, 1, 2, 0}; !slices.Equal(actual, expected) {
		t.Fatalf("the order of the ranges is %v, expected %v", actual, expected)
	}
}

// Each range stays pending, as one does that keeps spilling, and a step has room for only one.
func TestKnownIssueAwaitedRangesStarveAnotherSpilledRange(t *testing.T) {
	const owner, stepCount, unawaitedIndex = 1, 100, 2
	state := cluster.NewState(1, unawaitedIndex+1)
	for index := range state.Ranges {
		state.Ranges[index] = &cluster.Range{Index: uint32(index), Epoch: 1, Owner: owner, Pending: []cluster.Slice{{Epoch: 1}}}
	}
	r := New(Config{Scheduler: task.System, JournalID: owner})
	r.Prioritize(0)
	r.Prioritize(1)
	for step := range stepCount {
		r.lastSteps[r.listPending(state)[0].Index] = step + 1
	}
	var err error
	if r.lastSteps[unawaitedIndex] == 0 {
		err = fmt.Errorf("range %d had none of %d steps", unawaitedIndex, stepCount)
	}
	expectedfailure.RequireFailure(t, err, "had none of")
}
