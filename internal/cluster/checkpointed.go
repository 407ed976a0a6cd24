package cluster

import "slices"

// CheckpointProgress relates a state to the chain of checkpoints in the object store. It is zero before format version 5, and in a partial state.
type CheckpointProgress struct {
	// Revision is the checkpointed revision: the chain includes every change of this history up to it.
	Revision int64
	// RecordRevision and AttemptRevision are those of the transactions that stored Revision, and that began the latest checkpoint or recorded its failure.
	RecordRevision, AttemptRevision int64
	HasAttemptFailed                bool
	// LastFlushRevision is set only in a checkpoint, whose records have no revisions.
	LastFlushRevision int64
}

// GetLastFlushRevision returns the revision of the newest flush of any range.
func (s *State) GetLastFlushRevision() int64 {
	revision := s.Checkpointed.LastFlushRevision
	for _, r := range s.Ranges {
		revision = max(revision, r.FlushRevision)
	}
	return revision
}

// GetLastChangeRevision returns the revision of the newest transaction, other than the one that stored the checkpointed revision.
func (s *State) GetLastChangeRevision() (revision int64) {
	for _, writerRevision := range s.Writers {
		if writerRevision != s.Checkpointed.RecordRevision {
			revision = max(revision, writerRevision)
		}
	}
	return revision
}

// maxWaitingStates bounds the memory of a ReleaseTracker while no checkpoint succeeds.
const maxWaitingStates = 8

// ReleaseTracker selects the state that permits the deletion of journal records: the newest one whose flushes are all in the
// chain of checkpoints. Before format version 5, that is the newest state. It stays the same during StoreList.RetainsFlushes. The zero value is ready for use.
type ReleaseTracker struct {
	latest, released *State
	// checkpointed replaces released once the retention ends, which then needs no further checkpoint.
	checkpointed *State
	// endedRetentionID is the argument of EndRetention.
	endedRetentionID string
	// waiting has later states than checkpointed, in ascending order of their flushes.
	waiting []waitingState
}

type waitingState struct {
	state         *State
	flushRevision int64
}

// Advance takes the complete states of one history in ascending order. It returns nil until a state permits a deletion.
func (t *ReleaseTracker) Advance(state *State) (released *State) {
	if state == t.latest {
		return t.released
	}
	t.latest = state
	if !state.Permits(FormatVersion5) {
		t.released, t.checkpointed = state, state
		return state
	}
	next := waitingState{state, state.GetLastFlushRevision()}
	if last := len(t.waiting) - 1; last >= 0 && (t.waiting[last].flushRevision == next.flushRevision || len(t.waiting) == maxWaitingStates) {
		t.waiting = t.waiting[:last] // The oldest stay, so that continuous flushes cannot prevent a release.
	}
	t.waiting = append(t.waiting, next)
	for len(t.waiting) > 0 && t.waiting[0].flushRevision <= state.Checkpointed.Revision {
		t.checkpointed = t.waiting[0].state
		t.waiting = slices.Delete(t.waiting, 0, 1)
	}
	if !state.Stores.RetainsFlushes || state.GetRetentionID() == t.endedRetentionID {
		t.released = t.checkpointed
	}
	return t.released
}

// EndRetention ignores StoreList.RetainsFlushes in the states for which State.GetRetentionID returns id. It requires an earlier Advance.
func (t *ReleaseTracker) EndRetention(id string) {
	if t.endedRetentionID = id; t.latest.GetRetentionID() == id {
		t.released = t.checkpointed
	}
}
