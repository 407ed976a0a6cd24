package databackup

import (
	"context"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// verifyCopy fails unless destination has an intact copy of each blob that roots[i] reaches and bases[i] does not.
// It copies a damaged object once more, because that can remain from a failed backup, whose source was repaired since.
func (s *Service) verifyCopy(ctx context.Context, destination objectstore.Store, roots [][]byte, request *pb.CopyRangesRequest) error {
	copiedTrees := s.NewTreeStore(destination)
	isCopiedAgain := map[string]bool{}
	for {
		damages, err := copiedTrees.FindDamagedObjects(objectstore.WithSlowTransfers(ctx), roots, request.Bases)
		if err != nil || len(damages) == 0 {
			return err
		}
		for _, name := range slices.Sorted(maps.Keys(damages)) {
			if isCopiedAgain[name] {
				return series.AsError(damages[name]).WithPrefix("the backup was not replaced, because its copy is damaged; run 'phasordb verify'")
			}
			isCopiedAgain[name] = true
			if err := s.replaceObject(ctx, destination, request.Destination, name); err != nil {
				return err
			}
		}
	}
}

// replaceSharedObjects copies those objects again in which previousRoots have damage, and from which r.next may need other blobs.
func (r *run) replaceSharedObjects(ctx context.Context, previousRoots [][]byte) error {
	damages, err := r.NewTreeStore(r.destination).FindDamagedObjects(objectstore.WithSlowTransfers(ctx), previousRoots, r.next.ListRoots())
	if err != nil {
		return err
	}
	names := slices.Sorted(maps.Keys(damages))
	unreachable, err := r.selectUnreachable(ctx, r.destination, r.next, r.Objects, names)
	for index := 0; index < len(names) && err == nil; index++ {
		var isInSource bool // The snapshot of the run keeps each object that r.next needs.
		if isInSource, err = hasObject(ctx, r.Objects, names[index]); isInSource && !slices.Contains(unreachable, names[index]) {
			err = r.replaceObject(ctx, r.destination, r.destinationURL, names[index])
		}
	}
	return err
}

func (s *Service) replaceObject(ctx context.Context, destination objectstore.Store, destinationURL, name string) error {
	data, err := s.NewTreeStore(s.Objects).ReadObject(ctx, name)
	if err != nil {
		return err
	}
	if !treeformat.IsIntactObject(data) || !wire.HasChecksum(data) { // Without a trailer, nothing shows that its blobs are intact.
		if err := s.checkReplaceable(ctx, destination, destinationURL, name); err != nil {
			return err
		}
	}
	return destination.Put(objectstore.WithSlowTransfers(ctx), name, data)
}

// checkReplaceable fails if the previous backup may need the object name, whose copy in the source can have damage in other blobs.
func (s *Service) checkReplaceable(ctx context.Context, destination objectstore.Store, destinationURL, name string) error {
	if isPresent, err := hasObject(ctx, destination, name); err != nil || !isPresent {
		return err
	}
	previous, err := readBackup(ctx, destination, destinationURL, s.ConfigStore.Snapshot())
	if err != nil || previous.Revision == 0 {
		return err
	}
	unreachable, err := s.selectUnreachable(ctx, destination, previous, s.Objects, []string{name})
	if err != nil || len(unreachable) > 0 {
		return err
	}
	return series.Errorf(series.CodeDataLoss, "the backup was not replaced, because object %q is damaged in the destination, and the previous backup "+
		"may need it; if 'phasordb verify' finds no damage, delete that object in the destination and back up again", name)
}
