package simulation

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/batch"
	"github.com/phasordb/phasordb/internal/node/writebuffer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// Timestamps are in [0, timeCount), so that writes often overwrite each other.
const timeCount = 48

// content is the value of a stream at each timestamp, or zero for no point.
type content [timeCount]uint16

// operation is a write or a delete of one stream.
type operation struct {
	kind     pb.Mutation_Kind
	times    []int64
	value    uint16 // Unique within the stream.
	interval series.Interval
}

func (s *simulation) drawOperation(value uint16) *operation {
	switch start := s.random.Int64N(timeCount - 8); s.random.IntN(40) {
	case 0:
		return &operation{kind: pb.Mutation_KIND_DELETE_STREAM, interval: series.Interval{End: timeCount}}
	case 1, 2, 3, 4:
		return &operation{kind: pb.Mutation_KIND_DELETE_INTERVAL, interval: series.Interval{Start: start, End: start + s.random.Int64N(8)}}
	}
	op := &operation{value: value}
	for range 1 + s.random.IntN(5) {
		op.times = append(op.times, s.random.Int64N(timeCount))
	}
	return op
}

// apply is the specification of an operation.
func (op *operation) apply(c content) content {
	clear(c[op.interval.Start:op.interval.End])
	for _, time := range op.times {
		c[time] = op.value
	}
	return c
}

func (op *operation) makeMutation() *pb.Mutation {
	if op.kind != pb.Mutation_KIND_POINTS {
		return &pb.Mutation{Kind: op.kind, Interval: pb.NewInterval(op.interval)}
	}
	values := slices.Repeat([]float64{float64(op.value)}, len(op.times))
	return &pb.Mutation{Points: batch.Encode(batch.Frames{Times: op.times, Values: values, ColumnCount: 1}, []int32{0})}
}

// getEmptyTrees returns a store that merges deltas over empty roots, which takes
// no I/O and no goroutine.
var getEmptyTrees = sync.OnceValue(func() *tree.Store { return tree.NewStore(memory.New(), 1) })

// applyDeltas returns what the production query code reads from deltas over base.
func (s *simulation) applyDeltas(base content, target *stream, deltas []memtable.Delta) (result content) {
	if len(deltas) == 0 {
		return base
	}
	var buffer memtable.Buffer
	for time, value := range base {
		if value != 0 {
			buffer.AppendPoint(int64(time), float64(value))
		}
	}
	state := tree.RangeState{Deltas: writebuffer.Deltas{target.ID: append([]memtable.Delta{buffer.Take()}, deltas...)}}
	reader, err := getEmptyTrees().OpenStream(context.Background(), state, target.ID)
	if series.HasCode(err, series.CodeNotFound) || !s.requireNoError(err) {
		return result
	}
	s.requireNoError(reader.Raw(context.Background(), series.AllTime, func(points series.Points) error {
		for index, time := range points.Times {
			if result[time] != 0 {
				s.fail(checkUniquePoints, "stream %d has time=%d twice", target.index, time)
			}
			result[time] = uint16(points.Values[index])
		}
		return nil
	}))
	return result
}

// getRoot returns the content of each stream in a root, which is an index into s.roots.
func (s *simulation) getRoot(root []byte) []content {
	index, _ := binary.Uvarint(root) // The empty root has the index 0.
	return s.roots[index]
}

func (s *simulation) storeRoot(update writebuffer.Update) []byte {
	contents := slices.Clone(s.getRoot(update.Base.Root))
	for index, target := range s.streams {
		contents[index] = s.applyDeltas(contents[index], target, update.Deltas[target.ID])
	}
	s.roots = append(s.roots, contents)
	return binary.AppendUvarint(nil, uint64(len(s.roots)-1))
}
