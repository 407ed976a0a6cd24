// Package subscription sends the changes of a node's ranges to subscribers. A range is
// live while the Log has all that its subscriber lacks. Otherwise it first catches up from storage.
//
// Invariant: once a session has reported a stamp for a range, applying its mutations in order gives the
// state of that range at that stamp, apart from the effect of later mutations. No write waits for a session.
// A catch-up can repeat a deletion, so each later one from the same or an earlier stamp sends the points of that interval.
package subscription

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/series"
)

const (
	maxSessions = 512
	// Each wake-up costs a message. Beyond maxImmediateSessions, a Log causes one in each wakeUpInterval
	// on average, so that their cost does not grow with the product of the sessions and the commits.
	maxImmediateSessions = 8
	wakeUpInterval       = 4 * admission.MessageCost
	// A Log keeps recording for idleTimeout after its last session, so that a subscriber can return.
	idleTimeout = 2 * time.Minute
	// maxFlushStampLag limits how much earlier a range forgets the changes that a node with a slow clock has flushed.
	maxFlushStampLag = time.Hour
	// The memory that a Log keeps alive for a mutation apart from its encoding, and for each column of a layout.
	entryBytes  = 256
	columnBytes = 48
)

var errBehind = series.Errorf(series.CodeOverloaded, "the subscriber has fallen behind, and must catch up")

// Log is the clock of a journal's changes. While there are subscribers, it also holds
// the latest committed mutations, which all sessions share. It is safe for concurrent use.
type Log struct {
	scheduler   task.Scheduler
	journalID   cluster.JournalID
	limitBytes  int64
	isRecording atomic.Bool
	// scaledSessionCount counts the sessions whose pageScale exceeds 1.
	scaledSessionCount atomic.Int32
	// wakeUpDue makes Run wake the sessions, so that a commit takes the same time with any number of them.
	wakeUpDue task.Signal
	// The semaphores of readSnapshot: for senders, for ranges that join without a catch-up, and
	// for catch-ups. They are separate, because a catch-up can wait for the object store for a long time.
	senderSnapshots, joinSnapshots, catchUpSnapshots task.Semaphore

	mutex  sync.Mutex
	clock  stamp.Stamp
	ranges []rangeStatus // By index.
	// rangesVersion changes when a range may have stopped being live.
	rangesVersion uint64
	// entries holds every mutation after start, if isRecording is set.
	entries      []logEntry
	start        stamp.Stamp
	sizeBytes    int64
	layoutUses   map[*writebuffer.Columns]int
	tagUpdates   tagIndex
	history      writeHistory
	changed      task.Broadcast
	sessionCount int
	idleTimer    task.Timer
}

type logEntry struct {
	writebuffer.Mutation
	stamp stamp.Stamp
}

type rangeStatus struct {
	epoch   uint64
	isOwned bool
	// After start, the range has changed only by mutations of this journal, unless suspensionCount is positive.
	start           stamp.Stamp
	suspensionCount int
	// These describe the present epoch. tail is nil if wasSuspended is set.
	wasSuspended bool
	tail         *replayTail
}

// NewLog returns the log of a journal that owns no range yet.
func NewLog(scheduler task.Scheduler, journalID cluster.JournalID, rangeCount int, limitBytes int64) *Log {
	return &Log{
		scheduler: scheduler, journalID: journalID, limitBytes: limitBytes,
		senderSnapshots: scheduler.NewSemaphore(maxOpenSnapshots), joinSnapshots: scheduler.NewSemaphore(maxOpenSnapshots),
		catchUpSnapshots: scheduler.NewSemaphore(maxOpenSnapshots),
		wakeUpDue:        task.NewSignal(), ranges: make([]rangeStatus, rangeCount), rangesVersion: 1,
	}
}

// Run wakes the sessions after each change, until ctx ends.
func (l *Log) Run(ctx context.Context) {
	for l.scheduler.Wait(ctx, l.wakeUpDue) {
		l.mutex.Lock()
		waiting, sessionCount := l.changed, l.sessionCount
		l.changed = task.Broadcast{}
		l.mutex.Unlock()
		waiting.Notify()
		if sessionCount > maxImmediateSessions {
			l.scheduler.Sleep(ctx, time.Duration(sessionCount)*wakeUpInterval)
		}
	}
}

