package gc

import (
	"context"
	"encoding/hex"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
)

// fixedCluster implements only the methods that read its state.
type fixedCluster struct {
	Cluster
	state *cluster.State
}

func (f fixedCluster) Snapshot() *cluster.State                          { return f.state }
func (f fixedCluster) ReadState(context.Context) (*cluster.State, error) { return f.state, nil }

func TestMarkerOfVersion1SuspendsCollectionOnlyForAnOlderConfigStore(t *testing.T) {
	fixture, _ := hex.DecodeString("011e00000000000000a6cbf33a") // Revision 30.
	for revision, expected := range map[int64]error{29: ErrSuspended, 30: nil} {
		objects, source := memory.New(), fixedCluster{state: &cluster.State{ClusterID: 7, Revision: revision}}
		if err := objects.Put(t.Context(), "clusters/0000000000000007", fixture); err != nil {
			t.Fatal(err)
		}
		collector := New(Dependencies{Cluster: source, Objects: objects}, Config{})
		actual := collector.claimStore(t.Context(), source.ReadState)
		if !errors.Is(actual, expected) {
			t.Errorf("revision=%d: claimStore returned %v, expected %v", revision, actual, expected)
		}
	}
}

func (f fixedCluster) Watch() (*cluster.State, <-chan struct{}) { return f.state, nil }

func TestDamagedMarkerIsReplacedFromAnotherStore(t *testing.T) {
	for _, damaged := range []string{"", "short", "thirteen byte"} {
		near, source := memory.New(), fixedCluster{state: cluster.NewState(7, 1)}
		source.state.Revision, source.state.Stores.Stores = 30, []cluster.Store{{Name: "far"}, {Name: "near"}}
		objects := storeset.New(task.System, source, "near", storeset.Config{Name: "far", Objects: memory.New()}, storeset.Config{Name: "near", Objects: near})
		collector := New(Dependencies{Cluster: source, Objects: objects}, Config{})
		require.NoError(t, collector.claimStore(t.Context(), source.ReadState))
		require.NoError(t, near.Put(t.Context(), formatMarkerName(7), []byte(damaged)))
		source.state.Revision++
		require.NoError(t, collector.claimStore(t.Context(), source.ReadState))
		require.NoError(t, New(Dependencies{Cluster: source, Objects: near}, Config{}).claimStore(t.Context(), source.ReadState))
	}
}

func TestCheckpointThatSuspendsCollectionPermitsNoDeletion(t *testing.T) {
	objects, source := memory.New(), fixedCluster{state: cluster.NewState(7, 1)}
	suspend := func(ctx context.Context, _ *cluster.State) error { return objects.Put(ctx, restoredMarker, []byte{1}) }
	_, err := New(Dependencies{Cluster: source, Objects: objects}, Config{BeforeDelete: suspend}).ReadSavedState(t.Context())
	require.ErrorIs(t, err, ErrSuspended)
}

func TestMarkerRevisionsAreComparedOnlyWithinAGeneration(t *testing.T) {
	restored := cluster.State{ClusterID: 7, Generation: 2, Revision: 30}
	for name, suspended := range map[string]cluster.State{
		"older revision":  {ClusterID: 7, Generation: 2, Revision: 29},
		"another cluster": {ClusterID: 8, Revision: 30},
	} {
		t.Run(name, func(t *testing.T) {
			objects := memory.New()
			claimStore := func(state cluster.State) error {
				source := fixedCluster{state: &state}
				return New(Dependencies{Cluster: source, Objects: objects}, Config{}).claimStore(t.Context(), source.ReadState)
			}
			for generation := range restored.Generation {
				stale := restored
				stale.Generation, stale.Revision = generation, 1000
				require.NoError(t, claimStore(stale))
				require.NoError(t, claimStore(restored), "after a delayed marker of generation %d", generation)
			}
			require.NoError(t, objects.Delete(t.Context(), []string{formatMarkerName(restored.ClusterID)}))
			require.ErrorIs(t, claimStore(suspended), ErrSuspended)
		})
	}
}
