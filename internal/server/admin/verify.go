package admin

import (
	"cmp"
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

const (
	maxVerifiedSnapshotRanges = 8
	// indexCheckBatchSize is the number of listed objects whose indexes are checked together.
	indexCheckBatchSize = 1024
)

// VerifyRange implements peer.Node.
func (s *Service) VerifyRange(ctx context.Context, request *pb.VerifyRangeRequest) (*pb.VerifyRangeResponse, error) {
	owner, err := s.getOwner()
	if err != nil {
		return nil, err
	}
	if request.Snapshot != 0 {
		return s.verifyEachStore(ctx, func(ctx context.Context) (*pb.VerifyRangeResponse, error) { return s.verifySnapshot(ctx, request) })
	}
	if rangeCount := len(s.configStore.Snapshot().Ranges); int(request.Range) >= rangeCount {
		return nil, series.Errorf(series.CodeInvalid, "verify range %d: the cluster has %d ranges", request.Range, rangeCount)
	}
	hold := s.pins.NewHold(owner.GetJournal().ID)
	defer hold.Release()
	state := hold.PinRange(request.Range)
	if state.IsPartial && state.Ranges[request.Range].Owner != owner.GetJournal().ID {
		return s.forwardVerification(ctx, state, request)
	}
	root := state.Ranges[request.Range].Root
	return s.verifyEachStore(ctx, func(ctx context.Context) (*pb.VerifyRangeResponse, error) {
		result := tree.Verification{SkipsLeaves: request.SkipLeaves}
		if err := s.trees.VerifyRange(ctx, request.Range, root, &result); err != nil {
			return nil, err
		}
		response := &pb.VerifyRangeResponse{DamageDigest: result.ComputeDigest(), RepairSavesLeaves: true}
		addVerification(response, &result)
		return response, nil
	})
}

// verifyAndRepair is storeset.Set.VerifyEach, which writes to a store unless the cluster has only one.
func (s *Service) verifyAndRepair(ctx context.Context, verify func(context.Context) error) (repairedCount uint64, _ error) {
	if len(s.objects.ListMembers()) > 1 {
		if _, err := s.waitUntilWritable(ctx); err != nil {
			return 0, err
		}
	}
	return s.objects.VerifyEach(ctx, verify)
}

// verifyEachStore returns the last response. Each has the damage that no store can repair.
func (s *Service) verifyEachStore(ctx context.Context, verify func(context.Context) (*pb.VerifyRangeResponse, error),
) (response *pb.VerifyRangeResponse, _ error) {
	repairedCount, err := s.verifyAndRepair(ctx, func(ctx context.Context) (err error) {
		response, err = verify(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	response.RepairedObjectCount = repairedCount
	return response, nil
}

// forwardVerification calls the owner of a range, which is the only node with its current root.
func (s *Service) forwardVerification(
	ctx context.Context, state *cluster.State, request *pb.VerifyRangeRequest,
) (*pb.VerifyRangeResponse, error) {
	owner := state.Ranges[request.Range].Owner
	unavailable := series.Errorf(series.CodeUnavailable, "range %d has no running owner", request.Range)
	// After a restart, the owner can be an earlier journal of this node.
	if !state.IsOpen(owner) || state.Journals[owner].Address == s.address {
		return nil, unavailable
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.scheduler.Go(func() {
		defer cancel()
		_, _ = s.configStore.WaitUntil(ctx, func(state *cluster.State) bool { return !state.IsOpen(owner) })
	})
	response, err := s.network.Node(state.Journals[owner].Address).VerifyRange(ctx, request)
	if ctx.Err() != nil {
		return nil, unavailable
	}
	return response, transport.FromRPCError(err)
}

// MeasureStore implements peer.Node. Of several stores, it describes the largest, and the damage of all.
func (s *Service) MeasureStore(ctx context.Context, request *pb.MeasureStoreRequest) (*pb.MeasureStoreResponse, error) {
	largest := new(pb.MeasureStoreResponse)
	var repairedIndexCount uint64
	var damages []*pb.Damage
	repairedCount, err := s.verifyAndRepair(ctx, func(ctx context.Context) error {
		response, err := s.measureStore(storeset.WithGarbageReads(ctx), request)
		if err != nil {
			return err
		}
		if repairedIndexCount += response.RepairedObjectCount; response.SizeBytes >= largest.SizeBytes {
			largest = response
		}
		damages = append(damages, response.Damages...)
		return nil
	})
	slices.SortStableFunc(damages, func(a, b *pb.Damage) int { return cmp.Compare(a.Object, b.Object) })
	largest.Damages = slices.CompactFunc(damages, func(a, b *pb.Damage) bool { return a.Object == b.Object })
	largest.RepairedObjectCount = repairedCount + repairedIndexCount
	return largest, err
}

func (s *Service) measureStore(ctx context.Context, request *pb.MeasureStoreRequest) (*pb.MeasureStoreResponse, error) {
	if request.ChecksIndexes {
		if err := s.objects.RepairUnreferenced(ctx, s.isAuditObjectIntact); err != nil {
			return nil, err
		}
	}
	response := new(pb.MeasureStoreResponse)
	var unchecked []string
	sizeByName := map[string]int64{}
	countIndex := func(index *tree.ObjectIndex) {
		response.IndexBytes += uint64(max(sizeByName[index.Name]-treeformat.ExtentList(index.Extents).SumBytes(), 0))
	}
	checkIndexes := func() error {
		damages, err := s.findDamagedIndexes(ctx, unchecked, countIndex)
		for index := 0; index < len(damages) && err == nil; index++ {
			err = s.repairIndex(ctx, damages[index], response)
		}
		unchecked = nil
		clear(sizeByName)
		return err
	}
	for info, err := range s.objects.List(ctx, "") {
		if err == nil && len(unchecked) == indexCheckBatchSize {
			err = checkIndexes()
		}
		if err != nil {
			return nil, err
		}
		response.ObjectCount++
		response.SizeBytes += uint64(info.Size)
		if request.ChecksIndexes && snapshot.IsTreeObjectName(info.Name) {
			unchecked, sizeByName[info.Name] = append(unchecked, info.Name), info.Size
		}
	}
	return response, checkIndexes()
}

// repairIndex adds damage to response, unless it can repair that.
func (s *Service) repairIndex(ctx context.Context, damage *pb.Damage, response *pb.MeasureStoreResponse) error {
	owner, err := s.getOwner()
	if err == nil {
		err = owner.WaitUntilStoreConfirmed(ctx)
	}
	if err != nil {
		return err
	}
	isRepaired, err := s.trees.RepairIndex(ctx, damage.Object)
	if isRepaired {
		response.RepairedObjectCount++
	} else {
		response.Damages = append(response.Damages, damage)
	}
	return err
}

func addVerification(response *pb.VerifyRangeResponse, result *tree.Verification) {
	response.StreamCount += result.StreamCount
	response.PointCount += result.PointCount
	response.DamageCount += uint64(len(result.Damages))
	for _, sizeBytes := range result.ReachableBytes {
		response.ReachableBytes += uint64(sizeBytes)
	}
	for _, damage := range result.Damages {
		reported := &pb.Damage{Range: damage.Range, Interval: pb.NewInterval(damage.Interval),
			Message: series.AsError(damage.Err).WithPrefix("%s", damage.Kind).Message}
		if damage.Stream.ID != (series.StreamID{}) {
			reported.Stream = pb.NewStream(damage.Stream)
		}
		response.Damages = append(response.Damages, reported)
	}
}

// verifySnapshot checks what request.Snapshot does not share with its base.
func (s *Service) verifySnapshot(ctx context.Context, request *pb.VerifyRangeRequest) (*pb.VerifyRangeResponse, error) {
	id := series.SnapshotID(request.Snapshot)
	roots, err := snapshot.ReadManifest(ctx, s.objects, id) // The cache could hide its damage.
	if err != nil {
		return nil, s.snapshots.ExplainFailure(ctx, id, err)
	}
	bases := make([][]byte, len(roots))
	if record := s.configStore.Snapshot().FindSnapshot(id); record == nil || !record.IsPartial { // A copy shares nothing.
		if bases, err = s.loadBaseRoots(ctx, series.SnapshotID(request.BaseSnapshot)); err != nil {
			return nil, err
		}
	}
	results := make([]tree.Verification, len(roots))
	err = s.scheduler.ForEach(ctx, len(roots), maxVerifiedSnapshotRanges, func(ctx context.Context, index int) error {
		if len(request.SnapshotRanges) > 0 && !slices.Contains(request.SnapshotRanges, uint32(index)) {
			return nil
		}
		result := tree.Verification{SkipsLeaves: request.SkipLeaves, VerifiedRoot: bases[index]}
		err := s.trees.VerifyRange(ctx, uint32(index), roots[index], &result)
		results[index].Damages = result.Damages
		return err
	})
	if err != nil {
		return nil, err
	}
	response := new(pb.VerifyRangeResponse)
	for index := range results {
		addVerification(response, &results[index])
	}
	return response, s.snapshots.RequireSnapshot(ctx, id) // A deleted snapshot looks damaged.
}

// loadBaseRoots returns the roots of the snapshot id, or the live ones if that is zero or deleted.
func (s *Service) loadBaseRoots(ctx context.Context, id series.SnapshotID) ([][]byte, error) {
	if id != 0 {
		if roots, err := s.snapshots.LoadRoots(ctx, id); !series.HasCode(err, series.CodeNotFound) {
			return roots, err
		}
	}
	state, err := s.configStore.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	return state.ListRoots(), nil
}

// findDamagedIndexes checks the headers and the indexes of the named objects, and passes each intact one to visitIntact.
func (s *Service) findDamagedIndexes(ctx context.Context, names []string, visitIntact func(*tree.ObjectIndex)) (damages []*pb.Damage, err error) {
	// An object that is collected between the reads of its header and of its index looks damaged, but only once.
	for attempt := 0; attempt < 2 && len(names) > 0 && err == nil; attempt++ {
		checked := names
		names, damages = nil, nil
		err = s.trees.VisitObjectIndexes(ctx, checked, func(indexes []*tree.ObjectIndex) error {
			for _, index := range indexes {
				if index.Damage != nil {
					names = append(names, index.Name)
					damages = append(damages, &pb.Damage{Object: index.Name, Message: series.AsError(index.Damage).Message})
				} else {
					visitIntact(index)
				}
			}
			return nil
		})
	}
	return damages, err
}
