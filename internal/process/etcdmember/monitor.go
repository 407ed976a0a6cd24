package etcdmember

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// A read is late after 1/readTimeoutDivisor of the election timeout.
	readTimeoutDivisor = 3
	// Each leader that lasts less than stableTermDuration doubles that time, because the next may be no faster.
	stableTermDuration   = 10 * time.Second
	maxReadTimeoutFactor = 16
	// agreementInterval separates the requests to each other follower.
	agreementInterval = 10 * time.Millisecond
	// A running member answers within answerTimeout of its normal round trip.
	answerTimeout = 20 * time.Millisecond

	exitReason    = "the process of the etcd leader has ended"
	silenceReason = "the etcd leader answers no majority in time"
)

// leaderMonitor replaces a leader that has exited, or is silent or slow, without waiting for Raft's timeout.
// Such an election skips the pre-vote, so it starts only once a majority of the voters suspects the leader.
type leaderMonitor struct {
	voters      *voterLinks
	meter       *diskMeter
	readTimeout time.Duration
	waitForExit func(ctx context.Context, peerURL string) bool
	// startCampaigner sets server and campaigner.
	server     *etcdserver.EtcdServer
	campaigner *campaigner

	// exitedLeader and lateLeader are member IDs, or zero.
	exitedLeader, lateLeader atomic.Uint64

	mutex sync.Mutex
	// readTimes has the reads of the present term.
	readTimes cluster.RoundTripMeter
}

func (m *leaderMonitor) getSuspect() uint64 {
	return cmp.Or(m.exitedLeader.Load(), m.lateLeader.Load())
}

// startCampaigner precedes run, because server becomes ready only once it has a leader.
func (m *leaderMonitor) startCampaigner(ctx context.Context, server *etcdserver.EtcdServer) {
	m.server, m.voters.server = server, server
	m.campaigner = &campaigner{server: server, minCampaignTime: m.readTimeout, measureSyncTime: m.meter.measureLatency, readRaftStatus: readRaftStatus}
	go m.campaigner.runPreVotes(ctx)
}

// run calls onChange whenever this member learns of a new leader, until ctx ends.
func (m *leaderMonitor) run(ctx context.Context, onChange func()) {
	go m.voters.run(ctx)
	timeouts := retry.Backoff{Initial: m.readTimeout, Max: maxReadTimeoutFactor * m.readTimeout}
	for shortTermCount := 0; ctx.Err() == nil; {
		changed, leader := m.server.LeaderChangedNotify(), m.server.Cluster().Member(m.server.Leader())
		termContext, cancel := context.WithCancel(ctx)
		startTime, initialTimeout := time.Now(), timeouts.ComputeLimit(shortTermCount+1)
		isStable := func() bool { return time.Since(startTime) >= stableTermDuration }
		if leader != nil && leader.ID != m.server.MemberID() {
			m.startProbes(termContext, leader, func() time.Duration {
				if isStable() {
					return m.readTimeout
				}
				return initialTimeout
			})
		}
		if task.System.Wait(ctx, changed) {
			onChange()
		}
		cancel()
		shortTermCount++
		if leader == nil || isStable() {
			shortTermCount = 0
		}
	}
}

// startProbes monitors leader until termContext ends.
func (m *leaderMonitor) startProbes(termContext context.Context, leader *membership.Member, getReadTimeout func() time.Duration) {
	m.resetReadTimes()
	var once sync.Once
	suspectLeader := func(suspicionContext context.Context, pingedAt time.Time, suspect *atomic.Uint64, reason string) {
		suspect.Store(uint64(leader.ID))
		defer suspect.CompareAndSwap(uint64(leader.ID), 0)
		if m.waitForAgreement(suspicionContext, leader.ID) {
			go once.Do(func() {
				candidates := m.listCandidates(termContext, leader.ID, pingedAt)
				m.campaigner.replaceLeader(termContext, leader.ID, candidates, m.voters.getTiming(leader.ID), reason)
			})
		}
		<-suspicionContext.Done()
	}
	go func() {
		if m.waitForExit(termContext, leader.PeerURLs[0]) {
			suspectLeader(termContext, time.Now(), &m.exitedLeader, exitReason)
		}
	}()
	go task.System.Repeat(termContext, retryDelay, func() {
		readContext := m.startRead(termContext)
		if pingedAt, isLate := m.isReadLate(readContext, getReadTimeout()+m.getDistanceAllowance(leader.ID)); isLate {
			suspectLeader(readContext, pingedAt, &m.lateLeader, silenceReason)
		}
	})
}

// waitForAgreement returns true once a majority of the voters suspects leader, and false if ctx ends first.
// Its requests continue until then, because they also show which voters run.
func (m *leaderMonitor) waitForAgreement(ctx context.Context, leader types.ID) bool {
	survivors := listSurvivors(m.server, leader)
	if !slices.Contains(survivors, m.server.MemberID()) {
		return false // This member is a learner.
	}
	agreements := task.StartCalls(task.System, len(survivors), func(index int) bool {
		return survivors[index] == m.server.MemberID() || m.waitForSuspicion(ctx, survivors[index], leader)
	})
	missingCount := cluster.Majority(len(survivors) + 1)
	for range survivors {
		if _, isAgreed := agreements.Next(); isAgreed {
			missingCount--
		}
		if missingCount == 0 {
			return ctx.Err() == nil
		}
	}
	return false
}

// waitForSuspicion returns true once the follower agrees, and false if ctx ends first.
// Its requests overlap, so that a suspicion which begins later costs no further round trip.
func (m *leaderMonitor) waitForSuspicion(ctx context.Context, followerID, leader types.ID) bool {
	pollContext, stopPolls := context.WithCancel(ctx)
	defer stopPolls()
	for ok := true; ok; ok = task.System.Sleep(pollContext, agreementInterval) {
		go func() {
			if m.voters.isAgreeing(pollContext, followerID, leader) {
				stopPolls()
			}
		}()
	}
	return ctx.Err() == nil
}

// listCandidates returns the survivors in the order of their campaigns. It omits those before this member
// that have not answered since pingedAt, because they have probably failed together with leader.
func (m *leaderMonitor) listCandidates(termContext context.Context, leader types.ID, pingedAt time.Time) []types.ID {
	survivors := listSurvivors(m.server, leader)
	isSilent := func(id types.ID) bool { return id < m.server.MemberID() && !m.voters.hasAnswered(id, pingedAt) }
	if slices.ContainsFunc(survivors, isSilent) {
		task.System.Sleep(termContext, m.voters.getTiming(leader).RoundTrip+answerTimeout-time.Since(pingedAt))
	}
	return slices.DeleteFunc(survivors, isSilent)
}
