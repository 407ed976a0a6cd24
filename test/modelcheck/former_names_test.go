package modelcheck

import "testing"

// The model of the former names has one name with a placement key. A client of release 0.4.0 writes it with its literal ID,
// through the owner of that ID's range, whose view of the config store can be stale. That range moves once.
const (
	checksAtLayout      defect = "the owner checks the phase only when a connection defines a layout"
	listsBeforeVersion5 defect = "the owner lists its streams before it has seen format version 5"
	listsBeforeCommits  defect = "the owner lists its streams before its accepted writes are committed"
	derivesBeforeRecord defect = "a client uses the keyed ID before it has the record"

	nameHasTwoStreams = "the name has both a literal and a keyed stream"
)

type namePhase uint8

const (
	namesUnfinalized namePhase = iota
	namesListing
	namesListed
)

type formerNameState struct {
	phase, ownerPhase                  namePhase
	hasLayout, isAccepted, hasMoved    bool
	hasReply, isInReply                bool
	hasLiteralStream, hasDerivedStream bool
}

func expandFormerNames(seeded defect, s formerNameState, visit Visitor[formerNameState]) {
	step := func(isEnabled bool, action string, apply func(next *formerNameState)) {
		if !isEnabled {
			return
		}
		next, violation := s, ""
		if apply(&next); next.hasLiteralStream && next.hasDerivedStream {
			violation = nameHasTwoStreams
		}
		visit(action, next, violation)
	}
	permitsLiteral := s.ownerPhase == namesUnfinalized || s.ownerPhase == namesListed && s.isInReply
	step(s.phase == namesUnfinalized, "finalize", func(next *formerNameState) { next.phase = namesListing })
	step(s.ownerPhase < s.phase, "the owner's view advances", func(next *formerNameState) { next.ownerPhase++ })
	step(permitsLiteral || seeded != checksAtLayout, "define a layout", func(next *formerNameState) { next.hasLayout = true })
	step(s.hasLayout && (permitsLiteral || seeded == checksAtLayout), "accept a write", func(next *formerNameState) { next.isAccepted = true })
	step(s.isAccepted, "commit", func(next *formerNameState) { next.isAccepted, next.hasLiteralStream = false, true })
	// The seal decides an accepted write, and the new owner has the state that assigns the range to it.
	step(!s.hasMoved, "move the range", func(next *formerNameState) {
		next.hasMoved, next.hasLayout, next.isAccepted, next.ownerPhase = true, false, false, s.phase
	})
	canList := (s.ownerPhase >= namesListing || seeded == listsBeforeVersion5) && (!s.isAccepted || seeded == listsBeforeCommits)
	step(s.phase == namesListing && canList, "list", func(next *formerNameState) { next.hasReply, next.isInReply = true, s.hasLiteralStream })
	step(s.phase == namesListing && s.hasReply, "store the record", func(next *formerNameState) { next.phase = namesListed })
	canDerive := s.phase == namesListed && !s.isInReply || s.phase == namesListing && seeded == derivesBeforeRecord
	step(canDerive, "write the keyed ID", func(next *formerNameState) { next.hasDerivedStream = true })
}

func TestFormerNames(t *testing.T) {
	checkModel(t, map[defect]string{
		"":                  "",
		checksAtLayout:      nameHasTwoStreams,
		listsBeforeVersion5: nameHasTwoStreams,
		listsBeforeCommits:  nameHasTwoStreams,
		derivesBeforeRecord: nameHasTwoStreams,
	}, func(seeded defect) Result {
		return Search(formerNameState{}, func(s formerNameState, visit Visitor[formerNameState]) { expandFormerNames(seeded, s, visit) })
	})
}

// The model of the feature OwnStatusStreams has one such stream, whose owner's view of the config store can be stale.
const (
	acceptsDuringListing defect = "the owner accepts the stream during the listing"
	acceptsBeforeFeature defect = "the owner accepts the stream while it adds the feature"

	statusStreamIsUnrecorded = "the stream exists, and the record lacks the feature"
)

type ownStatusState struct {
	phase, ownerPhase                         namePhase
	hasStream, hasReply, isInReply, isRefused bool
	hasFeature, ownerHasFeature               bool
}

func expandOwnStatus(seeded defect, s ownStatusState, visit Visitor[ownStatusState]) {
	step := func(isEnabled bool, action string, apply func(next *ownStatusState)) {
		if isEnabled {
			next, violation := s, ""
			if apply(&next); next.hasStream && next.phase == namesListed && !next.hasFeature {
				violation = statusStreamIsUnrecorded
			}
			visit(action, next, violation)
		}
	}
	isAccepted := s.ownerPhase == namesUnfinalized || s.ownerHasFeature ||
		s.ownerPhase == namesListing && seeded == acceptsDuringListing || s.isRefused && seeded == acceptsBeforeFeature
	step(s.phase == namesUnfinalized, "finalize", func(next *ownStatusState) { next.phase = namesListing })
	step(true, "update the owner's view", func(next *ownStatusState) { next.ownerPhase, next.ownerHasFeature = s.phase, s.hasFeature })
	step(isAccepted, "accept a write", func(next *ownStatusState) { next.hasStream = true })
	step(!isAccepted, "refuse a write", func(next *ownStatusState) { next.isRefused = true })
	step(s.ownerPhase == namesListing, "list", func(next *ownStatusState) { next.hasReply, next.isInReply = true, s.hasStream })
	step(s.phase == namesListing && s.hasReply, "store the record", func(next *ownStatusState) { next.phase, next.hasFeature = namesListed, s.isInReply })
	step(s.phase == namesListed && s.isRefused, "add the feature", func(next *ownStatusState) { next.hasFeature = true })
}

func TestOwnStatusStreams(t *testing.T) {
	checkModel(t, map[defect]string{
		"":                   "",
		acceptsDuringListing: statusStreamIsUnrecorded,
		acceptsBeforeFeature: statusStreamIsUnrecorded,
	}, func(seeded defect) Result {
		return Search(ownStatusState{}, func(s ownStatusState, visit Visitor[ownStatusState]) { expandOwnStatus(seeded, s, visit) })
	})
}
