// Package storesync keeps the cluster's list of object stores true. Any node excludes a store that fails, and
// the node with the oldest open journal adds, refills and readmits stores.
//
// Invariant: a synchronized store has every object that a committed root or a complete snapshot reaches, and every
// store has the objects of the head of its own chain. No clock or test decides either: a wrong suspicion only costs a copy.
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
	// A store fails a test, which is a listing and an upload of one byte, if that takes testTimeout.
	testTimeout = 2 * time.Second
	callTimeout = testTimeout + time.Second
)

var errTestTimeout = fmt.Errorf("it did not answer within %v", testTimeout)

// ConfigStore is the part of *configstore.Store that a Service uses.
type ConfigStore interface {
	gc.StateReader
	storeidentity.LocationRegistry
	ReadMarkedState(context.Context) (*cluster.State, error)
	WaitUntil(context.Context, func(*cluster.State) bool) (*cluster.State, error)
	Update(context.Context, cluster.Decision) (*cluster.State, error)
}

// TreeStore is the part of *tree.Store that a Service uses.
type TreeStore interface {
	ListUnsharedObjects(ctx context.Context, roots, bases [][]byte, baseObjects objectstore.Store) (tree.UnsharedObjects, error)
	ListPendingObjects(ctx context.Context, roots [][]byte) ([]string, error)
	ReadObject(ctx context.Context, name string) ([]byte, error)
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
		if err := s.testStore(ctx, request); err != nil {
			response.Failure = strings.ToValidUTF8(err.Error(), "")
		}
	}
	return response, ctx.Err()
}

// testStore returns within testTimeout, even if the store is a hung mount.
func (s *Service) testStore(ctx context.Context, request *pb.CheckStoreRequest) error {
	member := s.Stores.FindMember(request.Store)
	if member == nil {
		return storeset.ErrNotConfigured
	}
	if request.Probe != 0 {
		member.RecordUploadResult(nil) // Earlier failures must not end the join.
	} else if err := member.GetUploadFailure(); err != nil {
		return err
	}
	return s.callWithTimeout(ctx, func(ctx context.Context) error {
		if request.Probe != 0 {
			isFound, err := storeidentity.Probe(request.Probe).IsIn(ctx, member)
			if err == nil && !isFound {
				return errors.New("it lacks an object that another node has just written, so the nodes have different URLs for it")
			}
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
	})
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

// askNodes sends request to the node of each of journals.
func (s *Service) askNodes(ctx context.Context, journals []*cluster.Journal, request *pb.CheckStoreRequest) task.Calls[answer] {
	return task.StartCalls(s.Scheduler, len(journals), func(index int) answer {
		ctx, cancel := s.Scheduler.WithTimeout(ctx, callTimeout)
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
