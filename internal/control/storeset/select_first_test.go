package storeset

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
)

type laggingConfigStore struct {
	ConfigStore
	snapshot, current *cluster.State
}

func (s laggingConfigStore) Snapshot() *cluster.State { return s.snapshot }

func (s laggingConfigStore) ReadState(context.Context) (*cluster.State, error) { return s.current, nil }

func TestStoresThatAreListedDuringTheSelectionAreNotAmbiguous(t *testing.T) {
	unlisted, listed := cluster.NewState(1, 1), cluster.NewState(1, 1)
	listed.Stores.Stores = []cluster.Store{{Name: "far"}, {Name: "near"}}
	selectFirst := func(current *cluster.State) error {
		set := New(task.System, laggingConfigStore{snapshot: unlisted, current: current}, "near",
			Config{Name: "far", Objects: memory.New(), LocationDigest: "a"}, Config{Name: "near", Objects: memory.New(), LocationDigest: "b"})
		return set.SelectFirst(t.Context(), []string{"a", "b"})
	}
	require.ErrorIs(t, selectFirst(unlisted), ErrAmbiguous)
	require.ErrorIs(t, selectFirst(listed), errListPending)
}
