//go:build unix

package vfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// maxConcurrentSyncs lets the syncs of thousands of files share the flushes of the disk's cache.
const maxConcurrentSyncs = 16

// OpenDirectory durably creates the directory at path if it is missing, and
// locks it exclusively until Close or the end of the process.
func OpenDirectory(path string) (FS, error) {
	if err := CreateDirectory(path); err != nil {
		return nil, err
	}
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(handle.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		handle.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, fmt.Errorf("lock directory %q: %w", path, err)
	}
	directory := &osDirectory{path: path, handle: handle}
	directory.reserve.refill()
	return directory, nil
}

// CreateDirectory creates the directory at path and its missing parents, and
// makes them durable.
func CreateDirectory(path string) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o750); err != nil {
		return err
	}
	// An existing ancestor is synced too: the process that created it may have
	// been killed before its own sync.
	for parent := filepath.Dir(path); parent != path; path, parent = parent, filepath.Dir(parent) {
		if unix.Access(parent, unix.R_OK|unix.W_OK) != nil {
			break // This user cannot have created an entry in parent.
		}
		if err := SyncPath(parent); err != nil {
			return err
		}
	}
	return nil
}

// SyncPath calls fsync on the directory or file at path.
func SyncPath(path string) error {
	handle, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// osDirectory implements FS on the operating system's file system.
type osDirectory struct {
	path    string
	handle  *os.File // Holds the lock.
	reserve descriptorReserve
}

func (d *osDirectory) Create(name string) (File, error) {
	return d.reserve.openFile(func() (File, error) { return d.openFile(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC) })
}

func (d *osDirectory) Open(name string) (File, error) {
	file, err := d.openFile(name, os.O_RDWR)
	if errors.Is(err, unix.EROFS) { // The kernel remounts a file system in that way after an error.
		if readable, readError := d.openFile(name, os.O_RDONLY); readError == nil {
			return readOnlyFile{readable, err}, nil
		}
	}
	return file, err
}

// readOnlyFile fails each change, and each sync, with err.
type readOnlyFile struct {
	File
	err error
}

func (f readOnlyFile) WriteAt([]byte, int64) (int, error) { return 0, f.err }

func (f readOnlyFile) Sync() error { return f.err }

func (f readOnlyFile) Truncate(int64) error { return f.err }

func (d *osDirectory) openFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(filepath.Join(d.path, name), flags, 0o640)
	if err != nil {
		return nil, err
	}
	return osFile{file, &d.reserve}, nil
}

func (d *osDirectory) Remove(name string) error { return os.Remove(filepath.Join(d.path, name)) }

func (d *osDirectory) Rename(from, to string) error {
	return os.Rename(filepath.Join(d.path, from), filepath.Join(d.path, to))
}

func (d *osDirectory) List() ([]string, error) {
	entries, err := os.ReadDir(d.path)
	if err != nil {
		return nil, err
	}
	names := make([]string, 0, len(entries))
	for _, entry := range entries {
		if !entry.IsDir() { // The root of a mounted file system contains lost+found.
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

func (d *osDirectory) SyncDirectory() error { return d.handle.Sync() }

// SyncFiles avoids syncfs, which would also wait for the writes of other programs to the file system.
func (d *osDirectory) SyncFiles(isSelected func(name string) bool) error {
	entries, err := os.ReadDir(d.path)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentSyncs)
	for _, entry := range entries {
		if !entry.Type().IsRegular() || !isSelected(entry.Name()) {
			continue
		}
		group.Go(func() error {
			// This process cannot depend on a file that it may not read, such as the quota file of the file system.
			if err := SyncPath(filepath.Join(d.path, entry.Name())); !errors.Is(err, os.ErrPermission) && !errors.Is(err, os.ErrNotExist) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

func (d *osDirectory) FreeBytes() (int64, error) {
	var statistics unix.Statfs_t
	if err := unix.Statfs(d.path, &statistics); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: d.path, Err: err}
	}
	return int64(statistics.Bavail * uint64(statistics.Bsize)), nil
}

func (d *osDirectory) Close() error {
	d.reserve.close()
	return d.handle.Close()
}

type osFile struct {
	*os.File
	reserve *descriptorReserve
}

func (f osFile) Close() error {
	defer f.reserve.refill()
	return f.File.Close()
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
