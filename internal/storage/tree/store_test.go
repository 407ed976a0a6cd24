package tree

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

func makeRun(start, step int64, count int, getValue func(index int) float64) (points series.Points) {
	for index := range count {
		points.Times, points.Values = append(points.Times, start+int64(index)*step), append(points.Values, getValue(index))
	}
	return points
}

func makeRamp(start int64, count int) series.Points {
	return makeRun(start, 1, count, func(index int) float64 { return float64(index) })
}

func listObjects(t testing.TB, objects objectstore.Store) (infos []objectstore.ObjectInfo) {
	for info, err := range objects.List(t.Context(), "journal/") {
		if err != nil {
			t.Fatal(err)
		}
		infos = append(infos, info)
	}
	return infos
}

// readAllIndexes returns the index of every object but the hints.
func readAllIndexes(t testing.TB, store *Store) (indexes []*treewalk.ObjectIndex) {
	var names []string
	for info, err := range store.Blobs.Objects.List(t.Context(), "") {
		if err != nil {
			t.Fatal(err)
		}
		if !strings.HasPrefix(info.Name, treewalk.HintPrefix) {
			names = append(names, info.Name)
		}
	}
	err := store.VisitObjectIndexes(t.Context(), names, func(group []*treewalk.ObjectIndex) error {
		indexes = append(indexes, group...)
		return nil
	})
	if err != nil || len(indexes) != len(names) {
		t.Fatalf("read %d indexes with the error %v, expected %d", len(indexes), err, len(names))
	}
	return indexes
}

func (r *testRange) verify() *treewalk.Verification {
	r.Helper()
	result := new(treewalk.Verification)
	if err := NewStore(r.objects, 0).VerifyRange(r.Context(), 7, r.state.Root, result); err != nil {
		r.Fatal(err)
	}
	return result
}

func TestUsageMatchesAFullWalkAndRelocationEmptiesObjects(t *testing.T) {
	runSeeds(t, func(r *testRange, g *generator) {
		getRoots := func(uint32) [][]byte { return [][]byte{r.state.Root} }
		for range 4 {
			for range 24 {
				if r.mutateRandomly(g, testIDs[g.IntN(2)]); g.IntN(4) == 0 {
					r.flush(Maintenance{})
				}
			}
			var moved []string
			before := r.verify()
			indexes := readAllIndexes(r, r.store)
			usages, err := r.store.MeasureUsage(r.Context(), indexes, getRoots, func(treewalk.Usage) bool { return false })
			if err != nil {
				r.Fatal(err)
			}
			for position, usage := range usages {
				name := indexes[position].Name
				if expected := before.ReachableBytes[name]; usage.Reachable != expected || usage.IsUnreachable() != (expected == 0) {
					r.Fatalf("usage of %q is %+v, expected %d reachable bytes", name, usage, expected)
				}
				if g.IntN(3) == 0 {
					moved = append(moved, name)
				}
			}
			relocation, err := r.store.PlanRelocation(r.Context(), moved)
			if err != nil {
				r.Fatal(err)
			}
			r.flush(Maintenance{Relocation: relocation})
			r.checkHints(before)
			if err := r.objects.Delete(r.Context(), moved); err != nil {
				r.Fatal(err)
			}
			if damages := r.verify().Damages; len(damages) > 0 {
				r.Fatalf("damages after the relocated objects were deleted: %v", damages)
			}
			r.restart()
			r.checkContent()
		}
	})
}

// checkHints requires the last flush to name each object that lost reachable bytes.
func (r *testRange) checkHints(before *treewalk.Verification) {
	var hinted []string
	for info, err := range r.objects.List(r.Context(), treewalk.HintPrefix) {
		if err == nil && strings.HasSuffix(info.Name, fmt.Sprint("/", r.flushCount)) {
			var names []string
			names, err = r.store.ResolveHints(r.Context(), info, true)
			hinted = append(hinted, names...)
		}
		if err != nil {
			r.Fatal(err)
		}
	}
	after := r.verify()
	for name, sizeBytes := range before.ReachableBytes {
		if after.ReachableBytes[name] < sizeBytes && !slices.Contains(hinted, name) {
			r.Fatalf("object %q lost bytes, but the hints are %v", name, hinted)
		}
	}
}

// losesData ignores the damage of a blob whose other copy is intact.
func losesData(verified *treewalk.Verification) bool {
	return slices.ContainsFunc(verified.Damages, func(damage treewalk.Damage) bool { return damage.Kind != treewalk.DamagedRootBlobCopy })
}

