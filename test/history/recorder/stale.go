package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/codec"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/bench/probe"
	"github.com/phasordb/phasordb/test/history"
)

const (
	staleWriteInterval = 50 * time.Millisecond
	staleWritesPerRead = 4
	staleReadTimeout   = 10 * time.Second
	// A session ends when this many writes are unanswered.
	maxStalePendingWrites = 2048
	layoutID              = 1
)

// staleSession is a producer that keeps its route until the node refuses it. It
// continues to write and to read after the range has moved, so that a paused
// owner resumes with requests that follow its successor's acknowledgements.
type staleSession struct {
	*Recorder
	name    string
	address string
	stream  series.Stream
	column  *pb.Column
	conn    *transport.Conn
	// pending has the completion function of each unanswered write.
	pending chan func(error)
	isEnded atomic.Bool
}

// startStaleClient opens a session to each new owner of stream, and does not close the earlier ones.
func (r *Recorder) startStaleClient(stream series.Stream) {
	var current *staleSession
	sessionCount := 0
	r.startLoop(staleWriteInterval, func(*rand.Rand) {
		address := r.connection.OwnerOf(stream.ID).Address
		if current != nil && current.address == address && !current.isEnded.Load() {
			return
		}
		sessionCount++
		session := &staleSession{Recorder: r, name: fmt.Sprintf("session %d to %s", sessionCount, address),
			address: address, stream: stream, pending: make(chan func(error), maxStalePendingWrites)}
		ctx, cancel := context.WithCancel(r.running)
		if session.connect(ctx, cancel) != nil {
			cancel()
			return
		}
		current = session
		r.tasks.Go(func() { session.sendRequests(ctx, cancel) })
		r.tasks.Go(func() { session.receiveResponses(cancel) })
	})
}

func (s *staleSession) connect(ctx context.Context, cancel context.CancelFunc) (err error) {
	defer time.AfterFunc(requestTimeout, cancel).Stop()
	if s.column, err = probe.ReadRoute(ctx, s.dialer, s.address, s.stream); err == nil {
		s.conn, err = probe.Connect(ctx, s.dialer, s.address)
	}
	return err
}

func (s *staleSession) sendRequests(ctx context.Context, cancel context.CancelFunc) {
	defer close(s.pending)
	defer cancel()
	layouts := []*pb.Layout{{Id: layoutID, Columns: []*pb.Column{s.column}}}
	for count := 0; len(s.pending) < cap(s.pending) && task.System.Sleep(ctx, staleWriteInterval*s.rateDivisor); count++ {
		points := series.Points{Times: []int64{int64(s.getElapsed())}, Values: []float64{float64(s.lastValue.Add(1))}}
		s.pending <- s.beginWrites(&history.Write{Span: pinned, Stream: s.stream.Name, Producer: s.name, Points: points, Epoch: s.column.Epoch})
		block := batch.Encode(batch.Frames{Times: points.Times, Values: points.Values, ColumnCount: 1}, []int32{0})
		s.conn.Send(&pb.WriteRequest{Layouts: layouts, Mutations: []*pb.Mutation{{Layout: layoutID, Points: block}}})
		if layouts = nil; count%staleWritesPerRead == 0 {
			s.tasks.Go(s.readWithRPC)
			s.tasks.Go(func() { s.readWithHTTP(s.running, s.address, staleReadTimeout, s.makeRecentRead(s.stream)) })
		}
	}
}

func (s *staleSession) receiveResponses(cancel context.CancelFunc) {
	var failure error
	for durableCount := uint64(0); failure == nil; {
		var response pb.WriteResponse
		if err := s.conn.Receive(&response); err != nil {
			failure = makeIndeterminate(err)
			break
		}
		for ; durableCount < response.DurableCount; durableCount++ {
			(<-s.pending)(nil)
		}
		if response.Refusal != nil {
			failure = response.Refusal.ToSeries()
		}
	}
	cancel()
	s.isEnded.Store(true)
	for complete := range s.pending {
		complete(failure)
	}
}

// readWithRPC asks the session's node itself. Its HTTP API would follow the routes.
func (s *staleSession) readWithRPC() {
	ctx, cancel := context.WithTimeout(s.running, staleReadTimeout)
	defer cancel()
	read := s.makeRecentRead(s.stream)
	read.Span, read.Reader = pinned, s.name
	_ = s.recordRead(read, func() error { // The history has the error.
		response, err := transport.NewClient(s.dialer, s.address, pbconnect.NewQueryServiceClient).Query(ctx, &pb.QueryRequest{
			Targets: []*pb.QueryRequest_Target{{Stream: s.stream.ID[:], Interval: pb.NewInterval(read.Interval)}},
			Kind:    &pb.QueryRequest_Raw_{Raw: &pb.QueryRequest_Raw{}},
		})
		if err != nil {
			return transport.FromRPCError(err)
		}
		for _, page := range response.Pages {
			for _, chunk := range page.Chunks {
				if read.Points, err = appendChunk(read.Points, chunk); err != nil {
					return series.Errorf(series.CodeDataLoss, "decode a chunk of %d points: %v", chunk.Count, err)
				}
			}
		}
		return nil
	})
}

func appendChunk(points series.Points, chunk *pb.Chunk) (_ series.Points, err error) {
	decoded := series.Points{Times: make([]int64, chunk.Count), Values: make([]float64, chunk.Count)}
	if !chunk.CopyColumns(decoded) {
		decoded.Times, decoded.Values, err = codec.Decode(chunk.Block, nil, nil)
	}
	return series.Points{Times: append(points.Times, decoded.Times...), Values: append(points.Values, decoded.Values...)}, err
}
