package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

const (
	freedName     = "freed"
	freedMagic    = "PHFR"
	segmentPrefix = "segment-"

	maxSpareLogBytes = 512 << 20
	// A log file has at most 1/logFileDivisor of the directory, because one live record retains all of it.
	logFileDivisor = 64
)

func (s *storedSegment) getFileName() string {
	return fmt.Sprintf("%s%v-%d", segmentPrefix, s.journal.id, s.first)
}

func readEnvelope(directory vfs.FS, name, magic string, message pb.Message) error {
	data, err := vfs.ReadFile(directory, name)
	if err == nil {
		_, err = segment.DecodeEnvelope(magic, bytes.NewReader(data), int64(len(data)), message)
	}
	return err
}

func publishDurably(directory vfs.FS, name string, data []byte) error {
	if err := vfs.Publish(directory, name, data); err != nil {
		return err
	}
	return directory.SyncDirectory()
}

// Open recovers a store. state must come from a linearizable read that began
// after the previous process on this disk ended. Damaged data is skipped, and
// is then missing until repair.
func Open(directory vfs.FS, config Config, state *cluster.State) (*Store, error) {
	return recoverStore(&Store{directory: directory, config: config}, state)
}

func recoverStore(s *Store, state *cluster.State) (*Store, error) {
	s.config.MemoryLimitBytes = cmp.Or(s.config.MemoryLimitBytes, GetRecordMemoryLimit(DefaultProcessMemoryBytes))
	s.decodeTokens = s.config.Scheduler.NewSemaphore(maxConcurrentDecodes)
	s.filterTokens = newFilterTokens(s.config.Scheduler)
	s.syncMutex = s.config.Scheduler.NewMutex()
	directory, config := s.directory, s.config
	s.startRevision, s.journals = state.Revision, map[cluster.JournalID]*journal{}
	s.generation = state.Generation
	s.ApplyState(state)
	// After a process crash, a rename may be only in the page cache.
	err := directory.SyncDirectory()
	if err == nil {
		err = s.restoreFreed()
	}
	if err == nil {
		err = s.restoreSegments()
	}
	if err == nil {
		s.log, err = sharedlog.Open(directory, sharedlog.Config{
			FileBytes:     min(config.LogFileBytes, max(config.QuotaBytes, minDirectoryBytes)/logFileDivisor),
			MaxSpareBytes: min(maxSpareLogBytes, config.QuotaBytes/8), Random: config.Random,
		}, s.restoreRecord)
	}
	if err == nil {
		err = s.updateQuota()
	}
	if err != nil {
		return nil, fmt.Errorf("recover replica %v: %w", config.ID, err)
	}
	return s, nil
}

// restoreRecord reports whether the store needs the entry.
func (s *Store) restoreRecord(message *pb.ReplicationEntry, entry sharedlog.Entry) bool {
	if s.memoryBytes > s.config.MemoryLimitBytes/4*3 {
		s.EvictRecords()
	}
	j := s.findRecovered(cluster.JournalID(message.Journal))
	if j == nil || validateRecord(message.Record) != nil {
		return false
	}
	return s.addRecord(j, message.Record, entry)
}

// ReadFreedSpans returns the contents of the file "freed", which are empty if that is missing or damaged.
func ReadFreedSpans(directory vfs.FS) (*pb.FreedSpans, error) {
	var freed pb.FreedSpans
	err := readEnvelope(directory, freedName, freedMagic, &freed)
	if series.HasCode(err, series.CodeDataLoss) {
		slog.Warn("ignoring a damaged file", "file", freedName, "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return &freed, nil
}

func (s *Store) restoreFreed() error {
	freed, err := ReadFreedSpans(s.directory)
	if err != nil {
		return err
	}
	for _, freedJournal := range freed.Journals {
		if j := s.findRecovered(cluster.JournalID(freedJournal.Journal)); j != nil {
			for _, message := range freedJournal.Freed {
				s.addFreed(j, span.FromMessage(message))
			}
		}
	}
	return nil
}

func (s *Store) restoreSegments() error {
	names, err := s.directory.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		isObsolete := strings.HasSuffix(name, vfs.TemporarySuffix)
		if !isObsolete && strings.HasPrefix(name, segmentPrefix) {
			index, err := s.readIndex(name)
			if series.HasCode(err, series.CodeDataLoss) {
				slog.Warn("deleting a damaged file", "file", name, "error", err)
			} else if err != nil {
				return err
			}
			isObsolete = err != nil || s.findRecovered(index.Journal) == nil || s.journals[index.Journal].freed.Contains(index.Span.First)
			if !isObsolete {
				s.addFile(s.getSegment(s.journals[index.Journal], index.Span.First), index)
			}
		}
		if isObsolete {
			if err := s.directory.Remove(name); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) readIndex(name string) (*segment.Index, error) {
	file, err := s.directory.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	return segment.ReadIndex(file, size)
}
