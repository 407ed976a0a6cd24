package node

import (
	"context"
	"log/slog"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// recordOwnIDs is that of ingest.SequencerConfig.
func (n *Node) recordOwnIDs(ctx context.Context, ids []series.StreamID) (ownids.Set, error) {
	state, err := n.configStore.Update(ctx, cluster.AddOwnIDs(ownids.NewSet(ids)))
	if err != nil {
		return "", err
	}
	return state.Settings.OwnIDs, n.SaveCheckpoint(ctx, state) // A restore must keep the IDs.
}

// completeOwnIDs adds the stored streams to the cluster's ownids.Set after the finalization of format version 6, if inc has the oldest open journal.
// A complete set also records that addUnlistedNames has run.
func (n *Node) completeOwnIDs(inc *incarnation) {
	for failureCount := 1; ; failureCount++ {
		state, err := n.configStore.WaitUntil(inc.ctx, func(state *cluster.State) bool {
			return state.Settings.OwnIDs.IsComplete() || state.Permits(cluster.FormatVersion6) && state.IsOldestOpen(inc.journal.ID)
		})
		if err != nil || state.Settings.OwnIDs.IsComplete() {
			return
		}
		listed := ownids.Empty
		err = n.listOwnerNames(inc.ctx, state, &pb.ListFormerNamesRequest{ListsOwnIds: true}, func(response *pb.ListFormerNamesResponse) {
			listed = listed.Unite(ownids.Set(response.OwnIds))
		})
		if err == nil {
			err = n.addUnlistedNames(inc.ctx)
		}
		if err == nil {
			_, err = n.configStore.Update(inc.ctx, cluster.AddOwnIDs(listed))
		}
		if err == nil {
			slog.Info("recorded the streams whose own IDs another name can derive")
			return
		}
		slog.Warn("cannot list the streams with IDs of their own; retrying", "error", err)
		if !formerNamesBackoff.Wait(inc.ctx, n.scheduler, failureCount) {
			return
		}
	}
}

// listOwnIDs omits a stream with a forged name, whose rightful writer must be able to continue it.
func (n *Node) listOwnIDs(ctx context.Context, states []tree.RangeState) (*pb.ListFormerNamesResponse, error) {
	var ids []series.StreamID
	for _, state := range states {
		if state.Pending != nil { // readNames relies on that.
			return nil, series.Errorf(series.CodeUnavailable, "a range is still being replayed")
		}
		streams, err := n.trees.ListStreams(ctx, state, func(stream series.Stream) bool {
			return ownids.NeedsRecord(stream) && !security.MayBeForged(stream.Name)
		})
		if err != nil {
			return nil, err
		}
		ids = append(ids, series.ListIDs(streams)...)
	}
	return &pb.ListFormerNamesResponse{OwnIds: []byte(ownids.NewSet(ids))}, nil
}
