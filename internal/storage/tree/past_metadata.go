package tree

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// PastMetadata has each name and tag that a stream has had after a version, also before its deletions.
type PastMetadata struct {
	Names []string
	// Tags are in no order. They include wildcards, as a treeformat.StreamTag does.
	Tags []memtable.Tag
}

// FindPastMetadata omits those of ids whose past after since is not completely known.
// The result need not have the tags that ListFormerTags returns. state must have no pending mutations.
func (s *Store) FindPastMetadata(
	ctx context.Context, state treeread.RangeState, ids []series.StreamID, since treeformat.Version,
) (map[series.StreamID]*PastMetadata, error) {
	state, err := s.ResolveDeferredIdentities(ctx, state)
	if err != nil {
		return nil, err
	}
	root, stored, err := s.LoadRoot(ctx, state.Root)
	if err != nil {
		return nil, err
	}
	metadata, err := s.NewLoader(ctx).LoadMetadata(&root)
	if err != nil {
		return nil, err
	}
	var records []treeformat.UndoRecord
	isDeletionFlushed := func(id series.StreamID) bool { return stored.History.Deletions[id].StreamVersion > since }
	if slices.ContainsFunc(ids, isDeletionFlushed) {
		if records, _, err = s.NewLoader(ctx).LoadUndoRecords(&root); err != nil {
			return nil, err
		}
	}
	byID, logs := map[series.StreamID]*PastMetadata{}, groupByStream(records)
	for _, id := range ids {
		past := new(PastMetadata)
		past.addStream(treeread.FindMetadata(metadata, id))
		isComplete := past.addDeltas(state.Deltas[id])
		if isComplete && isDeletionFlushed(id) {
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
func (p *PastMetadata) addUndoRecords(loader *treeload.Loader, log streamLog, since treeformat.Version) (isComplete bool, _ error) {
	for _, record := range slices.Backward(log) {
		if !slices.ContainsFunc(record.Deletions, func(deletion treeformat.LoggedDeletion) bool { return deletion.DeletesStream }) {
			continue
		}
		deltas, err := treeload.LoadParsed(loader, &record.Deltas, treeformat.ParseDeltas)
		if err != nil || record.Stream.Name == "" || !p.addDeltas(deltas) {
			return false, err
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

func (p *PastMetadata) addDeltas(deltas []memtable.Delta) (isComplete bool) {
	for _, delta := range deltas {
		if delta.DeletesStream() && len(delta.Superseded()) == 0 {
			return false
		}
		for _, superseded := range delta.Superseded() {
			p.addDelta(superseded)
		}
		p.addDelta(delta)
	}
	return true
}

func (p *PastMetadata) addDelta(delta memtable.Delta) {
	p.addStream(delta.Stream())
	// The stored form of a superseded delta omits its replaced tags, so each changed key may have had any value.
	for key := range delta.TagChanges() {
		p.Tags = append(p.Tags, memtable.Tag{Value: key})
	}
}

// addStream accepts nil.
func (p *PastMetadata) addStream(stream *series.Stream) {
	if stream != nil {
		p.Names = append(p.Names, stream.Name)
		p.addTags(stream.Tags)
	}
}

func (p *PastMetadata) addTags(tags map[string]string) {
	for key, value := range tags {
		p.Tags = append(p.Tags, memtable.Tag{Key: key, Value: value})
	}
}
