package client

import (
	"context"
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

// verifySnapshots adds the damage of snapshots, which are ordered by age, to result. The live ranges must have been
// verified since their creation. Each whole snapshot is compared with the next newer one, so shared data is read once.
func (c *Client) verifySnapshots(ctx context.Context, snapshots []series.Snapshot, options VerifyOptions, result *Verification) error {
	var base series.SnapshotID
	for position, snapshot := range slices.Backward(snapshots) {
		request := &pb.VerifyRangeRequest{
			Range: math.MaxInt32, SkipLeaves: options.SkipLeaves, Snapshot: uint64(snapshot.ID), BaseSnapshot: uint64(base), SnapshotRanges: options.Ranges,
		}
		response, err := callAnyNode(ctx, c, position, callVerifySnapshot, request)
		switch {
		case series.HasCode(err, series.CodeNotFound): // It was deleted meanwhile.
		case series.HasCode(err, series.CodeDataLoss):
			result.DamageCount++
			result.Damages = append(result.Damages, Damage{Snapshot: snapshot.Name, Message: series.AsError(err).Message})
		case err != nil:
			return series.AsError(err).WithPrefix("verify snapshot %q", snapshot.Name)
		default:
			result.RepairedObjectCount += response.RepairedObjectCount
			for _, reported := range response.Damages {
				result.DamageCount++
				result.Damages = append(result.Damages, newDamage(reported, reported.Range, snapshot.Name))
			}
			if !snapshot.IsPartial {
				base = snapshot.ID
			}
		}
	}
	return nil
}

func callVerifySnapshot(service pbconnect.StorageServiceClient, ctx context.Context, request *pb.VerifyRangeRequest, //nolint:revive // It has the signature of a method expression.
) (*pb.VerifyRangeResponse, error) {
	response, err := service.VerifyRange(ctx, request)
	if series.HasCode(transport.FromRPCError(err), series.CodeInvalid) {
		return nil, series.Errorf(series.CodeUnavailable, "the node runs an earlier release, which cannot verify snapshots")
	}
	return response, err
}
