// Package recorder runs concurrent clients against a cluster, and records their
// operations for package history. It applies no faults.
//
// A timestamp is close to the time at which it is written, in nanoseconds since
// the start, so that readers can find the newest points. Stream names have a
// random prefix, so any number of recorders can share a cluster.
package recorder

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/history"
)

const (
	frameStreamCount       = 32
	streamsPerClient       = 8
	maxConcurrentFullReads = 8
	progressPollInterval   = 20 * time.Millisecond
)

// Config describes a recording.
type Config struct {
	// URL has the comma-separated URLs of some nodes.
	URL    string
	Client client.Options
	// Seed determines the choices of each client, but not their interleaving.
	Seed uint64
	// RateDivisor, if above 1, divides the rate of every client.
	RateDivisor int
	// UsesHistory adds clients that take snapshots and undo deletions. They cause frequent flushes.
	UsesHistory bool
}

// Recorder is a set of running clients. It is safe for concurrent use.
type Recorder struct {
	connection  *client.Client
	dialer      *transport.Dialer
	random      *rand.Rand // Used only by Start.
	rateDivisor time.Duration
	prefix      string
	startedAt   time.Time
	streams     []series.Stream
	// contended are the streams whose points are overwritten.
	contended []series.Stream
	// tagged are the streams of StartTagUpdates.
	tagged    []series.Stream
	lastValue atomic.Int64
	// snapshots belongs to the client of startSnapshotClient, until that has stopped.
	snapshots []recordedSnapshot

	// No operation starts after running ends. The pending ones are abandoned when lifetime ends.
	running, lifetime context.Context
	stop, abandon     context.CancelFunc
	tasks             sync.WaitGroup
	// The subscribers run until the first ReadAll after Stop.
	subscribers []*subscriber

	mutex     sync.Mutex
	history   history.History
	addresses []string // Every node that has owned a range, also a former owner.
	// lastAcknowledged has the latest call of an acknowledged write of each stream.
	lastAcknowledged map[string]time.Duration
}

// Start connects, and starts the clients. ctx bounds only the connection.
func Start(ctx context.Context, config Config) (*Recorder, error) {
	connection, err := client.Connect(ctx, config.URL, config.Client)
	if err != nil {
		return nil, err
	}
	owners := connection.Owners()
	if len(owners) == 0 {
		connection.Close()
		return nil, fmt.Errorf("no range of the cluster at %s has an owner", config.URL)
	}
	r := &Recorder{
		connection: connection, dialer: transport.NewDialer(config.Client.TLS, config.Client.Token),
		random: rand.New(rand.NewPCG(config.Seed, 0)), prefix: fmt.Sprintf("history/%08x/", rand.Uint32()),
		rateDivisor: time.Duration(max(config.RateDivisor, 1)), startedAt: time.Now(), lastAcknowledged: map[string]time.Duration{},
	}
	r.lifetime, r.abandon = context.WithCancel(context.Background())
	r.running, r.stop = context.WithCancel(r.lifetime)
	frames, runs, posted := r.addStreams("frames", frameStreamCount), r.addStreams("runs", streamsPerClient), r.addStreams("http", streamsPerClient)
	expiring, pipelined := r.addStreams("expiring", streamsPerClient), r.addStreams("pipelined", streamsPerClient)
	shared, bounded := r.addStreams("shared", streamsPerClient), r.addStreams("bounded", streamsPerClient)
	r.contended = slices.Concat(pipelined, shared)
	var undone []series.Stream
	if config.UsesHistory {
		undone = r.addStreams("undone", undoClientCount)
	}
	stale := r.addStreamForEachOwner("stale", owners)

	err = r.startSubscribers(ctx)
	if err == nil {
		err = r.startFrameWriter(frames)
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	r.startRunWriter(runs)
	r.startExpiringWriter("expiring", expiring, shortRetryTimeout)
	r.startExpiringWriter("bounded", bounded, longRetryTimeout)
	r.startPipelinedOverwriter(pipelined)
	r.startSharedOverwriters(shared)
	r.startHTTPWriters(posted, shared)
	r.startRetryingHTTPWriters(config.Seed, shared)
	r.startReaders()
	for _, stream := range undone {
		r.startUndoClient(stream)
	}
	if config.UsesHistory {
		r.startSnapshotClient()
	}
	for _, stream := range stale {
		r.startStaleClient(stream)
	}
	return r, nil
}

func (r *Recorder) addStreams(group string, count int) []series.Stream {
	for index := range count {
		r.streams = append(r.streams, series.Named(fmt.Sprintf("%s%s/%d", r.prefix, group, index)))
	}
	return slices.Clip(r.streams[len(r.streams)-count:])
}

func (r *Recorder) addStreamForEachOwner(group string, owners []client.Owner) (streams []series.Stream) {
	// The limit covers an owner that has lost its ranges since the list was made.
	for index := 0; len(owners) > 0 && index < 16*r.connection.RangeCount(); index++ {
		stream := series.Named(fmt.Sprintf("%s%s/%d", r.prefix, group, index))
		if position := slices.Index(owners, r.connection.OwnerOf(stream.ID)); position >= 0 {
			owners, streams = slices.Delete(owners, position, position+1), append(streams, stream)
		}
	}
	r.streams = append(r.streams, streams...)
	return streams
}

func (r *Recorder) getElapsed() time.Duration { return time.Since(r.startedAt) }

// startLoop calls step at most once for each interval, with a generator of its own.
func (r *Recorder) startLoop(interval time.Duration, step func(*rand.Rand)) {
	random := rand.New(rand.NewPCG(r.random.Uint64(), r.random.Uint64()))
	r.tasks.Go(func() { task.System.Repeat(r.running, interval*r.rateDivisor, func() { step(random) }) })
}

// beginWrites records the call of writes. The result records their return.
func (r *Recorder) beginWrites(writes ...*history.Write) (complete func(error)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, write := range writes {
		write.Call = r.getElapsed()
	}
	r.history.Writes = append(r.history.Writes, writes...)
	return func(err error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, write := range writes {
			write.Return, write.Failure = r.getElapsed(), series.AsError(err)
			if err == nil {
				r.lastAcknowledged[write.Stream] = max(r.lastAcknowledged[write.Stream], write.Call)
			}
		}
	}
}

// recordRead records the call of query, which sets the result in read.
func (r *Recorder) recordRead(read *history.Read, query func() error) error {
	read.Call = r.getElapsed()
	err := query()
	read.Return, read.Failure = r.getElapsed(), series.AsError(err)
	r.addRead(read)
	return err
}

func (r *Recorder) addRead(read *history.Read) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Reads = append(r.history.Reads, read)
}

