package salvage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/columnar"
	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// makePoints returns noise with NaNs, which become the exceptions that hide the end of a block.
func makePoints(random *rand.Rand, start, count int64) (points series.Points) {
	nanPeriod := 1 + random.IntN(200)
	for time := start; time < start+count; time++ {
		value := math.Round(random.NormFloat64()*1000) / 100
		if nanPeriod < 150 && random.IntN(nanPeriod) == 0 {
			value = math.NaN()
		}
		points.Times, points.Values = append(points.Times, 20*time+random.Int64N(2)), append(points.Values, value)
	}
	return points
}

func TestDecodeLeaves(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var data []byte
		var expected []string
		var start int64
		for range 1 + random.IntN(6) {
			points := makePoints(random, start, 1+random.Int64N(300))
			start += int64(len(points.Times))
			leaf := multirun.NewOrdinary(points)
			if random.IntN(3) == 0 {
				leaf.Runs = slices.Repeat([]series.RunID{{1}}, len(points.Times))
			}
			data, expected = leaf.AppendBlock(data, points), append(expected, fmt.Sprint(points.Times, points.Values))
		}
		for _, damagedBytes := range []int{0, 100} {
			var actual []string
			for leaf := range decodeLeaves(append(make([]byte, damagedBytes), data...), 0, 20*start) {
				actual = append(actual, fmt.Sprint(leaf.Times, leaf.Values))
			}
			require.Equal(t, expected, actual, "seed %d, after %d damaged bytes", seed, damagedBytes)
		}
	}
}

// testRange is range 7 of a store.
type testRange struct {
	*testing.T
	objects             objectstore.Store
	trees               *tree.Store
	root                []byte
	journal, flushCount int
}

func (r *testRange) flush(stream series.Stream, write func(*memtable.Buffer)) {
	var buffer memtable.Buffer
	if stream.Name != "" {
		buffer.Describe(stream)
	}
	write(&buffer)
	r.flushCount += 3 // The numbers get a second digit.
	roots, err := r.trees.Flush(r.Context(), fmt.Sprintf("%016x/%d", r.journal, r.flushCount), []tree.RangeUpdate{{
		RangeState: tree.RangeState{Root: r.root, Deltas: map[series.StreamID][]memtable.Delta{stream.ID: {buffer.Take()}}}, Range: 7,
		DefersOnDamage: true,
	}})
	require.NoError(r, err)
	r.root = roots[0]
}

func (r *testRange) readObjects(prefix string) map[string][]byte {
	contents := map[string][]byte{}
	for info, err := range r.objects.List(r.Context(), prefix) {
		require.NoError(r, err)
		contents[info.Name], err = r.objects.ReadAt(r.Context(), info.Name, 0, int(info.Size))
		require.NoError(r, err)
	}
	return contents
}

func (r *testRange) damageBlobs(blobs ...treeformat.Pointer) {
	for _, blob := range blobs {
		data := r.readObjects(blob.Object)[blob.Object]
		data[blob.Offset] ^= 1
		require.NoError(r, r.objects.Put(r.Context(), blob.Object, data))
	}
}

// unionStore lists as several stores do, of which the nearest is empty.
type unionStore struct{ objectstore.Store }

func (s unionStore) List(ctx context.Context, prefix string) iter.Seq2[objectstore.ObjectInfo, error] {
	if prefix == "" {
		return memory.New().List(ctx, prefix)
	}
	return s.Store.List(ctx, prefix)
}

// savePoints returns the values that an import of each directory would store, by "DIRECTORY:STREAM" and time.
func (r *testRange) savePoints() map[string]map[string]string {
	verified := new(tree.Verification)
	require.NoError(r, r.trees.VerifyRange(r.Context(), 7, r.root, verified))
	require.NotEmpty(r, verified.Damages)
	result, err := SavePoints(r.Context(), Storage{task.System, unionStore{r.objects}, r.trees.VisitObjectIndexes, table.EncodeParquet}, 7, verified)
	require.NoError(r, err)
	streams, files := map[string]map[string]string{}, r.readObjects("salvage/")
	for _, name := range slices.Sorted(maps.Keys(files)) {
		file, err := columnar.OpenParquet(io.NewSectionReader(bytes.NewReader(files[name]), 0, int64(len(files[name]))))
		require.NoError(r, err)
		require.True(r, file.IsExport)
		key := path.Dir(strings.TrimPrefix(name, result.Prefix)) + ":" + file.Fields[1].Name
		if streams[key] == nil {
			streams[key] = map[string]string{}
		}
		for batch, err := file.Read(); !errors.Is(err, io.EOF); batch, err = file.Read() {
			require.NoError(r, err)
			for row := range batch.RowCount {
				streams[key][batch.Columns[0].FormatCell(row)] = batch.Columns[1].FormatCell(row)
			}
		}
	}
	return streams
}

