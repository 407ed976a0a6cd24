package client

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

const defaultMaxBufferedBytes = 256 << 20

// WriterOptions configures a Writer. With the zero value, a write is retried
// until it is durable or the Writer is closed. It still fails if the cluster cannot
// tell whether it is stored, or cannot store the audit entry of a deletion.
type WriterOptions struct {
	// MaxBufferedBytes bounds the unacknowledged writes, at about 4 to 8 bytes
	// for each point. At the limit, writes block. The default is 256 MiB.
	MaxBufferedBytes int64
	// RetryTimeout, if positive, is the time after which an unacknowledged write fails.
	RetryTimeout time.Duration
	// FailWhenFull makes a write fail with CodeJournalFull, where the default is
	// to retry until space is available. A write also fails at once, with CodeOverloaded,
	// if a working node needs 15 s or RetryTimeout for the Writer's earlier writes.
	FailWhenFull bool
}

// Writer is one producer. Its writes and deletes are pipelined, and take effect
// on each stream in the order of the calls, through any retries. It is safe
// for concurrent use.
//
// Each method copies its arguments, blocks only while the buffer is full, and
// returns an Ack. If it returns an error instead, nothing is stored.
type Writer struct {
	client           *Client
	maxBufferedBytes int64
	ctx              context.Context // Ends at Close.
	cancel           context.CancelFunc

	// A call encodes its points with layouts and routing, and without the mutex.
	layouts   *layoutCache
	routing   atomic.Pointer[producer.Routing]
	hasRounds atomic.Bool

	mutex          sync.Mutex
	queue          *producer.Queue
	connections    map[*producer.Session]*writeConnection
	aggregators    map[*producer.Aggregator]*writeConnection
	gathered       gatheredFrames
	hasBufferSpace task.Broadcast
	// While combineCount calls of CombineWrites run, deferredSends has the connections with a small request.
	combineCount  int
	deferredSends []*writeConnection
	failedAck     *Ack // Of the last write that failed.
}

// NewWriter returns a new producer. Close it to release its connections.
func (c *Client) NewWriter(options WriterOptions) *Writer {
	return c.NewWriterWithContext(context.Background(), options)
}

// NewWriterWithContext is NewWriter for a server of the cluster, whose audit log then attributes
// the mutations to the caller of the request of ctx. The end of ctx has no effect on the Writer.
func (c *Client) NewWriterWithContext(ctx context.Context, options WriterOptions) *Writer {
	if options.MaxBufferedBytes <= 0 {
		options.MaxBufferedBytes = defaultMaxBufferedBytes
	}
	config := producer.Config{
		Producer:     rand.Uint64(),
		RetryTimeout: options.RetryTimeout,
		FailWhenFull: options.FailWhenFull,
	}
	table := c.routes.getTable()
	w := &Writer{
		client:           c,
		maxBufferedBytes: options.MaxBufferedBytes,
		layouts:          newLayoutCache(table.routes.CountRanges(), options.MaxBufferedBytes),
		queue:            producer.New(config, table.routes),
		connections:      map[*producer.Session]*writeConnection{},
		aggregators:      map[*producer.Aggregator]*writeConnection{},
	}
	w.ctx, w.cancel = context.WithCancel(security.WithCaller(c.ctx, security.GetCaller(ctx)))
	w.routing.Store(w.queue.GetRouting())
	go w.forwardEvents(table)
	return w
}

// StreamSet is a fixed list of streams that are sampled at the same times. Its
// writes send each timestamp once and no stream IDs.
type StreamSet struct {
	writer  *Writer
	streams []series.Stream
	// layout is nil until a write has resolved the names of streams, which can fail until the cluster has format version 5.
	layout atomic.Pointer[producer.Layout]
}

func (s *StreamSet) resolveLayout(ctx context.Context) (*producer.Layout, error) {
	if layout := s.layout.Load(); layout != nil {
		return layout, nil
	}
	streams, err := s.writer.client.resolveWrittenStreams(ctx, s.streams, false)
	if err != nil {
		return nil, err
	}
	if err := checkDistinctIDs(streams); err != nil {
		return nil, err
	}
	s.layout.CompareAndSwap(nil, producer.NewLayout(streams, s.writer.client.RangeCount()))
	return s.layout.Load(), nil
}

func checkDistinctIDs(streams []series.Stream) error {
	seen := make(map[series.StreamID]bool, len(streams))
	for _, stream := range streams {
		if seen[stream.ID] {
			return series.Errorf(series.CodeInvalid, "stream set contains %q (%s) twice", stream.Name, stream.ID)
		}
		seen[stream.ID] = true
	}
	return nil
}

// NewStreamSet validates streams, which must be distinct.
func (w *Writer) NewStreamSet(streams []series.Stream) (*StreamSet, error) {
	if len(streams) == 0 {
		return nil, series.Errorf(series.CodeInvalid, "stream set is empty")
	}
	for _, stream := range streams {
		if err := stream.Validate(); err != nil {
			return nil, err
		}
	}
	if err := checkDistinctIDs(streams); err != nil {
		return nil, err
	}
	set := &StreamSet{writer: w}
	if !slices.ContainsFunc(streams, w.client.needsResolution) {
		set.layout.Store(producer.NewLayout(streams, w.client.RangeCount()))
		return set, nil
	}
	for _, stream := range streams {
		stream.Tags = maps.Clone(stream.Tags)
		set.streams = append(set.streams, stream)
	}
	return set, nil
}

// Write writes one frame for each timestamp. values[frame*streamCount+column]
// is the value of the stream with the index column.
func (s *StreamSet) Write(ctx context.Context, times []int64, values []float64) (*Ack, error) {
	return s.WriteRun(ctx, series.RunID{}, times, values)
}

