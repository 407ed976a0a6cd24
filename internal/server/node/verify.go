package node

import (
	"context"
	"regexp"
	"slices"

	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const (
	maxVerifiedSnapshotRanges = 8
	// indexCheckBatchSize is the number of listed objects whose indexes are checked together.
	indexCheckBatchSize = 1024
)

// indexedObjectPattern matches the finished objects of flushes and of partial snapshots.
var indexedObjectPattern = regexp.MustCompile(`^(?:` + snapshot.Prefix + `)?[0-9a-f]{16}/[0-9a-f]+-[0-9]+$`)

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
func (n *Node) verifySnapshot(ctx context.Context, request *pb.VerifyRangeRequest) (*pb.VerifyRangeResponse, error) {
	id := series.SnapshotID(request.Snapshot)
	roots, err := snapshot.ReadManifest(ctx, n.objects, id) // The cache could hide its damage.
	if err != nil {
		return nil, n.snapshots.ExplainFailure(ctx, id, err)
	}
	bases := make([][]byte, len(roots))
	if record := n.configStore.Snapshot().FindSnapshot(id); record == nil || !record.IsPartial { // A copy shares nothing.
		if bases, err = n.loadBaseRoots(ctx, series.SnapshotID(request.BaseSnapshot)); err != nil {
			return nil, err
		}
	}
	results := make([]tree.Verification, len(roots))
	err = n.scheduler.ForEach(ctx, len(roots), maxVerifiedSnapshotRanges, func(ctx context.Context, index int) error {
		if len(request.SnapshotRanges) > 0 && !slices.Contains(request.SnapshotRanges, uint32(index)) {
			return nil
		}
		result := tree.Verification{SkipsLeaves: request.SkipLeaves, VerifiedRoot: bases[index]}
		err := n.trees.VerifyRange(ctx, uint32(index), roots[index], &result)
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
	return response, n.snapshots.RequireSnapshot(ctx, id) // A deleted snapshot looks damaged.
}

// loadBaseRoots returns the roots of the snapshot id, or the live ones if that is zero or deleted.
func (n *Node) loadBaseRoots(ctx context.Context, id series.SnapshotID) ([][]byte, error) {
	if id != 0 {
		if roots, err := n.snapshots.LoadRoots(ctx, id); !series.HasCode(err, series.CodeNotFound) {
			return roots, err
		}
	}
	state, err := n.configStore.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	return state.ListRoots(), nil
}

// findDamagedIndexes checks the headers and the indexes of the named objects.
func (n *Node) findDamagedIndexes(ctx context.Context, names []string) (damages []*pb.Damage, err error) {
	// An object that is collected between the reads of its header and of its index looks damaged, but only once.
	for attempt := 0; attempt < 2 && len(names) > 0 && err == nil; attempt++ {
		checked := names
		names, damages = nil, nil
		err = n.trees.VisitObjectIndexes(ctx, checked, func(indexes []*tree.ObjectIndex) error {
			for _, index := range indexes {
				if index.Damage != nil {
					names = append(names, index.Name)
					damages = append(damages, &pb.Damage{Object: index.Name, Message: series.AsError(index.Damage).Message})
				}
			}
			return nil
		})
	}
	return damages, err
}
