// Package etcdmember runs a coordinator's member of the embedded config store.
//
// Invariant: a member never votes with state that it may have forgotten. It
// cannot tell an intact disk from an old one, so if the other members have a
// quorum, it discards its disk and joins them as a learner with a new ID. If
// they have none but intersect every quorum, as 3 of 6 do, it recovers: see recovery.go.
// Otherwise it waits for all of them, and only the majority with the newest logs
// resumes from its disks. journal/decisions/coordinator-rejoin.md has the proof.
package etcdmember

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/url"
	"time"

	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"

	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/process/access"
)

// Config describes a member. Addresses are host:port.
type Config struct {
	Name          string
	DataDirectory string
	ClientListen  string
	PeerListen    string
	// Peers has the peer address of each member by name, this one included.
	Peers map[string]string
	// ElectionTimeout is the silence after which the members replace their leader.
	ElectionTimeout time.Duration
	// HistoryRetention is the age at which superseded revisions are compacted.
	HistoryRetention time.Duration
	// QuotaBytes is the database size at which etcd refuses writes.
	QuotaBytes int64
	// OnLeaderChange is called whenever the member learns of a new leader.
	OnLeaderChange func()
	// OnStart, unless nil, receives a function that reports whether the started member reaches a majority of the voters.
	OnStart func(reachVoters func(context.Context) bool)

	// supervisor is nil unless StartSupervised runs the member.
	supervisor *supervisor
	// diskMeter defaults to one that measures the real disk.
	diskMeter *diskMeter
	// waitForExit defaults to the function of that name.
	waitForExit func(ctx context.Context, peerURL string) bool
	// peerTLS applies without an identity, and defaults to a certificate that etcd generates.
	peerTLS etcdtransport.TLSInfo
}

const (
	stopTimeout              = 2 * time.Second
	attestationCheckInterval = 100 * time.Millisecond
	// If a sync outlasts Raft's own timeout, the leader resigns and every campaign expires. leaderMonitor
	// starts the elections instead. A longer timeout would raise etcd's minimum lease above 3 s.
	minRaftTimeout = 2 * time.Second
	// requestTimeout is short because etcd holds a proposal that went to a dead leader for 7 s.
	requestTimeout = time.Second
	// slowRequestTimeout is for a request that dials a member, or reads its log.
	slowRequestTimeout = 5 * time.Second
	retryDelay         = 20 * time.Millisecond
)

// errMemberStopped means that etcd has stopped by itself, as it does when it learns of its removal.
var errMemberStopped = errors.New("the etcd member stopped")

// starter holds what a member needs until its etcd runs.
type starter struct {
	Config
	settings  *embed.Config
	clientTLS *tls.Config
	identity  *security.Identity // It is nil without certificates.
	// peerClient probes the other members. prepareStart sets it.
	peerClient *http.Client
	// stopPeerServer ends the peer server of the last launchEtcd.
	stopPeerServer func()
	// histories belongs to the etcd of the last launchEtcd.
	histories *historyMonitor
	// unusedID is a learner that this process added and never started.
	unusedID uint64
	// joinVoters is the result of readJoinVoters. prepareStart sets it.
	joinVoters map[string]string
}

// Start returns when the member is a voter. It calls fail if the member later stops by itself.
func Start(ctx context.Context, config Config, policy access.Policy, fail func(error)) (stop func(), err error) {
	// etcd opens connections until it has stopped, which can be after the end of ctx.
	settingsContext, releaseSettings := context.WithCancel(context.WithoutCancel(ctx))
	var member *embed.Etcd
	defer func() {
		if member == nil {
			releaseSettings()
		}
	}()
	settings, err := newSettings(settingsContext, config, policy)
	if err != nil {
		return nil, err
	}
	verifier := newEntryVerifier()
	settings.GRPCAdditionalServerOptions = append(settings.GRPCAdditionalServerOptions,
		grpc.ChainUnaryInterceptor(verifier.verifyCall), grpc.ChainStreamInterceptor(verifier.verifyStream))
	meter := cmp.Or(config.diskMeter, newDiskMeter())
	s := &starter{Config: config, settings: settings, clientTLS: policy.Identity.NewMutualConfig(), identity: policy.Identity, stopPeerServer: func() {}}
	monitor := &leaderMonitor{
		voters: &voterLinks{clientTLS: s.clientTLS, meter: meter, links: map[types.ID]*voterLink{}},
		meter:  meter, readTimeout: config.ElectionTimeout / readTimeoutDivisor, waitForExit: waitForExit,
	}
	if config.waitForExit != nil {
		monitor.waitForExit = config.waitForExit
	}
	settings.ServiceRegister = func(server *grpc.Server) {
		registerService(server, monitor)
		config.supervisor.registerService(server)
	}
	member, err = s.startEtcd(ctx)
	if err != nil {
		return nil, fmt.Errorf("start etcd member %q in %s: %w", config.Name, config.DataDirectory, err)
	}
	config.supervisor.setServer(s, member.Server)
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		err := errMemberStopped
		select {
		case cause := <-member.Err():
			err = fmt.Errorf("a listener of the etcd member failed: %w", cause)
		case <-member.Server.StopNotify():
		}
		cancel(err)
		fail(err)
		<-member.Server.StopNotify()
		releaseSettings()
	}()
	stop = func() {
		cancel(nil)
		closeEtcd(member)
		s.stopPeerServer()
	}
	go enforceStreamTimeout(ctx, member.Server)
	go meter.run(ctx, config.DataDirectory)
	monitor.startCampaigner(ctx, member.Server)
	if err = promote(ctx, member.Server); err == nil {
		err = errors.Join(s.leaveIfRemoved(ctx, member.Server), removeJoinVoters(config.DataDirectory))
	}
	if err == nil {
		err = startCompactor(ctx, member.Server, config.HistoryRetention)
	}
	if err != nil {
		stop()
		return nil, err
	}
	_ = recordAddresses(ctx, member.Server) // The next member that starts retries.
	_ = confirmVoters(ctx, member.Server)   // The leader retries.
	go confirmVotersAsLeader(ctx, member.Server)
	// A file that was created after this start would otherwise attest the next one.
	go task.System.Repeat(ctx, attestationCheckInterval, func() { consumeAttestation(config.DataDirectory) })
	go task.System.Repeat(ctx, quotaCheckInterval, func() {
		_ = guardCall(ctx, member.Server, func(ctx context.Context) error { // It fails only when the member stops.
			reclaimSpace(ctx, member.Server)
			return nil
		})
	})
	// etcd closes its database only after an attached function has returned.
	member.Server.GoAttach(func() { maintainChecksum(member.Server, config.DataDirectory, verifier) })
	go monitor.run(ctx, config.OnLeaderChange)
	go monitor.avoidSlowLeadership(ctx)
	if config.OnStart != nil {
		config.OnStart(monitor.voters.reachMajority)
	}
	return stop, nil
}

