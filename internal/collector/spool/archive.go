package spool

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

const (
	// NUMBER.undecoded has data frames. NUMBER.before and NUMBER.after have the configuration frames around them.
	undecodedSuffix = ".undecoded"
	beforeSuffix    = ".before"
	afterSuffix     = ".after"
	// archiveShareDivisor limits the part of the spool that a faulty device can fill with undecoded frames.
	archiveShareDivisor = 10
	// queueShareDivisor limits the part of Options.MaxMemoryBytes that those frames may take in addition, while their files cannot be written.
	queueShareDivisor = 16
)

// archive is the state of the files of undecoded frames, which an operator imports and removes.
type archive struct {
	// The mutex of the Spool guards these fields.
	queue                  []queuedFrames
	queuedBytes, fileBytes int64
	unsynced               []string
	// needsMeasurement is set by a refusal, because the operator can have removed files.
	needsMeasurement bool
	// hasFailed is set if the last write failed.
	hasFailed bool

	// lastFiles has the newest file of each device. Only WriteFiles uses it.
	lastFiles map[string]archiveFile
}

type queuedFrames struct {
	deviceName string
	// receivedSince precedes the arrival of the frames.
	receivedSince time.Time
	source.UndecodedFrames
}

// archiveFile also gets later frames between the same configurations.
type archiveFile struct {
	before, after []byte
	number        uint64
	size          int64
}

func (a *archive) isDirty() bool { return len(a.queue) > 0 || len(a.unsynced) > 0 }

func measureArchive(directory vfs.FS, names []string) (totalBytes int64) {
	for _, name := range names {
		if _, suffix := parseFileName(name); suffix == undecodedSuffix || suffix == beforeSuffix || suffix == afterSuffix {
			totalBytes += getFileSize(directory, name)
		}
	}
	return totalBytes
}

// Archive keeps frames for an import. It returns false if the spool, or its share for such frames, is full.
func (s *Spool) Archive(deviceName string, undecoded source.UndecodedFrames) (isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	a := &s.archive
	queuedBytes := a.queuedBytes + int64(len(undecoded.Frames))
	if a.fileBytes+queuedBytes > s.options.MaxFileBytes/archiveShareDivisor || queuedBytes > s.countFreeBytes() {
		a.needsMeasurement = true
		return false
	}
	if a.hasFailed && queuedBytes > s.options.MaxMemoryBytes/queueShareDivisor {
		return false
	}
	a.queue, a.queuedBytes = append(a.queue, queuedFrames{deviceName, cmp.Or(s.heldSince, time.Now()), undecoded}), queuedBytes
	return true
}

// writeArchive stops at the first error, and keeps the unwritten frames in the queue. It then returns the receivedSince of the first.
func (s *Spool) writeArchive() (receivedSince time.Time, _ error) {
	s.mutex.Lock()
	a, queue := &s.archive, s.archive.queue
	s.mutex.Unlock()
	for _, next := range queue {
		names, addedBytes, err := s.writeUndecodedFrames(next)
		s.mutex.Lock()
		if a.hasFailed = err != nil; a.hasFailed {
			s.mutex.Unlock()
			return next.receivedSince, fmt.Errorf("keep undecoded frames of device %q: %w", next.deviceName, err)
		}
		a.queue[0] = queuedFrames{}
		a.queue, a.unsynced = a.queue[1:], append(a.unsynced, names...)
		a.queuedBytes, a.fileBytes = a.queuedBytes-int64(len(next.Frames)), a.fileBytes+addedBytes
		s.mutex.Unlock()
	}
	return receivedSince, nil
}

// writeUndecodedFrames returns the files that it has changed.
func (s *Spool) writeUndecodedFrames(next queuedFrames) (names []string, addedBytes int64, _ error) {
	directory := s.options.Directory
	file, exists := s.archive.lastFiles[next.deviceName]
	if !exists || !bytes.Equal(file.before, next.Before) || !bytes.Equal(file.after, next.After) {
		s.mutex.Lock()
		file = archiveFile{before: next.Before, after: next.After, number: s.takeNumber()}
		s.mutex.Unlock()
		s.archive.lastFiles[next.deviceName] = file
	}
	for suffix, config := range map[string][]byte{beforeSuffix: file.before, afterSuffix: file.after} {
		if name := formatFileName(file.number, suffix); config != nil && file.size == 0 {
			if err := writeAt(directory, name, config, 0); err != nil {
				return nil, 0, err
			}
			names, addedBytes = append(names, name), addedBytes+int64(len(config))
		}
	}
	name := formatFileName(file.number, undecodedSuffix)
	if err := writeAt(directory, name, next.Frames, file.size); errors.Is(err, fs.ErrNotExist) && file.size > 0 {
		delete(s.archive.lastFiles, next.deviceName) // The operator has removed the file.
		return s.writeUndecodedFrames(next)
	} else if err != nil {
		return nil, 0, err
	}
	if file.size == 0 {
		s.options.Logger.Error("undecoded frames are kept in the spool directory, for 'phasordb import'", "device", next.deviceName, "file", name)
	}
	file.size += int64(len(next.Frames))
	s.archive.lastFiles[next.deviceName] = file
	return append(names, name), addedBytes + int64(len(next.Frames)), nil
}

func (s *Spool) syncArchive() (err error) {
	directory, a := s.options.Directory, &s.archive
	s.mutex.Lock()
	unsynced, needsMeasurement := slices.Clone(a.unsynced), a.needsMeasurement
	a.needsMeasurement = false
	s.mutex.Unlock()
	if len(unsynced) > 0 {
		if err := syncExistingFiles(directory, slices.Compact(slices.Sorted(slices.Values(unsynced)))); err != nil {
			return err
		}
		s.mutex.Lock()
		a.unsynced = slices.Delete(a.unsynced, 0, len(unsynced))
		s.mutex.Unlock()
	}
	if !needsMeasurement {
		return nil
	}
	names, err := directory.List()
	if err == nil {
		fileBytes := measureArchive(directory, names)
		s.mutex.Lock()
		a.fileBytes = fileBytes
		s.mutex.Unlock()
	}
	return err
}
