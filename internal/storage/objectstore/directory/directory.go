// Package directory is an object store in a local directory, which several
// processes on one host can share. Each object is one file.
package directory

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// maxCreateAttempts bounds the retries of a Put whose empty parent directory is
// removed by a concurrent Delete.
const maxCreateAttempts = 100

// Store implements objectstore.Store.
type Store struct {
	root string
	// identity is that of root when it was first accessible.
	identity atomic.Pointer[fs.FileInfo]
}

// Open returns the store at the directory root, and creates it if it is missing.
func Open(root string) (*Store, error) {
	store := &Store{root: root}
	if _, err := store.loadIdentity(); err != nil {
		return nil, err
	}
	return store, nil
}

// OpenWhenAvailable is Open, but if root is inaccessible, it returns a store whose operations fail until it is accessible.
func OpenWhenAvailable(root string) *Store {
	store := &Store{root: root}
	_, _ = store.loadIdentity() // Each operation repeats it.
	return store
}

func (s *Store) loadIdentity() (fs.FileInfo, error) {
	if s.identity.Load() == nil {
		if err := vfs.CreateDirectory(s.root); err != nil {
			return nil, err
		}
		identity, err := os.Stat(s.root)
		if err != nil {
			return nil, err
		}
		s.identity.CompareAndSwap(nil, &identity)
	}
	return *s.identity.Load(), nil
}

func (s *Store) resolvePath(name string) string { return filepath.Join(s.root, name) }

// openRoot distinguishes an unavailable store, such as an unmounted one, from
// a missing object: a name is missing only if it is missing in the returned
// handle. Unmounting can leave an empty directory at the same path.
func (s *Store) openRoot() (*os.Root, error) {
	identity, err := s.loadIdentity()
	if err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(s.root)
	if err != nil {
		return nil, err
	}
	current, err := root.Stat(".")
	if err == nil && !os.SameFile(current, identity) {
		err = fmt.Errorf("%s is no longer the directory that was opened: mount its volume again, or restart the process", s.root)
	}
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return root, nil
}

func (s *Store) checkRoot() error {
	root, err := s.openRoot()
	if err != nil {
		return err
	}
	return root.Close()
}

func (s *Store) openObject(name string) (*os.File, error) {
	file, err := os.Open(s.resolvePath(name))
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	root, err := s.openRoot()
	if err != nil {
		return nil, err
	}
	defer root.Close()
	if file, err = root.Open(name); errors.Is(err, fs.ErrNotExist) {
		return nil, objectstore.ErrNotFound
	}
	return file, err
}

// Put implements objectstore.Store.
func (s *Store) Put(ctx context.Context, name string, data []byte) error {
	return s.putObject(ctx, name, data, os.Rename)
}

// PutIfAbsent implements objectstore.Store.
func (s *Store) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	return s.putObject(ctx, name, data, renameIfAbsent)
}

// renameIfAbsent uses a hard link, because a rename replaces its target.
func renameIfAbsent(oldPath, newPath string) error {
	switch err := os.Link(oldPath, newPath); {
	case errors.Is(err, fs.ErrExist):
		return objectstore.ErrExists
	case errors.Is(err, errors.ErrUnsupported), errors.Is(err, syscall.EPERM):
		return fmt.Errorf("%w: its file system has no hard links: %w", objectstore.ErrNoConditionalPut, err)
	case err != nil:
		return err
	}
	_ = os.Remove(oldPath) // List reports the file if this fails.
	return nil
}

func (s *Store) putObject(ctx context.Context, name string, data []byte, rename func(oldPath, newPath string) error) error {
	if err := errors.Join(objectstore.ValidateName(name), ctx.Err()); err != nil {
		return err
	}
	if err := s.publishFile(name, data, rename); err != nil {
		return fmt.Errorf("put object %q of %d bytes: %w", name, len(data), err)
	}
	return nil
}

func (s *Store) publishFile(name string, data []byte, rename func(oldPath, newPath string) error) error {
	file, err := s.createTemporaryFile(name)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		s.inheritOwner(name, file)
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = rename(file.Name(), s.resolvePath(name))
	}
	if err != nil {
		_ = os.Remove(file.Name()) // List reports the file if this fails.
		return err
	}
	// Every ancestor is synced, because another writer may have created one and
	// not yet synced it.
	for name != "." {
		name = path.Dir(name)
		if err := vfs.SyncPath(s.resolvePath(name)); err != nil {
			return err
		}
	}
	return s.checkRoot()
}

