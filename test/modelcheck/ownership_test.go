package modelcheck

import (
	"cmp"
	"flag"
	"testing"
)

// This model checks that transfer keys and root keys behave as one record for each range, although no
// transaction compares such a record and nodes do not watch root keys. A request can commit at any later time,
// and repeatedly. Both ranges start in keys of format version 1. Journal records and objects are not modeled.

var maxCommits = flag.Int("commits", 3, "the number of transfers and flushes in the ownership model")

const (
	nodeCount  = 3
	rangeCount = 2
	// Revisions and epochs are below revisionLimit.
	revisionLimit = 7

	omitsSourceWrite   defect = "a transfer does not write its source's journal key"
	omitsTargetGuard   defect = "a transfer does not compare its target's journal key"
	omitsOwnerGuard    defect = "a flush does not compare its journal key"
	omitsRootGuard     defect = "a flush does not compare its journal's root keys"
	fetchesOnlySource  defect = "a new owner reads only the root keys of its predecessor"
	dropsOlderSlices   defect = "an assignment lists only the last slice"
	deletesWithOwner   defect = "a root is deleted once its range has another owner"
	omitsFlushedFilter defect = "a flush does not remove slices from the assignment"

	invalidTransfer = "a transfer has a stale source or a sealed target"
	invalidFlush    = "a flush is not the open owner's, or has a stale base"
	keysDiffer      = "the merged keys differ from the record"
	staleRoot       = "an owner lacks the root of a predecessor"
)

// assignment is the ownership of one range. Epochs start at zero.
type assignment struct {
	epoch uint8
	// owners is indexed by epoch. The epochs from firstEpoch to below epoch are the listed slices.
	owners     [revisionLimit]uint8
	firstEpoch uint8
}

func (a assignment) getOwner() uint8 { return a.owners[a.epoch] }

// root is identified by the revision that created it.
type root struct{ revision, writer, flushedEpoch uint8 }

type record struct {
	assignment
	root root
}

type journalKey struct {
	revision uint8
	isSealed bool
}

// view is what a server decides on.
type view struct {
	journals [nodeCount]journalKey
	records  [rangeCount]record
	// flushRevision is that of the newest known root key of the node itself.
	flushRevision uint8
}

type requestKind uint8

const (
	noRequest requestKind = iota
	flush
	handoff
	takeover
)

type request struct {
	kind                                          requestKind
	source, target, rangeMask                     uint8
	sourceRevision, targetRevision, flushRevision uint8
	bases                                         [rangeCount]record
}

// rootKey has an entry for each range in rangeMask.
type rootKey struct {
	rangeMask, writer uint8
	flushedEpochs     [rangeCount]uint8
}

type ownershipState struct {
	revision uint8
	journals [nodeCount]journalKey
	// assignments has the entry with the highest epoch. No rule reads the others.
	assignments [rangeCount]assignment
	rootKeys    [revisionLimit]rootKey // By the revision of their creation.
	// expected is what one key for each range would hold.
	expected [rangeCount]record
	nodes    [nodeCount]view
	// delayed is a request that can still commit. Other requests commit as soon as they are decided.
	delayed request
}

func hasRange(mask uint8, index int) bool { return mask&(1<<index) != 0 }

type ownershipModel struct {
	defect defect
	visit  Visitor[ownershipState]
}

// mergeRoots applies the root keys of the journals in writerMask.
func (m ownershipModel) mergeRoots(s *ownershipState, v *view, writerMask uint8) {
	for index := range v.records {
		r := &v.records[index]
		for revision, key := range s.rootKeys {
			if hasRange(key.rangeMask, index) && writerMask&(1<<key.writer) != 0 && uint8(revision) > r.root.revision {
				r.root = root{uint8(revision), key.writer, key.flushedEpochs[index]}
			}
		}
		if m.defect != omitsFlushedFilter {
			r.firstEpoch = max(r.firstEpoch, r.root.flushedEpoch)
		}
	}
}

