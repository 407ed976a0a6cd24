package node

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/node/writebuffer"
	"github.com/phasordb/phasordb/internal/pb"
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

	// The incarnation's mutex guards these fields.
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
func (inc *incarnation) bindLayout(ctx context.Context, message *pb.Layout) (*boundLayout, error) {
	if count, size := len(message.Columns), message.SizeVT(); count > maxLayoutColumns || size > maxLayoutBytes {
		return nil, series.Errorf(series.CodeTooLarge, "layout %d has %d columns and %d bytes, limits are %d and %d", message.Id, count, size, maxLayoutColumns, maxLayoutBytes)
	}
	layout, rangeCount := &boundLayout{}, len(inc.Config.Snapshot().Ranges)
	for _, column := range message.Columns {
		stream := column.Stream.ToSeries()
		if err := stream.Validate(); err != nil {
			return nil, err
		}
		if expected := series.RangeOf(stream.ID, rangeCount); column.Range != expected {
			return nil, series.Errorf(series.CodeInvalid, "stream %s is in range %d, not in range %d", stream.ID, expected, column.Range)
		}
		column.Stream = column.Stream.Copy()
		layout.streams, layout.ids = append(layout.streams, column.Stream), append(layout.ids, stream.ID)
	}
	if err := inc.resolveRanges(ctx, layout, message.Columns); err != nil {
		return nil, err
	}
	ranges := make([]*writebuffer.Range, len(layout.ranges))
	for column, owned := range layout.ranges {
		ranges[column] = owned.buffer
	}
	layout.journaled, layout.buffers = record.NewLayout(message.Columns), inc.buffers.Bind(ranges, layout.ids)
	return layout, nil
}

func (inc *incarnation) resolveRanges(ctx context.Context, layout *boundLayout, columns []*pb.Column) error {
	ctx, cancel := context.WithTimeout(ctx, activationTimeout)
	defer cancel()
	var refused []uint32
	layout.ranges = make([]*ownedRange, len(columns))
	inc.waitForRanges(ctx, func() bool {
		state, isSettled := inc.Config.Snapshot(), true
		refused = nil
		for position, column := range columns {
			owned := inc.ranges[column.Range]
			if layout.ranges[position] = owned; owned == nil || owned.Epoch != column.Epoch {
				refused = append(refused, column.Range)
				isSettled = isSettled && state.Ranges[column.Range].Epoch >= column.Epoch && inc.revision >= state.Ranges[column.Range].Revision
			}
		}
		return isSettled
	})
	if refused != nil {
		return &notOwnerError{refused}
	}
	return nil
}

// checkServed requires the incarnation's mutex.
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
// this node has already done so for every stream. It requires the incarnation's mutex.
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

// forgetDescriptions follows a deletion of the layout's streams. It requires the incarnation's mutex.
func (l *boundLayout) forgetDescriptions() {
	for column, id := range l.ids {
		delete(l.ranges[column].isDescribed, id)
	}
}

// forgetEvicted bounds isDescribed by the streams that have a buffer. Describing
// a stream again is harmless.
func (inc *incarnation) forgetEvicted(evicted map[uint32][]series.StreamID) {
	for index, ids := range evicted {
		inc.mutex.Lock()
		if owned := inc.ranges[index]; owned != nil {
			for _, id := range ids {
				delete(owned.isDescribed, id)
			}
		}
		inc.mutex.Unlock()
	}
}
