package tree

import (
	"bytes"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// The streams that a flush is updating share maxPrefetchedEntries for each level.
const maxPrefetchedEntries = 2048

// updateLoader loads the stored nodes and leaves that a treeUpdate changes. With
// each, it concurrently reads the later ones of that height that will be needed,
// so scattered writes cost one round trip for each batch and not for each write.
// A wrong prediction costs a request, and never changes the result.
type updateLoader struct {
	loader     *treeload.Loader
	changes    *treeread.Overlay
	relocation treewalk.StreamRelocation
	addsIndex  bool
	// getBatchLimit returns the number of entries that the next batch can have.
	getBatchLimit      func() int
	levels             []loadedLevel // By height.
	isPrefetchDisabled bool
}

// loadedLevel is the state of an updateLoader for one height.
type loadedLevel struct {
	current []treeformat.Entry // The children of the node that was last returned.
	// The entries that the update is predicted to need are prefetched, then unread, in time order.
	prefetched []loadedEntry
	unread     []*treeformat.Entry
}

type loadedEntry struct {
	*treeformat.Entry
	treeload.Content
}

// loadEntry returns the content of target. The calls for one height must be in time order.
func (l *updateLoader) loadEntry(target *treeformat.Entry) (treeload.Content, error) {
	for len(l.levels) <= int(target.Height)+1 {
		l.levels = append(l.levels, loadedLevel{})
	}
	level := &l.levels[target.Height]
	level.dropBefore(target.First)
	if len(level.prefetched) == 0 && !l.isPrefetchDisabled {
		if err := l.prefetchBatch(target); err != nil {
			return treeload.Content{}, err
		}
	}
	result, found := level.takeContent(target)
	if !found {
		contents, err := l.loader.LoadEntries([]*treeformat.Entry{target}, false)
		if err != nil {
			return treeload.Content{}, err
		}
		result = contents[0]
	}
	level.current = result.Children
	return result, nil
}

// dropBefore removes the predicted entries that start before time.
func (l *loadedLevel) dropBefore(time int64) {
	for len(l.prefetched) > 0 && l.prefetched[0].First < time {
		l.prefetched[0] = loadedEntry{}
		l.prefetched = l.prefetched[1:]
	}
	for len(l.unread) > 0 && l.unread[0].First < time {
		l.unread = l.unread[1:]
	}
}

// takeContent removes target, if that is the first prefetched entry.
func (l *loadedLevel) takeContent(target *treeformat.Entry) (result treeload.Content, found bool) {
	if len(l.prefetched) > 0 && l.prefetched[0].Pointer == target.Pointer {
		result, found = l.prefetched[0].Content, true
	}
	l.dropBefore(target.First + 1)
	return result, found
}

// prefetchBatch loads first and the next predicted entries, if there are any.
func (l *updateLoader) prefetchBatch(first *treeformat.Entry) (err error) {
	level := &l.levels[first.Height]
	level.dropBefore(first.First + 1)
	if len(level.unread) == 0 {
		level.unread, err = l.predictEntries(first)
	}
	if err != nil || len(level.unread) == 0 {
		return err
	}
	count := min(len(level.unread), l.getBatchLimit())
	batch := slices.Concat([]*treeformat.Entry{first}, level.unread[:count])
	level.unread = level.unread[count:]
	contents, err := l.loader.LoadEntries(batch, false)
	if series.HasCode(err, series.CodeDataLoss) {
		l.isPrefetchDisabled = true // The update may not need the damaged entry.
		return nil
	}
	for index, loaded := range contents {
		loaded.Block = bytes.Clone(loaded.Block) // The response also holds the bytes between the blobs.
		level.prefetched = append(level.prefetched, loadedEntry{batch[index], loaded})
	}
	return err
}
