package storeset

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
)

// saveNextCheckpoint commits a change, saves it, and records its revision.
func (f *fixture) saveNextCheckpoint() error {
	f.mutex.Lock()
	f.state = f.state.Clone()
	f.state.Revision++
	f.mutex.Unlock()
	saved := f.Snapshot()
	err := f.SaveCheckpoint(f.t.Context(), saved)
	if err == nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.state = f.state.Clone()
		f.state.Revision, f.state.Checkpointed.Revision = saved.Revision+1, saved.Revision
	}
	return err
}

func copyObjects(t *testing.T, source objectstore.Store, prefix string) *memory.Store {
	copied := memory.New()
	infos, err := objectstore.ListAll(t.Context(), source, prefix)
	require.NoError(t, err)
	for _, info := range infos {
		data, err := objectstore.ReadListed(t.Context(), source, info)
		require.NoError(t, err)
		require.NoError(t, copied.Put(t.Context(), info.Name, data))
	}
	return copied
}

func TestLastSynchronizedStoreReceivesNoCheckpointAfterItWasEmptiedOrReverted(t *testing.T) {
	for name, leaveAlone := range map[string]func(*fixture){
		"beside an absent store": func(f *fixture) { f.changeStore("far", excludeStore) },
		"without a list": func(f *fixture) {
			f.state.Stores = cluster.StoreList{}
			f.Set = New(task.System, f, "near", Config{Name: "near", Objects: f.near, LocationDigest: "digest"})
			require.NoError(f.t, f.near.Put(f.t.Context(), LocationPrefix+"digest", []byte{0}))
		},
	} {
		runWithStores(t, name, func(t *testing.T, f *fixture) {
			leaveAlone(f)
			require.NoError(t, f.saveNextCheckpoint())
			earlier := copyObjects(t, f.near, "")
			require.NoError(t, f.saveNextCheckpoint())
			original := f.near.Store
			for _, replacement := range []*memory.Store{memory.New(), earlier} {
				f.near.Store = replacement
				expected, _ := objectstore.ListAll(t.Context(), replacement, "")
				require.ErrorIs(t, f.saveNextCheckpoint(), ErrOutdated)
				actual, _ := objectstore.ListAll(t.Context(), replacement, "")
				require.Equal(t, expected, actual)
			}
			f.near.Store = memory.New()
			require.ErrorIs(t, f.Put(t.Context(), objectName, []byte("x")), ErrOutdated, "a flush must not commit")
			f.near.Store = original
			require.NoError(t, f.Put(t.Context(), objectName, []byte("x")))
			// The loss of only its checkpoints is neither.
			f.near.Store = original
			infos, _ := objectstore.ListAll(t.Context(), original, checkpoint.Prefix)
			for _, info := range infos {
				require.NoError(t, original.Delete(t.Context(), []string{info.Name}))
			}
			require.NoError(t, f.saveNextCheckpoint())
		})
	}
}

func TestOnlyStoreAcceptsNothingOnACopyFromBeforeARestore(t *testing.T) {
	for name, hasCheckpointedRevision := range map[string]bool{"directly after the restore": false, "later": true} {
		runWithStores(t, name, func(t *testing.T, f *fixture) {
			f.state.Stores, f.state.Ranges[0].Epoch = cluster.StoreList{}, 1
			f.Set = New(task.System, f, "near", Config{Name: "near", Objects: f.near, LocationDigest: "digest"})
			require.NoError(t, f.near.Put(t.Context(), LocationPrefix+"digest", []byte{0}))
			require.NoError(t, f.saveNextCheckpoint())
			earlier, original := copyObjects(t, f.near, ""), f.near.Store
			f.state = f.state.Clone()
			f.state.Generation, f.state.Checkpointed = f.state.Generation+1, cluster.CheckpointProgress{}
			require.NoError(t, checkpoint.NewChain(task.System, original).Save(t.Context(), f.state))
			if hasCheckpointedRevision {
				require.NoError(t, f.saveNextCheckpoint())
			}
			f.near.Store = earlier
			require.ErrorIs(t, f.Put(t.Context(), objectName, []byte("x")), ErrOutdated, "a flush must not commit")
			require.ErrorIs(t, f.saveNextCheckpoint(), ErrOutdated)
			f.near.Store = original
			require.NoError(t, f.Put(t.Context(), objectName, []byte("x")))
			require.NoError(t, f.saveNextCheckpoint())
		})
	}
}

// revertingStore loses its newer objects just before the next upload.
type revertingStore struct {
	*faultyStore
	earlier *memory.Store
}

func (s *revertingStore) Put(ctx context.Context, name string, data []byte) error {
	if s.earlier != nil {
		s.Store, s.earlier = s.earlier, nil
	}
	return s.faultyStore.Put(ctx, name, data)
}

func TestCheckpointInTransitDoesNotHideAReversion(t *testing.T) {
	runWithStores(t, "", func(t *testing.T, f *fixture) {
		reverting := &revertingStore{faultyStore: f.near}
		stores := []Config{{Name: "near", Objects: reverting}, {Name: "far", Objects: f.far}}
		f.Set = New(task.System, f, "near", stores...)
		earlier := copyObjects(t, f.near, "")
		require.NoError(t, f.saveNextCheckpoint())
		reverting.earlier = earlier
		require.ErrorIs(t, f.saveNextCheckpoint(), ErrOutdated)
		require.ErrorIs(t, f.FindMember("near").CheckHead(t.Context(), f.Snapshot(), 1), ErrOutdated)
		selected, err := SelectNewest(t.Context(), task.System, stores)
		require.NoError(t, err)
		require.Equal(t, "far", selected.Name)
	})
}

