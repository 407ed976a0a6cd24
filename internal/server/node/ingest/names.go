package ingest

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/series"
)

// errPortionOutdated never reaches a producer. Its code makes it no shortage.
var errPortionOutdated = series.Errorf(series.CodeNotOwner, "the check of names has divided a portion, or refused its first mutation")

// nameKind says how the name of a column relates to its ID.
type nameKind byte

const (
	derivedName nameKind = iota
	ownIDName
	// noName selects a stream by its ID, whatever that is called.
	noName
)

func classifyName(stream series.Stream) nameKind {
	switch {
	case ownids.IsDerived(stream):
		return derivedName
	case ownids.IsUnnamed(stream):
		return noName
	default:
		return ownIDName
	}
}

// nameTable has the names of streams at the end of the journal. The Sequencer's mutex guards it.
//
// Invariant: each mutation of a stream with an entry is compared with that entry, and updates it.
// A stream without an entry is changed only if no other name can have its ID, or if the mutation states no name.
type nameTable struct {
	entries   map[series.StreamID]nameEntry
	sizeBytes int
	clearedAt time.Time
	// restored has the base names that a running undo may give back to their streams.
	restored map[series.StreamID]string
	// version changes whenever a layout that has passed the check could fail it.
	version uint64
	// removalCount changes whenever a stream without an entry may lose its name.
	removalCount uint64
	// ownIDs is the set of the last check, and savedOwnIDs one that a checkpoint has.
	ownIDs, savedOwnIDs ownids.Set
	recording           *nameTask // It is nil unless IDs are being added to savedOwnIDs.
	nextWarningTime     time.Time
	// damage is the last error with series.CodeDataLoss that no session has reported. It needs no mutex.
	damage atomic.Pointer[error]
}

// nameEntry is valid for one epoch of the range of its stream.
type nameEntry struct {
	epoch uint64
	// baseName is empty if the stream does not exist. It is unknown while lookup is set.
	baseName string
	lookup   *nameTask
}

func (t *nameTable) findEntry(owned *ownedRange, id series.StreamID) (nameEntry, bool) {
	entry, exists := t.entries[id]
	return entry, exists && entry.epoch == owned.Epoch
}

func (t *nameTable) setEntry(id series.StreamID, entry nameEntry) {
	const entryBytes = 96
	previous, exists := t.entries[id]
	if !exists {
		t.sizeBytes += entryBytes
	}
	t.sizeBytes += len(entry.baseName) - len(previous.baseName)
	t.entries[id] = entry
}

// forgetEntry keeps the memory of the entry, because no range has the epoch 0.
func (t *nameTable) forgetEntry(id series.StreamID) {
	if _, exists := t.entries[id]; exists {
		t.setEntry(id, nameEntry{})
	}
}

// nameCheck is the effect of one portion on a nameTable.
type nameCheck struct {
	table       *nameTable
	changes     map[series.StreamID]nameEntry
	hasDeletion bool
	// recordsOwnIDs is set from format version 6.
	recordsOwnIDs bool
	// The portion must wait unless these three are empty.
	unknown, unrecorded []ownedStream
	awaited             []awaitedRange
}

type ownedStream struct {
	owned *ownedRange
	id    series.StreamID
}

func (c *nameCheck) mustWait() bool {
	return len(c.unknown)+len(c.unrecorded)+len(c.awaited) > 0
}

func createsStreams(kind pb.Mutation_Kind) bool {
	return kind.HasPoints() || kind == pb.Mutation_KIND_DESCRIBE
}

// checkNames compares the names of mutations with those that their streams have at the end of the journal. It requires the mutex.
// With errPortionOutdated, it has set refusal or startsPortion of one of them.
func (s *Sequencer) checkNames(mutations []pendingMutation) (nameCheck, error) {
	table, state := &s.names, s.config.GetState()
	if table.ownIDs != state.Settings.OwnIDs {
		table.ownIDs = state.Settings.OwnIDs
		table.version++
	}
	check := nameCheck{table: table, recordsOwnIDs: state.Permits(cluster.FormatVersion6)}
	for index := range mutations {
		pending := &mutations[index]
		check.hasDeletion = check.hasDeletion || pending.mutation.Kind == pb.Mutation_KIND_DELETE_STREAM
		if pending.layout.namedVersion == table.version && !check.hasDeletion {
			continue
		}
		for column := range pending.layout.ids {
			err := check.addColumn(pending.mutation.Kind, pending.layout, column)
			switch {
			case err == nil:
			case index == 0:
				pending.refusal = err
				return check, errPortionOutdated
			default:
				pending.startsPortion = true
				return check, errPortionOutdated
			}
		}
	}
	if check.mustWait() {
		return check, &pendingNamesError{slices.Concat(check.awaited, s.startLookups(check.unknown), s.startRecording(check.unrecorded))}
	}
	return check, nil
}

