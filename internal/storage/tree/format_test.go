package tree

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/directory"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

const fixtureDirectory = "testdata/v1"

// buildFixture repeats the mutations of the fixture. It makes two flushes, and leaves a delta of the first stream.
func buildFixture(r *testRange) {
	special := []float64{math.NaN(), math.Inf(-1), 1e308, 0.1, math.Copysign(0, -1)}
	r.describe(testIDs[0], "a")
	r.write(testIDs[0], makeRun(-200, 7, 150, func(index int) float64 { return float64(index%13) / 4 }))
	r.write(testIDs[0], makeRun(-199, 7, 5, func(index int) float64 { return special[index] }))
	r.write(testIDs[0], makeRun(4e18, 1, 2, func(int) float64 { return math.NaN() }))
	r.write(testIDs[1], makeRamp(0, 3))
	r.flush(Maintenance{})
	r.deleteStream(testIDs[1])
	r.write(testIDs[1], makeRun(5, 1, 3, func(int) float64 { return 60 }))
	r.deleteInterval(testIDs[0], series.Interval{Start: 100, End: 400})
	r.flush(Maintenance{})
	r.describe(testIDs[0], "ignored")
	r.write(testIDs[0], makeRamp(0, 20))
	r.deleteInterval(testIDs[0], series.Interval{Start: 10, End: 30})
	r.write(testIDs[0], makeRamp(15, 2))
}

