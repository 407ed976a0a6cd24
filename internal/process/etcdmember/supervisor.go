package etcdmember

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/process/access"
)

// releaseTimeout bounds the wait for the listeners of an etcd that this process has stopped.
const releaseTimeout = 15 * time.Second

// Identity is what a member reports of its coordinator.
type Identity struct {
	Address  string
	Location cluster.Location
}

// supervisor restarts a member within its process for the steps of a promotion, which change the disk only while no etcd uses it.
type supervisor struct {
	config   Config
	policy   access.Policy
	identity Identity
	// steps has the change that the next restart makes.
	steps chan func() error

	mutex  sync.Mutex
	record promotionRecord
	// running is nil while the member waits.
	running *starter
	server  *etcdserver.EtcdServer
	// hasVoted is pb.CoordinatorReport.HasVoted.
	hasVoted bool
	// isPromoted lets the member resume from its fenced disk, until a second voter has joined. It does not outlast the process.
	isPromoted bool
	// acceptedPromotion is the ID of the second step that is queued or has succeeded since the last fence, or 0.
	acceptedPromotion uint64
	// storedReport describes the disk while the member waits, and is nil for an empty or damaged one.
	storedReport *pb.CoordinatorReport
}

// StartSupervised is Start for a member that also serves the steps of a promotion.
func StartSupervised(ctx context.Context, config Config, identity Identity, policy access.Policy, fail func(error)) (stop func(), err error) {
	v := &supervisor{policy: policy, identity: identity, steps: make(chan func() error, 1), record: readPromotionRecord(config.DataDirectory)}
	config.supervisor = v
	v.config = config
	ctx, cancel := context.WithCancel(ctx)
	isVoter, stopRequested, finished := task.NewSignal(), make(chan struct{}), make(chan error, 1)
	var running sync.WaitGroup
	running.Go(func() {
		err := v.run(ctx, isVoter, stopRequested)
		finished <- err
		if err != nil {
			fail(err)
		}
	})
	select {
	case err := <-finished:
		cancel()
		return nil, err
	case <-isVoter:
		return sync.OnceFunc(func() {
			close(stopRequested)
			cancel()
			running.Wait()
		}), nil
	}
}

// run returns nil after stopRequested.
func (v *supervisor) run(ctx context.Context, isVoter task.Signal, stopRequested <-chan struct{}) error {
	for restartedAt := (time.Time{}); ; {
		step, err := v.runMember(ctx, isVoter, stopRequested)
		if listenError, isFound := errors.AsType[*net.OpError](err); isFound && listenError.Op == "listen" && time.Since(restartedAt) < releaseTimeout {
			task.System.Sleep(ctx, retryDelay)
			continue
		}
		if step == nil {
			return err
		}
		restartedAt = time.Now()
		if err := step(); err != nil {
			slog.Error("a step of the promotion failed", "error", err)
		}
	}
}

// runMember starts the member, and returns once it has stopped. It returns a step if the member is to start again.
func (v *supervisor) runMember(ctx context.Context, isVoter task.Signal, stopRequested <-chan struct{}) (step func() error, _ error) {
	memberContext, cancel := context.WithCancel(ctx)
	defer cancel()
	failures, isStarted := make(chan error, 2), make(chan struct{})
	stop := func() {}
	go func() {
		defer close(isStarted)
		stopMember, err := Start(memberContext, v.config, v.policy, func(err error) { failures <- err })
		if err == nil {
			stop = stopMember
			isVoter.Notify()
			err = v.recordVoter(memberContext)
		}
		if err != nil {
			failures <- err
		}
	}()
	var err error
	select {
	case <-stopRequested:
	case step = <-v.steps:
	case err = <-failures:
		if errors.Is(err, errMemberStopped) {
			slog.Warn("the etcd member has stopped, as after a promotion without it, a restore, or damage, and starts again")
			step = func() error { return nil }
		}
	}
	cancel()
	<-isStarted
	if server := v.takeServer(); server != nil && step != nil {
		stopWithoutPeers(server) // Unlike stop, it has no timeout.
	}
	stop()
	return step, err
}

// recordVoter first applies every entry that was committed before this member counted as a voter. It ends the fence of a promoted member.
func (v *supervisor) recordVoter(ctx context.Context) error {
	v.mutex.Lock()
	running, server := v.running, v.server
	v.mutex.Unlock()
	go func() {
		for ctx.Err() == nil {
			if _, err := readRange(newRequestContext(ctx), server, &etcdserverpb.RangeRequest{Key: []byte("/"), CountOnly: true}); err == nil {
				v.mutex.Lock()
				defer v.mutex.Unlock()
				v.hasVoted = v.hasVoted || v.server == server
				return
			}
			task.System.Sleep(ctx, retryDelay)
		}
	}()
	err := v.waitForSecondVoter(ctx, running)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.isPromoted = false; err != nil {
		return err
	}
	return v.saveRecord(promotionRecord{Promotions: v.record.Promotions, ClusterID: uint64(server.Cluster().ID()), MemberID: uint64(server.MemberID())})
}

// saveRecord requires the mutex. It fails only for a change of the fence or the promotions, so that a full disk stops no member.
func (v *supervisor) saveRecord(record promotionRecord) error {
	saved, err := writePromotionRecord(v.config.DataDirectory, record)
	switch {
	case err == nil:
		v.record = saved
	case record.Fence != v.record.Fence || !slices.Equal(record.Promotions, v.record.Promotions):
		return fmt.Errorf("store the promotions of the etcd member: %w", err)
	default:
		slog.Warn("cannot store the ID of the etcd member", "error", err)
	}
	return nil
}

// setServer follows the launch of an etcd. v may be nil.
func (v *supervisor) setServer(running *starter, server *etcdserver.EtcdServer) {
	if v == nil {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.running, v.server = running, server
}

func (v *supervisor) takeServer() *etcdserver.EtcdServer {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	server := v.server
	v.running, v.server, v.storedReport = nil, nil, nil
	return server
}

// fence is the first step of a promotion.
func (v *supervisor) fence(request *pb.PromotionRequest) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	slog.Warn("the etcd member has stopped voting for a promotion")
	v.isPromoted, v.acceptedPromotion, v.storedReport = false, 0, readStoredReport(v.config.DataDirectory)
	return v.saveRecord(promotionRecord{Promotions: v.record.Promotions, Fence: request.Promotion, ClusterID: v.record.ClusterID})
}

// promote is the second step, on the survivor with the newest log.
func (v *supervisor) promote(request *pb.PromotionRequest) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	record := v.record
	v.acceptedPromotion = 0
	if record.Fence != request.Promotion || readStoredReport(v.config.DataDirectory) == nil {
		return fmt.Errorf("the member has the fence %016x, expected %016x and an intact disk", record.Fence, request.Promotion)
	}
	if request.IsMinority && !slices.Contains(record.Promotions, request.Promotion) {
		record.Promotions = append(slices.Clone(record.Promotions), request.Promotion)
	}
	if err := v.saveRecord(record); err != nil {
		return err
	}
	v.storedReport = nil
	if err := makeSoleVoter(v.config.DataDirectory); err != nil {
		return fmt.Errorf("remove the other members from the log: %w", err)
	}
	slog.Warn("the etcd member has the newest surviving log, and continues as the only voter until the others have joined")
	v.isPromoted, v.acceptedPromotion = true, request.Promotion
	return nil
}
