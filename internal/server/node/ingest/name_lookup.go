package ingest

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	nameTaskTimeout = 10 * time.Second
	// A range whose nameTask has run for nameWaitTimeout is refused, so that the producer's other ranges continue.
	nameWaitTimeout = 250 * time.Millisecond
	// A larger nameTable is cleared, but at most once in nameTaskTimeout, so that each lookup has an effect.
	maxNameTableBytes = 64 << 20
)

// ReadNamesFunc passes report the committed base name of each of ids, or "" for a stream that has none. It can do so concurrently, and for some before it fails.
type ReadNamesFunc func(ctx context.Context, ids []series.StreamID, report func(index int, baseName string)) error

// ListNamesFunc passes report the committed base names of some streams of a range, in up to two calls. Those can
// include any of ids. Only one of those can have the empty name, which means that it has none.
type ListNamesFunc func(ctx context.Context, rangeIndex uint32, ids []series.StreamID, report func(baseNames map[series.StreamID]string)) error

// nameTask reads or stores what a check of names needs. It outlives the sessions that wait for it.
type nameTask struct {
	startTime time.Time
	done      chan struct{}
	err       error // It is valid once done is closed.
}

// awaitedRange has no task if the range must wait for an undo.
type awaitedRange struct {
	owned *ownedRange
	task  *nameTask
}

// pendingNamesError delays a portion. It never reaches a producer.
type pendingNamesError struct{ ranges []awaitedRange }

func (e *pendingNamesError) Error() string { return e.Unwrap().Error() }

func (e *pendingNamesError) Unwrap() error {
	return series.Errorf(series.CodeNotOwner, "the names of the streams in range %d are not known yet", e.ranges[0].owned.Range)
}

// waitForNames refuses those of ranges whose tasks fail or are slow.
func (s *session) waitForNames(ctx context.Context, ranges []awaitedRange) error {
	var refused []cluster.RangeEpoch
	for _, awaited := range ranges {
		if awaited.task == nil || !s.waitForNameTask(ctx, awaited.task) || awaited.task.err != nil {
			refused = append(refused, awaited.owned.RangeEpoch)
		}
	}
	if refused != nil {
		if damage := s.sequencer.names.damage.Swap(nil); damage != nil {
			s.onRefused(*damage)
		}
		return describeMissingRanges(refused)
	}
	s.receivedAt = s.scheduler.Now() // The wait says nothing about the load of this node.
	return nil
}

func (s *session) waitForNameTask(ctx context.Context, awaited *nameTask) (isDone bool) {
	remaining := nameWaitTimeout - s.scheduler.Since(awaited.startTime)
	if isDone = task.TryReceive(awaited.done); isDone || remaining <= 0 {
		return isDone
	}
	ctx, cancel := s.scheduler.WithTimeout(ctx, remaining)
	defer cancel()
	return s.scheduler.Wait(ctx, awaited.done)
}

// startNameTask calls run without the mutex, and then finish with it. It requires the mutex.
func (s *Sequencer) startNameTask(started *nameTask, run func(context.Context) error, finish func()) {
	started.startTime, started.done = s.config.Scheduler.Now(), make(chan struct{})
	s.config.Scheduler.Go(func() {
		defer close(started.done)
		ctx, cancel := s.config.Scheduler.WithTimeout(s.config.JournalContext, nameTaskTimeout)
		defer cancel()
		started.err = run(ctx)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		finish()
		if series.HasCode(started.err, series.CodeDataLoss) {
			s.names.damage.Store(&started.err)
		}
		isExpected := started.err == nil || series.HasCode(started.err, series.CodeNotOwner) || s.config.JournalContext.Err() != nil
		if now := s.config.Scheduler.Now(); !isExpected && now.After(s.names.nextWarningTime) {
			s.names.nextWarningTime = now.Add(time.Minute)
			slog.Warn("cannot check the names of streams with IDs of their own, so their writes wait", "error", started.err)
		}
	})
}

// prefetchNames starts the lookups that mutations will need, so that their portions do not wait for one lookup after another.
func (s *Sequencer) prefetchNames(mutations []pendingMutation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	check, isListed := nameCheck{table: &s.names}, map[series.StreamID]bool{}
	for _, pending := range mutations {
		layout := pending.layout
		if layout.namedVersion == s.names.version || pending.isOmitted() {
			continue
		}
		for column, id := range layout.ids {
			_, isKnown := s.names.findEntry(layout.ranges[column], id)
			if !isKnown && !isListed[id] && check.needsLookup(pending.mutation.Kind, layout.nameKinds[column], id) {
				check.unknown, isListed[id] = append(check.unknown, ownedStream{layout.ranges[column], id}), true
			}
		}
	}
	s.startLookups(check.unknown)
}

