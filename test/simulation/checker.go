package simulation

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/test/simulation/model"
)

// The names of the checks.
const (
	checkDurability   = "a committed record is durable on a majority"
	checkEnd          = "the end of a journal or a slice includes every acknowledged write"
	checkJournalState = "a journal only advances, and its end never changes"
	checkTransfer     = "a range moves only to an open journal, with its slices"
	checkFlush        = "only an open owner flushes, and the flushed position never decreases"
	checkRoot         = "a root holds exactly the mutations up to its position"
	checkFree         = "only released records are freed"
	checkMembership   = "a superseded disk never becomes the member again"
	checkSettings     = "a restore keeps the acknowledged settings"
	checkQueryResult  = "a query returns every acknowledged write, and each timestamp once"
	checkSnapshot     = "an answer holds exactly the mutations up to one position"
	checkSingleEffect = "a numbered mutation takes effect once"
	checkProgress     = "writes and queries resume after the faults"
	checkReclamation  = "released space is reclaimed"
	checkNoError      = "only injected errors occur"
	checkNoPanic      = "no code panics or spins"
)

const countOmittedResends = "resent mutations that were not journaled again"

// checker knows what really happened, which no server does. It observes the transactions
// of the config store, the records that nodes send, and the responses that clients receive.
type checker struct {
	cluster *Cluster
	// onSeal, unless nil, observes each journal whose end is decided.
	onSeal func(*cluster.Journal)
	// state is the latest state of the first cluster. It stays while the config store is lost or suspended.
	state *cluster.State
	// lastVersion4State is the latest state before the finalization, or nil.
	lastVersion4State *cluster.State
	// rolledBackGenerations had a rollback of etcd. Until the restore, state stays that of the lost history.
	rolledBackGenerations []uint64
	streams               []*stream
	ranges                []*rangeHistory
	journals              map[cluster.JournalID]*journalHistory
	// retentions holds the last acknowledged value of that setting, and the later committed ones.
	retentions []time.Duration
	// supersededAddresses holds the machines that were replaced in the current generation.
	supersededAddresses []string
	// rollbackTarget is the state to which etcd last returned, with the transactions that were in flight then.
	rollbackTarget *cluster.State
	snapshots      []*namedSnapshot
	undoClients    []*undoClient
}

// journaledWrite is one attempt of a mutation that a node put into its journal.
type journaledWrite struct {
	mutation       model.Mutation
	journal        *journalHistory
	position       cluster.Position
	sentAt         time.Duration
	deletionID     uint64
	isNumbered     bool
	isAcknowledged bool
}

func (w *journaledWrite) isAttemptOf(part streamMutation) bool {
	return w.mutation == part.mutation && w.deletionID == part.deletionID
}

type journalHistory struct {
	id         cluster.JournalID
	wasCreated bool
	decoder    mutationDecoder
	// lastSent and lastAcknowledged are sequence numbers.
	lastSent, lastAcknowledged uint64
	sealBeganAt                time.Duration
	// end is nil until it is decided.
	end *uint64
}

type rangeHistory struct {
	ownerAddresses []string
	// ends has the end of the slice of each past epoch.
	ends map[uint64]uint64
	// earlier is the record with which checkChangedIntervals compares the next one.
	earlier *cluster.Range
}

func newChecker(c *Cluster, streams []*stream) *checker {
	k := &checker{
		cluster: c, state: cluster.NewState(0, c.Settings.RangeCount), streams: streams,
		journals: map[cluster.JournalID]*journalHistory{}, retentions: []time.Duration{0},
	}
	for range c.Settings.RangeCount {
		k.ranges = append(k.ranges, &rangeHistory{ends: map[uint64]uint64{}})
	}
	c.Etcd.OnCommit, c.Bucket.OnDelete = k.observeRevision, k.checkDeletion
	k.watchStoreDeletions()
	return k
}

func (k *checker) getJournal(id cluster.JournalID) *journalHistory {
	if k.journals[id] == nil {
		k.journals[id] = &journalHistory{id: id, decoder: newMutationDecoder(k.streams)}
	}
	return k.journals[id]
}

