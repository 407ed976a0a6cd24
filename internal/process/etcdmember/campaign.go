package etcdmember

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/url"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// campaignDelay separates the campaigns of the members. The first loses if its log is not the newest.
const campaignDelay = 50 * time.Millisecond

// After maxCampaignCount early campaigns, a member leaves the election to etcd.
const maxCampaignCount = 4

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
			var election sync.Once
			go func() {
				if waitForExit(termContext, leader.PeerURLs[0]) {
					election.Do(func() { startElection(termContext, server, uint64(leader.ID), exitReason) })
				}
			}()
			go func() {
				if silence.waitForSilence(termContext, server, leader) {
					election.Do(func() { startElection(termContext, server, uint64(leader.ID), silenceReason) })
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

// startElection sends this member the message with which a leader transfers its
// role, unless ctx ends during the turns of the voters with lower IDs.
func startElection(ctx context.Context, server *etcdserver.EtcdServer, leader uint64, reason string) {
	self := uint64(server.MemberID())
	for _, member := range server.Cluster().Members() {
		if !member.IsLearner && uint64(member.ID) < self && uint64(member.ID) != leader && !task.System.Sleep(ctx, campaignDelay) {
			return
		}
	}
	// If a member is delayed, two campaign at once and split the vote.
	for attempt := range maxCampaignCount {
		err := server.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &leader, To: &self})
		slog.Warn("started an election, because "+reason, "error", err)
		delay := 2 * campaignDelay << attempt
		if !task.System.Sleep(ctx, delay+rand.N(delay)) {
			return
		}
	}
}
