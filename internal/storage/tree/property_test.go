package tree

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

var seedCount = flag.Int("seeds", 12, "number of random operation sequences")

// tinyShape makes tall trees and many objects from few points.
var tinyShape = treeformat.Shape{LeafPoints: 8, MinChunkPoints: 4, MinLeafPoints: 3, MaxChildren: [3]int{4, 3, 5}, MaxEdgeChildren: 7,
	AlignedPoints: 24, ObjectBytes: 4096, MaxDraftBytes: 2048, SectionWidth: 64, MaxSliceBytes: 1 << 30}

// testRange is one range with its buffers, as a node holds it, and its model.
type testRange struct {
	testing.TB
	objects    objectstore.Store
	store      *Store
	state      treeread.RangeState
	buffers    map[series.StreamID]*memtable.Buffer
	models     map[series.StreamID]*streamModel
	flushCount uint64
	// version1FlushCount is the number of flushes whose result has format version 1.
	version1FlushCount uint64
	checksVersions     bool
	writesIndex        bool
	isBeforeVersion6   bool
}

func newTestRange(t testing.TB, treeShape treeformat.Shape) *testRange {
	r := &testRange{TB: t, objects: memory.New(), buffers: map[series.StreamID]*memtable.Buffer{}, models: map[series.StreamID]*streamModel{}}
	r.state.Deltas = map[series.StreamID][]memtable.Delta{}
	r.store = NewStore(r.objects, 1<<20)
	r.store.Shape = treeShape
	return r
}

// restart discards the cache.
func (r *testRange) restart() {
	treeShape := r.store.Shape
	r.store = NewStore(r.objects, 1<<20)
	r.store.Shape = treeShape
}

func (r *testRange) getBuffer(id series.StreamID) *memtable.Buffer {
	if r.buffers[id] == nil {
		r.buffers[id] = new(memtable.Buffer)
	}
	return r.buffers[id]
}

func (r *testRange) getModel(id series.StreamID) *streamModel {
	if r.models[id] == nil {
		r.models[id] = &streamModel{points: map[int64]float64{}, versions: map[int64]map[series.RunID]float64{}}
	}
	return r.models[id]
}

func (r *testRange) write(id series.StreamID, points series.Points) {
	r.writeRun(id, series.RunID{}, points)
}

func (r *testRange) writeRun(id series.StreamID, run series.RunID, points series.Points) {
	appendRun(r.getBuffer(id), run, points)
	if len(points.Times) > 0 {
		r.getModel(id).write(run, points)
	}
}

func appendRun(buffer *memtable.Buffer, run series.RunID, points series.Points) {
	if run.IsZero() {
		buffer.Append(points.Times, points.Values)
	} else {
		buffer.AppendRun(run, points.Times, points.Values)
	}
}

func (r *testRange) describe(id series.StreamID, name string) {
	r.getBuffer(id).Describe(series.Stream{ID: id, Name: name, Tags: map[string]string{"name": name}})
	if model := r.getModel(id); model.name == "" {
		model.name = name
	}
}

func (r *testRange) deleteInterval(id series.StreamID, interval series.Interval) {
	r.getBuffer(id).DeleteInterval(interval)
	if model := r.models[id]; model != nil {
		model.deleteInterval(interval)
	}
}

func (r *testRange) deleteStream(id series.StreamID) {
	r.getBuffer(id).DeleteStream()
	delete(r.models, id)
}

// takeBuffers moves the buffers to the state, optionally through their stored form.
func (r *testRange) takeBuffers(serializes bool) {
	for id, buffer := range r.buffers {
		delta := buffer.Take()
		if serializes {
			var err error
			if delta, err = memtable.ParseDelta(delta.AppendBinary(nil)); err != nil {
				r.Fatal(err)
			}
		}
		r.state.Deltas[id] = append(r.state.Deltas[id], delta)
	}
	clear(r.buffers)
}

func (r *testRange) flush(maintenance Maintenance) {
	r.Helper()
	r.takeBuffers(false)
	r.flushCount++
	update := RangeUpdate{RangeState: r.state, Range: 7, Epoch: 1, Sequence: r.flushCount, Maintenance: maintenance, Stamp: makeFlushStamp(r.flushCount)}
	update.WritesIndex = r.writesIndex && r.flushCount > r.version1FlushCount
	roots, err := r.store.Flush(r.Context(), fmt.Sprintf("journal/%d", r.flushCount), []RangeUpdate{update})
	if err != nil {
		r.Fatal(err)
	}
	r.state = treeread.RangeState{Root: roots[0], Deltas: map[series.StreamID][]memtable.Delta{}}
	if r.flushCount <= r.version1FlushCount {
		r.rewriteAsVersion1()
	}
	for id, model := range r.models {
		if maintenance.Expiry.AffectsRange(7) && maintenance.Expiry.ranges[7][id] != nil {
			model.deleteInterval(series.Interval{Start: series.MinTime, End: maintenance.Expiry.ranges[7][id].pointsBefore})
		}
	}
}

