package collector

import (
	"errors"
	"io/fs"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

const (
	mirrorSuffix = ".mirror"
	// markerName is the file that exists from the start of a collector until it
	// has stopped without losing frames. It holds the time from which a kill loses frames.
	markerName = "running"
)

var errFullSpool = errors.New("the spool has reached its limit")

// mirror keeps a copy of each of the queue's in-memory entries in a file that is
// not synced. The page cache keeps such a file if the process is killed, and
// usually discards it unwritten when it is removed a moment later.
//
// Invariant: the files are those of the entries [firstNumber, nextNumber), so
// sending them again after the spool files leaves the final values of the last update.
type mirror struct {
	queue                   *queue
	marker                  vfs.File // Nil until it is created.
	firstNumber, nextNumber uint64
	buffer                  []byte
}

// readMarker reports whether the previous collector left its marker, and the time in it.
func readMarker(directory vfs.FS) (lastUpdate string, exists bool, err error) {
	content, err := vfs.ReadFile(directory, markerName)
	if errors.Is(err, fs.ErrNotExist) {
		return "", false, nil
	}
	return string(content), err == nil, err
}

// update removes the files of the entries that have left memory, and writes those of new entries.
func (m *mirror) update(now time.Time) error {
	directory := m.queue.directory
	firstInMemory, added, hasSpace := m.queue.listUnmirrored(m.nextNumber)
	for ; m.firstNumber < min(firstInMemory, m.nextNumber); m.firstNumber++ {
		if err := removeIfExists(directory, formatFileName(m.firstNumber, mirrorSuffix)); err != nil {
			return err
		}
	}
	if m.nextNumber < firstInMemory {
		m.firstNumber, m.nextNumber = firstInMemory, firstInMemory
	}
	for _, e := range added {
		err := errFullSpool
		if hasSpace {
			err = m.writeFile(formatFileName(m.nextNumber, mirrorSuffix), e.batches)
		}
		if err != nil {
			return errors.Join(err, m.updateMarker(selectEarlierTime(now, e.addedAt)))
		}
		m.nextNumber++
	}
	return m.updateMarker(now)
}

func selectEarlierTime(first, second time.Time) time.Time {
	if second.Before(first) {
		return second
	}
	return first
}

func (m *mirror) writeFile(name string, batches []batch) error {
	file, err := m.queue.directory.Create(name)
	if err != nil {
		return err
	}
	m.buffer = encodeSpoolFile(m.buffer, batches)
	_, err = file.WriteAt(m.buffer, 0)
	if err = errors.Join(err, file.Close()); err != nil {
		_ = m.queue.directory.Remove(name) // The write error is the one to report.
	}
	return err
}

func (m *mirror) updateMarker(now time.Time) error {
	if m.marker == nil {
		marker, err := m.queue.directory.Create(markerName)
		if err != nil {
			return err
		}
		if err := m.queue.directory.SyncDirectory(); err != nil { // A power loss must be reported too.
			return errors.Join(err, marker.Close())
		}
		m.marker = marker
	}
	_, err := m.marker.WriteAt(textformat.AppendTime(nil, now.UnixNano()), 0)
	return err
}

// close updates the files, and removes the marker if no frame is left in memory.
func (m *mirror) close() error {
	err := m.update(time.Now())
	if m.marker != nil {
		defer m.marker.Close()
	}
	if m.queue.getUsage().memoryBytes > 0 {
		return err
	}
	return removeIfExists(m.queue.directory, markerName) // The mirror is not needed, so its errors lose nothing.
}
