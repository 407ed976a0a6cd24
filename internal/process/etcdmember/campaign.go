package etcdmember

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// campaignDelay separates the campaigns of the members. The first loses if its log is not the newest.
const campaignDelay = 50 * time.Millisecond

// After maxCampaignCount early campaigns, a member leaves the election to etcd.
const maxCampaignCount = 4

// termsPerAttempt exceeds the number of terms that one campaign of each member can use.
const termsPerAttempt = 16

const (
	exitReason    = "the process of the etcd leader has ended"
	silenceReason = "the etcd leader answers no majority"
)

// monitorLeader starts an election as soon as the leader's process has ended or is silent,
// without waiting for the election timeout. Raft is safe whenever a member campaigns.
func monitorLeader(ctx context.Context, server *etcdserver.EtcdServer, silence *silenceDetector, onChange func()) {
	for ctx.Err() == nil {
		changed, leader := server.LeaderChangedNotify(), server.Cluster().Member(server.Leader())
		termContext, cancel := context.WithCancel(ctx)
		if leader != nil && leader.ID != server.MemberID() {
			var once sync.Once
			startElection := func(reason string) {
				next := election{server: server, leader: leader.ID, leaderContext: termContext, survivors: listSurvivors(server, leader.ID)}
				once.Do(func() { next.run(ctx, reason) })
			}
			go func() {
				if waitForExit(termContext, leader.PeerURLs[0]) {
					startElection(exitReason)
				}
			}()
			go func() {
				if silence.waitForSilence(termContext, server, leader) {
					startElection(silenceReason)
				}
			}()
		}
		select {
		case <-changed:
			onChange()
		case <-ctx.Done():
		}
		cancel()
	}
}

// waitForExit returns true when a listener that accepted a connection refuses the next, and false if ctx ends first.
func waitForExit(ctx context.Context, peerURL string) bool {
	peer, err := url.Parse(peerURL)
	for wasConnected := false; err == nil && ctx.Err() == nil; {
		startedAt := time.Now()
		conn, dialError := new(net.Dialer).DialContext(ctx, "tcp", peer.Host)
		if wasConnected && errors.Is(dialError, syscall.ECONNREFUSED) {
			return true
		}
		if dialError == nil {
			wasConnected = true
			stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
			_, _ = io.Copy(io.Discard, conn) // The peer sends nothing, and may close an idle connection.
			stop()
			_ = conn.Close()
		}
		task.System.Sleep(ctx, retryDelay-time.Since(startedAt))
	}
	return false
}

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
	// Term returns the term of the last applied entry.
	Term() uint64
	Process(context.Context, *raftpb.Message) error
}

// election is one member's part in the replacement of a failed leader.
type election struct {
	server raftServer
	leader types.ID
	// leaderContext ends when this member learns of the next leader.
	leaderContext context.Context
	// survivors campaign in this order.
	survivors []types.ID
}

// run campaigns until a leader remains. If a member is delayed, two split the vote, or
// one with an older log deposes the winner, which must then campaign again.
func (e election) run(ctx context.Context, reason string) {
	index := slices.Index(e.survivors, e.server.MemberID())
	if index < 0 {
		return // This member is a learner.
	}
	earlierCount, laterCount := time.Duration(index), time.Duration(len(e.survivors)-1-index)
	delay := earlierCount * campaignDelay
	for attempt := 0; attempt < maxCampaignCount && task.System.Sleep(ctx, delay); attempt++ {
		if e.leaderContext.Err() == nil || e.server.Leader() == 0 {
			slog.Warn("started an election, because "+reason, "error", e.startCampaign(ctx, attempt))
		}
		interval := campaignDelay << attempt // It doubles in each round, until it exceeds the duration of a campaign.
		delay = laterCount*interval + (earlierCount+1)*2*interval
	}
}

// startCampaign sends this member the message with which a leader transfers its role.
func (e election) startCampaign(ctx context.Context, attempt int) error {
	sendTransfer := func(term uint64) error {
		from, to := uint64(e.leader), uint64(e.server.MemberID())
		return e.server.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &from, To: &to, Term: &term})
	}
	if attempt > 0 {
		// A candidate ignores the message unless its term is higher than the candidate's.
		if err := sendTransfer(e.server.Term() + uint64(attempt*termsPerAttempt)); err != nil {
			return err
		}
	}
	return sendTransfer(0) // A follower accepts this in any term.
}
