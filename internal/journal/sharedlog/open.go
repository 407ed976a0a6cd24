package sharedlog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// maxConcurrentScans keeps the disk busy while other files are verified.
const maxConcurrentScans = 8

// RestoreFunc receives an intact entry, and must not retain message. If it returns true,
// the entry is live until the caller releases it. The calls for different files are concurrent.
type RestoreFunc func(message *pb.ReplicationEntry, entry Entry) (isLive bool)

// Open calls restore for each intact entry. It neither reuses nor deletes a file that the disk fails to read, because that failure can be transient.
func Open(directory vfs.FS, config Config, restore RestoreFunc) (*Log, error) {
	names, err := directory.List()
	if err != nil {
		return nil, err
	}
	l := &Log{directory: directory, config: config}
	for _, name := range names {
		if number, isLog := parseFileNumber(name); isLog {
			l.nextNumber = max(l.nextNumber, number+1)
			l.files = append(l.files, &logFile{name: name})
		}
	}
	// New memory for each file would cost more than its checksums.
	buffers := sync.Pool{New: func() any { return new(make([]byte, 2*config.FileBytes)) }}
	err = config.Scheduler.ForEach(context.Background(), len(l.files), maxConcurrentScans, func(_ context.Context, index int) error {
		buffer := buffers.Get().(*[]byte)
		defer buffers.Put(buffer)
		file := l.files[index]
		if err := l.restoreFile(file, buffer, restore); err != nil {
			return fmt.Errorf("read %s: %w", file.name, err)
		}
		return nil
	})
	for _, file := range l.files {
		if file.readError != nil {
			slog.Error("continuing without a file of the log, which is retained until its records are repaired", "file", file.name, "error", file.readError)
			l.unreadable = append(l.unreadable, file)
		}
	}
	l.files = slices.DeleteFunc(l.files, func(file *logFile) bool { return file.readError != nil })
	return l, err
}

func parseFileNumber(name string) (number int, isLog bool) {
	number, err := strconv.Atoi(strings.TrimPrefix(name, namePrefix))
	return number, err == nil && IsLogFile(name)
}

// CheckComplete returns an error while the log retains a file that Open could not read.
func (l *Log) CheckComplete() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.unreadable) == 0 {
		return nil
	}
	return fmt.Errorf("read %s: %w", l.unreadable[0].name, l.unreadable[0].readError)
}

// RemoveUnreadableFiles may be called once none of their entries is needed.
func (l *Log) RemoveUnreadableFiles() (err error) {
	l.mutex.Lock()
	files := l.unreadable
	l.unreadable = nil
	l.mutex.Unlock()
	for _, file := range files {
		err = errors.Join(err, l.directory.Remove(file.name))
	}
	return err
}

// openDurable opens a file whose reads return only what survives a power loss.
func openDurable(directory vfs.FS, name string) (vfs.File, error) {
	handle, err := directory.Open(name)
	if err != nil {
		return nil, err
	}
	// After a process crash, entries may be only in the page cache.
	if err = handle.Sync(); err == nil {
		// If that process has failed to sync them, the kernel counts them as written, although the disk lacks them.
		err = handle.DropCache()
	}
	if err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	return handle, nil
}

func (l *Log) restoreFile(file *logFile, buffer *[]byte, restore RestoreFunc) error {
	handle, err := openDurable(l.directory, file.name)
	if err != nil {
		return err
	}
	defer handle.Close()
	data, err := vfs.ReadAll(handle, *buffer)
	if errors.Is(err, syscall.EIO) {
		file.readError = err
		return nil
	}
	if err != nil {
		return err
	}
	*buffer = data
	entryCount, err := visitEntries(file, data, func(message *pb.ReplicationEntry, entry Entry) {
		if restore(message, entry) {
			file.liveCount++
		}
	})
	file.size = int64(len(data))
	l.sizeBytes.Add(file.size)
	file.hasReleasedEntry = file.liveCount < entryCount
	return err
}

// visitEntries calls visit for each intact entry in data, the contents of file. visit must not retain message.
func visitEntries(file *logFile, data []byte, visit func(message *pb.ReplicationEntry, entry Entry)) (entryCount int, _ error) {
	payloads, err := scanEntries(data)
	for _, payload := range payloads {
		offset := cap(data) - cap(payload) - entryHeaderBytes // A payload is a slice of data.
		message := new(pb.ReplicationEntry)
		if pb.UnmarshalAliasing(payload, message) == nil {
			visit(message, Entry{file, getSalt(data), int64(offset), int64(len(payload))})
		}
	}
	return len(payloads), err
}
