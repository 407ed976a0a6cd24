package ingest

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/series"
)

const (
	maxLayoutColumns = 1 << 14
	maxLayoutBytes   = 8 << 20
	// A client can learn of an assignment before its new owner does. The node waits for it, because a refusal
	// discards the layouts of the connection, and a series of handoffs would then prevent any progress.
	activationTimeout = 250 * time.Millisecond
)

// boundLayout is a layout of a connection, resolved to this node's ranges and
// buffers. The slices have one element for each column.
type boundLayout struct {
	journaled *record.Layout
	streams   []*pb.Stream
	ids       []series.StreamID
	nameKinds []nameKind
	ranges    []*ownedRange
	buffers   *writebuffer.Columns
	// memoryBytes is the result of measureLayout.
	memoryBytes int64
	// formerStreams has the columns for which formernames.IsFormer is true.
	formerStreams []series.Stream
	// ownStatusStreams has those for which formernames.IsOwnStatusStream is true.
	ownStatusStreams []series.Stream
	// getState is that of Sequencer.getVersionedState, or nil unless a column has ownIDName.
	getState func() (_ *cluster.State, version int64)
	// permittedKinds has a bit for each kind of mutation that the session's Authorizer has permitted.
	permittedKinds uint32

	// The Sequencer's mutex guards these fields.
	servedVersion        uint64
	describedVersion     uint64
	checkedStateVersion  int64 // Of the state at the last call of takeFlush.
	flushedSum           uint64
	namedVersion         uint64 // That of the nameTable when the layout last wrote to its streams.
	frameCount           int    // Not yet added to the load of the ranges.
	loadTick             int
	checkedFormerNames   formernames.Record
	checkedReservedNames formernames.Record
}

// notOwnerError refuses a write, and names the ranges that the client must hold back.
type notOwnerError struct {
	ranges []uint32
}

func (e *notOwnerError) Error() string { return e.Unwrap().Error() }

func (e *notOwnerError) Unwrap() error {
	return series.Errorf(series.CodeNotOwner, "the node does not serve range %d at the expected epoch", e.ranges[0])
}

// bindLayout completes a result of parseLayout, or else returns the ranges of columns that the node does not own.
func (s *Sequencer) bindLayout(layout *boundLayout, columns []*pb.Column) (missing []cluster.RangeEpoch) {
	layout.ranges, missing = s.resolveRanges(columns)
	if missing != nil {
		return missing
	}
	buffers := make([]*writebuffer.Range, len(layout.ranges))
	for column, owned := range layout.ranges {
		buffers[column] = owned.buffer
	}
	layout.buffers = s.config.Buffers.Bind(buffers, layout.ids)
	layout.journaled = record.NewLayout(columns)
	if slices.Contains(layout.nameKinds, ownIDName) {
		layout.getState = s.getVersionedState
	}
	return nil
}

// getVersionedState returns the latest state, and a number that changes with it. The journal's own flushes do not advance its revision.
func (s *Sequencer) getVersionedState() (_ *cluster.State, version int64) {
	state := s.config.GetState()
	if journal := state.Journals[s.config.JournalID]; journal != nil {
		return state, state.Revision + journal.FlushRevision
	}
	return state, state.Revision
}

// parseLayout returns a layout that has only its streams and their IDs.
func parseLayout(message *pb.Layout, rangeCount int) (*boundLayout, error) {
	columnCount, sizeBytes := len(message.Columns), message.SizeVT()
	if columnCount > maxLayoutColumns || sizeBytes > maxLayoutBytes {
		return nil, series.Errorf(series.CodeTooLarge, "layout %d has %d columns and %d bytes, limits are %d and %d",
			message.Id, columnCount, sizeBytes, maxLayoutColumns, maxLayoutBytes)
	}
	layout := new(boundLayout)
	for _, column := range message.Columns {
		stream := column.Stream.ToSeries()
		if err := stream.Validate(); err != nil {
			return nil, err
		}
		if expected := series.RangeOf(stream.ID, rangeCount); column.Range != expected {
			return nil, series.Errorf(series.CodeInvalid, "stream %s is in range %d, not in range %d", stream.ID, expected, column.Range)
		}
		column.Stream = column.Stream.Copy()
		if formernames.IsFormer(stream) {
			layout.formerStreams = append(layout.formerStreams, column.Stream.ToSeries())
		}
		if formernames.IsOwnStatusStream(stream) {
			layout.ownStatusStreams = append(layout.ownStatusStreams, column.Stream.ToSeries())
		}
		layout.streams = append(layout.streams, column.Stream)
		layout.ids, layout.nameKinds = append(layout.ids, stream.ID), append(layout.nameKinds, classifyName(stream))
	}
	return layout, nil
}

