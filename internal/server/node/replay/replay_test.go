package replay

import (
	"slices"
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
)

func TestReplayStepIsShortOnlyWhileAQueryWaits(t *testing.T) {
	const rangeCount, owner, awaited = 4096, 1, 4000
	for name, test := range map[string]struct {
		prepare       func(*Replayer, *cluster.State)
		expectedCount int
	}{
		"no query":  {func(*Replayer, *cluster.State) {}, rangeCount},
		"one range": {func(r *Replayer, _ *cluster.State) { r.Prioritize(awaited) }, shortStepRanges},
		"all ranges": {func(r *Replayer, _ *cluster.State) {
			for index := range uint32(rangeCount) {
				r.Prioritize(index)
			}
		}, rangeCount},
		"failed range": {func(r *Replayer, _ *cluster.State) {
			r.Prioritize(awaited)
			r.hasFailed[awaited] = true
		}, rangeCount},
		"moved range": {func(r *Replayer, state *cluster.State) {
			r.Prioritize(0)
			state.Ranges[0].Owner++
		}, rangeCount - 1},
	} {
		t.Run(name, func(t *testing.T) {
			state := cluster.NewState(1, rangeCount)
			for index := range state.Ranges { // An empty slice needs no replica.
				state.Ranges[index] = &cluster.Range{Index: uint32(index), Epoch: 1, Owner: owner, Pending: []cluster.Slice{{}}}
			}
			r := New(Config{Scheduler: task.System, JournalID: owner, Slices: group.NewSliceReader(group.Client{})})
			test.prepare(r, state)
			updates := r.readStep(t.Context(), state, r.listPending(state), &replayStep{limitBytes: defaultStepBytes})
			hasAwaited := slices.ContainsFunc(updates, func(update writebuffer.Update) bool { return update.Base.Index == awaited })
			if len(updates) != test.expectedCount || !hasAwaited {
				t.Fatalf("the step has %d ranges and hasAwaited=%t, expected %d and true", len(updates), hasAwaited, test.expectedCount)
			}
		})
	}
}