// startLookups starts one task for each range of streams. It requires the mutex.
func (s *Sequencer) startLookups(streams []ownedStream) (awaited []awaitedRange) {
	table := &s.names
	if now := s.config.Scheduler.Now(); len(streams) > 0 && table.sizeBytes > maxNameTableBytes && now.Sub(table.clearedAt) > nameTaskTimeout {
		table.clearEntries()
		table.clearedAt = now
	}
	idsByRange := map[*ownedRange][]series.StreamID{}
	for _, stream := range streams {
		if idsByRange[stream.owned] == nil {
			awaited = append(awaited, awaitedRange{stream.owned, new(nameTask)})
		}
		idsByRange[stream.owned] = append(idsByRange[stream.owned], stream.id)
		if ownids.IsDerivable(stream.id) { // A layout may have passed without an entry.
			table.version++
		}
	}
	for _, next := range awaited {
		s.startLookup(next.task, next.owned, idsByRange[next.owned])
	}
	return awaited
}

// startLookup gives ids entries that delay their mutations until lookup has read their names. It requires the mutex.
func (s *Sequencer) startLookup(lookup *nameTask, owned *ownedRange, ids []series.StreamID) {
	epoch := owned.Epoch
	for _, id := range ids {
		s.names.setEntry(id, nameEntry{epoch: epoch, lookup: lookup})
	}
	portionCount, removalCount, isFirstLookup := s.portionCount, s.names.removalCount, !owned.hasListedNames
	owned.hasListedNames = true
	s.startNameTask(lookup, func(ctx context.Context) error {
		unknown := ids
		if isFirstLookup && s.waitForPortions(ctx, portionCount) == nil {
			_ = s.config.ListInheritedNames(ctx, owned.Range, ids, func(listed map[series.StreamID]string) { // After an error, readNames reports the cause.
				unknown = s.addListedNames(lookup, owned, removalCount, ids, listed)
			})
			if len(unknown) == 0 {
				return nil
			}
		}
		return s.readNames(ctx, portionCount, unknown, func(index int, baseName string) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if s.names.entries[unknown[index]].lookup == lookup {
				s.names.setEntry(unknown[index], nameEntry{epoch: epoch, baseName: baseName})
			}
		})
	}, func() {
		for _, id := range ids {
			if s.names.entries[id].lookup == lookup {
				s.names.forgetEntry(id)
			}
		}
	})
}

// addListedNames gives the streams of listed their entries, and returns those of ids that still wait for lookup. A stream without an
// entry has kept its name since the start of lookup, unless nameTable.removalCount has changed: every other change needs an entry.
func (s *Sequencer) addListedNames(lookup *nameTask, owned *ownedRange, removalCount uint64, ids []series.StreamID, listed map[series.StreamID]string,
) (unknown []series.StreamID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isCurrent := s.names.removalCount == removalCount && s.ranges[owned.Range] == owned
	for id, baseName := range listed {
		if entry, exists := s.names.findEntry(owned, id); entry.lookup == lookup || !exists && isCurrent && baseName != "" {
			s.names.setEntry(id, nameEntry{epoch: owned.Epoch, baseName: baseName})
		}
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id series.StreamID) bool { return s.names.entries[id].lookup != lookup })
}

// readNames is a ReadNamesFunc that follows the commit of portionCount portions.
func (s *Sequencer) readNames(ctx context.Context, portionCount uint64, ids []series.StreamID, report func(index int, baseName string)) error {
	if err := s.waitForPortions(ctx, portionCount); err != nil {
		return err
	}
	return s.config.ReadNames(ctx, ids, report)
}

// startRecording adds streams to savedOwnIDs, unless another call is doing that for its own. It requires the mutex.
func (s *Sequencer) startRecording(streams []ownedStream) (awaited []awaitedRange) {
	if len(streams) > 0 && s.names.recording == nil {
		recording, ids := new(nameTask), make([]series.StreamID, len(streams))
		for index, stream := range streams {
			ids[index] = stream.id
		}
		var saved ownids.Set
		s.names.recording = recording
		s.startNameTask(recording, func(ctx context.Context) (err error) {
			saved, err = s.config.RecordOwnIDs(ctx, ids)
			return err
		}, func() {
			if s.names.recording = nil; recording.err == nil {
				s.names.savedOwnIDs = saved
			}
		})
	}
	for _, stream := range streams {
		awaited = append(awaited, awaitedRange{stream.owned, s.names.recording})
	}
	return awaited
}
