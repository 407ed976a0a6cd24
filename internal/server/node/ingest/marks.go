package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/dedup"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	// A root keeps maxTotalStoredCount divided by the number of ranges of each kind of mark, within these limits.
	maxTotalStoredCount = 1 << 22
	minStoredCount      = 1024
	maxStoredCount      = 4096
	// At format version 4, the record of the range has the marks instead, so that all servers hold those of all ranges.
	maxTotalRecordedCount   = 1 << 21
	maxRecordedRequestCount = 64
	// maxMarkedLayoutBytes bounds the layouts that a markTracker retains.
	maxMarkedLayoutBytes = 32 << 20
	// A flush drops the mark of a Writer that has not written to the range for markLifetime. Only a resend that is as old then fails.
	markLifetime = 24 * time.Hour
	// stateUpdateDelay is the wait for the state that a replica has already seen.
	stateUpdateDelay = 5 * time.Millisecond
)

var errUnrecordedReplicas = errors.New("no checkpoint has the new addresses of most replicas of the journal")

// MarkReader is *group.SliceReader.
type MarkReader interface {
	ReadMarks(ctx context.Context, state *cluster.State, base *cluster.Range) (dedup.Table, error)
}

// rangeMarks has the marks of an ownedRange.
type rangeMarks struct {
	// loadMutex is held while the marks of slices are read, and guards isSliceLoaded.
	loadMutex     task.Mutex
	isSliceLoaded map[uint64]bool // By epoch.

	// The mutex of the markTracker guards the next fields.
	// table has the inherited marks, and those of Writers up to the last flush. Read it with mergeFrozen.
	table        dedup.Table
	hasAllSlices bool
	// unreadRoot has the bounds of the inherited root's marks until they are in table.
	unreadRoot dedup.Bounds
	frozen     *frozenMarks
	unflushed  map[uint64]uint64 // The highest number of each Writer since the last flush began.
	// agingFreeze is the position of a freeze at agingSince, before which the marks expire next.
	agingFreeze cluster.Position
	agingSince  time.Time
	cache       dedup.Cache // The requests that this owner has committed.
}

// frozenMarks has the Writers' marks of a flush that are not yet in the table of their range.
type frozenMarks struct {
	numbers  map[uint64]uint64 // By producer.
	position cluster.Position
	limits   dedup.Limits
}

// mergeFrozen returns the table after it has added the frozen marks. It requires the mutex of the markTracker.
func (m *rangeMarks) mergeFrozen() dedup.Table {
	if m.frozen == nil {
		return m.table
	}
	var added dedup.Table
	for producer, number := range m.frozen.numbers {
		added.Marks = append(added.Marks, dedup.Mark{Producer: producer, Number: number, Position: m.frozen.position})
	}
	limits := m.frozen.limits
	limits.WriterCount += len(added.Marks) // Their positions follow the mutations that are in flight.
	m.table, m.frozen = m.table.Merge(added, limits), nil
	return m.table
}

// findInTable counts the marks of an unread root as evicted. It requires the mutex of the markTracker.
func (m *rangeMarks) findInTable(mutation dedup.Mark) dedup.Outcome {
	table := m.mergeFrozen()
	table.Evicted = table.Evicted.Unite(m.unreadRoot)
	return table.FindOutcome(mutation)
}

// markTracker follows the mutations of a journal.
type markTracker struct {
	// getPresentNumber returns the number of a request that begins now.
	getPresentNumber func() uint64

	mutex sync.Mutex
	// numbers has what is not yet in the ranges, so that the cost of a commit does not depend on its columns.
	numbers               map[*boundLayout]uint64
	layoutBytes           int64
	unflushedRanges       []*ownedRange
	frozenRanges          []*ownedRange // Of the last freezeMarks.
	committedPortionCount uint64
	hasCommitted          task.Broadcast
	// callbacks has the arguments of runAfterCommits, by portion count.
	callbacks map[uint64][]func()
	// uncommitted has the last appended mutation of each HTTP client until it commits.
	uncommitted map[requestKey]dedup.Mark
	// cachedCount is the size of the caches of the rangeCount owned ranges.
	cachedCount, rangeCount int
}

func newMarkTracker(getPresentNumber func() uint64) *markTracker {
	return &markTracker{
		getPresentNumber: getPresentNumber, numbers: map[*boundLayout]uint64{}, callbacks: map[uint64][]func(){}, uncommitted: map[requestKey]dedup.Mark{},
	}
}

// recordCommit receives each portion in journal order.
func (t *markTracker) recordCommit(committed []pendingMutation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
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
	for _, callback := range t.callbacks[t.committedPortionCount] {
		callback()
	}
	delete(t.callbacks, t.committedPortionCount)
}