// TakeFlushStamp returns a stamp that follows every mutation so far of the ranges
// that the journal owns in state, which can be ahead of ApplyChanges. Its time is at most maxFlushStampLag before latestTime.
func (l *Log) TakeFlushStamp(state *cluster.State, latestTime int64) stamp.Stamp {
	var epochSum uint64
	for _, r := range state.Ranges {
		epochSum += r.Epoch
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.clock.Time = max(l.clock.Time, latestTime-int64(maxFlushStampLag))
	now := l.advanceClock()
	now.EpochSum = max(now.EpochSum, epochSum)
	return now
}

// takeStamp returns a stamp that follows those of all visible mutations, and precedes those of the later ones.
func (l *Log) takeStamp() stamp.Stamp {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.advanceClock()
}

// advanceClock requires the mutex.
func (l *Log) advanceClock() stamp.Stamp {
	l.clock.Time = max(l.clock.Time+1, l.scheduler.Now().UnixNano())
	return l.clock
}

// ApplyChanges takes the changed ranges of one state, before the node serves any of them.
func (l *Log) ApplyChanges(changed []*cluster.Range) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, r := range changed {
		l.clock.EpochSum += r.Epoch - l.ranges[r.Index].epoch
	}
	now := l.advanceClock()
	for _, r := range changed {
		status := &l.ranges[r.Index]
		if status.epoch == r.Epoch {
			continue
		}
		if status.isOwned {
			l.invalidateRanges()
		}
		status.epoch, status.isOwned, status.start = r.Epoch, r.Owner == l.journalID, now
		status.wasSuspended, status.tail = false, nil
	}
}

// invalidateRanges requires the mutex.
func (l *Log) invalidateRanges() {
	l.rangesVersion++
	l.wakeUpDue.Notify()
}

// Suspend precedes a flush that changes a range without a journaled mutation. The range's subscribers make no
// progress until resume is called, after the commit. They then catch up, which includes that change.
func (l *Log) Suspend(rangeIndex uint32) (resume func()) {
	if int(rangeIndex) >= len(l.ranges) {
		return func() {} // That flush fails.
	}
	addSuspensions := func(count int) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.ranges[rangeIndex].suspensionCount += count
		l.ranges[rangeIndex].start = l.advanceClock()
		l.ranges[rangeIndex].wasSuspended, l.ranges[rangeIndex].tail = true, nil
		l.invalidateRanges()
	}
	addSuspensions(1)
	return func() { addSuspensions(-1) }
}

// Append takes committed mutations in journal order, after they have become visible to queries. It does not block.
func (l *Log) Append(mutations []writebuffer.Mutation) {
	if !l.isRecording.Load() {
		return
	}
	defer l.wakeUpDue.Notify()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isRecording.Load() {
		return
	}
	l.advanceClock()
	for _, mutation := range mutations {
		l.clock.Time += partCount
		entry := logEntry{mutation, l.clock}
		l.entries = append(l.entries, entry)
		l.tagUpdates.addEntry(entry)
		l.history.addMutation(mutation, l.clock)
		l.countUses(mutation, 1)
	}
	for l.sizeBytes > l.limitBytes {
		l.countUses(l.entries[0].Mutation, -1)
		l.tagUpdates.removeOldestEntry(l.entries[0])
		l.start, l.entries[0] = l.entries[0].stamp, logEntry{}
		l.entries = l.entries[1:]
	}
}

// countUses adds a mutation to sizeBytes if count is 1, and removes it if count is -1. It requires the mutex.
func (l *Log) countUses(mutation writebuffer.Mutation, count int) {
	columnCount := len(mutation.Columns.ListIDs())
	sizeBytes := int64(entryBytes + len(mutation.Points))
	if len(mutation.Streams) > 0 {
		sizeBytes += record.MeasureMutation(mutation.Mutation, columnCount).MemoryBytes
	}
	previousUses := l.layoutUses[mutation.Columns]
	l.layoutUses[mutation.Columns] = previousUses + count
	if previousUses+count == 0 {
		delete(l.layoutUses, mutation.Columns)
	}
	if previousUses == 0 || previousUses+count == 0 {
		sizeBytes += int64(columnCount) * columnBytes
	}
	l.sizeBytes += int64(count) * sizeBytes
}

// GetUsage returns the number of sessions, and the memory of the recorded mutations.
func (l *Log) GetUsage() (sessionCount int, sizeBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.sessionCount, l.sizeBytes
}

func (l *Log) addSession() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sessionCount == maxSessions {
		return series.Errorf(series.CodeOverloaded, "the node has reached its limit of %d subscriptions", maxSessions)
	}
	l.sessionCount++
	if !l.isRecording.Swap(true) {
		l.start, l.layoutUses, l.tagUpdates = l.advanceClock(), map[*writebuffer.Columns]int{}, tagIndex{}
		l.history = writeHistory{start: l.start}
	}
	return nil
}

