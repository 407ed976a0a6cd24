package configstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/ownids"
)

const (
	// statePrefix contains the keys that make up a cluster.State.
	statePrefix      = "/phasordb/state/"
	clusterKey       = statePrefix + "cluster"
	settingsKey      = statePrefix + "settings"
	rangePrefix      = statePrefix + "range/"
	journalPrefix    = statePrefix + "journal/"
	replicaPrefix    = statePrefix + "replica/"
	quarantinePrefix = statePrefix + "quarantine/"
	snapshotPrefix   = statePrefix + "snapshot/"
	// Every transaction that deletes a journal also writes journalDeletionKey.
	journalDeletionKey = "/phasordb/last-journal-deletion"
	leaderPrefix       = "/phasordb/leader/"
)

func appendRangeKey(buffer []byte, index uint32) []byte {
	return strconv.AppendUint(append(buffer, rangePrefix...), uint64(index), 10)
}

func journalKey(id cluster.JournalID) string { return journalPrefix + id.String() }
func replicaKey(id cluster.ReplicaID) string { return replicaPrefix + id.String() }

func marshalMessage(message interface{ MarshalVT() ([]byte, error) }) string {
	encoded, _ := message.MarshalVT() // The generated code has no failure path for these messages.
	return string(encoded)
}

func makePut(key, value string) etcd.Operation {
	return etcd.Operation{Kind: etcd.Put, Key: key, Value: value}
}

// hasValue takes the read of one key.
func hasValue(response *etcd.GetResponse, expected string) bool {
	return len(response.Entries) > 0 && string(response.Entries[0].Value) == expected
}

func encodeClusterConfig(state *cluster.State) string {
	return marshalMessage(&pb.ClusterConfig{FormatVersion: uint32(state.FormatVersion), Id: state.ClusterID,
		RangeCount: uint32(len(state.Ranges)), Generation: state.Generation, GenerationId: state.GenerationID, Promotions: state.Promotions,
		IsFinalizationHeld: state.Upgrade.IsHeld, MigratedEpochSum: state.Upgrade.MigratedEpochSum}) + state.Unknown
}

func encodeRange(r *cluster.Range) string { return string(appendRange(nil, r)) }

func appendRange(buffer []byte, r *cluster.Range) []byte {
	record := pb.RangeRecord{Epoch: r.Epoch, Owner: uint64(r.Owner), Root: r.Root, Marks: r.Marks,
		FlushedEpoch: r.Flushed.Epoch, FlushedSequence: r.Flushed.Sequence}
	for _, slice := range r.Pending {
		message := &pb.Slice{Journal: uint64(slice.Journal), Epoch: slice.Epoch, End: slice.End}
		message.SetUnknownFields(slice.Unknown)
		record.Pending = append(record.Pending, message)
	}
	start := len(buffer)
	buffer = append(buffer, make([]byte, record.SizeVT())...)
	_, _ = record.MarshalToSizedBufferVT(buffer[start:]) // The buffer has the right size.
	return append(buffer, r.Unknown...)
}

func encodeJournal(j *cluster.Journal) string {
	return marshalMessage(&pb.JournalRecord{Node: j.Node, Address: j.Address, Group: j.Group, NonVoters: uint32(j.NonVoters),
		State: pb.JournalState(j.State), End: j.End, Draining: j.Draining, Location: string(j.Location)}) + j.Unknown
}

func encodeReplica(r *cluster.Replica) string {
	return marshalMessage(&pb.ReplicaRecord{Group: r.ID.Group, Member: uint32(r.ID.Member), GroupSize: uint32(r.GroupSize),
		Address: r.Address, DiskId: r.DiskID, Rebuilding: r.Rebuilding, IsExcluded: r.IsExcluded, DrainChangeCount: r.DrainChangeCount, Draining: r.Draining,
		Location: string(r.Location), StartToken: r.StartToken, SavedStartToken: r.SavedStartToken, HasNewAddress: r.HasNewAddress}) + r.Unknown
}

func encodeSettings(s *cluster.Settings) string {
	return marshalMessage(&pb.SettingsRecord{Retention: int64(s.Retention), UndoPeriod: int64(s.StoredUndoPeriod), FormerNames: []byte(s.FormerNames),
		RetentionRules: []byte(s.RetentionRules), OwnIds: []byte(s.OwnIDs), ReservedNames: []byte(s.ReservedNames)}) + s.Unknown
}

// decodeState decodes a listing of statePrefix.
func decodeState(entries []*mvccpb.KeyValue, revision int64) (*cluster.State, error) {
	config, err := decodeClusterConfig(entries)
	if err != nil {
		return nil, err
	}
	if config.RestoreId != 0 {
		return nil, errors.New("a restore has begun; if it has failed, run 'phasordb restore' again")
	}
	return decodeRecords(config, entries, revision)
}

// findClusterEntry returns nil if entries lacks clusterKey.
func findClusterEntry(entries []*mvccpb.KeyValue) *mvccpb.KeyValue {
	index := slices.IndexFunc(entries, func(entry *mvccpb.KeyValue) bool { return string(entry.Key) == clusterKey })
	if index < 0 {
		return nil
	}
	return entries[index]
}

