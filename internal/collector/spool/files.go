package spool

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// ErrFull means that the files have reached Options.MaxFileBytes.
var ErrFull = errors.New("the spool has reached its limit")

// WriteFiles makes everything that was added before the call survive a kill. It syncs nothing, so it is fast.
// heldSince precedes the arrival of each frame that is not yet added, such as one that waits for its configuration.
func (s *Spool) WriteFiles(heldSince time.Time) error {
	s.mutex.Lock()
	segments, updates := slices.Clone(s.inMemory), s.held.takeUpdates()
	s.heldSince = heldSince
	s.mutex.Unlock()
	var err error
	lostSince := heldSince
	for _, segment := range segments {
		receivedSince, writeError := s.writeRecords(segment, err)
		if err = cmp.Or(err, writeError); writeError != nil && !receivedSince.IsZero() {
			lostSince = slices.MinFunc([]time.Time{lostSince, receivedSince}, time.Time.Compare)
			if errors.Is(writeError, ErrFull) {
				break
			}
		}
	}
	// A frame leaves a held file only after it is in a segment or in the archive.
	queuedSince, archiveError := s.writeArchive()
	if archiveError != nil {
		lostSince = slices.MinFunc([]time.Time{lostSince, queuedSince}, time.Time.Compare)
	}
	if err = errors.Join(err, archiveError); err == nil {
		err = s.writeHeldFiles(updates)
	}
	s.mutex.Lock()
	s.held.restoreUpdates(updates)
	s.mutex.Unlock()
	return cmp.Or(err, s.marker.write(s.options.Directory, lostSince))
}

// writeRecords appends the unwritten records of segment to its file. With an error, it returns the receivedSince of the first.
// Unless earlierError is nil, that is the result for a file that has failed before.
func (s *Spool) writeRecords(segment *Segment, earlierError error) (receivedSince time.Time, err error) {
	s.mutex.Lock()
	if segment.writtenCount >= len(segment.records) {
		s.mutex.Unlock()
		return receivedSince, nil
	}
	if earlierError != nil && segment.hasFailed && segment.replaced == nil {
		defer s.mutex.Unlock()
		return segment.records[segment.writtenCount].receivedSince, earlierError
	}
	records, offset, fileBytes, freeBytes := segment.records[segment.writtenCount:], segment.writtenBytes, segment.fileBytes, s.countFreeBytes()
	segment.isBusy = true
	freesSpace := segment.replaced != nil // Without this exemption from the limit, a full spool could never shrink.
	s.mutex.Unlock()

	if offset == 0 {
		segment.keyIndexes = map[batchKey]int{}
	}
	keyCount := len(segment.keyIndexes)
	s.buffer = s.buffer[:0]
	for _, next := range records {
		s.buffer = appendRecord(s.buffer, segment.keyIndexes, next.batches)
	}
	end := offset + int64(len(s.buffer))
	if err = ErrFull; end-fileBytes <= freeBytes || freesSpace {
		// The encoding is deterministic, so the next attempt overwrites a partial write with the same bytes.
		err, fileBytes = writeAt(s.options.Directory, segment.fileName, s.buffer, offset), max(fileBytes, end)
	}
	if err != nil {
		maps.DeleteFunc(segment.keyIndexes, func(_ batchKey, index int) bool { return index >= keyCount })
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fileBytes += fileBytes - segment.fileBytes
	segment.hasFailed = segment.hasFailed || err != nil
	if segment.fileBytes, segment.isBusy, s.hasDiskFailed = fileBytes, false, err != nil; err == nil {
		segment.writtenCount, segment.writtenBytes, segment.hasWritten = segment.writtenCount+len(records), end, true
	}
	return records[0].receivedSince, err
}

// SyncFiles removes the files of released segments, and moves the closed segments that have reached SyncDelay
// from memory to synced files. It also moves younger ones while half of the memory limit is in use.
func (s *Spool) SyncFiles(now time.Time) error {
	err := errors.Join(s.removeReleasedFiles(), s.syncArchive(), s.syncRecoveredFiles())
	var syncError error
	for segment := s.beginSync(now, false); segment != nil; segment = s.beginSync(now, syncError != nil) {
		syncError = cmp.Or(syncError, s.syncSegment(segment))
	}
	return errors.Join(err, syncError)
}

func (s *Spool) syncRecoveredFiles() error {
	if len(s.unsynced) == 0 {
		return nil
	}
	err := syncExistingFiles(s.options.Directory, s.unsynced)
	if err == nil {
		s.unsynced = nil
	}
	return err
}

// beginSync returns the next segment to sync, or nil. With skipsFailed, it omits those whose files have failed.
func (s *Spool) beginSync(now time.Time, skipsFailed bool) *Segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeDueSegment(now)
	for _, segment := range s.inMemory {
		isDue := now.Sub(segment.createdAt) >= s.options.SyncDelay || s.usage.MemoryBytes >= s.options.MaxMemoryBytes/2
		if isDue && segment.isClosed && segment.writtenCount == len(segment.records) && (!skipsFailed || !segment.hasFailed) {
			segment.isBusy = true
			return segment
		}
	}
	return nil
}