// newAppendObserver returns the observer of the requests of one append stream.
func (k *checker) newAppendObserver() func([]byte) {
	var journal *journalHistory
	return func(frame []byte) {
		var request pb.AppendRequest
		k.cluster.requireNoError(pb.Unmarshal(frame, &request))
		if request.Open != nil {
			journal = k.getJournal(cluster.JournalID(request.Open.Journal))
		}
		if request.Record.GetSequence() > journal.lastSent {
			k.cluster.requireNoError(k.addRecord(journal, request.Record))
		}
	}
}

func (k *checker) addRecord(journal *journalHistory, record *pb.Record) error {
	journal.lastSent++
	if record.Sequence != journal.lastSent {
		return fmt.Errorf("journal %v sent record %d, expected %d", journal.id, record.Sequence, journal.lastSent)
	}
	var body pb.RecordBody
	if err := pb.Unmarshal(record.Body, &body); err != nil {
		return err
	}
	journal.decoder.defineLayouts(body.Layouts)
	for _, mutation := range body.Mutations {
		parts, err := journal.decoder.decodeMutation(mutation)
		if err != nil {
			return err
		}
		for _, part := range parts {
			position := cluster.Position{Epoch: part.epoch, Sequence: record.Sequence}
			write := &journaledWrite{
				mutation: part.mutation, journal: journal, position: position, sentAt: k.cluster.Now(),
				deletionID: part.deletionID, isNumbered: mutation.Number != 0,
			}
			if earlier := k.findKeptAttempt(part); earlier != nil && earlier.isNumbered && k.isReplayed(part.stream, write) {
				k.cluster.Fail(checkSingleEffect, "mutation %+v of stream %d is at %v and at %v", part.mutation, part.stream.index, earlier.position, position)
			}
			// A fenced node can journal after its successor.
			part.stream.writes = slices.Insert(part.stream.writes, part.stream.countWritesUpTo(position), write)
		}
	}
	return nil
}

// findKeptAttempt returns the last attempt of part, up to its epoch, that no end of a slice omits. It returns nil without one.
func (k *checker) findKeptAttempt(part streamMutation) *journaledWrite {
	for _, write := range slices.Backward(part.stream.writes) {
		if write.isAttemptOf(part) && write.position.Epoch <= part.epoch && k.isReplayed(part.stream, write) {
			return write
		}
	}
	return nil
}

func (s *stream) countWritesUpTo(position cluster.Position) int {
	return sort.Search(len(s.writes), func(index int) bool { return position.Before(s.writes[index].position) })
}

func (s *stream) advanceVisiblePosition(position cluster.Position) {
	if s.visiblePosition.Before(position) {
		s.visiblePosition = position
	}
}

// isReplayed reports whether a write is within the slice of its epoch, as far as that is decided.
func (k *checker) isReplayed(target *stream, write *journaledWrite) bool {
	if end := write.journal.end; end != nil && write.position.Sequence > *end {
		return false
	}
	sliceEnd, hasSliceEnd := k.ranges[target.rangeIndex].ends[write.position.Epoch]
	return !hasSliceEnd || write.position.Sequence <= sliceEnd
}

// checkAcknowledgements takes the mutations that one response has acknowledged.
func (k *checker) checkAcknowledgements(mutations []sentMutation) {
	for _, sent := range mutations {
		k.checkAcknowledgement(sent)
	}
	loop := k.cluster.loop
	isSlow := loop.Now()-mutations[0].sentAt > slowCommitTime
	if loop.DrawChance(auditProbability) || (isSlow && loop.DrawChance(0.5)) {
		k.auditDisks()
	}
}

