package configstore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/control/placement"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/simulation/memetcd"
	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

const (
	seriesMemberCount = 6
	seriesSliceEnd    = 100_000
	// seriesSealInterval is the mean of a chain of false seals among 256 nodes.
	seriesSealInterval = 75 * time.Millisecond
)

// mirrorTraffic counts what one mirror receives. The simulation runs one task at a time.
type mirrorTraffic struct {
	watchBytes, rootBytes, rootReadCount int
	rootReadDelay                        time.Duration
	isSilent                             [seriesMemberCount]bool // The watch of such a member blocks.
}

type meteredMember struct {
	etcd.Member
	index     int
	scheduler task.Scheduler
	traffic   *mirrorTraffic
}

func (m meteredMember) Get(ctx context.Context, request etcd.GetRequest) (*etcd.GetResponse, error) {
	response, err := m.Member.Get(ctx, request)
	if err == nil && strings.HasPrefix(request.Key, rootPrefix) {
		m.traffic.rootReadCount++
		for _, entry := range response.Entries {
			m.traffic.rootBytes += len(entry.Key) + len(entry.Value)
		}
		m.scheduler.Sleep(ctx, m.traffic.rootReadDelay)
	}
	return response, err
}

func (m meteredMember) Watch(ctx context.Context, keys etcd.KeyRange, startRevision int64, consume func(etcd.WatchResponse) error) error {
	return m.Member.Watch(ctx, keys, startRevision, func(response etcd.WatchResponse) error {
		if m.traffic.isSilent[m.index] {
			m.scheduler.Sleep(ctx, time.Minute)
		}
		m.traffic.watchBytes += countEventBytes(response.Events)
		return consume(response)
	})
}

// sealSeries is a cluster whose nodes have flushed once, and are then sealed one after another without a replay.
type sealSeries struct {
	t           testing.TB
	scheduler   task.Scheduler
	connect     etcd.Connector
	random      *rand.Rand
	coordinator *Store
	journals    []cluster.JournalID // The open journal of each node.
	nodes       map[int]*Store      // By the index into journals.
	traffic     mirrorTraffic       // The sum of all nodes.
}

func runSealSeries(t testing.TB, nodeCount, rangeCount int, test func(*sealSeries)) {
	loop := virtual.NewLoop(1)
	s := &sealSeries{t: t, random: rand.New(rand.NewPCG(1, 1)), journals: make([]cluster.JournalID, nodeCount), nodes: map[int]*Store{}}
	links := network.New(loop, func() time.Duration {
		return time.Millisecond + time.Duration(s.random.Int64N(int64(time.Millisecond)))
	})
	var addresses []string
	for index := range seriesMemberCount {
		addresses = append(addresses, fmt.Sprint("etcd-", index))
	}
	etcdCluster := memetcd.NewCluster(loop, addresses)
	for index, address := range addresses {
		host := links.AddHost()
		host.AddAddress(address)
		etcdCluster.StartMember(index, host.NewEndpoint(loop.NewProcess("etcd")))
	}
	client := links.AddHost().NewEndpoint(loop.NewProcess("client"))
	s.scheduler, s.connect = client.Process.GetScheduler(), etcdCluster.NewConnector(client)
	isFinished := false
	client.Process.Go(func() {
		s.createCluster(rangeCount)
		test(s)
		isFinished = true
		loop.Stop()
	})
	loop.Schedule(time.Hour, loop.Stop)
	require.NoError(t, loop.Run())
	require.True(t, isFinished, "a request is blocked")
}

func (s *sealSeries) createCluster(rangeCount int) {
	s.coordinator, _ = Open(s.scheduler, s.connect)
	s.coordinator.MinimizeLag()
	assert.NoError(s.t, s.coordinator.CreateCluster(s.t.Context(), rangeCount))
	assert.NoError(s.t, s.coordinator.Load(s.t.Context()))
	for node := range s.journals {
		s.openJournal(node)
	}
	s.update(func(state *cluster.State) (steps []cluster.Step, _ error) {
		for _, r := range placement.ListOrphans(state) {
			steps = append(steps, cluster.Step{Range: r.Transfer(s.journals[int(r.Index)%len(s.journals)], 0)})
		}
		return steps, nil
	})
	for node := range s.journals {
		s.flushRanges(node, 1)
	}
}

func (s *sealSeries) update(decide cluster.Decision) {
	_, err := s.coordinator.Update(s.t.Context(), decide)
	assert.NoError(s.t, err)
}

