package writebuffer_test

import (
	"slices"
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

var streamID = series.IDFromName("a")

// fixture is a node that owns range 0 at epoch 1.
type fixture struct {
	state *cluster.State
	set   *writebuffer.Set
	owned *writebuffer.Range
}

func newFixture() *fixture {
	f := &fixture{state: cluster.NewState(1, 1), set: writebuffer.NewSet(task.System, 1<<20, 4)}
	f.state.Ranges[0] = f.state.Ranges[0].Transfer(1, 0)
	f.owned = f.set.Add(cluster.RangeEpoch{Epoch: 1})
	return f
}

func (f *fixture) apply(mutation *pb.Mutation) {
	columns := f.set.Bind([]*writebuffer.Range{f.owned}, []series.StreamID{streamID})
	f.set.Enqueue([]writebuffer.Mutation{{Mutation: mutation, Columns: columns}}, 1)
}

func (f *fixture) writePoint(time int64) {
	f.apply(&pb.Mutation{Points: batch.Encode(batch.Frames{Times: []int64{time}, Values: []float64{1}, ColumnCount: 1}, []int32{0})})
}

// makeQuery returns a query whose waits succeed at once.
func (f *fixture) makeQuery() writebuffer.Query {
	return writebuffer.Query{Ranges: []*writebuffer.Range{f.owned}, GetState: func(uint32) *cluster.State { return f.state },
		WaitForReplay: func(func(*cluster.State) []uint32) error { return nil }, ConfirmOpen: func() error { return nil }}
}

func (f *fixture) countVisibleDeltas() int {
	snapshots, _ := f.set.Read(f.makeQuery()) // An error counts as no deltas.
	return len(snapshots[0].Deltas[streamID])
}

func TestQueryOfOneStreamSeesTheQueue(t *testing.T) {
	f := newFixture()
	query := f.makeQuery()
	query.Streams = map[uint32][]series.StreamID{0: {streamID}}
	readTimes := func() (times []int64, deltaCount int) {
		snapshots, err := f.set.Read(query)
		if err != nil {
			t.Fatal(err)
		}
		for _, delta := range snapshots[0].Deltas[streamID] {
			times = append(times, delta.DecodeTail().Times...)
		}
		return times, len(snapshots[0].Deltas[streamID])
	}
	f.writePoint(1)
	f.set.ApplyQueued()
	f.writePoint(2)
	for readCount, deltaCount := 0, 2; deltaCount == 2; readCount++ {
		var times []int64
		times, deltaCount = readTimes()
		if !slices.Equal(times, []int64{1, 2}) || readCount == 0 && deltaCount != 2 || readCount > 100 {
			t.Fatalf("read %d has times=%v in %d deltas, expected [1 2], at first beside the buffer and later in it", readCount, times, deltaCount)
		}
	}
	f.writePoint(3)
	f.apply(&pb.Mutation{Kind: pb.Mutation_KIND_DELETE_STREAM})
	f.writePoint(4)
	if times, _ := readTimes(); !slices.Equal(times, []int64{4}) {
		t.Errorf("times=%v after the deletion, expected [4]", times)
	}
}

func TestDeletionOfEmptyIntervalIsFlushedSoThatItsSegmentIsReleased(t *testing.T) {
	f := newFixture()
	f.apply(&pb.Mutation{Kind: pb.Mutation_KIND_DELETE_INTERVAL, Interval: pb.NewInterval(series.Interval{Start: 5, End: 5})})
	frozen := f.set.EnqueueFreeze(f.state, 3).Wait()
	if updates := frozen.ListUpdates(f.state); len(updates) != 1 || updates[0].Sequence != 3 {
		t.Fatalf("updates=%v, expected one with Sequence=3", updates)
	}
	frozen.Drop()
	if updates := f.set.EnqueueFreeze(f.state, 4).Wait().ListUpdates(f.state); len(updates) != 0 {
		t.Fatalf("second flush has updates=%v, expected none", updates)
	}
}

func TestFrozenMutationsStayVisibleAndListedUntilTheirRootIsCommitted(t *testing.T) {
	f := newFixture()
	f.writePoint(1)
	frozen := f.set.EnqueueFreeze(f.state, 3).Wait()
	f.writePoint(2)
	if actual := f.countVisibleDeltas(); actual != 2 {
		t.Fatalf("snapshot during the flush has %d deltas, expected 2", actual)
	}
	updates := frozen.ListUpdates(f.state)
	if len(updates) != 1 || len(updates[0].Deltas[streamID][0].DecodeTail().Times) != 1 {
		t.Fatalf("updates=%v, expected only the point before the freeze", updates)
	}
	f.state.Ranges[0] = f.state.Ranges[0].Advance([]byte("root"), 3)
	if updates := frozen.ListUpdates(f.state); len(updates) != 0 {
		t.Fatalf("updates=%v after the commit, expected none", updates)
	}
	frozen.Drop()
	if actual := f.countVisibleDeltas(); actual != 1 {
		t.Fatalf("snapshot after the flush has %d deltas, expected 1", actual)
	}
}

func TestOwnWritesAreNotFlushedBeforeInheritedSlices(t *testing.T) {
	f := newFixture()
	f.state.Ranges[0] = f.state.Ranges[0].Transfer(2, 9)
	f.owned = f.set.Add(cluster.RangeEpoch{Epoch: 2})
	f.writePoint(1)
	frozen := f.set.EnqueueFreeze(f.state, 3).Wait()
	if updates := frozen.ListUpdates(f.state); frozen.IsComplete || len(updates) != 0 {
		t.Fatalf("IsComplete=%t updates=%v, expected an incomplete flush without updates", frozen.IsComplete, updates)
	}
	frozen.Drop()
	f.state.Ranges[0] = f.state.Ranges[0].Advance(nil, 9)
	if updates := f.set.EnqueueFreeze(f.state, 4).Wait().ListUpdates(f.state); len(updates) != 1 {
		t.Fatalf("updates=%v after the replay, expected one", updates)
	}
}

func TestFlushOmitsTransferredRange(t *testing.T) {
	f := newFixture()
	f.writePoint(1)
	frozen := f.set.EnqueueFreeze(f.state, 3).Wait()
	f.state.Ranges[0] = f.state.Ranges[0].Transfer(1, 3)
	if updates := frozen.ListUpdates(f.state); len(updates) != 0 {
		t.Fatalf("updates=%v, expected none", updates)
	}
}

func TestPostponedRangeStaysVisibleAndJoinsTheNextFlush(t *testing.T) {
	f := newFixture()
	for count := 1; count <= 2; count++ {
		f.writePoint(int64(count))
		frozen := f.set.EnqueueFreeze(f.state, uint64(count)).Wait()
		frozen.Postpone(0)
		if updates := frozen.ListUpdates(f.state); frozen.IsComplete || len(updates) != 0 {
			t.Fatalf("IsComplete=%t updates=%v, expected an incomplete flush without updates", frozen.IsComplete, updates)
		}
		frozen.Drop()
		if actual := f.countVisibleDeltas(); actual != count || f.set.SizeBytes() == 0 {
			t.Fatalf("snapshot has %d deltas and SizeBytes=%d, expected %d deltas and their size", actual, f.set.SizeBytes(), count)
		}
	}
	frozen := f.set.EnqueueFreeze(f.state, 3).Wait()
	updates := frozen.ListUpdates(f.state)
	if len(updates) != 1 || len(updates[0].Deltas[streamID]) != 2 || updates[0].Deltas[streamID][0].DecodeTail().Times[0] != 1 {
		t.Fatalf("updates=%v, expected both deltas, oldest first", updates)
	}
	if frozen.Drop(); f.set.SizeBytes() != 0 {
		t.Fatalf("SizeBytes=%d after the flush, expected 0", f.set.SizeBytes())
	}
}

func TestIdleStreamIsEvictedAndItsLayoutStaysUsable(t *testing.T) {
	f := newFixture()
	columns := f.set.Bind([]*writebuffer.Range{f.owned}, []series.StreamID{streamID})
	for round := range 2 {
		f.set.Enqueue([]writebuffer.Mutation{{Mutation: &pb.Mutation{Kind: pb.Mutation_KIND_DELETE_STREAM}, Columns: columns}}, 1)
		if actual := f.countVisibleDeltas(); actual != 1 {
			t.Fatalf("round %d: snapshot has %d deltas, expected 1", round, actual)
		}
		for flush, expected := range [][]series.StreamID{nil, {streamID}, nil} {
			frozen := f.set.EnqueueFreeze(f.state, 1).Wait()
			if frozen.Drop(); !slices.Equal(frozen.Evicted[0], expected) {
				t.Fatalf("round %d: flush %d evicted %v, expected %v", round, flush, frozen.Evicted, expected)
			}
		}
	}
}

func TestPostponedStreamIsNotEvicted(t *testing.T) {
	f := newFixture()
	f.writePoint(1)
	for flush := range 2 {
		frozen := f.set.EnqueueFreeze(f.state, 1).Wait()
		frozen.Postpone(0)
		if frozen.Drop(); f.countVisibleDeltas() != 1 {
			t.Fatalf("snapshot after flush %d has %d deltas, expected 1", flush, f.countVisibleDeltas())
		}
	}
}

func TestRangeThatCannotFlushLeavesSpaceForTheOthers(t *testing.T) {
	f := newFixture()
	f.state.Ranges = append(f.state.Ranges, cluster.Range{Index: 1}.Transfer(1, 0))
	ids := []series.StreamID{streamID}
	large := f.set.Bind([]*writebuffer.Range{f.owned}, ids)
	other := f.set.Bind([]*writebuffer.Range{f.set.Add(cluster.RangeEpoch{Range: 1, Epoch: 1})}, ids)
	for time := int64(0); f.set.SizeBytes() < f.set.LimitBytes()*7/8; time++ {
		interval := pb.NewInterval(series.Interval{Start: time, End: time + 1})
		f.apply(&pb.Mutation{Kind: pb.Mutation_KIND_DELETE_INTERVAL, Interval: interval})
		f.set.ApplyQueued()
	}
	f.set.EnqueueFreeze(f.state, 1).Wait().Postpone(0)
	if actual, limit := f.set.ActiveLimitBytes(), f.set.LimitBytes(); actual < limit/10 || actual > limit/6 {
		t.Fatalf("ActiveLimitBytes=%d, expected about an eighth of %d", actual, limit)
	}
	if err := large.CheckShare(false); !series.HasCode(err, series.CodeOverloaded) {
		t.Fatalf("CheckShare of the large range returned %v, expected overloaded", err)
	}
	if err := other.CheckShare(false); err != nil {
		t.Fatalf("CheckShare of the other range returned %v, expected nil", err)
	}
	f.set.EnqueueFreeze(f.state, 2).Wait().Drop()
	if err := large.CheckShare(false); err != nil {
		t.Fatalf("CheckShare after the flush returned %v, expected nil", err)
	}
}
