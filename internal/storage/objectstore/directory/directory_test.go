package directory

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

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
