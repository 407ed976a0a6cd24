package tree

import (
	"cmp"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// maxDeletedTags is maxFormerTags for deletions. It has room for all tags and the name of a stream, besides its former ones.
const maxDeletedTags = series.MaxTagCount + 1 + maxFormerTags

// recordDeletedMetadata returns the DeletedMetadata of next, the history that follows stored.
func (f *flush) recordDeletedMetadata(update *RangeUpdate, stored, next *treeformat.ChangeHistory) ([]treeformat.FormerTag, error) {
	root, err := treeformat.ParseRoot(update.Root)
	if err != nil {
		return nil, err
	}
	var records []treeformat.FormerTag
	isRecorded := map[series.StreamID]bool{}
	for _, record := range stored.DeletedMetadata {
		if next.Deletions[record.ID].StreamVersion > 0 {
			records, isRecorded[record.ID] = append(records, record), true
		}
	}
	var metadata []series.Stream
	for _, id := range slices.SortedFunc(maps.Keys(next.Deletions), treeformat.CompareIDs) {
		if next.Deletions[id].StreamVersion != update.version {
			continue
		}
		if _, isLost := update.lostIdentities[id]; isLost { // The lost mutations can have had any name and tags.
			records = append(records, treeformat.FormerTag{StreamTag: StreamTag{ID: id}, Version: update.version})
			continue
		}
		if metadata == nil {
			if metadata, err = f.store.NewLoader(f.ctx).LoadMetadata(&root); err != nil {
				return nil, err
			}
		}
		if previous := stored.Deletions[id].StreamVersion; previous > 0 && !isRecorded[id] {
			records = append(records, treeformat.FormerTag{StreamTag: StreamTag{ID: id}, Version: previous})
		}
		for _, tag := range listDeletedMetadata(treeread.FindMetadata(metadata, id), update.Deltas[id]) {
			records = append(records, treeformat.FormerTag{StreamTag: StreamTag{ID: id, Tag: tag}, Version: update.version})
		}
	}
	slices.SortStableFunc(records, func(a, b treeformat.FormerTag) int { return cmp.Compare(a.Version, b.Version) })
	return compactFormerTags(records, maxDeletedTags), nil
}

// listDeletedMetadata returns the tags and then the names of a stream that deltas delete, or the wildcard if they are unknown.
func listDeletedMetadata(stored *series.Stream, deltas []memtable.Delta) []memtable.Tag {
	past := pastMetadata{names: []string{""}}
	if past.addStream(stored); !past.addDeltas(deltas) {
		return []memtable.Tag{{}}
	}
	for _, name := range past.names {
		past.tags = append(past.tags, memtable.Tag{Key: treeformat.NameKey, Value: name})
	}
	return past.tags
}

// groupDeletedMetadata returns the records after since by stream.
func groupDeletedMetadata(history *treeformat.ChangeHistory, since treeformat.Version) map[series.StreamID][]treeformat.FormerTag {
	byID := map[series.StreamID][]treeformat.FormerTag{}
	for _, record := range history.DeletedMetadata {
		if record.Version > since {
			byID[record.ID] = append(byID[record.ID], record)
		}
	}
	return byID
}

func (p *pastMetadata) addDeletedMetadata(records []memtable.Tag) (isComplete bool) {
	for _, record := range records {
		switch {
		case record.Key == "" && (record.Value == "" || record.Value == treeformat.NameKey):
			return false
		case record.Key == treeformat.NameKey:
			p.names = append(p.names, record.Value)
		default:
			p.tags = append(p.tags, record)
		}
	}
	return true
}
