package store

import (
	"context"
	"io"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/series"
)

// The cached segment.StreamPages take up to 1/streamPagesDivisor of Config.MemoryLimitBytes, which by default covers 16 GiB of blocks.
const streamPagesDivisor = 16

// pagedBlock identifies the content of a block, because a repair can replace the file of its segment.
type pagedBlock struct {
	journal  cluster.JournalID
	first    uint64
	key      cluster.RangeEpoch
	checksum uint32
}

// readStreams passes visit a block that has at least those of the sorted ids which the located block has, or all of its streams if ids is nil.
// The first read of a large block divides it into pages, and the later ones read only the pages that they need.
func (s *Store) readStreams(ctx context.Context, stored *storedSegment, located locatedBlock, key cluster.RangeEpoch, ids []series.StreamID,
	visit func(block []byte) error,
) error {
	index := located.index
	blockKey := pagedBlock{stored.journal.id, stored.first, key, index.GetBlockChecksum(key)}
	usesPages := ids != nil && index.BlockSize(key) >= segment.MinPagedBlockBytes
	findPages := func() (selection segment.PageSelection, isPaged bool) {
		if usesPages {
			if pages := s.streamPages.GetValue(blockKey); pages != nil {
				return pages.SelectPages(ids), true
			}
		}
		return segment.PageSelection{SizeBytes: index.BlockSize(key)}, false
	}
	selection, isPaged := findPages()
	release, err := s.filterTokens.inputs.acquire(ctx, selection.SizeBytes)
	if err != nil {
		return err
	}
	defer release()
	if !isPaged { // Another read can have divided the block during the wait.
		selection, isPaged = findPages()
	}
	var block []byte
	if isPaged {
		err = s.readHeader(stored, func(file io.ReaderAt) (err error) {
			block, err = index.ReadPages(file, key, selection)
			return err
		})
	} else {
		block, err = s.readBlock(stored, located, key, nil)
	}
	if err != nil {
		return err
	}
	if usesPages && !isPaged {
		if pages := segment.NewStreamPages(block); pages != nil {
			s.streamPages.PutValue(blockKey, pages, pages.MeasureMemory())
		}
	}
	return visit(block)
}