// BeginOutage declares that progress is not guaranteed until end is called.
func (r *Recorder) BeginOutage() (end func()) {
	start := r.getElapsed()
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.history.Outages = append(r.history.Outages, history.Span{Call: start, Return: r.getElapsed()})
	}
}

// ListProgressing returns the streams with an acknowledged write that was called after since.
func (r *Recorder) ListProgressing(since time.Time) []series.Stream {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.streams), func(stream series.Stream) bool {
		return r.lastAcknowledged[stream.Name] <= since.Sub(r.startedAt)
	})
}

// WaitForProgress returns once every stream has acknowledged a write that was
// called after this call.
func (r *Recorder) WaitForProgress(ctx context.Context) error {
	for since := time.Now(); ; {
		progressing := r.ListProgressing(since)
		index := slices.IndexFunc(r.streams, func(stream series.Stream) bool {
			return !containsStream(progressing, stream)
		})
		if index < 0 {
			return nil
		}
		if !task.System.Sleep(ctx, progressPollInterval) {
			return fmt.Errorf("only %d of %d streams, and not %s, acknowledged a write in %v: %w", len(progressing), len(r.streams), r.streams[index].Name, time.Since(since), ctx.Err())
		}
	}
}

// Stop waits for the pending operations, and abandons them when ctx ends.
func (r *Recorder) Stop(ctx context.Context) {
	r.stop()
	defer context.AfterFunc(ctx, r.abandon)()
	r.tasks.Wait()
}

// ReadAll records a raw and a window read of every point, and checks that each
// stream with points has its name. It may be called at any time before Close. After Stop, it also ends the subscriptions.
func (r *Recorder) ReadAll(ctx context.Context) error {
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentFullReads)
	for _, stream := range r.tagged {
		reads.Go(func() error { return r.readTags(ctx, stream) })
	}
	for _, stream := range r.streams {
		reads.Go(func() error {
			raw := &history.Read{Stream: stream.Name, Reader: "full", Interval: series.AllTime}
			windows := &history.Read{Stream: stream.Name, Reader: "full", Interval: series.Interval{End: int64(r.getElapsed())}, Width: time.Second}
			if err := errors.Join(r.readWithClient(ctx, raw), r.readWithClient(ctx, windows)); err != nil {
				return fmt.Errorf("read %s: %w", stream.Name, err)
			}
			if len(raw.Points.Times) == 0 || containsStream(r.contended, stream) {
				return nil
			}
			described, err := r.connection.Describe(ctx, []series.StreamID{stream.ID})
			if err == nil && (described[0] == nil || described[0].Name != stream.Name) {
				err = fmt.Errorf("stream %s has points and the metadata %+v", stream.Name, described[0])
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil || r.running.Err() == nil {
		return err
	}
	return r.finishSubscribers(ctx)
}

// GetHistory returns the record. Stop must have returned.
func (r *Recorder) GetHistory() *history.History { return &r.history }

// Close abandons the pending operations, and releases the connections.
func (r *Recorder) Close() {
	r.abandon()
	for _, s := range r.subscribers {
		_ = s.follower.Stop() // Only ReadAll judges a subscription.
	}
	r.tasks.Wait()
	r.connection.Close()
	r.dialer.Close()
}

func containsStream(streams []series.Stream, stream series.Stream) bool {
	return slices.ContainsFunc(streams, func(other series.Stream) bool { return other.ID == stream.ID })
}

func pick[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }
