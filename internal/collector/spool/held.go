package spool

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

const heldSuffix = ".held"

// heldFiles is the state of the files of the frames that wait for a configuration. Each device has at most one.
type heldFiles struct {
	// updates has the unwritten change of each file, and sizes the written size.
	updates    map[string]heldUpdate
	sizes      map[string]int64
	totalBytes int64
}

// heldUpdate appends content to a file, or replaces the file. An empty replacement removes it.
type heldUpdate struct {
	content       []byte
	isReplacement bool
}

func (u heldUpdate) followedBy(next heldUpdate) heldUpdate {
	if next.isReplacement {
		return next
	}
	return heldUpdate{append(u.content, next.content...), u.isReplacement}
}

func (f *heldFiles) takeUpdates() (updates map[string]heldUpdate) {
	updates, f.updates = f.updates, map[string]heldUpdate{}
	return updates
}

func (f *heldFiles) restoreUpdates(unwritten map[string]heldUpdate) {
	for name, update := range unwritten {
		f.updates[name] = update.followedBy(f.updates[name])
	}
}

func (f *heldFiles) setSize(name string, size int64) {
	f.totalBytes += size - f.sizes[name]
	if f.sizes[name] = size; size == 0 {
		delete(f.sizes, name)
	}
}

func formatHeldName(deviceName string) string {
	return series.LiteralID(deviceName).String() + heldSuffix
}

// ReadHeldFile returns the held file that an earlier process left for a device, or nil.
// It sets an unreadable file aside, so that no update replaces it.
func (s *Spool) ReadHeldFile(deviceName string) ([]byte, error) {
	name := formatHeldName(deviceName)
	content, err := vfs.ReadFile(s.options.Directory, name)
	if ignoreAbsence(err) != nil {
		return nil, fmt.Errorf("read %s: %w", name, errors.Join(err, s.options.Directory.Rename(name, name+corruptSuffix)))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.held.setSize(name, int64(len(content)))
	return content, nil
}

// UpdateHeldFile appends content to the held file of a device, or replaces that. An empty replacement removes it.
// The change is written after the results of all earlier calls of Append and Archive.
func (s *Spool) UpdateHeldFile(deviceName string, content []byte, isReplacement bool) {
	name := formatHeldName(deviceName)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.held.updates[name] = s.held.updates[name].followedBy(heldUpdate{content, isReplacement})
}

// writeHeldFiles deletes from updates those that it has written.
func (s *Spool) writeHeldFiles(updates map[string]heldUpdate) (result error) {
	for name, update := range updates {
		s.mutex.Lock()
		oldSize, freeBytes := s.held.sizes[name], s.countFreeBytes()
		s.mutex.Unlock()
		newSize := int64(len(update.content))
		if !update.isReplacement {
			newSize += oldSize
		}
		err := ErrFull
		if newSize-oldSize <= max(freeBytes, 0) {
			err = applyHeldUpdate(s.options.Directory, name, update, oldSize)
		}
		if err != nil {
			result = fmt.Errorf("write %s: %w", name, err)
			continue
		}
		delete(updates, name)
		s.mutex.Lock()
		s.held.setSize(name, newSize)
		s.mutex.Unlock()
	}
	return result
}

func applyHeldUpdate(directory vfs.FS, name string, update heldUpdate, oldSize int64) error {
	if !update.isReplacement {
		return writeAt(directory, name, update.content, oldSize)
	}
	temporaryName := name + vfs.TemporarySuffix
	err := ignoreAbsence(directory.Remove(temporaryName))
	if len(update.content) == 0 {
		return errors.Join(err, ignoreAbsence(directory.Remove(name)))
	}
	if err == nil {
		err = writeAt(directory, temporaryName, update.content, 0)
	}
	if err == nil {
		return directory.Rename(temporaryName, name)
	}
	_ = directory.Remove(temporaryName) // err is the error to report.
	return err
}

// syncHeldFiles returns an error unless all held frames are durable.
func (s *Spool) syncHeldFiles() error {
	for name, update := range s.held.updates {
		if len(update.content) > 0 {
			return fmt.Errorf("%s lacks frames that wait for a configuration", name)
		}
	}
	if len(s.held.sizes) == 0 {
		return nil
	}
	return syncExistingFiles(s.options.Directory, slices.Collect(maps.Keys(s.held.sizes)))
}
