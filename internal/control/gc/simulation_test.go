package gc

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const (
	rangeCount      = 4
	streamsPerRange = 3
	year2099        = 4_070_908_800e9
)

var testConfig = Config{Interval: time.Second, CompactionDelay: 3 * time.Second}

// pinnedRoot is the root that a running query reads.
type pinnedRoot struct {
	rangeIndex uint32
	root       []byte
}

type simulatedNode struct {
	id             cluster.JournalID
	flushCount     uint64
	uncommitted    func() // Commits the uploaded flush, if there is one.
	queries        []pinnedRoot
	isUnresponsive bool
}

// simulation is a cluster whose nodes take random steps whenever the collector
// makes a call, so that they interleave with every stage of a cycle.
type simulation struct {
	*testing.T
	objectstore.Store // The collector's access to objects.
	mutex             sync.Mutex
	random            *rand.Rand
	state             *cluster.State
	nodes             []*simulatedNode
	time              int64
	now               time.Time
	isQuiet           bool
}

func newSimulation(t *testing.T, seed uint64) *simulation {
	s := &simulation{T: t, Store: memory.New(), random: rand.New(rand.NewPCG(seed, 0)), state: cluster.NewState(1, rangeCount), now: time.Unix(0, 0)}
	s.nodes = []*simulatedNode{s.openNode(), s.openNode()}
	for index := range uint32(rangeCount) {
		s.updateRange(index, func(r *cluster.Range) { r.Owner = s.nodes[index%2].id })
	}
	return s
}

func (s *simulation) advanceRevision() {
	s.state = s.state.Clone()
	s.state.Revision++
}

func (s *simulation) openNode() *simulatedNode {
	node := &simulatedNode{id: cluster.JournalID(s.random.Uint64())}
	s.advanceRevision()
	s.state.Journals[node.id] = &cluster.Journal{ID: node.id, State: cluster.Open}
	return node
}

func (s *simulation) updateRange(index uint32, update func(*cluster.Range)) {
	s.advanceRevision()
	updated := *s.state.Ranges[index]
	update(&updated)
	updated.Revision, s.state.Ranges[index] = s.state.Revision, &updated
}

func getStreamID(rangeIndex uint32, index int) series.StreamID {
	return series.IDFromName(fmt.Sprint(rangeIndex, "/", index))
}

// appendPoints writes 100 incompressible values, so that they dominate the sizes.
func (s *simulation) appendPoints(buffer *memtable.Buffer, start int64) {
	for index := range int64(100) {
		buffer.AppendPoint(start+index, s.random.Float64())
	}
}

func (s *simulation) mutateRandomly(_ uint32, _ int, buffer *memtable.Buffer) {
	switch s.random.IntN(24) {
	case 0:
		buffer.DeleteStream()
	case 1, 2:
		start := s.random.Int64N(s.time + 1)
		buffer.DeleteInterval(series.Interval{Start: start, End: start + s.random.Int64N(s.time+1)})
	case 3, 4:
		s.appendPoints(buffer, s.random.Int64N(s.time+1))
	case 5, 6, 7, 8, 9, 10, 11, 12:
		s.appendPoints(buffer, s.time)
	}
}

// uploadFlush leaves the commit to node.uncommitted.
func (s *simulation) uploadFlush(node *simulatedNode, maintenance tree.Maintenance, mutate func(uint32, int, *memtable.Buffer)) {
	var updates []tree.RangeUpdate
	base := s.state
	for _, owned := range base.Ranges {
		if owned.Owner != node.id {
			continue
		}
		update := tree.RangeUpdate{Range: owned.Index, Maintenance: maintenance}
		update.Root, update.Deltas = owned.Root, map[series.StreamID][]memtable.Delta{}
		for index := 0; mutate != nil && index < streamsPerRange; index++ {
			var buffer memtable.Buffer
			if mutate(owned.Index, index, &buffer); !buffer.IsEmpty() {
				update.Deltas[getStreamID(owned.Index, index)] = []memtable.Delta{buffer.Take()}
			}
		}
		updates = append(updates, update)
	}
	s.time += 100
	roots, err := tree.NewStore(s.Store, 0).Flush(s.Context(), FormatObjectPrefix(node.id, node.flushCount), updates)
	if err != nil {
		s.Errorf("flush failed: %v", err)
		return
	}
	node.uncommitted = func() {
		for index, update := range updates {
			if s.state.Ranges[update.Range].Revision == base.Ranges[update.Range].Revision {
				s.updateRange(update.Range, func(r *cluster.Range) { r.Root = roots[index] })
			}
		}
	}
}

func (n *simulatedNode) settleFlush(commits bool) {
	if n.uncommitted != nil {
		if commits {
			n.uncommitted()
		}
		n.uncommitted = nil
		n.flushCount++
	}
}

func (s *simulation) flushAll(maintenance tree.Maintenance, mutate func(uint32, int, *memtable.Buffer)) {
	for _, node := range s.nodes {
		node.settleFlush(true)
		s.uploadFlush(node, maintenance, mutate)
		node.settleFlush(true)
	}
}

// crashNode replaces a node. Its upload may be unfinished.
func (s *simulation) crashNode(index int) {
	dead := s.nodes[index]
	if prefix := FormatObjectPrefix(dead.id, dead.flushCount); dead.uncommitted != nil && s.random.IntN(2) == 0 {
		if err := errors.Join(s.Put(s.Context(), tree.HintPrefix+prefix, []byte{0}), s.Put(s.Context(), prefix+"-9.tmp-1", []byte{0})); err != nil {
			s.Error(err)
		}
	}
	s.nodes[index] = s.openNode()
	delete(s.state.Journals, dead.id)
	for _, owned := range s.state.Ranges {
		if owned.Owner == dead.id {
			s.updateRange(owned.Index, func(r *cluster.Range) { r.Owner = s.nodes[s.random.IntN(2)].id })
		}
	}
}

