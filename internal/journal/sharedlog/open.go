package sharedlog

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// maxConcurrentScans keeps the disk busy while other files are verified.
const maxConcurrentScans = 8

// RestoreFunc receives an intact entry, and must not retain message. If it returns true,
// the entry is live until the caller releases it. The calls for different files are concurrent.
type RestoreFunc func(message *pb.ReplicationEntry, entry Entry) (isLive bool)

// Open calls restore for each intact entry.
func Open(directory vfs.FS, config Config, restore RestoreFunc) (*Log, error) {
	names, err := directory.List()
	if err != nil {
		return nil, err
	}
	l := &Log{directory: directory, config: config}
	for _, name := range names {
		if number, err := strconv.Atoi(strings.TrimPrefix(name, namePrefix)); err == nil && IsLogFile(name) {
			l.nextNumber = max(l.nextNumber, number+1)
			l.files = append(l.files, &logFile{name: name})
		}
	}
	// New memory for each file would cost more than its checksums.
	buffers := sync.Pool{New: func() any { return new(make([]byte, 2*config.FileBytes)) }}
	err = config.Scheduler.ForEach(context.Background(), len(l.files), maxConcurrentScans, func(_ context.Context, index int) error {
		buffer := buffers.Get().(*[]byte)
		defer buffers.Put(buffer)
		if err := l.restoreFile(l.files[index], buffer, restore); err != nil {
			return fmt.Errorf("read %s: %w", l.files[index].name, err)
		}
		return nil
	})
	return l, err
}

func (l *Log) restoreFile(file *logFile, buffer *[]byte, restore RestoreFunc) error {
	handle, err := l.directory.Open(file.name)
	if err != nil {
		return err
	}
	defer handle.Close()
	// After a process crash, entries may be only in the page cache.
	if err := handle.Sync(); err != nil {
		return err
	}
	// If that process has failed to sync them, the kernel counts them as written, although the disk lacks them.
	if err := handle.DropCache(); err != nil {
		return err
	}
	data, err := vfs.ReadAll(handle, *buffer)
	if err != nil {
		return err
	}
	*buffer = data
	payloads, err := scanEntries(data)
	if err != nil {
		return err
	}
	file.size = int64(len(data))
	l.sizeBytes.Add(file.size)
	for _, payload := range payloads {
		offset := cap(data) - cap(payload) - entryHeaderBytes // A payload is a slice of data.
		entry := Entry{file, getSalt(data), int64(offset), int64(len(payload))}
		message := new(pb.ReplicationEntry)
		if pb.UnmarshalAliasing(payload, message) == nil && restore(message, entry) {
			file.liveCount++
		}
	}
	file.hasReleasedEntry = file.liveCount < len(payloads)
	return nil
}
