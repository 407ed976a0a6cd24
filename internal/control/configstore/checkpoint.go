package configstore

import (
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/wire"
)

// A checkpoint is a copy of the keys of one state: see docs/internals/formats/checkpoint.md.
const checkpointVersion = 1

const typicalEntryBytes = 128

// listEntries yields the keys and values of state, with clusterKey first. It
// reuses both slices, because a replica encodes every range before each free.
func listEntries(state *cluster.State) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		ok := yield([]byte(clusterKey), []byte(encodeClusterConfig(state)))
		for _, key := range slices.Sorted(maps.Keys(state.UnknownKeys)) {
			ok = ok && yield([]byte(key), []byte(state.UnknownKeys[key]))
		}
		ok = ok && yield([]byte(settingsKey), []byte(encodeSettings(&state.Settings)))
		if countStoreRecords(state) > 0 {
			ok = ok && yield([]byte(storesKey), []byte(encodeStores(&state.Stores)))
		}
		if !state.Tokens.IsEmpty() {
			ok = ok && yield([]byte(tokensKey), []byte(encodeTokens(&state.Tokens)))
		}
		for _, journal := range state.ListJournals() {
			ok = ok && yield([]byte(journalKey(journal.ID)), []byte(encodeJournal(journal)))
		}
		for _, replica := range state.ListReplicas() {
			ok = ok && yield([]byte(replicaKey(replica.ID)), []byte(encodeReplica(replica)))
		}
		for _, quarantine := range state.ListQuarantines() {
			ok = ok && yield([]byte(quarantinePrefix+quarantine.Node), []byte(encodeQuarantine(quarantine)))
		}
		for _, snapshot := range state.ListSnapshots() {
			ok = ok && yield([]byte(snapshotPrefix+snapshot.Name), []byte(encodeSnapshot(snapshot)))
		}
		for _, entry := range listProgressEntries(state) {
			ok = ok && yield([]byte(entry[0]), []byte(entry[1]))
		}
		var key, value []byte
		for _, id := range slices.Sorted(maps.Keys(state.Writers)) {
			value = strconv.AppendInt(value[:0], state.Writers[id], 10)
			ok = ok && yield([]byte(formatWriterKey(id)), value)
		}
		for _, r := range state.Ranges {
			if ok && r.Epoch > 0 {
				key, value = appendRangeKey(key[:0], r.Index), appendRange(value[:0], r)
				ok = yield(key, value)
			}
		}
	}
}

// EncodeCheckpoint encodes state without the revisions of its records.
func EncodeCheckpoint(state *cluster.State) []byte {
	entryCount := 2 + len(state.Journals) + len(state.Replicas) + len(state.Quarantines) + len(state.Snapshots) +
		len(state.Writers) + len(state.UnknownKeys) + len(listProgressEntries(state)) + countStoreRecords(state)
	if !state.Tokens.IsEmpty() {
		entryCount++
	}
	for _, r := range state.Ranges {
		entryCount += int(min(r.Epoch, 1))
	}
	buffer := append(make([]byte, 0, entryCount*typicalEntryBytes), checkpointVersion)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(state.Revision)), uint64(entryCount))
	for key, value := range listEntries(state) {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, key[len(statePrefix):]), value)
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

// DecodeCheckpointPrefix decodes the records that precede the ranges, from the first bytes of a checkpoint. No checksum covers them.
// It returns nil if data is invalid, or ends before the first range.
func DecodeCheckpointPrefix(data []byte) *cluster.State {
	decoder := wire.NewDecoder(data, checkpointVersion)
	revision, _ := int64(decoder.ReadUvarint()), decoder.ReadUvarint()
	var entries []*mvccpb.KeyValue
	for decoder.HasMore() {
		key := append([]byte(statePrefix), decoder.ReadBytes()...)
		if !isRangeKey(string(key)) {
			entries = append(entries, &mvccpb.KeyValue{Key: key, Value: decoder.ReadBytes()})
			continue
		}
		config, err := decodeClusterConfig(entries)
		if err != nil {
			return nil
		}
		config.RangeCount = 0
		state, _ := decodeRecords(config, entries, revision) // It is nil after an error.
		return state
	}
	return nil
}