func TestEveryDamagedByteGivesTheRightAnswerOrDataLoss(t *testing.T) {
	r := newTestRange(t, tinyShape)
	r.describe(testIDs[0], "a")
	for flush := range int64(2) {
		r.write(testIDs[0], makeRamp(flush*50, 50))
		r.takeBuffers(false)
		r.write(testIDs[0], makeRun(flush*50+1, 10, 5, func(int) float64 { return 1 }))
		r.flush(Maintenance{})
	}
	expected, references := r.models[testIDs[0]].getPoints(), r.verify().ReachableBytes
	isDetected := func() bool {
		r.restart()
		var actual series.Points
		reader, err := r.store.OpenStream(t.Context(), r.state, testIDs[0])
		if err == nil {
			_, metadataErr := reader.Stream(t.Context())
			actual, err = readPoints(t, reader, series.AllTime)
			err = errors.Join(err, metadataErr)
		}
		if err == nil {
			checkSlices(t, "values", actual.Values, expected.Values, hasSameBits)
		} else if !series.HasCode(err, series.CodeDataLoss) {
			t.Fatalf("error is %v, expected data_loss", err)
		}
		verified := r.verify()
		if losesData(verified) != (err != nil) {
			t.Fatalf("VerifyRange found %v, but the query returned %v", verified.Damages, err)
		}
		return len(verified.Damages) > 0
	}
	for _, info := range listObjects(t, r.objects) {
		data, _ := r.objects.ReadAt(t.Context(), info.Name, 0, int(info.Size))
		detectedCount := int64(0)
		for offset := range data {
			data[offset] ^= 0x10
			if _ = r.objects.Put(t.Context(), info.Name, data); isDetected() {
				detectedCount++
			}
			data[offset] ^= 0x10
		}
		_ = r.objects.Put(t.Context(), info.Name, data[:treeformat.ObjectHeaderBytes])
		isTruncationDetected := isDetected()
		_ = r.objects.Delete(t.Context(), []string{info.Name})
		if reachable := references[info.Name]; detectedCount != reachable || isDetected() != (reachable > 0) || isTruncationDetected != (reachable > 0) {
			t.Fatalf("object %q: %d corrupt bytes were detected, expected %d and also its truncation and deletion", info.Name, detectedCount, reachable)
		}
		_ = r.objects.Put(t.Context(), info.Name, data)
	}
}

// slowStore delays each read by readLatency, and fails the Put with the number failingPut.
type slowStore struct {
	*meteredStore
	failingPut int
}

const readLatency = 20 * time.Millisecond

func (s slowStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	time.Sleep(readLatency)
	return s.meteredStore.ReadAt(ctx, name, offset, length)
}

func (s slowStore) Put(ctx context.Context, name string, data []byte) error {
	if strings.HasSuffix(name, fmt.Sprint("-", s.failingPut)) {
		return errors.New("injected failure")
	}
	return s.meteredStore.Put(ctx, name, data)
}

func TestFlushFailsWithARetryableErrorIfAnyUploadFails(t *testing.T) {
	r := newTestRange(t, tinyShape)
	r.write(testIDs[0], makeRun(0, 1, 5000, func(index int) float64 { return math.Sin(float64(index)) }))
	for failingPut := 0; ; failingPut++ {
		store := NewStore(slowStore{&meteredStore{Store: memory.New()}, failingPut}, 0)
		store.Shape = tinyShape
		roots, err := store.Flush(t.Context(), "journal/1", []RangeUpdate{{RangeState: r.getSnapshot()}})
		if err == nil && failingPut > maxConcurrentUploads {
			break
		}
		if roots != nil || !series.HasCode(err, series.CodeUnavailable) {
			t.Fatalf("failingPut=%d: Flush returned %v, %v, expected unavailable", failingPut, roots, err)
		}
	}
}

func TestFlushCostDoesNotGrowWithHistory(t *testing.T) {
	objects := &meteredStore{Store: memory.New()}
	f := newFleet(t, objects, 1)
	var usages []storeUsage
	// The right edge grows and splits with this period.
	flushCount := defaultShape.MaxEdgeChildren
	for range 3 {
		objects.storeUsage = storeUsage{}
		for range flushCount {
			f.writeFrames(framesPerFlush)
			f.flush()
		}
		usages = append(usages, objects.storeUsage)
	}
	if first, last := usages[0], usages[2]; last.putBytes > first.putBytes*105/100 || last.readCount > 3*flushCount {
		t.Errorf("the last flushes cost %+v, expected about as much as the first: %+v", last, first)
	}
}

