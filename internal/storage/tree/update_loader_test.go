package tree

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// makeScatteredUpdate calls mutate with the time of every frameStep-th frame of the first stream of f.
func makeScatteredUpdate(f *fleet, frameStep int, mutate func(buffer *memtable.Buffer, time int64)) RangeUpdate {
	var buffer memtable.Buffer
	for frame := frameStep / 2; frame < f.frame; frame += frameStep {
		mutate(&buffer, getFrameTime(frame))
	}
	deltas := map[series.StreamID][]memtable.Delta{getFleetID(0): {buffer.Take()}}
	return RangeUpdate{RangeState: treeread.RangeState{Root: f.updates[0].Root, Deltas: deltas}}
}

func writeCorrection(buffer *memtable.Buffer, time int64) { buffer.AppendPoint(time, -1) }

func TestLateFrameOfADeviceSharesItsReads(t *testing.T) {
	const streamCount, frameCount = 200, 700
	objects := &meteredStore{Store: memory.New()}
	f := newFleet(t, objects, streamCount)
	f.updates = f.updates[:1]
	f.writeFrames(frameCount)
	f.flush()
	for index := range f.buffers {
		writeCorrection(&f.buffers[index], getFrameTime(frameCount-5))
	}
	f.writeFrames(frameCount)
	f.takeBuffers(func(delta memtable.Delta) memtable.Delta { return delta })
	objects.readCount = 0
	ctx := admission.WithController(t.Context(), admission.NewController(task.System, 4))
	roots, err := f.store.Flush(ctx, "journal/2", f.updates)
	if err != nil || objects.readCount > streamCount/10 {
		t.Fatalf("the flush returned %v after %d reads, expected nil after at most %d", err, objects.readCount, streamCount/10)
	}
	var actual treewalk.Verification
	if err := f.store.VerifyRange(t.Context(), 0, roots[0], &actual); err != nil || actual.PointCount != 2*streamCount*frameCount {
		t.Errorf("the tree has %d points and error %v, expected %d", actual.PointCount, err, 2*streamCount*frameCount)
	}
}

func TestScatteredChangesReadConcurrently(t *testing.T) {
	const changeCount, maxRoundTrips = 200, 16
	objects := memory.New()
	f := newFleet(t, objects, 1)
	for range changeCount {
		f.writeFrames(framesPerFlush)
		f.flush()
	}
	var names []string
	for info, err := range objects.List(t.Context(), "5f3a") {
		if err != nil {
			t.Fatal(err)
		}
		names = append(names, info.Name)
	}
	relocation, err := f.store.PlanRelocation(t.Context(), names)
	if err != nil {
		t.Fatal(err)
	}
	deletePoint := func(buffer *memtable.Buffer, time int64) {
		buffer.DeleteInterval(series.Interval{Start: time, End: time + 1})
	}
	for name, test := range map[string]struct {
		update        RangeUpdate
		expectedCount int
	}{
		"corrections": {makeScatteredUpdate(f, framesPerFlush, writeCorrection), f.frame},
		"deletions":   {makeScatteredUpdate(f, framesPerFlush, deletePoint), f.frame - changeCount},
		"relocation":  {RangeUpdate{RangeState: f.updates[0].RangeState, Maintenance: Maintenance{Relocation: relocation}}, f.frame},
	} {
		synctest.Test(t, func(t *testing.T) {
			metered, start := &meteredStore{Store: objects}, time.Now()
			roots, err := NewStore(slowStore{metered, -1}, 0).Flush(t.Context(), name, []RangeUpdate{test.update})
			if err != nil {
				t.Fatal(err)
			}
			if actual := int(time.Since(start) / readLatency); actual > maxRoundTrips || metered.readCount > 3*changeCount {
				t.Errorf("%s: %d reads in %d round trips, expected at most %d in %d",
					name, metered.readCount, actual, 3*changeCount, maxRoundTrips)
			}
			var actual treewalk.Verification
			err = f.store.VerifyRange(t.Context(), 0, roots[0], &actual)
			if err != nil || len(actual.Damages) > 0 || actual.PointCount != uint64(test.expectedCount) {
				t.Errorf("%s: %d points, damages %v and error %v, expected %d points",
					name, actual.PointCount, actual.Damages, err, test.expectedCount)
			}
		})
	}
}

func TestCorrectionOfEveryLeafIsFlushedInBoundedMemory(t *testing.T) {
	objects := &meteredStore{Store: memory.New()}
	f := newFleet(t, objects, 1)
	f.writeFrames(16 << 20)
	f.flush()
	update := makeScatteredUpdate(f, memtable.ChunkPoints, writeCorrection)
	store := NewStore(discardingStore{objects}, 0)
	store.Shape.ObjectBytes = 256 << 10
	checkHeapGrowth(t, objects.putBytes/2, func(ctx context.Context) error {
		_, err := store.Flush(ctx, "journal/2", []RangeUpdate{update})
		return err
	})
}
