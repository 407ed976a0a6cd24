package tree

import (
	"cmp"
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// ListRestoredStreams returns the streams of the requested deletions of whole streams, with the names that they had. Such an undo joins
// a stream with all later ones that have its ID, so it fails if one of those was deleted under another name.
func (s *Store) ListRestoredStreams(ctx context.Context, root []byte, requested DeletionSet) (restored []series.Stream, _ error) {
	_, records, err := s.loadUndoLog(ctx, root)
	if err != nil {
		return nil, err
	}
	// undoneNames has an entry for each requested stream. Unless it is empty, the previous deletion had that name and is undone.
	indexes, undoneNames := map[series.StreamID]int{}, map[series.StreamID]string{}
	for key := range requested {
		undoneNames[key.Stream] = ""
	}
	for recordIndex := range records {
		record := &records[recordIndex]
		id := record.Stream.ID
		deletions := slices.DeleteFunc(slices.Clone(record.Deletions), func(logged treeformat.LoggedDeletion) bool { return !logged.DeletesStream })
		if _, isRequested := undoneNames[id]; len(deletions) == 0 || !isRequested {
			continue
		}
		isOmitted := func(logged treeformat.LoggedDeletion) bool {
			return logged.IsUndone || requested[DeletionKey{id, logged.ID}]
		}
		if _, isRestored := indexes[id]; !isRestored && !slices.ContainsFunc(deletions, isOmitted) {
			undoneNames[id] = ""
			continue
		}
		names, err := s.listDeletedNames(ctx, record, len(deletions))
		if err != nil {
			return nil, err
		}
		for position, name := range names {
			// A repeated deletion found no stream, but it alone hides the one whose deletion is undone.
			logged, deleted := deletions[position], series.Stream{ID: id, Name: cmp.Or(name, undoneNames[id])}
			if undoneNames[id] = ""; logged.IsUndone {
				undoneNames[id] = deleted.Name
			}
			switch index, isRestored := indexes[id]; {
			case deleted.Name == "":
			case isRestored && restored[index].BaseName() != deleted.BaseName():
				return nil, ownids.NewReusedIDError(restored[index], deleted.BaseName())
			case !isRestored && !logged.IsUndone && isOmitted(logged):
				indexes[id], restored = len(restored), append(restored, deleted)
			}
		}
	}
	return restored, nil
}

// listDeletedNames returns the name that the stream of record had at each of its count deletions, or "" if it had none.
func (s *Store) listDeletedNames(ctx context.Context, record *treeformat.UndoRecord, count int) ([]string, error) {
	if count == 1 {
		return []string{record.Stream.Name}, nil
	}
	deltas, err := treeload.LoadParsed(s.NewLoader(ctx), &record.Deltas, treeformat.ParseDeltas)
	if err != nil {
		return nil, err
	}
	original := memtable.OmitMarked(deltas, func(int) bool { return false })
	unmarked := memtable.OmitMarked(deltas, func(int) bool { return true })
	var names []string
	start := 0
	for index := range original {
		if !original[index].DeletesStream() {
			continue
		}
		if !unmarked[index].DeletesStream() {
			change, _ := treeread.ResolveIdentity(original[start:index])
			stream, _ := change.ApplyToMetadata(record.Stream.ID, &record.Stream)
			names = append(names, stream.Name)
		}
		start = index
	}
	return names[:min(count, len(names))], nil
}
