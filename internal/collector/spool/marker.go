package spool

import (
	"errors"
	"io/fs"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

const markerName = "running"

// marker is the file that exists from the start of a collector until it has stopped
// without losing frames. It holds the time from which a kill loses frames.
type marker struct {
	file vfs.File // Nil until it is created.
	// existed and previousTime describe the file of the previous process.
	existed      bool
	previousTime string
}

// GetUncleanStop reports whether the previous process was killed or failed, and the time from which it can have lost frames.
func (s *Spool) GetUncleanStop() (lostSince string, isUnclean bool) {
	return s.marker.previousTime, s.marker.existed
}

func (m *marker) read(directory vfs.FS) error {
	content, err := vfs.ReadFile(directory, markerName)
	m.existed, m.previousTime = !errors.Is(err, fs.ErrNotExist), string(content)
	return ignoreAbsence(err)
}

func (m *marker) write(directory vfs.FS, lostSince time.Time) error {
	if m.file == nil {
		file, err := directory.Create(markerName)
		if err != nil {
			return err
		}
		if err := directory.SyncDirectory(); err != nil { // A power loss must be reported too.
			return errors.Join(err, file.Close())
		}
		m.file = file
	}
	_, err := m.file.WriteAt(textformat.AppendTime(nil, lostSince.UnixNano()), 0)
	return err
}

func (m *marker) close() {
	if m.file != nil {
		m.file.Close()
	}
}

func (m *marker) remove(directory vfs.FS) error {
	m.close()
	return errors.Join(ignoreAbsence(directory.Remove(markerName)), directory.SyncDirectory())
}
