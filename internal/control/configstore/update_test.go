package configstore

import (
	"context"
	"errors"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/control/configstore/etcdclient"
	"github.com/phasordb/phasordb/internal/platform/task"
)

type testStore struct {
	*Store
	t *testing.T
}

// startEtcd starts a member that serves clients at address.
func startEtcd(t *testing.T, dataDirectory, address string) (_ *embed.Etcd, stop func()) {
	settings, loopback := embed.NewConfig(), []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	settings.Dir, settings.LogLevel, settings.UnsafeNoFsync = dataDirectory, "fatal", true
	settings.ListenClientUrls = []url.URL{{Scheme: "http", Host: address}}
	settings.AdvertiseClientUrls, settings.ListenPeerUrls, settings.AdvertisePeerUrls = loopback, loopback, loopback
	settings.InitialCluster, settings.EnableGRPCGateway = settings.InitialClusterFromName(settings.Name), false
	settings.TickMs, settings.ElectionMs = 10, 100
	member, err := embed.StartEtcd(settings)
	require.NoError(t, err)
	stop = sync.OnceFunc(member.Close)
	t.Cleanup(stop)
	return member, stop
}

// startTestStore returns a real etcd with the journals 1 and 2. Journal 1 owns every range.
func startTestStore(t *testing.T, rangeCount int) testStore {
	member, _ := startEtcd(t, t.TempDir(), "127.0.0.1:0")
	return createTestCluster(t, member, rangeCount)
}

func rangeKey(index uint32) string { return string(appendRangeKey(nil, index)) }

// startVersion1Store is startTestStore at format version 1, which has one key for each range.
func startVersion1Store(t *testing.T, rangeCount int) testStore {
	member, _ := startEtcd(t, t.TempDir(), "127.0.0.1:0")
	state := cluster.NewState(1, rangeCount)
	state.FormatVersion = cluster.FormatVersion1
	creator := testStore{openStore(t, member.Clients[0].Addr().String()), t}
	puts := []etcd.Operation{makePut(clusterKey, encodeClusterConfig(state))}
	for _, id := range []cluster.JournalID{1, 2} {
		puts = append(puts, makePut(journalKey(id), encodeJournal(&cluster.Journal{ID: id})))
	}
	for _, r := range state.Ranges {
		puts = append(puts, makePut(rangeKey(r.Index), encodeRange(r.Transfer(1, 0))))
	}
	for transaction := range slices.Chunk(puts, maxTransactionComparisons) {
		creator.commitOperations(transaction...)
	}
	return creator.reload()
}

// startMigratedStore is startVersion1Store after its migration, which converts no key.
func startMigratedStore(t *testing.T, rangeCount int) testStore {
	s := startVersion1Store(t, rangeCount)
	require.NoError(t, s.RaiseFormatVersion(t.Context(), cluster.OldestServedFormatVersion))
	return s
}