func (k *checker) checkAcknowledgement(sent sentMutation) {
	c := k.cluster
	for _, part := range sent.parts {
		target := part.stream
		index := slices.IndexFunc(target.writes, func(write *journaledWrite) bool {
			return write.sentAt >= sent.sentAt && write.position.Epoch == part.epoch && write.isAttemptOf(part)
		})
		var write *journaledWrite
		if index >= 0 {
			write = target.writes[index]
		} else if sent.isResent {
			write = k.findKeptAttempt(part)
			c.count(countOmittedResends)
		}
		if write == nil {
			c.Fail(checkDurability, "mutation %+v of stream %d is acknowledged, but is in no record", part.mutation, target.index)
			return
		}
		write.isAcknowledged = true
		write.journal.lastAcknowledged = max(write.journal.lastAcknowledged, write.position.Sequence)
		target.advanceVisiblePosition(write.position)
		k.checkWriteIsKept(target, write)
	}
}

func (k *checker) checkWriteIsKept(target *stream, write *journaledWrite) {
	if write.isAcknowledged && !k.isReplayed(target, write) {
		k.cluster.Fail(checkEnd, "range %d omits the position %v, which journal %v has acknowledged",
			target.rangeIndex, write.position, write.journal.id)
	}
}

// checkSnapshot requires that actual is the content of a stream at minPosition or at a later one.
func (k *checker) checkSnapshot(target *stream, minPosition cluster.Position, actual model.Content) {
	expected := k.computeContent(target, minPosition)
	for _, write := range target.writes[target.countWritesUpTo(minPosition):] {
		if actual != expected && k.isReplayed(target, write) {
			expected.Apply(write.mutation)
			minPosition = write.position
		}
	}
	if actual != expected {
		k.cluster.Fail(checkSnapshot, "stream %d has %v, expected %v or an earlier content", target.index, actual, expected)
	}
	target.advanceVisiblePosition(minPosition)
}

func (k *checker) computeContent(target *stream, position cluster.Position) (content model.Content) {
	for _, write := range target.writes[:target.countWritesUpTo(position)] {
		if k.isReplayed(target, write) {
			content.Apply(write.mutation)
		}
	}
	return content
}

// readRoot returns the flushed content of a stream.
func (k *checker) readRoot(target *stream) model.Content { return k.readRootIn(k.state, target) }

func (k *checker) readRootIn(committed *cluster.State, target *stream) model.Content {
	trees := tree.NewSerialStore(k.cluster.operator.Process.GetScheduler(), k.cluster.Bucket.Objects)
	state := tree.RangeState{Root: committed.Ranges[target.rangeIndex].Root}
	content, err := readContent(context.Background(), trees, state, target.ID)
	if err != nil {
		k.cluster.Fail(checkRoot, "stream %d of range %d is unreadable: %v", target.index, target.rangeIndex, err)
	}
	return content
}

// checkRange requires that the root and the slices of a range together hold every acknowledged write.
func (k *checker) checkRange(r *cluster.Range) {
	for _, target := range k.streams {
		if target.rangeIndex != r.Index {
			continue
		}
		if actual, expected := k.readRoot(target), k.computeContent(target, r.Flushed); actual != expected {
			k.cluster.Fail(checkRoot, "%s: %s has %v in stream %d, expected %v", classifyMismatch(actual, expected), describeRange(r), actual, target.index, expected)
		}
		for _, write := range target.writes {
			k.checkWriteIsKept(target, write)
		}
	}
	k.checkChangedIntervals(r)
}

func classifyMismatch(actual, expected model.Content) string {
	for index, value := range actual {
		if value != 0 && value != expected[index] {
			return "a point has a wrong value"
		}
	}
	return "points are missing"
}

// checkDeletion requires that the roots of the chain's head stay readable, and each committed root that no rollback has lost.
func (k *checker) checkDeletion(names []string) {
	k.cluster.Log("the objects %v are deleted", names)
	k.cluster.counts["deleted objects"] += len(names)
	head := k.readChainHead()
	for _, target := range k.streams {
		if head != nil {
			k.readRootIn(head, target)
		}
		if !k.isRolledBack() || !k.state.Permits(cluster.FormatVersion5) {
			k.readRoot(target)
		}
	}
	k.checkNamedSnapshots()
}