// resolveRanges returns the range of each column, and those that the node does not own.
func (s *Sequencer) resolveRanges(columns []*pb.Column) (ranges []*ownedRange, missing []cluster.RangeEpoch) {
	ranges = make([]*ownedRange, len(columns))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for position, column := range columns {
		key := cluster.RangeEpoch{Range: column.Range, Epoch: column.Epoch}
		ranges[position] = s.findRange(key)
		if ranges[position] == nil {
			missing = append(missing, key)
		}
	}
	return ranges, missing
}

// findRange returns nil unless the node owns the epoch of key. It requires the mutex.
func (s *Sequencer) findRange(key cluster.RangeEpoch) *ownedRange {
	if owned := s.ranges[key.Range]; owned != nil && owned.Epoch == key.Epoch {
		return owned
	}
	return nil
}

// mayReceiveRange reports whether the node does not yet know the owner of the epoch of key. It requires the mutex.
func (s *Sequencer) mayReceiveRange(key cluster.RangeEpoch) bool {
	latest := s.config.GetState().Ranges[key.Range]
	return s.findRange(key) == nil && (latest.Epoch < key.Epoch || s.revision < latest.Revision)
}

// describeMissingRanges returns the refusal for results of bindLayout.
func describeMissingRanges(missing []cluster.RangeEpoch) *notOwnerError {
	var ranges []uint32
	for _, key := range missing {
		ranges = append(ranges, key.Range)
	}
	slices.Sort(ranges)
	return &notOwnerError{ranges: slices.Compact(ranges)}
}

// waitForAssignments returns when the node knows the owners of keys, or after activationTimeout.
func (s *Sequencer) waitForAssignments(ctx context.Context, keys []cluster.RangeEpoch) {
	ctx, cancel := s.config.Scheduler.WithTimeout(ctx, activationTimeout)
	defer cancel()
	s.waitForRanges(ctx, func() bool { return !slices.ContainsFunc(keys, s.mayReceiveRange) })
}

// checkServed also names the node's other stopped ranges, which later mutations may have. It requires the mutex.
func (s *Sequencer) checkServed(layout *boundLayout) error {
	if err := s.checkFormerNames(layout); err != nil {
		return err
	}
	if layout.servedVersion == s.version {
		return nil
	}
	isStopped := func(owned *ownedRange) bool { return !owned.buffer.IsServed() }
	if !slices.ContainsFunc(layout.ranges, isStopped) {
		layout.servedVersion = s.version
		return nil
	}
	var refused []uint32
	for _, owned := range slices.AppendSeq(slices.Clone(layout.ranges), maps.Values(s.ranges)) {
		if isStopped(owned) {
			refused = append(refused, owned.Range)
		}
	}
	slices.Sort(refused)
	return &notOwnerError{ranges: slices.Compact(refused)}
}

// describe returns the mutation that journals the layout's metadata, or nil if
// this node has already done so for every stream. Names with IDs of their own are journaled again after each flush, so that the
// next owner finds them in the pending slices, and needs no object store to accept their writes. It requires the Sequencer's mutex.
func (l *boundLayout) describe(version uint64) *pb.Mutation {
	isNeeded := l.takeFlush()
	if l.describedVersion == version && !isNeeded {
		return nil
	}
	l.describedVersion = version
	for column, id := range l.ids {
		isNeeded = isNeeded || !l.ranges[column].isDescribed[id]
		l.ranges[column].isDescribed[id] = true
	}
	if !isNeeded {
		return nil
	}
	return l.makeDescription()
}

// takeFlush reports whether a range of a layout with own IDs has flushed mutations of its epoch since the last call. It requires the Sequencer's mutex.
func (l *boundLayout) takeFlush() bool {
	if l.getState == nil {
		return false
	}
	state, version := l.getState()
	if version == l.checkedStateVersion {
		return false
	}
	previousSum := l.flushedSum
	l.checkedStateVersion, l.flushedSum = version, 0
	for _, owned := range l.ranges {
		if flushed := state.Ranges[owned.Range].Flushed; flushed.Epoch == owned.Epoch {
			l.flushedSum += flushed.Sequence
		}
	}
	return l.flushedSum != previousSum
}

func (l *boundLayout) makeDescription() *pb.Mutation {
	return &pb.Mutation{Kind: pb.Mutation_KIND_DESCRIBE, Streams: l.streams}
}

// forgetDescriptions follows a deletion of the layout's streams. It requires the Sequencer's mutex.
func (l *boundLayout) forgetDescriptions() {
	for column, id := range l.ids {
		delete(l.ranges[column].isDescribed, id)
	}
}
