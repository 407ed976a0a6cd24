package node

import (
	"cmp"
	"context"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/internal/server/node/readview"
	"github.com/phasordb/phasordb/internal/server/node/subscription"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// The log of the subscribers has at most 1/changeLogDivisor of the buffer limit, in addition to the buffers.
const changeLogDivisor = 8

// Subscribe passes the responses of that RPC to send, until it fails or ctx ends.
func (n *Node) Subscribe(ctx context.Context, request *pb.SubscribeRequest, send func(*pb.SubscribeResponse) error) error {
	inc, err := n.getIncarnation()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stopWatching := n.scheduler.AfterDone(inc.ctx, func() {
		cancel(series.Errorf(series.CodeNotOwner, "journal %v is closed", inc.journal.ID))
	})
	defer stopWatching()
	inc.sequencer.WaitForRevision(ctx, n.configStore.Snapshot().Revision)
	server := &subscription.Server{
		Scheduler: n.scheduler, Log: inc.changeLog, Source: n, Trees: n.trees.(*tree.Store),
		Limits:            cmp.Or(n.config.SubscriptionLimits, subscription.DefaultLimits),
		MigratedEpochSum:  n.configStore.Snapshot().Upgrade.MigratedEpochSum,
		GetClosedSequence: inc.writer.GetClosedSequence,
		GetOwnIDs:         func() ownids.Set { return n.configStore.Snapshot().Settings.OwnIDs },
		SaveRoot:          n.rootSaver.saveRoot,
	}
	return server.Serve(ctx, request, send)
}

// GetSubscriptionUsage returns the number of subscriptions, and the memory that they share.
func (n *Node) GetSubscriptionUsage() (count int, logBytes int64) {
	inc, err := n.getIncarnation()
	if err != nil {
		return 0, 0
	}
	return inc.changeLog.GetUsage()
}

// SkipPending implements subscription.Source.
func (n *Node) SkipPending(pending tree.PendingMutations, position cluster.Position) tree.PendingMutations {
	return readview.SkipPending(pending, position)
}