func (m ownershipModel) readAllKeys(s *ownershipState) view {
	v := view{journals: s.journals}
	for index := range v.records {
		v.records[index].assignment = s.assignments[index]
	}
	m.mergeRoots(s, &v, 1<<nodeCount-1)
	return v
}

func (s *ownershipState) findFlushRevision(node uint8) (newest uint8) {
	for revision, key := range s.rootKeys {
		if key.rangeMask != 0 && key.writer == node {
			newest = uint8(revision)
		}
	}
	return newest
}

// advanceWatch delivers the journal and transfer keys to a node, which reads the roots of its new ranges.
func (m ownershipModel) advanceWatch(s ownershipState, node uint8) {
	v := &s.nodes[node]
	v.journals = s.journals
	var writerMask uint8
	for index, current := range s.assignments {
		if current.epoch == v.records[index].epoch {
			continue
		}
		v.records[index].assignment = current
		for epoch := current.firstEpoch; epoch < current.epoch && current.getOwner() == node; epoch++ {
			if m.defect != fetchesOnlySource || epoch == current.epoch-1 {
				writerMask |= 1 << current.owners[epoch]
			}
		}
	}
	m.mergeRoots(&s, v, writerMask)
	violation := ""
	for index, expected := range s.expected {
		if expected.getOwner() == node && expected.root.writer != node && v.records[index].root != expected.root {
			violation = staleRoot
		}
	}
	m.visit("a node's watch advances", s, violation)
}

func (m ownershipModel) readOwnRoots(s ownershipState, node uint8) {
	v := &s.nodes[node]
	m.mergeRoots(&s, v, 1<<node)
	v.flushRevision = max(v.flushRevision, s.findFlushRevision(node))
	m.visit("a node reads its own root keys", s, "")
}

// decideRequests sends each request of one kind that v permits for the ranges of source.
func (m ownershipModel) decideRequests(s ownershipState, v view, kind requestKind, source, target uint8) {
	if v.journals[target].isSealed || (kind != takeover && v.journals[source].isSealed) {
		return
	}
	for mask := uint8(1); mask < 1<<rangeCount; mask++ {
		r := request{kind: kind, source: source, target: target, rangeMask: mask, flushRevision: v.flushRevision,
			sourceRevision: v.journals[source].revision, targetRevision: v.journals[target].revision}
		ownsAll := true
		for index, base := range v.records {
			if hasRange(mask, index) {
				r.bases[index] = base
				ownsAll = ownsAll && base.getOwner() == source
			}
		}
		if !ownsAll {
			continue
		}
		m.commitRequest(s, r)
		if s.delayed.kind == noRequest {
			next := s
			next.delayed = r
			m.visit("a request is delayed", next, "")
		}
	}
}

func (m ownershipModel) commitRequest(s ownershipState, r request) {
	isSourceUnchanged := s.journals[r.source].revision == r.sourceRevision
	isTargetUnchanged := s.journals[r.target].revision == r.targetRevision
	hasNoLaterFlush := s.findFlushRevision(r.source) <= r.flushRevision
	s.revision++
	if r.kind == flush {
		if (isSourceUnchanged || m.defect == omitsOwnerGuard) && (hasNoLaterFlush || m.defect == omitsRootGuard) {
			maxSliceCount := uint8(1)
			for _, base := range r.bases {
				maxSliceCount = max(maxSliceCount, base.epoch-base.firstEpoch)
			}
			for extraCount := range maxSliceCount {
				m.applyFlush(s, r, 1+extraCount)
			}
		}
	} else if isSourceUnchanged && (isTargetUnchanged || m.defect == omitsTargetGuard) {
		m.applyTransfer(s, r)
	}
}

