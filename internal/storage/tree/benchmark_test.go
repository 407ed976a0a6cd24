package tree

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/directory"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

const (
	baseTime       = 1_800_000_000e9
	framesPerFlush = 36_000  // Five minutes at 120 Hz.
	stepOffsets    = 1 << 14 // Each frame takes its steps from a random offset of a table.
)

func getFrameTime(frame int) int64 { return baseTime + int64(frame)*25_000_000/3 }

// fleet generates float32 random walks at 120 Hz into the buffers of one node.
type fleet struct {
	testing.TB
	store       *Store
	buffers     []memtable.Buffer
	values      []float64
	steps       []float64
	updates     []RangeUpdate
	random      *rand.Rand
	latePercent int
	frame       int
	flushCount  int
}

func newFleet(t testing.TB, objects objectstore.Store, streamCount int) *fleet {
	f := &fleet{TB: t, store: NewStore(objects, 64<<20), buffers: make([]memtable.Buffer, streamCount),
		updates: make([]RangeUpdate, min(streamCount, 256)), random: rand.New(rand.NewPCG(1, 2))}
	for range (streamCount + stepOffsets + 1) / 2 {
		step := f.random.Float64() * 0.05
		f.steps = append(f.steps, step, -step) // No drift.
	}
	for index := range streamCount {
		f.values = append(f.values, float64(100+(100+index*77)%200))
		f.buffers[index].Describe(series.Stream{ID: getFleetID(index), Name: fmt.Sprintf("substation%d/pmu/L%dMAG", index/20, index%20)})
	}
	return f
}

func getFleetID(index int) series.StreamID {
	return series.StreamID{0: byte(index >> 8), 1: byte(index), 15: 1}
}

func (f *fleet) writeFrames(frameCount int) {
	for range frameCount {
		const float32Mask = ^uint64(1<<29 - 1)
		time, steps := getFrameTime(f.frame), f.steps[f.random.IntN(stepOffsets):]
		for index := range f.buffers {
			f.values[index] += steps[index]
			f.buffers[index].AppendPoint(time, math.Float64frombits(math.Float64bits(f.values[index])&float32Mask))
		}
		for range len(f.buffers) * f.latePercent / 100 { // Corrections of points from the last 8.5 s.
			index := f.random.IntN(len(f.buffers))
			f.buffers[index].AppendPoint(getFrameTime(max(f.frame-f.random.IntN(1024), 0)), float64(float32(f.values[index])))
		}
		f.frame++
	}
}

func (f *fleet) takeBuffers(transform func(memtable.Delta) memtable.Delta) {
	for index := range f.buffers {
		update := &f.updates[index%len(f.updates)]
		if update.Deltas == nil {
			update.Range, update.Deltas = uint32(index), map[series.StreamID][]memtable.Delta{}
		}
		update.Deltas[getFleetID(index)] = append(update.Deltas[getFleetID(index)], transform(f.buffers[index].Take()))
	}
}

func (f *fleet) flush() {
	f.takeBuffers(func(delta memtable.Delta) memtable.Delta { return delta })
	f.flushCount++
	roots, err := f.store.Flush(f.Context(), fmt.Sprintf("5f3a9c0e12b47d68/%d", f.flushCount), f.updates)
	if err != nil {
		f.Fatal(err)
	}
	for index := range f.updates {
		f.updates[index].RangeState = treeread.RangeState{Root: roots[index]}
	}
}

// meteredStore counts the requests to a store.
type meteredStore struct {
	objectstore.Store
	mutex sync.Mutex
	storeUsage
}

type storeUsage struct{ readCount, readBytes, putCount, putBytes int }

func (m *meteredStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	m.mutex.Lock()
	m.readCount, m.readBytes = m.readCount+1, m.readBytes+length
	m.mutex.Unlock()
	return m.Store.ReadAt(ctx, name, offset, length)
}

func (m *meteredStore) Put(ctx context.Context, name string, data []byte) error {
	m.mutex.Lock()
	m.putCount, m.putBytes = m.putCount+1, m.putBytes+len(data)
	m.mutex.Unlock()
	return m.Store.Put(ctx, name, data)
}

// sumLongLivedBytes returns the size of the objects that hold a leaf.
func sumLongLivedBytes(t testing.TB, store *Store) (sizeBytes int64) {
	for _, index := range readAllIndexes(t, store) {
		if slices.ContainsFunc(index.Extents, func(candidate treeformat.Extent) bool { return candidate.Height == 0 }) {
			sizeBytes += index.Location.GetEnd()
		}
	}
	return sizeBytes
}

