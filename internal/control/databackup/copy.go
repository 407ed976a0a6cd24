package databackup

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// maxConcurrentCopies bounds the memory of a call, because an object has up to 24 MiB.
const maxConcurrentCopies = 4

const maxConcurrentPresenceChecks = 32

// CopyRanges implements peer.Node.
func (s *Service) CopyRanges(ctx context.Context, request *pb.CopyRangesRequest) (*pb.CopyRangesResponse, error) {
	destination, err := s.openDestination(ctx, request.Destination)
	if err != nil {
		return nil, err
	}
	isShared, err := hasObject(ctx, destination, request.RunObject)
	if err != nil {
		return nil, err
	}
	if !isShared {
		return nil, series.Errorf(series.CodeInvalid, "the destination is not the same object store on all nodes; a directory must be shared")
	}
	id := series.SnapshotID(request.Snapshot)
	roots, err := s.selectRoots(ctx, id, request)
	if err != nil {
		return nil, err
	}
	trees := s.NewTreeStore(s.Objects)
	unshared, err := trees.ListUnsharedObjects(ctx, roots, request.Bases, destination)
	if err != nil {
		return nil, s.ExplainFailure(ctx, id, err)
	}
	if err := s.writeInventory(ctx, destination, request.RunObject, unshared.ListAll()); err != nil {
		return nil, err
	}
	response, err := s.copyObjects(ctx, trees, destination, unshared.ListAll(), slices.Concat(unshared.UndoLogs, tree.ListCatalogCopyObjects(roots)))
	if err == nil {
		err = s.verifyCopy(ctx, destination, roots, request)
	}
	if err != nil {
		return nil, s.ExplainFailure(ctx, id, err)
	}
	// The undo logs of a deleted snapshot look damaged, so the copy may have omitted them.
	return response, s.RequireSnapshot(ctx, id)
}

func (s *Service) selectRoots(ctx context.Context, id series.SnapshotID, request *pb.CopyRangesRequest) (selected [][]byte, _ error) {
	roots, err := s.LoadRoots(ctx, id)
	if err != nil {
		return nil, err
	}
	for _, index := range request.Ranges {
		if int(index) < len(roots) {
			selected = append(selected, roots[index])
		}
	}
	if len(selected) != len(request.Ranges) || len(selected) != len(request.Bases) {
		return nil, series.Errorf(series.CodeInvalid, "request has %d valid ranges and %d bases", len(selected), len(request.Bases))
	}
	return selected, nil
}

// copyObjects skips the objects that destination has: a name is never reused, and an upload is atomic.
// It omits a damaged object that is in optionalNames. verifyCopy fails if a tree needs it.
func (s *Service) copyObjects(ctx context.Context, source TreeStore, destination objectstore.Store, names, optionalNames []string,
) (*pb.CopyRangesResponse, error) {
	// Nodes that need the same objects then rarely copy one at the same time.
	s.Scheduler.Random().Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	var objectCount, sizeBytes atomic.Uint64
	err := s.Scheduler.ForEach(ctx, len(names), maxConcurrentCopies, func(ctx context.Context, index int) error {
		if isCopied, err := hasObject(ctx, destination, names[index]); isCopied || err != nil {
			return err
		}
		data, err := source.ReadObject(ctx, names[index])
		if series.HasCode(err, series.CodeDataLoss) && slices.Contains(optionalNames, names[index]) {
			slog.Error("the backup omits a damaged object with one of two copies of a catalog, or with data for the undo of a deletion", "error", err)
			return nil
		}
		if err != nil {
			return err
		}
		objectCount.Add(1)
		sizeBytes.Add(uint64(len(data)))
		// The uploads of all nodes share the link to the destination.
		return destination.Put(objectstore.WithSlowTransfers(ctx), names[index], data)
	})
	if err != nil {
		return nil, err
	}
	return &pb.CopyRangesResponse{CopiedObjectCount: objectCount.Load(), CopiedBytes: sizeBytes.Load()}, nil
}

// addOmittedCatalogs copies those copies of the catalogs of r.next that the destination lacks. An earlier
// backup may have omitted one, and CopyRanges copies nothing that a root shares with its base.
func (r *run) addOmittedCatalogs(ctx context.Context) error {
	names := tree.ListCatalogCopyObjects(r.next.ListRoots())
	for _, record := range r.next.ListSnapshots() {
		roots, err := snapshot.ReadManifest(ctx, r.destination, record.ID)
		if err != nil {
			return err
		}
		names = append(names, sortUnique(tree.ListCatalogCopyObjects(roots))...)
	}
	names = sortUnique(names)
	err := r.Scheduler.ForEach(ctx, len(names), maxConcurrentPresenceChecks, func(ctx context.Context, index int) error {
		isCopied, err := hasObject(ctx, r.destination, names[index])
		if isCopied {
			names[index] = ""
		}
		return err
	})
	if err != nil {
		return err
	}
	missing := slices.DeleteFunc(names, func(name string) bool { return name == "" })
	if err := r.writeInventory(ctx, r.destination, formatRunName(r.next), missing); err != nil {
		return err
	}
	return r.countCopies(r.copyObjects(ctx, r.NewTreeStore(r.Objects), r.destination, missing, missing))
}

// sortUnique sorts names in place, and removes the duplicates.
func sortUnique(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}