func (s *sealSeries) openJournal(node int) {
	journal := &cluster.Journal{ID: cluster.JournalID(s.random.Uint64()), Node: fmt.Sprint("node-", node)}
	s.journals[node] = journal.ID
	if store := s.nodes[node]; store != nil {
		store.SetOwner(journal.ID)
	}
	assert.NoError(s.t, s.coordinator.Commit(s.t.Context(), s.coordinator.Snapshot(), []cluster.Step{{Journal: journal}}))
}

// reassignRanges excludes almost half of the nodes, as their quarantines do.
func (s *sealSeries) reassignRanges() {
	s.update(func(state *cluster.State) ([]cluster.Step, error) {
		planner := placement.Planner{Excluded: map[cluster.JournalID]bool{}}
		for len(planner.Excluded) < (len(s.journals)-1)/2 {
			planner.Excluded[s.journals[s.random.IntN(len(s.journals))]] = true
		}
		return planner.Reassign(state, time.Minute), nil
	})
}

func (s *sealSeries) flushRanges(node int, sequence uint64) {
	var flushes []cluster.Flush
	for _, r := range s.coordinator.Snapshot().Ranges {
		if r.Owner == s.journals[node] {
			flushes = append(flushes, cluster.Flush{Base: r, Root: fmt.Appendf(nil, "%096d", s.random.Uint64()), Sequence: sequence})
		}
	}
	s.update(cluster.CommitFlushes(s.journals[node], flushes))
}

// startNode starts the limited mirror of a node.
func (s *sealSeries) startNode(node int) *Store {
	store, _ := Open(s.scheduler, func() ([]etcd.Member, error) {
		members, err := s.connect()
		for index, member := range members {
			members[index] = meteredMember{member, index, s.scheduler, &s.traffic}
		}
		return members, err
	})
	store.LimitMirror()
	store.SetOwner(s.journals[node])
	assert.NoError(s.t, store.Load(s.t.Context()))
	s.nodes[node] = store
	return store
}

func (s *sealSeries) sealNode(node int) {
	s.update(cluster.BeginSeal(s.journals[node]))
	s.update(cluster.DecideEnd(s.journals[node], seriesSliceEnd))
	s.reassignRanges()
	s.openJournal(node)
}

// sealRandomNodes compacts the keys as often as the leading coordinator does.
func (s *sealSeries) sealRandomNodes(sealCount int) {
	for index := range sealCount {
		startTime := s.scheduler.Now()
		s.sealNode(s.random.IntN(len(s.journals)))
		s.scheduler.Sleep(s.t.Context(), seriesSealInterval-s.scheduler.Since(startTime))
		if index%64 == 63 {
			assert.NoError(s.t, s.coordinator.CompactRangeKeys(s.t.Context()))
		}
	}
}

// BenchmarkMirrorsAfter3000Seals reports the traffic of one node for each of 500 further seals.
func BenchmarkMirrorsAfter3000Seals(b *testing.B) {
	const mirrorCount, sealCount = 8, 500
	for _, delay := range []time.Duration{0, 100 * time.Millisecond} {
		b.Run(fmt.Sprint("root read delay ", delay), func(b *testing.B) {
			runSealSeries(b, 256, 65536, func(s *sealSeries) {
				s.sealRandomNodes(2500)
				for node := range mirrorCount {
					s.startNode(node)
				}
				s.sealRandomNodes(500)
				s.traffic = mirrorTraffic{rootReadDelay: delay}
				b.ResetTimer()
				s.sealRandomNodes(sealCount)
				b.ReportMetric(float64(s.traffic.watchBytes)/mirrorCount/sealCount, "watch-B/seal")
				b.ReportMetric(float64(s.traffic.rootBytes)/mirrorCount/sealCount, "root-B/seal")
				b.ReportMetric(float64(s.traffic.rootReadCount)/mirrorCount/sealCount, "root-reads/seal")
			})
		})
	}
}

