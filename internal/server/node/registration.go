package node

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/placement"
)

// rankTimeout bounds the delay that the registry adds to the opening of a journal.
const rankTimeout = 3 * time.Second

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
	isOwn := func(journal *cluster.Journal) bool {
		return journal.State == cluster.Open && journal.Node == n.config.Name && journal.Address == n.config.Address
	}
	for _, journal := range state.ListMatchingJournals(isOwn) {
		isChangingGroup := uint64(journal.ID) == n.supersededJournal.Load()
		result = membership{journal: journal.ID, isDraining: journal.Draining && !isChangingGroup}
	}
	return result
}

// readRank registers the node, and returns its rank in the order of registration.
// The rank is random if the node has no choice of groups, or if the config store does not answer.
func (n *Node) readRank(ctx context.Context) placement.Rank {
	if n.config.JournalGroup != "" || len(n.configStore.Snapshot().ListAvailableGroups()) == 1 {
		return n.drawRank()
	}
	ctx, cancel := n.scheduler.WithTimeout(ctx, rankTimeout)
	defer cancel()
	registration := configstore.Registration{Role: configstore.RoleNode, Name: n.config.Name, Address: n.config.Address}
	if err := n.configStore.Register(ctx, registration); err != nil {
		return n.drawRank()
	}
	registrations, err := n.configStore.ListRegisteredNodes(ctx)
	index := slices.Index(registrations, registration)
	if err != nil || index < 0 {
		return n.drawRank()
	}
	return placement.Rank{Index: index, NodeCount: len(registrations)}
}

// drawRank returns a rank that selects one of the least used groups at random.
func (n *Node) drawRank() placement.Rank {
	return placement.Rank{Index: n.scheduler.Random().Int()}
}
