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

// The model of the feature OwnStatusStreams has one such stream. Its owner, the owner of the derived ID of its name (the candidate)
// and a reader each have a view of the config store that can be stale. The reader asks the candidate, and searches if either has the feature.
const (
	acceptsDuringListing      defect = "the owner accepts the stream during the listing"
	acceptsBeforeConfirmation defect = "the owner accepts the stream once it has added the feature"
	skipsConfirmation         defect = "the confirmation does not wait for the other owners"
	ignoresReply              defect = "the reader uses only its own view"

	statusStreamIsMissed = "the stream exists, and a reader does not search for it"
)

type ownStatusRecord struct {
	phase                   namePhase
	hasFeature, isConfirmed bool
}

type ownStatusState struct {
	stored, owner, candidate, reader          ownStatusRecord
	hasStream, hasReply, isInReply, isRefused bool
	hasCandidateConfirmed                     bool
}

func expandOwnStatus(seeded defect, s ownStatusState, visit Visitor[ownStatusState]) {
	step := func(isEnabled bool, action string, apply func(next *ownStatusState)) {
		if isEnabled {
			next, violation := s, ""
			apply(&next)
			searches := next.reader.phase != namesListed || next.reader.hasFeature || next.candidate.hasFeature && seeded != ignoresReply
			if next.hasStream && !searches {
				violation = statusStreamIsMissed
			}
			visit(action, next, violation)
		}
	}
	isAccepted := s.owner.phase == namesUnfinalized || s.owner.isConfirmed ||
		s.owner.phase == namesListing && seeded == acceptsDuringListing || s.owner.hasFeature && seeded == acceptsBeforeConfirmation
	step(s.stored.phase == namesUnfinalized, "finalize", func(next *ownStatusState) { next.stored.phase = namesListing })
	step(true, "update the owner's view", func(next *ownStatusState) { next.owner = s.stored })
	step(true, "update the view of the candidate, or transfer its range", func(next *ownStatusState) { next.candidate = s.stored })
	step(true, "update the reader's view", func(next *ownStatusState) { next.reader = s.stored })
	step(isAccepted, "accept a write", func(next *ownStatusState) { next.hasStream = true })
	step(!isAccepted, "refuse a write", func(next *ownStatusState) { next.isRefused = true })
	step(s.owner.phase == namesListing, "list", func(next *ownStatusState) { next.hasReply, next.isInReply = true, s.hasStream })
	step(s.stored.phase == namesListing && s.hasReply, "store the record", func(next *ownStatusState) {
		next.stored = ownStatusRecord{namesListed, s.isInReply, s.isInReply}
	})
	step(s.stored.phase == namesListed && s.isRefused, "add the feature", func(next *ownStatusState) { next.stored.hasFeature = true })
	step(s.candidate.hasFeature, "answer the confirmation", func(next *ownStatusState) { next.hasCandidateConfirmed = true })
	step(s.stored.hasFeature && (s.hasCandidateConfirmed || seeded == skipsConfirmation), "store the confirmation", func(next *ownStatusState) {
		next.stored.isConfirmed = true
	})
}

func TestOwnStatusStreams(t *testing.T) {
	checkModel(t, map[defect]string{
		"":                        "",
		acceptsDuringListing:      statusStreamIsMissed,
		acceptsBeforeConfirmation: statusStreamIsMissed,
		skipsConfirmation:         statusStreamIsMissed,
		ignoresReply:              statusStreamIsMissed,
	}, func(seeded defect) Result {
		return Search(ownStatusState{}, func(s ownStatusState, visit Visitor[ownStatusState]) { expandOwnStatus(seeded, s, visit) })
	})
}
