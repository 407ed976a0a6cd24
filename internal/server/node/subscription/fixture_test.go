package subscription

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const testLogBytes = 1 << 20

// testRange is a cluster of one range. It implements Source.
type testRange struct {
	t       *testing.T
	objects objectstore.Store
	trees   *tree.Store
	limits  Limits

	mutex sync.Mutex
	log   *Log
	// owner ends with the present owner.
	owner               context.Context
	endOwner            context.CancelFunc
	position            cluster.Position
	root                []byte
	unflushed           testRecords
	flushCount          int
	listingCount        int
	streamSnapshotCount int
	streamSnapshotDelay time.Duration
	// A restore returns to savedRoot, which lacks the flushed records in unsaved.
	savedRoot []byte
	unsaved   testRecords

	migratedEpochSum uint64
}

// testRecords are journaled mutations. They implement tree.PendingMutations.
type testRecords []testRecord

type testRecord struct {
	position cluster.Position
	id       series.StreamID
	delta    memtable.Delta
}

func (r testRecords) groupByStream() writebuffer.Deltas {
	deltas := writebuffer.Deltas{}
	for _, record := range r {
		deltas[record.id] = append(deltas[record.id], record.delta)
	}
	return deltas
}

func (r testRecords) getLastEpoch() uint64 {
	if len(r) == 0 {
		return 0
	}
	return r[len(r)-1].position.Epoch
}

func (r testRecords) skipUpTo(position cluster.Position) testRecords {
	return slices.DeleteFunc(slices.Clone(r), func(record testRecord) bool { return !position.Before(record.position) })
}

func (r testRecords) ReadSection(_ context.Context, request tree.SectionRequest) ([]memtable.Delta, series.Interval, error) {
	return r.groupByStream()[request.ID], request.Interval, nil
}

func (r testRecords) ReadIdentities(context.Context) (writebuffer.Deltas, error) {
	return r.groupByStream(), nil
}

// runWithRange uses steps of a few points.
func runWithRange(t *testing.T, test func(*testing.T, *testRange)) {
	synctest.Test(t, func(t *testing.T) {
		objects := memory.New()
		r := &testRange{
			t: t, objects: objects, trees: tree.NewSerialStore(task.System, objects), endOwner: func() {},
			limits: Limits{PageEntries: 3, ResponseBytes: 1, BatchRanges: 1, PageStreams: 2, PagePoints: 4, PageIntervals: 1},
		}
		r.takeOver()
		test(t, r)
	})
}

// takeOver gives the range a new owner, for which the unflushed records are pending.
func (r *testRange) takeOver() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endOwner()
	r.owner, r.endOwner = context.WithCancel(r.t.Context())
	r.position = cluster.Position{Epoch: r.position.Epoch + 1}
	journalID := cluster.JournalID(r.position.Epoch)
	r.log = NewLog(task.System, journalID, 1, testLogBytes)
	r.log.ApplyChanges([]*cluster.Range{{Epoch: r.position.Epoch, Owner: journalID}})
	go r.log.Run(r.owner)
}

func (r *testRange) commit(stream series.Stream, mutation *pb.Mutation, apply func(*memtable.Buffer)) {
	var buffer memtable.Buffer
	apply(&buffer)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.position.Sequence++
	r.unflushed = append(r.unflushed, testRecord{r.position, stream.ID, buffer.Take()})
	r.log.Append([]writebuffer.Mutation{{Mutation: mutation, Columns: new(writebuffer.Set).Bind(nil, []series.StreamID{stream.ID})}})
}

// write describes stream, and sets the times in [start, end) to value.
func (r *testRange) write(stream series.Stream, start, end int64, value float64) {
	description := &pb.Mutation{Kind: pb.Mutation_KIND_DESCRIBE, Streams: []*pb.Stream{pb.NewStream(stream)}}
	r.commit(stream, description, func(buffer *memtable.Buffer) { buffer.Describe(stream) })
	var points series.Points
	for time := start; time < end; time++ {
		points.Times, points.Values = append(points.Times, time), append(points.Values, value)
	}
	r.commit(stream, newWrite(nil, points).mutation, func(buffer *memtable.Buffer) { buffer.Append(points.Times, points.Values) })
}

func (r *testRange) deleteInterval(stream series.Stream, interval series.Interval) {
	r.commit(stream, newIntervalDeletion(nil, interval).mutation, func(buffer *memtable.Buffer) { buffer.DeleteInterval(interval) })
}

func (r *testRange) deleteStream(stream series.Stream) {
	r.commit(stream, newStreamDeletion(nil).mutation, (*memtable.Buffer).DeleteStream)
}