func (s *Store) createTemporaryFile(name string) (*os.File, error) {
	parent := s.resolvePath(path.Dir(name))
	for attempt := 1; ; attempt++ {
		file, err := os.CreateTemp(parent, path.Base(name)+vfs.TemporarySuffix+"-*")
		if !errors.Is(err, fs.ErrNotExist) || attempt == maxCreateAttempts {
			return file, err
		}
		if err := s.checkRoot(); err != nil {
			return nil, err
		}
		// A concurrent Delete can make MkdirAll fail with either of these errors.
		if err := os.MkdirAll(parent, 0o750); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
}

// ReadAt implements objectstore.Store.
func (s *Store) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if err := errors.Join(objectstore.ValidateName(name), ctx.Err()); err != nil {
		return nil, err
	}
	file, err := s.openObject(name)
	if err != nil {
		return nil, fmt.Errorf("read object %q: %w", name, err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, fmt.Errorf("read object %q: %w", name, err)
	}
	if err := objectstore.ValidateRead(name, offset, length, info.Size()); err != nil {
		return nil, err
	}
	data := make([]byte, length)
	if _, err := file.ReadAt(data, offset); err != nil {
		return nil, fmt.Errorf("read object %q: offset=%d length=%d: %w", name, offset, length, err)
	}
	return data, nil
}

// List implements objectstore.Store.
func (s *Store) List(ctx context.Context, prefix string) iter.Seq2[objectstore.ObjectInfo, error] {
	return func(yield func(objectstore.ObjectInfo, error) bool) {
		root, err := s.openRoot()
		if err == nil {
			defer root.Close()
			_, err = s.walkDirectory(ctx, root, "", prefix, func(info objectstore.ObjectInfo) bool { return yield(info, nil) })
		}
		if err != nil {
			yield(objectstore.ObjectInfo{}, fmt.Errorf("list objects with prefix %q: %w", prefix, err))
		}
	}
}

// walkDirectory visits the objects with prefix below parent, which is empty or
// ends with "/". It returns false if visit did.
func (s *Store) walkDirectory(ctx context.Context, root *os.Root, parent, prefix string, visit func(objectstore.ObjectInfo) bool) (bool, error) {
	isVisited := map[string]bool{}
	for {
		names, err := s.readNames(ctx, root, parent, prefix)
		if err != nil {
			return false, err
		}
		hasVanished := false
		for _, name := range names {
			if isVisited[name] {
				continue
			}
			isVisited[name] = true
			info, err := root.Lstat(name)
			if err == nil && info.IsDir() {
				if proceed, err := s.walkDirectory(ctx, root, name+"/", prefix, visit); !proceed {
					return false, err
				}
				continue
			}
			if !strings.HasPrefix(name, prefix) {
				continue
			}
			if err == nil && info.Mode()&fs.ModeSymlink != 0 {
				info, err = root.Stat(name)
			}
			if errors.Is(err, fs.ErrNotExist) {
				hasVanished = true
			} else if err != nil || !visit(objectstore.ObjectInfo{Name: name, Size: info.Size()}) {
				return false, err
			}
		}
		// The object that replaces a vanished one can be newer than names.
		if !hasVanished {
			return true, nil
		}
	}
}

// readNames returns the entries of parent that can match prefix. It avoids ReadDir, which in a
// root silently omits an entry that is deleted during the call.
func (s *Store) readNames(ctx context.Context, root *os.Root, parent, prefix string) (names []string, _ error) {
	var entries []string
	directory, err := root.Open(path.Clean(parent))
	if err == nil {
		defer directory.Close()
		entries, err = directory.Readdirnames(0)
	}
	if parent != "" && errors.Is(err, fs.ErrNotExist) {
		return nil, nil // Removed by a concurrent Delete.
	}
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	if len(entries) == 0 {
		s.removeEmptyDirectories(path.Clean(parent)) // A crash during Put or Delete leaves one.
	}
	slices.Sort(entries)
	for _, entry := range entries {
		if name := parent + entry; name != "lost+found" && (strings.HasPrefix(name, prefix) || strings.HasPrefix(prefix, name+"/")) {
			names = append(names, name)
		}
	}
	return names, nil
}

// Delete implements objectstore.Store. It also removes directories that become
// empty. A power loss can undo a deletion.
func (s *Store) Delete(ctx context.Context, names []string) error {
	if err := s.checkRoot(); err != nil {
		return fmt.Errorf("delete %d objects: %w", len(names), err)
	}
	for _, name := range names {
		if err := errors.Join(objectstore.ValidateName(name), ctx.Err()); err != nil {
			return err
		}
		if err := os.Remove(s.resolvePath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("delete object %q: %w", name, err)
		}
		s.removeEmptyDirectories(path.Dir(name))
	}
	return nil
}

// removeEmptyDirectories removes name and its parents while they are empty.
func (s *Store) removeEmptyDirectories(name string) {
	for name != "." && os.Remove(s.resolvePath(name)) == nil {
		name = path.Dir(name)
	}
}
