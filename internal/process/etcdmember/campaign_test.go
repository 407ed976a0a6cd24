package etcdmember

import (
	"context"
	"io"
	"log"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/phasordb/phasordb/internal/cluster"
)

const (
	failedLeaderID   = 3
	failedLeaderTerm = 2
)

// survivor is a Raft node without ticks, so only an election makes it campaign.
type survivor struct {
	id       uint64
	peer     *survivor
	latency  time.Duration
	onLeader func()

	mutex   sync.Mutex
	node    *raft.RawNode
	storage *raft.MemoryStorage
}

func newSurvivor(t *testing.T, id, lastIndex uint64, latency time.Duration) *survivor {
	storage, term := raft.NewMemoryStorage(), uint64(failedLeaderTerm)
	voters := &raftpb.ConfState{Voters: []uint64{1, 2, failedLeaderID}}
	metadata := &raftpb.SnapshotMetadata{ConfState: voters, Index: new(uint64(1)), Term: &term}
	require.NoError(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata}))
	require.NoError(t, storage.SetHardState(&raftpb.HardState{Term: &term, Commit: metadata.Index}))
	for index := uint64(2); index <= lastIndex; index++ {
		require.NoError(t, storage.Append([]*raftpb.Entry{{Term: &term, Index: &index}}))
	}
	node, err := raft.NewRawNode(&raft.Config{ID: id, ElectionTick: 10, HeartbeatTick: 1, Storage: storage, Applied: 1,
		MaxInflightMsgs: 16, MaxSizePerMsg: 1 << 20, PreVote: true, CheckQuorum: true,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}})
	require.NoError(t, err)
	return &survivor{id: id, latency: latency, node: node, storage: storage}
}

func (s *survivor) newCampaigner() *campaigner {
	return &campaigner{server: s, minCampaignTime: 2 * campaignDelay, measureSyncTime: func() time.Duration { return 0 }, readRaftStatus: s.readStatus}
}

func (s *survivor) readStatus() raft.Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.node.Status()
}

func (s *survivor) MemberID() types.ID { return types.ID(s.id) }

func (s *survivor) Leader() types.ID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return types.ID(s.node.BasicStatus().Lead)
}

func (s *survivor) Process(ctx context.Context, message *raftpb.Message) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.node.Step(message)
	for err == nil && s.node.HasReady() {
		ready := s.node.Ready()
		err = s.storage.Append(ready.Entries)
		for _, sent := range ready.Messages {
			if sent.GetTo() == s.peer.id {
				time.AfterFunc(s.latency, func() { _ = s.peer.Process(ctx, sent) })
			}
		}
		s.node.Advance(ready)
	}
	if s.node.BasicStatus().Lead != 0 {
		s.onLeader()
	}
	return err
}

func TestSurvivorsElectALeaderEvenIfTheirCampaignsOverlap(t *testing.T) {
	for name, test := range map[string]struct {
		latency         time.Duration
		secondLastIndex uint64
	}{
		"no overlap":                    {time.Millisecond, 1},
		"the first has an older log":    {time.Millisecond, 2},
		"the second deposes the winner": {campaignDelay * 3 / 5, 1},
		"split vote":                    {campaignDelay * 11 / 10, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				first, second := newSurvivor(t, 1, 1, test.latency), newSurvivor(t, 2, test.secondLastIndex, test.latency)
				first.peer, second.peer = second, first
				termContexts := map[*survivor]context.Context{}
				for _, member := range []*survivor{first, second} {
					termContexts[member], member.onLeader = context.WithCancel(t.Context())
				}
				for member, termContext := range termContexts {
					c := member.newCampaigner()
					go c.replaceLeader(termContext, failedLeaderID, []types.ID{1, 2}, cluster.Timing{}, exitReason)
					go c.runPreVotes(t.Context())
				}
				time.Sleep(15 * time.Second)
				require.NotZero(t, first.Leader())
				require.Equal(t, first.Leader(), second.Leader())
			})
		})
	}
}

func TestDistantSurvivorsElectALeaderInOneCampaign(t *testing.T) {
	for _, roundTrip := range []time.Duration{40 * time.Millisecond, 80 * time.Millisecond, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			first, second := newSurvivor(t, 1, 1, roundTrip/2), newSurvivor(t, 2, 1, roundTrip/2)
			first.peer, second.peer = second, first
			termContexts := map[*survivor]context.Context{}
			for _, member := range []*survivor{first, second} {
				termContexts[member], member.onLeader = context.WithCancel(t.Context())
			}
			for member, termContext := range termContexts {
				go member.newCampaigner().replaceLeader(termContext, failedLeaderID, []types.ID{1, 2}, cluster.Timing{RoundTrip: roundTrip}, silenceReason)
			}
			time.Sleep(time.Second)
			require.Equal(t, first.MemberID(), second.Leader())
			require.EqualValues(t, failedLeaderTerm+1, second.readStatus().GetTerm())
		})
	}
}

func TestLongElectionTimeoutSeparatesSlowCampaigns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 2 * campaignDelay
		first, second := newSurvivor(t, 1, 1, latency), newSurvivor(t, 2, 1, latency)
		first.peer, second.peer = second, first
		var campaigns []func()
		for _, member := range []*survivor{first, second} {
			var termContext context.Context
			termContext, member.onLeader = context.WithCancel(t.Context())
			c := member.newCampaigner()
			c.minCampaignTime = 5 * time.Second / readTimeoutDivisor
			campaigns = append(campaigns, func() {
				c.replaceLeader(termContext, failedLeaderID, []types.ID{1, 2}, cluster.Timing{}, silenceReason)
			})
		}
		go campaigns[0]()
		go campaigns[1]()
		time.Sleep(time.Second)
		require.Equal(t, []types.ID{1, 1}, []types.ID{first.Leader(), second.Leader()})
	})
}

func TestCampaignWaitsUntilCompactedEntriesAreReportedAsApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastIndex uint64 = 3
		first, second := newSurvivor(t, 1, lastIndex, time.Millisecond), newSurvivor(t, 2, lastIndex, time.Millisecond)
		first.peer, second.peer = second, first
		first.onLeader, second.onLeader = func() {}, func() {}
		require.NoError(t, first.node.Step(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(failedLeaderID)), Term: new(uint64(failedLeaderTerm)), Commit: new(lastIndex),
		}))
		require.NoError(t, first.node.ForgetLeader())
		ready := first.node.Ready()
		require.NoError(t, first.storage.Compact(lastIndex-1))

		go first.newCampaigner().runPreVotes(t.Context())
		time.Sleep(5 * time.Second)
		first.mutex.Lock()
		first.node.Advance(ready)
		first.mutex.Unlock()
		time.Sleep(time.Second)
		require.Equal(t, first.MemberID(), first.Leader())
	})
}