func (s *Spool) syncSegment(segment *Segment) error {
	directory, name := s.options.Directory, segment.fileName
	syncedName := strings.TrimSuffix(name, openSuffix) + segmentSuffix
	err := syncFile(directory, name)
	if err == nil && strings.HasSuffix(name, openSuffix) {
		if err = directory.Rename(name, syncedName); err == nil {
			name = syncedName
		}
	}
	if err == nil {
		err = directory.SyncDirectory()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	segment.fileName, segment.isBusy, s.hasDiskFailed = name, false, err != nil
	if err != nil {
		segment.writtenCount, segment.writtenBytes, segment.hasFailed = 0, 0, true // A failed sync can discard the written pages.
		return fmt.Errorf("sync spool file %s: %w", name, err)
	}
	if segment.keyIndexes = nil; !segment.isReleased {
		s.evictSegment(segment)
		s.usage.SyncedBytes += segment.fileBytes
	}
	return nil
}

func (s *Spool) removeReleasedFiles() (result error) {
	s.mutex.Lock()
	var removable, remaining []*Segment
	for _, segment := range s.released {
		if segment.isBusy {
			remaining = append(remaining, segment)
		} else {
			removable = append(removable, segment)
		}
	}
	s.released = remaining
	s.mutex.Unlock()
	for _, segment := range removable {
		var err error
		if segment.isCorrupt {
			err = ignoreAbsence(s.options.Directory.Rename(segment.fileName, segment.fileName+corruptSuffix))
		} else {
			err = ignoreAbsence(s.options.Directory.Remove(segment.fileName))
		}
		s.mutex.Lock()
		if err == nil {
			s.fileBytes -= segment.fileBytes
		} else {
			s.released, result = append(s.released, segment), err
		}
		s.mutex.Unlock()
	}
	return result
}

// Close makes all unreleased frames durable, or returns an error. No other call may run concurrently or follow.
func (s *Spool) Close(now time.Time) error {
	s.CloseSegment()
	// A failure loses nothing unless frames stay in memory. The marker does not advance, because reception has ended before the call.
	err := errors.Join(s.removeReleasedFiles(), s.WriteFiles(cmp.Or(s.heldSince, now)), s.SyncFiles(now.Add(s.options.SyncDelay)))
	heldError := s.syncHeldFiles()
	if heldError != nil || s.usage.MemoryBytes > 0 || s.archive.isDirty() || len(s.unsynced) > 0 && s.usage.SyncedBytes > 0 {
		s.marker.close()
		return errors.Join(errors.New("frames are not durable"), heldError, err)
	}
	return s.marker.remove(s.options.Directory)
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// getFileSize returns 0 for an unreadable file.
func getFileSize(directory vfs.FS, name string) int64 {
	file, err := directory.Open(name)
	if err != nil {
		return 0
	}
	defer file.Close()
	size, _ := file.Size()
	return size
}

// writeAt creates the file if it does not exist and offset is 0.
func writeAt(directory vfs.FS, name string, content []byte, offset int64) error {
	file, err := directory.Open(name)
	if errors.Is(err, fs.ErrNotExist) && offset == 0 {
		file, err = directory.Create(name)
	}
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, offset)
	return errors.Join(err, file.Close())
}

func syncFile(directory vfs.FS, name string) error {
	file, err := directory.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func syncExistingFiles(directory vfs.FS, names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, ignoreAbsence(syncFile(directory, name)))
	}
	return errors.Join(err, directory.SyncDirectory())
}
