package replica

import (
	"context"
	"log/slog"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/buildinfo"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

// checkRequest refuses a request before the replica is ready, and one for another disk.
// A receiver other than "" must be this member, and not one that had its address before.
func (r *Replica) checkRequest(receiver string, target *pb.ReplicaTarget) error {
	if !task.TryReceive(r.ready) {
		return series.Errorf(series.CodeUnavailable, "replica %v is starting", r.config.ID)
	}
	if receiver != "" && receiver != r.config.ID.String() {
		return series.Errorf(series.CodeUnavailable, "this is replica %v, expected %s", r.config.ID, receiver)
	}
	if err := r.store.CheckTarget(target); err != nil {
		return err
	}
	if err := cluster.CheckStartToken(r.config.ID, r.startToken, target.GetStartToken()); err != nil {
		return series.Errorf(series.CodeUnavailable, "%w", err)
	}
	return nil
}

// Seal implements peer.Replica.
func (r *Replica) Seal(_ context.Context, request *pb.SealRequest) (*pb.SealResponse, error) {
	if response := r.sealEarly(request); response != nil {
		return response, nil
	}
	if err := r.checkRequest(request.Replica, request.Target); err != nil {
		return nil, err
	}
	r.detector.recordSeal(cluster.JournalID(request.Journal))
	return r.store.Seal(request)
}

// StoreTail implements peer.Replica.
func (r *Replica) StoreTail(ctx context.Context, request *pb.StoreTailRequest) (*pb.StoreTailResponse, error) {
	if err := r.checkRequest(request.Replica, request.Target); err != nil {
		return nil, err
	}
	return &pb.StoreTailResponse{}, r.checkDisk(r.store.StoreTail(ctx, request))
}

// ReadSlice implements peer.Replica.
func (r *Replica) ReadSlice(ctx context.Context, request *pb.ReadSliceRequest, send func(*pb.ReadSliceResponse) error) error {
	if err := r.checkRequest("", request.Target); err != nil {
		return err
	}
	// The store needs the journal's end to close its last segment. Spans that a peer's checkpoint has freed count as empty only in its history.
	state, err := r.configStore.WaitUntil(ctx, func(state *cluster.State) bool {
		return state.Revision >= max(request.Revision, r.checkpoints.saved.Load().Revision)
	})
	if err != nil {
		return err
	}
	if !r.readerStateMutex.LockUnlessDone(ctx) {
		return ctx.Err()
	}
	err = r.applyState(state)
	r.readerStateMutex.Unlock()
	if err != nil {
		return series.Errorf(series.CodeUnavailable, "replica %v is stopping: %v", r.config.ID, err)
	}
	return r.checkDisk(r.store.ReadSlice(ctx, request, send))
}

// Fetch implements peer.Replica.
func (r *Replica) Fetch(_ context.Context, request *pb.FetchRequest, send func(*pb.ReplicationEntry) error) error {
	if err := r.checkRequest("", request.Target); err != nil {
		return err
	}
	if request.CheckpointAfterRevision > 0 {
		return r.sendCheckpoint(request.CheckpointAfterRevision, send)
	}
	return r.store.Fetch(request, send)
}

// WatchWriters implements peer.Replica.
func (r *Replica) WatchWriters(ctx context.Context, request *pb.WatchWritersRequest, send func(*pb.WatchWritersResponse) error) error {
	if err := r.checkRequest("", request.Target); err != nil {
		return err
	}
	for {
		report, superseded := r.detector.watch()
		if err := send(report); err != nil {
			return err
		}
		if !r.scheduler.Wait(ctx, superseded) {
			return ctx.Err()
		}
	}
}

// Attest implements peer.Replica.
func (r *Replica) Attest(context.Context, *pb.AttestRequest) (*pb.AttestResponse, error) {
	if err := r.checkRequest("", nil); err != nil {
		return nil, err
	}
	count := r.store.Attest()
	slog.Warn("an operator attested that the disk is intact", "journals", count)
	return &pb.AttestResponse{JournalCount: uint32(count)}, nil
}

// GetReplicaStatus implements peer.Replica.
func (r *Replica) GetReplicaStatus(_ context.Context, request *pb.GetReplicaStatusRequest) (*pb.ReplicaStatus, error) {
	if err := r.checkRequest(request.Replica, request.Target); err != nil {
		return nil, err
	}
	status := r.store.GetStatus()
	status.Time = r.scheduler.Now().UnixNano()
	status.Program = buildinfo.Describe()
	return status, nil
}