// expireBefore returns the deletion of the points of all streams before end.
func (r *testRange) expireBefore(end int64) Maintenance {
	expiry := new(Expiry)
	for _, id := range slices.AppendSeq(slices.Clone(testIDs[:]), maps.Keys(r.models)) {
		expiry.AddChanges(7, ExpiryChanges{id: NewExpiryChange(end)})
	}
	return Maintenance{Expiry: expiry}
}

func (r *testRange) getSnapshot() treeread.RangeState {
	snapshot := treeread.RangeState{Root: r.state.Root, Deltas: maps.Clone(r.state.Deltas)}
	for id, buffer := range r.buffers {
		snapshot.Deltas[id] = append(slices.Clip(snapshot.Deltas[id]), buffer.Snapshot())
	}
	return snapshot
}

func (r *testRange) openStream(id series.StreamID) *treeread.Reader {
	r.Helper()
	reader, err := r.store.OpenStream(r.Context(), r.getSnapshot(), id)
	if err != nil {
		r.Fatal(err)
	}
	return reader
}

// checkContent compares the list of streams and all their points with the model.
func (r *testRange) checkContent() {
	r.Helper()
	streams, err := r.store.ListStreams(r.Context(), r.getSnapshot(), treeread.AcceptAllStreams)
	if err != nil || len(streams) != len(r.models) {
		r.Fatalf("ListStreams returned %v, %v, expected %d streams", streams, err, len(r.models))
	}
	for _, stream := range streams {
		model, reader := r.models[stream.ID], r.openStream(stream.ID)
		opened, err := reader.Stream(r.Context())
		if err != nil || stream.Name != model.name || stream.Tags["name"] != model.name || opened.Name != model.name {
			r.Fatalf("metadata is %v and %v, %v, expected the name %q", stream, opened, err, model.name)
		}
		checkRaw(r, reader, series.AllTime, model.getPoints())
		if r.checksVersions {
			checkVersions(r, reader, series.AllTime, model)
		}
	}
}

// generator makes random mutations around a moving time.
type generator struct {
	*rand.Rand
	time, period int64
	maxRunPoints int
	// With usesRuns, makeWrite keeps its results in writes.
	usesRuns bool
	writes   []series.Points
}

func (g *generator) pickTime() int64 {
	switch g.IntN(30) {
	case 0:
		return []int64{series.MinTime, series.EndOfTime - 1, -1, 0}[g.IntN(4)]
	case 1:
		return min(int64(g.Uint64()), series.EndOfTime-1)
	default:
		return g.time - g.period*g.Int64N(int64(g.maxRunPoints)<<g.IntN(4))
	}
}

func (g *generator) pickInterval() series.Interval {
	a, b := g.pickTime(), g.pickTime()
	return series.Interval{Start: min(a, b), End: max(a, b) + int64(g.IntN(2))}
}

func (g *generator) makePoints() (points series.Points) {
	time, step, value := g.time, g.period, 0.0
	isLive, latePercent, specialPercent := g.IntN(3) > 0, []int{0, 0, 1, 40}[g.IntN(4)], []int{0, 0, 0, 2, 100}[g.IntN(5)]
	if !isLive {
		time, step = g.pickTime(), g.period*int64(g.IntN(5)-2)+int64(g.IntN(2))
	}
	for range 1 + g.IntN(1+g.maxRunPoints>>g.IntN(6)) {
		time, value = time+step, value+float64(g.IntN(3)-1)
		point := series.Point{Time: min(time, series.EndOfTime-1), Value: value}
		if g.IntN(100) < latePercent {
			point.Time = g.pickTime()
		}
		if g.IntN(100) < specialPercent {
			point.Value = []float64{math.NaN(), math.Inf(1), math.Inf(-1), math.MaxFloat64, -1e300, 0.1}[g.IntN(6)]
		}
		points.Times, points.Values = append(points.Times, point.Time), append(points.Values, point.Value)
	}
	if isLive {
		g.time = time
	}
	return points
}

func (r *testRange) mutateRandomly(g *generator, id series.StreamID) {
	switch choice := g.IntN(100); {
	case choice < 2:
		r.deleteStream(id)
	case choice < 7:
		r.describe(id, fmt.Sprint("name", g.Int()))
	case choice < 20:
		r.deleteInterval(id, g.pickInterval())
	case choice < 30:
		r.takeBuffers(g.IntN(2) == 0)
	default:
		run, points := g.makeWrite()
		r.writeRun(id, run, points)
	}
}

