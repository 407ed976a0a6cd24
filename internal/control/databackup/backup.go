// Package databackup copies the data of a cluster to another object store, from which a restore starts a new cluster.
//
// Invariant: the newest checkpoint of a destination refers only to objects that the
// destination has. A backup copies, reads the copy back, saves its checkpoint, and only then deletes.
package databackup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

const (
	// releasedSnapshotFormat is the name of the snapshot that an interrupted backup of the second release leaves.
	releasedSnapshotFormat = "running-data-backup-%016x"
	cleanupTimeout         = 30 * time.Second
)

var errConcurrentRun = series.Errorf(series.CodeUnavailable, "another backup to the same destination has run meanwhile")

// TreeStore is the part of *tree.Store that a backup uses.
type TreeStore interface {
	gc.TreeStore
	ListUnsharedObjects(ctx context.Context, roots, bases [][]byte, baseObjects objectstore.Store) (tree.UnsharedObjects, error)
	FindDamagedObjects(ctx context.Context, roots, bases [][]byte) (map[string]error, error)
	FindDamagedUndoBlobs(ctx context.Context, roots, bases [][]byte) ([]treeformat.Pointer, error)
	ReadObject(ctx context.Context, name string) ([]byte, error)
}

// Service runs backups on one node, and that node's share of the copies of any backup.
type Service struct {
	*snapshot.Service
	// OpenStore is backends.Open.
	OpenStore func(ctx context.Context, storeURL string) (objectstore.Store, error)
	// NewTreeStore returns a store that shares no cache with queries.
	NewTreeStore func(objectstore.Store) TreeStore
}

// run is one backup.
type run struct {
	*Service
	destinationURL string
	destination    objectstore.Store
	// previous and next are the states that a restore of the destination finds before and after the run.
	previous, next *cluster.State
	// sourceWriters precedes the source snapshot, so the checkpoint that its creation saves includes them.
	sourceWriters cluster.VersionVector
	// omitsSnapshot means that a concurrent snapshot is left to the next backup. It may need objects that next does not.
	omitsSnapshot bool

	copiedObjectCount, copiedBytes atomic.Uint64
}

// BackUpData implements peer.Node.
func (s *Service) BackUpData(ctx context.Context, request *pb.BackUpDataRequest) (*pb.BackUpDataResponse, error) {
	ticket, err := s.ResolveTicket(request.Ticket)
	if err != nil {
		return nil, err
	}
	r := &run{Service: s, destinationURL: request.Destination}
	if err := r.inspectDestination(ctx); err != nil {
		return nil, err
	}
	source, err := r.createSourceSnapshot(ctx, ticket)
	if err != nil {
		return nil, err
	}
	defer r.deleteSourceSnapshot(ctx, source.ID)
	if err := r.updateDestination(ctx, source.ID); err != nil {
		return nil, err
	}
	deletedCount, err := r.deleteUnneeded(ctx)
	if err != nil {
		return nil, series.AsError(err).WithPrefix("the backup is complete, but its unneeded objects remain")
	}
	if err := r.recordObjectDigest(ctx); err != nil {
		slog.Warn("the next backup will look up every object that it needs", "error", err)
	}
	slog.Info("backed up the data", "copied_bytes", r.copiedBytes.Load(), "deleted_objects", deletedCount)
	return &pb.BackUpDataResponse{SnapshotTime: source.CreationTime, CopiedObjectCount: r.copiedObjectCount.Load(),
		CopiedBytes: r.copiedBytes.Load(), DeletedObjectCount: uint64(deletedCount)}, nil
}

func (r *run) inspectDestination(ctx context.Context) (err error) {
	source := r.ConfigStore.Snapshot()
	if r.destination, err = r.openDestination(ctx, r.destinationURL); err != nil {
		return err
	}
	if err := claimDestination(ctx, r.Scheduler, r.destination, source.ClusterID); err != nil {
		return err
	}
	if r.previous, err = readBackup(ctx, r.destination, r.destinationURL, source); err != nil {
		return err
	}
	if source, err = r.ConfigStore.ReadState(ctx); err != nil {
		return err
	}
	r.sourceWriters = source.Writers
	return checkLineage(ctx, r.Objects, source, r.previous)
}