// addColumn returns an error if the stream of a column has another name.
func (c *nameCheck) addColumn(kind pb.Mutation_Kind, layout *boundLayout, column int) error {
	owned, id, nameKind := layout.ranges[column], layout.ids[column], layout.nameKinds[column]
	stream := series.Stream{ID: id, Name: layout.streams[column].Name}
	if restored, isRestored := c.table.restored[id]; isRestored && restored != stream.BaseName() && (nameKind != noName || createsStreams(kind)) {
		c.awaited = append(c.awaited, awaitedRange{owned: owned})
		return nil
	}
	entry, isKnown := c.changes[id]
	if !isKnown {
		entry, isKnown = c.table.findEntry(owned, id)
	}
	switch {
	case !isKnown:
		if c.needsLookup(kind, nameKind, id) {
			c.unknown = append(c.unknown, ownedStream{owned, id})
		}
	case entry.lookup != nil:
		c.awaited = append(c.awaited, awaitedRange{owned, entry.lookup})
	case entry.baseName == "" && createsStreams(kind):
		if nameKind == ownIDName && c.recordsOwnIDs && ownids.IsDerivable(id) && !c.table.savedOwnIDs.MayContain(id) {
			c.unrecorded = append(c.unrecorded, ownedStream{owned, id})
		}
		c.setName(owned, id, stream.BaseName())
	default:
		if err := ownids.CheckName(stream, entry.baseName); err != nil {
			return err
		}
		if kind == pb.Mutation_KIND_DELETE_STREAM {
			c.setName(owned, id, "")
		}
	}
	return nil
}

// needsLookup is false for a derived name unless a user has chosen its ID, so that most writes never depend on the object store.
func (c *nameCheck) needsLookup(kind pb.Mutation_Kind, nameKind nameKind, id series.StreamID) bool {
	switch nameKind {
	case derivedName:
		return c.table.ownIDs.MayContain(id)
	case noName: // The start of a lookup of any other ID makes all layouts repeat their checks.
		return createsStreams(kind) && !ownids.IsDerivable(id)
	default:
		return true
	}
}

func (c *nameCheck) setName(owned *ownedRange, id series.StreamID, baseName string) {
	if c.changes == nil {
		c.changes = map[series.StreamID]nameEntry{}
	}
	c.changes[id] = nameEntry{epoch: owned.Epoch, baseName: baseName}
}

// applyChanges follows the append of the checked mutations.
func (c *nameCheck) applyChanges(mutations []pendingMutation) {
	for id, entry := range c.changes {
		c.table.setEntry(id, entry)
	}
	for _, pending := range mutations {
		if kind := pending.mutation.Kind; kind == pb.Mutation_KIND_DELETE_STREAM {
			c.table.version++
			c.table.removalCount++
		} else if createsStreams(kind) {
			pending.layout.namedVersion = c.table.version
		}
	}
}

// HoldRestoredNames precedes an undo that gives streams their names back, and fails if another stream has the ID of one. Until release is called,
// the mutations under other names wait. Call release also after an error. At most one undo may run at a time.
func (s *Sequencer) HoldRestoredNames(ctx context.Context, streams []series.Stream) (release func(), _ error) {
	if len(streams) == 0 {
		return func() {}, nil
	}
	restored := map[series.StreamID]string{}
	for _, stream := range streams {
		restored[stream.ID] = stream.BaseName()
	}
	portionCount := s.setRestoredNames(restored)
	release = func() { s.setRestoredNames(nil) }
	present := make([]string, len(streams))
	err := s.readNames(ctx, portionCount, series.ListIDs(streams), func(index int, baseName string) { present[index] = baseName })
	if err != nil {
		return release, err
	}
	var unrecorded []series.StreamID
	for index, stream := range streams {
		if present[index] != "" && present[index] != stream.BaseName() {
			return release, ownids.NewReusedIDError(stream, present[index])
		}
		if ownids.NeedsRecord(stream) {
			unrecorded = append(unrecorded, stream.ID)
		}
	}
	if len(unrecorded) > 0 {
		_, err = s.config.RecordOwnIDs(ctx, unrecorded)
	}
	return release, err
}

// setRestoredNames returns the number of the portions that precede the change.
func (s *Sequencer) setRestoredNames(restored map[series.StreamID]string) (portionCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := range s.names.restored {
		s.names.forgetEntry(id)
	}
	s.names.restored = restored
	s.names.version++
	return s.portionCount
}

// ForgetNames follows a repair, which can remove the names of streams.
func (s *Sequencer) ForgetNames() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.names.clearEntries()
	s.names.version++
	s.names.removalCount++
}

func (t *nameTable) clearEntries() { t.entries, t.sizeBytes = map[series.StreamID]nameEntry{}, 0 }
