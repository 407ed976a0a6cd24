package simulation

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// An audit recovers every disk, so it follows only a sample of the
// acknowledgements, and half of the slow ones, which a fault has affected.
const (
	auditProbability = 0.01
	slowCommitTime   = 100 * time.Millisecond
)

// fetchFunc is store.Store.Fetch.
type fetchFunc func(*pb.FetchRequest, func(*pb.ReplicationEntry) error) error

// checkFreedSpans compares what a replica has freed with the writes that no root holds. From format version 5 on, that is a root in the chain.
func (k *checker) checkFreedSpans(r *Replica) {
	if k.state.Replicas[r.ID] == nil {
		return
	}
	fetch := func(request *pb.FetchRequest, send func(*pb.ReplicationEntry) error) error {
		request.Target = protocol.MakeTarget(k.state, r.ID)
		return r.component.Fetch(context.Background(), request, send)
	}
	freed, released := map[*journalHistory]span.Set{}, cmp.Or(k.readChainHead(), k.state)
	for _, target := range k.streams {
		flushedCount := target.countWritesUpTo(released.Ranges[target.rangeIndex].Flushed)
		for _, write := range target.writes[flushedCount:] {
			if _, isListed := freed[write.journal]; !isListed {
				freed[write.journal] = listHeldSpans(fetch, write.journal.id, nil)
			}
			if freed[write.journal].Contains(write.position.Sequence) && k.isReplayed(target, write) {
				k.cluster.Fail(checkFree, "%s freed position %v of range %d in journal %v",
					r.Name, write.position, target.rangeIndex, write.journal.id)
			}
		}
	}
}

// listHeldSpans returns what a store has freed of a journal, and what it holds intact of requested.
func listHeldSpans(fetch fetchFunc, id cluster.JournalID, requested span.Set) (held span.Set) {
	request := &pb.FetchRequest{Journal: uint64(id), Spans: requested.ToMessages()}
	_ = fetch(request, func(entry *pb.ReplicationEntry) error { // What a store cannot send, it does not hold.
		for _, freed := range entry.Freed {
			held.Add(span.FromMessage(freed))
		}
		if entry.Record != nil {
			held.Add(span.Span{First: entry.Record.Sequence, Last: entry.Record.Sequence})
		}
		if entry.SegmentFile != nil {
			if index, err := segment.Verify(entry.SegmentFile); err == nil {
				held.Add(index.Span)
			}
		}
		return nil
	})
	return held
}

// inlineDriver runs each new task to its end at once, because no other task may run during an audit.
type inlineDriver struct{ task.Driver }

func (inlineDriver) Go(body func()) { body() }

func (inlineDriver) Select(channels task.Channels) int {
	return slices.IndexFunc(channels[:], task.TryReceive)
}

// recoverDisk returns the store on a copy of a member's disk after a power loss, or nil if that disk is known to be incomplete.
func (k *checker) recoverDisk(member *cluster.Replica) *store.Store {
	c := k.cluster
	machine := c.replicasByAddress[member.Address]
	if member.Rebuilding || machine.isDamaged {
		return nil
	}
	disk := machine.disk.Clone()
	disk.Crash(c.random)
	directory, _ := disk.Open() // A clone is not locked.
	recovered, err := store.Open(directory, store.Config{
		ID: member.ID, QuotaBytes: c.Settings.Replica.QuotaBytes, LogFileBytes: c.Settings.Replica.LogFileBytes,
		Random: c.random, Scheduler: task.Scheduler{Driver: inlineDriver{c.operator.Process.GetScheduler()}},
	}, k.state)
	c.requireNoError(err)
	return recovered
}

// auditDisks requires that each record that is acknowledged or within a decided end is stored
// or freed on a majority of the registered disks, in which an incomplete disk counts.
func (k *checker) auditDisks() {
	if k.cluster.Settings.SkipsDiskAudits {
		return
	}
	k.cluster.count("disk audits")
	stores := map[cluster.ReplicaID]*store.Store{}
	for _, member := range k.state.ListReplicas() {
		stores[member.ID] = k.recoverDisk(member)
	}
	for _, journal := range k.state.ListJournals() {
		members := k.state.ListMembers(journal.Group)
		committed := span.Span{First: 1, Last: max(journal.End, k.getJournal(journal.ID).lastAcknowledged)}
		heldSpans := make([]span.Set, len(members))
		for index, member := range members {
			heldSpans[index] = span.Set{committed}
			if recovered := stores[member.ID]; recovered != nil {
				heldSpans[index] = listHeldSpans(recovered.Fetch, journal.ID, heldSpans[index])
			}
		}
		for sequence := committed.First; sequence <= committed.Last; sequence++ {
			if copyCount := countCopies(heldSpans, sequence); copyCount < cluster.Majority(len(members)) {
				k.cluster.Fail(checkDurability, "record %d of journal %v is on %d of %d disks",
					sequence, journal.ID, copyCount, len(members))
			}
		}
	}
}

func countCopies(heldSpans []span.Set, sequence uint64) (copyCount int) {
	for _, held := range heldSpans {
		if held.Contains(sequence) {
			copyCount++
		}
	}
	return copyCount
}
