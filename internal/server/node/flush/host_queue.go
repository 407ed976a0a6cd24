package flush

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// A host has one queue for each nodesPerQueue nodes, so its concurrent flushes grow with its size.
	nodesPerQueue = 4
	// A neighbor that has not responded after pollTimeout counts as idle.
	pollTimeout = 100 * time.Millisecond
	// runningTicket precedes the ticket of every waiting flush.
	runningTicket = 1
)

// hostQueue lets one node of a host flush at a time, because each flush can use half of the host's processors
// and all of its link. It is advisory: flushes that overlap are only slower. See journal/decisions/flush-queue.md.
type hostQueue struct {
	scheduler task.Scheduler
	network   peer.Network
	journalID cluster.JournalID
	// ticket is pb.NodeStatus.FlushTicket.
	ticket atomic.Int64
}

// tryStartFlush joins the queue if necessary. It returns true if no neighbor is ahead, or the node has waited for maxWait.
func (q *hostQueue) tryStartFlush(ctx context.Context, state *cluster.State, maxWait time.Duration) bool {
	// The ticket is visible before the poll, so of two nodes that join together, at least one sees the other.
	q.ticket.CompareAndSwap(0, q.scheduler.Now().UnixNano())
	waitTime := q.scheduler.Since(time.Unix(0, q.ticket.Load())).Abs()
	if waitTime < maxWait && q.isNeighborAhead(ctx, state) {
		return false
	}
	q.ticket.Store(runningTicket)
	return true
}

// leaveQueue follows a flush that has ended, has failed once or is no longer due.
func (q *hostQueue) leaveQueue() { q.ticket.Store(0) }

func (q *hostQueue) isNeighborAhead(ctx context.Context, state *cluster.State) bool {
	ctx, cancel := q.scheduler.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for id, status := range peer.PollJournals(ctx, q.scheduler, q.network, listNeighbors(state, q.journalID)) {
		order := cmp.Or(cmp.Compare(status.FlushTicket, q.ticket.Load()), cmp.Compare(id, q.journalID))
		if status.FlushTicket != 0 && order < 0 {
			return true
		}
	}
	return false
}

// listNeighbors returns the other open journals that share a queue with the journal id.
func listNeighbors(state *cluster.State, id cluster.JournalID) []*cluster.Journal {
	own := state.Journals[id]
	if own == nil {
		return nil
	}
	onHost := slices.DeleteFunc(state.ListOpenJournals(), func(journal *cluster.Journal) bool { return journal.GetHost() != own.GetHost() })
	for members := range slices.Chunk(onHost, nodesPerQueue) {
		if index := slices.Index(members, own); index >= 0 {
			return slices.Delete(members, index, index+1)
		}
	}
	return nil
}
