package tree

import (
	"context"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// pastMetadata has each name and tag that a stream has had after a version, also before its deletions.
type pastMetadata struct {
	names []string
	// tags are in no order. They include wildcards, as a treeformat.StreamTag does.
	tags []memtable.Tag
}

// OmitUnmatchedDeletions omits those of deleted that have not matched filter after since. It fails with series.CodeNotFound if
// that depends on the unknown tags of a deletion after requiredSince, which is at least since. state must have no pending mutations.
func (s *Store) OmitUnmatchedDeletions(
	ctx context.Context, state treeread.RangeState, since, requiredSince treeformat.Version, filter series.StreamFilter, deleted []series.Stream,
) (matched []series.Stream, _ error) {
	state, err := s.ResolveDeferredIdentities(ctx, state)
	if err != nil {
		return nil, err
	}
	root, stored, err := s.LoadRoot(ctx, state.Root)
	if err != nil || since < stored.History.Horizon {
		return deleted, err
	}
	metadata, err := s.NewLoader(ctx).LoadMetadata(&root)
	if err != nil {
		return nil, err
	}
	formerTags, err := s.FindFormerTags(ctx, state, since)
	if err != nil {
		return nil, err
	}
	recorded := groupDeletedMetadata(&stored.History, since)
	for _, stream := range deleted {
		past := pastMetadata{names: []string{stream.Name}}
		past.addStream(treeread.FindMetadata(metadata, stream.ID))
		unknownVersion := past.addRecords(recorded[stream.ID], stored.History.Deletions[stream.ID].StreamVersion)
		isComplete := past.addDeltas(state.Deltas[stream.ID]) && unknownVersion <= requiredSince
		switch {
		case past.matchesFilter(stream.ID, formerTags, filter) || (!isComplete && len(filter.Tags)+len(filter.Comparisons) == 0):
			matched = append(matched, stream)
		case !isComplete:
			return nil, series.Errorf(series.CodeNotFound, "the cursor or snapshot has expired for a selection by tag: it precedes a deletion "+
				"whose tags are not recorded, as before format version 4 or after a repair; start from a later one, or select by name")
		}
	}
	return matched, nil
}

// matchesFilter adds the tags of p to formerTags.
func (p *pastMetadata) matchesFilter(id series.StreamID, formerTags FormerTagSet, filter series.StreamFilter) bool {
	for _, tag := range p.tags {
		formerTags[StreamTag{ID: id, Tag: tag}] = true
	}
	return slices.ContainsFunc(p.names, func(name string) bool { return formerTags.MatchesFilter(series.Stream{ID: id, Name: name}, filter) })
}

// addRecords takes the DeletedMetadata of a stream whose last flushed deletion has deletionVersion.
// It returns the version of the last deletion whose metadata is unknown, or 0.
func (p *pastMetadata) addRecords(records []treeformat.FormerTag, deletionVersion treeformat.Version) (unknownVersion treeformat.Version) {
	if len(records) == 0 {
		return deletionVersion
	}
	for _, record := range records {
		if !p.addDeletedMetadata([]memtable.Tag{record.Tag}) {
			unknownVersion = record.Version
		}
	}
	return unknownVersion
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
