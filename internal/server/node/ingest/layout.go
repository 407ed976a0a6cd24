package ingest

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/series"
)

const (
	maxLayoutColumns = 1 << 14
	maxLayoutBytes   = 8 << 20
	// A client can learn of an assignment before its new owner does.
	activationTimeout = 250 * time.Millisecond
)

// boundLayout is a layout of a connection, resolved to this node's ranges and
// buffers. The slices have one element for each column.
type boundLayout struct {
	journaled *record.Layout
	streams   []*pb.Stream
	ids       []series.StreamID
	ranges    []*ownedRange
	buffers   *writebuffer.Columns
	// memoryBytes is the result of measureLayout.
	memoryBytes int64

	// The Sequencer's mutex guards these fields.
	servedVersion    uint64
	describedVersion uint64
	frameCount       int // Not yet added to the load of the ranges.
	loadTick         int
}

// notOwnerError refuses a write, and names the ranges that the client must hold back.
type notOwnerError struct{ ranges []uint32 }

func (e *notOwnerError) Error() string { return e.Unwrap().Error() }

func (e *notOwnerError) Unwrap() error {
	return series.Errorf(series.CodeNotOwner, "the node does not serve range %d at the expected epoch", e.ranges[0])
}

// bindLayout validates a layout, and checks that the node serves its ranges.
func (s *Sequencer) bindLayout(ctx context.Context, message *pb.Layout) (*boundLayout, error) {
	layout, err := parseLayout(message, len(s.config.GetState().Ranges))
	if err != nil {
		return nil, err
	}
	layout.ranges, err = s.resolveRanges(ctx, message.Columns)
	if err != nil {
		return nil, err
	}
	buffers := make([]*writebuffer.Range, len(layout.ranges))
	for column, owned := range layout.ranges {
		buffers[column] = owned.buffer
	}
	layout.buffers = s.config.Buffers.Bind(buffers, layout.ids)
	layout.journaled = record.NewLayout(message.Columns)
	return layout, nil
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
		layout.streams = append(layout.streams, column.Stream)
		layout.ids = append(layout.ids, stream.ID)
	}
	return layout, nil
}

// resolveRanges returns the range of each column. It waits for assignments that the node has yet to apply.
func (s *Sequencer) resolveRanges(ctx context.Context, columns []*pb.Column) ([]*ownedRange, error) {
	ctx, cancel := s.config.Scheduler.WithTimeout(ctx, activationTimeout)
	defer cancel()
	var refused []uint32
	ranges := make([]*ownedRange, len(columns))
	s.waitForRanges(ctx, func() bool {
		state := s.config.GetState()
		isSettled := true
		refused = nil
		for position, column := range columns {
			owned := s.ranges[column.Range]
			ranges[position] = owned
			if owned != nil && owned.Epoch == column.Epoch {
				continue
			}
			refused = append(refused, column.Range)
			if latest := state.Ranges[column.Range]; latest.Epoch < column.Epoch || s.revision < latest.Revision {
				isSettled = false
			}
		}
		return isSettled
	})
	if refused != nil {
		return nil, &notOwnerError{refused}
	}
	return ranges, nil
}

// checkServed requires the Sequencer's mutex.
func (l *boundLayout) checkServed(version uint64) error {
	if l.servedVersion == version {
		return nil
	}
	var refused []uint32
	for _, owned := range l.ranges {
		if !owned.buffer.IsServed() {
			refused = append(refused, owned.Range)
		}
	}
	if refused != nil {
		return &notOwnerError{slices.Compact(refused)}
	}
	l.servedVersion = version
	return nil
}

// describe returns the mutation that journals the layout's metadata, or nil if
// this node has already done so for every stream. It requires the Sequencer's mutex.
func (l *boundLayout) describe(version uint64) *pb.Mutation {
	if l.describedVersion == version {
		return nil
	}
	l.describedVersion = version
	isNeeded := false
	for column, id := range l.ids {
		isNeeded = isNeeded || !l.ranges[column].isDescribed[id]
		l.ranges[column].isDescribed[id] = true
	}
	if !isNeeded {
		return nil
	}
	return l.makeDescription()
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