// requireCurrentRanges compares the ranges that each node owns with those of the complete mirror.
func (s *sealSeries) requireCurrentRanges() {
	expected := s.coordinator.Snapshot()
	var revision int64 // Each transfer rewrites a journal. A node does not see a revision that changes only roots.
	for _, journal := range expected.Journals {
		revision = max(revision, journal.Revision)
	}
	for node, store := range s.nodes {
		actual, err := store.WaitUntil(s.t.Context(), func(state *cluster.State) bool { return state.Revision >= revision })
		assert.NoError(s.t, err)
		for index, r := range expected.Ranges {
			if r.Owner == s.journals[node] {
				assert.Equal(s.t, encodeRange(r), encodeRange(actual.Ranges[index]), "range %d of node %d", index, node)
			}
		}
	}
}

func TestNodeReadsTheRootsOfEachSealedJournalOnce(t *testing.T) {
	const nodeCount, sealCount = 16, 100
	runSealSeries(t, nodeCount, 512, func(s *sealSeries) {
		s.startNode(0)
		s.sealRandomNodes(sealCount)
		s.requireCurrentRanges()
		assert.LessOrEqual(t, s.traffic.rootReadCount, nodeCount+sealCount)
	})
}

func TestNodesHaveCurrentRootsAfterFlushesHandoffsSealsAndReloads(t *testing.T) {
	const nodeCount = 6
	runSealSeries(t, nodeCount, 48, func(s *sealSeries) {
		for node := range nodeCount {
			s.startNode(node)
		}
		for range 300 {
			node := s.random.IntN(nodeCount)
			for range s.random.IntN(3) {
				s.flushRanges(node, s.random.Uint64N(2*seriesSliceEnd))
			}
			if s.random.IntN(3) == 0 {
				s.sealNode(node)
			} else {
				s.handOffRanges(node, s.random.IntN(nodeCount))
			}
			switch s.random.IntN(10) {
			case 0:
				assert.NoError(t, s.nodes[s.random.IntN(nodeCount)].mirror.reload(t.Context()))
			case 1:
				assert.NoError(t, s.coordinator.CompactRangeKeys(t.Context()))
			}
			s.requireCurrentRanges()
		}
	})
}

func (s *sealSeries) handOffRanges(source, target int) {
	var moves []cluster.Move
	for _, r := range s.coordinator.Snapshot().Ranges {
		moves = append(moves, cluster.Move{RangeEpoch: cluster.RangeEpoch{Range: r.Index, Epoch: r.Epoch}, Target: s.journals[target]})
	}
	s.update(cluster.HandOff(s.journals[source], seriesSliceEnd, moves))
}

func TestSlowRootReadIsRepeatedOnOneMemberAfterAnother(t *testing.T) {
	runSealSeries(t, 2, 2, func(s *sealSeries) {
		s.startNode(0)
		s.traffic = mirrorTraffic{rootReadDelay: rootReadHedgeDelay * 3 / 2}
		s.handOffRanges(1, 0)
		s.requireCurrentRanges()
		assert.Equal(t, 2, s.traffic.rootReadCount)
	})
}

func TestNodeReceivesLargeEventsFromTwoMembersAndResumesTheOtherWatches(t *testing.T) {
	runSealSeries(t, 16, 2048, func(s *sealSeries) {
		s.sealRandomNodes(100)
		node := s.startNode(0)
		s.sealRandomNodes(100)
		var eventBytes int
		s.scheduler.Go(func() {
			_ = s.coordinator.pool.members[0].Watch(t.Context(), selectKeys(true), 0, func(response etcd.WatchResponse) error {
				eventBytes += countEventBytes(response.Events)
				return nil
			})
		})
		s.traffic = mirrorTraffic{}
		s.sealRandomNodes(50)
		assert.Less(t, s.traffic.watchBytes, 3*eventBytes)

		for index, revision := range slices.Clone(node.mirror.watches.revisions) {
			s.traffic.isSilent[index] = revision != 0
		}
		s.sealRandomNodes(1)
		startTime := s.scheduler.Now()
		s.requireCurrentRanges()
		assert.Less(t, s.scheduler.Since(startTime), watchSuspensionTime)
	})
}

func TestRevisionWithoutRangesSharesThemWithThePreviousSnapshot(t *testing.T) {
	runSealSeries(t, 2, 2, func(s *sealSeries) {
		before := s.coordinator.Snapshot()
		s.update(cluster.BeginSeal(s.journals[0]))
		assert.True(t, s.coordinator.Snapshot().SharesRanges(before))
		owner := before.Ranges[0].Owner
		s.sealNode(0)
		assert.Equal(t, owner, before.Ranges[0].Owner)
		assert.Len(t, s.coordinator.Snapshot().ListChangedRanges(before), 1)
	})
}
