package simulation

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/model"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

// maxSectionBytes holds a few mutations, so that a query of pending slices needs several sections.
const maxSectionBytes = 1000

// firstTime is the timestamp with the index 0 in a model.Content.
var firstTime = virtual.StartTime.UnixNano()

// bulkStream only causes load. It has more points than a model.Content, so the checker ignores it.
var bulkStream = series.Named("bulk")

// stream is a stream, with what its clients and its journals have seen.
type stream struct {
	series.Stream
	index      int
	rangeIndex uint32
	history    *model.Stream

	// writes holds each attempt that a node has journaled, in the order of the positions.
	writes []*journaledWrite
	// visiblePosition is the highest that was acknowledged, or that an answer has included.
	visiblePosition cluster.Position

	acknowledgedAt time.Duration
	// answeredAt is the start of the last query that got an answer.
	answeredAt time.Duration
}

func drawStreams(random *rand.Rand, settings Settings) (streams []*stream) {
	for index := range settings.StreamCount {
		named := series.Named(fmt.Sprint(random.Uint64()))
		rangeIndex := series.RangeOf(named.ID, settings.RangeCount)
		streams = append(streams, &stream{Stream: named, index: index, rangeIndex: rangeIndex, history: model.NewStream()})
	}
	return streams
}

// readContent returns what the production code reads from state. A repeated timestamp is data loss.
func readContent(ctx context.Context, trees *tree.Store, state tree.RangeState, id series.StreamID) (model.Content, error) {
	var content model.Content
	reader, err := trees.OpenStream(ctx, state, id)
	if series.HasCode(err, series.CodeNotFound) {
		return content, nil
	}
	if err != nil {
		return content, err
	}
	previousTime := firstTime - 1
	err = reader.WithMaxSectionBytes(maxSectionBytes).Raw(ctx, series.AllTime, func(points series.Points) error {
		for index, time := range points.Times {
			if time <= previousTime {
				return series.Errorf(series.CodeDataLoss, "time=%d is repeated or out of order", time-firstTime)
			}
			content[time-firstTime], previousTime = uint32(points.Values[index]), time
		}
		return nil
	})
	return content, err
}

// streamMutation is the part of a pb.Mutation that concerns one stream.
type streamMutation struct {
	stream   *stream
	epoch    uint64
	mutation model.Mutation
	// deletionID distinguishes equal deletions. Writes of points have distinct values.
	deletionID uint64
}

// mutationDecoder decodes the mutations of one write session, or of one journal.
type mutationDecoder struct {
	streams []*stream
	layouts map[uint64]*pb.Layout
}

func newMutationDecoder(streams []*stream) mutationDecoder {
	return mutationDecoder{streams, map[uint64]*pb.Layout{}}
}

func (d mutationDecoder) defineLayouts(layouts []*pb.Layout) {
	for _, layout := range layouts {
		d.layouts[layout.Id] = layout
	}
}

func (d mutationDecoder) decodeMutation(encoded *pb.Mutation) (decoded []streamMutation, _ error) {
	columns := d.layouts[encoded.Layout].GetColumns()
	if len(columns) > 0 && d.findStream(columns[0]) == nil { // bulkStream, sensors, or that of an undoClient.
		return nil, nil
	}
	var block batch.Block
	var mutation model.Mutation
	switch encoded.Kind {
	case pb.Mutation_KIND_POINTS:
		if err := block.Parse(encoded.Points, len(columns)); err != nil {
			return nil, err
		}
	case pb.Mutation_KIND_DELETE_INTERVAL:
		mutation.Times = makeIntervalSet(encoded.Interval)
	case pb.Mutation_KIND_DELETE_STREAM:
		mutation.Times = model.AllTimes
	default:
		return nil, nil
	}
	for index, column := range columns {
		mutations := []model.Mutation{mutation}
		if encoded.Kind == pb.Mutation_KIND_POINTS {
			mutations = separateWrites(block.AppendColumn(nil, nil, index))
		}
		for _, mutation := range mutations {
			decoded = append(decoded, streamMutation{d.findStream(column), column.Epoch, mutation, encoded.DeletionId})
		}
	}
	return decoded, nil
}

func (d mutationDecoder) findStream(column *pb.Column) *stream {
	for _, candidate := range d.streams {
		if bytes.Equal(candidate.ID[:], column.Stream.Id) {
			return candidate
		}
	}
	return nil
}

// separateWrites returns the writes that a producer has joined into one column. Each has its own value.
func separateWrites(times []int64, values []float64) (writes []model.Mutation) {
	for index, value := range values {
		if index == 0 || value != values[index-1] {
			writes = append(writes, model.Mutation{Value: uint32(value)})
		}
		writes[len(writes)-1].Times |= makeTimeSet(times[index : index+1])
	}
	return writes
}

func makeTimeSet(times []int64) (set uint64) {
	for _, time := range times {
		set |= 1 << (time - firstTime)
	}
	return set
}

func makeIntervalSet(interval *pb.Interval) uint64 {
	return 1<<(interval.End-firstTime) - 1<<(interval.Start-firstTime)
}
