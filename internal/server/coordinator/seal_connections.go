package coordinator

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const (
	// maxSealConnections covers half of the nodes of a full journal group.
	maxSealConnections          = 32
	sealConnectionCheckInterval = time.Second
)

// keepSealConnections keeps an idle connection to a replica for the seal of each second journal of its group, until ctx ends.
// The handshakes would add up to two round trips to the takeover of a site. See journal/decisions/site-loss-timeline.md.
func (d *detector) keepSealConnections(ctx context.Context, id cluster.ReplicaID) {
	pool, hasPool := d.network.(peer.ConnectionPool)
	if !hasPool {
		return
	}
	var openedAt time.Time
	var openedCount int
	for d.scheduler.Sleep(ctx, sealConnectionCheckInterval) {
		state, journalCount := d.store.Snapshot(), 0
		for _, journal := range state.Journals {
			if journal.Group == id.Group && journal.State == cluster.Open {
				journalCount++
			}
		}
		connectionCount := min(journalCount/2+1, maxSealConnections)
		if connectionCount <= openedCount && d.scheduler.Since(openedAt).Abs() < transport.RenewalInterval {
			continue
		}
		openedAt, openedCount = d.scheduler.Now(), connectionCount
		replica := d.network.Replica(state.Replicas[id].Address)
		request := &pb.GetReplicaStatusRequest{Replica: id.String(), Target: protocol.MakeTarget(state, id)}
		callContext, cancel := d.scheduler.WithTimeout(ctx, group.SealStepTimeout)
		pool.OpenConnections(callContext, connectionCount, func(ctx context.Context) {
			_, _ = replica.GetReplicaStatus(ctx, request) // After a failure, a seal opens its own connection.
		})
		cancel()
	}
}
