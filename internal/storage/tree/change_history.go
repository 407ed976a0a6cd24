package tree

import (
	"cmp"
	"maps"

	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// recordChanges returns the history that follows stored. updated holds the streams that exist after update.
func (f *flush) recordChanges(update *RangeUpdate, stored treeformat.ChangeHistory, updated treeformat.Catalog) (treeformat.ChangeHistory, error) {
	if update.version == 0 {
		return stored, nil
	}
	if mark := update.lostCatalog; mark != nil { // A cursor that follows all of the lost history stays valid.
		stored = treeformat.ChangeHistory{Marks: []treeformat.VersionMark{*mark}, Horizon: mark.Version}
	}
	now := min(update.Stamp.Time, cmp.Or(update.EarliestTime, update.Stamp.Time))
	history := treeformat.ChangeHistory{
		Marks:     treeformat.AppendMark(stored.Marks, treeformat.VersionMark{Version: update.version, Stamp: update.Stamp}, now),
		Deletions: map[series.StreamID]treeformat.StreamDeletions{},
		Horizon:   stored.Horizon,
	}
	if update.losesHistory {
		history.Horizon = update.version
	}
	maps.Copy(history.Deletions, stored.Deletions)
	for id, deltas := range update.Deltas {
		change, effective := treeread.ResolveIdentity(deltas)
		if change.DeletesStream {
			history.Deletions[id] = treeformat.StreamDeletions{StreamVersion: update.version}
		}
		if intervals := treeformat.ListDeletedIntervals(effective); len(intervals) > 0 {
			history.Deletions[id] = history.Deletions[id].AddTombstones(intervals, update.version)
		}
	}
	// The content of a lost blob is unknown, so a catch-up deletes all of its stream, and then sends the remaining points.
	for id := range update.lostPoints {
		history.Deletions[id] = history.Deletions[id].AddTombstones([]series.Interval{series.AllTime}, update.version)
	}
	for id, name := range update.lostIdentities {
		history.Deletions[id] = treeformat.StreamDeletions{StreamVersion: update.version, Name: name}
	}
	cutoffTime := now - int64(treeformat.DeletedStreamLifetime)
	cutoff := history.FindVersion(func(marked stamp.Stamp) bool { return marked.Time < cutoffTime })
	history.ForgetDeletedStreams(updated, cutoff)
	formerTags, err := f.recordFormerTags(update, stored.FormerTags)
	if err != nil {
		return history, err
	}
	history.FormerTags = formerTags
	history.ForgetFormerTags(cutoff)
	if history.DeletedMetadata, err = f.recordDeletedMetadata(update, &stored, &history); err != nil {
		return history, err
	}
	deleted, err := f.store.ListDeletedStreams(f.ctx, update.RangeState, update.version)
	for _, stream := range deleted {
		deletions := history.Deletions[stream.ID]
		deletions.Name = stream.Name
		history.Deletions[stream.ID] = deletions
	}
	return history, err
}
