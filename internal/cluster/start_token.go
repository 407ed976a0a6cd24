package cluster

import (
	"cmp"
	"errors"
	"fmt"
)

// startNonceBits is the size of the random part of a start token. The rest counts the starts.
const startNonceBits = 32

// ErrCloned means that two processes have the same disk ID and the same address.
var ErrCloned = errors.New("another process runs with a copy of this disk")

// AnnounceProcess is AnnounceStart that also gives the starting process a start token. nonce must be random.
//
// Invariant: each start of a member has a higher token than the earlier ones of its generation, and a process serves only
// while it knows of no higher one. Two clones of a disk therefore take turns only through a start, after which each abstains.
func AnnounceProcess(id ReplicaID, diskID uint64, loaded *State, nonce uint32) Decision {
	loadedToken := cmp.Or(loaded.Replicas[id], &Replica{}).StartToken
	return func(state *State) ([]Step, error) {
		steps, err := AnnounceStart(id, diskID, loaded)(state)
		if err != nil {
			return steps, err
		}
		next := *state.Replicas[id]
		if next.StartToken != loadedToken && uint32(next.StartToken) == nonce {
			return nil, nil
		}
		next.StartToken = (next.StartToken>>startNonceBits+1)<<startNonceBits | uint64(nonce)
		return []Step{{Replica: &next}}, nil
	}
}

// RecordSavedStart records that the checkpoint on the disk of the member id has startToken, unless another process has started since.
// StartToken alone cannot show that a disk is outdated: a crash or a full disk can keep it out of the checkpoint.
func RecordSavedStart(id ReplicaID, startToken uint64) Decision {
	return func(state *State) ([]Step, error) {
		next := *state.Replicas[id]
		if next.StartToken != startToken || next.SavedStartToken == startToken {
			return nil, nil
		}
		next.SavedStartToken = startToken
		return []Step{{Replica: &next}}, nil
	}
}

// HasSavedStartAfter reports whether a disk with checkpoint is a copy from before a start of r. Both may be nil.
func (r *Replica) HasSavedStartAfter(checkpoint *State) bool {
	return r != nil && checkpoint != nil && checkpoint.Replicas[r.ID] != nil && checkpoint.Replicas[r.ID].StartToken < r.SavedStartToken
}

// OutdateCopies returns r after a change to its disk that no start has preceded. An earlier copy of the disk lacks that change.
func (r Replica) OutdateCopies() *Replica {
	r.StartToken += 1 << startNonceBits
	return &r
}

// CheckStartToken returns ErrCloned if knownToken belongs to a later start of the member id than ownToken.
func CheckStartToken(id ReplicaID, ownToken, knownToken uint64) error {
	if knownToken > ownToken {
		return fmt.Errorf("%w: replica %v has the start token %016x, expected %016x", ErrCloned, id, knownToken, ownToken)
	}
	return nil
}