func (l *Log) removeSession() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sessionCount--
	if l.idleTimer != nil {
		l.idleTimer.Stop()
	}
	l.idleTimer = l.scheduler.AfterFunc(idleTimeout, l.stopIfIdle)
}

func (l *Log) stopIfIdle() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sessionCount == 0 {
		l.isRecording.Store(false)
		l.entries, l.layoutUses, l.tagUpdates, l.sizeBytes = nil, nil, nil, 0
		l.history = writeHistory{start: stamp.End}
	}
}

func (l *Log) getOwnedRange(index uint32) (cluster.RangeEpoch, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.ranges[index].isOwned {
		return cluster.RangeEpoch{}, writebuffer.NewNotServedError(index)
	}
	return cluster.RangeEpoch{Range: index, Epoch: l.ranges[index].epoch}, nil
}

// separateLiveRanges returns the ranges of which the log has all changes after their starts, and the others.
// An interrupted catch-up must finish, because the log would replace some of its points by older ones.
func (l *Log) separateLiveRanges(starts []rangeStart) (live, behind []rangeStart) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, start := range starts {
		if start.interrupted == nil && l.isLive(start.Range, start.after) {
			live = append(live, start)
		} else {
			behind = append(behind, start)
		}
	}
	return live, behind
}

// hasTagUpdate reports whether an entry after a stamp makes changes to the tags of a stream that isRelevant accepts.
func (l *Log) hasTagUpdate(id series.StreamID, after stamp.Stamp, isRelevant func(changes map[string]string) bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.tagUpdates[id], func(update tagUpdate) bool {
		return after.Before(update.stamp) && isRelevant(update.changes)
	})
}

// hasStreamDeletion reports whether an entry after a stamp deletes a stream.
func (l *Log) hasStreamDeletion(id series.StreamID, after stamp.Stamp) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.tagUpdates[id], func(update tagUpdate) bool { return after.Before(update.stamp) && update.deletesStream })
}

// isLive requires the mutex.
func (l *Log) isLive(index uint32, after stamp.Stamp) bool {
	status := &l.ranges[index]
	return status.suspensionCount == 0 && !after.Before(status.start) && !after.Before(l.start)
}

// takeStampWhenResumed is takeStamp at a moment when none of the ranges is suspended.
func (l *Log) takeStampWhenResumed(ctx context.Context, ranges []rangeStart) (stamp.Stamp, error) {
	isSuspended := func(start rangeStart) bool { return l.ranges[start.Range].suspensionCount > 0 }
	for ctx.Err() == nil {
		l.mutex.Lock()
		mustWait, now, changed := slices.ContainsFunc(ranges, isSuspended), l.advanceClock(), l.changed.Next()
		l.mutex.Unlock()
		if !mustWait {
			return now, nil
		}
		l.scheduler.Wait(ctx, changed)
	}
	return stamp.Stamp{}, ctx.Err()
}

// logPage is the result of Log.readPage.
type logPage struct {
	entries []logEntry
	// end is the stamp up to which entries is complete.
	end stamp.Stamp
	// changed is closed when there may be more to read. It is nil if there already is.
	changed <-chan struct{}
}

// readPage copies the entries after the position of group to buffer, up to its capacity.
func (l *Log) readPage(group *rangeGroup, buffer []logEntry) (logPage, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.checkGroup(group); err != nil {
		return logPage{}, err
	}
	first := sort.Search(len(l.entries), func(index int) bool { return group.position.Before(l.entries[index].stamp) })
	entries := buffer[:copy(buffer[:cap(buffer)], l.entries[first:])]
	if first+len(entries) < len(l.entries) {
		return logPage{entries: entries, end: entries[len(entries)-1].stamp}, nil
	}
	return logPage{entries: entries, end: l.advanceClock(), changed: l.changed.Next()}, nil
}

// confirmLive fails unless the ranges of group have changed only by entries since its position.
func (l *Log) confirmLive(group *rangeGroup) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.checkGroup(group)
}

// checkGroup requires the mutex.
func (l *Log) checkGroup(group *rangeGroup) error {
	if group.position.Before(l.start) {
		return errBehind
	}
	if group.checkedVersion == l.rangesVersion {
		return nil
	}
	for _, member := range group.ranges {
		if l.ranges[member.Range].epoch != member.Epoch {
			return writebuffer.NewNotServedError(member.Range)
		}
		if !l.isLive(member.Range, group.position) {
			return errBehind
		}
	}
	group.checkedVersion = l.rangesVersion
	return nil
}