func decodeClusterConfig(entries []*mvccpb.KeyValue) (*pb.ClusterConfig, error) {
	entry := findClusterEntry(entries)
	if entry == nil {
		return nil, fmt.Errorf("key %s is absent: no coordinator has created the cluster yet", clusterKey)
	}
	config := new(pb.ClusterConfig)
	if err := config.UnmarshalVT(entry.Value); err != nil {
		return nil, fmt.Errorf("decode key %s: %w", clusterKey, err)
	}
	if !cluster.FormatVersion(config.FormatVersion).IsSupported() {
		return nil, fmt.Errorf("the cluster has format version %d, and this program supports %d to %d: %w",
			config.FormatVersion, cluster.FormatVersion1, cluster.NewestFormatVersion, ErrUnsupportedVersion)
	}
	return config, nil
}

func decodeRecords(config *pb.ClusterConfig, entries []*mvccpb.KeyValue, revision int64) (*cluster.State, error) {
	state := cluster.NewState(config.Id, int(config.RangeCount))
	state.Revision, state.Generation, state.GenerationID = revision, config.Generation, config.GenerationId
	if err := applyEntries(state, entries); err != nil {
		return nil, err
	}
	return state, nil
}

func isUnknownKey(key string) bool {
	return key != clusterKey && key != settingsKey && key != storesKey && key != tokensKey &&
		!strings.HasPrefix(key, writerPrefix) && !strings.HasPrefix(key, savedPrefix) &&
		!strings.HasPrefix(key, quarantinePrefix) && !strings.HasPrefix(key, snapshotPrefix) &&
		!isRangeKey(key) && !strings.HasPrefix(key, journalPrefix) && !strings.HasPrefix(key, replicaPrefix)
}

func applyEntries(state *cluster.State, entries []*mvccpb.KeyValue) error {
	for _, entry := range entries {
		if err := applyEntry(state, entry, false); err != nil {
			return err
		}
	}
	return nil
}

// applyEntry stores one key in state.
func applyEntry(state *cluster.State, entry *mvccpb.KeyValue, isDeleted bool) (err error) {
	key := string(entry.Key)
	switch {
	case isUnknownKey(key):
		applyUnknownKey(state, entry, isDeleted)
	case strings.HasPrefix(key, journalPrefix):
		err = applyJournal(state, key[len(journalPrefix):], entry, isDeleted)
	case strings.HasPrefix(key, quarantinePrefix):
		err = applyQuarantine(state, key[len(quarantinePrefix):], entry, isDeleted)
	case strings.HasPrefix(key, snapshotPrefix):
		err = applySnapshot(state, key[len(snapshotPrefix):], entry, isDeleted)
	case strings.HasPrefix(key, writerPrefix):
		err = applyWriter(state, key[len(writerPrefix):], entry, isDeleted)
	case isDeleted && isRangeKey(key):
		// Later keys have superseded it.
	case isDeleted:
		err = errors.New("the key was deleted")
	case strings.HasPrefix(key, savedPrefix):
		err = applyProgress(&state.Checkpointed, entry)
	case strings.HasPrefix(key, rangePrefix):
		err = applyRange(state, key[len(rangePrefix):], entry)
	case strings.HasPrefix(key, transferPrefix):
		err = applyTransfers(state, entry)
	case strings.HasPrefix(key, rootPrefix):
		err = applyRoots(state, entry)
	case strings.HasPrefix(key, replicaPrefix):
		err = applyReplica(state, entry)
	case key == settingsKey:
		err = applySettings(state, entry)
	case key == storesKey:
		err = applyStores(state, entry)
	case key == tokensKey:
		err = applyTokens(state, entry)
	case key == clusterKey:
		err = applyClusterConfig(state, entry)
	}
	if err != nil {
		return fmt.Errorf("apply key %s at revision %d: %w", key, entry.ModRevision, err)
	}
	return nil
}

func applyUnknownKey(state *cluster.State, entry *mvccpb.KeyValue, isDeleted bool) {
	if isDeleted {
		delete(state.UnknownKeys, string(entry.Key))
		return
	}
	if state.UnknownKeys == nil {
		state.UnknownKeys = map[string]string{}
	}
	state.UnknownKeys[string(entry.Key)] = string(entry.Value)
}

// applyClusterConfig stores the fields that are not part of the identity.
func applyClusterConfig(state *cluster.State, entry *mvccpb.KeyValue) error {
	var config pb.ClusterConfig
	if err := config.UnmarshalVT(entry.Value); err != nil {
		return err
	}
	state.FormatVersion, state.Promotions = cluster.FormatVersion(config.FormatVersion), config.Promotions
	state.Upgrade = cluster.Upgrade{IsHeld: config.IsFinalizationHeld, MigratedEpochSum: config.MigratedEpochSum}
	state.Unknown = config.GetUnknownFields()
	state.HasRecordRevisions = entry.ModRevision != 0
	return nil
}