func toURLs(address string) []url.URL { return []url.URL{{Scheme: peerScheme, Host: address}} }

func toPeerURL(address string) string { return toURLs(address)[0].String() }

func newSettings(ctx context.Context, config Config, policy access.Policy) (*embed.Config, error) {
	peerHost, _, err := net.SplitHostPort(config.Peers[config.Name])
	if err != nil {
		return nil, fmt.Errorf("--peers has no HOST:PORT for this coordinator's name %q", config.Name)
	}
	clientHost, clientPort, err := net.SplitHostPort(config.ClientListen)
	if err != nil {
		return nil, fmt.Errorf("parse --etcd-listen: %w", err)
	}
	if clientHost == "" || net.ParseIP(clientHost).IsUnspecified() {
		clientHost = peerHost
	}
	// etcd binds only to IP addresses, unlike the other listeners.
	clientListen, err := net.ResolveTCPAddr("tcp", config.ClientListen)
	if err != nil {
		return nil, fmt.Errorf("resolve --etcd-listen: %w", err)
	}
	peerListen, err := net.ResolveTCPAddr("tcp", config.PeerListen)
	if err != nil {
		return nil, fmt.Errorf("resolve --peer-listen: %w", err)
	}
	settings := embed.NewConfig()
	settings.Name, settings.Dir = config.Name, config.DataDirectory
	settings.ListenClientUrls, settings.AdvertiseClientUrls = toURLs(clientListen.String()), toURLs(net.JoinHostPort(clientHost, clientPort))
	settings.ListenPeerUrls, settings.AdvertisePeerUrls = toURLs(peerListen.String()), toURLs(config.Peers[config.Name])
	settings.InitialCluster = config.Name + "=" + toPeerURL(config.Peers[config.Name])
	settings.ElectionMs = uint(max(config.ElectionTimeout, minRaftTimeout).Milliseconds())
	settings.TickMs = uint(config.ElectionTimeout.Milliseconds()) / 10
	settings.QuotaBackendBytes = config.QuotaBytes
	// The strict check refuses a change for 5 s after any reconnect. Every change
	// here is safe without it: a member removes only itself, and is promoted while it runs. Remove makes its own check.
	settings.StrictReconfigCheck = false
	// Each member applies its own limit to the log, so one that depended on --peers would let their memberships diverge.
	settings.MaxLearners = math.MaxInt32
	settings.EnableGRPCGateway = false
	settings.GRPCAdditionalServerOptions = []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(refuseOutdatedJoin, config.supervisor.refuseUntilJoined), grpc.ChainStreamInterceptor(config.supervisor.refuseStreamUntilJoined),
	}
	settings.PeerTLSInfo = config.peerTLS
	logger, err := newLogger()
	if err != nil {
		return nil, fmt.Errorf("create etcd's logger: %w", err)
	}
	settings.ZapLoggerBuilder = embed.NewZapLoggerBuilder(logger)
	if err := errors.Join(secureEtcd(ctx, settings, policy), settings.Validate()); err != nil {
		return nil, err
	}
	return settings, settings.PeerSelfCert()
}

// promote returns when the member serves clients, and its disk lists it as a voter.
func promote(ctx context.Context, server *etcdserver.EtcdServer) error {
	// A new member does not know that it is a learner until it is ready.
	select {
	case <-server.ReadyNotify():
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return guardCall(ctx, server, func(ctx context.Context) error {
		for attempt := 1; server.IsLearner(); attempt++ {
			requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
			_, err := server.PromoteMember(requestContext, uint64(server.MemberID()))
			if cancel(); attempt%32 == 0 {
				slog.Warn("the etcd learner is not yet promoted", "error", err)
			}
			if !task.System.Sleep(ctx, retryDelay) {
				return context.Cause(ctx)
			}
		}
		// etcd commits its database every 100 ms. Until then, the disk would still rank as a learner's.
		server.Backend().ForceCommit()
		slog.Info("the etcd member is a voter", "member", server.MemberID().String())
		return nil
	})
}

func abortEtcd(member *embed.Etcd) {
	member.Server.HardStop() // Close alone would first wait until the member is ready.
	member.Close()
}

func closeEtcd(member *embed.Etcd) {
	// Close transfers the leadership, and waits for peers that may be stopping too.
	closed := make(chan struct{})
	go func() {
		member.Close()
		close(closed)
	}()
	select {
	case <-closed:
	case <-time.After(stopTimeout):
	}
}
