package client

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/batch"
	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

const (
	defaultMaxBufferedBytes = 256 << 20
	maxCachedLayouts        = 1 << 20
)

// WriterOptions configures a Writer. With the zero value, a write is retried
// until it is durable or the Writer is closed.
type WriterOptions struct {
	// MaxBufferedBytes bounds the unacknowledged writes, at about 4 to 8 bytes
	// for each point. At the limit, writes block. The default is 256 MiB.
	MaxBufferedBytes int64
	// RetryTimeout, if positive, is the time after which an unacknowledged write fails.
	RetryTimeout time.Duration
	// FailWhenFull makes a write fail with CodeJournalFull, where the default is
	// to retry until space is available.
	FailWhenFull bool
}

// Writer is one producer. Its writes and deletes are pipelined, and take effect
// on each stream in the order of the calls, through any retries. It is safe
// for concurrent use.
//
// Each method copies its arguments, blocks only while the buffer is full, and
// returns an Ack. If it returns an error instead, nothing is stored.
type Writer struct {
	client   *Client
	options  WriterOptions
	producer uint64
	ctx      context.Context // Ends at Close.
	cancel   context.CancelFunc

	mutex sync.Mutex
	// table and parkedUntil decide where parts go; version counts their changes.
	table       *routeTable
	parkedUntil map[uint32]time.Time
	version     uint64
	// Invariant: the unacknowledged parts of a stream are in one queue, in call order.
	links         map[string]*link
	parked        *link
	generation    uint64
	layouts       map[series.StreamID]*layout
	bufferedBytes int64
	bufferShrank  clock.Broadcast
	failedAck     *Ack // Of the last write that failed.
	// While isSubmitting is set, idleLinks collects the links that the caller is to send on.
	isSubmitting bool
	idleLinks    []*link
}

// NewWriter returns a new producer. Close it to release its connections.
func (c *Client) NewWriter(options WriterOptions) *Writer {
	if options.MaxBufferedBytes <= 0 {
		options.MaxBufferedBytes = defaultMaxBufferedBytes
	}
	w := &Writer{
		client: c, options: options, producer: rand.Uint64(),
		table: c.routes.table(), parkedUntil: map[uint32]time.Time{}, version: 1,
		links: map[string]*link{}, parked: &link{}, layouts: map[series.StreamID]*layout{},
	}
	w.ctx, w.cancel = context.WithCancel(c.ctx)
	go w.supervise(w.table)
	return w
}

// StreamSet is a fixed list of streams that are sampled at the same times. Its
// writes send each timestamp once and no stream IDs.
type StreamSet struct {
	writer *Writer
	layout *layout
}

// NewStreamSet validates streams, which must be distinct.
func (w *Writer) NewStreamSet(streams []series.Stream) (*StreamSet, error) {
	if len(streams) == 0 {
		return nil, series.Errorf(series.CodeInvalid, "stream set is empty")
	}
	seen := make(map[series.StreamID]bool, len(streams))
	for _, stream := range streams {
		if err := stream.Validate(); err != nil {
			return nil, err
		}
		if seen[stream.ID] {
			return nil, series.Errorf(series.CodeInvalid, "stream set contains %q (%s) twice", stream.Name, stream.ID)
		}
		seen[stream.ID] = true
	}
	return &StreamSet{w, newLayout(streams, w.client.RangeCount())}, nil
}

// Write writes one frame for each timestamp. values[frame*streamCount+column]
// is the value of the stream with the index column.
func (s *StreamSet) Write(ctx context.Context, times []int64, values []float64) (*Ack, error) {
	frames := batch.Frames{Times: times, Values: values, ColumnCount: len(s.layout.columns)}
	if len(values) != len(times)*frames.ColumnCount {
		return nil, series.Errorf(series.CodeInvalid, "write has %d values, expected %d times x %d streams", len(values), len(times), frames.ColumnCount)
	}
	if err := batch.ValidateTimes(times); err != nil {
		return nil, err
	}
	return s.writer.submit(ctx, func(ack *Ack) {
		s.writer.dispatch(s.layout, operation{frames: frames}, ack)
	})
}

