package snapshot

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/delegation"
	"github.com/phasordb/phasordb/series"
)

const (
	// creationTimeout bounds the time for which a creation can suspend garbage collection.
	creationTimeout = 10 * time.Minute
	// abandonedCheckInterval applies only while a snapshot is incomplete or belongs to a scan.
	abandonedCheckInterval = 500 * time.Millisecond
)

// CreateSnapshot implements pbconnect.SnapshotServiceHandler.
func (s *Service) CreateSnapshot(ctx context.Context, request *pb.CreateSnapshotRequest) (*pb.Snapshot, error) {
	if err := s.validateName(request.Name); err != nil {
		return nil, err
	}
	selection, err := request.Selection.ToSeries()
	if err != nil {
		return nil, err
	}
	ticket, err := s.ResolveTicket(request.Ticket)
	if err != nil {
		return nil, err
	}
	return s.createSnapshot(ctx, ticket, request, selection)
}

// validateName also accepts the name of a scan, whose expiry can be up to a day later than this node's clock permits.
func (s *Service) validateName(name string) error {
	expiry, owner := series.ParseScanSnapshotName(name)
	if owner == "" || expiry.Sub(s.Scheduler.Now()) > series.MaxScanLifetime+24*time.Hour || !s.ConfigStore.Snapshot().Permits(cluster.FormatVersion5) {
		return series.ValidateSnapshotName(name)
	}
	return nil
}

// CreateBackupSnapshot creates the whole snapshot of a data backup. From format version 3, it also holds the undo logs.
func (s *Service) CreateBackupSnapshot(ctx context.Context, ticket cluster.Ticket, destinationID uint64) (*pb.Snapshot, error) {
	request := &pb.CreateSnapshotRequest{Name: series.FormatBackupSnapshotName(destinationID)}
	return s.createSnapshot(ctx, ticket, request, series.SnapshotSelection{})
}

func (s *Service) createSnapshot(
	ctx context.Context, ticket cluster.Ticket, request *pb.CreateSnapshotRequest, selection series.SnapshotSelection,
) (*pb.Snapshot, error) {
	ctx, cancel := s.Scheduler.WithTimeout(ctx, creationTimeout)
	defer cancel()
	begun := cluster.Snapshot{RequestID: request.Request, Snapshot: series.Snapshot{
		ID: series.SnapshotID(max(s.Scheduler.Random().Uint64(), 1)), Name: request.Name,
		CreationTime: s.Scheduler.Now().UnixNano(), IsPartial: selection.IsPartial(), Interval: selection.GetInterval(),
	}}
	if begun.RequestID == 0 {
		begun.RequestID = uint64(begun.ID)
	}
	s.setRunning(begun.ID, true)
	defer s.setRunning(begun.ID, false)

	record, err := s.beginCreation(ctx, ticket, begun)
	if err == nil && !record.IsComplete() {
		record, err = s.completeCreation(ctx, begun.Snapshot, selection, request.AllowsMissingStreams)
	}
	if err == nil {
		err = s.SaveCheckpoint(ctx, s.ConfigStore.Snapshot())
	}
	if err != nil {
		return nil, series.AsError(err).WithPrefix("create snapshot %q", request.Name)
	}
	slog.Info("created a snapshot", "name", record.Name, "id", record.ID.String(), "partial", record.IsPartial)
	return pb.NewSnapshot(record.Snapshot), nil
}

// beginCreation returns the record of begun, or the complete one of an earlier attempt of its request.
func (s *Service) beginCreation(ctx context.Context, ticket cluster.Ticket, begun cluster.Snapshot) (*cluster.Snapshot, error) {
	_, err := s.ConfigStore.SynchronizeSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	if begun.Creator, err = s.WaitUntilWritable(ctx); err != nil {
		return nil, err
	}
	state, err := s.ConfigStore.Update(ctx, cluster.RequireTicket(ticket, cluster.BeginSnapshot(begun, delegation.GetOrigin(ctx).LacksAdminScope)))
	if err != nil {
		return nil, err
	}
	record := state.Snapshots[begun.Name]
	if record.RequestID != begun.RequestID {
		return nil, series.Errorf(series.CodeExists, "the name is in use")
	}
	return record, nil
}

func (s *Service) completeCreation(ctx context.Context, begun series.Snapshot, selection series.SnapshotSelection, allowsMissingStreams bool,
) (*cluster.Snapshot, error) {
	id, state := begun.ID, s.ConfigStore.Snapshot()
	c := &capture{id: id, selection: selection, allowsMissingStreams: allowsMissingStreams, roots: make(Roots, len(state.Ranges))}
	c.keepsUndoLogs = series.IsBackupSnapshotName(begun.Name)
	if err := s.CallOwners(ctx, c.listRanges(), c.captureRanges); err != nil {
		return nil, err
	}
	if err := c.checkStreamCount(); err != nil {
		return nil, err
	}
	if err := WriteManifest(ctx, s.Objects, id, c.roots); err != nil {
		return nil, err
	}
	state, err := s.ConfigStore.Update(ctx, cluster.CompleteSnapshot(id, c.cost))
	if err != nil {
		return nil, err
	}
	return state.FindSnapshot(id), nil
}

func (s *Service) setRunning(id series.SnapshotID, isRunning bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRunning {
		s.isRunning[id] = true
	} else {
		delete(s.isRunning, id)
	}
}

// DeleteAbandoned deletes the records of the failed creations of journal, until ctx ends. The
// oldest node also deletes those of failed nodes, and the expired ones of scans. A delayed transaction can store such a record at any time.
// readWallTime returns the earliest of several clocks in Unix nanoseconds, so that one fast clock ends no scan.
func (s *Service) DeleteAbandoned(ctx context.Context, journal cluster.JournalID, readWallTime func(context.Context) (int64, error)) {
	isResponsible := func(state *cluster.State, record *cluster.Snapshot) bool {
		hasFailedCreator := !record.IsComplete() && !state.IsOpen(record.Creator)
		return record.Creator == journal || (hasFailedCreator || record.IsComplete() && series.IsScanSnapshotName(record.Name)) && state.IsOldestOpen(journal)
	}
	hasWork := func(state *cluster.State) bool {
		steps, _ := cluster.DeleteSnapshots(isResponsible)(state)
		return len(steps) > 0
	}
	var wallTime int64
	isAbandoned := func(state *cluster.State, record *cluster.Snapshot) bool {
		if record.IsComplete() && series.IsScanSnapshotName(record.Name) {
			return isResponsible(state, record) && isExpiredScan(record, wallTime)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return isResponsible(state, record) && !s.isRunning[record.ID]
	}
	// The calls of the config store fail only when ctx ends.
	for s.Scheduler.Sleep(ctx, abandonedCheckInterval) {
		state, err := s.ConfigStore.WaitUntil(ctx, hasWork)
		if err != nil {
			return
		}
		wallTime = 0
		if slices.ContainsFunc(state.ListSnapshots(), func(record *cluster.Snapshot) bool { return isExpiredScan(record, s.Scheduler.Now().UnixNano()) }) {
			if readTime, err := readWallTime(ctx); err == nil {
				wallTime = readTime
			}
		}
		_, _ = s.ConfigStore.Update(ctx, cluster.DeleteSnapshots(isAbandoned))
	}
}

func isExpiredScan(record *cluster.Snapshot, wallTime int64) bool {
	expiry, owner := series.ParseScanSnapshotName(record.Name)
	return owner != "" && time.Unix(0, wallTime).After(expiry)
}