func TestAlignedWindowsOfHalfANodeNeedFewReads(t *testing.T) {
	objects := &meteredStore{Store: memory.New()}
	f := newFleet(t, objects, 1)
	const flushCount = 3 * 128
	for range flushCount {
		f.writeFrames(framesPerFlush)
		f.flush()
	}
	// A node of height 1 spans 2^38 ns, or about one flush, and one of height 2 spans 2^42 ns.
	for exponent, maxReadCount := range map[int]int{37: flushCount * 5 / 4, 41: flushCount / 32} {
		objects.storeUsage = storeUsage{}
		err := emitAlignedWindows(t.Context(), openFleetStream(t, NewStore(objects, 64<<20), f.updates[0].Root), series.AllTime, exponent, func(series.Window) error { return nil })
		if err != nil || objects.readCount > maxReadCount {
			t.Errorf("exponent=%d: %d reads and error %v, expected at most %d", exponent, objects.readCount, err, maxReadCount)
		}
	}
}

func TestQueriesMakeFewRoundTrips(t *testing.T) {
	objects := &meteredStore{Store: memory.New()}
	f := newFleet(t, objects, 1)
	for range 128 {
		f.writeFrames(framesPerFlush)
		f.flush()
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, all := t.Context(), series.Interval{Start: baseTime, End: getFrameTime(f.frame)}
		ignoreWindow := func(series.Window) error { return nil }
		for name, query := range map[string]struct {
			run                         func(*treeread.Reader) error
			maxRoundTrips, maxReadBytes int
		}{
			"aligned": {func(r *treeread.Reader) error { return emitAlignedWindows(ctx, r, all, 38, ignoreWindow) }, 3, 50_000},
			"exact":   {func(r *treeread.Reader) error { return r.Windows(ctx, all, 1e12, ignoreWindow) }, 5, 250_000},
			"threshold": {func(r *treeread.Reader) error {
				return r.Excursions(ctx, all, series.Threshold{Value: -1e6}, func(series.Excursion) error { return nil })
			}, 1, 1000},
			"completeness": {func(r *treeread.Reader) error {
				_, err := r.Completeness(ctx, all, 120, func(gap series.Gap) error { return fmt.Errorf("unexpected gap %v", gap) })
				return err
			}, 1, 1000},
		} {
			objects.storeUsage = storeUsage{}
			start := time.Now()
			err := query.run(openFleetStream(t, NewStore(slowStore{meteredStore: objects}, 1<<20), f.updates[0].Root))
			if roundTrips := int(time.Since(start) / readLatency); err != nil || roundTrips > query.maxRoundTrips || objects.readBytes > query.maxReadBytes {
				t.Errorf("%s: %d round trips, %d bytes and error %v, expected at most %d and %d", name, roundTrips, objects.readBytes, err, query.maxRoundTrips, query.maxReadBytes)
			}
		}
	})
}

func TestColdFlushOfManyStreamsMakesFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := slowStore{&meteredStore{Store: memory.New()}, -1}
		f := newFleet(t, objects, 2000)
		f.writeFrames(100)
		f.flush()
		f.writeFrames(100)
		f.store = NewStore(objects, 1<<20)
		start := time.Now()
		f.flush()
		if actual := time.Since(start) / readLatency; actual > 16 || objects.putCount != 10 {
			t.Errorf("the flush made %d round trips, and both made %d puts, expected at most 16 and 10", int(actual), objects.putCount)
		}
	})
}

func TestTreeStaysLowUnderDescendingBackfillAndAFuturePoint(t *testing.T) {
	for _, step := range []int64{20, -20} {
		r := newTestRange(t, tinyShape)
		r.write(testIDs[0], makeRamp(4e18, 1))
		for flush := range int64(400) {
			r.write(testIDs[0], makeRamp(1e6+flush*step, 20))
			r.flush(Maintenance{})
		}
		r.checkContent()
		if actual := r.openStream(testIDs[0]).Tops[0].Height; actual > 9 {
			t.Errorf("step=%d: 1,000 leaves have height %d, expected at most 9", step, actual)
		}
	}
}

func TestFirstPageOfALongQueryReadsLittle(t *testing.T) {
	objects := &meteredStore{Store: memory.New()}
	f := newFleet(t, objects, 1)
	for range 64 {
		f.writeFrames(framesPerFlush)
		f.flush()
	}
	for name, query := range map[string]func(*treeread.Reader) error{
		"blocks": func(r *treeread.Reader) error {
			return r.WithReadAhead(16_000).RawBlocks(t.Context(), series.AllTime, false, func(series.Points) error { return treeread.ErrStopped }, func(treeread.BlockPart) error { return treeread.ErrStopped })
		},
		"windows": func(r *treeread.Reader) error {
			return r.FirstWindows(t.Context(), series.AllTime, 1e9, 100, func(series.Window) error { return treeread.ErrStopped })
		},
	} {
		objects.storeUsage = storeUsage{}
		if err := query(openFleetStream(t, NewStore(objects, 64<<20), f.updates[0].Root)); !errors.Is(err, treeread.ErrStopped) || objects.readBytes > 64<<10 {
			t.Errorf("%s: read %d bytes and returned %v, expected at most 64 KiB", name, objects.readBytes, err)
		}
	}
}
