package sharedlog

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// SelectRetainingEntries returns a predicate for the entries that have kept released ones on the disk for minAge, or nil if there are none.
// It selects whole files, oldest first, until they have maxBytes. An age starts at the first call that follows a release.
func (l *Log) SelectRetainingEntries(now time.Time, minAge time.Duration, maxBytes int64) (isSelected func(Entry) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var overdue []*logFile
	for _, file := range l.files {
		if !file.hasReleasedEntry {
			continue
		}
		if file.releasedSince.IsZero() || now.Before(file.releasedSince) {
			file.releasedSince = now
		}
		if file != l.active && file.liveCount > 0 && now.Sub(file.releasedSince) >= minAge {
			overdue = append(overdue, file)
		}
	}
	if len(overdue) == 0 {
		return nil
	}
	slices.SortStableFunc(overdue, func(a, b *logFile) int { return a.releasedSince.Compare(b.releasedSince) })
	selected := map[*logFile]bool{}
	for _, file := range overdue {
		selected[file] = true
		if maxBytes -= file.size; maxBytes <= 0 {
			break
		}
	}
	return func(entry Entry) bool { return selected[entry.file] }
}

// WriteCopies is Append for long-lived messages, and may run beside it. It gives them files
// of their own, because among new entries they would soon have to be copied again.
func (l *Log) WriteCopies(messages []*pb.ReplicationEntry) (entries []Entry, _ error) {
	var data []byte
	for len(entries) < len(messages) {
		l.mutex.Lock()
		file := l.newFile()
		l.mutex.Unlock()
		salt, durableCount := l.drawSalt(), len(entries)
		data = appendFileHeader(data[:0], salt)
		var locations []recordLocation
		for _, message := range messages[durableCount:] {
			offset := len(data)
			data = appendEntry(data, salt, message)
			entries = append(entries, Entry{file, salt, int64(offset), int64(len(data) - offset - entryHeaderBytes)})
			locations = append(locations, locateRecord(message, entries[len(entries)-1]))
			if int64(len(data)) >= l.config.FileBytes {
				break
			}
		}
		data = appendSummary(data, salt, locations)
		if err := vfs.PublishDurably(l.directory, file.name, data); err != nil {
			l.Release(entries[:durableCount]...)
			return nil, err
		}
		file.size, file.liveCount = int64(len(data)), len(entries)-durableCount
		l.sizeBytes.Add(file.size)
		l.mutex.Lock()
		l.files = append(l.files, file)
		l.mutex.Unlock()
	}
	return entries, nil
}