func TestRestoreNeverSelectsAnEmptiedStore(t *testing.T) {
	for name, isListed := range map[string]bool{"with a list": true, "without a list": false} {
		runWithStores(t, name, func(t *testing.T, f *fixture) {
			stores := []Config{{Name: "near", Objects: f.near, LocationDigest: "near"}, {Name: "far", Objects: f.far, LocationDigest: "far"}}
			f.changeStore("far", excludeStore)
			if !isListed {
				f.state.Stores = cluster.StoreList{}
				f.first = f.FindMember("near")
			}
			require.NoError(t, f.near.Put(t.Context(), LocationPrefix+"near", []byte{0}))
			for range 2 {
				require.NoError(t, f.saveNextCheckpoint())
			}
			selected, err := SelectNewest(t.Context(), task.System, stores)
			require.NoError(t, err)
			require.Equal(t, "near", selected.Name)

			f.near.Store = copyObjects(t, f.near, checkpoint.Prefix)
			selected, err = SelectNewest(t.Context(), task.System, stores)
			require.NoError(t, err)
			require.Equal(t, "far", selected.Name)
			f.far.isDown.Store(true)
			_, err = SelectNewest(t.Context(), task.System, stores)
			require.ErrorContains(t, err, "emptied or reverted")
		})
	}
}

func TestAllStoresDecideWhetherAnObjectIsLost(t *testing.T) {
	runWithStores(t, "", func(t *testing.T, f *fixture) {
		f.changeStore("far", excludeStore)
		require.NoError(t, f.near.Delete(t.Context(), []string{objectName}))
		ctx, err := f.WithAllStores(t.Context())
		require.NoError(t, err)
		data, err := objectstore.ReadWhole(ctx, f, objectName)
		require.NoError(t, err)
		require.Equal(t, "abcd", string(data))

		f.far.isDown.Store(true)
		_, err = f.ReadAt(ctx, objectName, 0, 1)
		require.ErrorIs(t, err, errRefused)
		_, err = objectstore.ListAll(ctx, f, "00")
		require.ErrorIs(t, err, errRefused)
		_, err = f.WithAllStores(t.Context())
		require.ErrorIs(t, err, errRefused)
	})
}

func TestEmptiedStoreReceivesNoCheckpointBeforeTheFirstCheckpointedRevision(t *testing.T) {
	runWithStores(t, "", func(t *testing.T, f *fixture) {
		f.state.Stores, f.state.Ranges[0].Epoch = cluster.StoreList{}, 1
		f.Set = New(task.System, f, "near", Config{Name: "near", Objects: f.near, LocationDigest: "digest"})
		f.near.Store = memory.New()
		require.ErrorIs(t, f.saveNextCheckpoint(), ErrOutdated)
	})
}

func TestUploadBatchFailsIfAnObjectWentToAMissingVolume(t *testing.T) {
	for _, hasReturned := range []bool{false, true} {
		runWithStores(t, "", func(t *testing.T, f *fixture) {
			f.state.Stores = cluster.StoreList{}
			f.Set = New(task.System, f, "near", Config{Name: "near", Objects: f.near, LocationDigest: "digest"})
			original := f.near.Store
			require.NoError(t, original.Put(t.Context(), LocationPrefix+"digest", []byte{0}))
			ctx, uploads := WithUploadBatch(t.Context())
			require.NoError(t, f.Put(ctx, objectName+"1", []byte("x")))
			require.NoError(t, uploads.Confirm(ctx))
			f.near.Store = memory.New()
			require.NoError(t, f.Put(ctx, objectName+"2", []byte("x")), "an upload of a batch is followed by no read")
			if hasReturned {
				f.near.Store = original
			}
			require.NoError(t, f.Put(ctx, objectName+"3", []byte("x")))
			require.Error(t, uploads.Confirm(ctx))
			f.near.Store = original
			require.Error(t, uploads.Confirm(ctx), "a later step of the flush can reach the object")
		})
	}
}

func TestLastSynchronizedStoreRegainsOnlyAMembershipThatItHasLostAlone(t *testing.T) {
	for name, step := range map[string]func(*fixture) error{
		"checkpoint": (*fixture).saveNextCheckpoint,
		"flush":      func(f *fixture) error { return f.Put(f.t.Context(), objectName, []byte("x")) },
		"join":       func(f *fixture) error { return f.RequireCurrent(f.t.Context(), f.Snapshot()) },
	} {
		runWithStores(t, name, func(t *testing.T, f *fixture) {
			member := f.FindMember("near")
			member.LocationDigest = "digest"
			require.NoError(t, member.Put(t.Context(), LocationPrefix+"digest", []byte{0}))
			f.changeStore("far", excludeStore)
			require.NoError(t, f.saveNextCheckpoint())
			require.NoError(t, member.Delete(t.Context(), []string{FormatMembershipName(f.Snapshot(), 0)}))
			reverted := copyObjects(t, f.near, "")
			require.NoError(t, step(f))
			require.NoError(t, member.CheckHead(t.Context(), f.Snapshot(), 0))

			require.NoError(t, f.saveNextCheckpoint())
			for _, replacement := range []*memory.Store{copyObjects(t, f.near, checkpoint.Prefix), copyObjects(t, f.near, LocationPrefix), reverted} {
				f.near.Store = replacement
				require.ErrorIs(t, step(f), ErrOutdated)
			}
		})
	}
}