// WriteRun is Write for frames that must not replace those of another producer. Where runs have
// different values for a stream and time, all are kept, and queries prefer that of the lowest run.
// The caller must not give one run two values for a stream and time. A zero run makes it an ordinary write.
//
// Until the cluster has format version 5, the write is refused with series.CodeUnavailable, and retried.
func (s *StreamSet) WriteRun(ctx context.Context, run series.RunID, times []int64, values []float64) (*Ack, error) {
	layout, err := s.resolveLayout(ctx)
	if err != nil {
		return nil, err
	}
	frames := batch.Frames{Times: times, Values: values, ColumnCount: layout.GetColumnCount()}
	if len(values) != len(times)*frames.ColumnCount {
		return nil, series.Errorf(series.CodeInvalid, "write has %d values, expected %d times x %d streams", len(values), len(times), frames.ColumnCount)
	}
	if err := batch.ValidateTimes(times); err != nil {
		return nil, err
	}
	if s.writer.hasRounds.Load() && len(values) <= maxGatheredPoints/2 {
		return s.writer.applyCall(ctx, func(now time.Time) *Ack { return s.writer.gatherFrames(now, layout, run, frames) })
	}
	ack := s.writer.newAck()
	ack.write.Run = run
	ack.write.AddFrames(layout, frames)
	return s.writer.submitWrite(ctx, ack)
}

// Write writes any number of runs. A write to an unknown stream creates it.
// Several runs of one stream are equivalent to their concatenation.
func (w *Writer) Write(ctx context.Context, runs ...Run) (*Ack, error) {
	for index := range runs {
		if err := runs[index].validate(); err != nil {
			return nil, err
		}
	}
	precedesListing := w.client.routes.getTable().formerNames.GetPhase() < formernames.Listed
	runs, err := w.client.resolveRuns(ctx, runs)
	if err == nil {
		runs, err = mergeRuns(runs)
	}
	if err != nil {
		return nil, err
	}
	ack := w.newRequestAck(ctx)
	for _, run := range runs {
		frames := batch.Frames{Times: run.Points.Times, Values: run.Points.Values, ColumnCount: 1}
		ack.write.AddFrames(w.layouts.getLayout(run.Stream), frames)
	}
	if ack, err = w.submitWrite(ctx, ack); err == nil && precedesListing {
		w.cancelIfUnlisted(ack, runs)
	}
	return ack, err
}

// DeleteInterval deletes the points of stream in interval.
func (w *Writer) DeleteInterval(ctx context.Context, stream series.Stream, interval series.Interval) (*Ack, error) {
	if err := interval.Validate(); err != nil {
		return nil, err
	}
	return w.submitDelete(ctx, stream, pb.Mutation_KIND_DELETE_INTERVAL, pb.NewInterval(interval))
}

// DeleteStream deletes the points and the metadata of stream.
func (w *Writer) DeleteStream(ctx context.Context, stream series.Stream) (*Ack, error) {
	return w.submitDelete(ctx, stream, pb.Mutation_KIND_DELETE_STREAM, nil)
}

func (w *Writer) submitDelete(
	ctx context.Context, stream series.Stream, kind pb.Mutation_Kind, interval *pb.Interval,
) (*Ack, error) {
	if stream.Name == "" {
		stream.Name = stream.ID.String() // A delete never stores the name.
	}
	if err := stream.Validate(); err != nil {
		return nil, err
	}
	resolved, err := w.client.resolveWrittenStreams(ctx, []series.Stream{stream}, true)
	if err != nil {
		return nil, err
	}
	ack := w.newRequestAck(ctx)
	ack.write.AddDeletion(w.layouts.getLayout(resolved[0]), kind, interval, rand.Uint64())
	return w.submitWrite(ctx, ack)
}

// CombineWrites calls submit, and sends the small writes that w receives meanwhile with one message for each node. Otherwise the
// first ones each take a message, and the others wait for its response. submit must not wait for an Ack.
func (w *Writer) CombineWrites(submit func()) {
	w.mutex.Lock()
	w.combineCount++
	w.mutex.Unlock()
	defer func() {
		w.mutex.Lock()
		connections := w.deferredSends
		w.combineCount, w.deferredSends = w.combineCount-1, nil
		w.mutex.Unlock()
		sendInline(connections)
	}()
	submit()
}

// Cancel stops all further attempts of a result of Write, DeleteInterval or DeleteStream
// of w. What was already sent may be stored. Unless that is all of it, ack later fails.
func (w *Writer) Cancel(ack *Ack) {
	w.applyEvent(func() {
		if !ack.isDone() {
			w.queue.Cancel(time.Now(), &ack.write)
		}
	})
}

// Flush waits until every earlier write has completed, and returns nil if all of
// them are durable. Once a write has failed, every Flush returns an error.
func (w *Writer) Flush(ctx context.Context) error {
	w.applyEvent(func() { w.submitGatheredFrames(time.Now()) })
	w.mutex.Lock()
	writes := w.queue.ListPendingWrites()
	if w.failedAck != nil {
		writes = append(writes, &w.failedAck.write)
	}
	w.mutex.Unlock()
	var first error
	for _, write := range writes {
		err := write.Token.(*Ack).Wait(ctx)
		first = cmp.Or(first, err)
		if first != nil && ctx.Err() != nil {
			break
		}
	}
	return first
}

// Close fails the pending writes with ErrClosed. Call Flush first to wait for them.
func (w *Writer) Close() {
	w.cancel()
	w.applyEvent(func() {
		w.submitGatheredFrames(time.Now())
		w.queue.Abort(time.Now(), newClosedError())
	})
}