// createSourceSnapshot replaces the snapshot of an earlier run to the same destination, which then fails if it still runs.
func (r *run) createSourceSnapshot(ctx context.Context, ticket cluster.Ticket) (series.Snapshot, error) {
	listed, err := r.ListSnapshots(ctx, &pb.ListSnapshotsRequest{})
	if err != nil {
		return series.Snapshot{}, err
	}
	if !ticket.IsValid(r.ConfigStore.Snapshot()) { // An abandoned attempt must not interrupt its retry.
		return series.Snapshot{}, cluster.ErrTicketOutdated
	}
	destinationID := r.previous.ClusterID
	for _, earlier := range listed.Snapshots {
		if earlier.Name != series.FormatBackupSnapshotName(destinationID) && earlier.Name != fmt.Sprintf(releasedSnapshotFormat, destinationID) {
			continue
		}
		if _, err := r.DeleteSnapshot(ctx, &pb.DeleteSnapshotRequest{Id: earlier.Id}); err != nil {
			return series.Snapshot{}, err
		}
	}
	created, err := r.CreateBackupSnapshot(ctx, ticket, destinationID)
	if series.HasCode(err, series.CodeExists) {
		return series.Snapshot{}, errConcurrentRun
	}
	return created.ToSeries(), err
}

func (r *run) deleteSourceSnapshot(ctx context.Context, id series.SnapshotID) {
	ctx, cancel := r.Scheduler.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	if _, err := r.DeleteSnapshot(ctx, &pb.DeleteSnapshotRequest{Id: uint64(id)}); err != nil {
		slog.Warn("the snapshot of a backup remains until the next backup", "error", err)
	}
}

// updateDestination sets r.next, copies its objects, and makes it the state of the destination.
func (r *run) updateDestination(ctx context.Context, sourceID series.SnapshotID) error {
	mayLackObjects, err := r.hasChangedObjects(ctx)
	if err != nil {
		return err
	}
	state := r.ConfigStore.Snapshot()
	source := state.FindSnapshot(sourceID)
	if source == nil {
		return series.Errorf(series.CodeNotFound, "the snapshot of the backup was deleted")
	}
	r.next = cluster.NewState(r.previous.ClusterID, len(state.Ranges))
	r.next.Generation, r.next.GenerationID, r.next.Revision = state.Generation, state.GenerationID, source.Revision
	r.next.FormatVersion, r.next.Writers = state.FormatVersion, r.sourceWriters
	r.next.Settings = state.Settings // The record of names and IDs describes the data. Only the retention must be set again.
	r.next.Settings.Revision, r.next.Settings.Retention, r.next.Settings.RetentionRules = 0, 0, ""
	r.next.Tokens = r.previous.Tokens.Revoke(slices.Collect(maps.Keys(state.Tokens.IsRevoked))...) // The tokens files can outlive the cluster.
	copyError := r.copySnapshots(ctx, state, source)
	if copyError == nil {
		copyError = r.addOmittedCatalogs(ctx)
	}
	if copyError == nil {
		copyError = r.repairEarlierObjects(ctx)
	}
	if copyError == nil && mayLackObjects {
		copyError = r.requireNeededObjects(ctx)
	}
	if copyError == nil {
		copyError = copyUnreferenced(ctx, r.Scheduler, r.Objects, r.destination)
	}
	if copyError == nil {
		copyError = r.recordReplacedObjects(ctx)
	}
	// A concurrent run takes precedence as the cause, because it deletes objects that this one reads.
	if err := cmp.Or(r.checkNoConcurrentRun(ctx), copyError); err != nil {
		return err
	}
	return checkpoint.Save(ctx, r.destination, r.next)
}

