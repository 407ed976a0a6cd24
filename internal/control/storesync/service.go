// Package storesync keeps the cluster's list of object stores true. Any node excludes a store that fails, and
// the node with the oldest open journal adds, refills and readmits stores.
//
// Invariant: a synchronized store has every object that a committed root or a complete snapshot reaches, and every
// store has the objects of the head of its own chain, apart from the expired and deleted data of a full one.
// No clock or test decides either: a wrong suspicion only costs a copy.
package storesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

const (
	// DefaultCopyBytesPerSecond is the default of Dependencies.CopyBytesPerSecond.
	DefaultCopyBytesPerSecond = 200 << 20
	// A store fails a test, which is a listing and an upload of one byte, if that takes testTimeout, and minSlowdownFactor times as long as in another store.
	testTimeout       = 2 * time.Second
	minSlowdownFactor = 10
	// A test that passes within comparisonDelay involves no other store and no other node.
	comparisonDelay = 250 * time.Millisecond
	maxProbeBytes   = 32 << 20
	callTimeout     = testTimeout + time.Second
)

var errTestTimeout = fmt.Errorf("it did not answer within %v", testTimeout)

// ConfigStore is the part of *configstore.Store that a Service uses.
type ConfigStore interface {
	gc.StateReader
	storeidentity.LocationRegistry
	ReadMarkedState(context.Context) (*cluster.State, error)
	AdvanceCheckpointedRevision(ctx context.Context, requiredRevision int64, save func(context.Context, *cluster.State) error) (int64, error)
	WaitUntil(context.Context, func(*cluster.State) bool) (*cluster.State, error)
	Update(context.Context, cluster.Decision) (*cluster.State, error)
}

// TreeStore is the part of *tree.Store that a Service uses.
type TreeStore interface {
	ListUnsharedObjects(ctx context.Context, roots, bases [][]byte, baseObjects objectstore.Store) (tree.UnsharedObjects, error)
	ListPendingObjects(ctx context.Context, roots [][]byte) (minSizeByName map[string]int64, _ error)
	HasCompleteCopy(ctx context.Context, name string, copies objectstore.Store) (bool, error)
	ReadObject(ctx context.Context, name string) ([]byte, error)
	VisitObjectIndexes(ctx context.Context, names []string, visit func([]*tree.ObjectIndex) error) error
	SelectObsoleteObjects(ctx context.Context, indexes []*tree.ObjectIndex, roots [][]byte) (names []string, _ error)
}

// Dependencies are a Service's access to its node.
type Dependencies struct {
	Scheduler   task.Scheduler
	Network     peer.Network
	ConfigStore ConfigStore
	Stores      *storeset.Set
	Pins        *gc.Tracker
	// NewTreeStore returns a store without a cache.
	NewTreeStore func(objectstore.Store) TreeStore
	// IsAuditObjectIntact is audit.IsIntact.
	IsAuditObjectIntact func(name string, content []byte) bool
	// NodeName is the name in the node's journals.
	NodeName string
	// CopyBytesPerSecond bounds the rate at which a joining store is filled.
	CopyBytesPerSecond int64
}

// Service is safe for concurrent use.
type Service struct{ Dependencies }

// NewService returns the service of a node, which must call RunExclusions, and RunJoins for each of its journals.
func NewService(dependencies Dependencies) *Service {
	dependencies.CopyBytesPerSecond = cmp.Or(dependencies.CopyBytesPerSecond, DefaultCopyBytesPerSecond)
	return &Service{dependencies}
}

// CheckStore implements peer.Node.
func (s *Service) CheckStore(ctx context.Context, request *pb.CheckStoreRequest) (*pb.CheckStoreResponse, error) {
	_, err := s.ConfigStore.WaitUntil(ctx, func(state *cluster.State) bool { return state.Stores.Revision >= request.ListRevision })
	if err != nil {
		return nil, err
	}
	response := new(pb.CheckStoreResponse)
	for _, member := range s.Stores.ListMembers() {
		response.ConfiguredStores = append(response.ConfiguredStores, member.Name)
	}
	for _, store := range s.Stores.SelectStores(cluster.StoreSynchronized) {
		response.SynchronizedStores = append(response.SynchronizedStores, store.Name)
	}
	if request.Store != "" {
		err := s.testStore(ctx, request)
		if err == nil && request.UploadBytes > 1 {
			err = s.testUpload(ctx, request)
		}
		if err != nil {
			response.Failure = strings.ToValidUTF8(err.Error(), "")
		}
	}
	return response, ctx.Err()
}

// testStore takes a store as silent only if another one answers several times sooner. Otherwise saturated processors or a
// congested link, which delay all stores, would cost the cluster its second copy.
func (s *Service) testStore(ctx context.Context, request *pb.CheckStoreRequest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var result error
	startTime, isFinished := s.Scheduler.Now(), task.NewSignal()
	s.Scheduler.Go(func() {
		result = s.performTest(ctx, request)
		isFinished.Notify()
	})
	waitForResult := func(timeout time.Duration) bool {
		waitContext, cancel := s.Scheduler.WithTimeout(ctx, max(timeout-s.Scheduler.Since(startTime).Abs(), 0))
		defer cancel()
		return s.Scheduler.Wait(waitContext, isFinished) || task.TryReceive(isFinished)
	}
	if waitForResult(comparisonDelay) {
		return result
	}
	timeout := testTimeout
	if request.Probe == 0 {
		if s.requireOtherStore(ctx, request.Store, 0) != nil {
			return nil
		}
		timeout = max(timeout, minSlowdownFactor*(s.Scheduler.Since(startTime)-comparisonDelay))
	}
	if waitForResult(timeout) {
		return result
	}
	if ctx.Err() != nil {
		return nil
	}
	return errTestTimeout
}

