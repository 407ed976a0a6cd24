package probe

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

// The timestamps of a session's stream. They are in the year 2096, so that no retention deletes them.
const (
	currentRouteTime int64 = 4e18 + iota
	openConnectionTime
	newConnectionTime
	successorTime
)

// minTimeout distinguishes an attempt that timed out from one that was refused.
const minTimeout = 500 * time.Millisecond

// session is a client that never updates the route of its one stream.
type session struct {
	dialer  *transport.Dialer
	address string
	stream  series.Stream
	column  *pb.Column
	conn    *transport.Conn
	close   context.CancelFunc
}

// openSession reads the route from owner, and writes one point with it, which
// shows that the later writes differ only by being stale.
func openSession(ctx context.Context, dialer *transport.Dialer, owner client.Owner, stream series.Stream) (*session, error) {
	s := &session{dialer: dialer, address: owner.Address, stream: stream}
	ctx, cancel := context.WithCancel(ctx)
	timeout := time.AfterFunc(requestTimeout, cancel)
	var err error
	if s.column, err = ReadRoute(ctx, dialer, s.address, stream); err == nil {
		s.conn, err = Connect(ctx, dialer, s.address)
	}
	if err == nil {
		err = s.write(s.conn, currentRouteTime, 1)
	}
	if !timeout.Stop() && err == nil {
		err = context.DeadlineExceeded
	}
	if err != nil {
		cancel()
		return nil, err
	}
	s.close = cancel
	return s, nil
}

// write sends the connection's mutation number mutationCount, and returns nil if it is acknowledged.
func (s *session) write(conn *transport.Conn, timestamp int64, mutationCount uint64) error {
	const layoutID = 1
	points := batch.Encode(batch.Frames{Times: []int64{timestamp}, Values: []float64{1}, ColumnCount: 1}, []int32{0})
	request := &pb.WriteRequest{Mutations: []*pb.Mutation{{Layout: layoutID, Points: points}}}
	// A later write relies on the layout that the node accepted while it was the owner.
	if mutationCount == 1 {
		request.Layouts = []*pb.Layout{{Id: layoutID, Columns: []*pb.Column{s.column}}}
	}
	conn.Send(request)
	return awaitDurable(conn, mutationCount)
}

func awaitDurable(conn *transport.Conn, mutationCount uint64) error {
	for {
		var response pb.WriteResponse
		switch err := conn.Receive(&response); {
		case err != nil:
			return err
		case mutationCount > 0 && response.DurableCount >= mutationCount:
			return nil
		case response.Refusal != nil:
			return response.Refusal.ToSeries()
		case mutationCount == 0:
			return nil
		}
	}
}

func (s *session) writeOnOpenConnection() error {
	defer s.close()
	return s.write(s.conn, openConnectionTime, 2)
}

// writeOnNewConnection connects again for as long as the attempts time out, as they do for a paused node.
func (s *session) writeOnNewConnection(ctx context.Context) error {
	for {
		startedAt := time.Now()
		conn, err := Connect(ctx, s.dialer, s.address)
		if err == nil {
			defer conn.Close()
			return s.write(conn, newConnectionTime, 1)
		}
		if ctx.Err() != nil || time.Since(startedAt) < minTimeout {
			return err
		}
	}
}

// countSuccessorPoints asks the session's node itself for the point at successorTime.
func (s *session) countSuccessorPoints(ctx context.Context) (pointCount uint32, err error) {
	response, err := transport.NewClient(s.dialer, s.address, pbconnect.NewQueryServiceClient).Query(ctx, &pb.QueryRequest{
		Targets: []*pb.QueryRequest_Target{{Stream: s.stream.ID[:], Interval: &pb.Interval{Start: successorTime, End: successorTime + 1}}},
		Kind:    &pb.QueryRequest_Raw_{Raw: &pb.QueryRequest_Raw{}},
	})
	for _, page := range response.GetPages() {
		for _, chunk := range page.Chunks {
			pointCount += chunk.Count
		}
	}
	return pointCount, transport.FromRPCError(err)
}
