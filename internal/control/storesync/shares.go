package storesync

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
)

// difference describes what some roots need beyond their bases.
type difference struct {
	minSizeByName map[string]int64
	// damage hides further objects.
	damage error
	// hasMissed is set if an object was missing, which the walk may have passed over.
	hasMissed bool
}

// observedStore notices the missing objects that a walk passes over.
type observedStore struct {
	objectstore.Store
	hasMissed atomic.Bool
}

func (s *observedStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	data, err := s.Store.ReadAt(ctx, name, offset, length)
	if objectstore.IsAnswer(err) {
		s.hasMissed.Store(true)
	}
	return data, err
}

// walkDifference reads bases from destination.
func (s *Service) walkDifference(ctx context.Context, destination joiningStore, roots, bases [][]byte) (difference, error) {
	source := &observedStore{Store: s.Stores}
	trees := s.NewTreeStore(source)
	unshared, treeError := trees.ListUnsharedObjects(ctx, roots, bases, destination)
	if treeError != nil && !isDamage(treeError) {
		return difference{}, treeError
	}
	pending, err := trees.ListPendingObjects(ctx, roots)
	if err != nil && !isDamage(err) {
		return difference{}, err
	}
	result := difference{map[string]int64{}, cmp.Or(treeError, err), source.hasMissed.Load()}
	for _, name := range slices.AppendSeq(unshared.ListAll(), maps.Keys(pending)) {
		result.minSizeByName[name] = max(unshared.MinSizes[name], pending[name])
	}
	return result, nil
}

// findDestination fails unless the join of share is running.
func (s *Service) findDestination(ctx context.Context, share *pb.JoinShare) (joiningStore, error) {
	state, err := s.ConfigStore.WaitUntil(ctx, func(state *cluster.State) bool { return state.Stores.JoinCount >= share.GetJoinNumber() })
	if err != nil {
		return joiningStore{}, err
	}
	if store, _ := state.Stores.FindStore(share.GetStore()); store.State != cluster.StoreJoining || store.JoinNumber != share.GetJoinNumber() {
		return joiningStore{}, fmt.Errorf("join %d of object store %q has ended", share.GetJoinNumber(), share.GetStore())
	}
	member := s.Stores.FindMember(share.GetStore())
	if member == nil {
		return joiningStore{}, storeset.ErrNotConfigured
	}
	return joiningStore{member}, nil
}

// CompareRoots implements peer.Node.
func (s *Service) CompareRoots(ctx context.Context, request *pb.CompareRootsRequest) (*pb.CompareRootsResponse, error) {
	if len(request.Roots) != len(request.Bases) {
		return nil, fmt.Errorf("the request has %d roots and %d bases, expected equal numbers", len(request.Roots), len(request.Bases))
	}
	destination, err := s.findDestination(ctx, request.Share)
	if err != nil {
		return nil, err
	}
	found, err := s.walkDifference(objectstore.WithSlowTransfers(ctx), destination, request.Roots, request.Bases)
	if err != nil {
		return nil, err
	}
	if found.damage != nil || found.hasMissed {
		return new(pb.CompareRootsResponse), nil
	}
	response := &pb.CompareRootsResponse{IsComplete: true, Objects: slices.Sorted(maps.Keys(found.minSizeByName))}
	for _, name := range response.Objects {
		response.MinSizes = append(response.MinSizes, found.minSizeByName[name])
	}
	return response, nil
}

// CopyObject implements peer.Node. It stores only an intact object, so a call that outlasts its join can leave only garbage.
func (s *Service) CopyObject(ctx context.Context, request *pb.CopyObjectRequest) (*pb.CopyObjectResponse, error) {
	if !snapshot.IsTreeObjectName(request.Object) {
		return nil, fmt.Errorf("object %q belongs to no tree", request.Object)
	}
	destination, err := s.findDestination(ctx, request.Share)
	if err != nil {
		return nil, err
	}
	ctx = objectstore.WithSlowTransfers(ctx)
	data, err := s.NewTreeStore(s.Stores).ReadObject(ctx, request.Object)
	if err != nil && !isDamage(err) {
		return nil, err
	}
	if !treeformat.IsIntactObject(data) {
		return new(pb.CopyObjectResponse), nil
	}
	if err := destination.Put(ctx, request.Object, data); err != nil {
		return nil, err
	}
	return &pb.CopyObjectResponse{CopiedBytes: int64(len(data))}, nil
}
