package storesync

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// voterCount is the number of other nodes that test a suspected store.
	voterCount = 3
	// minTestInterval bounds the requests that a slow store causes.
	minTestInterval  = time.Second
	exclusionTimeout = 15 * time.Second
)

// RunExclusions tests each store whose calls fail or are slow, and excludes it if most nodes agree, until ctx ends.
func (s *Service) RunExclusions(ctx context.Context) {
	for s.Scheduler.Wait(ctx, s.Stores.Suspected()) {
		for _, store := range s.Stores.SelectStores(cluster.StoreSynchronized, cluster.StoreJoining) {
			if member := s.Stores.FindMember(store.Name); member == nil || member.TakeSuspicion() {
				s.excludeIfFailing(ctx, store)
			}
		}
		s.Scheduler.Sleep(ctx, minTestInterval)
	}
}

// makeTestRequest returns the request that tests store. A synchronized one must have a checkpoint of minRevision.
func makeTestRequest(store cluster.Store, minRevision int64) *pb.CheckStoreRequest {
	request := &pb.CheckStoreRequest{Store: store.Name}
	if store.State == cluster.StoreSynchronized {
		request.CheckpointRevision = max(minRevision, 1)
	}
	return request
}

// excludeIfFailing does nothing for the last store that is self-sufficient.
func (s *Service) excludeIfFailing(ctx context.Context, store cluster.Store) {
	if s.Stores.GetList(s.ConfigStore.Snapshot()).MayLeave(store.Name) {
		s.excludeAfter(ctx, store, func(context.Context) error { return nil })
	}
}

// replaceIfFailing is excludeIfFailing for a node with confirmed stores. It also lets a store that lacks only its first checkpoint replace the last self-sufficient one.
func (s *Service) replaceIfFailing(ctx context.Context, store cluster.Store) {
	list := s.Stores.GetList(s.ConfigStore.Snapshot())
	index := slices.IndexFunc(list.Stores, func(other cluster.Store) bool { return other.AwaitsCheckpoint })
	if list.MayLeave(store.Name) || index < 0 || s.Stores.FindMember(list.Stores[index].Name) == nil {
		s.excludeIfFailing(ctx, store)
		return
	}
	s.excludeAfter(ctx, store, func(ctx context.Context) error {
		return s.saveFirstCheckpoint(ctx, s.Stores.FindMember(list.Stores[index].Name), s.Stores.AppendCheckpoint)
	})
}

// excludeAfter calls prepare, and then excludes store, if that fails its test.
func (s *Service) excludeAfter(ctx context.Context, store cluster.Store, prepare func(context.Context) error) {
	ctx, cancel := s.Scheduler.WithTimeout(ctx, exclusionTimeout)
	defer cancel()
	// The flags of a node are the operator's decision, so they need no vote.
	failure := storeset.ErrNotConfigured
	if member := s.Stores.FindMember(store.Name); member != nil {
		request := makeTestRequest(store, member.GetMissingRevision())
		failedBytes, uploadFailure := member.GetUploadFailure()
		request.UploadBytes = uint64(failedBytes)
		// A join needs the uploads of every node, so one failure is enough. Otherwise flushes would wait for a vote after each new join.
		if failure = uploadFailure; failure == nil || store.State != cluster.StoreJoining {
			failure = s.findSharedFailure(ctx, request)
		}
		if failure == nil {
			return
		}
	}
	if s.ConfigStore.Snapshot().Stores.HasLeft(store) {
		return
	}
	var minRevision int64
	err := prepare(ctx)
	if err == nil {
		// This only reads the revision. Each node that waits for the store gets here at once, so none may list the whole state.
		minRevision, err = s.ConfigStore.AdvanceCheckpointedRevision(ctx, 0, s.Stores.SaveCheckpoint)
	}
	if err == nil {
		err = s.requireOtherStore(ctx, store.Name, minRevision)
	}
	if err == nil {
		_, err = s.ConfigStore.Update(ctx, cluster.ExcludeStore(store, fmt.Sprintf("node %s: %v", s.NodeName, failure)))
	}
	if err != nil {
		slog.Warn("cannot exclude a failing object store", "store", store.Name, "failure", failure, "error", err)
		return
	}
	slog.Error("excluded an object store; the history is not copied to it until it returns", "store", store.Name, "failure", failure)
}

// findSharedFailure returns the failure of this node's test, if isFailureShared.
func (s *Service) findSharedFailure(ctx context.Context, request *pb.CheckStoreRequest) error {
	delayContext, endDelay := context.WithCancel(ctx)
	defer endDelay()
	var hasPassed atomic.Bool
	ownTest := task.StartCalls(s.Scheduler, 1, func(int) error {
		defer endDelay()
		err := s.testStore(ctx, request)
		hasPassed.Store(err == nil)
		return err
	})
	if s.Scheduler.Sleep(delayContext, comparisonDelay); hasPassed.Load() || !s.isFailureShared(ctx, request) {
		return nil
	}
	_, failure := ownTest.Next()
	return failure
}

// isFailureShared reports whether the test fails on more nodes than it passes on, among a few others and this one, which counts as failing. So one
// node without access cannot cost the cluster its second copy. That node fails its flushes, and loses its ranges.
func (s *Service) isFailureShared(ctx context.Context, request *pb.CheckStoreRequest) bool {
	voters := slices.DeleteFunc(s.ConfigStore.Snapshot().ListOpenJournals(), func(journal *cluster.Journal) bool { return journal.Node == s.NodeName })
	s.Scheduler.Random().Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
	voters = voters[:min(len(voters), voterCount)]
	calls, failureMargin := s.askNodes(ctx, voters, request), 1
	for remainingCount := len(voters); remainingCount > 0 && failureMargin <= remainingCount; remainingCount-- {
		switch _, next := calls.Next(); {
		case next.err != nil: // It may have failed with its site.
		case next.response.Failure != "":
			failureMargin++
		default:
			failureMargin--
		}
	}
	return failureMargin > 0
}
