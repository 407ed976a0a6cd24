package replica

import (
	"context"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// service implements pbconnect.JournalServiceHandler.
type service struct{ *replica }

// checkReceiver refuses a request for the replica that had this one's address before.
func (s service) checkReceiver(expected string) error {
	if s.id.String() != expected {
		return series.Errorf(series.CodeUnavailable, "this is replica %v, expected %s", s.id, expected)
	}
	return nil
}

func (s service) Seal(_ context.Context, request *pb.SealRequest) (*pb.SealResponse, error) {
	if err := s.checkReceiver(request.Replica); err != nil {
		return nil, err
	}
	return s.store.Seal(request)
}

func (s service) StoreTail(_ context.Context, request *pb.StoreTailRequest) (*pb.StoreTailResponse, error) {
	if err := s.checkReceiver(request.Replica); err != nil {
		return nil, err
	}
	return &pb.StoreTailResponse{}, s.checkDisk(s.store.StoreTail(request))
}

func (s service) ReadSlice(ctx context.Context, request *pb.ReadSliceRequest, stream *connect.ServerStream[pb.ReadSliceResponse]) error {
	if err := s.store.CheckTarget(request.Target); err != nil {
		return err
	}
	// The store needs the journal's end to close its last segment.
	state, err := s.Config.WaitUntil(ctx, func(state *cluster.State) bool { return state.Revision >= request.Revision })
	if err != nil {
		return err
	}
	s.store.ApplyState(state)
	return s.checkDisk(s.store.ReadSlice(request, stream.Send))
}

func (s service) Fetch(_ context.Context, request *pb.FetchRequest, stream *connect.ServerStream[pb.JournalFact]) error {
	return s.store.Fetch(request, stream.Send)
}

func (s service) WatchWriters(ctx context.Context, request *pb.WatchWritersRequest, stream *connect.ServerStream[pb.WatchWritersResponse]) error {
	if err := s.store.CheckTarget(request.Target); err != nil {
		return err
	}
	for {
		report, superseded := s.detector.watch()
		if err := stream.Send(report); err != nil {
			return err
		}
		select {
		case <-superseded:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s service) Attest(context.Context, *pb.AttestRequest) (*pb.AttestResponse, error) {
	count := s.store.Attest()
	slog.Warn("an operator attested that the disk is intact", "journals", count)
	return &pb.AttestResponse{JournalCount: uint32(count)}, nil
}

func (s service) GetReplicaStatus(_ context.Context, request *pb.GetReplicaStatusRequest) (*pb.ReplicaStatus, error) {
	if err := s.checkReceiver(request.Replica); err != nil && request.Replica != "" {
		return nil, err
	}
	if err := s.store.CheckTarget(request.Target); err != nil {
		return nil, err
	}
	status := s.store.GetStatus()
	status.Time = time.Now().UnixNano()
	return status, nil
}
