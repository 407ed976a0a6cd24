package client

import (
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// Limits that keep the definition of a shard well below the frame size limit.
const (
	maxShardColumns = 1 << 14
	maxShardBytes   = 4 << 20
)

// layout is an ordered list of streams, and its cached split by destination.
type layout struct {
	columns []*pb.Column
	shards  []*shard
	version uint64 // The Writer's version at which shards was computed.
}

// shard is the part of a layout that goes to one node at fixed epochs. It is a
// layout itself, because its writes are split again if its ranges move.
type shard struct {
	layout
	address string  // Empty if the ranges are parked.
	indexes []int32 // The positions of the columns in the parent layout.
	size    int     // The encoded size of the columns.
	// The shard has the layout ID id in the dictionary with the number dictionary.
	dictionary uint64
	id         uint64
	halves     []*shard
}

// getHalves returns two shards of the same parent layout that have the columns of s.
func (s *shard) getHalves() []*shard {
	if s.halves == nil {
		middle := len(s.columns) / 2
		s.halves = []*shard{s.sliceColumns(0, middle), s.sliceColumns(middle, len(s.columns))}
	}
	return s.halves
}

func (s *shard) sliceColumns(start, end int) *shard {
	sliced := &shard{layout: layout{columns: s.columns[start:end]}, address: s.address, indexes: s.indexes[start:end]}
	for _, column := range sliced.columns {
		sliced.size += column.SizeVT()
	}
	return sliced
}

func newLayout(streams []series.Stream, rangeCount int) *layout {
	columns := make([]*pb.Column, len(streams))
	for index, stream := range streams {
		stream.Tags = maps.Clone(stream.Tags)
		columns[index] = &pb.Column{Stream: pb.NewStream(stream), Range: series.RangeOf(stream.ID, rangeCount)}
	}
	return &layout{columns: columns}
}

// resolve returns the destination of a range. The address is empty if its
// writes must wait.
func (w *Writer) resolve(rangeIndex uint32) (address string, epoch uint64) {
	if _, isParked := w.parkedUntil[rangeIndex]; isParked {
		return "", 0
	}
	return w.table.addressOf(rangeIndex), w.table.routes[rangeIndex].epoch
}

// split returns the shards of parent. A shard that a route change leaves
// intact keeps its identity, so that it is not defined to its node again.
func (w *Writer) split(parent *layout) []*shard {
	if parent.version == w.version {
		return parent.shards
	}
	groups := map[string][]int32{}
	for index, column := range parent.columns {
		address, _ := w.resolve(column.Range)
		groups[address] = append(groups[address], int32(index))
	}
	var shards []*shard
	for _, previous := range parent.shards {
		if slices.Equal(previous.indexes, groups[previous.address]) && w.isCurrent(previous) {
			shards = append(shards, previous)
			delete(groups, previous.address)
		}
	}
	for address, indexes := range groups {
		var current *shard
		for _, index := range indexes {
			if current == nil || len(current.indexes) >= maxShardColumns || current.size >= maxShardBytes {
				current = &shard{address: address}
				shards = append(shards, current)
			}
			column := &pb.Column{Stream: parent.columns[index].Stream, Range: parent.columns[index].Range}
			_, column.Epoch = w.resolve(column.Range)
			current.columns = append(current.columns, column)
			current.indexes = append(current.indexes, index)
			current.size += column.SizeVT()
		}
	}
	parent.shards, parent.version = shards, w.version
	return shards
}

// isCurrent reports whether every column of s still has the same destination.
func (w *Writer) isCurrent(s *shard) bool {
	return !slices.ContainsFunc(s.columns, func(column *pb.Column) bool {
		address, epoch := w.resolve(column.Range)
		return address != s.address || epoch != column.Epoch
	})
}
