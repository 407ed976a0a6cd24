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

// A range remembers the latest maxFormerTags of each stream, and as many keys of the earlier ones.
const maxFormerTags = 32

// ListFormerTags returns a pattern of each tag that a stream has lost after since. state must have no pending mutations.
func (s *Store) ListFormerTags(ctx context.Context, state treeread.RangeState, since treeformat.Version) ([]treeformat.StreamTag, error) {
	state, err := s.ResolveDeferredIdentities(ctx, state)
	if err != nil {
		return nil, err
	}
	_, stored, err := s.LoadRoot(ctx, state.Root)
	if err != nil {
		return nil, err
	}
	tags, err := s.listUnflushedFormerTags(ctx, state)
	for _, former := range stored.History.FormerTags {
		if former.Version > since {
			tags = append(tags, former.StreamTag)
		}
	}
	return tags, err
}

// FormerTagSet holds the result of ListFormerTags.
type FormerTagSet map[treeformat.StreamTag]bool

// FindFormerTags is ListFormerTags as a set.
func (s *Store) FindFormerTags(ctx context.Context, state treeread.RangeState, since treeformat.Version) (FormerTagSet, error) {
	tags, err := s.ListFormerTags(ctx, state, since)
	isFormer := make(FormerTagSet, len(tags))
	for _, tag := range tags {
		isFormer[tag] = true
	}
	return isFormer, err
}

// MatchesFilter requires each tag of filter to be a present or a former one of stream.
func (s FormerTagSet) MatchesFilter(stream series.Stream, filter series.StreamFilter) bool {
	filter.Tags = maps.Clone(filter.Tags)
	maps.DeleteFunc(filter.Tags, func(key, expected string) bool {
		tag := StreamTag{ID: stream.ID, Tag: memtable.Tag{Key: key, Value: expected}}
		return slices.ContainsFunc(tag.ListPatterns(), func(pattern StreamTag) bool { return s[pattern] })
	})
	return filter.Matches(stream)
}

func (s *Store) listUnflushedFormerTags(ctx context.Context, state treeread.RangeState) (tags []treeformat.StreamTag, _ error) {
	var ids []series.StreamID
	for id, deltas := range state.Deltas {
		if change, _ := treeread.ResolveIdentity(deltas); change.TagChanges != nil {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return nil, nil
	}
	root, err := treeformat.ParseRoot(state.Root)
	if err != nil {
		return nil, err
	}
	metadata, err := s.NewLoader(ctx).LoadMetadata(&root)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(ids, treeformat.CompareIDs)
	for _, id := range ids {
		for _, tag := range listReplacedTags(id, treeread.FindMetadata(metadata, id), state.Deltas[id]) {
			tags = append(tags, treeformat.StreamTag{ID: id, Tag: tag})
		}
	}
	return tags, nil
}

// listReplacedTags returns the tags that deltas change or remove. stored is nil for a stream that is not flushed.
func listReplacedTags(id series.StreamID, stored *series.Stream, deltas []memtable.Delta) (replaced []memtable.Tag) {
	change, effective := treeread.ResolveIdentity(deltas)
	change.TagChanges = nil
	initial, _ := change.ApplyToMetadata(id, stored)
	tags := map[string]string{}
	maps.Copy(tags, initial.Tags)
	for index := range effective {
		changes := effective[index].TagChanges()
		for _, key := range slices.Sorted(maps.Keys(changes)) {
			if previous, exists := tags[key]; exists && previous != changes[key] {
				replaced = append(replaced, memtable.Tag{Key: key, Value: previous})
			}
			if tags[key] = changes[key]; changes[key] == "" {
				delete(tags, key)
			}
		}
		replaced = append(replaced, effective[index].ReplacedTags()...)
	}
	return replaced
}

// recordFormerTags returns the list that follows stored.
func (f *flush) recordFormerTags(update *RangeUpdate, stored []treeformat.FormerTag) ([]treeformat.FormerTag, error) {
	added, err := f.store.listUnflushedFormerTags(f.ctx, update.RangeState)
	tags := slices.Clone(stored)
	for _, tag := range added {
		tags = append(tags, treeformat.FormerTag{StreamTag: tag, Version: update.version})
	}
	return compactFormerTags(tags, maxFormerTags), err
}

// compactFormerTags removes duplicates, and replaces the older tags of a stream that has more than maxCount by wildcards. Names are counted separately.
func compactFormerTags(tags []treeformat.FormerTag, maxCount int) (selected []treeformat.FormerTag) {
	type patternKind struct {
		id         series.StreamID
		widerCount int
		isName     bool
	}
	isSelected, counts := map[treeformat.StreamTag]bool{}, map[patternKind]int{}
	for _, former := range slices.Backward(tags) {
		for patterns := former.ListPatterns(); !isSelected[patterns[0]]; patterns = patterns[1:] {
			if kind := (patternKind{former.ID, len(patterns) - 1, patterns[0].Key == treeformat.NameKey}); counts[kind] < maxCount {
				isSelected[patterns[0]] = true
				counts[kind]++
				selected = append(selected, treeformat.FormerTag{StreamTag: patterns[0], Version: former.Version})
				break
			}
		}
	}
	slices.Reverse(selected)
	return selected
}
