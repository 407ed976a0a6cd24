package databackup

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

const (
	// objectDigestName has the result of computeObjectDigest at the end of the last backup.
	objectDigestName = "backup/object-digest"
	// maxWalkedRanges bounds the names that a walk of whole trees holds at once.
	maxWalkedRanges = 64
)

// computeObjectDigest identifies the names of the tree objects in the destination, whose checkpoint is backup.
func (r *run) computeObjectDigest(ctx context.Context, backup *cluster.State) (string, error) {
	var hashSum uint64
	for info, err := range r.destination.List(ctx, "") {
		if err != nil {
			return "", err
		}
		if snapshot.IsTreeObjectName(info.Name) && info.Size > 0 {
			hashSum += xxhash.Sum64String(info.Name)
		}
	}
	return fmt.Sprintf("%016x-%016x-%016x\n", backup.Generation, backup.Revision, hashSum), nil
}

// recordObjectDigest must follow the last change of the run.
func (r *run) recordObjectDigest(ctx context.Context) error {
	if !r.next.Permits(cluster.FormatVersion6) {
		return nil
	}
	digest, err := r.computeObjectDigest(ctx, r.next)
	if err != nil {
		return err
	}
	return r.destination.Put(ctx, objectDigestName, []byte(digest))
}

// hasChangedObjects returns false if the destination provably has the objects with which r.previous ended. It must precede the first copy.
func (r *run) hasChangedObjects(ctx context.Context) (bool, error) {
	if r.previous.Revision == 0 {
		return false, nil
	}
	expected, err := objectstore.ReadWhole(ctx, r.destination, objectDigestName)
	if objectstore.IsAnswer(err) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	actual, err := r.computeObjectDigest(ctx, r.previous)
	return actual != string(expected), err
}

// requireNeededObjects fails if r.next needs an object that both stores have lost, and that no comparison of their listings can therefore reveal.
// It reads all inner nodes of the trees.
func (r *run) requireNeededObjects(ctx context.Context) error {
	liveRoots := r.next.ListRoots()
	if err := r.requireObjectsOf(ctx, liveRoots, make([][]byte, len(liveRoots))); err != nil {
		return err
	}
	for _, record := range r.next.ListSnapshots() {
		roots, err := snapshot.ReadManifest(ctx, r.destination, record.ID)
		if err == nil {
			err = r.requireObjectsOf(ctx, roots, liveRoots)
		}
		if err != nil {
			return series.AsError(err).WithPrefix("check snapshot %q", record.Name)
		}
	}
	return nil
}

// requireObjectsOf passes the ranges with a missing object or a damaged inner node to verifyCopy, which repairs them or fails.
func (r *run) requireObjectsOf(ctx context.Context, allRoots, allBases [][]byte) error {
	for start := 0; start < len(allRoots); start += maxWalkedRanges {
		end := min(start+maxWalkedRanges, len(allRoots))
		roots, bases := allRoots[start:end], allBases[start:end]
		needed, err := r.NewTreeStore(r.destination).ListUnsharedObjects(ctx, roots, bases, r.destination)
		isPresent := make([]bool, len(needed.Trees))
		if err == nil {
			err = r.Scheduler.ForEach(ctx, len(isPresent), maxConcurrentPresenceChecks, func(ctx context.Context, index int) (err error) {
				isPresent[index], err = hasObject(ctx, r.destination, needed.Trees[index])
				return err
			})
		}
		if series.HasCode(err, series.CodeDataLoss) || (err == nil && slices.Contains(isPresent, false)) {
			err = r.verifyCopy(ctx, r.destination, roots, &pb.CopyRangesRequest{Destination: r.destinationURL, Bases: bases})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
