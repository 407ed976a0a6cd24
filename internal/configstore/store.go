// Package configstore keeps the cluster state in etcd. Every server mirrors the
// whole state in memory, decides from the mirror, and commits its decisions by
// compare-and-swap, so a stale mirror can delay a change but not corrupt it.
package configstore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

const (
	// etcd holds a proposal that went to a dead leader for 7 s, so requests are
	// abandoned early, with a timeout that grows for a store that is merely slow.
	minRequestTimeout = 200 * time.Millisecond
	maxRequestTimeout = 5 * time.Second
	retryDelay        = 10 * time.Millisecond
	maxRetryDelay     = 250 * time.Millisecond
	// A request is blocked after this many failures, which take about 2 s if they are timeouts.
	blockedAttemptCount = 6
)

// Store is a connection to the config store, with its mirror.
type Store struct {
	// members has one client for each endpoint, so that a paused member can be bypassed.
	members      []*clientv3.Client
	preferred    atomic.Int32
	cancel       context.CancelFunc
	blockedCount atomic.Int32
	attempts     sync.Map // The keys are the *context.CancelFunc of the running requests.

	// MinimizesLag, if set before Load, makes the mirror receive each revision from
	// every member, and publish it at once. It is too costly to set on every server.
	MinimizesLag bool
	// resumeSignals has one signal for each member, which restarts a watch that was redundant.
	resumeSignals  []clock.Signal
	silenceLimiter *rate.Limiter
	mirrorMutex    sync.Mutex
	sourceMember   int // The member that delivered the latest revision.
	current        atomic.Pointer[snapshot]
	// unpublished, unless nil, is the state at receivedRevision. It waits for snapshotLimiter.
	unpublished      *cluster.State
	receivedRevision atomic.Int64
	snapshotLimiter  *rate.Limiter

	// identity is set by the first read of the state.
	identity     atomic.Pointer[identity]
	replaced     chan struct{}
	markReplaced func()
	// Redial returns a new Store for the same endpoints.
	Redial func() (*Store, error)
}

// Dial prepares connections to the etcd endpoints (host:port). It does not wait for them.
func Dial(endpoints []string, tlsConfig *tls.Config) (*Store, error) {
	if len(endpoints) == 0 {
		return nil, fmt.Errorf("no etcd endpoint is configured")
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &Store{cancel: cancel, replaced: make(chan struct{}), Redial: func() (*Store, error) { return Dial(endpoints, tlsConfig) }}
	s.silenceLimiter = rate.NewLimiter(rate.Every(silenceReportInterval), silenceReportBurst)
	s.markReplaced = sync.OnceFunc(func() { close(s.replaced) })
	reconnect := grpc.WithConnectParams(grpc.ConnectParams{MinConnectTimeout: 2 * time.Second,
		Backoff: backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: time.Second}})
	for _, endpoint := range endpoints {
		member, err := clientv3.New(clientv3.Config{
			Endpoints: []string{endpoint}, TLS: tlsConfig, Context: ctx, Logger: zap.NewNop(),
			DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 3 * time.Second, DialOptions: []grpc.DialOption{reconnect},
		})
		if err != nil {
			s.Close()
			return nil, fmt.Errorf("configure etcd endpoint %s: %w", endpoint, err)
		}
		s.members, s.resumeSignals = append(s.members, member), append(s.resumeSignals, clock.NewSignal())
	}
	return s, nil
}

// Close ends the mirror and the connections.
func (s *Store) Close() {
	s.cancel()
	for _, member := range s.members {
		_ = member.Close()
	}
}

// CreateCluster initializes the config store, unless that was done before.
func (s *Store) CreateCluster(ctx context.Context, rangeCount int) error {
	config := marshalMessage(&pb.ClusterConfig{FormatVersion: formatVersion, Id: rand.Uint64(), RangeCount: uint32(rangeCount)})
	return s.retry(ctx, "create the cluster", minRequestTimeout, func(ctx context.Context, member *clientv3.Client) error {
		// Under a NOSPACE alarm, etcd refuses a transaction with a put in either branch.
		existing, err := member.Get(ctx, clusterKey)
		if err != nil || existing.Count > 0 {
			return err
		}
		_, err = member.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(clusterKey), "=", 0)).
			Then(clientv3.OpPut(clusterKey, config)).Commit()
		return err
	})
}

// pickMember returns the preferred member, or the next one that is connected.
func (s *Store) pickMember() int {
	preferred := int(s.preferred.Load())
	for offset := range s.members {
		index := (preferred + offset) % len(s.members)
		if s.members[index].ActiveConnection().GetState() == connectivity.Ready {
			return index
		}
	}
	return preferred
}

// IsBlocked reports whether a running request has failed repeatedly.
func (s *Store) IsBlocked() bool { return s.blockedCount.Load() > 0 }

// RetryRequests ends the running attempt of each request. Call it when etcd has a
// new leader, because an attempt that went to the previous one gets no answer.
func (s *Store) RetryRequests() {
	for cancel := range s.attempts.Range {
		(*cancel.(*context.CancelFunc))()
	}
}

// requestFunc is one attempt of an idempotent request.
type requestFunc func(context.Context, *clientv3.Client) error

// retry runs request until it succeeds or ctx ends.
func (s *Store) retry(ctx context.Context, operation string, timeout time.Duration, request requestFunc) error {
	return s.runAttempts(ctx, operation, timeout, request, &s.blockedCount)
}

// retryAdvisory is retry for a request on which no work waits. Its failures do
// not count for IsBlocked, so they get no node sealed.
func (s *Store) retryAdvisory(ctx context.Context, operation string, request requestFunc) error {
	return s.runAttempts(ctx, operation, minRequestTimeout, request, new(atomic.Int32))
}

func (s *Store) runAttempts(
	ctx context.Context, operation string, timeout time.Duration, request requestFunc, blockedCount *atomic.Int32,
) error {
	for attempt := 1; ; attempt++ {
		index := s.pickMember()
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		s.attempts.Store(&cancel, nil)
		err := request(attemptContext, s.members[index])
		s.attempts.Delete(&cancel)
		if errors.Is(attemptContext.Err(), context.DeadlineExceeded) {
			timeout = max(timeout, min(timeout*5/4, maxRequestTimeout))
		}
		cancel()
		if err == nil {
			return nil
		}
		s.preferred.Store(int32((index + 1) % len(s.members)))
		if attempt == blockedAttemptCount {
			blockedCount.Add(1)
			defer blockedCount.Add(-1)
		}
		if attempt%16 == 0 {
			slog.Warn("config store request keeps failing", "operation", operation, "attempts", attempt, "error", err)
		}
		if !clock.Sleep(ctx, min(retryDelay*time.Duration(attempt), maxRetryDelay)) {
			return fmt.Errorf("%s: %w (last error: %w)", operation, ctx.Err(), err)
		}
	}
}
