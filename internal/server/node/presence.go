package node

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

// presenceRetryDelay is shorter than the time for which a replica counts a closed connection as an exit.
const presenceRetryDelay = 200 * time.Millisecond

// holdPresence keeps a presence connection to one voter of the journal.
func (n *Node) holdPresence(ctx context.Context, journal *cluster.Journal, member int) {
	for ctx.Err() == nil {
		address := n.configStore.Snapshot().ListVoters(journal)[member].Address
		err := n.network.HoldPresence(ctx, address, journal.ID)
		if errors.Is(err, errors.ErrUnsupported) {
			slog.Info("a replica will notice a crash of this node only after its memory is unmapped",
				"replica", address, "reason", err)
			return
		}
		n.scheduler.Sleep(ctx, presenceRetryDelay)
	}
}
