package clusterstatus

import (
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// removeReplayedSlices returns a copy of a partial state without the slices that their owners
// have replayed. A range of an owner without a report loses only the slices of deleted journals.
func removeReplayedSlices(partial *cluster.State, reports map[cluster.JournalID]*pb.NodeStatus) *cluster.State {
	state := partial.Clone()
	for index, r := range state.Ranges {
		if len(r.Pending) == 0 {
			continue
		}
		oldestEpoch := findOldestEpoch(r, reports[r.Owner])
		next := *r
		next.Pending = slices.DeleteFunc(slices.Clone(r.Pending), func(slice cluster.Slice) bool {
			return slice.Epoch < oldestEpoch || state.Journals[slice.Journal] == nil
		})
		state.Ranges[index] = &next
	}
	return state
}

// findOldestEpoch returns the first epoch of r that is not replayed, or zero if report does not show it.
func findOldestEpoch(r *cluster.Range, report *pb.NodeStatus) uint64 {
	if report == nil || report.Revision < r.Revision {
		return 0
	}
	position, isReplaying := slices.BinarySearch(report.ReplayingRanges, r.Index)
	if isReplaying {
		return report.ReplayingEpochs[position]
	}
	return r.Epoch
}
