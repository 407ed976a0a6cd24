package ingest

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/journal/marks"
	"github.com/phasordb/phasordb/internal/journal/requestmarks"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// maxCachedMarks is the number of marks that an owner keeps for a range, besides those of its record, of its last flush and its inherited ones.
	maxCachedMarks = 64
	// The record of a range keeps a mark for at least markLifetime after the owner has flushed or inherited it.
	markLifetime = 10 * time.Minute
	// maxMarkedLayoutBytes bounds the layouts that a markTracker retains.
	maxMarkedLayoutBytes = 32 << 20
	// stateUpdateDelay is the wait for the state that a replica has already seen.
	stateUpdateDelay = 5 * time.Millisecond
)

// MarkReader is *group.SliceReader.
type MarkReader interface {
	ReadMarks(ctx context.Context, state *cluster.State, base *cluster.Range) (marks.Table, error)
}

// rangeMarks has the marks of an ownedRange.
type rangeMarks struct {
	// loadMutex is held while inherited marks are read, and guards isSliceLoaded.
	loadMutex     task.Mutex
	isSliceLoaded map[uint64]bool // By epoch.

	// The mutex of the markTracker guards these fields.
	table     marks.Table // Read it with mergeFrozen.
	frozen    *frozenMarks
	unflushed map[uint64]uint64 // The highest number of each producer since the last flush began.
	// inheritedCount is the number of marks with the epoch of a previous owner after the last addition of some.
	inheritedCount int
	// The marks up to expired are older than markLifetime, and those up to expiring will be at expiresAt.
	expired, expiring cluster.Position
	expiresAt         time.Time
	// cachedRequests has all request marks that the owner knows, and unflushedRequests the newest since the last flush began.
	cachedRequests, unflushedRequests requestmarks.Table
}

// frozenMarks has the marks of a flush that are not yet in the table of their range.
type frozenMarks struct {
	numbers    map[uint64]uint64 // By producer.
	requests   requestmarks.Table
	position   cluster.Position
	rangeCount int // Of the cluster.
}

// mergeFrozen returns the table after it has added the frozen marks. It requires the mutex of the markTracker.
func (m *rangeMarks) mergeFrozen() marks.Table {
	if m.frozen == nil {
		return m.table
	}
	added := marks.Table{Requests: m.frozen.requests}
	for producer, number := range m.frozen.numbers {
		added.Marks = append(added.Marks, marks.Mark{Producer: producer, Number: number, Position: m.frozen.position})
	}
	maxCount := maxCachedMarks + m.table.CountRetained(m.expired, m.frozen.rangeCount) + len(added.Marks) + m.inheritedCount
	m.table, m.frozen = m.table.Merge(added, maxCount), nil
	return m.table
}

// markTracker follows the committed mutations of a journal. The zero value is ready.
type markTracker struct {
	mutex sync.Mutex
	// numbers has what is not yet in the ranges, so that the cost of a commit does not depend on its columns.
	numbers               map[*boundLayout]uint64
	layoutBytes           int64
	unflushedRanges       []*ownedRange
	frozenRanges          []*ownedRange // Of the last freezeMarks.
	committedPortionCount uint64
	hasCommitted          task.Broadcast
	// cachedRequestCount is the size of the cachedRequests of the rangeCount owned ranges.
	cachedRequestCount, rangeCount int
}

// recordCommit receives each portion in journal order.
func (t *markTracker) recordCommit(committed []pendingMutation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.numbers == nil {
		t.numbers = map[*boundLayout]uint64{}
	}
	for _, pending := range committed {
		if pending.request != nil {
			t.recordRequest(pending)
		}
		if previous := t.numbers[pending.layout]; pending.number > previous {
			t.numbers[pending.layout] = pending.number
			if previous == 0 {
				t.layoutBytes += pending.layout.memoryBytes
			}
		}
	}
	if t.layoutBytes > maxMarkedLayoutBytes {
		t.distributeNumbers()
	}
	t.committedPortionCount++
	t.hasCommitted.Notify()
}

