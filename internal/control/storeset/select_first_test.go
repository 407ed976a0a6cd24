package storeset

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
)

// advancingConfigStore returns next from its second snapshot on.
type advancingConfigStore struct {
	ConfigStore
	current, next *cluster.State
}

func (s *advancingConfigStore) Snapshot() *cluster.State {
	state := s.current
	s.current = s.next
	return state
}

func TestStoresThatAreListedDuringTheSelectionAreNotAmbiguous(t *testing.T) {
	unlisted, listed := cluster.NewState(1, 1), cluster.NewState(1, 1)
	listed.Stores.Stores = []cluster.Store{{Name: "far"}, {Name: "near"}}
	selectFirst := func(next *cluster.State) error {
		set := New(task.System, &advancingConfigStore{current: unlisted, next: next}, "near",
			Config{Name: "far", Objects: memory.New(), LocationDigest: "a"}, Config{Name: "near", Objects: memory.New(), LocationDigest: "b"})
		return set.SelectFirst(t.Context(), []string{"a", "b"})
	}
	require.ErrorIs(t, selectFirst(unlisted), ErrAmbiguous)
	require.NoError(t, selectFirst(listed))
}
