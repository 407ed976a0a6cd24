package tree

import (
	"context"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// pastMetadata has each name and tag that a stream has had after a version, also before its deletions.
type pastMetadata struct {
	names []string
	// tags are in no order. They include wildcards, as a treeformat.StreamTag does.
	tags []memtable.Tag
}

// OmitUnmatchedDeletions omits those of deleted that are known not to have matched filter after since.
// Before format version 3, it can miss the tags that a stream lost before its deletion.
// state must have no pending mutations.
func (s *Store) OmitUnmatchedDeletions(
	ctx context.Context, state treeread.RangeState, since treeformat.Version, filter series.StreamFilter, deleted []series.Stream,
) ([]series.Stream, error) {
	pastByID, err := s.findPastMetadata(ctx, state, series.ListIDs(deleted), since)
	if err != nil {
		return nil, err
	}
	formerTags, err := s.FindFormerTags(ctx, state, since)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(deleted, func(stream series.Stream) bool {
		past := pastByID[stream.ID]
		if past == nil {
			return false
		}
		for _, tag := range past.tags {
			formerTags[StreamTag{ID: stream.ID, Tag: tag}] = true
		}
		return !slices.ContainsFunc(append(past.names, stream.Name), func(name string) bool {
			return formerTags.MatchesFilter(series.Stream{ID: stream.ID, Name: name}, filter)
		})
	}), nil
}

// findPastMetadata omits those of ids whose past after since is not completely known.
// The result need not have the tags that ListFormerTags returns. state must have no pending mutations.
func (s *Store) findPastMetadata(
	ctx context.Context, state treeread.RangeState, ids []series.StreamID, since treeformat.Version,
) (map[series.StreamID]*pastMetadata, error) {
	state, err := s.ResolveDeferredIdentities(ctx, state)
	if err != nil {
		return nil, err
	}
	root, stored, err := s.LoadRoot(ctx, state.Root)
	if err != nil || since < stored.History.Horizon {
		return nil, err
	}
	metadata, err := s.NewLoader(ctx).LoadMetadata(&root)
	if err != nil {
		return nil, err
	}
	var records []treeformat.UndoRecord
	recorded := groupDeletedMetadata(&stored.History, since)
	needsUndoLog := func(id series.StreamID) bool {
		return stored.History.Deletions[id].StreamVersion > since && recorded[id] == nil
	}
	if slices.ContainsFunc(ids, needsUndoLog) {
		if records, _, err = s.NewLoader(ctx).LoadUndoRecords(&root); err != nil {
			return nil, err
		}
	}
	byID, logs := map[series.StreamID]*pastMetadata{}, groupByStream(records)
	for _, id := range ids {
		past := new(pastMetadata)
		past.addStream(treeread.FindMetadata(metadata, id))
		isComplete := past.addDeltas(state.Deltas[id]) && past.addDeletedMetadata(recorded[id])
		if isComplete && needsUndoLog(id) {
			isComplete, err = past.addUndoRecords(s.NewLoader(ctx), logs[id], since)
			if err != nil && !series.HasCode(err, series.CodeDataLoss) {
				return nil, err
			}
		}
		if isComplete {
			byID[id] = past
		}
	}
	return byID, nil
}

// addUndoRecords reads log backward, up to a record with a leaf that is as old as since. That leaf proves that no earlier deletion follows since.
func (p *pastMetadata) addUndoRecords(loader *treeload.Loader, log streamLog, since treeformat.Version) (isComplete bool, _ error) {
	for _, record := range slices.Backward(log) {
		if !slices.ContainsFunc(record.Deletions, func(deletion treeformat.LoggedDeletion) bool { return deletion.DeletesStream }) {
			continue
		}
		deltas, err := treeload.LoadParsed(loader, &record.Deltas, treeformat.ParseDeltas)
		if err != nil || record.Stream.Name == "" || !p.addDeltas(deltas) {
			return false, err
		}
		for _, delta := range deltas {
			p.addChangedKeys(delta)
		}
		p.addStream(&record.Stream)
		if hasOldLeaf, err := findOldLeaf(loader, record.Tops, since); hasOldLeaf || err != nil {
			return hasOldLeaf, err
		}
	}
	return false, nil
}

// findOldLeaf reports whether a node of tops has a leaf that is as old as since. An undo record omits the versions of tops themselves.
func findOldLeaf(loader *treeload.Loader, tops []treeformat.Entry, since treeformat.Version) (bool, error) {
	for _, top := range tops {
		if top.Height == 0 {
			continue
		}
		contents, err := loader.LoadEntries([]*treeformat.Entry{&top}, false)
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(contents[0].Children, func(child treeformat.Entry) bool { return child.Versions.Oldest <= since }) {
			return true, nil
		}
	}
	return false, nil
}

// addDeltas takes deltas with their replaced tags.
func (p *pastMetadata) addDeltas(deltas []memtable.Delta) (isComplete bool) {
	for _, delta := range deltas {
		if discarded := delta.DiscardedMetadata(); len(discarded) > 0 {
			p.addDeletedMetadata(discarded)
		} else if !p.addSuperseded(delta) {
			return false
		}
		p.addStream(delta.Stream())
		p.addTags(delta.TagChanges())
		p.tags = append(p.tags, delta.ReplacedTags()...)
	}
	return true
}

// addSuperseded serves a delta without DiscardedMetadata.
func (p *pastMetadata) addSuperseded(delta memtable.Delta) (isComplete bool) {
	// A deletion without a mark discards the earlier mutations. A later one with a mark can supersede it.
	if superseded := delta.Superseded(); delta.DeletesStream() && (len(superseded) == 0 || superseded[0].DeletesStream()) {
		return false
	}
	for _, superseded := range delta.Superseded() {
		p.addStream(superseded.Stream())
		p.addChangedKeys(superseded)
	}
	return true
}

// addChangedKeys serves a delta that was stored without its replaced tags, so each changed key may have had any value.
func (p *pastMetadata) addChangedKeys(delta memtable.Delta) {
	for _, key := range slices.Sorted(maps.Keys(delta.TagChanges())) {
		p.tags = append(p.tags, memtable.Tag{Value: key})
	}
}

// addStream accepts nil.
func (p *pastMetadata) addStream(stream *series.Stream) {
	if stream != nil {
		p.names = append(p.names, stream.Name)
		p.addTags(stream.Tags)
	}
}

func (p *pastMetadata) addTags(tags map[string]string) {
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		p.tags = append(p.tags, memtable.Tag{Key: key, Value: tags[key]})
	}
}
