package configstore

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

// loadNode returns a limited mirror for the writer of journal id.
func (s testStore) loadNode(id cluster.JournalID) testStore {
	node := s.redial()
	node.LimitMirror()
	node.SetOwner(id)
	require.NoError(s.t, node.Load(s.t.Context()))
	return node
}

// measureKeys returns the count and the value bytes of the keys with prefix.
func (s testStore) measureKeys(prefix string) (keyCount, valueBytes int) {
	for key, value := range s.readValues() {
		if strings.HasPrefix(key, prefix) {
			keyCount++
			valueBytes += len(value)
		}
	}
	return keyCount, valueBytes
}

func (s testStore) listOwnedRanges(owner cluster.JournalID) (owned []*cluster.Range) {
	for _, r := range s.Snapshot().Ranges {
		if r.Owner == owner {
			owned = append(owned, r)
		}
	}
	return owned
}

func (s testStore) flushRanges(owner cluster.JournalID, ranges []*cluster.Range, sequence uint64) {
	var flushes []cluster.Flush
	for _, r := range ranges {
		flushes = append(flushes, cluster.Flush{Base: r, Root: []byte{byte(r.Index), byte(sequence)}, Sequence: sequence})
	}
	s.update(cluster.CommitFlushes(owner, flushes))
}

func (s testStore) handOffRanges(owner, target cluster.JournalID, ranges []*cluster.Range, end uint64) {
	var moves []cluster.Move
	for _, r := range ranges {
		moves = append(moves, cluster.Move{RangeEpoch: cluster.RangeEpoch{Range: r.Index, Epoch: r.Epoch}, Target: target})
	}
	s.update(cluster.HandOff(owner, end, moves))
}

func TestFlushAndTransferEachCreateOneKeyAndOnlyTheNextOwnerReadsTheRoots(t *testing.T) {
	const rangeCount = 256
	s := startTestStore(t, rangeCount)
	first, second := s.loadNode(1), s.loadNode(2)
	first.flushRanges(1, first.listOwnedRanges(1), 5)
	rootKeyCount, _ := s.measureKeys(rootPrefix)
	require.Equal(t, 1, rootKeyCount)
	first.update(cluster.BeginDrain(1))
	require.Empty(t, second.catchUpWith(first).Ranges[7].Root)

	first.handOffRanges(1, 2, first.listOwnedRanges(1), 9)
	require.Equal(t, []byte{7, 5}, second.catchUpWith(first).Ranges[7].Root)
	s.catchUpWith(first)
	require.NoError(t, s.CompactRangeKeys(t.Context()))
	transferKeyCount, transferBytes := s.measureKeys(transferPrefix)
	require.Equal(t, 1, transferKeyCount)
	require.Less(t, transferBytes, 4*rangeCount)
}

func TestCompactionRewritesKeysWhoseLargeRecordsRemain(t *testing.T) {
	s := startTestStore(t, 256)
	for ranges := range slices.Chunk(s.listOwnedRanges(1), 128) {
		var flushes []cluster.Flush
		for position, r := range ranges {
			flushes = append(flushes, cluster.Flush{Base: r, Root: []byte{byte(r.Index)}, Sequence: 1})
			if position < 32 {
				flushes[position].Marks = make([]byte, 28<<10)
			}
		}
		s.update(cluster.CommitFlushes(1, flushes))
	}
	s.flushRanges(1, slices.DeleteFunc(s.listOwnedRanges(1), func(r *cluster.Range) bool { return len(r.Marks) > 0 }), 2)
	_, previousBytes := s.measureKeys(rootPrefix)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, s.CompactRangeKeys(ctx))
	_, compactedBytes := s.measureKeys(rootPrefix)
	require.Less(t, compactedBytes, previousBytes)
}

func TestNodeLearnsOfAFlushWhoseResponseWasLost(t *testing.T) {
	s := startTestStore(t, 2)
	node := s.loadNode(1)
	s.flushRanges(1, s.listOwnedRanges(1), 5)
	node.flushRanges(1, node.listOwnedRanges(1), 3)
	require.Equal(t, s.Snapshot().Ranges, node.Snapshot().Ranges)
	require.Equal(t, []byte{1, 5}, s.reload().Snapshot().Ranges[1].Root)
}

func TestStepOfAnEarlierVersionIsRefusedAfterAFinalization(t *testing.T) {
	s := startMigratedStore(t, 1)
	state := s.Snapshot()
	steps, err := s.makeFlush(3)(state)
	require.NoError(t, err)
	require.NoError(t, s.RaiseFormatVersion(t.Context(), cluster.NewestFormatVersion))
	s.requireRefused(state, steps)
}

func TestCompetingFirstAssignmentIsRefused(t *testing.T) {
	member, _ := startEtcd(t, t.TempDir(), "127.0.0.1:0")
	s := testStore{openStore(t, member.Clients[0].Addr().String()), t}
	require.NoError(t, s.CreateCluster(t.Context(), 2))
	require.NoError(t, s.Load(t.Context()))
	state := s.Snapshot()
	require.NoError(t, s.Commit(t.Context(), state, []cluster.Step{{Range: state.Ranges[1].Transfer(1, 0)}}))
	s.requireRefused(state, []cluster.Step{{Range: state.Ranges[0].Transfer(2, 0)}, {Range: state.Ranges[1].Transfer(2, 0)}})
}

func encodeRanges(ranges []*cluster.Range) (values []string) {
	for _, r := range ranges {
		values = append(values, encodeRange(r))
	}
	return values
}

func TestKeysOfVersion1AreReplacedAndAllMirrorsAgreeWithListings(t *testing.T) {
	s := startMigratedStore(t, 16)
	nodes := map[cluster.JournalID]testStore{1: s.loadNode(1), 2: s.loadNode(2)}
	random := rand.New(rand.NewPCG(1, 1))
	lastWriter := s
	for step := range uint64(60) {
		id := cluster.JournalID(1 + random.IntN(2))
		node := nodes[id]
		node.catchUpWith(lastWriter)
		owned := node.listOwnedRanges(id)
		random.Shuffle(len(owned), func(i, j int) { owned[i], owned[j] = owned[j], owned[i] })
		if chosen := owned[:random.IntN(len(owned)+1)]; random.IntN(2) == 0 {
			node.flushRanges(id, chosen, step)
		} else {
			node.handOffRanges(id, cluster.JournalID(1+random.IntN(2)), chosen, step+3)
		}
		lastWriter = node
		expected := encodeRanges(s.catchUpWith(s.reload()).Ranges)
		require.NoError(t, s.CompactRangeKeys(t.Context()))
		require.Equal(t, expected, encodeRanges(s.reload().Snapshot().Ranges))
		for _, limited := range []testStore{node, s.loadNode(id)} {
			require.Equal(t, encodeRanges(s.listOwnedRanges(id)), encodeRanges(limited.listOwnedRanges(id)))
		}
	}

	s.handOffRanges(1, 2, s.listOwnedRanges(1), 0)
	s.handOffRanges(2, 1, s.listOwnedRanges(2), 0)
	s.flushRanges(1, s.listOwnedRanges(1), 99)
	require.NoError(t, s.CompactRangeKeys(t.Context()))
	for prefix, expected := range map[string]int{rangePrefix: 0, transferPrefix: 1, rootPrefix: 1} {
		actual, _ := s.measureKeys(prefix)
		require.Equal(t, expected, actual, "keys with the prefix %s", prefix)
	}
}
