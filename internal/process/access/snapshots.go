package access

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

// SnapshotGuard adds the rules that depend on the content of a request, and filters the replies to a caller with prefixes.
type SnapshotGuard struct {
	pbconnect.SnapshotServiceHandler
}

// CreateSnapshot requires the scope read for a partial snapshot, whose reply tells which streams exist and how many points they have.
// A caller with prefixes may create only the snapshot of a scan. Only one that may read all streams gets the counts.
func (g SnapshotGuard) CreateSnapshot(ctx context.Context, request *pb.CreateSnapshotRequest) (*pb.Snapshot, error) {
	selection, err := request.Selection.ToSeries()
	if err == nil && selection.IsPartial() {
		err = security.RequireScope(ctx, security.ScopeRead)
	}
	if err != nil {
		return nil, err
	}
	caller := security.GetCaller(ctx)
	if _, owner := series.ParseScanSnapshotName(request.Name); owner != "" && caller.HasToken() && owner != series.FormatScanOwner(caller.Actor) {
		return nil, security.RecordRefusal(ctx, series.Errorf(series.CodeForbidden, "name=%q is that of a scan of another caller", request.Name))
	}
	if len(caller.Prefixes) > 0 && (selection.IsPartial() || !series.IsScanSnapshotName(request.Name)) {
		return nil, security.RecordRefusal(ctx, caller.NewRestrictionError())
	}
	snapshot, err := g.SnapshotServiceHandler.CreateSnapshot(ctx, request)
	if err == nil && caller.RequireScope(security.ScopeRead) != nil {
		snapshot.Cost = nil
	}
	return snapshot, err
}

// ListSnapshots gives a caller with prefixes no counts. It omits the partial snapshots, whose names and intervals
// can describe other streams, and the scans of others. A caller that knows the name of a scan can read it.
func (g SnapshotGuard) ListSnapshots(ctx context.Context, request *pb.ListSnapshotsRequest) (*pb.ListSnapshotsResponse, error) {
	response, err := g.SnapshotServiceHandler.ListSnapshots(ctx, request)
	if err != nil || len(security.GetCaller(ctx).Prefixes) == 0 {
		return response, err
	}
	response.Snapshots = slices.DeleteFunc(response.Snapshots, func(snapshot *pb.Snapshot) bool {
		snapshot.Cost = nil
		return snapshot.IsPartial || request.Name == "" && series.IsScanSnapshotName(snapshot.Name)
	})
	return response, nil
}
