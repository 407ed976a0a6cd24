package etcdmember

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.uber.org/zap"

	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const waitLogInterval = 5 * time.Second

// recoveryBackoff grows beyond the time of an election, which each attempt can cause.
var recoveryBackoff = retry.Backoff{Initial: 100 * time.Millisecond, Max: 2 * time.Second}

// startEtcd retries a join, which fails if another member joins at the same time.
func (s *starter) startEtcd(ctx context.Context) (*embed.Etcd, error) {
	for {
		stopServing := s.supervisor.serveWhileWaiting(ctx, s.settings.ListenClientUrls[0].Host)
		settings, err := s.prepareStart(ctx)
		stopServing()
		if err != nil {
			return nil, err
		}
		member, err := s.launchEtcd(*settings)
		if listenError, ok := errors.AsType[*net.OpError](err); settings.IsNewCluster() || (ok && listenError.Op == "listen") {
			return member, err
		}
		if err == nil {
			if !hasMissedAnnouncement(ctx, member.Server) {
				return member, nil
			}
			abortEtcd(member)
			return s.launchEtcd(*settings)
		}
		slog.Warn("the etcd member could not join; retrying", "error", err)
	}
}

// hasMissedAnnouncement reports whether a joining member received its own
// announcement inside a snapshot. It would serve no client until it repeats that
// 5 s later, so a restart is faster, and is safe within one process.
func hasMissedAnnouncement(ctx context.Context, server *etcdserver.EtcdServer) bool {
	for isApplied := false; ; {
		select {
		case <-server.ReadyNotify():
			return false
		case <-server.StopNotify():
			return false
		case <-ctx.Done():
			return false
		case <-time.After(retryDelay):
		}
		if isApplied {
			return true
		}
		self := server.Cluster().Member(server.MemberID())
		isApplied = self != nil && len(self.ClientURLs) > 0
	}
}

// prepareStart waits until this member may start, and returns the settings for that.
func (s *starter) prepareStart(ctx context.Context) (*embed.Config, error) {
	// The bound address proves that the previous process on this disk has ended.
	inspect := sync.OnceValue(func() diskState { return s.supervisor.inspectDisk(s.DataDirectory) })
	stopServing, err := s.serveDiskState(inspect)
	if err != nil {
		return nil, err
	}
	defer stopServing()
	roundTripper, err := etcdtransport.NewTransport(s.settings.PeerTLSInfo, probeTimeout)
	if err != nil {
		return nil, err
	}
	defer roundTripper.CloseIdleConnections()
	s.peerClient = &http.Client{Transport: roundTripper}
	s.joinVoters = readJoinVoters(s.DataDirectory)

	settings, disk, loggedAt := *s.settings, inspect(), time.Now()
	if err := errors.Join(s.checkDiskOwner(disk), removeCopy(s.DataDirectory)); err != nil {
		return nil, err
	}
	var recoveryError error
	failureCount := 0
	for ok, nextRecovery := true, time.Now(); ok; ok = task.System.Sleep(ctx, retryDelay) {
		peers := s.supervisor.discountOtherLineages(s.Name, s.probePeers(ctx, disk))
		next, reason := chooseAction(s.Name, peers)
		if donorURLs := listDonorURLs(peers); next != actionJoin && donorURLs != nil && !s.supervisor.isFenced() && time.Now().After(nextRecovery) {
			if recoveryError = s.recoverDisk(ctx, peers, donorURLs, disk.raftTerm); recoveryError == nil {
				stopServing() // The peers must not rank the discarded disk.
				if err := installCopy(s.DataDirectory); err != nil {
					return nil, err
				}
				return &settings, s.supervisor.recordJoin(s.Name, peers)
			}
			if err := removeCopy(s.DataDirectory); err != nil || errors.Is(recoveryError, errJoinRefused) {
				return nil, errors.Join(recoveryError, err)
			}
			failureCount++
			nextRecovery = time.Now().Add(recoveryBackoff.ComputeLimit(failureCount))
			continue // The answers are outdated by now.
		}
		if consumeAttestation(s.DataDirectory) && next == actionWait && disk.Index > 0 {
			slog.Warn("an operator attested that the etcd member's disk is intact")
			next = actionResume
		}
		switch next, reason = s.supervisor.applyFence(next, reason); next {
		case actionCreate:
			slog.Info("creating the config store, because every member's disk is empty")
			settings.InitialClusterToken = rand.Text() // No earlier config store has the same IDs.
			return &settings, removeInterruptedCreation(s.DataDirectory)
		case actionResume:
			slog.Info("resuming the etcd member from its disk", "term", disk.Term, "index", disk.Index)
			return &settings, nil
		case actionJoin:
			identity, err := s.addLearner(ctx, peers, func() error {
				err := s.discardDiskForJoin(peers)
				if err == nil {
					err = s.supervisor.recordJoin(s.Name, peers)
				}
				disk = s.supervisor.inspectDisk(s.DataDirectory)
				return err
			})
			if err == nil {
				slog.Info("joining the config store as a learner")
				settings.ClusterState = embed.ClusterStateFlagExisting
				return &settings, createEmptyLog(s.DataDirectory, identity)
			}
			if errors.Is(err, errJoinRefused) {
				return nil, err
			}
			if !reflect.DeepEqual(disk, inspect()) {
				stopServing() // The peers must not rank the discarded disk.
				return s.prepareStart(ctx)
			}
			reason = err.Error()
		case actionWait:
			if errors.Is(recoveryError, errNoWitness) && listDonorURLs(peers) != nil {
				reason = "half of the members run, and have no quorum"
			}
		}
		if time.Since(loggedAt) >= waitLogInterval {
			slog.Warn("the etcd member is waiting", "reason", reason, "recovery_error", recoveryError)
			loggedAt = time.Now()
		}
	}
	return nil, context.Cause(ctx)
}

