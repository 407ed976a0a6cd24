// Package vfs is the disk interface of a journal replica: one flat directory of
// files. Subpackage memfs implements it in memory, with simulated crashes.
//
// File contents are durable only after File.Sync. Creations, removals and
// renames are durable only after FS.SyncDirectory.
package vfs

import (
	"errors"
	"fmt"
	"io"
)

// TemporarySuffix ends the name of a file that Publish has not yet renamed. A
// crash can leave such a file behind.
const TemporarySuffix = ".tmp"

// FS is one flat directory. It is safe for concurrent use. An operation on a
// missing file returns an error that matches fs.ErrNotExist.
type FS interface {
	// Create opens a file for reading and writing, and truncates it if it exists.
	// Its error never satisfies IsOutOfDescriptors: it uses a reserved descriptor, or waits for one.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// Remove deletes a file. Its open handles remain usable.
	Remove(name string) error
	// Rename renames a file, and atomically replaces an existing file called to.
	Rename(from, to string) error
	// List returns the file names in ascending order.
	List() ([]string, error)
	// SyncDirectory makes all earlier creations, removals and renames durable.
	SyncDirectory() error
	// SyncFiles makes the contents of the selected files durable, whichever program has written them.
	SyncFiles(isSelected func(name string) bool) error
	// FreeBytes returns the disk space that is available for new data.
	FreeBytes() (int64, error)
	// Close releases the directory. It does not close open files.
	Close() error
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	// Sync makes the contents and the size durable (fdatasync).
	Sync() error
	// BypassCache makes later reads and writes skip the page cache, if that is
	// supported. Their offsets, lengths and addresses must then be multiples of alignment.
	BypassCache() (alignment int)
	// DropCache discards the cached pages that count as written, so that later reads show what the disk has.
	DropCache() error
	// Size returns the current length in bytes.
	Size() (int64, error)
	// Truncate shortens the file to size bytes.
	Truncate(size int64) error
	Close() error
}

// Publish atomically replaces the contents of the file called name with data.
// The replacement is durable after the caller's next SyncDirectory.
func Publish(directory FS, name string, data []byte) error {
	temporaryName := name + TemporarySuffix
	file, err := directory.Create(temporaryName)
	if err != nil {
		return fmt.Errorf("publish file %q: %w", name, MarkDiskFull(err))
	}
	_, err = file.WriteAt(data, 0)
	if err = MarkDiskFull(err); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = MarkDiskFull(directory.Rename(temporaryName, name))
	}
	if err != nil {
		_ = directory.Remove(temporaryName) // Frees space on a full disk; err is the error to report.
		return fmt.Errorf("publish file %q of %d bytes: %w", name, len(data), err)
	}
	return nil
}

// PublishDurably is Publish, followed by the sync of the directory.
func PublishDurably(directory FS, name string, data []byte) error {
	if err := Publish(directory, name, data); err != nil {
		return err
	}
	return directory.SyncDirectory()
}

// ReadFile returns the contents of the file called name.
func ReadFile(directory FS, name string) ([]byte, error) {
	file, err := directory.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := ReadAll(file, nil)
	if err != nil {
		return nil, fmt.Errorf("read file %q: %w", name, err)
	}
	return data, nil
}

// ReadAll returns the contents of file. It reuses the memory of buffer if that is large enough.
func ReadAll(file File, buffer []byte) ([]byte, error) {
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	if buffer == nil || int64(cap(buffer)) < size {
		buffer = make([]byte, size)
	}
	data := buffer[:size]
	if readCount, err := file.ReadAt(data, 0); readCount < len(data) {
		return nil, fmt.Errorf("read only %d of %d bytes: %w", readCount, size, err)
	}
	return data, nil
}
