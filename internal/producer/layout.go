package producer

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// columnOverheadBytes bounds the encoded size of a column besides its stream.
const columnOverheadBytes = 32

// Layout is an ordered list of distinct streams. It is safe for concurrent use,
// but only with the writes of one Queue.
type Layout struct {
	columns     []column
	cachedSplit atomic.Pointer[split]
}

type column struct {
	stream    *pb.Stream
	rangeID   uint32
	sizeBytes int32
}

// split is the division of a Layout by the destinations of one Routing.
type split struct {
	routingVersion uint64
	shards         []*shard
}

// NewLayout copies streams, which must be valid.
func NewLayout(streams []series.Stream, rangeCount int) *Layout {
	columns := make([]column, len(streams))
	for index, stream := range streams {
		stream.Tags = maps.Clone(stream.Tags)
		message := pb.NewStream(stream)
		columns[index] = column{
			stream:    message,
			rangeID:   series.RangeOf(stream.ID, rangeCount),
			sizeBytes: int32(message.SizeVT() + columnOverheadBytes),
		}
	}
	return &Layout{columns: columns}
}

// GetColumnCount returns the number of streams.
func (l *Layout) GetColumnCount() int { return len(l.columns) }

// GetStreamID returns the ID of the stream of a column.
func (l *Layout) GetStreamID(column int) series.StreamID {
	return series.StreamID(l.columns[column].stream.Id)
}

// HasMetadata reports whether a column has the name and the tags of stream.
func (l *Layout) HasMetadata(column int, stream series.Stream) bool {
	known := l.columns[column].stream
	return known.Name == stream.Name && maps.Equal(known.Tags, stream.Tags)
}

// getShards returns one shard for each destination. A shard that a route change
// leaves intact keeps its identity, so that it is not defined to its node again.
func (l *Layout) getShards(routing *Routing) []*shard {
	previous := l.cachedSplit.Load()
	if previous != nil && previous.routingVersion == routing.version {
		return previous.shards
	}
	var shards []*shard
	if previous == nil {
		shards = routing.groupColumns(l, listIndexes(len(l.columns)))
	} else {
		shards = l.updateShards(routing, previous.shards)
	}
	l.cachedSplit.Store(&split{routing.version, shards})
	return shards
}

// updateShards groups only the columns of the shards that lose or gain some.
func (l *Layout) updateShards(routing *Routing, previous []*shard) (updated []*shard) {
	isAffected := map[string]bool{}
	for _, s := range previous {
		for index := range s.columns {
			if !routing.isColumnCurrent(s, index) {
				destination, _ := routing.resolveRange(s.getColumn(index).rangeID)
				isAffected[s.address], isAffected[destination] = true, true
			}
		}
	}
	var affectedColumns []int32
	for _, s := range previous {
		if isAffected[s.address] {
			affectedColumns = append(affectedColumns, s.columns...)
		} else {
			updated = append(updated, s)
		}
	}
	slices.Sort(affectedColumns)
	return append(updated, routing.groupColumns(l, affectedColumns)...)
}

// listIndexes returns 0 to count-1.
func listIndexes(count int) []int32 {
	indexes := make([]int32, count)
	for index := range indexes {
		indexes[index] = int32(index)
	}
	return indexes
}

// shard is a subset of the columns of a Layout that goes to one address, at fixed epochs.
type shard struct {
	layout    *Layout
	address   string
	columns   []int32  // Increasing indexes in layout.
	epochs    []uint64 // One for each of columns.
	sizeBytes int64    // An upper bound on the size of its definition.
	halves    atomic.Pointer[[2]shard]

	// The shard has layoutID in the dictionary with dictionaryID. Only the Queue accesses these fields.
	dictionaryID  uint64
	layoutID      uint64
	mutationIndex int // In the joiner, if that has a mutation of the shard.
}

func (s *shard) getColumn(index int) *column { return &s.layout.columns[s.columns[index]] }

func (s *shard) addColumn(column int32, epoch uint64) {
	s.columns = append(s.columns, column)
	s.epochs = append(s.epochs, epoch)
	s.sizeBytes += int64(s.layout.columns[column].sizeBytes)
}

// getHalves divides the columns of s, which has at least two.
func (s *shard) getHalves() *[2]shard {
	if halves := s.halves.Load(); halves != nil {
		return halves
	}
	halves := &[2]shard{{layout: s.layout, address: s.address}, {layout: s.layout, address: s.address}}
	for index, column := range s.columns {
		halves[2*index/len(s.columns)].addColumn(column, s.epochs[index])
	}
	s.halves.Store(halves)
	return halves
}

// buildDefinition returns the message that defines s as layoutID.
func (s *shard) buildDefinition(layoutID uint64) *pb.Layout {
	columns := make([]*pb.Column, len(s.columns))
	for index := range columns {
		column := s.getColumn(index)
		columns[index] = &pb.Column{Stream: column.stream, Range: column.rangeID, Epoch: s.epochs[index]}
	}
	return &pb.Layout{Id: layoutID, Columns: columns}
}