// copySnapshots copies source as the live data, then the named snapshots of state, and adds them to r.next.
func (r *run) copySnapshots(ctx context.Context, state *cluster.State, source *cluster.Snapshot) error {
	if err := r.destination.Put(ctx, formatRunName(r.next), []byte("\n")); err != nil {
		return err
	}
	roots, err := r.copySnapshot(ctx, source.ID, r.previous.ListRoots())
	if err != nil {
		return err
	}
	if err := r.repairUndoData(ctx, roots); err != nil {
		return err
	}
	for index, root := range roots {
		r.next.Ranges[index] = &cluster.Range{Index: uint32(index), Epoch: 1, Root: root}
	}
	for _, record := range state.ListSnapshots() {
		if series.IsBackupSnapshotName(record.Name) {
			continue
		}
		if !record.IsComplete() || record.Revision > source.Revision {
			r.omitsSnapshot = true
		} else if err := r.copyNamedSnapshot(ctx, record, roots); err != nil {
			return series.AsError(err).WithPrefix("copy snapshot %q", record.Name)
		}
	}
	return nil
}

// copyNamedSnapshot adds a snapshot to r.next, unless that is deleted during the copy.
func (r *run) copyNamedSnapshot(ctx context.Context, record *cluster.Snapshot, bases [][]byte) error {
	isCopied, err := r.hasSnapshotCopy(ctx, record.ID)
	if err != nil {
		return err
	}
	if !isCopied {
		roots, err := r.copySnapshot(ctx, record.ID, bases)
		if series.HasCode(err, series.CodeNotFound) {
			return nil
		}
		if err == nil {
			err = r.writeInventory(ctx, r.destination, formatRunName(r.next), []string{snapshot.FormatManifestName(record.ID)})
		}
		if err == nil {
			err = snapshot.WriteManifest(ctx, r.destination, record.ID, roots)
		}
		if err != nil {
			return err
		}
	}
	r.next.Snapshots[record.Name] = record
	return nil
}

// hasSnapshotCopy reports whether the previous backup has the snapshot id, with an intact manifest.
func (r *run) hasSnapshotCopy(ctx context.Context, id series.SnapshotID) (bool, error) {
	if r.previous.FindSnapshot(id) == nil {
		return false, nil
	}
	_, err := snapshot.ReadManifest(ctx, r.destination, id)
	if series.HasCode(err, series.CodeDataLoss) {
		slog.Warn("a snapshot of the previous backup is damaged, so it is copied again", "error", err)
		return false, nil
	}
	return err == nil, err
}

// copySnapshot returns the roots of the snapshot. The owners share the work, because most objects belong to one of them.
func (r *run) copySnapshot(ctx context.Context, id series.SnapshotID, bases [][]byte) (snapshot.Roots, error) {
	roots, err := r.LoadRoots(ctx, id)
	if err != nil {
		return nil, err
	}
	var changed []uint32
	bases = slices.Clone(bases)
	for index, root := range roots {
		// The copy of a base can lack objects of its undo log, which the source may have regained since.
		bases[index], _ = tree.RemoveUndoLog(bases[index]) // A damaged base is empty.
		if len(root) > 0 && !bytes.Equal(root, bases[index]) {
			changed = append(changed, uint32(index))
		}
	}
	makeRequest := func(indexes []uint32) *pb.CopyRangesRequest {
		request := &pb.CopyRangesRequest{Destination: r.destinationURL, RunObject: formatRunName(r.next), Snapshot: uint64(id), Ranges: indexes}
		for _, index := range indexes {
			request.Bases = append(request.Bases, bases[index])
		}
		return request
	}
	err = r.CallOwners(ctx, slices.Clone(changed), func(ctx context.Context, owner peer.Node, indexes []uint32) error {
		return r.countCopies(owner.CopyRanges(ctx, makeRequest(indexes)))
	})
	return roots, err
}

func (r *run) countCopies(response *pb.CopyRangesResponse, err error) error {
	r.copiedObjectCount.Add(response.GetCopiedObjectCount())
	r.copiedBytes.Add(response.GetCopiedBytes())
	return err
}

// checkNoConcurrentRun fails if another backup has saved its checkpoint since this one began.
func (r *run) checkNoConcurrentRun(ctx context.Context) error {
	current, err := readBackup(ctx, r.destination, r.destinationURL, r.ConfigStore.Snapshot())
	if err != nil {
		return err
	}
	if cluster.CompareVersions(current, r.previous) != 0 || cluster.CompareVersions(current, r.next) > 0 {
		return errConcurrentRun
	}
	return nil
}
