package cluster

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
)

// newTestState has the open journals 1 and 2. Journal 1 owns both ranges at epoch 1.
func newTestState() *State {
	state := NewState(1, 2)
	state.Journals[1], state.Journals[2] = &Journal{ID: 1}, &Journal{ID: 2}
	for index, r := range state.Ranges {
		state.Ranges[index] = r.Transfer(1, 0)
	}
	return state
}

func requireSteps(t *testing.T, state *State, decide Decision, expectedCount int) []Step {
	t.Helper()
	steps, err := decide(state)
	if err != nil || len(steps) != expectedCount {
		t.Fatalf("steps=%+v err=%v, expected %d steps", steps, err, expectedCount)
	}
	return steps
}

func TestNewOwnerInheritsEverySliceAndFlushesThemInEpochOrder(t *testing.T) {
	r := newTestState().Ranges[0].Advance(nil, 3).Transfer(2, 9).Transfer(1, 0).Transfer(2, 20)
	expected := []Slice{{Journal: 1, Epoch: 1, End: 9}, {Journal: 2, Epoch: 2}, {Journal: 1, Epoch: 3, End: 20}}
	if !slices.Equal(r.Pending, expected) || r.Epoch != 4 {
		t.Fatalf("range=%+v, expected epoch 4 and the slices %v", r, expected)
	}
	for _, step := range []struct {
		sequence     uint64
		flushed      Position
		pendingCount int
	}{{6, Position{1, 6}, 3}, {2, Position{1, 6}, 3}, {9, Position{2, 0}, 2}, {0, Position{3, 0}, 1}, {20, Position{4, 0}, 0}, {5, Position{4, 5}, 0}} {
		if r = r.Advance(nil, step.sequence); r.Flushed != step.flushed || len(r.Pending) != step.pendingCount {
			t.Fatalf("range=%+v, expected %+v", r, step)
		}
	}
}

func TestTransferDoesNotChangeAnotherCopyOfTheRange(t *testing.T) {
	base := Range{Owner: 1, Epoch: 2, Pending: append(make([]Slice, 0, 4), Slice{Journal: 2, Epoch: 1, End: 5})}
	first, _ := base.Transfer(2, 7), base.Transfer(2, 8)
	if first.Pending[1].End != 7 {
		t.Fatalf("Pending=%v, expected End=7", first.Pending)
	}
}

func TestSegmentIsReleasedOnlyByEveryRangeAtItsEpoch(t *testing.T) {
	coverage := []RangeEpoch{{0, 2}, {1, 2}}
	for _, test := range []struct {
		flushed       [2]Position
		expectedCount int
	}{
		{[2]Position{{2, 10}, {2, 10}}, 0},
		{[2]Position{{2, 10}, {2, 9}}, 1},
		{[2]Position{{2, 9}, {2, 10}}, 2},
		{[2]Position{{2, 10}, {1, 99}}, 1}, // A higher sequence number of an earlier journal.
		{[2]Position{{3, 0}, {3, 0}}, 0},   // Completed slices, which may end before the segment.
	} {
		state := &State{Ranges: []*Range{{Flushed: test.flushed[0]}, {Flushed: test.flushed[1]}}}
		if actual := state.SkipReleased(coverage, 10); len(actual) != test.expectedCount {
			t.Errorf("unreleased=%v for %+v", actual, test)
		}
	}
}

func TestEndIsDecidedOnceAndOnlyAfterTheSealHasBegun(t *testing.T) {
	state := newTestState()
	requireSteps(t, state, DecideEnd(1, 5), 0)
	state.Journals[1] = requireSteps(t, state, BeginSeal(1, 99), 1)[0].Journal
	state.Journals[1] = requireSteps(t, state, DecideEnd(1, 5), 1)[0].Journal
	requireSteps(t, state, DecideEnd(1, 6), 0)
	requireSteps(t, state, BeginSeal(1), 0)
	if actual := state.Journals[1]; actual.State != Sealed || actual.End != 5 {
		t.Fatalf("journal=%+v, expected it sealed at 5", actual)
	}
}