func readFixture(t testing.TB, name string) []byte {
	data, err := os.ReadFile(filepath.Join(fixtureDirectory, name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func openDirectory(t testing.TB, path string) objectstore.Store {
	objects, err := directory.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	return objects
}

func TestStoredFixtureOfVersion1IsReadable(t *testing.T) {
	r := newTestRange(t, tinyShape)
	buildFixture(r)
	copyPath := t.TempDir()
	if err := os.CopyFS(copyPath, os.DirFS(fixtureDirectory)); err != nil {
		t.Fatal(err)
	}
	delta, err := memtable.ParseDelta(readFixture(t, "delta"))
	if err != nil {
		t.Fatal(err)
	}
	r.objects, r.state.Root, r.state.Deltas[testIDs[0]] = openDirectory(t, copyPath), readFixture(t, "root"), []memtable.Delta{delta}
	clear(r.buffers)
	r.restart()
	r.checkContent()
	if damages := r.verify().Damages; len(damages) > 0 {
		t.Fatalf("fixture has damages: %v", damages)
	}
	names, err := r.store.ResolveHints(t.Context(), objectstore.ObjectInfo{Name: "hints/journal/2", Size: int64(len(readFixture(t, "hints/journal/2")))}, true)
	if err != nil || !slices.Contains(names, "journal/1-0") {
		t.Fatalf("hints are %v, %v, expected journal/1-0 among them", names, err)
	}
	relocation, err := r.store.PlanRelocation(t.Context(), names)
	if err != nil {
		t.Fatal(err)
	}
	r.flush(Maintenance{Relocation: relocation})
	if err := r.objects.Delete(t.Context(), names); err != nil {
		t.Fatal(err)
	}
	r.restart()
	r.checkContent()
}

// fuzzParser passes inputs to parse. If hasChecksum is set, it appends a valid
// one, which the fuzzer would not find.
func fuzzParser(f *testing.F, seed []byte, hasChecksum bool, parse func(*testing.T, []byte)) {
	if hasChecksum {
		seed = seed[:len(seed)-wire.ChecksumBytes]
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if hasChecksum {
			data = wire.AppendChecksum(slices.Clip(data), 0)
		}
		parse(t, data)
	})
}

func readFixtureBlob(t testing.TB, blob treeformat.Pointer) []byte {
	return readFixture(t, blob.Object)[blob.Offset:blob.GetEnd()]
}

func readFixtureRoot(t testing.TB) treeformat.RangeRoot {
	root, err := treeformat.ParseRoot(readFixture(t, "root"))
	if err != nil {
		t.Fatal(err)
	}
	return root
}

func FuzzParseRoot(f *testing.F) {
	fuzzParser(f, readFixture(f, "root"), true, func(t *testing.T, data []byte) {
		if root, err := treeformat.ParseRoot(data); err == nil {
			if actual, err := treeformat.ParseRoot(root.Encode()); err != nil || actual != root {
				t.Fatalf("round trip gave %+v, %v, expected %+v", actual, err, root)
			}
		}
	})
}

func FuzzParseCatalog(f *testing.F) {
	fuzzParser(f, readFixtureBlob(f, readFixtureRoot(f).Catalog), false, func(t *testing.T, data []byte) {
		streams, _, err := treeformat.ParseCatalog(data)
		for index := 0; err == nil && index < len(streams); index++ {
			if streams.FindStream(streams[index].ID) != &streams[index] {
				t.Fatalf("stream %d of an accepted catalog cannot be found", index)
			}
		}
	})
}

func FuzzParseMetadata(f *testing.F) {
	fuzzParser(f, readFixtureBlob(f, readFixtureRoot(f).Metadata), false, func(t *testing.T, data []byte) {
		if streams, _, err := treeformat.ParseMetadata(data); err == nil {
			if actual, _, err := treeformat.ParseMetadata(treeformat.EncodeMetadata(streams)); err != nil || len(actual) != len(streams) {
				t.Fatalf("round trip gave %v, %v, expected %v", actual, err, streams)
			}
		}
	})
}

func FuzzParseNode(f *testing.F) {
	streams, _, _ := treeformat.ParseCatalog(readFixtureBlob(f, readFixtureRoot(f).Catalog))
	top := streams.FindStream(testIDs[0]).Tops[0]
	fuzzParser(f, readFixtureBlob(f, top.Pointer), false, func(t *testing.T, data []byte) {
		children, err := treeformat.ParseNode(data, top.Height)
		for index := 0; err == nil && index < len(children); index++ {
			if child := children[index]; !child.IsStored() || child.Last < child.First || index > 0 && child.First <= children[index-1].Last {
				t.Fatalf("entry %d of an accepted node is invalid: %+v", index, child)
			}
		}
	})
}

func FuzzParseObject(f *testing.F) {
	object := readFixture(f, "journal/1-0")
	index, _ := treeformat.ParseObjectHeader("name", object[:treeformat.ObjectHeaderBytes])
	fuzzParser(f, object[index.Offset:index.GetEnd()], false, func(t *testing.T, data []byte) {
		extents, err := treeformat.ParseObjectIndex(data)
		if _, headerErr := treeformat.ParseObjectHeader("name", wire.AppendChecksum(slices.Clip(data), 0)); headerErr == nil && len(data) != treeformat.ObjectHeaderBytes-wire.ChecksumBytes {
			t.Fatalf("a header of %d bytes was accepted", len(data))
		}
		if err == nil {
			object := treeformat.FinishObject(make([]byte, treeformat.ObjectHeaderBytes), extents)
			index, _ := treeformat.ParseObjectHeader("name", object[:treeformat.ObjectHeaderBytes])
			clear(object[:index.GetEnd()])
			treeformat.RestoreIndex(object)
			actual, err := treeformat.ParseObjectIndex(object[index.Offset:index.GetEnd()])
			if err != nil || !slices.Equal(actual, extents) {
				t.Fatalf("round trip gave %v, %v, expected %v", actual, err, extents)
			}
		}
	})
}

func FuzzParseHints(f *testing.F) {
	fuzzParser(f, readFixture(f, "hints/journal/2"), true, func(t *testing.T, data []byte) {
		if hints, err := treewalk.ParseHints(data); err == nil {
			if actual, err := treewalk.ParseHints(treewalk.EncodeHints(hints)); err != nil || !slices.Equal(actual.Subtrees, hints.Subtrees) {
				t.Fatalf("round trip gave %v, %v, expected %v", actual, err, hints)
			}
		}
	})
}

// FuzzParseDelta also queries the delta, which must give ordered points or data_loss.
func FuzzParseDelta(f *testing.F) {
	store := NewStore(nil, 0)
	fuzzParser(f, readFixture(f, "delta"), true, func(t *testing.T, data []byte) {
		delta, err := memtable.ParseDelta(data)
		var reader *treeread.Reader
		var points series.Points
		if err == nil {
			reader, err = store.OpenStream(t.Context(), treeread.RangeState{Deltas: map[series.StreamID][]memtable.Delta{testIDs[0]: {delta, delta}}}, testIDs[0])
		}
		if err == nil {
			points, err = readPoints(t, reader, series.AllTime)
		}
		if err != nil && !series.HasCode(err, series.CodeDataLoss) && !series.HasCode(err, series.CodeNotFound) || !slices.IsSorted(points.Times) {
			t.Fatalf("query returned the times %v and the error %v", points.Times, err)
		}
	})
}
