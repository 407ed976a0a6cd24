package memfs

import (
	"bytes"
	"io"
	"io/fs"
	"syscall"

	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// handle is the state that an open directory and an open file share.
type handle struct {
	disk       *Disk
	crashCount int // The disk's count when the handle was opened.
	isClosed   bool
}

// runOperation counts an operation, and calls perform with the disk locked
// unless an error is injected or the handle is no longer valid.
func (h *handle) runOperation(method, name string, perform func(*Disk) error) error {
	return h.runSizedOperation(method, name, 0, perform)
}

func (h *handle) runSizedOperation(method, name string, sizeBytes int, perform func(*Disk) error) error {
	disk := h.disk
	disk.mutex.Lock()
	disk.operationCount++
	operation, inject := Operation{disk.operationCount, method, name, sizeBytes}, disk.injectError
	disk.mutex.Unlock()
	var err error
	if inject != nil {
		err = inject(operation)
	}
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	if h.isClosed || h.crashCount != disk.crashCount {
		err = fs.ErrClosed
	} else if err == nil {
		err = perform(disk)
	}
	if err != nil {
		return &fs.PathError{Op: method, Path: name, Err: err}
	}
	return nil
}

func (h *handle) Close() error {
	h.disk.mutex.Lock()
	defer h.disk.mutex.Unlock()
	if h.isClosed {
		return fs.ErrClosed
	}
	h.isClosed = true
	if h.disk.owner != nil && &h.disk.owner.handle == h {
		h.disk.owner = nil
	}
	return nil
}

// directory implements vfs.FS.
type directory struct{ handle }

func (d *directory) Create(name string) (opened vfs.File, err error) {
	err = d.runOperation("Create", name, func(disk *Disk) error {
		if node := disk.entries[name]; node != nil {
			node.write(write{isTruncation: true})
		} else {
			disk.changeDirectory(directoryChange{addedName: name, node: &inode{}})
		}
		opened = &file{d.handle, name, disk.entries[name]}
		return nil
	})
	return opened, err
}

// runOnEntry is runOperation for an operation that requires the file to exist.
func (d *directory) runOnEntry(method, name string, perform func(*inode)) error {
	return d.runOperation(method, name, func(disk *Disk) error {
		if disk.entries[name] == nil {
			return fs.ErrNotExist
		}
		perform(disk.entries[name])
		return nil
	})
}

func (d *directory) Open(name string) (opened vfs.File, err error) {
	err = d.runOnEntry("Open", name, func(node *inode) { opened = &file{d.handle, name, node} })
	return opened, err
}

func (d *directory) Remove(name string) error {
	return d.runOnEntry("Remove", name, func(node *inode) { d.disk.changeDirectory(directoryChange{name, "", node}) })
}

func (d *directory) Rename(from, to string) error {
	return d.runOnEntry("Rename", from, func(node *inode) { d.disk.changeDirectory(directoryChange{from, to, node}) })
}

func (d *directory) List() (names []string, err error) {
	err = d.runOperation("List", "", func(disk *Disk) error {
		names = disk.listNames()
		return nil
	})
	return names, err
}

func (d *directory) SyncDirectory() error {
	return d.runOperation("SyncDirectory", "", func(disk *Disk) error {
		for _, change := range disk.unsyncedChanges {
			change.apply(disk.durableEntries)
		}
		disk.unsyncedChanges = nil
		return nil
	})
}

func (d *directory) SyncFiles(isSelected func(name string) bool) error {
	return d.runOperation("SyncFiles", "", func(disk *Disk) error {
		for name, node := range disk.entries {
			if isSelected(name) {
				node.sync()
			}
		}
		return nil
	})
}

func (d *directory) FreeBytes() (byteCount int64, err error) {
	err = d.runOperation("FreeBytes", "", func(disk *Disk) error {
		byteCount = disk.countFreeBytes()
		return nil
	})
	return byteCount, err
}

// file implements vfs.File.
type file struct {
	handle
	name string // The name with which it was opened.
	node *inode
}

func (f *file) ReadAt(buffer []byte, offset int64) (readCount int, err error) {
	err = f.runSizedOperation("ReadAt", f.name, len(buffer), func(*Disk) error {
		if offset < 0 {
			return fs.ErrInvalid
		}
		readCount = copy(buffer, f.node.data[min(offset, int64(len(f.node.data))):])
		return nil
	})
	if err == nil && readCount < len(buffer) {
		err = io.EOF
	}
	return readCount, err
}

func (f *file) WriteAt(data []byte, offset int64) (writtenCount int, err error) {
	err = f.runOperation("WriteAt", f.name, func(disk *Disk) error {
		if offset < 0 {
			return fs.ErrInvalid
		}
		maxSize := int64(len(f.node.data)) + disk.countFreeBytes()
		if writtenCount = int(min(int64(len(data)), max(maxSize-offset, 0))); writtenCount > 0 {
			f.node.write(write{offset: int(offset), data: bytes.Clone(data[:writtenCount])})
		}
		if writtenCount < len(data) {
			return syscall.ENOSPC
		}
		return nil
	})
	return writtenCount, err
}

func (f *file) Truncate(size int64) error {
	return f.runOperation("Truncate", f.name, func(*Disk) error {
		f.node.write(write{offset: int(size), isTruncation: true})
		return nil
	})
}

func (f *file) Sync() error {
	return f.runOperation("Sync", f.name, func(*Disk) error {
		f.node.sync()
		return nil
	})
}

func (f *file) DropCache() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if len(f.node.unsyncedWrites) == 0 {
		f.node.data = append(f.node.data[:0], f.node.durableData...)
	}
	return nil
}

func (*file) BypassCache() int { return 1 }

func (f *file) Size() (size int64, err error) {
	err = f.runOperation("Size", f.name, func(*Disk) error {
		size = int64(len(f.node.data))
		return nil
	})
	return size, err
}