func TestFencedNodeCommitsNothing(t *testing.T) {
	sealing, deleted := newTestState(), newTestState()
	sealing.Journals[1].State = Sealing
	delete(deleted.Journals, 1)
	for _, state := range []*State{sealing, deleted} {
		for _, decide := range []Decision{CommitFlushes(1, []Flush{{Base: state.Ranges[0]}}), HandOff(1, 5, []Move{{RangeEpoch{0, 1}, 2}})} {
			if steps, err := decide(state); !errors.Is(err, ErrFenced) {
				t.Errorf("steps=%+v err=%v, expected %v", steps, err, ErrFenced)
			}
		}
	}
}

func TestFlushSkipsARangeThatChangedSinceItsBase(t *testing.T) {
	state := newTestState()
	decide := CommitFlushes(1, []Flush{{Base: state.Ranges[0], Root: []byte("a"), Sequence: 4}, {Base: state.Ranges[1], Root: []byte("b"), Sequence: 4}})
	state.Ranges[0] = state.Ranges[0].Advance(nil, 6) // The same epoch and root.
	state.Ranges[0].Revision++
	step := requireSteps(t, state, decide, 1)[0]
	if string(step.Range.Root) != "b" || step.Range.Flushed != (Position{1, 4}) || !slices.Contains(step.Guards, state.Journals[1]) {
		t.Fatalf("step=%+v, expected the root and the position of range 1, guarded by the owner's journal", step)
	}
}

func TestHandOffAlwaysEndsTheEpoch(t *testing.T) {
	for target, expectedOwner := range map[Journal]JournalID{{ID: 2}: 2, {ID: 2, State: Sealing}: 1, {ID: 2, Draining: true}: 1, {ID: 3}: 1} {
		state := newTestState()
		delete(state.Journals, 2)
		state.Journals[target.ID] = &target
		decide := HandOff(1, 5, []Move{{RangeEpoch{0, 1}, 2}})
		step := requireSteps(t, state, decide, 1)[0]
		if r := step.Range; r.Owner != expectedOwner || r.Epoch != 2 || !slices.Equal(r.Pending, []Slice{{Journal: 1, Epoch: 1, End: 5}}) || !slices.Contains(step.Guards, state.Journals[r.Owner]) {
			t.Errorf("target=%+v gives range=%+v, expected the guarded owner %v at epoch 2", target, r, expectedOwner)
		}
		state.Ranges[0] = step.Range
		requireSteps(t, state, decide, 0)
	}
}

func TestJournalIsDeletedOnlyWhenSealedAndUnreferenced(t *testing.T) {
	state := newTestState()
	state.Journals[1].State, state.Journals[3] = Sealed, &Journal{ID: 3, State: Sealing}
	state.Ranges[0] = state.Ranges[0].Transfer(2, 5).Advance(nil, 5)
	requireSteps(t, state, DeleteReleasedJournals(state), 0)
	state.Ranges[1] = state.Ranges[1].Transfer(2, 5)
	requireSteps(t, state, DeleteReleasedJournals(state), 0)
	state.Ranges[1] = state.Ranges[1].Advance(nil, 5)
	if actual := requireSteps(t, state, DeleteReleasedJournals(state), 1)[0].DeleteJournal.ID; actual != 1 || !state.IsReady() {
		t.Fatalf("deleted journal %v with IsReady=%t, expected 1 and true", actual, state.IsReady())
	}
}

func TestJSONLogShowsAJournalIDInHexadecimal(t *testing.T) {
	var output bytes.Buffer
	slog.New(slog.NewJSONHandler(&output, nil)).Info("opened", "journal", JournalID(0xb7db6a1c00000001))
	if expected := `"journal":"b7db6a1c00000001"`; !strings.Contains(output.String(), expected) {
		t.Fatalf("the log has %s, expected %s", &output, expected)
	}
}

func TestOnlyTheOldestOpenJournalIsSelected(t *testing.T) {
	state := NewState(1, 1)
	state.Journals = map[JournalID]*Journal{1: {ID: 1, CreateRevision: 7}, 2: {ID: 2, CreateRevision: 6}, 3: {ID: 3, CreateRevision: 5, State: Sealing}}
	for id := range JournalID(5) {
		if actual, expected := state.IsOldestOpen(id), id == 2; actual != expected {
			t.Errorf("IsOldestOpen(%v) returned %t, expected %t", id, actual, expected)
		}
	}
}
