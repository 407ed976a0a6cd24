package storeidentity

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
)

// constantConfigStore always has the same state.
type constantConfigStore struct{ state *cluster.State }

func (s constantConfigStore) Snapshot() *cluster.State                          { return s.state }
func (s constantConfigStore) Watch() (*cluster.State, <-chan struct{})          { return s.state, nil }
func (s constantConfigStore) ReadState(context.Context) (*cluster.State, error) { return s.state, nil }

func TestConfirmationRefusesExchangedStores(t *testing.T) {
	configStore, north, south := constantConfigStore{cluster.NewState(7, 1)}, memory.New(), memory.New()
	configStore.state.FormatVersion = cluster.FormatVersion5
	configStore.state.Stores.Stores = []cluster.Store{{Name: "north"}, {Name: "south", JoinNumber: 1}}
	openStores := func(first, second *memory.Store) *storeset.Set {
		return storeset.New(task.System, configStore, "", storeset.Config{Name: "north", Objects: first}, storeset.Config{Name: "south", Objects: second})
	}
	confirmStores := func(first, second *memory.Store) error {
		return NewConfirmation(Dependencies{Scheduler: task.System, ConfigStore: configStore, Stores: openStores(first, second)}, 0).Attempt(t.Context(), time.Minute)
	}
	for joinNumber, member := range openStores(north, south).ListMembers() {
		require.NoError(t, member.BeginMembership(t.Context(), configStore.state, uint64(joinNumber)))
	}
	require.ErrorIs(t, confirmStores(south, north), ErrWrongStore)
	require.ErrorIs(t, confirmStores(north, memory.New()), ErrUnconfirmed) // An emptied store leaves, and the node continues.
}
