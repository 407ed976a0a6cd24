package configstore

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
)

// No range or journal shows the lost change, and the same process continues after the rollback.
func TestCheckpointRevealsAHistoryThatLacksItsLastTransaction(t *testing.T) {
	s := startTestStore(t, 1)
	s.update(cluster.SetRetention(time.Hour))
	saved, err := DecodeCheckpoint(EncodeCheckpoint(s.Snapshot()))
	require.NoError(t, err)
	s.update(cluster.SetRetention(2 * time.Hour))
	require.NoError(t, lineage.CheckDescent(s.Snapshot(), saved))
	require.Len(t, s.Snapshot().Writers, len(saved.Writers), "the writers were not reused")

	s.commitOperations(etcd.Operation{Kind: etcd.DeletePrefix, Key: writerPrefix})
	s.update(cluster.SetRetention(3 * time.Hour))
	require.ErrorContains(t, lineage.CheckDescent(s.Snapshot(), saved), "lacks the change")
	for id := range saved.Writers {
		require.NotContains(t, s.Snapshot().Writers, id, "a writer continued without its previous transaction")
	}
}

func TestCompactionKeepsTheNewestWriters(t *testing.T) {
	s := startTestStore(t, 1)
	var puts []etcd.Operation
	for id := range cluster.WriterID(cluster.MaxWriterCount + 128) {
		puts = append(puts, makePut(formatWriterKey(id), ""))
	}
	for batch := range slices.Chunk(puts, 64) {
		s.commitOperations(batch...)
	}
	s.update(cluster.SetRetention(time.Hour))
	before := s.Snapshot()
	require.NoError(t, s.CompactRangeKeys(t.Context()))
	after, err := s.ReadState(t.Context())
	require.NoError(t, err)
	require.NotContains(t, after.Writers, cluster.WriterID(127))
	require.Contains(t, after.Writers, cluster.WriterID(128))
	require.NoError(t, lineage.CheckDescent(after, before))
}