// Write writes any number of runs. A write to an unknown stream creates it.
// Several runs of one stream are equivalent to their concatenation.
func (w *Writer) Write(ctx context.Context, runs ...Run) (*Ack, error) {
	for index := range runs {
		if err := runs[index].validate(); err != nil {
			return nil, err
		}
	}
	runs = mergeRuns(runs)
	return w.submit(ctx, func(ack *Ack) {
		for _, run := range runs {
			frames := batch.Frames{Times: run.Points.Times, Values: run.Points.Values, ColumnCount: 1}
			w.dispatch(w.getLayout(run.Stream), operation{frames: frames}, ack)
		}
	})
}

// DeleteInterval deletes the points of stream in interval.
func (w *Writer) DeleteInterval(ctx context.Context, stream series.Stream, interval series.Interval) (*Ack, error) {
	if err := interval.Validate(); err != nil {
		return nil, err
	}
	return w.submitDelete(ctx, stream, operation{kind: pb.Mutation_KIND_DELETE_INTERVAL, interval: pb.NewInterval(interval)})
}

// DeleteStream deletes the points and the metadata of stream.
func (w *Writer) DeleteStream(ctx context.Context, stream series.Stream) (*Ack, error) {
	return w.submitDelete(ctx, stream, operation{kind: pb.Mutation_KIND_DELETE_STREAM})
}

func (w *Writer) submitDelete(ctx context.Context, stream series.Stream, deletion operation) (*Ack, error) {
	if stream.Name == "" {
		stream.Name = stream.ID.String() // A delete never stores the name.
	}
	if err := stream.Validate(); err != nil {
		return nil, err
	}
	return w.submit(ctx, func(ack *Ack) { w.dispatch(w.getLayout(stream), deletion, ack) })
}

// Flush waits until every earlier write has completed, and returns nil if all of
// them are durable. Once a write has failed, every Flush returns an error.
func (w *Writer) Flush(ctx context.Context) error {
	pending := map[*Ack]bool{}
	w.mutex.Lock()
	if w.failedAck != nil {
		pending[w.failedAck] = true
	}
	for _, link := range w.listLinks() {
		for _, part := range link.queue {
			if part.ack != nil {
				pending[part.ack] = true
			}
		}
	}
	w.mutex.Unlock()
	var first error
	for ack := range pending {
		if err := ack.Wait(ctx); first == nil {
			first = err
		}
	}
	return first
}

// Close fails the pending writes. Call Flush first to wait for them.
func (w *Writer) Close() {
	w.cancel()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, link := range w.listLinks() {
		w.failQueue(link, newClosedError())
	}
}

// submit waits for buffer space, and calls enqueue with the mutex held.
func (w *Writer) submit(ctx context.Context, enqueue func(*Ack)) (*Ack, error) {
	var idleLinks []*link
	defer func() { w.sendOnLinks(idleLinks) }()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.bufferedBytes >= w.options.MaxBufferedBytes && ctx.Err() == nil {
		shrank := w.bufferShrank.Next()
		w.mutex.Unlock()
		select {
		case <-shrank:
		case <-ctx.Done():
		}
		w.mutex.Lock()
	}
	if w.ctx.Err() != nil {
		return nil, newClosedError()
	}
	if err := ctx.Err(); err != nil {
		return nil, w.describeContextError(err)
	}
	ack := &Ack{done: make(chan struct{}), submittedAt: time.Now(), pendingCount: 1}
	w.isSubmitting = true
	enqueue(ack)
	idleLinks, w.idleLinks, w.isSubmitting = w.idleLinks, nil, false
	ack.release()
	return ack, nil
}

// describeContextError returns the failure of a write whose context ended before
// it was queued. It requires the mutex.
func (w *Writer) describeContextError(err error) *series.Error {
	bufferedBytes, limit := w.bufferedBytes, w.options.MaxBufferedBytes
	code := series.CodeUnavailable
	if bufferedBytes >= limit && errors.Is(err, context.DeadlineExceeded) {
		code = series.CodeOverloaded
	}
	return series.Errorf(code, "write not queued, with %d of %d bytes buffered: %w", bufferedBytes, limit, err)
}

// getLayout returns the layout that has stream as its only column.
func (w *Writer) getLayout(stream series.Stream) *layout {
	if cached := w.layouts[stream.ID]; cached != nil {
		if known := cached.columns[0].Stream; known.Name == stream.Name && maps.Equal(known.Tags, stream.Tags) {
			return cached
		}
	}
	if len(w.layouts) >= maxCachedLayouts {
		clear(w.layouts)
	}
	created := newLayout([]series.Stream{stream}, len(w.table.routes))
	w.layouts[stream.ID] = created
	return created
}
