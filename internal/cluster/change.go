package cluster

import (
	"errors"
	"maps"
	"slices"
)

// ErrFenced means that a node's own journal is no longer open.
var ErrFenced = errors.New("the node's journal is sealed")

// Step is an atomic, conditional update. It applies only if every record in it
// still has its Revision; zero means that the record is absent. A step that
// creates a journal also requires that none was deleted after the state on which
// it was decided, so that a delayed duplicate cannot reopen a deleted journal.
//
// A step on a range is either its Transfer or its Advance. A transfer
// also applies after a later flush, whose root and position it then keeps.
type Step struct {
	// The guards are compared and not written.
	Guards        []*Journal
	ReplicaGuards []*Replica
	SettingsGuard *Settings
	StoresGuard   *StoreList
	// Exactly one of the following is set.
	Range            *Range
	Journal          *Journal
	DeleteJournal    *Journal
	Replica          *Replica
	Settings         *Settings
	Stores           *StoreList
	Tokens           *TokenList
	Quarantine       *Quarantine
	DeleteQuarantine *Quarantine
	Snapshot         *Snapshot
	DeleteSnapshot   *Snapshot
}

// GetJournalID returns the journal that the step changes or whose node it quarantines, or zero.
func (s Step) GetJournalID() JournalID {
	switch {
	case s.Journal != nil:
		return s.Journal.ID
	case s.Quarantine != nil && len(s.Guards) > 0:
		return s.Guards[0].ID
	default:
		return 0
	}
}

// A Decision computes the steps that remain to reach a goal, and none once it
// is reached. The config store evaluates it again after every attempt, whether
// that succeeded, failed or has an unknown outcome. Steps are independent, except that
// those on a journal and on the ranges that it owns commit together.
type Decision func(*State) ([]Step, error)

// updateJournals applies update to each journal that exists and that it changes.
func updateJournals(ids []JournalID, update func(*Journal)) Decision {
	return func(state *State) (steps []Step, _ error) {
		for _, id := range ids {
			if current := state.Journals[id]; current != nil {
				next := *current
				update(&next)
				if next != *current {
					steps = append(steps, Step{Journal: &next})
				}
			}
		}
		return steps, nil
	}
}

// BeginSeal moves open journals to Sealing, after which their nodes commit
// nothing to the config store.
func BeginSeal(ids ...JournalID) Decision {
	return updateJournals(ids, func(journal *Journal) { journal.State = max(journal.State, Sealing) })
}

// DecideEnd sets the end of a journal, unless another sealer already has.
func DecideEnd(id JournalID, end uint64) Decision {
	return updateJournals([]JournalID{id}, func(journal *Journal) {
		if journal.State == Sealing {
			journal.State, journal.End = Sealed, end
		}
	})
}

// ProjectSeals returns the state that the steps of seals would produce. Its records keep
// their revisions, so that further steps can be decided on it and committed with those.
func (s *State) ProjectSeals(steps []Step) *State {
	if len(steps) == 0 {
		return s
	}
	projected := *s
	projected.Journals = maps.Clone(s.Journals)
	projected.Quarantines = maps.Clone(s.Quarantines)
	for _, step := range steps {
		if step.Quarantine != nil {
			projected.Quarantines[step.Quarantine.Node] = step.Quarantine
		} else {
			projected.Journals[step.Journal.ID] = step.Journal
		}
	}
	return &projected
}

// BeginDrain excludes nodes from placement.
func BeginDrain(ids ...JournalID) Decision {
	return updateJournals(ids, func(journal *Journal) { journal.Draining = true })
}

// CancelDrain lets nodes receive ranges again.
func CancelDrain(ids ...JournalID) Decision {
	return updateJournals(ids, func(journal *Journal) { journal.Draining = false })
}

// DeleteReleasedJournals removes the sealed journals that no range refers to in released, a result of ReleaseTracker.Advance.
// No range can come to refer to them, because a transfer requires an open target.
func DeleteReleasedJournals(released *State) Decision {
	return func(state *State) (steps []Step, _ error) {
		if released == nil {
			return nil, nil
		}
		sealed := slices.DeleteFunc(released.ListJournals(), func(journal *Journal) bool {
			return journal.State != Sealed || state.Journals[journal.ID] == nil
		})
		if len(sealed) == 0 {
			return nil, nil
		}
		isReferenced := map[JournalID]bool{}
		for _, r := range released.Ranges {
			isReferenced[r.Owner] = true
			for _, slice := range r.Pending {
				isReferenced[slice.Journal] = true
			}
		}
		for _, journal := range sealed {
			if !isReferenced[journal.ID] {
				steps = append(steps, Step{DeleteJournal: state.Journals[journal.ID]})
			}
		}
		return steps, nil
	}
}

// Flush is a new root, built from the root of Base, its first PrecedingSliceCount
// pending slices, and the mutations of the next epoch up to Sequence.
type Flush struct {
	Base                *Range
	Root                []byte
	PrecedingSliceCount int
	Sequence            uint64
	// Marks replaces those of the range, unless it is nil.
	Marks []byte
}

// CommitFlushes commits the roots of a flush or a replay step, which releases
// their journal records. It skips each range that has changed since its Base:
// either this flush is already committed, or the range was transferred.
func CommitFlushes(owner JournalID, flushes []Flush) Decision {
	return func(state *State) (steps []Step, _ error) {
		if !state.IsOpen(owner) {
			return nil, ErrFenced
		}
		guards := []*Journal{state.Journals[owner]}
		for _, flush := range flushes {
			current := state.Ranges[flush.Base.Index]
			if current.Owner == owner && current.GetLastRevision() == flush.Base.GetLastRevision() {
				next := current.CompleteSlices(flush.PrecedingSliceCount).Advance(flush.Root, flush.Sequence)
				if flush.Marks != nil {
					next.Marks = flush.Marks
				}
				steps = append(steps, Step{Guards: guards, Range: next})
			}
		}
		return steps, nil
	}
}

// Move assigns a range to a node.
type Move struct {
	RangeEpoch
	Target JournalID
}

// HandOff transfers ranges that their owner has stopped serving, and whose
// last mutation is at or below end. A range whose target is sealed or draining
// goes to the owner itself: an attempt with an unknown outcome can still commit,
// so the owner must never resume at the same epoch.
func HandOff(owner JournalID, end uint64, moves []Move) Decision {
	return func(state *State) (steps []Step, _ error) {
		if !state.IsOpen(owner) {
			return nil, ErrFenced
		}
		for _, move := range moves {
			if current := state.Ranges[move.Range]; current.Owner == owner && current.Epoch == move.Epoch {
				if !state.IsOpen(move.Target) || state.Journals[move.Target].Draining {
					move.Target = owner
				}
				guards := []*Journal{state.Journals[owner], state.Journals[move.Target]}
				steps = append(steps, Step{Guards: guards, Range: current.Transfer(move.Target, end)})
			}
		}
		return steps, nil
	}
}
