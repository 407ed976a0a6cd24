package producer

import (
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// markOutcomeUnknown records that no response will tell whether the last transmission of p is stored.
// Its later transmissions ask the owner to look that up.
func (p *part) markOutcomeUnknown() {
	switch {
	case !p.isNumbered:
	case p.firstShard == nil:
		p.firstShard, p.minCommittedSequence = p.shard, p.committedSequence
	case p.shard.address == p.firstShard.address: // The node may have opened another journal, which owns the same epoch.
		p.minCommittedSequence = min(p.minCommittedSequence, p.committedSequence)
	}
}

// resetUnresolvedParts makes all parts of l unsent, although the node may have stored them.
func (q *Queue) resetUnresolvedParts(l *link) {
	for p := l.parts.first; p != l.firstUnsent; p = p.next {
		p.markOutcomeUnknown()
	}
	q.resetSentParts(l, 0)
}

// makeEntry returns the entry of a part that is being sent.
func (p *part) makeEntry() requestEntry {
	entry := requestEntry{payload: p.payload, shard: p.shard, layoutID: p.shard.layoutID, isJoined: p.isJoined, attempt: p.write.attempt}
	if !p.isNumbered {
		return entry
	}
	entry.number = p.sequence
	if entry.attempt != nil {
		entry.request = p.makeRequestMark()
	}
	if p.firstShard != nil {
		index, _ := slices.BinarySearch(p.firstShard.columns, p.shard.columns[0])
		entry.resend = &pb.Resend{Epoch: p.firstShard.epochs[index], CommittedSequence: p.minCommittedSequence}
	}
	return entry
}

// failRefusedParts fails the unsent parts of l that a refusal tells the producer not to send again.
func (q *Queue) failRefusedParts(l *link, response *pb.WriteResponse, failure *series.Error) {
	for next := l.firstUnsent; next != nil; {
		p := next
		next = p.next
		if p.sequence == response.FailedNumber || (response.FailsAuditedMutations && p.payload.kind.IsAudited()) {
			p.write.failure = failure
			p.write.mayBeStored = p.write.mayBeStored || (p.sequence == response.FailedNumber && !response.IsUnstored)
			q.discardPart(l, p)
		}
	}
}

// failMisnamedParts fails the unsent part of l with failedNumber, whose layout the owner refuses. It also fails the other
// new points of its shard up to the next deletion of a stream, because each would take a round trip to the same refusal.
func (q *Queue) failMisnamedParts(l *link, failedNumber uint64, failure *series.Error) {
	refused := l.firstUnsent
	for refused != nil && refused.sequence != failedNumber {
		refused = refused.next
	}
	if refused == nil {
		return
	}
	refusedShard, followsDeletion := refused.shard, false
	for next := l.firstUnsent; next != nil; {
		p := next
		next = p.next
		followsDeletion = followsDeletion || p.payload.kind == pb.Mutation_KIND_DELETE_STREAM
		isNew := p.firstShard == nil && p.write.attempt == nil && p.payload.kind.HasPoints()
		if p == refused || p.shard == refusedShard && isNew && !followsDeletion {
			p.write.failure = failure
			q.discardPart(l, p)
		}
	}
}
