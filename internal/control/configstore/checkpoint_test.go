package configstore

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
)

// The creation of a journal compares only an absent key, which a restore leaves absent.
func TestStoreOfEarlierGenerationNeitherReadsNorCommits(t *testing.T) {
	stale := startTestStore(t, 200)
	before := stale.Snapshot()
	fresh, err := stale.Redial()
	require.NoError(t, err)
	defer fresh.Close()
	restore, err := fresh.BeginRestore(t.Context(), func(*cluster.State) error { return nil })
	require.NoError(t, err)
	restored := before.Clone()
	restored.Generation = 1
	require.NoError(t, restore.Finish(t.Context(), restored))

	<-stale.Replaced()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_ = stale.Commit(ctx, before, []cluster.Step{{Journal: &cluster.Journal{ID: 3}}}) // It waits for a mirror that has stopped.
	actual, err := fresh.ReadState(t.Context())
	require.NoError(t, err)
	if actual.Generation != 1 || actual.Journals[3] != nil || lineage.CheckDescent(actual, before) != nil {
		t.Fatalf("state has generation %d and journals %v, expected generation 1 with the ranges and journals from before", actual.Generation, actual.Journals)
	}
	ctx, cancel = context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := stale.ReadState(ctx); !errors.Is(err, ErrReplaced) && !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("ReadState of the earlier generation returned %v, expected a failure", err)
	}
}

func TestDelayedBeginRestoreKeepsAStateThatWasRestoredSince(t *testing.T) {
	original := startTestStore(t, 2)
	restored := original.Snapshot().Clone()
	restored.Generation = 1
	store, err := original.Redial()
	require.NoError(t, err)
	defer store.Close()
	errRefused := errors.New("the state has generation 1")
	_, err = store.BeginRestore(t.Context(), func(current *cluster.State) error {
		if current.Generation == 1 {
			return errRefused
		}
		overtaking, err := store.BeginRestore(t.Context(), func(*cluster.State) error { return nil })
		require.NoError(t, err)
		return overtaking.Finish(t.Context(), restored)
	})
	if !errors.Is(err, errRefused) {
		t.Fatalf("BeginRestore returned %v, expected %v", err, errRefused)
	}
	if actual, err := store.ReadState(t.Context()); err != nil || actual.Generation != 1 {
		t.Fatalf("ReadState returned %+v and %v, expected generation 1", actual, err)
	}
}

// The marks of 2,048 producers have about 28 KiB.
func TestRestoreStoresLargeRangeRecords(t *testing.T) {
	original := startTestStore(t, 128)
	restored := original.Snapshot().Clone()
	restored.Generation = 1
	for index, r := range restored.Ranges {
		restored.Ranges[index] = new(*r)
		restored.Ranges[index].Marks = make([]byte, 28<<10)
	}
	store, err := original.Redial()
	require.NoError(t, err)
	defer store.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	restore, err := store.BeginRestore(ctx, func(*cluster.State) error { return nil })
	require.NoError(t, err)
	require.NoError(t, restore.Finish(ctx, restored))
	actual, err := store.ReadState(ctx)
	require.NoError(t, err)
	for _, r := range actual.Ranges {
		require.Len(t, r.Marks, 28<<10)
	}
}

func BenchmarkEncodeCheckpoint(b *testing.B) {
	state := cluster.NewState(1, 16384)
	for index, r := range state.Ranges {
		state.Ranges[index] = r.Transfer(5, 0).Advance(make([]byte, 60), 99999)
	}
	b.ReportAllocs()
	for b.Loop() {
		b.SetBytes(int64(len(EncodeCheckpoint(state))))
	}
}
