package tree

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// SelectDeletedStreams is ListDeletedStreams for the streams that satisfy one of conditions under any name that their IDs have had
// since, because a stream with another name can take the ID of a deleted one. Each has a name that satisfies the earliest possible condition.
// An ID whose names are not all recorded is returned without one if selectsUnknownName, which can be nil, accepts it.
func (s *Store) SelectDeletedStreams(
	ctx context.Context, state treeread.RangeState, since treeformat.Version, selectsUnknownName func(series.StreamID) bool, conditions ...func(series.Stream) bool,
) (selected []series.Stream, _ error) {
	state, err := s.ResolveDeferredIdentities(ctx, state)
	if err != nil {
		return nil, err
	}
	deleted, err := s.ListDeletedStreams(ctx, state, since)
	if err != nil || len(deleted) == 0 {
		return nil, err
	}
	_, stored, err := s.LoadRoot(ctx, state.Root)
	if err != nil {
		return nil, err
	}
	recorded := groupDeletedMetadata(&stored.History, since)
	for _, stream := range deleted {
		past := pastMetadata{names: []string{stream.Name}}
		if deletions := stored.History.Deletions[stream.ID]; deletions.StreamVersion > since {
			past.names = append(past.names, deletions.Name)
		}
		past.addRecords(recorded[stream.ID], 0)
		past.addDeltas(state.Deltas[stream.ID])
		previousCount := len(selected)
		for _, isSelected := range conditions {
			index := slices.IndexFunc(past.names, func(name string) bool {
				return (name != "" || stream.Name == "") && isSelected(series.Stream{ID: stream.ID, Name: name})
			})
			if index >= 0 {
				selected = append(selected, series.Stream{ID: stream.ID, Name: past.names[index]})
				break
			}
		}
		lacksNames := slices.ContainsFunc(recorded[stream.ID], func(record treeformat.FormerTag) bool { return record.Key == "" && record.Value == treeformat.NameKey })
		if len(selected) == previousCount && lacksNames && selectsUnknownName != nil && selectsUnknownName(stream.ID) {
			selected = append(selected, series.Stream{ID: stream.ID})
		}
	}
	return selected, nil
}