// testUpload fails only if the store refuses as many bytes as it has refused the asking node. A store that is nearly full still accepts a probe.
func (s *Service) testUpload(ctx context.Context, request *pb.CheckStoreRequest) error {
	member := s.Stores.FindMember(request.Store)
	err := s.callWithTimeout(ctx, func(ctx context.Context) error {
		probe, err := storeidentity.WriteLargeProbe(ctx, s.Scheduler, member, int(min(request.UploadBytes, maxProbeBytes)))
		s.Scheduler.Go(func() { s.deleteProbe(ctx, probe, member) })
		return err
	})
	if errors.Is(err, errTestTimeout) {
		return nil
	}
	return err
}

// requireOtherStore fails unless another store than failingName passes its test, and the cluster can continue with that alone.
func (s *Service) requireOtherStore(ctx context.Context, failingName string, minRevision int64) error {
	err := errors.New("no other store is synchronized")
	for _, store := range s.ConfigStore.Snapshot().Stores.Stores {
		if store.Name == failingName || !store.IsSelfSufficient() {
			continue
		}
		request := makeTestRequest(store, minRevision)
		if err = s.callWithTimeout(ctx, func(ctx context.Context) error { return s.performTest(ctx, request) }); err == nil {
			break
		}
	}
	return err
}

// performTest can block without limit, as on a hung mount.
func (s *Service) performTest(ctx context.Context, request *pb.CheckStoreRequest) error {
	member := s.Stores.FindMember(request.Store)
	if member == nil {
		return storeset.ErrNotConfigured
	}
	if request.Probe != 0 {
		if store, _ := s.ConfigStore.Snapshot().Stores.FindStore(member.Name); store.State == cluster.StoreAbsent {
			member.ClearUploadFailure() // Failures from before the join must not end it.
		}
		isFound, err := storeidentity.Probe(request.Probe).IsIn(ctx, member)
		if err == nil && !isFound {
			return errors.New("it lacks an object that another node has just written, so the nodes have different URLs for it")
		}
		return err
	}
	if _, err := member.GetUploadFailure(); err != nil {
		return err
	}
	// An unmounted store must receive no object.
	if request.CheckpointRevision != 0 {
		if err := member.CheckHead(ctx, s.ConfigStore.Snapshot(), request.CheckpointRevision); err != nil {
			return err
		}
	}
	probe, err := storeidentity.WriteProbe(ctx, s.Scheduler, member)
	if err == nil {
		s.Scheduler.Go(func() { s.deleteProbe(ctx, probe, member) })
	}
	return err
}

func (s *Service) deleteProbe(ctx context.Context, probe storeidentity.Probe, member *storeset.Member) {
	ctx, cancel := s.Scheduler.WithTimeout(context.WithoutCancel(ctx), callTimeout)
	defer cancel()
	probe.Delete(ctx, member)
}

// callWithTimeout does not wait for call after testTimeout.
func (s *Service) callWithTimeout(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := s.Scheduler.WithTimeout(ctx, testTimeout)
	defer cancel()
	var result error
	isFinished := task.NewSignal()
	s.Scheduler.Go(func() {
		result = call(ctx)
		isFinished.Notify()
	})
	if !s.Scheduler.Wait(ctx, isFinished) || (result != nil && ctx.Err() != nil) {
		return errTestTimeout
	}
	return result
}

// answer is the reply of one node to CheckStore.
type answer struct {
	nodeName string
	response *pb.CheckStoreResponse
	err      error
}

// limitCall returns the context of a call to the node of journal. It also ends at the seal of that journal.
func (s *Service) limitCall(ctx context.Context, journal *cluster.Journal, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := s.Scheduler.WithTimeout(ctx, timeout)
	s.Scheduler.Go(func() {
		defer cancel()
		_, _ = s.ConfigStore.WaitUntil(ctx, func(state *cluster.State) bool { return !state.IsOpen(journal.ID) })
	})
	return ctx, cancel
}

// askNodes sends request to the node of each of journals.
func (s *Service) askNodes(ctx context.Context, journals []*cluster.Journal, request *pb.CheckStoreRequest) task.Calls[answer] {
	return task.StartCalls(s.Scheduler, len(journals), func(index int) answer {
		ctx, cancel := s.limitCall(ctx, journals[index], callTimeout)
		defer cancel()
		response, err := s.Network.Node(journals[index].Address).CheckStore(ctx, request)
		return answer{journals[index].Node, response, transport.FromRPCError(err)}
	})
}

// askAllNodes returns the answer of each node with an open journal in state, or an error if one is silent.
func (s *Service) askAllNodes(ctx context.Context, state *cluster.State, request *pb.CheckStoreRequest) ([]answer, error) {
	journals := state.ListOpenJournals()
	request.ListRevision = state.Stores.Revision
	calls, answers := s.askNodes(ctx, journals, request), make([]answer, len(journals))
	for range journals {
		index, next := calls.Next()
		if answers[index] = next; next.err != nil {
			return nil, fmt.Errorf("ask node %s: %w", next.nodeName, next.err)
		}
	}
	return answers, nil
}