func applySettings(state *cluster.State, entry *mvccpb.KeyValue) error {
	var record pb.SettingsRecord
	if err := record.UnmarshalVT(entry.Value); err != nil {
		return err
	}
	state.Settings = cluster.Settings{Revision: entry.ModRevision, Retention: time.Duration(record.Retention), RetentionRules: string(record.RetentionRules),
		StoredUndoPeriod: time.Duration(record.UndoPeriod), FormerNames: formernames.Record(record.FormerNames), OwnIDs: ownids.Set(record.OwnIds),
		ReservedNames: formernames.Record(record.ReservedNames),
		Unknown:       record.GetUnknownFields()}
	return nil
}

func parseRangeIndex(text string, rangeCount int) (uint32, error) {
	index, err := strconv.Atoi(text)
	if err != nil || index < 0 || index >= rangeCount {
		return 0, fmt.Errorf("range index is not in [0, %d)", rangeCount)
	}
	return uint32(index), nil
}

func applyRange(state *cluster.State, suffix string, entry *mvccpb.KeyValue) error {
	index, err := parseRangeIndex(suffix, len(state.Ranges))
	if err != nil {
		return err
	}
	r, err := decodeRange(entry.Value)
	if err != nil {
		return err
	}
	r.Index, r.Revision, r.FlushRevision = index, entry.ModRevision, entry.ModRevision
	state.Ranges[index] = r
	return nil
}

// decodeRange returns a record without its index and its revisions.
func decodeRange(value []byte) (*cluster.Range, error) {
	var record pb.RangeRecord
	if err := record.UnmarshalVT(value); err != nil {
		return nil, err
	}
	r := &cluster.Range{Epoch: record.Epoch, Owner: cluster.JournalID(record.Owner),
		Marks: record.Marks,
		Root:  record.Root, Flushed: cluster.Position{Epoch: record.FlushedEpoch, Sequence: record.FlushedSequence},
		Unknown: record.GetUnknownFields()}
	r.Pending = slices.Grow(r.Pending, len(record.Pending))
	for _, slice := range record.Pending {
		r.Pending = append(r.Pending, cluster.Slice{Journal: cluster.JournalID(slice.Journal), Epoch: slice.Epoch, End: slice.End,
			Unknown: slice.GetUnknownFields()})
	}
	return r, nil
}

func applyJournal(state *cluster.State, suffix string, entry *mvccpb.KeyValue, isDeleted bool) error {
	number, err := strconv.ParseUint(suffix, 16, 64)
	if err != nil {
		return err
	}
	id := cluster.JournalID(number)
	if isDeleted {
		delete(state.Journals, id)
		return nil
	}
	var record pb.JournalRecord
	if err := record.UnmarshalVT(entry.Value); err != nil {
		return err
	}
	previous := cmp.Or(state.Journals[id], &cluster.Journal{})
	state.Journals[id] = &cluster.Journal{ID: id, Revision: entry.ModRevision, CreateRevision: entry.CreateRevision,
		FlushRevision: previous.FlushRevision, Node: record.Node, Address: record.Address, Group: record.Group,
		State: cluster.JournalState(record.State), End: record.End, Location: cluster.Location(record.Location),
		NonVoters: cluster.MemberSet(record.NonVoters), Draining: record.Draining, Unknown: record.GetUnknownFields()}
	return nil
}

func applyReplica(state *cluster.State, entry *mvccpb.KeyValue) error {
	var record pb.ReplicaRecord
	if err := record.UnmarshalVT(entry.Value); err != nil {
		return err
	}
	id := cluster.ReplicaID{Group: record.Group, Member: int(record.Member)}
	state.Replicas[id] = &cluster.Replica{ID: id, Revision: entry.ModRevision, GroupSize: int(record.GroupSize),
		Address: record.Address, DiskID: record.DiskId, Rebuilding: record.Rebuilding, Draining: record.Draining,
		Location: cluster.Location(record.Location), StartToken: record.StartToken, SavedStartToken: record.SavedStartToken,
		HasNewAddress: record.HasNewAddress, IsExcluded: record.IsExcluded, DrainChangeCount: record.DrainChangeCount,
		Unknown: record.GetUnknownFields()}
	return nil
}

func encodeQuarantine(q *cluster.Quarantine) string {
	return marshalMessage(&pb.QuarantineRecord{Host: string(q.Host), Reason: q.Reason, IsSuspicion: q.IsSuspicion,
		Level: uint32(q.Level), Start: q.Start.UnixNano(), End: q.End.UnixNano()}) + q.Unknown
}

func applyQuarantine(state *cluster.State, node string, entry *mvccpb.KeyValue, isDeleted bool) error {
	if isDeleted {
		delete(state.Quarantines, node)
		return nil
	}
	var record pb.QuarantineRecord
	if err := record.UnmarshalVT(entry.Value); err != nil {
		return err
	}
	state.Quarantines[node] = &cluster.Quarantine{Node: node, Revision: entry.ModRevision, Host: cluster.Location(record.Host),
		Reason: record.Reason, IsSuspicion: record.IsSuspicion, Level: int(record.Level),
		Start: time.Unix(0, record.Start), End: time.Unix(0, record.End), Unknown: record.GetUnknownFields()}
	return nil
}
