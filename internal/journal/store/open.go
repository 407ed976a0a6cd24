package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/lru"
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

// Open is Recover, followed by Recovery.OpenStore.
func Open(directory vfs.FS, config Config, state *cluster.State) (*Store, error) {
	recovery, err := Recover(directory, config)
	if err != nil {
		return nil, err
	}
	return recovery.OpenStore(config.DiskID, state), nil
}

// newStore returns a store without a state or a log.
func newStore(directory vfs.FS, config Config) *Store {
	s := &Store{directory: directory, config: config}
	s.config.MemoryLimitBytes = cmp.Or(s.config.MemoryLimitBytes, GetRecordMemoryLimit(DefaultProcessMemoryBytes))
	s.config.SegmentMemoryLimitBytes = cmp.Or(s.config.SegmentMemoryLimitBytes, max(s.config.MemoryLimitBytes/3, minSegmentMemoryBytes))
	s.decodeTokens = s.config.Scheduler.NewSemaphore(getDecodeLimit(config.ProcessorCount))
	s.filterTokens = newFilterTokens(s.config.Scheduler)
	s.streamPages = lru.NewCache[pagedBlock, *segment.StreamPages](s.config.MemoryLimitBytes / streamPagesDivisor)
	s.responseMemory = budget.NewPool(s.config.Scheduler, responseMemoryConfig)
	s.overdueRewriteMutex = s.config.Scheduler.NewMutex()
	s.pacedRewriteMutex = s.config.Scheduler.NewMutex()
	s.compactionMutex = s.config.Scheduler.NewMutex()
	s.syncMutex = s.config.Scheduler.NewMutex()
	s.journalIndex = journalIndex{scheduler: config.Scheduler, journals: map[cluster.JournalID]*journal{}, indexLimitBytes: s.config.MemoryLimitBytes / 4}
	return s
}

// ReadFreedSpans returns the contents of the file "freed", which are empty if that is missing or damaged.
func ReadFreedSpans(directory vfs.FS) (*pb.FreedSpans, error) {
	var freed pb.FreedSpans
	err := segment.ReadEnvelopeFile(directory, freedName, freedMagic, &freed)
	if series.HasCode(err, series.CodeDataLoss) {
		slog.Warn("ignoring a damaged file", "file", freedName, "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return &freed, nil
}