func (s *simulation) takeSteps() {
	for !s.isQuiet && s.random.IntN(3) > 0 {
		nodeIndex, chosen := s.random.IntN(len(s.nodes)), s.state.Ranges[s.random.IntN(rangeCount)]
		switch node, choice := s.nodes[nodeIndex], s.random.IntN(40); {
		case choice == 0:
			s.crashNode(nodeIndex)
		case choice == 1:
			s.updateRange(chosen.Index, func(r *cluster.Range) { r.Owner = node.id })
		case choice < 10:
			if chosen.Owner == node.id {
				node.queries = append(node.queries, pinnedRoot{chosen.Index, chosen.Root})
			}
		case choice < 14:
			node.queries = node.queries[min(1, len(node.queries)):]
			node.isUnresponsive = s.random.IntN(10) == 0
		case node.uncommitted == nil:
			s.uploadFlush(node, tree.Maintenance{}, s.mutateRandomly)
		case choice < 30:
			node.settleFlush(s.random.IntN(8) > 0)
		}
	}
}

// interleave runs call between random steps.
func (s *simulation) interleave(call func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.takeSteps()
	call()
	s.takeSteps()
}

func (s *simulation) findNode(id cluster.JournalID) (*simulatedNode, error) {
	index := slices.IndexFunc(s.nodes, func(node *simulatedNode) bool { return node.id == id })
	if index < 0 || s.nodes[index].isUnresponsive {
		return nil, errUnresponsive
	}
	return s.nodes[index], nil
}

var errUnresponsive = errors.New("node is unresponsive")

func (s *simulation) Snapshot() (state *cluster.State) {
	s.interleave(func() { state = s.state })
	return state
}

func (s *simulation) ReadState(context.Context) (*cluster.State, error) { return s.Snapshot(), nil }

func (s *simulation) GetPins(_ context.Context, journal *cluster.Journal, _ int64) (pins Pins, err error) {
	s.interleave(func() {
		var node *simulatedNode
		if node, err = s.findNode(journal.ID); err != nil {
			return
		}
		pins = Pins{SettledFlushes: node.flushCount, Roots: map[uint32][][]byte{}}
		for _, query := range node.queries {
			pins.Roots[query.rangeIndex] = append(pins.Roots[query.rangeIndex], query.root)
		}
	})
	return pins, err
}

func (s *simulation) Relocate(ctx context.Context, journal *cluster.Journal, names []string) (err error) {
	s.interleave(func() {
		var node *simulatedNode
		var relocation *tree.Relocation
		if node, err = s.findNode(journal.ID); err == nil {
			relocation, err = tree.NewStore(s.Store, 0).PlanRelocation(ctx, names)
		}
		if err == nil {
			node.settleFlush(true)
			s.uploadFlush(node, tree.Maintenance{Relocation: relocation}, nil)
			node.settleFlush(true)
		}
	})
	return err
}

func (s *simulation) List(ctx context.Context, prefix string) iter.Seq2[objectstore.ObjectInfo, error] {
	s.interleave(func() {})
	return s.Store.List(ctx, prefix)
}

// verifyRoots fails the test if a committed or a pinned root is damaged.
func (s *simulation) verifyRoots() *tree.Verification {
	s.Helper()
	var roots []pinnedRoot
	for _, committed := range s.state.Ranges {
		roots = append(roots, pinnedRoot{committed.Index, committed.Root})
	}
	for _, node := range s.nodes {
		roots = append(roots, node.queries...)
	}
	result, store := new(tree.Verification), tree.NewStore(s.Store, 0)
	for _, pinned := range roots {
		if err := store.VerifyRange(s.Context(), pinned.rangeIndex, pinned.root, result); err != nil || len(result.Damages) > 0 {
			s.Fatalf("range %d has the damages %v and the error %v, expected none", pinned.rangeIndex, result.Damages, err)
		}
	}
	return result
}

func (s *simulation) newCollector() *Collector {
	dependencies := Dependencies{Scheduler: task.System, Cluster: s, Objects: s, Trees: tree.NewStore(s, CacheBytes)}
	collector := New(dependencies, testConfig)
	s.Cleanup(collector.Close)
	return collector
}

func (s *simulation) runCycle(collector *Collector) {
	s.Helper()
	s.now = s.now.Add(testConfig.Interval)
	if _, err := collector.RunCycle(s.Context(), s.now); err != nil && !errors.Is(err, errUnresponsive) {
		s.Fatal(err)
	}
}

// collectUntilIdle runs cycles in a quiet cluster until no hints remain.
func (s *simulation) collectUntilIdle(collector *Collector) {
	s.Helper()
	for range 100 {
		if s.runCycle(collector); len(s.listObjects(tree.HintPrefix)) == 0 {
			return
		}
	}
	s.Fatalf("hints %v remain after 100 cycles", s.listObjects(tree.HintPrefix))
}

// listObjects omits the markers.
func (s *simulation) listObjects(prefix string) (infos []objectstore.ObjectInfo) {
	for info, err := range s.Store.List(s.Context(), prefix) {
		if err != nil {
			s.Fatal(err)
		}
		if !strings.HasPrefix(info.Name, markerPrefix) {
			infos = append(infos, info)
		}
	}
	return infos
}

func (s *simulation) sumObjectBytes() (sizeBytes int64) {
	for _, info := range s.listObjects("") {
		sizeBytes += info.Size
	}
	return sizeBytes
}
