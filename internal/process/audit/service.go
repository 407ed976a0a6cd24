package audit

import (
	"context"
	"math/rand/v2"

	"github.com/google/uuid"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

// Service implements pbconnect.AuditServiceHandler on a node.
type Service struct {
	Objects objectstore.Store
	// WaitUntilWritable returns nil once Objects is known to be the object store of the cluster.
	WaitUntilWritable func(context.Context) error
}

// StoreEntries is the Sink of a node.
func (s *Service) StoreEntries(ctx context.Context, entries []series.AuditEntry) error {
	if err := s.WaitUntilWritable(ctx); err != nil {
		return err
	}
	return storeEntries(ctx, s.Objects, entries)
}

// StoreAuditEntries stores the entries of another server.
func (s *Service) StoreAuditEntries(ctx context.Context, request *pb.AuditEntries) (*pb.StoreAuditEntriesResponse, error) {
	return &pb.StoreAuditEntriesResponse{}, s.StoreEntries(ctx, request.ToSeries())
}

// ReadAuditLog returns the stored entries of all servers.
func (s *Service) ReadAuditLog(ctx context.Context, request *pb.ReadAuditLogRequest) (_ *pb.AuditEntries, err error) {
	filter := series.AuditFilter{Action: series.AuditAction(request.Action), Actor: request.Actor, StreamName: request.StreamName, Limit: int(request.Limit)}
	if request.Interval != nil {
		filter.Interval = new(request.Interval.ToSeries())
	}
	if len(request.Stream) > 0 {
		if filter.Stream, err = uuid.FromBytes(request.Stream); err != nil {
			return nil, series.Errorf(series.CodeInvalid, "stream: %v", err)
		}
	}
	if err := filter.Validate(); err != nil {
		return nil, err
	}
	entries, err := readEntries(ctx, s.Objects, filter)
	return pb.NewAuditEntries(entries), err
}

// NewForwardingSink returns the Sink of a server without an object store. Each attempt calls a random node.
func NewForwardingSink(dialer *transport.Dialer, listNodeAddresses func() []string) Sink {
	return func(ctx context.Context, entries []series.AuditEntry) error {
		addresses := listNodeAddresses()
		if len(addresses) == 0 {
			return series.Errorf(series.CodeUnavailable, "no node is running")
		}
		node := transport.NewClient(dialer, addresses[rand.IntN(len(addresses))], pbconnect.NewAuditServiceClient)
		_, err := node.StoreAuditEntries(ctx, pb.NewAuditEntries(entries))
		return err
	}
}
