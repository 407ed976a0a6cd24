// Package sharedlog is the write-ahead log of a journal replica. All journals
// share it, so one fdatasync commits a record of each of them. It is read at
// start-up, and for the records that do not fit in memory.
//
// Entries are idempotent, so their order is irrelevant. A file whose
// entries are all released is overwritten in place, because an fdatasync that
// changes no file size needs no file system transaction. Writes bypass the page
// cache, which would take new memory for data that is rarely read.
package sharedlog

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

const (
	namePrefix = "log-"
	// A file without live entries is deleted if it is not reused within this time.
	spareLifetime = 2 * time.Second
)

// logFile is a file of the log. It is retained while it has unreleased entries.
type logFile struct {
	name      string
	size      int64
	liveCount int
	readError error     // Set by Open.
	idleSince time.Time // When Trim first saw no live entries.

	hasReleasedEntry bool
	releasedSince    time.Time // When SelectRetainingEntries first saw hasReleasedEntry.
}

// Config sizes a log.
type Config struct {
	// A file is closed once it has FileBytes.
	FileBytes int64
	// MaxSpareBytes bounds the files that are kept for reuse.
	MaxSpareBytes int64
	// Random supplies the salts.
	Random *rand.Rand
	// Scheduler runs the concurrent reads of Open.
	Scheduler task.Scheduler
}

// Log is safe for concurrent use, except that only one Append may run at a time.
type Log struct {
	directory vfs.FS
	config    Config
	// handle is that of the active file. The others are closed, so a long log needs no more descriptors.
	handle    vfs.File
	buffer    []byte
	salt      uint64
	offset    int64
	alignment int // Of the active file.
	// locations has the entries of the active file, for its summary.
	locations []recordLocation
	sizeBytes atomic.Int64

	mutex      sync.Mutex
	files      []*logFile
	unreadable []*logFile
	active     *logFile
	nextNumber int
}

// Append makes messages durable. Each of them is live until the caller releases it.
// After an error other than vfs.ErrDiskFull, the contents of the log are unknown, and it must not be used.
// After any error, Open may find some of the messages.
func (l *Log) Append(messages []*pb.ReplicationEntry) ([]Entry, error) {
	file, isFresh := l.acquireFile(len(messages))
	isCreated := file.size == 0
	if isFresh {
		if err := l.startFile(file); err != nil {
			l.cancelAppend(file, len(messages))
			return nil, vfs.MarkDiskFull(err)
		}
	}
	earlierCount := len(l.locations)
	entries, summaryOffset := l.encode(file, messages)
	_, err := l.handle.WriteAt(l.buffer, l.offset)
	if err = vfs.MarkDiskFull(err); errors.Is(err, vfs.ErrDiskFull) {
		err = cmp.Or(l.handle.Truncate(file.size), err) // Frees the space of a partial write.
		l.cancelAppend(file, len(messages))
		l.locations = l.locations[:earlierCount]
		if summaryOffset < file.size {
			l.offset = l.config.FileBytes // The summary may have been written, and would omit the later entries.
		}
	}
	if err == nil {
		err = l.handle.Sync()
	}
	if err == nil && isCreated {
		err = l.directory.SyncDirectory()
	}
	if err != nil {
		return nil, fmt.Errorf("append %d bytes to %s: %w", len(l.buffer), file.name, err)
	}
	l.offset += int64(len(l.buffer))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sizeBytes.Add(max(l.offset-file.size, 0))
	file.size = max(file.size, l.offset)
	return entries, nil
}

// startFile directs the next write to the start of file, which has no live entries.
func (l *Log) startFile(file *logFile) (err error) {
	l.closeHandle()
	if file.size > 0 {
		l.handle, err = l.directory.Open(file.name)
	}
	if file.size == 0 || vfs.IsOutOfDescriptors(err) {
		l.handle, err = l.directory.Create(file.name)
	}
	if err != nil {
		return err
	}
	l.salt, l.offset, l.alignment = l.drawSalt(), 0, l.handle.BypassCache()
	l.locations = l.locations[:0]
	return nil
}

