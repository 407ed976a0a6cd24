package directory

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

func TestStoreIsUnavailableWhileAnotherDirectoryIsAtItsPath(t *testing.T) {
	root := filepath.Join(t.TempDir(), "objects")
	store, err := Open(root)
	if err := errors.Join(err, os.Rename(root, root+".volume"), os.Mkdir(root, 0o750)); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"a", "b/c"} {
		if store.Put(t.Context(), name, []byte{1}) == nil {
			t.Errorf("Put(%q) succeeded in the empty mount point", name)
		}
	}
	if _, err := store.ReadAt(t.Context(), "d", 0, 1); err == nil || errors.Is(err, objectstore.ErrNotFound) {
		t.Errorf("ReadAt returned %v, expected an error other than ErrNotFound", err)
	}
	if err := errors.Join(os.RemoveAll(root), os.Rename(root+".volume", root), store.Put(t.Context(), "a", []byte{1})); err != nil {
		t.Errorf("Put failed after the directory returned: %v", err)
	}
}

func TestObjectIsNeverMissingWhileTheDirectoryDisappearsAndReturns(t *testing.T) {
	root := filepath.Join(t.TempDir(), "objects")
	store, err := Open(root)
	if err := errors.Join(err, store.Put(t.Context(), "a/b", []byte{1})); err != nil {
		t.Fatal(err)
	}
	var isDone atomic.Bool
	var renaming sync.WaitGroup
	defer renaming.Wait()
	defer isDone.Store(true)
	renaming.Go(func() {
		for !isDone.Load() && errors.Join(os.Rename(root, root+".hidden"), os.Rename(root+".hidden", root)) == nil {
		}
	})
	for range 5000 {
		if _, err := store.ReadAt(t.Context(), "a/b", 0, 1); errors.Is(err, objectstore.ErrNotFound) {
			t.Fatalf("ReadAt returned %v, expected the object or another error", err)
		}
		resultCount := 0
		for range store.List(t.Context(), "") { //nolint:errcheck // An error counts as a result.
			resultCount++
		}
		if resultCount == 0 {
			t.Fatal("List yielded nothing, expected the object or an error")
		}
	}
}

func TestListRemovesTheEmptyDirectoriesOfAnInterruptedPut(t *testing.T) {
	root := t.TempDir()
	store, err := Open(root)
	if err := errors.Join(err, os.MkdirAll(filepath.Join(root, "a", "b"), 0o750)); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		for info, err := range store.List(t.Context(), "") {
			t.Errorf("List yielded %v and %v, expected nothing", info, err)
		}
	}
	if entries, err := os.ReadDir(root); err != nil || len(entries) > 0 {
		t.Errorf("the root has %v with err=%v, expected an empty directory", entries, err)
	}
}

func TestOpenWhenAvailable(t *testing.T) {
	root := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(root, root))
	store := OpenWhenAvailable(root)
	_, err := store.ReadAt(t.Context(), "a", 0, 1)
	require.Error(t, err)
	require.NotErrorIs(t, err, objectstore.ErrNotFound)
	require.NoError(t, os.Remove(root))
	require.NoError(t, store.Put(t.Context(), "a", []byte{1}))
}
