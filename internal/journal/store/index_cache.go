package store

import (
	"context"
	"io"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
)

// Only the newest segment files have their index in memory. For the others, a reader decodes one page of the
// file's header. See journal/decisions/paged-segment-index.md.

// cacheIndex makes index that of stored, and evicts the oldest indexes. It requires the mutex.
func (x *journalIndex) cacheIndex(stored *storedSegment, index *segment.Index) {
	stored.index, stored.outline = index, &index.Outline
	stored.cacheElement = x.cachedIndexes.PushBack(stored)
	for x.indexBytes += index.MeasureMemory(); x.indexBytes > x.indexLimitBytes; {
		x.evictIndex(x.cachedIndexes.Front().Value.(*storedSegment))
	}
}

// evictIndex drops the index of stored, if that is in memory. It requires the mutex.
func (x *journalIndex) evictIndex(stored *storedSegment) {
	if stored.index == nil {
		return
	}
	x.indexBytes -= stored.index.MeasureMemory()
	x.cachedIndexes.Remove(stored.cacheElement)
	stored.index, stored.outline, stored.cacheElement = nil, nil, nil
	stored.unreleased = copyFirstKey(stored.unreleased)
}

// copyFirstKey returns at most one element, and does not retain keys.
func copyFirstKey(keys []cluster.RangeEpoch) []cluster.RangeEpoch {
	if len(keys) == 0 {
		return nil
	}
	return []cluster.RangeEpoch{keys[0]}
}

// isIndexEvicted reports whether unreleased has only its first element.
func (s *storedSegment) isIndexEvicted() bool { return s.directory != nil && s.index == nil }

// maxPrefetchedBytes bounds a block that is read before its memory is reserved.
const maxPrefetchedBytes = 16 << 10

// locatedBlock is the block of one key in a segment file.
type locatedBlock struct {
	// index covers the key if the file does. It may omit other keys.
	index *segment.Index
	// prefetched is the block, or nil.
	prefetched []byte
}

// locateBlock requires that stored has a file. If it opens that and needsBlock is set, it also reads a
// small block, because opening a file takes longer than both reads.
func (s *Store) locateBlock(stored *storedSegment, key cluster.RangeEpoch, needsBlock bool) (located locatedBlock, _ error) {
	s.mutex.Lock()
	index, directory := stored.index, stored.directory
	s.mutex.Unlock()
	if index != nil {
		return locatedBlock{index: index}, nil
	}
	err := s.readHeader(stored, func(file io.ReaderAt) (err error) {
		located.index, err = directory.ReadBlockIndex(file, key)
		if err == nil && needsBlock && located.index.Covers(key) && located.index.BlockSize(key) <= maxPrefetchedBytes {
			located.prefetched, err = located.index.ReadBlock(file, key)
		}
		return err
	})
	return located, err
}

// readHeader passes the file of stored to read, and marks the segment as damaged if that fails.
func (s *Store) readHeader(stored *storedSegment, read func(io.ReaderAt) error) error {
	file, err := s.directory.Open(stored.getFileName())
	if err == nil {
		defer file.Close()
		err = read(file)
	}
	if err != nil {
		return s.markDamaged(stored, err)
	}
	return nil
}

// loadSummary returns the summary of the block of key in a segment that has been complete.
func (s *Store) loadSummary(ctx context.Context, stored *storedSegment, key cluster.RangeEpoch) (_ segment.BlockSummary, isCovered bool, _ error) {
	outline, err := s.loadOutline(ctx, stored)
	if err != nil {
		return segment.BlockSummary{}, false, err
	}
	if outline == nil {
		located, err := s.locateBlock(stored, key, false)
		if err != nil {
			return segment.BlockSummary{}, false, err
		}
		outline = &located.index.Outline
	}
	if !outline.Covers(key) {
		return segment.BlockSummary{}, false, nil
	}
	return outline.GetSummary(key), true, nil
}

// advanceEvictedSegments finds the next unreleased range of each segment without an index whose first one has been released.
func (s *Store) advanceEvictedSegments() {
	s.mutex.Lock()
	released := s.releases.Advance(s.releaseState)
	var segments []*storedSegment
	for _, j := range s.listJournals() {
		for _, stored := range j.segments {
			if released != nil && stored.isIndexEvicted() && len(stored.unreleased) > 0 && len(released.SkipReleased(stored.unreleased, stored.last)) == 0 {
				segments = append(segments, stored)
			}
		}
	}
	s.mutex.Unlock()
	if len(segments) == 0 {
		return
	}
	_ = s.config.Scheduler.ForEach(context.Background(), len(segments), maxConcurrentIndexReads, func(_ context.Context, position int) error {
		s.advanceEvictedSegment(segments[position], released)
		return nil
	})
}

func (s *Store) advanceEvictedSegment(stored *storedSegment, released *cluster.State) {
	s.mutex.Lock()
	directory, unreleased, last, isEvicted := stored.directory, stored.unreleased, stored.last, stored.isIndexEvicted()
	s.mutex.Unlock()
	if !isEvicted || len(unreleased) == 0 {
		return
	}
	err := s.readHeader(stored, func(file io.ReaderAt) error {
		firstKey := unreleased[0]
		unreleased = nil
		for number := directory.FindPage(firstKey); number < directory.CountPages() && len(unreleased) == 0; number++ {
			coverage, err := directory.ReadCoverage(file, number)
			if err != nil {
				return err
			}
			unreleased = released.SkipReleased(skipKeysBefore(coverage, firstKey), last)
		}
		return nil
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// After an error, the repair brings an intact file, or the freed spans of a peer.
	if err == nil && stored.directory == directory {
		stored.unreleased = copyFirstKey(unreleased)
	}
}

func skipKeysBefore(coverage []cluster.RangeEpoch, key cluster.RangeEpoch) []cluster.RangeEpoch {
	position, _ := slices.BinarySearchFunc(coverage, key, segment.CompareCoverage)
	return coverage[position:]
}
