package etcdmember

import (
	"context"
	"expvar"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// campaignDelay separates the campaigns of the members. The first loses if its log is not the newest.
const campaignDelay = 50 * time.Millisecond

// That delay is at least minCampaignTime / campaignDelayDivisor, because a split vote costs a multiple of minCampaignTime.
const campaignDelayDivisor = 4

// syncsPerCampaign exceeds the syncs of the candidate and of a voter.
const syncsPerCampaign = 3

// listSurvivors returns the voters other than leader, in the order of their IDs.
func listSurvivors(server *etcdserver.EtcdServer, leader types.ID) (ids []types.ID) {
	for _, member := range server.Cluster().Members() {
		if !member.IsLearner && member.ID != leader {
			ids = append(ids, member.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// raftServer is the part of *etcdserver.EtcdServer that an election uses.
type raftServer interface {
	MemberID() types.ID
	// Leader returns zero while no leader is known.
	Leader() types.ID
	Process(context.Context, *raftpb.Message) error
}

// campaigner starts the elections of one member. Raft is safe whenever a member campaigns.
type campaigner struct {
	server raftServer
	// minCampaignTime is several round trips.
	minCampaignTime time.Duration
	measureSyncTime func() time.Duration
	readRaftStatus  func() raft.Status
}

// readRaftStatus returns the status of the member that this process started last. etcd exports it in no other way.
func readRaftStatus() raft.Status {
	return expvar.Get("raft.status").(expvar.Func).Value().(raft.Status)
}

// hasUnappliedEntries is true while a resumed member replays its log. etcd compacts those
// entries before it reports them as applied, and Raft panics if a campaign scans them in between.
func (c *campaigner) hasUnappliedEntries() bool {
	status := c.readRaftStatus()
	return status.ID == uint64(c.server.MemberID()) && status.Applied < status.GetCommit()
}

// replaceLeader campaigns once, after the candidates before this member, unless termContext ends first or it has voted for one of them.
// It skips the pre-vote, which a follower refuses while it receives heartbeats.
func (c *campaigner) replaceLeader(termContext context.Context, leader types.ID, candidates []types.ID, timing cluster.Timing, reason string) {
	for range slices.Index(candidates, c.server.MemberID()) {
		delay := max(campaignDelay, c.minCampaignTime/campaignDelayDivisor, syncsPerCampaign*c.measureSyncTime())
		task.System.Sleep(termContext, delay+timing.RoundTrip/2)
	}
	if termContext.Err() == nil && !c.hasVotedForOther() {
		err := c.sendMessage(termContext, raftpb.MsgTimeoutNow, uint64(leader)) // As a leader that transfers its role.
		slog.Warn("started an election, because "+reason, "error", err)
	}
}

// hasVotedForOther reports whether another member's election is running. A campaign would depose its winner.
func (c *campaigner) hasVotedForOther() bool {
	status := c.readRaftStatus()
	return status.ID == uint64(c.server.MemberID()) && status.Lead == 0 && status.GetVote() != 0 && status.GetVote() != status.ID
}

// runPreVotes campaigns whenever this member knows no leader, until ctx ends. Unlike Raft's
// timer, it waits long enough for the syncs of a campaign, and no longer if those are fast.
func (c *campaigner) runPreVotes(ctx context.Context) {
	task.System.Repeat(ctx, retryDelay, func() {
		for attempt := 1; c.server.Leader() == 0 && ctx.Err() == nil; attempt++ {
			campaignTime := max(c.minCampaignTime, syncsPerCampaign*c.measureSyncTime())
			backoff := retry.Backoff{Initial: 2 * campaignTime, Max: 8 * campaignTime}
			if backoff.Wait(ctx, task.System, attempt) && c.server.Leader() == 0 && !c.hasUnappliedEntries() {
				// Raft takes the message of its timer only from a local sender. It fails only when the member stops.
				_ = c.sendMessage(ctx, raftpb.MsgHup, raft.LocalAppendThread)
			}
		}
	})
}

// sendMessage passes a message without a term, which is valid in any, to this member.
func (c *campaigner) sendMessage(ctx context.Context, kind raftpb.MessageType, sender uint64) error {
	receiver := uint64(c.server.MemberID())
	return c.server.Process(ctx, &raftpb.Message{Type: &kind, From: &sender, To: &receiver})
}