// newRequestContext gives one request its own timeout. With one for all steps of a join, a slow host would never reach the last.
func newRequestContext(ctx context.Context) context.Context {
	requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
	context.AfterFunc(requestContext, cancel)
	return requestContext
}

// addLearner replaces this member's entry in the membership by a learner, and returns the IDs of that and of its cluster.
func (s *starter) addLearner(ctx context.Context, peers map[string]*peerState, discard func() error) (*etcdserverpb.Metadata, error) {
	client, err := clientv3.New(clientv3.Config{Endpoints: listVoterEndpoints(peers), TLS: s.clientTLS, Context: ctx, Logger: zap.NewNop()})
	if err != nil {
		return nil, fmt.Errorf("connect to the running members: %w", err)
	}
	defer client.Close()
	if err := s.checkAdmission(ctx, client); err != nil {
		return nil, err
	}
	ownURL := s.getPeerURL()
	// Once the others have committed a write, a quorum of them holds every earlier entry.
	if _, err := client.Put(newRequestContext(ctx), addressKeyPrefix+s.Name, ownURL); err != nil {
		return nil, fmt.Errorf("commit a write through the running members: %w", err)
	}
	if err := discard(); err != nil {
		return nil, err
	}
	listing, err := client.MemberList(newRequestContext(ctx))
	if err != nil {
		return nil, fmt.Errorf("list the members: %w", err)
	}
	for _, member := range listing.Members {
		// etcd derives a member ID from the current second, so a new one could take that long.
		if member.ID == s.unusedID {
			return &etcdserverpb.Metadata{NodeID: &member.ID, ClusterID: &listing.Header.ClusterId}, nil
		}
		if slices.Contains(member.PeerURLs, ownURL) {
			if _, err := client.MemberRemove(newRequestContext(ctx), member.ID); err != nil {
				return nil, fmt.Errorf("remove the previous member %x: %w", member.ID, err)
			}
		}
	}
	added, err := client.MemberAddAsLearner(newRequestContext(ctx), []string{ownURL})
	if err != nil {
		return nil, fmt.Errorf("add a learner at %s: %w", ownURL, err)
	}
	s.unusedID = added.Member.ID
	return &etcdserverpb.Metadata{NodeID: &added.Member.ID, ClusterID: &added.Header.ClusterId}, nil
}

// listVoterEndpoints returns the client URLs of the voters that answered, even if --peers lacks their addresses.
func listVoterEndpoints(peers map[string]*peerState) (endpoints []string) {
	for _, peer := range peers {
		if peer == nil || !peer.IsVoter {
			continue
		}
		for _, member := range peer.Members {
			if slices.Contains(member.PeerURLs, peer.PeerURL) {
				endpoints = append(endpoints, member.ClientURLs...)
			}
		}
	}
	return endpoints
}