// distributeNumbers requires the mutex.
func (t *markTracker) distributeNumbers() {
	for layout, number := range t.numbers {
		producer := layout.journaled.Producer
		for _, owned := range layout.ranges {
			if owned.marks.unflushed == nil {
				owned.marks.unflushed = map[uint64]uint64{}
				t.unflushedRanges = append(t.unflushedRanges, owned)
			}
			owned.marks.unflushed[producer] = max(owned.marks.unflushed[producer], number)
		}
	}
	clear(t.numbers)
	t.layoutBytes = 0
}

// freezeMarks reports whether a changed range has so many marks that its record may evict some.
// Commits wait for it, so it leaves the merge of a large table to the next reader of that range.
func (t *markTracker) freezeMarks(last uint64, now time.Time, rangeCount int) (causesEviction bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.distributeNumbers()
	for _, owned := range t.unflushedRanges {
		m := &owned.marks
		minCount := max(len(m.mergeFrozen().Marks), len(m.unflushed))
		position := cluster.Position{Epoch: owned.Epoch, Sequence: last}
		if !now.Before(m.expiresAt) {
			m.expired, m.expiring, m.expiresAt = m.expiring, position, now.Add(markLifetime)
		}
		m.frozen = &frozenMarks{numbers: m.unflushed, requests: m.unflushedRequests, position: position, rangeCount: rangeCount}
		m.unflushed, m.unflushedRequests = nil, requestmarks.Table{}
		causesEviction = causesEviction || minCount > marks.MaxStoredCount || len(m.mergeFrozen().Marks) > marks.MaxStoredCount
	}
	t.frozenRanges, t.unflushedRanges = t.unflushedRanges, nil
	return causesEviction
}

// mergeFrozenRanges holds the mutex for one range at a time, so that commits continue.
func (t *markTracker) mergeFrozenRanges() {
	t.mutex.Lock()
	ranges := t.frozenRanges
	t.frozenRanges = nil
	t.mutex.Unlock()
	for _, owned := range ranges {
		t.mutex.Lock()
		owned.marks.mergeFrozen()
		t.mutex.Unlock()
	}
}

func (t *markTracker) addInherited(owned *ownedRange, inherited marks.Table) {
	requests := inherited.Requests
	inherited.Requests.Marks = slices.Clone(requests.Marks)
	inherited.Requests.KeepNewest(marks.MaxStoredCount) // Merge would sort them while commits wait.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previousCount := len(owned.marks.cachedRequests.Marks)
	owned.marks.cachedRequests.AddTable(requests)
	t.limitCachedRequests(&owned.marks.cachedRequests, previousCount)
	owned.marks.table, owned.marks.inheritedCount = owned.marks.mergeFrozen().Merge(inherited, math.MaxInt), 0
	for _, mark := range owned.marks.table.Marks {
		if mark.Position.Epoch < owned.Epoch {
			owned.marks.inheritedCount++
		}
	}
}

func (t *markTracker) findOutcome(owned *ownedRange, producer, number uint64, sentAfter cluster.Position) marks.Outcome {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.distributeNumbers()
	switch highest, isKnown := owned.marks.unflushed[producer]; {
	case !isKnown:
		return owned.marks.mergeFrozen().FindOutcome(producer, number, sentAfter)
	case highest >= number:
		return marks.Stored
	default:
		return marks.NotStored
	}
}

// watchCommits returns nil if portionCount portions are committed, and otherwise a channel that the next commit closes.
func (t *markTracker) watchCommits(portionCount uint64) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.committedPortionCount >= portionCount {
		return nil
	}
	return t.hasCommitted.Next()
}

// MergeFrozenMarks precedes FreezeMarks, which would otherwise merge the marks of the ranges for which the last flush committed no root.
func (s *Sequencer) MergeFrozenMarks() { s.marks.mergeFrozenRanges() }