func (r *testRange) checkRandomQueries(g *generator, id series.StreamID) {
	if r.models[id] == nil {
		if _, err := r.store.OpenStream(r.Context(), r.getSnapshot(), id); !series.HasCode(err, series.CodeNotFound) {
			r.Fatalf("OpenStream returned %v, expected not_found", err)
		}
		return
	}
	r.checkQueries(g, r.openStream(id), r.models[id], []series.Interval{g.pickInterval(), series.AllTime})
}

func (r *testRange) checkQueries(g *generator, reader *treeread.Reader, model *streamModel, intervals []series.Interval) {
	ctx, all := r.Context(), model.getPoints()
	for _, interval := range intervals {
		points := selectPoints(all, interval)
		checkRaw(r, reader, interval, points)
		checkVersions(r, reader, interval, model)
		width := []int64{1 + g.Int64N(g.period<<g.IntN(14)), math.MaxInt64}[g.IntN(8)/7]
		windows := collect(r, func(emit func(series.Window) error) error { return reader.Windows(ctx, interval, width, emit) })
		checkSlices(r, fmt.Sprintf("Windows(%v, %d)", interval, width), windows, computeWindows(points, interval.Start, width), isSameWindow)
		checkBlocks(r, reader, interval, points)
		checkTimeDigests(r, reader, interval, width, points)
		threshold := series.Threshold{Value: float64(g.IntN(21) - 10), Below: g.IntN(2) == 0}
		everyValue := series.Threshold{Value: math.Inf(-1)}
		withMaxGap := series.Threshold{Value: threshold.Value, MaxGap: time.Duration(g.period)}
		for _, threshold := range []series.Threshold{threshold, everyValue, withMaxGap} {
			actual := collect(r, func(emit func(series.Excursion) error) error {
				return reader.Excursions(ctx, interval, threshold, emit)
			})
			expected := computeExcursions(all, interval, threshold)
			checkSlices(r, fmt.Sprintf("Excursions(%v, %v)", interval, threshold), actual, expected, isEqual)
		}
		checkGaps(r, reader, interval, points, uint64(g.period))
		checkNearest(r, reader, all, interval.Start)
		checkNearest(r, reader, all, interval.End)
	}
	exponent := g.IntN(63)
	windows := collect(r, func(emit func(series.Window) error) error {
		return emitAlignedWindows(ctx, reader, series.AllTime, exponent, emit)
	})
	checkSlices(r, fmt.Sprintf("AlignedWindows(%d)", exponent), windows, computeWindows(all, 0, 1<<exponent), isSameWindow)
}

// runSeeds calls run with tall trees of few points, and with the default shape. Half as many further seeds write runs.
func runSeeds(t *testing.T, run func(*testRange, *generator)) {
	for seed := range uint64(*seedCount * 3 / 2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			g := &generator{Rand: random, time: []int64{-1000, 1.8e18}[random.IntN(2)], period: []int64{1, 7, 8333333}[random.IntN(3)], maxRunPoints: 200}
			treeShape := tinyShape
			if seed%6 == 0 {
				treeShape, g.maxRunPoints = defaultShape, 4000
			}
			r := newTestRange(t, treeShape)
			if g.usesRuns = seed >= uint64(*seedCount); !g.usesRuns {
				r.version1FlushCount = seed % 4 * 4
			}
			r.checksVersions, r.writesIndex = g.usesRuns, seed%5 != 0
			r.store.Shape.SectionWidth, r.store.Shape.MinSectionPoints = 64*g.period, 0
			r.store.Shape.MaxSliceBytes, r.store.Shape.MinSliceBits = 64<<(seed%8), 0
			run(r, g)
		})
	}
}

var testIDs = []series.StreamID{series.IDFromName("a"), series.IDFromName("b")}

func TestQueriesMatchAMapUnderRandomOperations(t *testing.T) {
	runSeeds(t, func(r *testRange, g *generator) {
		for range 120 {
			id := testIDs[g.IntN(4)/3]
			r.mutateRandomly(g, id)
			switch g.IntN(24) {
			case 0, 1, 2:
				r.flush(Maintenance{})
				r.checkContent()
			case 3: // A replay of mutations that are already flushed.
				r.takeBuffers(true)
				deltas := r.state.Deltas
				r.flush(Maintenance{})
				r.restart()
				r.state.Deltas = deltas
				r.checkContent()
			case 4, 5, 6:
				r.checkRandomQueries(g, id)
			}
		}
		r.flush(r.expireBefore(g.pickTime()))
		r.checkContent()
	})
}
