package node

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// readNames is an ingest.ReadNamesFunc. It reports the names that the unflushed mutations show first, so those need no object store.
func (n *Node) readNames(ctx context.Context, ids []series.StreamID, report func(index int, baseName string)) error {
	areOwnNamesCompared := n.areOwnNamesCompared()
	states, release, err := n.SnapshotStreams(ctx, ids)
	if err != nil {
		return err
	}
	defer release()
	var flushed []int
	for index, id := range ids {
		deltas, err := listUnflushedIdentities(ctx, states[index], id)
		if err != nil {
			return err
		}
		switch change, _ := treeread.ResolveIdentity(deltas); {
		case change.DeletesStream && change.Stream == nil:
			report(index, "")
		case change.DeletesStream, areOwnNamesCompared && hasOwnName(id, change.Stream):
			report(index, series.Stream{ID: id, Name: change.Stream.Name}.BaseName())
		default:
			flushed = append(flushed, index)
		}
	}
	return n.scheduler.ForEach(ctx, len(flushed), maxConcurrentDescriptions, func(ctx context.Context, position int) error {
		index := flushed[position]
		stream, err := n.describeStream(ctx, states[index], ids[index])
		if err == nil && stream == nil {
			report(index, "")
		} else if err == nil {
			report(index, stream.BaseName())
		}
		return err
	})
}

// areOwnNamesCompared reports whether every owner of an unflushed mutation has compared the names with own IDs.
// The set becomes complete only after the replay of each slice of release 0.5.0, which compared none.
func (n *Node) areOwnNamesCompared() bool {
	return n.configStore.Snapshot().Settings.OwnIDs.IsComplete()
}

// listInheritedNames is an ingest.ListNamesFunc.
func (n *Node) listInheritedNames(ctx context.Context, rangeIndex uint32, ids []series.StreamID, report func(baseNames map[series.StreamID]string)) error {
	if len(n.configStore.Snapshot().Ranges[rangeIndex].Pending) == 0 || !n.areOwnNamesCompared() {
		return nil
	}
	states, release, err := n.SnapshotRanges(ctx, []uint32{rangeIndex})
	if err != nil {
		return err
	}
	defer release()
	state, err := states[0].LoadIdentities(ctx)
	if err != nil {
		return err
	}
	journaled, stored := map[series.StreamID]string{}, map[series.StreamID]string{}
	for id, deltas := range state.Deltas {
		if change, _ := treeread.ResolveIdentity(deltas); hasOwnName(id, change.Stream) {
			journaled[id] = series.Stream{ID: id, Name: change.Stream.Name}.BaseName()
		}
	}
	for _, id := range ids {
		if change, _ := treeread.ResolveIdentity(state.Deltas[id]); journaled[id] == "" && !change.DeletesStream {
			stored[id] = ""
		}
	}
	if report(journaled); len(stored) == 0 {
		return nil
	}
	streams, err := n.trees.ListStreams(ctx, state, func(stream series.Stream) bool {
		_, isRequested := stored[stream.ID]
		return isRequested
	})
	if err != nil {
		return err
	}
	for _, stream := range streams {
		stored[stream.ID] = stream.BaseName()
	}
	report(stored)
	return nil
}

// hasOwnName reports whether an owner accepts description, which can be nil, only after a comparison with the stored name.
func hasOwnName(id series.StreamID, description *series.Stream) bool {
	if description == nil {
		return false
	}
	stream := series.Stream{ID: id, Name: description.Name}
	return !ownids.IsDerived(stream) && !ownids.IsUnnamed(stream)
}

func listUnflushedIdentities(ctx context.Context, state tree.RangeState, id series.StreamID) ([]memtable.Delta, error) {
	if state.Pending == nil {
		return state.Deltas[id], nil
	}
	pending, err := state.Pending.ReadIdentities(ctx)
	return slices.Concat(pending[id], state.Deltas[id]), err
}