// encode sets the buffer to the next write, with zeros up to the alignment. summaryOffset is math.MaxInt64 unless that write closes file.
func (l *Log) encode(file *logFile, messages []*pb.ReplicationEntry) (entries []Entry, summaryOffset int64) {
	end := max(l.offset, fileHeaderBytes)
	entries = make([]Entry, len(messages))
	for index, message := range messages {
		entries[index] = Entry{file, l.salt, end, int64(message.SizeVT())}
		l.locations = append(l.locations, locateRecord(message, entries[index]))
		end += entryHeaderBytes + entries[index].SizeBytes
	}
	var summary []byte
	if summaryOffset = math.MaxInt64; end+int64(getPadding(int(end-l.offset), l.alignment)) >= l.config.FileBytes {
		summary, summaryOffset = appendSummary(nil, l.salt, l.locations), end
	}
	capacity := int(end-l.offset) + len(summary) + 2*l.alignment
	if cap(l.buffer) < capacity {
		l.buffer = make([]byte, 0, 2*capacity)
	}
	start := getPadding(int(uintptr(unsafe.Pointer(unsafe.SliceData(l.buffer)))%uintptr(l.alignment)), l.alignment)
	l.buffer = l.buffer[start:start]
	if l.offset == 0 {
		l.buffer = appendFileHeader(l.buffer, l.salt)
	}
	for _, message := range messages {
		l.buffer = appendEntry(l.buffer, l.salt, message)
	}
	l.buffer = append(l.buffer, summary...)
	l.buffer = append(l.buffer, make([]byte, getPadding(len(l.buffer), l.alignment))...)
	return entries, summaryOffset
}

func getPadding(size, alignment int) int { return (alignment - size%alignment) % alignment }

// acquireFile returns the file for entryCount entries, and whether they start it.
func (l *Log) acquireFile(entryCount int) (file *logFile, isFresh bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isFresh = l.active == nil || l.offset >= l.config.FileBytes; isFresh {
		index := slices.IndexFunc(l.files, func(file *logFile) bool { return file.liveCount == 0 })
		if index < 0 {
			index = len(l.files)
			l.files = append(l.files, l.newFile())
		}
		l.active = l.files[index]
		l.active.hasReleasedEntry, l.active.releasedSince = false, time.Time{}
	}
	l.active.liveCount += entryCount
	l.active.idleSince = time.Time{}
	return l.active, isFresh
}

// newFile requires the mutex.
func (l *Log) newFile() *logFile {
	l.nextNumber++
	return &logFile{name: namePrefix + strconv.Itoa(l.nextNumber-1)}
}

func (l *Log) drawSalt() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.config.Random.Uint64()
}

// cancelAppend reverts acquireFile. The next write has the same offset, unless file could not be opened or is closed.
func (l *Log) cancelAppend(file *logFile, entryCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	file.liveCount -= entryCount
	if l.handle == nil {
		l.active = nil
		l.files = slices.DeleteFunc(l.files, func(other *logFile) bool { return other == file && file.size == 0 })
	}
}

// IsLogFile reports whether name is that of a file of the log.
func IsLogFile(name string) bool { return strings.HasPrefix(name, namePrefix) }

// Release declares that entries are no longer needed after a crash.
func (l *Log) Release(entries ...Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range entries {
		entry.file.liveCount--
		entry.file.hasReleasedEntry = true
	}
}

// Trim deletes the files without live entries that are not worth keeping for reuse,
// and as many of the others as the log needs to shrink by excessBytes.
func (l *Log) Trim(now time.Time, excessBytes int64) (err error) {
	var expired []*logFile
	var expiredHandle vfs.File
	var spareBytes int64
	l.mutex.Lock()
	l.files = slices.DeleteFunc(l.files, func(file *logFile) bool {
		if file.liveCount > 0 {
			return false
		}
		if file.idleSince.IsZero() || now.Before(file.idleSince) {
			file.idleSince = now
		}
		spareBytes += file.size
		if excessBytes <= 0 && spareBytes <= l.config.MaxSpareBytes && now.Sub(file.idleSince) < spareLifetime {
			return false
		}
		if file == l.active {
			expiredHandle = l.handle
			l.active, l.handle = nil, nil
		}
		expired = append(expired, file)
		excessBytes -= file.size
		return true
	})
	l.mutex.Unlock()
	if expiredHandle != nil {
		err = expiredHandle.Close()
	}
	for _, file := range expired {
		err = errors.Join(err, l.directory.Remove(file.name))
		l.sizeBytes.Add(-file.size)
	}
	return err
}

// SizeBytes returns the total size of the files.
func (l *Log) SizeBytes() int64 { return l.sizeBytes.Load() }

// Close closes the active file. No other call may be running.
func (l *Log) Close() { l.closeHandle() }

func (l *Log) closeHandle() {
	if l.handle != nil {
		_ = l.handle.Close()
		l.handle = nil
	}
}
