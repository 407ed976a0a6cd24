package gc

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

var seedCount = flag.Int("seeds", 16, "number of random simulations")

func TestCollectorDeletesAllGarbageAndNothingElseUnderRandomFaults(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, seed)
			collector := s.newCollector()
			for cycle := range 20 {
				if cycle%7 == 6 {
					collector = s.newCollector()
				}
				s.runCycle(collector)
				s.verifyRoots()
			}
			s.isQuiet = true
			for _, node := range s.nodes {
				node.settleFlush(true)
				node.queries, node.isUnresponsive = nil, false
			}
			s.collectUntilIdle(collector)
			references := s.verifyRoots().ReachableBytes
			for _, info := range s.listObjects("") {
				if references[info.Name] == 0 {
					t.Errorf("object %q is unreachable and was not deleted", info.Name)
				}
			}
		})
	}
}

func newQuietSimulation(t *testing.T) *simulation {
	s := newSimulation(t, 1)
	s.isQuiet = true
	return s
}

func (s *simulation) writeAllStreams(_ uint32, _ int, buffer *memtable.Buffer) {
	s.appendPoints(buffer, s.time)
}

func TestRetentionFreesSpaceDespiteIdleStreamsAndPointsDated2099(t *testing.T) {
	s := newQuietSimulation(t)
	for flush := range int64(20) {
		s.flushAll(tree.Maintenance{}, func(_ uint32, index int, buffer *memtable.Buffer) {
			if index == 0 {
				buffer.AppendPoint(year2099+flush<<50, 1) // Every object holds one.
			}
			if index < 2 || flush == 0 {
				s.appendPoints(buffer, s.time)
			}
		})
	}
	collector := s.newCollector()
	s.collectUntilIdle(collector)
	bytesBefore := s.sumObjectBytes()
	s.flushAll(s.planExpiry(), nil)
	s.collectUntilIdle(collector)
	result := s.verifyRoots()
	if result.PointCount != 20*rangeCount || result.StreamCount != rangeCount*streamsPerRange {
		t.Errorf("%d points in %d streams remain, expected the future points and all streams", result.PointCount, result.StreamCount)
	}
	if actual := s.sumObjectBytes(); actual > bytesBefore/20 {
		t.Errorf("%d of %d bytes remain, expected at most 5%%", actual, bytesBefore)
	}
}

func TestDeletedStreamsStayReadableUntilTheirQueryEnds(t *testing.T) {
	s := newQuietSimulation(t)
	for range 5 {
		s.flushAll(tree.Maintenance{}, s.writeAllStreams)
	}
	s.nodes[0].queries = []pinnedRoot{{0, s.state.Ranges[0].Root}}
	s.flushAll(tree.Maintenance{}, func(_ uint32, _ int, buffer *memtable.Buffer) { buffer.DeleteStream() })
	collector := s.newCollector()
	for range 10 {
		s.runCycle(collector)
	}
	if actual := s.verifyRoots().PointCount; actual != 5*100*streamsPerRange {
		t.Fatalf("the query reaches %d points, expected all of its range", actual)
	}
	// The catalogs of the last flush remain, because they record the deletions.
	listEarlierObjects := func(prefix string) []objectstore.ObjectInfo {
		return slices.DeleteFunc(s.listObjects(prefix), func(info objectstore.ObjectInfo) bool { return strings.Contains(info.Name, "/5-") })
	}
	if actual := listEarlierObjects(s.nodes[1].id.String()); len(actual) > 0 {
		t.Errorf("objects %v remain, which the query does not reach", actual)
	}
	s.nodes[0].queries = nil
	s.collectUntilIdle(collector)
	if actual := listEarlierObjects(""); len(actual) > 0 {
		t.Errorf("objects %v remain, expected none", actual)
	}
}

func TestUploadOfAPausedNodeIsKeptUntilItIsFencedHoweverOld(t *testing.T) {
	s := newQuietSimulation(t)
	s.uploadFlush(s.nodes[0], tree.Maintenance{}, s.writeAllStreams)
	expected, collector := s.listObjects(""), s.newCollector()
	for _, isUnresponsive := range []bool{false, false, true, true} {
		s.nodes[0].isUnresponsive, s.now = isUnresponsive, s.now.Add(1000*time.Hour)
		s.runCycle(collector)
	}
	if actual := s.listObjects(""); !slices.Equal(actual, expected) {
		t.Fatalf("objects are %v, expected %v", actual, expected)
	}
	s.crashNode(0)
	s.collectUntilIdle(collector)
	if actual := s.listObjects(""); len(actual) > 0 {
		t.Errorf("objects %v remain, expected none", actual)
	}
}

