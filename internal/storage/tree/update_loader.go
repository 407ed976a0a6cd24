package tree

import (
	"bytes"
	"errors"

	"github.com/phasordb/phasordb/series"
)

// The streams that a flush is updating share maxPrefetchedEntries for each level.
const maxPrefetchedEntries = 2048

// updateLoader loads the stored nodes and leaves that a treeUpdate changes. With
// each, it concurrently reads the later ones of that height that will be needed,
// so scattered writes cost one round trip for each batch and not for each write.
// A wrong prediction costs a request, and never changes the result.
type updateLoader struct {
	loader     *loader
	changes    *overlay
	relocation streamRelocation
	// getBatchLimit returns the number of entries that the next batch can have.
	getBatchLimit func() int
	levels        []loadedLevel // By height.
}

// loadedLevel is the state of an updateLoader for one height.
type loadedLevel struct {
	current    []entry       // The children of the node that was last returned.
	prefetched []loadedEntry // In time order.
	// lastPredicted is the last entry of the latest batch, or nil.
	lastPredicted *entry
}

type loadedEntry struct {
	*entry
	content
}

// loadEntry returns the content of target. The calls for one height must be in time order.
func (l *updateLoader) loadEntry(target *entry) (content, error) {
	for len(l.levels) <= int(target.height)+1 {
		l.levels = append(l.levels, loadedLevel{})
	}
	level := &l.levels[target.height]
	if level.lastPredicted == nil || target.First > level.lastPredicted.First {
		if err := l.prefetchBatch(target); err != nil {
			return content{}, err
		}
	}
	result, found := level.takeContent(target)
	if !found {
		contents, err := l.loader.loadEntries([]*entry{target}, false)
		if err != nil {
			return content{}, err
		}
		result = contents[0]
	}
	level.current = result.children
	return result, nil
}

// takeContent removes the prefetched entries up to target.
func (l *loadedLevel) takeContent(target *entry) (result content, found bool) {
	for len(l.prefetched) > 0 && l.prefetched[0].First <= target.First {
		result, found = l.prefetched[0].content, l.prefetched[0].pointer == target.pointer
		l.prefetched[0] = loadedEntry{}
		l.prefetched = l.prefetched[1:]
	}
	return result, found
}

// prefetchBatch loads first and the later entries that will be needed, if there are any.
func (l *updateLoader) prefetchBatch(first *entry) error {
	batch, err := l.selectBatch(l.listCandidates(first))
	if err != nil || len(batch) == 1 {
		return err
	}
	level := &l.levels[first.height]
	level.prefetched, level.lastPredicted = nil, batch[len(batch)-1]
	contents, err := l.loader.loadEntries(batch, false)
	if series.HasCode(err, series.CodeDataLoss) {
		return nil // The update may not need the damaged entry.
	}
	for index, loaded := range contents {
		loaded.block = bytes.Clone(loaded.block) // The response also holds the bytes between the blobs.
		level.prefetched = append(level.prefetched, loadedEntry{batch[index], loaded})
	}
	return err
}

// batchCandidate is an entry whose parent is loaded.
type batchCandidate struct {
	*entry
	isLastChild bool
}

// listCandidates returns first, and the later entries of its height whose parents are loaded.
func (l *updateLoader) listCandidates(first *entry) []batchCandidate {
	candidates := []batchCandidate{{entry: first}}
	addChildren := func(children []entry) {
		for index := range children {
			if children[index].First > first.Last {
				candidates = append(candidates, batchCandidate{&children[index], index == len(children)-1})
			}
		}
	}
	parents := &l.levels[first.height+1]
	addChildren(parents.current)
	for _, parent := range parents.prefetched {
		addChildren(parent.children)
	}
	return candidates
}

// selectBatch returns the first candidate, and those others that the update changes.
func (l *updateLoader) selectBatch(candidates []batchCandidate) ([]*entry, error) {
	batch, limit := []*entry{candidates[0].entry}, l.getBatchLimit()
	if len(candidates) == 1 {
		return batch, nil
	}
	span := series.Interval{Start: candidates[0].Last + 1, End: candidates[len(candidates)-1].Last + 1}
	writes := newCursor(l.loader, l.changes, span, acceptAll)
	for index := 1; index < len(candidates) && len(batch) < limit; index++ {
		candidate := candidates[index]
		hasWriteBefore, beforeErr := writes.skipPoints(candidate.First)
		hasWrite, err := writes.skipPoints(candidate.Last + 1)
		if err := errors.Join(beforeErr, err); err != nil {
			return nil, err
		}
		// A write between two nodes goes to either of them.
		if previous := candidates[index-1].entry; hasWriteBefore && candidate.height > 0 {
			hasWrite = true
			if batch[len(batch)-1] != previous {
				batch = append(batch, previous)
			}
		}
		someDeleted, allDeleted := l.changes.deletions.findCoverage(&candidate.Summary, treePriority)
		isMerged := candidate.height == 0 && candidate.isLastChild && candidate.Count < l.loader.store.shape.minLeafPoints
		if !allDeleted && (hasWrite || someDeleted || isMerged || l.relocation.affectsSubtree(candidate.entry)) {
			batch = append(batch, candidate.entry)
		}
	}
	return batch, nil
}
