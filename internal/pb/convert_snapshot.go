package pb

import (
	"github.com/google/uuid"

	"github.com/phasordb/phasordb/series"
)

// NewSnapshot converts snapshot to its message.
func NewSnapshot(snapshot series.Snapshot) *Snapshot {
	return &Snapshot{Id: uint64(snapshot.ID), Name: snapshot.Name, CreationTime: snapshot.CreationTime,
		IsPartial: snapshot.IsPartial, Interval: NewInterval(snapshot.Interval), Cost: NewSnapshotCost(snapshot.Cost)}
}

// ToSeries converts the message.
func (x *Snapshot) ToSeries() series.Snapshot {
	return series.Snapshot{ID: series.SnapshotID(x.GetId()), Name: x.GetName(), CreationTime: x.GetCreationTime(),
		IsPartial: x.GetIsPartial(), Interval: x.GetInterval().ToSeries(), Cost: x.GetCost().ToSeries(), HasUnlistedNames: x.GetHasUnlistedNames()}
}

// NewSnapshotCost converts cost to its message.
func NewSnapshotCost(cost series.SnapshotCost) *SnapshotCost {
	return &SnapshotCost{StreamCount: cost.StreamCount, PointCount: cost.PointCount, SizeBytes: cost.SizeBytes}
}

// ToSeries converts the message.
func (x *SnapshotCost) ToSeries() series.SnapshotCost {
	return series.SnapshotCost{StreamCount: x.GetStreamCount(), PointCount: x.GetPointCount(), SizeBytes: x.GetSizeBytes()}
}

// NewSnapshotSelection converts selection to its message.
func NewSnapshotSelection(selection series.SnapshotSelection) *SnapshotSelection {
	filter := selection.Filter
	message := &SnapshotSelection{Prefix: filter.Prefix, Contains: filter.Contains, Tags: filter.Tags}
	for _, id := range selection.Streams {
		message.Streams = append(message.Streams, id[:])
	}
	if selection.Interval != nil {
		message.Interval = NewInterval(*selection.Interval)
	}
	return message
}

// ToSeries converts and validates the message.
func (x *SnapshotSelection) ToSeries() (selection series.SnapshotSelection, err error) {
	selection.Filter = series.StreamFilter{Prefix: x.GetPrefix(), Contains: x.GetContains(), Tags: x.GetTags()}
	for index, encoded := range x.GetStreams() {
		id, err := uuid.FromBytes(encoded)
		if err != nil {
			return selection, series.Errorf(series.CodeInvalid, "stream %d: %v", index, err)
		}
		selection.Streams = append(selection.Streams, id)
	}
	if x.GetInterval() != nil {
		selection.Interval = new(x.Interval.ToSeries())
	}
	return selection, selection.Validate()
}