// BenchmarkIngest measures AppendPoint through Flush. Set GOMAXPROCS=1 for CPU
// time. The figures include the generation of each value.
func BenchmarkIngest(b *testing.B) {
	for _, load := range []struct {
		name                                  string
		streams, frames, flushes, latePercent int
	}{
		{"node", 625, framesPerFlush, 4, 0}, {"late", 625, framesPerFlush, 4, 1}, {"wide", 12_500, 10_000, 2, 0},
		{"day", 13, framesPerFlush, 288, 0}, {"future", 13, framesPerFlush, 288, 0},
	} {
		b.Run(load.name, func(b *testing.B) {
			objects := &meteredStore{Store: memory.New()}
			f := newFleet(b, objects, load.streams)
			f.latePercent = load.latePercent
			for index := 0; load.name == "future" && index < load.streams; index++ {
				f.buffers[index].AppendPoint(4e18, 0)
			}
			var flushTime time.Duration
			bufferBytes := 0
			for b.Loop() {
				for range load.flushes {
					f.writeFrames(load.frames)
					bufferBytes = 0
					for index := range f.buffers {
						bufferBytes += f.buffers[index].SizeBytes()
					}
					start := time.Now()
					f.flush()
					flushTime += time.Since(start)
				}
			}
			pointCount := float64(f.frame * load.streams)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(b.Elapsed())/pointCount, "ns/point")
			b.ReportMetric(float64(flushTime)/pointCount, "flush-ns/point")
			b.ReportMetric(float64(bufferBytes)/(1<<20), "buffer-MiB")
			b.ReportMetric(float64(objects.readCount)/float64(f.flushCount), "reads/flush")
			b.ReportMetric(float64(objects.putBytes)/pointCount, "written-B/point")
			b.ReportMetric(float64(sumLongLivedBytes(b, f.store))/pointCount, "kept-B/point")
		})
	}
}

// BenchmarkReplay measures the flush of parsed deltas, as from journal segments.
func BenchmarkReplay(b *testing.B) {
	for _, deltaPoints := range []int{360, 12_000} {
		b.Run(fmt.Sprint("deltaPoints=", deltaPoints), func(b *testing.B) {
			f := newFleet(b, memory.New(), 100)
			for range framesPerFlush / deltaPoints {
				f.writeFrames(deltaPoints)
				f.takeBuffers(func(delta memtable.Delta) memtable.Delta {
					parsed, err := memtable.ParseDelta(delta.AppendBinary(nil))
					if err != nil {
						b.Fatal(err)
					}
					return parsed
				})
			}
			for b.Loop() {
				if _, err := NewStore(memory.New(), 0).Flush(b.Context(), "replay/1", f.updates); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*f.frame*len(f.buffers)), "ns/point")
		})
	}
}

func openFleetStream(t testing.TB, store *Store, root []byte) *treeread.Reader {
	reader, err := store.OpenStream(t.Context(), treeread.RangeState{Root: root}, getFleetID(0))
	if err != nil {
		t.Fatal(err)
	}
	return reader
}

// BenchmarkQueries reads 100 M points that 5-minute flushes wrote to a directory.
func BenchmarkQueries(b *testing.B) {
	const pointCount = 100_000_000
	objects, err := directory.Open(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	f := newFleet(b, objects, 1)
	for f.frame < pointCount {
		f.writeFrames(framesPerFlush)
		f.flush()
	}
	ctx, interval := b.Context(), series.Interval{Start: baseTime, End: getFrameTime(pointCount)}
	var resultCount int
	countWindow := func(series.Window) error { resultCount++; return ctx.Err() }
	for _, query := range []struct {
		name string
		run  func(*treeread.Reader) error
	}{
		{"exact", func(r *treeread.Reader) error {
			return r.Windows(ctx, interval, (interval.End-interval.Start)/2000+1, countWindow)
		}},
		{"aligned38", func(r *treeread.Reader) error { return emitAlignedWindows(ctx, r, interval, 38, countWindow) }},
		{"aligned39", func(r *treeread.Reader) error { return emitAlignedWindows(ctx, r, interval, 39, countWindow) }},
		{"latest", func(r *treeread.Reader) error { _, err := r.Latest(ctx); resultCount++; return err }},
		{"raw", func(r *treeread.Reader) error {
			return r.Raw(ctx, interval, func(points series.Points) error { resultCount += len(points.Times); return nil })
		}},
	} {
		b.Run(query.name, func(b *testing.B) {
			run := func() {
				resultCount = 0
				if err := query.run(openFleetStream(b, f.store, f.updates[0].Root)); err != nil {
					b.Fatal(err)
				}
			}
			run()
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(resultCount), "results")
		})
	}
}

// emitAlignedWindows widens a non-empty interval to multiples of 2^exponent ns, and emits the windows of that width.
func emitAlignedWindows(ctx context.Context, r *treeread.Reader, interval series.Interval, exponent int, emit func(series.Window) error) error {
	mask := int64(1)<<exponent - 1
	return r.Windows(ctx, series.Interval{Start: interval.Start &^ mask, End: min((interval.End-1)|mask, series.EndOfTime-1) + 1}, mask+1, emit)
}
