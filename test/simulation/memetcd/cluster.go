// Package memetcd is an etcd cluster on the simulated network. It has etcd's
// guarantees without its Raft: the members share one log, append to it only while
// they reach a majority, and each applies it with its own lag.
package memetcd

import (
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

// Cluster is what outlives the processes of the members.
type Cluster struct {
	// OnCommit, unless nil, observes all keys at each new revision. precedesRollback
	// means that the client sent the transaction before the last RollBack.
	OnCommit func(entries []*mvccpb.KeyValue, revision int64, precedesRollback bool)

	loop    *virtual.Loop
	history *history
	members []*member
	// leaseDeadlines has the expiry time of each key that has a lease.
	leaseDeadlines map[string]time.Duration
	rollbackCount  int
}

// member is the disk of a member, and its latest process.
type member struct {
	address           string
	server            *server
	appliedRevision   int64
	compactedRevision int64
	lagsUntil         time.Duration
}

// NewCluster returns an empty store with one member at each of addresses. None of them runs.
func NewCluster(loop *virtual.Loop, addresses []string) *Cluster {
	c := &Cluster{loop: loop}
	for _, address := range addresses {
		c.members = append(c.members, &member{address: address})
	}
	c.LoseAllDisks(1)
	return c
}

// StartMember makes the process of endpoint the member with the given index.
func (c *Cluster) StartMember(index int, endpoint *network.Endpoint) {
	started := c.members[index]
	started.server = &server{cluster: c, member: started, endpoint: endpoint}
	endpoint.Listen(started.address, started.server)
	endpoint.Process.AfterFunc(c.loop.DrawDuration(0, electionTimeout), started.server.catchUp)
}

// DelayMember keeps a member from applying new revisions for duration.
func (c *Cluster) DelayMember(index int, duration time.Duration) {
	c.members[index].lagsUntil = max(c.members[index].lagsUntil, c.loop.Now()+duration)
}

// SkipRevisions adds revisions without events. No member may run.
func (c *Cluster) SkipRevisions(count int) {
	for range count {
		latest := c.history.getVersion(c.history.getRevision())
		c.history.versions = append(c.history.versions, version{revision: latest.revision + 1, entries: latest.entries})
	}
}

// PutKey stores a key. No member may run.
func (c *Cluster) PutKey(key, value string) {
	c.history.commit(etcd.Transaction{Then: []etcd.Operation{{Kind: etcd.Put, Key: key, Value: value}}})
}

// Compact discards the events before the current revision.
func (c *Cluster) Compact() {
	for _, compacted := range c.members {
		compacted.compactedRevision = c.history.getRevision()
	}
}

// LoseDisk empties the disk of a member that does not run. It rejoins with a snapshot of the others.
func (c *Cluster) LoseDisk(index int) {
	c.members[index].appliedRevision = 1
	c.members[index].compactedRevision = c.history.getRevision()
}

// LoseAllDisks begins an empty history at revision 1. No member may run.
func (c *Cluster) LoseAllDisks(clusterID uint64) {
	c.history, c.leaseDeadlines = newHistory(clusterID), map[string]time.Duration{}
	for index := range c.members {
		c.LoseDisk(index)
	}
}

// RollBack discards the revisions after revision, as old copies of all disks would. No member may run.
func (c *Cluster) RollBack(revision int64) {
	c.rollbackCount++
	c.history.versions = slices.DeleteFunc(c.history.versions, func(v version) bool { return v.revision > revision })
	for _, reverted := range c.members {
		reverted.appliedRevision = min(reverted.appliedRevision, revision)
		reverted.compactedRevision = min(reverted.compactedRevision, revision)
	}
	for _, lease := range c.history.leases {
		c.renewLease(lease) // Its key may exist again.
	}
}

// commit appends to the log, and sends the new revision from proposer to every member.
func (c *Cluster) commit(proposer *server, transaction etcd.Transaction, precedesRollback bool) *etcd.TransactionResponse {
	previousRevision := c.history.getRevision()
	response := c.history.commit(transaction)
	if response.Revision == previousRevision {
		return response
	}
	for _, follower := range c.members {
		if receiver := follower.server; receiver != nil {
			link := proposer.endpoint.Host.GetLink(receiver.endpoint.Host)
			link.Transmit(0, func() { receiver.applyRevision(response.Revision) })
		}
	}
	if c.OnCommit != nil {
		c.OnCommit(c.history.getVersion(response.Revision).entries, response.Revision, precedesRollback)
	}
	return response
}

// findQuorumMember returns a member that can commit, or nil.
func (c *Cluster) findQuorumMember() *server {
	for _, candidate := range c.members {
		if candidate.server.isRunning() && candidate.server.hasQuorum() {
			return candidate.server
		}
	}
	return nil
}