// runAfterCommits calls callback with the mutex held, as soon as portionCount portions are committed. It must not block.
func (t *markTracker) runAfterCommits(portionCount uint64, callback func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.committedPortionCount >= portionCount {
		callback()
	} else {
		t.callbacks[portionCount] = append(t.callbacks[portionCount], callback)
	}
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

// freezeMarks reports whether a range has new marks. Commits wait for it, so it leaves the merge to the next reader of each range.
func (t *markTracker) freezeMarks(now time.Time, last uint64, limits dedup.Limits) (hasNewMarks bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.distributeNumbers()
	for _, owned := range t.unflushedRanges {
		m := &owned.marks
		m.mergeFrozen()
		m.frozen, m.unflushed = &frozenMarks{m.unflushed, cluster.Position{Epoch: owned.Epoch, Sequence: last}, limits}, nil
		if m.agingSince.IsZero() || now.Sub(m.agingSince) >= markLifetime {
			m.frozen.limits.MinPosition, m.agingFreeze, m.agingSince = m.agingFreeze, m.frozen.position, now
		}
	}
	t.frozenRanges, t.unflushedRanges = t.unflushedRanges, nil
	return len(t.frozenRanges) > 0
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

func (t *markTracker) addInherited(owned *ownedRange, inherited dedup.Table, limits dedup.Limits) {
	limits.WriterCount = math.MaxInt                   // The next flush evicts those.
	inherited = inherited.Merge(dedup.Table{}, limits) // This sorts most marks while commits continue.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	owned.marks.table = owned.marks.mergeFrozen().Merge(inherited, limits)
}

// findWriterOutcome requires the mutex.
func (t *markTracker) findWriterOutcome(owned *ownedRange, mutation dedup.Mark) dedup.Outcome {
	t.distributeNumbers()
	if highest, isKnown := owned.marks.unflushed[mutation.Producer]; isKnown {
		return dedup.Mark{Producer: mutation.Producer, Number: highest}.FindOutcome(mutation)
	}
	return owned.marks.findInTable(mutation)
}

// accessRange calls access with the mutex held.
func (t *markTracker) accessRange(owned *ownedRange, access func(*rangeMarks)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	access(&owned.marks)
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
	if sequencer.marks.freezeMarks(s.dependencies.Scheduler.Now(), last, sequencer.getMemoryLimits()) {
		s.dependencies.Scheduler.Go(func() { s.announceSequence(last) })
	}
}

// getMemoryLimits returns the limits of the table of a range.
func (s *Sequencer) getMemoryLimits() dedup.Limits {
	limits := s.getRootLimits()
	limits.RequestCount = maxStoredCount
	return limits
}

func (s *Sequencer) getRootLimits() dedup.Limits {
	count := min(max(maxTotalStoredCount/len(s.config.GetState().Ranges), minStoredCount), maxStoredCount)
	return dedup.Limits{WriterCount: count, RequestCount: count, PresentNumber: s.marks.getPresentNumber()}
}

// HasNewMarks reports whether a flush or a replay of base must call EncodeMarks. Each request also changes the mark of its gateway's Writer.
func (s *Sequencer) HasNewMarks(base *cluster.Range) (hasNewMarks bool) {
	if owned := s.findOwnedRange(base); owned != nil {
		s.marks.accessRange(owned, func(m *rangeMarks) { hasNewMarks = base.Flushed.Before(m.mergeFrozen().GetBounds().Position) })
	}
	return hasNewMarks
}

// EncodeMarks returns the marks for the record and for the root that a flush or a replay of base commits.
// readRoot returns those of the root of base. From format version 5, the record has only the bounds of the root's marks.
func (s *Sequencer) EncodeMarks(base *cluster.Range, readRoot func() ([]byte, error)) (record, root []byte, _ error) {
	owned, state := s.findOwnedRange(base), s.config.GetState()
	if owned == nil { // The commit skips a range that has moved.
		return nil, nil, nil
	}
	if err := s.addRootMarks(owned, readRoot); err != nil {
		return nil, nil, err
	}
	var table, cached dedup.Table
	s.marks.accessRange(owned, func(m *rangeMarks) { table, cached = m.mergeFrozen(), m.cache.CopyMarks(owned.Epoch) })
	limits := s.getRootLimits()
	if !state.Permits(cluster.FormatVersion5) {
		limits.WriterCount, limits.RequestCount = min(limits.WriterCount, maxTotalRecordedCount/len(state.Ranges)), maxRecordedRequestCount
		return table.Merge(cached, limits).Encode(), nil, nil
	}
	table = table.Merge(cached, limits)
	return dedup.Table{Evicted: table.GetBounds()}.Encode(), table.Encode(), nil
}

// loadRootMarks is addRootMarks for a lookup. Only this owner replaces the root, and it adds the marks before it changes them.
func (s *Sequencer) loadRootMarks(ctx context.Context, owned *ownedRange) error {
	getRoot := func() []byte { return s.config.GetState().Ranges[owned.Range].Root }
	return s.addRootMarks(owned, func() ([]byte, error) {
		root := getRoot()
		encoded, err := s.config.ReadRootMarks(ctx, root)
		if s.config.GetState().Ranges[owned.Range].Epoch != owned.Epoch || (err != nil && !bytes.Equal(root, getRoot())) {
			return nil, &notOwnerError{ranges: []uint32{owned.Range}} // The marks may have been relocated.
		}
		return encoded, err
	})
}

// addRootMarks reads the marks of the inherited root, unless the table has them. Those that are absent or damaged count as evicted.
func (s *Sequencer) addRootMarks(owned *ownedRange, readRoot func() ([]byte, error)) error {
	var bounds dedup.Bounds
	if s.marks.accessRange(owned, func(m *rangeMarks) { bounds = m.unreadRoot }); bounds == (dedup.Bounds{}) {
		return nil
	}
	encoded, err := readRoot()
	if err != nil && !series.HasCode(err, series.CodeDataLoss) {
		return err
	}
	table, decodeError := dedup.Decode(encoded)
	if err = cmp.Or(err, decodeError); err != nil {
		slog.Error("the outcome of earlier mutations is unknown", "range", owned.Range, "error", err)
	}
	if table.IsEmpty() {
		table.Evicted = bounds
	}
	s.marks.addInherited(owned, evictRestoredRequests(table, owned.Epoch), s.getMemoryLimits())
	s.marks.accessRange(owned, func(m *rangeMarks) { m.unreadRoot = dedup.Bounds{} })
	return nil
}

// evictRestoredRequests prepares the marks that an owner of epoch inherits. A flush stores the marks
// of requests that follow its root too, and a restore can lose those, so they then prove nothing.
func evictRestoredRequests(table dedup.Table, epoch uint64) dedup.Table {
	limits := dedup.NoLimits
	if cluster.GetGeneration(table.GetBounds().Position.Epoch) != cluster.GetGeneration(epoch) {
		limits.RequestCount = 0
	}
	return table.Merge(dedup.Table{}, limits)
}

// AddReplayedMarks receives marks of the first pending slice of base, before a replay releases their records.
func (s *Sequencer) AddReplayedMarks(ctx context.Context, base *cluster.Range, replayed dedup.Table) error {
	s.WaitForRevision(ctx, base.Revision)
	owned := s.findOwnedRange(base)
	if owned == nil {
		return &notOwnerError{ranges: []uint32{base.Index}}
	}
	s.marks.addInherited(owned, replayed, s.getMemoryLimits())
	return nil
}

func (s *Sequencer) findOwnedRange(record *cluster.Range) *ownedRange {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.findRange(cluster.RangeEpoch{Range: record.Index, Epoch: record.Epoch})
}

// loadSliceMarks reads the marks of the pending slices from firstEpoch. The replay has added those of the released records.
func (s *Sequencer) loadSliceMarks(ctx context.Context, owned *ownedRange, firstEpoch uint64) error {
	if !owned.marks.loadMutex.LockUnlessDone(ctx) {
		return ctx.Err()
	}
	defer owned.marks.loadMutex.Unlock()
	for {
		err := s.readPendingMarks(ctx, owned, firstEpoch)
		awaitsState := errors.Is(err, group.ErrReleased) || errors.Is(err, errUnrecordedReplicas)
		if !awaitsState || !s.config.Scheduler.Sleep(ctx, stateUpdateDelay) {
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
		// A mark acknowledges its mutation, whose record may be only on disks that a restore would not find.
		if !state.HasRecordedMajority(base.Pending[0].Journal) {
			return errUnrecordedReplicas
		}
		inherited, err := s.config.Slices.ReadMarks(ctx, state, base)
		if err != nil {
			return err
		}
		s.marks.addInherited(owned, inherited, s.getMemoryLimits())
		owned.marks.isSliceLoaded[epoch] = true
	}
	if firstEpoch == 0 {
		s.marks.accessRange(owned, func(m *rangeMarks) { m.hasAllSlices = true })
	}
	return nil
}

// makeRangeMarks returns the marks of a range that the node has just acquired.
func (s *Sequencer) makeRangeMarks(record *cluster.Range) rangeMarks {
	acquired := rangeMarks{loadMutex: s.config.Scheduler.NewMutex(), isSliceLoaded: map[uint64]bool{}, hasAllSlices: len(record.Pending) == 0}
	table, err := dedup.Decode(record.Marks)
	if err != nil {
		slog.Error("the outcome of earlier mutations is unknown", "range", record.Index, "error", err)
		table.Evicted = dedup.Bounds{Position: record.Flushed, MinRequestNumber: s.marks.getPresentNumber() + uint64(maxNumberLead)}
	}
	if len(table.Marks) == 0 {
		acquired.unreadRoot = table.Evicted
	} else {
		acquired.table = evictRestoredRequests(table, record.Epoch)
	}
	return acquired
}