func TestLeavesOfATruncatedObjectAreSavedOnce(t *testing.T) {
	const streamCount = 100
	objects, random := memory.New(), rand.New(rand.NewPCG(1, 1))
	r := &testRange{T: t, objects: objects, trees: tree.NewStore(objects, 0)}
	deltas, expected := map[series.StreamID][]memtable.Delta{}, []map[string]string{}
	for index := range streamCount {
		var buffer memtable.Buffer
		points := map[string]string{}
		for time := range 3 * memtable.ChunkPoints {
			value := random.IntN(1000)
			buffer.AppendPoint(int64(time), float64(value))
			points[fmt.Sprintf("1970-01-01T00:00:00.%09dZ", time)] = fmt.Sprint(value)
		}
		deltas[series.IDFromName(fmt.Sprint(index))], expected = []memtable.Delta{buffer.Take()}, append(expected, points)
	}
	roots, err := r.trees.Flush(t.Context(), "0000000000000000/1", []tree.RangeUpdate{{RangeState: tree.RangeState{Deltas: deltas}, Range: 7}})
	require.NoError(t, err)
	r.root = roots[0]
	root, err := treeformat.ParseRoot(r.root)
	require.NoError(t, err)
	r.damageBlobs(root.Catalog, root.CatalogCopy)
	for name, data := range r.readObjects("0") {
		index, err := treeformat.ParseObjectHeader(name, data[:treeformat.ObjectHeaderBytes])
		require.NoError(t, err)
		require.NoError(t, objects.Put(t.Context(), name, data[:index.Offset]))
	}
	actual := r.savePoints()
	require.LessOrEqual(t, len(actual), streamCount+5, "few other bytes may decode as leaves")
	for key, points := range actual {
		require.True(t, strings.HasPrefix(key, "unknown-stream:"), key)
		expected = slices.DeleteFunc(expected, func(written map[string]string) bool { return maps.Equal(written, points) })
	}
	require.Zero(t, len(expected), "streams that were not saved")

	fileCount := len(r.readObjects("salvage/"))
	r.root[1] ^= 1 // Other damage has another prefix.
	r.savePoints()
	require.LessOrEqual(t, len(r.readObjects("salvage/")), fileCount+5)
}

// Each extent overlaps all others, as after many overwrites, so no point can be decided before the last one.
func TestPointsOfOverlappingExtentsAreSortedOnlyAFewTimes(t *testing.T) {
	const extentCount, pointCount = 500, 100
	saver, sortCount := &streamSaver{files: map[string]*series.Points{}}, 0
	for range extentCount {
		if saver.isDecisionDue() {
			saver.decidePoints(0)
			sortCount++
		}
		for time := range int64(pointCount) {
			saver.undecided = append(saver.undecided, foundPoint{time: time, extent: new(storedExtent)})
		}
	}
	require.InDelta(t, 10, sortCount, 5)
}

