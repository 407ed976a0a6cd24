package admin

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
)

// unconfirmedOwner loses its journal before it has confirmed its stores.
type unconfirmedOwner struct{ Owner }

func (unconfirmedOwner) GetJournal() *cluster.Journal { return new(cluster.Journal) }

func (unconfirmedOwner) WaitUntilStoreConfirmed(context.Context) error { return cluster.ErrFenced }

type fixedMirror struct {
	storeset.ConfigStore
	state *cluster.State
}

func (m fixedMirror) Snapshot() *cluster.State { return m.state }

func (m fixedMirror) Watch() (*cluster.State, <-chan struct{}) { return m.state, nil }

func TestVerificationRepairsNothingInUnconfirmedStores(t *testing.T) {
	state, intact, mistyped := cluster.NewState(7, 1), memory.New(), memory.New()
	state.Stores.Stores = []cluster.Store{{Name: "intact"}, {Name: "mistyped"}}
	require.NoError(t, intact.Put(t.Context(), "audit/entry", []byte("entry")))
	service := &Service{
		objects: storeset.New(task.System, fixedMirror{state: state}, "",
			storeset.Config{Name: "intact", Objects: intact}, storeset.Config{Name: "mistyped", Objects: mistyped}),
		getOwner: func() (Owner, error) { return unconfirmedOwner{}, nil },
	}
	_, err := service.verifyEachStore(t.Context(), func(ctx context.Context) (*pb.VerifyRangeResponse, error) {
		_, err := objectstore.ReadWhole(ctx, service.objects, "audit/entry")
		return new(pb.VerifyRangeResponse), err
	})
	require.ErrorIs(t, err, cluster.ErrFenced)
	infos, err := objectstore.ListAll(t.Context(), mistyped, "")
	require.NoError(t, err)
	require.Empty(t, infos)
}