func TestSweepDeletesAnOrphanWithoutHintsAndKeepsForeignObjects(t *testing.T) {
	s := newQuietSimulation(t)
	s.uploadFlush(s.nodes[0], tree.Maintenance{}, s.writeAllStreams)
	s.nodes[0].settleFlush(false)
	if err := errors.Join(s.Delete(t.Context(), []string{s.listObjects(tree.HintPrefix)[0].Name}), s.Put(t.Context(), "backups/1", []byte{1})); err != nil {
		t.Fatal(err)
	}
	s.runCycle(s.newCollector())
	if actual := s.listObjects(""); len(actual) != 1 || actual[0].Name != "backups/1" {
		t.Errorf("objects are %v, expected only backups/1", actual)
	}
}

// staleMirror is a Cluster whose Snapshot is not of the history that ReadState returns.
type staleMirror struct {
	Cluster
	state *cluster.State
}

func (m staleMirror) Snapshot() *cluster.State { return m.state }

// At format version 4, the objects of a flush that a rollback of the config store has lost can be its only copy.
func TestCollectionWaitsForTheFinalization(t *testing.T) {
	s := newQuietSimulation(t)
	s.state.FormatVersion = cluster.FormatVersion4
	s.uploadFlush(s.nodes[0], tree.Maintenance{}, s.writeAllStreams)
	s.nodes[0].settleFlush(false)
	collector, expected := s.newCollector(), s.listObjects("")
	s.runCycle(collector)
	if actual := s.listObjects(""); len(actual) == 0 || !slices.Equal(actual, expected) {
		t.Fatalf("objects are %v, expected %v", actual, expected)
	}
	mirror := s.state.Clone()
	mirror.FormatVersion = cluster.FormatVersion5
	collector.cluster = staleMirror{s, mirror}
	s.runCycle(collector)
	if actual := s.listObjects(""); !slices.Equal(actual, expected) {
		t.Fatalf("objects are %v after a rollback that the mirror has missed, expected %v", actual, expected)
	}
	collector.cluster = s
	s.advanceRevision()
	s.state.FormatVersion = cluster.FormatVersion5
	s.runCycle(collector)
	if actual := s.listObjects(""); len(actual) != 0 {
		t.Errorf("objects are %v after the finalization, expected none", actual)
	}
}

func TestCollectionIsSuspendedForAnOldOrForeignConfigStore(t *testing.T) {
	for name, clusterID := range map[string]uint64{"restored": 1, "foreign": 2} {
		t.Run(name, func(t *testing.T) {
			s := newQuietSimulation(t)
			backup := s.state.Clone()
			s.flushAll(tree.Maintenance{}, s.writeAllStreams)
			s.collectUntilIdle(s.newCollector())
			expected := s.listObjects("")
			s.state, backup.ClusterID = backup, clusterID
			for range 2 {
				if _, err := s.newCollector().RunCycle(t.Context(), s.now); !errors.Is(err, ErrSuspended) {
					t.Fatalf("RunCycle returned %v, expected %v", err, ErrSuspended)
				}
				s.state.Revision += 1000
			}
			if actual := s.listObjects(""); !slices.Equal(actual, expected) {
				t.Fatalf("objects are %v, expected %v", actual, expected)
			}
		})
	}
}

func TestSparseObjectsAreCompactedIfEachCollectorRunsForOneCycle(t *testing.T) {
	s := newQuietSimulation(t)
	for flush := range int64(20) {
		s.flushAll(tree.Maintenance{}, func(_ uint32, index int, buffer *memtable.Buffer) {
			if index == 0 {
				buffer.AppendPoint(year2099+flush<<50, 1) // Every object holds one.
			}
			s.appendPoints(buffer, s.time)
		})
	}
	s.collectUntilIdle(s.newCollector())
	bytesBefore := s.sumObjectBytes()
	s.flushAll(s.planExpiry(), nil)
	for range 20 {
		s.runCycle(s.newCollector())
	}
	if actual := s.sumObjectBytes(); actual > bytesBefore/20 {
		t.Errorf("%d of %d bytes remain, expected at most 5%%", actual, bytesBefore)
	}
}

func TestSweepsThatNeverFinishReachTheLastJournal(t *testing.T) {
	s := newQuietSimulation(t)
	const first, last = "0000000000000001/1-0", "ffffffffffffffff/1-0"
	if err := errors.Join(s.Put(t.Context(), first, []byte{1}), s.Put(t.Context(), last, []byte{1})); err != nil {
		t.Fatal(err)
	}
	firstSwept := map[string]bool{}
	for range 100 {
		collector := s.newCollector()
		collector.startSweep(t.Context())
		info, _, _ := collector.nextSwept()
		firstSwept[info.Name] = true
		collector.Close()
	}
	if !firstSwept[last] {
		t.Errorf("sweeps started at %v, expected %s among them", firstSwept, last)
	}
}

// planExpiry returns the deletion of all points before s.time.
func (s *simulation) planExpiry() tree.Maintenance {
	expiry := new(tree.Expiry)
	for rangeIndex := range uint32(rangeCount) {
		for index := range streamsPerRange {
			expiry.AddChanges(rangeIndex, tree.ExpiryChanges{getStreamID(rangeIndex, index): tree.NewExpiryChange(s.time)})
		}
	}
	return tree.Maintenance{Expiry: expiry}
}
