package store

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

// maxConcurrentIndexReads hides the latency of the disk, because a replica can have thousands of segment files.
const maxConcurrentIndexReads = 16

// Recovery holds every journal on a disk, whether or not any state of the config store knows it.
type Recovery struct {
	store *Store
	// coverage has the ranges of the records and segment files of each journal.
	coverage map[*journal]map[cluster.RangeEpoch]bool
	// coveredDigests has the segment.Directory.IdentityDigest of the files that coverage includes.
	coveredDigests map[journalDigest]bool
	// coverageError is the error of a record that coverage omits.
	coverageError error
}

type journalDigest struct {
	journal *journal
	digest  uint64
}

// Recover reads a disk that no Store has open. Damaged data is skipped, and is then missing until repair.
// The replica counts in no commit meanwhile, so it reads the log once, and decodes and copies little of it.
func Recover(directory vfs.FS, config Config) (*Recovery, error) {
	return RecoverTailsFirst(directory, config, nil)
}

// RecoverTailsFirst is Recover. Before it scans the log, it calls publish, unless that is nil or a file is unreadable.
func RecoverTailsFirst(directory vfs.FS, config Config, publish func(Tails)) (*Recovery, error) {
	r := &Recovery{store: newStore(directory, config), coverage: map[*journal]map[cluster.RangeEpoch]bool{}, coveredDigests: map[journalDigest]bool{}}
	// After a process crash, a rename may be only in the page cache.
	publishTails := func() error { return r.publishTails(publish) }
	steps := []func() error{directory.SyncDirectory, r.restoreFreed, r.restoreSegments, publishTails, r.restoreLog, r.loadTails, r.store.updateQuota}
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, fmt.Errorf("recover replica %v: %w", config.ID, err)
		}
	}
	return r, nil
}

// OpenStore ends the recovery of the disk diskID. state must come from a linearizable read that began
// after the previous process on this disk ended. Maintain deletes the journals that it does not list.
func (r *Recovery) OpenStore(diskID uint64, state *cluster.State) *Store {
	s := r.store
	s.config.DiskID, s.generation, s.startRevision = diskID, state.Generation, state.Revision
	for id, j := range s.journals {
		if listed := state.Journals[id]; listed != nil && listed.Group == s.config.ID.Group {
			j.revision = listed.CreateRevision
		}
	}
	s.ApplyState(state)
	return s
}

// GetLogBytes returns the size of the log.
func (r *Recovery) GetLogBytes() int64 { return r.store.log.SizeBytes() }

func (r *Recovery) getJournal(id cluster.JournalID) *journal { return r.store.getJournal(id, 0) }

func (r *Recovery) restoreFreed() error {
	freed, err := ReadFreedSpans(r.store.directory)
	if err != nil {
		return err
	}
	for _, freedJournal := range freed.Journals {
		j := r.getJournal(cluster.JournalID(freedJournal.Journal))
		for _, message := range freedJournal.Freed {
			r.store.addFreed(j, span.FromMessage(message))
		}
	}
	return nil
}

func (r *Recovery) restoreSegments() error {
	s := r.store
	names, err := s.directory.List()
	if err != nil {
		return err
	}
	return s.config.Scheduler.ForEach(context.Background(), len(names), maxConcurrentIndexReads, func(_ context.Context, index int) error {
		switch name := names[index]; {
		case strings.HasSuffix(name, vfs.TemporarySuffix):
			return s.directory.Remove(name)
		case strings.HasPrefix(name, segmentPrefix):
			return r.restoreSegment(name)
		default:
			return nil
		}
	})
}

func (r *Recovery) restoreSegment(name string) error {
	index, err := r.readIndex(name)
	if series.HasCode(err, series.CodeDataLoss) {
		slog.Warn("deleting a damaged file", "file", name, "error", err)
		return r.store.directory.Remove(name)
	}
	if err != nil {
		return err
	}
	if isAdded := r.addFileUnlessFreed(index); !isAdded {
		return r.store.directory.Remove(name)
	}
	return nil
}

func (r *Recovery) addFileUnlessFreed(index *segment.Index) (isAdded bool) {
	s := r.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	j := r.getJournal(index.Journal)
	if j.freed.Contains(index.Span.First) {
		return false
	}
	s.addFile(s.getSegment(j, index.Span.First), index)
	if digest := (journalDigest{j, index.Directory.IdentityDigest}); !r.coveredDigests[digest] {
		r.coveredDigests[digest] = true
		for _, key := range index.Coverage {
			r.addCoverage(j, key)
		}
	}
	return true
}

func (r *Recovery) readIndex(name string) (*segment.Index, error) {
	file, err := r.store.directory.Open(name)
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
