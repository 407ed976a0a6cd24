package writebuffer_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/series"
)

func TestReadRunsTheBarrierAfterTheReplayAndPutsOwnWritesOverTheReplayedRoot(t *testing.T) {
	f := newFixture()
	f.state.Ranges[0] = f.state.Ranges[0].Transfer(2, 9)
	f.owned = f.set.Add(cluster.RangeEpoch{Epoch: 2})
	f.writePoint(1)
	var steps []string
	query := f.makeQuery()
	query.WaitForReplay = func(listReplaying func(*cluster.State) []uint32) error {
		for len(listReplaying(f.state)) > 0 {
			steps, f.state.Ranges[0] = append(steps, "replay"), f.state.Ranges[0].Advance([]byte("replayed"), 9)
		}
		return nil
	}
	query.ConfirmOpen = func() error {
		steps = append(steps, "barrier")
		return nil
	}
	snapshots, err := f.set.Read(query)
	if expected := []string{"replay", "barrier"}; err != nil || !slices.Equal(steps, expected) {
		t.Fatalf("steps=%v err=%v, expected %v", steps, err, expected)
	}
	if actual := snapshots[0]; string(actual.Root) != "replayed" || len(actual.Deltas[streamID]) != 1 {
		t.Fatalf("snapshot=%v, expected the replayed root and one delta", actual)
	}
}

func TestReadFailsIfTheBarrierFails(t *testing.T) {
	f := newFixture()
	query := f.makeQuery()
	query.ConfirmOpen = func() error { return cluster.ErrFenced }
	if _, err := f.set.Read(query); !errors.Is(err, cluster.ErrFenced) {
		t.Fatalf("err=%v, expected %v", err, cluster.ErrFenced)
	}
}

func TestReadIsRefusedIfTheRangeMovesDuringTheBarrier(t *testing.T) {
	for name, move := range map[string]func(*fixture){
		"handoff has begun":    func(f *fixture) { f.owned.StopServing() },
		"mirror has new epoch": func(f *fixture) { f.state.Ranges[0] = f.state.Ranges[0].Transfer(2, 1) },
		"range is removed":     func(f *fixture) { f.set.Remove(f.owned) },
	} {
		f := newFixture()
		query := f.makeQuery()
		query.ConfirmOpen = func() error {
			move(f)
			return nil
		}
		if _, err := f.set.Read(query); !series.HasCode(err, series.CodeNotOwner) {
			t.Errorf("%s: err=%v, expected code %s", name, err, series.CodeNotOwner)
		}
	}
}
