package configstore

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// Since format version 2, a transfer or a flush creates one key for all of its ranges. The record of a range
// is its own key, if that exists, overlaid with its newest transfer and its newest root. test/modelcheck
// checks these rules, and docs/internals/formats/journal.md specifies the keys.
const (
	// Both prefixes sort after rangePrefix, so a listing has the overlays after their base.
	transferPrefix = statePrefix + "transfer/"
	// The root keys sort after all other keys of the state, so that a node can omit them from one watch.
	rootPrefix = statePrefix + "~root/"
)

func formatRootPrefix(id cluster.JournalID) string { return rootPrefix + id.String() + "/" }

// isRangeKey reports whether key holds a part of the record of any range.
func isRangeKey(key string) bool {
	return strings.HasPrefix(key, rangePrefix) || strings.HasPrefix(key, transferPrefix) || strings.HasPrefix(key, rootPrefix)
}

func encodeTransfer(r *cluster.Range) string {
	return encodeRange(&cluster.Range{Owner: r.Owner, Pending: subtractEpochs(r.Epoch, r.Pending), Unknown: r.Unknown})
}

func encodeRoot(r *cluster.Range) string {
	return encodeRange(&cluster.Range{Root: r.Root, Flushed: r.Flushed, Marks: r.Marks})
}

// subtractEpochs converts the epochs of pending to distances below epoch, or back.
func subtractEpochs(epoch uint64, pending []cluster.Slice) []cluster.Slice {
	converted := slices.Clone(pending)
	for index := range converted {
		converted[index].Epoch = epoch - converted[index].Epoch
	}
	return converted
}

func decodeRangeList(value []byte, rangeCount int) (*pb.RangeList, error) {
	list := new(pb.RangeList)
	if err := list.UnmarshalVT(value); err != nil {
		return nil, err
	}
	for _, group := range list.Groups {
		if len(group.Ranges) == 0 || len(group.Ranges) != len(group.Epochs) || int(slices.Max(group.Ranges)) >= rangeCount {
			return nil, fmt.Errorf("a group has ranges=%v and %d epochs, expected one epoch for each index in [0, %d)",
				group.Ranges, len(group.Epochs), rangeCount)
		}
	}
	return list, nil
}

// visitRangeList calls visit for each range of a transfer key or a root key whose group satisfies isNeeded. Calls can share a record.
func visitRangeList(value []byte, rangeCount int, isNeeded func(*pb.RangeGroup) bool, visit func(key cluster.RangeEpoch, record *cluster.Range)) error {
	list, err := decodeRangeList(value, rangeCount)
	if err != nil {
		return err
	}
	for _, group := range list.Groups {
		if !isNeeded(group) {
			continue
		}
		record, err := decodeRange(group.Record)
		if err != nil {
			return err
		}
		for position, index := range group.Ranges {
			visit(cluster.RangeEpoch{Range: index, Epoch: group.Epochs[position]}, record)
		}
	}
	return nil
}

// applyTransfers orders keys by their creation, because a compaction rewrites them. So does applyRoots.
func applyTransfers(state *cluster.State, entry *mvccpb.KeyValue) error {
	var last struct { // Consecutive ranges with one record and epoch share their slices.
		record  *cluster.Range
		epoch   uint64
		pending []cluster.Slice
	}
	isOlder := func(index uint32) bool { return state.Ranges[index].Revision < entry.CreateRevision }
	hasOlderRange := func(group *pb.RangeGroup) bool { return slices.ContainsFunc(group.Ranges, isOlder) }
	return visitRangeList(entry.Value, len(state.Ranges), hasOlderRange, func(key cluster.RangeEpoch, record *cluster.Range) {
		if !isOlder(key.Range) {
			return
		}
		if record != last.record || key.Epoch != last.epoch {
			last.record, last.epoch, last.pending = record, key.Epoch, slices.Clip(subtractEpochs(key.Epoch, record.Pending))
		}
		next := *state.Ranges[key.Range]
		next.Revision, next.Epoch, next.Owner = entry.CreateRevision, key.Epoch, record.Owner
		next.Pending, next.Unknown = last.pending, record.Unknown
		state.Ranges[key.Range] = reconcileSlices(next)
	})
}

func applyRoots(state *cluster.State, entry *mvccpb.KeyValue) error {
	var id cluster.JournalID
	if _, err := fmt.Sscanf(string(entry.Key), rootPrefix+"%x/", &id); err != nil {
		return err
	}
	if journal := state.Journals[id]; journal != nil && journal.FlushRevision < entry.CreateRevision {
		next := *journal
		next.FlushRevision = entry.CreateRevision
		state.Journals[id] = &next
	}
	hasOlderRoot := func(group *pb.RangeGroup) bool {
		return slices.ContainsFunc(group.Ranges, func(index uint32) bool { return state.Ranges[index].FlushRevision < entry.CreateRevision })
	}
	return visitRangeList(entry.Value, len(state.Ranges), hasOlderRoot, func(key cluster.RangeEpoch, record *cluster.Range) {
		record.FlushRevision = entry.CreateRevision
		adoptRoot(state, key.Range, record)
	})
}

// adoptRoot gives a range the root and the flushed position of source, if those are newer.
func adoptRoot(state *cluster.State, index uint32, source *cluster.Range) {
	if state.Ranges[index].FlushRevision >= source.FlushRevision {
		return
	}
	next := *state.Ranges[index]
	next.FlushRevision, next.Root, next.Flushed, next.Marks = source.FlushRevision, source.Root, source.Flushed, source.Marks
	state.Ranges[index] = reconcileSlices(next)
}

// reconcileSlices removes the slices that a flush has completed. A range that was
// never flushed gets the position at which its first epoch began.
func reconcileSlices(r cluster.Range) *cluster.Range {
	for len(r.Pending) > 0 && r.Pending[0].Epoch < r.Flushed.Epoch {
		r.Pending = r.Pending[1:]
	}
	if oldest := r.GetOldestEpoch(); r.Flushed.Epoch < oldest {
		r.Flushed = cluster.Position{Epoch: oldest}
	}
	return &r
}