func (r *testRange) deleteStreamWithMark(stream series.Stream) {
	r.commit(stream, newStreamDeletion(nil).mutation, func(buffer *memtable.Buffer) {
		buffer.Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: 1, Time: 1}, Interval: series.AllTime, DeletesStream: true})
	})
}

func (r *testRange) updateTags(update series.Stream) {
	mutation := &pb.Mutation{Kind: pb.Mutation_KIND_UPDATE_TAGS, Streams: []*pb.Stream{pb.NewStream(update)}}
	r.commit(update, mutation, func(buffer *memtable.Buffer) { buffer.UpdateTags(update) })
}

// forceCatchUps leaves the range live at no earlier stamp.
func (r *testRange) forceCatchUps() { r.log.Suspend(0)() }

// beginFlush takes the stamp of a flush, and writes its objects.
func (r *testRange) beginFlush() (commit func()) {
	r.flushCount++
	recordCount := len(r.unflushed)
	roots, err := r.trees.Flush(r.t.Context(), fmt.Sprint("0000000000000001/", r.flushCount), []tree.RangeUpdate{{
		RangeState: tree.RangeState{Root: r.root, Deltas: r.unflushed.groupByStream()},
		Epoch:      r.unflushed.getLastEpoch(),
		Stamp:      r.log.takeStamp(), DefersOnDamage: true,
	}})
	require.NoError(r.t, err)
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.unsaved = append(r.unsaved, r.unflushed[:recordCount]...)
		r.root, r.unflushed = roots[0], r.unflushed[recordCount:]
	}
}

func (r *testRange) saveRoot(context.Context, uint32) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.savedRoot, r.unsaved = r.root, nil
	return nil
}

// restoreConfigStore discards the flushes since the last call of saveRoot.
func (r *testRange) restoreConfigStore() {
	r.takeOver()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unflushed = slices.Concat(r.unsaved, r.unflushed)
	r.root, r.unsaved = r.savedRoot, nil
}

func (r *testRange) takeSnapshots(count int) ([]tree.RangeState, func(), error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	own := r.unflushed.skipUpTo(cluster.Position{Epoch: r.position.Epoch})
	state := tree.RangeState{Root: r.root, Deltas: own.groupByStream()}
	if pending := r.unflushed[:len(r.unflushed)-len(own)]; len(pending) > 0 {
		state.Pending = pending
	}
	return slices.Repeat([]tree.RangeState{state}, count), func() {}, nil
}

func (r *testRange) SnapshotRanges(_ context.Context, ranges []uint32) ([]tree.RangeState, func(), error) {
	r.mutex.Lock()
	r.listingCount++
	r.mutex.Unlock()
	return r.takeSnapshots(len(ranges))
}

func (r *testRange) SnapshotStreams(_ context.Context, ids []series.StreamID) ([]tree.RangeState, func(), error) {
	r.mutex.Lock()
	r.streamSnapshotCount++
	delay := r.streamSnapshotDelay
	r.mutex.Unlock()
	time.Sleep(delay)
	return r.takeSnapshots(len(ids))
}

func (r *testRange) SkipPending(pending tree.PendingMutations, position cluster.Position) tree.PendingMutations {
	records, _ := pending.(testRecords)
	return records.skipUpTo(position)
}

func (r *testRange) getClosedSequence() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.position.Sequence
}

// serve is a call of the present owner.
func (r *testRange) serve(ctx context.Context, request *pb.SubscribeRequest, send func(*pb.SubscribeResponse) error) error {
	r.mutex.Lock()
	owner, server := r.owner, &Server{
		Scheduler: task.System, Log: r.log, Source: r, Trees: r.trees, Limits: r.limits,
		GetClosedSequence: r.getClosedSequence, SaveRoot: r.saveRoot, MigratedEpochSum: r.migratedEpochSum,
		GetOwnIDs: func() ownids.Set { return ownids.Empty.Unite(ownids.NewSet([]series.StreamID{movedStream.ID})) },
	}
	r.mutex.Unlock()
	return server.Serve(security.WithCaller(ctx, security.GetCaller(ctx)), request, func(response *pb.SubscribeResponse) error {
		if owner.Err() != nil {
			return writebuffer.NewNotServedError(0)
		}
		return send(response)
	})
}

// startSession returns when a new subscription to all streams is live.
func (r *testRange) startSession(ctx context.Context, receive func(*pb.SubscribeResponse)) {
	request := &pb.SubscribeRequest{Starts: []*pb.SubscribeRequest_Start{{Ranges: []uint32{0}}}}
	go func() {
		_ = r.serve(ctx, request, func(response *pb.SubscribeResponse) error { // It ends with ctx.
			receive(response)
			return nil
		})
	}()
	synctest.Wait()
}