func openStore(t *testing.T, endpoints ...string) *Store {
	store, err := Open(task.System, etcdclient.NewConnector(endpoints, nil))
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func createTestCluster(t *testing.T, member *embed.Etcd, rangeCount int) testStore {
	store := openStore(t, member.Clients[0].Addr().String())
	require.NoError(t, store.CreateCluster(t.Context(), rangeCount))
	require.NoError(t, store.Load(t.Context()))
	s := testStore{store, t}
	steps := []cluster.Step{{Journal: &cluster.Journal{ID: 1}}, {Journal: &cluster.Journal{ID: 2}}}
	for _, r := range s.Snapshot().Ranges {
		steps = append(steps, cluster.Step{Range: r.Transfer(1, 0)})
	}
	require.NoError(t, s.Commit(t.Context(), s.Snapshot(), steps))
	return s
}

func (s testStore) update(decisions ...cluster.Decision) {
	s.t.Helper()
	for _, decide := range decisions {
		_, err := s.Update(s.t.Context(), decide)
		require.NoError(s.t, err)
	}
}

func (s testStore) makeFlush(sequence uint64) cluster.Decision {
	return cluster.CommitFlushes(1, []cluster.Flush{{Base: s.Snapshot().Ranges[0], Sequence: sequence}})
}

func (s testStore) makeHandOff(target cluster.JournalID) cluster.Decision {
	return cluster.HandOff(1, 9, []cluster.Move{{RangeEpoch: cluster.RangeEpoch{Epoch: s.Snapshot().Ranges[0].Epoch}, Target: target}})
}

// requireRefusedAfter decides now, runs overtake, and then commits the stale steps.
func (s testStore) requireRefusedAfter(decide cluster.Decision, overtake ...cluster.Decision) {
	s.t.Helper()
	state := s.Snapshot()
	steps, err := decide(state)
	if err != nil || len(steps) == 0 {
		s.t.Fatalf("steps=%v err=%v, expected a step", steps, err)
	}
	s.update(overtake...)
	s.requireRefused(state, steps)
}

func (s testStore) requireRefused(state *cluster.State, steps []cluster.Step) {
	s.t.Helper()
	expected := s.Snapshot().Revision
	require.NoError(s.t, s.Commit(s.t.Context(), state, steps))
	if actual := s.Snapshot().Revision; actual != expected {
		s.t.Fatalf("revision=%d after a stale transaction, expected %d", actual, expected)
	}
}

func TestDelayedTransactionIsRefused(t *testing.T) {
	for name, run := range map[string]func(testStore){
		"flush after a later flush with the same root": func(s testStore) { s.requireRefusedAfter(s.makeFlush(3), s.makeFlush(5)) },
		"flush after a transfer":                       func(s testStore) { s.requireRefusedAfter(s.makeFlush(3), s.makeHandOff(2)) },
		"flush after the seal of its node":             func(s testStore) { s.requireRefusedAfter(s.makeFlush(3), cluster.BeginSeal(1)) },
		"transfer after the seal of its target":        func(s testStore) { s.requireRefusedAfter(s.makeHandOff(2), cluster.BeginSeal(2)) },
		"handoff after it was aborted":                 func(s testStore) { s.requireRefusedAfter(s.makeHandOff(2), s.makeHandOff(1)) },
		"end after that of a competing sealer": func(s testStore) {
			s.update(cluster.BeginSeal(1))
			s.requireRefusedAfter(cluster.DecideEnd(1, 4), cluster.DecideEnd(1, 5))
		},
		"creation of a journal after its deletion": func(s testStore) {
			state, creation := s.Snapshot(), []cluster.Step{{Journal: &cluster.Journal{ID: 3}}}
			require.NoError(s.t, s.Commit(s.t.Context(), state, creation))
			s.update(cluster.BeginSeal(3), cluster.DecideEnd(3, 0))
			s.update(cluster.DeleteReleasedJournals(s.Snapshot()))
			s.requireRefused(state, creation)
			require.NoError(s.t, s.Commit(s.t.Context(), s.Snapshot(), []cluster.Step{{Journal: &cluster.Journal{ID: 4}}}))
			if !s.Snapshot().IsOpen(4) {
				s.t.Fatal("journal 4 is absent, expected a creation on the current state to commit")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(startTestStore(t, 1))
			run(startMigratedStore(t, 1))
		})
	}
}

func TestDelayedTransferNeverUndoesAFlush(t *testing.T) {
	s := startTestStore(t, 1)
	state := s.Snapshot()
	steps, err := s.makeHandOff(2)(state)
	require.NoError(t, err)
	s.update(s.makeFlush(5))
	require.NoError(t, s.Commit(t.Context(), state, steps))
	require.EqualValues(t, 2, s.Snapshot().Ranges[0].Owner)
	require.Equal(t, cluster.Position{Epoch: 1, Sequence: 5}, s.Snapshot().Ranges[0].Flushed)
}

// makeCreations returns the steps that create count journals of node, from the ID 3 on.
func makeCreations(count cluster.JournalID, node string) (steps []cluster.Step) {
	for offset := range count {
		steps = append(steps, cluster.Step{Journal: &cluster.Journal{ID: 3 + offset, Node: node, State: cluster.Sealed}})
	}
	return steps
}

func TestStepsBeyondOneRequestAreSplitAndMirroredAsStored(t *testing.T) {
	s := startTestStore(t, 1)
	steps := makeCreations(3*maxRequestTransactions*maxTransactionComparisons, "a")
	require.NoError(t, s.Commit(t.Context(), s.Snapshot(), steps))
	stored, err := s.ReadState(t.Context())
	require.NoError(t, err)
	require.Len(t, stored.Journals, 2+len(steps))
	require.Equal(t, stored.Journals, s.Snapshot().Journals)
}

func TestTransactionsOfARequestShareARevisionAndFailSeparately(t *testing.T) {
	s := startTestStore(t, 1)
	state, steps := s.Snapshot(), makeCreations(3*maxTransactionComparisons, "delayed")
	require.NoError(t, s.Commit(t.Context(), state, makeCreations(1, "competing")))
	expectedRevision := s.Snapshot().Revision + 1
	require.NoError(t, s.Commit(t.Context(), state, steps))
	// Commit returns earlier if a hedged duplicate, whose comparisons all fail, answers first.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	state, err := s.WaitUntil(ctx, func(state *cluster.State) bool { return state.Revision >= expectedRevision })
	require.NoError(t, err)
	journals := state.Journals
	require.Equal(t, "competing", journals[3].Node)
	require.Len(t, journals, 3+2*maxTransactionComparisons, "only the first transaction must fail")
	for _, step := range steps[maxTransactionComparisons:] {
		require.Equal(t, expectedRevision, journals[step.Journal.ID].Revision)
	}
}

func TestFullRequestsRespectTheLimitsOfEtcd(t *testing.T) {
	const rangeCount = 2 * maxRequestTransactions * maxTransactionComparisons
	fillRequests(t, startTestStore(t, rangeCount))
	fillRequests(t, startMigratedStore(t, rangeCount))
}

func fillRequests(t *testing.T, s testStore) {
	s.update(cluster.SetRetention(time.Hour))
	for sequence, rootBytes := range []int{1, 1000, 8000} {
		var flushes []cluster.Flush
		for _, r := range s.Snapshot().Ranges {
			flushes = append(flushes, cluster.Flush{Base: r, Sequence: uint64(sequence + 1), Root: make([]byte, rootBytes)})
		}
		s.update(cluster.RequireSettings(s.Snapshot().Settings, cluster.CommitFlushes(1, flushes)))
		require.Len(t, s.Snapshot().Ranges[len(flushes)-1].Root, rootBytes)
	}
	creations := makeCreations(3*maxTransactionComparisons, "")
	require.NoError(t, s.Commit(t.Context(), s.Snapshot(), creations))
	require.Len(t, s.Snapshot().Journals, 2+len(creations))
	s.update(cluster.DeleteReleasedJournals(s.Snapshot()))
	require.Len(t, s.Snapshot().Journals, 2)
}

func TestExpiryIsRefusedAfterTheRetentionChanges(t *testing.T) {
	s := startTestStore(t, 1)
	s.update(cluster.SetRetention(time.Hour))
	expiry := cluster.RequireSettings(s.Snapshot().Settings, s.makeFlush(1))
	s.requireRefusedAfter(expiry, cluster.SetRetention(0))
	if _, err := s.Update(t.Context(), expiry); !errors.Is(err, cluster.ErrSettingsChanged) {
		t.Fatalf("Update returned %v, expected ErrSettingsChanged", err)
	}
}
