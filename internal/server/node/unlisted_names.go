package node

import (
	"context"
	"log/slog"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// addUnlistedNames adds the former names that release 0.5.0 has omitted from the record, because their streams were deleted at its listing.
// Such a stream can still be restored, or has been. It omits each name whose derived ID is in use, and the owners refuse writes to the others meanwhile.
func (n *Node) addUnlistedNames(ctx context.Context) error {
	state, err := n.configStore.WaitUntil(ctx, func(state *cluster.State) bool { return state.GetFormerNames().GetPhase() >= formernames.Listed })
	if err != nil || state.GetFormerNames().GetPhase() != formernames.Listed || state.GetFormerNames().MayHave(formernames.AddedNames) {
		return err
	}
	var names []string
	err = n.listOwnerNames(ctx, state, &pb.ListFormerNamesRequest{ListsUnlistedNames: true}, func(response *pb.ListFormerNamesResponse) {
		names = append(names, response.Names...)
	})
	if err != nil {
		return err
	}
	slices.Sort(names)
	names = slices.Compact(names)
	names, err = n.selectUnusedNames(ctx, state, names[:min(len(names), formernames.MaxNameCount-state.GetFormerNames().CountNames())])
	if err != nil || len(names) == 0 && state.Settings.ReservedNames == "" {
		return err
	}
	if state, err = n.configStore.Update(ctx, cluster.ReserveNames(state.Settings, names)); err != nil {
		return err
	}
	if names, err = n.selectUnusedNames(ctx, state, names); err != nil {
		return err
	}
	if _, err = n.configStore.Update(ctx, cluster.AddReservedNames(state.Settings, names)); err == nil {
		slog.Info("recorded the names with :: or @UUID whose streams had been deleted", "name_count", len(names))
	}
	return err
}

// selectUnusedNames returns those of names whose derived IDs no stream, undo record or snapshot has, once their owners have the settings of state.
func (n *Node) selectUnusedNames(ctx context.Context, state *cluster.State, names []string) ([]string, error) {
	if len(names) == 0 {
		return nil, nil
	}
	isUsed := map[string]bool{}
	request := &pb.ListFormerNamesRequest{ProbedNames: names, SettingsRevision: state.Settings.Revision}
	err := n.listOwnerNames(ctx, state, request, func(response *pb.ListFormerNamesResponse) {
		for _, name := range response.Names {
			isUsed[name] = true
		}
	})
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return isUsed[name] }), err
}

// listRestorableStreams returns the matching streams of state, and those that an undo can restore, which have no tags and can repeat.
func (n *Node) listRestorableStreams(ctx context.Context, state tree.RangeState, isMatch func(series.Stream) bool) ([]series.Stream, error) {
	if state.Pending != nil {
		return nil, series.Errorf(series.CodeUnavailable, "a range is still being replayed")
	}
	streams, err := n.trees.ListStreams(ctx, state, isMatch)
	if err != nil {
		return nil, err
	}
	deletions, err := n.trees.ListDeletions(ctx, state)
	if series.HasCode(err, series.CodeDataLoss) { // An undo fails too.
		return streams, nil
	}
	for _, deletion := range deletions {
		if deletion.DeletesStream && deletion.Stream.Name != "" && isMatch(deletion.Stream) {
			streams = append(streams, deletion.Stream)
		}
	}
	return streams, err
}

func (n *Node) listUnlistedNames(ctx context.Context, states []tree.RangeState) (*pb.ListFormerNamesResponse, error) {
	record, response := n.configStore.Snapshot().GetFormerNames(), new(pb.ListFormerNamesResponse)
	for _, state := range states {
		streams, err := n.listRestorableStreams(ctx, state, func(stream series.Stream) bool {
			return formernames.IsFormer(stream) && !record.ContainsName(stream.Name)
		})
		if err != nil {
			return nil, err
		}
		for _, stream := range streams {
			response.Names = append(response.Names, stream.Name)
		}
	}
	return response, nil
}

// listUsedNames returns those of request.ProbedNames whose derived IDs are in the ranges of request, which have states, or in any of their snapshots.
func (n *Node) listUsedNames(ctx context.Context, request *pb.ListFormerNamesRequest, states []tree.RangeState) (*pb.ListFormerNamesResponse, error) {
	current, response := n.configStore.Snapshot(), new(pb.ListFormerNamesResponse)
	namesByID, isProbed := map[series.StreamID][]string{}, map[uint32]bool{}
	for _, name := range request.ProbedNames {
		id := series.IDFromName(name)
		namesByID[id], isProbed[series.RangeOf(id, len(current.Ranges))] = append(namesByID[id], name), true
	}
	var searched []tree.RangeState
	for position, index := range request.Ranges {
		if !isProbed[index] {
			continue
		}
		searched = append(searched, states[position])
		for _, snapshot := range current.ListSnapshots() {
			roots, err := n.maintenance.Snapshots.LoadRoots(ctx, snapshot.ID)
			if err != nil && !series.HasCode(err, series.CodeNotFound) {
				return nil, err
			} else if err == nil {
				searched = append(searched, tree.RangeState{Root: roots[index]})
			}
		}
	}
	for _, state := range searched {
		streams, err := n.listRestorableStreams(ctx, state, func(stream series.Stream) bool { return namesByID[stream.ID] != nil })
		if err != nil {
			return nil, err
		}
		for _, stream := range streams {
			response.Names = append(response.Names, namesByID[stream.ID]...)
		}
	}
	return response, nil
}