func TestSavePoints(t *testing.T) {
	a, b := series.Named("a"), series.Named("b")
	newRange := func(t *testing.T) (*testRange, treeformat.RangeRoot, treeformat.Entry) {
		objects := memory.New()
		r := &testRange{T: t, objects: objects, trees: tree.NewStore(objects, 0)}
		r.flush(b, func(buffer *memtable.Buffer) { buffer.AppendPoint(0, 9) })
		for value := range 4 {
			r.flush(a, func(buffer *memtable.Buffer) {
				buffer.Append([]int64{0, int64(1 + value)}, []float64{float64(value), 5})
			})
		}
		root, catalog, err := r.trees.LoadRoot(t.Context(), r.root)
		require.NoError(t, err)
		return r, root, catalog.Streams.FindStream(a.ID).Tops[0]
	}
	formatTime := func(time int) string { return fmt.Sprintf("1970-01-01T00:00:00.%09dZ", time) }
	pointsOfA := map[string]string{formatTime(0): "3", formatTime(1): "5", formatTime(2): "5", formatTime(3): "5", formatTime(4): "5"}
	pointsOfB := map[string]string{formatTime(0): "9"}
	type saved = map[string]map[string]string

	t.Run("catalog", func(t *testing.T) {
		r, root, _ := newRange(t)
		r.damageBlobs(root.Catalog, root.CatalogCopy)
		require.Equal(t, saved{".:a": pointsOfA, ".:b": pointsOfB}, r.savePoints())
	})
	t.Run("statistics of expired points", func(t *testing.T) {
		objects := memory.New()
		r := &testRange{T: t, objects: objects, trees: tree.NewStore(objects, 0)}
		angleStream, flags := series.Stream{ID: b.ID, Name: b.Name, Tags: map[string]string{"unit": "deg"}}, &rollup.Flags{Span: series.AllTime}
		flags.AddTime(2)
		r.flush(a, func(buffer *memtable.Buffer) { buffer.Append([]int64{1, 2, 11, 12, 21}, []float64{1, 3, 5, 5, 7}) })
		r.flush(angleStream, func(buffer *memtable.Buffer) { buffer.Append([]int64{1, 2}, []float64{170, -150}) })
		work := tree.Maintenance{Expiry: new(tree.Expiry)}
		_, err := r.trees.PlanExpiry(t.Context(), r.root, tree.ExpiryPolicy{
			GetCutoffs: func(series.Stream) tree.Cutoffs {
				return tree.Cutoffs{PointsBefore: 20, StatisticsBefore: 0, Width: 10}
			},
			ReadFlags: func(_ context.Context, streams []series.Stream, _ series.Interval) ([]*rollup.Flags, error) {
				return slices.Repeat([]*rollup.Flags{flags}, len(streams)), nil
			},
		}, func(changes tree.ExpiryChanges) error {
			work.Expiry.AddChanges(7, changes)
			return nil
		})
		require.NoError(t, err)
		roots, err := r.trees.Flush(t.Context(), "0000000000000000/99", []tree.RangeUpdate{{RangeState: tree.RangeState{Root: r.root}, Range: 7, Maintenance: work, WritesIndex: true}})
		require.NoError(t, err)
		r.root = roots[0]
		root, err := treeformat.ParseRoot(r.root)
		require.NoError(t, err)
		r.damageBlobs(root.Catalog, root.CatalogCopy)
		actual := r.savePoints()
		require.Equal(t, "7", actual[".:a"][formatTime(21)])
		for name, expected := range map[string][2]string{"count": {"2", "2"}, "min": {"1", "5"}, "mean": {"2", "5"}, "max": {"3", "5"}, "stddev": {"1", "0"},
			"unflagged-count": {"1", "2"}, "unflagged-mean": {"1", "5"}} {
			require.Equal(t, map[string]string{formatTime(1): expected[0], formatTime(11): expected[1]}, actual["statistics-"+name+":a"], name)
		}
		for name, expected := range map[string]float64{"circular-mean": -170, "unflagged-circular-mean": 170} {
			mean, err := strconv.ParseFloat(actual["statistics-"+name+":b"][formatTime(1)], 64)
			require.NoError(t, err, name)
			require.InDelta(t, expected, mean, 1e-3, name)
		}
	})
	t.Run("root", func(t *testing.T) {
		r, _, _ := newRange(t)
		r.root[1] ^= 1
		require.Equal(t, saved{fmt.Sprintf(".:%s@%[1]s", a.ID): pointsOfA, fmt.Sprintf(".:%s@%[1]s", b.ID): pointsOfB}, r.savePoints())
	})
	t.Run("object of a node", func(t *testing.T) {
		r, _, top := newRange(t)
		require.NoError(t, r.objects.Delete(t.Context(), []string{top.Object}))
		require.Equal(t, saved{".:a": pointsOfA}, r.savePoints())
	})
	t.Run("node above an object with a damaged header", func(t *testing.T) {
		r, _, top := newRange(t)
		leaves, err := r.trees.NewLoader(t.Context()).LoadChildren(&top)
		require.NoError(t, err)
		r.damageBlobs(top.Pointer, treeformat.Pointer{Object: leaves[0].Object})
		require.Equal(t, saved{".:a": pointsOfA}, r.savePoints())
	})
	t.Run("nodes of a sliced flush", func(t *testing.T) {
		objects, expected, random := memory.New(), saved{}, rand.New(rand.NewPCG(1, 1))
		r := &testRange{T: t, objects: objects, trees: tree.NewStore(objects, 0)}
		r.trees.SetSmallShape(8, 4)
		deltas := map[series.StreamID][]memtable.Delta{}
		for _, stream := range []series.Stream{a, b} {
			var buffer memtable.Buffer
			buffer.Describe(stream)
			expected[".:"+stream.Name] = map[string]string{}
			for time := range 5 * memtable.ChunkPoints {
				value := random.IntN(1000)
				buffer.AppendPoint(int64(time), float64(value))
				expected[".:"+stream.Name][formatTime(time)] = fmt.Sprint(value)
			}
			deltas[stream.ID] = []memtable.Delta{buffer.Take()}
		}
		roots, err := r.trees.Flush(t.Context(), "0000000000000000/1", []tree.RangeUpdate{{RangeState: tree.RangeState{Deltas: deltas}, Range: 7}})
		require.NoError(t, err)
		r.root = roots[0]
		names := slices.Sorted(maps.Keys(r.readObjects("0")))
		require.NoError(t, r.trees.VisitObjectIndexes(t.Context(), names, func(indexes []*tree.ObjectIndex) (err error) {
			for _, index := range indexes {
				if index.Extents[0].Height > 0 {
					err = errors.Join(err, objects.Delete(t.Context(), []string{index.Name}))
				} else {
					require.Greater(t, len(index.Extents), len(deltas), "the streams must alternate")
				}
			}
			return err
		}))
		actual := r.savePoints()
		require.Equal(t, saved{fmt.Sprintf(".:%s@%[1]s", a.ID): expected[".:a"], fmt.Sprintf(".:%s@%[1]s", b.ID): expected[".:b"]}, actual)
	})
	t.Run("two journals and two runs", func(t *testing.T) {
		r, _, _ := newRange(t)
		r.journal++
		r.flush(a, func(buffer *memtable.Buffer) { buffer.AppendPoint(0, 8) })
		r.flush(b, func(buffer *memtable.Buffer) {
			buffer.AppendRun(series.RunID{1}, []int64{1}, []float64{1})
			buffer.AppendRun(series.RunID{2}, []int64{1}, []float64{2})
		})
		root, err := treeformat.ParseRoot(r.root)
		require.NoError(t, err)
		r.damageBlobs(root.Catalog, root.CatalogCopy)
		agreed := maps.Clone(pointsOfA)
		delete(agreed, formatTime(0))
		require.Equal(t, saved{
			".:a": agreed, "ambiguous-0000000000000000:a": {formatTime(0): "3"}, "ambiguous-0000000000000001:a": {formatTime(0): "8"},
			".:b": {formatTime(0): "9", formatTime(1): "1"}, "run-" + series.RunID{2}.String() + ":b": {formatTime(1): "2"},
		}, r.savePoints())
	})
	damageFirstLeaf := func(r *testRange, top treeformat.Entry) {
		leaves, err := r.trees.NewLoader(r.Context()).LoadChildren(&top)
		require.NoError(r, err)
		r.damageBlobs(leaves[0].Pointer)
	}
	t.Run("leaf", func(t *testing.T) {
		objects := memory.New()
		r := &testRange{T: t, objects: objects, trees: tree.NewStore(objects, 0)}
		r.flush(a, func(buffer *memtable.Buffer) { buffer.AppendPoint(0, math.Pi) })
		_, catalog, err := r.trees.LoadRoot(t.Context(), r.root)
		require.NoError(t, err)
		leaves, err := r.trees.NewLoader(t.Context()).LoadChildren(&catalog.Streams.FindStream(a.ID).Tops[0])
		require.NoError(t, err)
		for index := range leaves[0].Length { // Some of these leaves still decode, to another value.
			damagedByte := treeformat.Pointer{Object: leaves[0].Object, Offset: leaves[0].Offset + index}
			r.damageBlobs(damagedByte)
			require.Empty(t, r.savePoints())
			r.damageBlobs(damagedByte)
		}
	})
	t.Run("leaf with outdated predecessors", func(t *testing.T) {
		r, _, top := newRange(t)
		damageFirstLeaf(r, top)
		require.Equal(t, saved{".:a": {formatTime(0): "2", formatTime(1): "5", formatTime(2): "5", formatTime(3): "5"}}, r.savePoints())
	})
	t.Run("deferred list", func(t *testing.T) {
		r, _, top := newRange(t)
		damageFirstLeaf(r, top)
		for time := range int64(2) {
			r.flush(series.Stream{ID: a.ID}, func(buffer *memtable.Buffer) { buffer.Append([]int64{1 + time, 7 + time}, []float64{6, 6}) })
		}
		root, err := treeformat.ParseRoot(r.root)
		require.NoError(t, err)
		blobs, err := r.trees.NewLoader(t.Context()).LoadDeferredList(&root)
		require.NoError(t, err)
		require.Len(t, blobs, 2)
		r.damageBlobs(root.Deferred)
		formatSource := func(blob treeformat.DeferredBlob) string {
			return fmt.Sprintf("%s-%d", strings.ReplaceAll(blob.Object, "/", "-"), blob.Offset)
		}
		unknownID := series.Named(formatSource(blobs[1])).ID // Only the damaged list had its stream.
		require.Equal(t, saved{
			".:a": {formatTime(0): "2", formatTime(2): "5", formatTime(3): "5", formatTime(7): "6"}, ".:b": pointsOfB,
			"ambiguous-0000000000000000:a":                    {formatTime(1): "5"},
			"ambiguous-" + formatSource(blobs[0]) + ":a":      {formatTime(1): "6"},
			fmt.Sprintf("unknown-stream:%s@%[1]s", unknownID): {formatTime(2): "6", formatTime(8): "6"},
		}, r.savePoints())
	})

	// Each case damages another part of the undo log after two deletions, the first of which covers an unflushed point.
	deleted := maps.Clone(pointsOfA)
	deleted[formatTime(9)] = "7"
	for name, test := range map[string]struct {
		listBlobs func(root treeformat.RangeRoot, records []treeformat.UndoRecord) []treeformat.Pointer
		expected  saved
	}{
		"deleted points": {func(_ treeformat.RangeRoot, records []treeformat.UndoRecord) []treeformat.Pointer {
			return []treeformat.Pointer{records[0].Tops[0].Pointer}
		}, saved{".:a": pointsOfA}},
		"later undo record": {func(_ treeformat.RangeRoot, records []treeformat.UndoRecord) []treeformat.Pointer {
			return []treeformat.Pointer{records[1].Deltas}
		}, saved{".:a": deleted}},
		"undo directory": {func(root treeformat.RangeRoot, _ []treeformat.UndoRecord) []treeformat.Pointer {
			return []treeformat.Pointer{root.UndoLog.Directory, *treeformat.LocateSecondCopy(&root.UndoLog.Directory)}
		}, saved{".:a": deleted, ".:b": pointsOfB}},
		"catalog above an undo log": {func(root treeformat.RangeRoot, _ []treeformat.UndoRecord) []treeformat.Pointer {
			return []treeformat.Pointer{root.Catalog, root.CatalogCopy}
		}, saved{".:a": deleted, ".:b": pointsOfB}},
	} {
		t.Run(name, func(t *testing.T) {
			r, _, _ := newRange(t)
			for id := range series.DeletionID(2) {
				r.flush(series.Stream{ID: a.ID}, func(buffer *memtable.Buffer) {
					if id == 0 {
						buffer.AppendPoint(9, 7)
					}
					buffer.Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: 1 + id, Time: 1}, Interval: series.Interval{End: 10}})
				})
			}
			root, err := treeformat.ParseRoot(r.root)
			require.NoError(t, err)
			records, _, err := r.trees.NewLoader(t.Context()).LoadUndoRecords(&root)
			require.NoError(t, err)
			r.damageBlobs(test.listBlobs(root, records)...)
			require.Equal(t, test.expected, r.savePoints())
		})
	}
}
