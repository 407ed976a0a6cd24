package node

import (
	"context"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
)

// membership is the part of the state on which a node's registration depends.
type membership struct {
	journal    cluster.JournalID // Zero if the node has no open journal.
	isDraining bool
}

// MaintainRegistration keeps the node registered unless it is drained, until ctx ends. It registers
// again with each journal, because an operator may have deregistered the node while it was cut off.
func (n *Node) MaintainRegistration(ctx context.Context, registration configstore.Registration) {
	var applied *membership
	n.configStore.Follow(ctx, func(state *cluster.State) {
		current := n.findMembership(state)
		if applied != nil && *applied == current {
			return
		}
		applied = &current
		// The requests fail only when ctx ends.
		if current.isDraining {
			_ = n.configStore.Deregister(ctx, registration)
		} else {
			_ = n.configStore.Register(ctx, registration)
		}
	})
}

// findMembership describes the node's newest open journal.
func (n *Node) findMembership(state *cluster.State) (result membership) {
	for _, journal := range state.ListJournals() {
		if journal.State == cluster.Open && journal.Node == n.config.Name && journal.Address == n.config.Address {
			isChangingGroup := uint64(journal.ID) == n.supersededJournal.Load()
			result = membership{journal: journal.ID, isDraining: journal.Draining && !isChangingGroup}
		}
	}
	return result
}
