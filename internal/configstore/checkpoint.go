package configstore

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/wire"
)

// A checkpoint is a copy of the keys of one state: see docs/formats/checkpoint.md.
const checkpointVersion = 1

// listEntries returns the keys of state, with clusterKey first.
func listEntries(state *cluster.State) []*mvccpb.KeyValue {
	var entries []*mvccpb.KeyValue
	add := func(key, value string) {
		entries = append(entries, &mvccpb.KeyValue{Key: []byte(key), Value: []byte(value)})
	}
	add(clusterKey, marshal(&pb.ClusterConfig{FormatVersion: formatVersion, Id: state.ClusterID, RangeCount: uint32(len(state.Ranges)), Generation: state.Generation}))
	for _, journal := range state.ListJournals() {
		add(journalKey(journal.ID), encodeJournal(journal))
	}
	for id, replica := range state.Replicas {
		add(replicaKey(id), encodeReplica(replica))
	}
	for _, r := range state.Ranges {
		if r.Epoch > 0 {
			add(rangeKey(r.Index), encodeRange(r))
		}
	}
	return entries
}

// EncodeCheckpoint encodes state without the revisions of its records.
func EncodeCheckpoint(state *cluster.State) []byte {
	entries := listEntries(state)
	buffer := binary.AppendUvarint(binary.AppendUvarint([]byte{checkpointVersion}, uint64(state.Revision)), uint64(len(entries)))
	for _, entry := range entries {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, entry.Key[len(statePrefix):]), entry.Value)
	}
	return wire.AppendChecksum(buffer, 0)
}

// DecodeCheckpoint decodes the result of EncodeCheckpoint.
func DecodeCheckpoint(data []byte) (*cluster.State, error) {
	decoder := wire.NewCheckedDecoder(data, checkpointVersion)
	revision, entries := int64(decoder.ReadUvarint()), make([]*mvccpb.KeyValue, decoder.ReadCount(2))
	for index := range entries {
		entries[index] = &mvccpb.KeyValue{Key: append([]byte(statePrefix), decoder.ReadBytes()...), Value: decoder.ReadBytes()}
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode checkpoint: %w", err)
	}
	return decodeState(entries, revision)
}
