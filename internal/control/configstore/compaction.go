package configstore

import (
	"context"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/pb"
)

// CompactRangeKeys removes the entries that later transfers and flushes have superseded, and the oldest writers.
// That changes no record of the state. It requires a complete mirror, and a stale one only delays a removal.
func (s *Store) CompactRangeKeys(ctx context.Context) error {
	state := s.Snapshot()
	listing, err := listState(ctx, s.pool)
	if err != nil {
		return err
	}
	if !s.history.matchesIdentity(listing) {
		return ErrReplaced
	}
	var batches []*batch
	horizon := state.Writers.ComputeHorizon()
	for _, entry := range listing.Entries {
		operation, err := planCompaction(state, horizon, entry)
		if err != nil {
			return fmt.Errorf("compact key %s: %w", entry.Key, err)
		}
		if operation != nil {
			batches = appendOperation(batches, *operation, entry.ModRevision)
		}
	}
	// Each request is small, because a takeover would wait for it.
	for _, b := range batches {
		if _, err := s.sendRequest(ctx, state, []etcd.Transaction{b.makeTransaction(state)}); err != nil {
			return err
		}
	}
	return nil
}

// planCompaction deletes a key without a current entry, and rewrites one of whose
// entries at most a quarter are current. It returns nil for any other key.
func planCompaction(state *cluster.State, horizon int64, entry *mvccpb.KeyValue) (*etcd.Operation, error) {
	key := string(entry.Key)
	if strings.HasPrefix(key, writerPrefix) && entry.ModRevision < horizon {
		return &etcd.Operation{Kind: etcd.Delete, Key: key}, nil
	}
	if !isRangeKey(key) {
		return nil, nil
	}
	if suffix, isSingleRange := strings.CutPrefix(key, rangePrefix); isSingleRange {
		index, err := parseRangeIndex(suffix, len(state.Ranges))
		if err != nil || min(state.Ranges[index].Revision, state.Ranges[index].FlushRevision) <= entry.ModRevision {
			return nil, err
		}
		return &etcd.Operation{Kind: etcd.Delete, Key: key}, nil
	}
	list, err := decodeRangeList(entry.Value, len(state.Ranges))
	if err != nil {
		return nil, err
	}
	hasRoots := strings.HasPrefix(key, rootPrefix)
	keptCount, removedCount := removeRanges(list, func(index uint32) bool {
		if hasRoots {
			return state.Ranges[index].FlushRevision > entry.CreateRevision
		}
		return state.Ranges[index].Revision > entry.CreateRevision
	})
	switch {
	case keptCount == 0:
		return &etcd.Operation{Kind: etcd.Delete, Key: key}, nil
	case removedCount >= 3*keptCount:
		return new(makePut(key, marshalMessage(list))), nil
	default:
		return nil, nil
	}
}

func removeRanges(list *pb.RangeList, shouldRemove func(index uint32) bool) (keptCount, removedCount int) {
	groups := list.Groups
	list.Groups = nil
	for _, group := range groups {
		indexes, epochs := group.Ranges, group.Epochs
		group.Ranges, group.Epochs = indexes[:0], epochs[:0]
		for position, index := range indexes {
			if !shouldRemove(index) {
				group.Ranges = append(group.Ranges, index)
				group.Epochs = append(group.Epochs, epochs[position])
			}
		}
		if len(group.Ranges) > 0 {
			list.Groups = append(list.Groups, group)
		}
		keptCount += len(group.Ranges)
		removedCount += len(indexes) - len(group.Ranges)
	}
	return keptCount, removedCount
}
