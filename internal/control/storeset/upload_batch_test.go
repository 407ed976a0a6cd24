package storeset

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestUploadBatchFailsIfAnyOfSeveralStoresLackedItsVolume(t *testing.T) {
	for name, prepare := range map[string]func(*fixture) []*faultyStore{
		"both":    func(f *fixture) []*faultyStore { return []*faultyStore{f.near, f.far} },
		"nearest": func(f *fixture) []*faultyStore { return []*faultyStore{f.near} },
		"distant": func(f *fixture) []*faultyStore { return []*faultyStore{f.far} },
		"joining": func(f *fixture) []*faultyStore {
			f.changeStore("far", excludeStore)
			f.changeStore("far", cluster.BeginJoin)
			require.NoError(f.t, f.FindMember("far").BeginMembership(f.t.Context(), f.Snapshot(), 1))
			f.changeStore("far", func(store cluster.Store) cluster.Decision {
				store.CopiedRangeCount = 1
				return cluster.RecordJoinProgress(store)
			})
			return []*faultyStore{f.far}
		},
	} {
		for _, hasReturned := range []bool{false, true} {
			runWithStores(t, name, func(t *testing.T, f *fixture) {
				volumes := map[*faultyStore]*memory.Store{}
				for _, store := range prepare(f) {
					volumes[store], store.Store = store.Store, memory.New()
				}
				ctx, uploads := WithUploadBatch(t.Context())
				require.NoError(t, f.Put(ctx, objectName+"1", []byte("x")))
				expected := ErrOutdated.Error()
				if hasReturned {
					for store, volume := range volumes {
						store.Store = volume
					}
					expected = "which it has just accepted"
				}
				require.ErrorContains(t, uploads.Confirm(ctx), expected)
			})
		}
	}
}

func TestUploadSucceedsOnceTheStoreWithoutItsVolumeHasLeft(t *testing.T) {
	runWithStores(t, "", func(t *testing.T, f *fixture) {
		f.far.Store = memory.New()
		f.excludeWhenSuspected("far")
		require.NoError(t, f.Put(t.Context(), objectName+"1", []byte("x")))
		require.Len(t, f.SelectStores(cluster.StoreAbsent), 1)
	})
}

func TestUploadBatchExpectsNoObjectInAStoreThatHasJoinedSince(t *testing.T) {
	runWithStores(t, "", func(t *testing.T, f *fixture) {
		f.changeStore("far", excludeStore)
		ctx, uploads := WithUploadBatch(t.Context())
		require.NoError(t, f.Put(ctx, objectName+"1", []byte("x")))
		f.changeStore("far", cluster.BeginJoin)
		require.NoError(t, f.Put(ctx, objectName+"2", []byte("x")))
		require.NoError(t, uploads.Confirm(ctx))
	})
}

func TestCheckpointInTransitDoesNotHideTheMissingVolumeOfTheOnlyStore(t *testing.T) {
	runWithStores(t, "", func(t *testing.T, f *fixture) {
		only := &revertingStore{faultyStore: f.near}
		f.state.Stores = cluster.StoreList{}
		f.Set = New(task.System, f, "near", Config{Name: "near", Objects: only, LocationDigest: "digest"})
		require.NoError(t, only.Put(t.Context(), LocationPrefix+"digest", []byte{0}))
		require.NoError(t, f.saveNextCheckpoint())
		only.earlier = memory.New()
		for range 2 {
			require.ErrorIs(t, f.saveNextCheckpoint(), ErrOutdated)
		}
	})
}

func TestUploadFailsWhileAStoreRunsOnAnOldCopy(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"one of two":             func(*fixture) {},
		"beside an absent store": func(f *fixture) { f.changeStore("far", excludeStore) },
		"without a list": func(f *fixture) {
			f.state.Stores = cluster.StoreList{}
			f.Set = New(task.System, f, "near", Config{Name: "near", Objects: f.near, LocationDigest: "digest"})
			require.NoError(f.t, f.near.Put(f.t.Context(), LocationPrefix+"digest", []byte{0}))
		},
	} {
		runWithStores(t, name, func(t *testing.T, f *fixture) {
			prepare(f)
			require.NoError(t, f.saveNextCheckpoint())
			original, earlier := f.near.Store, copyObjects(t, f.near, "")
			require.NoError(t, f.saveNextCheckpoint())
			revision := f.state.Checkpointed.Revision
			f.state.Checkpointed.Revision = 0 // As in a partial mirror.
			f.ReadCheckpointedRevision = func(context.Context) (int64, error) { return revision, nil }
			f.near.Store = earlier
			for _, name := range []string{auditName, "salvage/file", objectName + "1"} {
				require.ErrorIs(t, f.Put(t.Context(), name, []byte("x")), ErrOutdated, name)
			}
			f.near.Store = original
			require.NoError(t, f.Put(t.Context(), objectName+"2", []byte("x")))

			f.ReadCheckpointedRevision = func(ctx context.Context) (int64, error) {
				<-ctx.Done()
				return 0, ctx.Err()
			}
			startTime := time.Now()
			for range 3 {
				require.NoError(t, f.Put(t.Context(), auditName, []byte("x")), "the audit log needs no config store")
			}
			require.Less(t, time.Since(startTime), time.Second)
			f.near.Store = earlier
			require.ErrorIs(t, f.Put(t.Context(), auditName, []byte("x")), ErrOutdated, "the last known revision applies")
		})
	}
}

const auditName = "audit/entry"

// The copy has the last checkpoint, so each of its replies equals that of the original.
func TestKnownIssueFlushCommitsToACopyWithTheLastCheckpoint(t *testing.T) {
	runWithStores(t, "", func(t *testing.T, f *fixture) {
		f.changeStore("far", excludeStore)
		require.NoError(t, f.saveNextCheckpoint())
		original := f.near.Store
		f.near.Store = copyObjects(t, original, "")
		putError := f.Put(t.Context(), objectName+"1", []byte("x"))
		f.near.Store = original
		var err error
		if putError == nil {
			_, err = f.ReadAt(t.Context(), objectName+"1", 0, 1)
		}
		expectedfailure.RequireFailure(t, err, objectstore.ErrNotFound.Error())
	})
}