// applyFlush completes up to sliceCount slices of each range.
func (m ownershipModel) applyFlush(s ownershipState, r request, sliceCount uint8) {
	key, violation := rootKey{rangeMask: r.rangeMask, writer: r.source}, ""
	for index, base := range r.bases {
		if !hasRange(r.rangeMask, index) {
			continue
		}
		expected := &s.expected[index]
		if base != *expected || s.journals[r.source].isSealed {
			violation = invalidFlush
		}
		expected.firstEpoch = min(base.firstEpoch+sliceCount, base.epoch)
		expected.root = root{s.revision, r.source, expected.firstEpoch}
		key.flushedEpochs[index] = expected.firstEpoch
	}
	s.rootKeys[s.revision] = key
	m.checkKeys("a flush commits", s, violation)
}

func (m ownershipModel) applyTransfer(s ownershipState, r request) {
	violation := ""
	for index, base := range r.bases {
		if !hasRange(r.rangeMask, index) {
			continue
		}
		expected := &s.expected[index]
		if base.epoch != expected.epoch || s.journals[r.target].isSealed {
			violation = invalidTransfer
		}
		if m.defect == dropsOlderSlices {
			base.firstEpoch = base.epoch
		}
		for _, transferred := range []*record{&base, expected} {
			transferred.epoch++
			transferred.owners[transferred.epoch] = r.target
		}
		s.assignments[index] = base.assignment
	}
	isSealed := r.kind == takeover
	if m.defect != omitsSourceWrite || isSealed != s.journals[r.source].isSealed {
		s.journals[r.source] = journalKey{s.revision, isSealed}
	}
	m.checkKeys("a transfer commits", s, violation)
}

// compactKeys removes the superseded roots. An entry stays superseded, so a delay changes nothing.
func (m ownershipModel) compactKeys(s ownershipState, complete view) {
	for revision := range s.rootKeys {
		key := &s.rootKeys[revision]
		for index, r := range complete.records {
			if uint8(revision) < r.root.revision || (m.defect == deletesWithOwner && r.getOwner() != key.writer) {
				key.rangeMask &^= 1 << index
			}
		}
	}
	m.checkKeys("a coordinator compacts the keys", s, "")
}

func (m ownershipModel) checkKeys(action string, s ownershipState, violation string) {
	if m.readAllKeys(&s).records != s.expected {
		violation = cmp.Or(violation, keysDiffer)
	}
	m.visit(action, s, violation)
}

func (m ownershipModel) expandState(s ownershipState) {
	complete := m.readAllKeys(&s)
	m.compactKeys(s, complete)
	for node := range uint8(nodeCount) {
		m.advanceWatch(s, node)
		m.readOwnRoots(s, node)
	}
	if int(s.revision) == *maxCommits {
		return
	}
	if s.delayed.kind != noRequest {
		m.commitRequest(s, s.delayed)
	}
	for source := range uint8(nodeCount) {
		m.decideRequests(s, s.nodes[source], flush, source, source)
		for target := range uint8(nodeCount) {
			m.decideRequests(s, s.nodes[source], handoff, source, target)
			if target != source {
				m.decideRequests(s, complete, takeover, source, target)
			}
		}
	}
}

func searchOwnership(seeded defect) Result {
	return Search(ownershipState{}, func(s ownershipState, visit Visitor[ownershipState]) {
		ownershipModel{seeded, func(action string, next ownershipState, violation string) {
			if int(next.revision) == *maxCommits {
				next.delayed = request{} // It cannot commit, so states that differ only in it are equivalent.
			}
			visit(action, next, violation)
		}}.expandState(s)
	})
}

func TestTransferAndRootKeysBehaveAsOneRecordForEachRange(t *testing.T) {
	checkModel(t, map[defect]string{
		"":                 "",
		omitsSourceWrite:   invalidFlush,
		omitsTargetGuard:   invalidTransfer,
		omitsOwnerGuard:    invalidFlush,
		omitsRootGuard:     invalidFlush,
		fetchesOnlySource:  staleRoot,
		dropsOlderSlices:   keysDiffer,
		deletesWithOwner:   keysDiffer,
		omitsFlushedFilter: keysDiffer,
	}, searchOwnership)
}