// FreezeMarks begins a flush. Call it when exactly the records up to last are committed. It does not block.
func (s *Server) FreezeMarks(last uint64) {
	s.frozenSequence.Store(last)
	sequencer := s.dependencies.Sequencer
	if sequencer.marks.freezeMarks(last, s.dependencies.Scheduler.Now(), len(sequencer.config.GetState().Ranges)) {
		s.dependencies.Scheduler.Go(func() { s.announceSequence(last) })
	}
}

// EncodeMarks returns the marks for the record that a flush or a replay of base commits.
func (s *Sequencer) EncodeMarks(base *cluster.Range) []byte {
	owned, state := s.findOwnedRange(base), s.config.GetState()
	if owned == nil {
		return base.Marks
	}
	s.marks.mutex.Lock()
	table, expired := owned.marks.mergeFrozen(), owned.marks.expired
	s.marks.mutex.Unlock()
	return table.Merge(marks.Table{}, table.CountRetained(expired, len(state.Ranges))).Encode()
}

// AddReplayedMarks receives marks of the first pending slice of base, before a replay releases their records.
func (s *Sequencer) AddReplayedMarks(ctx context.Context, base *cluster.Range, replayed marks.Table) error {
	s.WaitForRevision(ctx, base.Revision)
	owned := s.findOwnedRange(base)
	if owned == nil {
		return &notOwnerError{ranges: []uint32{base.Index}}
	}
	s.marks.addInherited(owned, replayed)
	return nil
}

func (s *Sequencer) findOwnedRange(record *cluster.Range) *ownedRange {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.findRange(cluster.RangeEpoch{Range: record.Index, Epoch: record.Epoch})
}

// loadMarks reads the marks of the pending slices from firstEpoch. The replay has added those of the released records.
func (s *Sequencer) loadMarks(ctx context.Context, owned *ownedRange, firstEpoch uint64) error {
	if !owned.marks.loadMutex.LockUnlessDone(ctx) {
		return ctx.Err()
	}
	defer owned.marks.loadMutex.Unlock()
	for {
		err := s.readPendingMarks(ctx, owned, firstEpoch)
		if !errors.Is(err, group.ErrReleased) || !s.config.Scheduler.Sleep(ctx, stateUpdateDelay) {
			return err
		}
	}
}

// readPendingMarks requires the loadMutex of owned.
func (s *Sequencer) readPendingMarks(ctx context.Context, owned *ownedRange, firstEpoch uint64) error {
	state := s.config.GetState()
	base := state.Ranges[owned.Range]
	if base.Epoch != owned.Epoch { // The next owner may have released slices.
		return &notOwnerError{ranges: []uint32{owned.Range}}
	}
	for ; len(base.Pending) > 0; base = base.Advance(nil, base.Pending[0].End) {
		epoch := base.Pending[0].Epoch
		if epoch < firstEpoch || owned.marks.isSliceLoaded[epoch] {
			continue
		}
		inherited, err := s.config.Slices.ReadMarks(ctx, state, base)
		if err != nil {
			return err
		}
		s.marks.addInherited(owned, inherited)
		owned.marks.isSliceLoaded[epoch] = true
	}
	return nil
}

// makeRangeMarks returns the marks of a range that the node has just acquired.
func (s *Sequencer) makeRangeMarks(record *cluster.Range) rangeMarks {
	table, err := marks.Decode(record.Marks)
	if err != nil {
		slog.Error("the outcome of earlier mutations is unknown", "range", record.Index, "error", err)
		table.Evicted, table.Requests.MinStartTime = record.Flushed, math.MaxUint64
	}
	acquired := rangeMarks{
		loadMutex: s.config.Scheduler.NewMutex(), isSliceLoaded: map[uint64]bool{}, table: table,
		expiring: cluster.Position{Epoch: record.Epoch}, expiresAt: s.config.Scheduler.Now().Add(markLifetime),
	}
	acquired.cachedRequests.AddTable(table.Requests)
	return acquired
}
