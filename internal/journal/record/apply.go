package record

import (
	"slices"

	"github.com/phasordb/phasordb/internal/batch"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// From this many frames on, a column is gathered and appended as one run.
const minRunFrames = 4

// Applier applies mutations to buffers. The zero value is ready, and reuses
// its memory. It is not safe for concurrent use.
type Applier struct {
	block  batch.Block
	values []float64
}

// Validate returns the number of points that mutation writes to a layout of
// columnCount columns. Apply accepts every mutation that Validate accepts.
func (a *Applier) Validate(mutation *pb.Mutation, columnCount int) (pointCount int, err error) {
	if columnCount == 0 {
		return 0, series.Errorf(series.CodeInvalid, "mutation uses layout %d, which is undefined or empty", mutation.Layout)
	}
	switch mutation.Kind {
	case pb.Mutation_KIND_POINTS:
		err := a.block.Parse(mutation.Points, columnCount)
		return a.block.PointCount(), err
	case pb.Mutation_KIND_DELETE_INTERVAL:
		return 0, mutation.Interval.ToSeries().Validate()
	case pb.Mutation_KIND_DELETE_STREAM:
		return 0, nil
	case pb.Mutation_KIND_DESCRIBE:
		if len(mutation.Streams) != columnCount {
			return 0, series.Errorf(series.CodeInvalid, "mutation describes %d streams, expected %d", len(mutation.Streams), columnCount)
		}
		return 0, nil
	default:
		return 0, series.Errorf(series.CodeInvalid, "mutation has the unknown kind %d", mutation.Kind)
	}
}

// Apply applies mutation to the buffers of its layout's columns.
func (a *Applier) Apply(mutation *pb.Mutation, buffers []*memtable.Buffer) error {
	if _, err := a.Validate(mutation, len(buffers)); err != nil {
		return err
	}
	if mutation.Kind == pb.Mutation_KIND_POINTS {
		a.appendPoints(buffers)
		return nil
	}
	for column, buffer := range buffers {
		switch mutation.Kind {
		case pb.Mutation_KIND_DELETE_INTERVAL:
			buffer.DeleteInterval(mutation.Interval.ToSeries())
		case pb.Mutation_KIND_DELETE_STREAM:
			buffer.DeleteStream()
		default:
			// A copy, so that the buffer does not retain the frame that the message aliases.
			buffer.Describe(mutation.Streams[column].Copy().ToSeries())
		}
	}
	return nil
}

func (a *Applier) appendPoints(buffers []*memtable.Buffer) {
	times := a.block.Times
	if len(times) < minRunFrames {
		a.values = slices.Grow(a.values[:0], len(buffers))[:len(buffers)]
		for frame, time := range times {
			a.block.Gather(a.values, frame*len(buffers), 1)
			memtable.AppendFrame(buffers, time, a.values)
		}
		return
	}
	a.values = slices.Grow(a.values[:0], len(times))[:len(times)]
	for column, buffer := range buffers {
		a.block.Gather(a.values, column, len(buffers))
		buffer.Append(times, a.values)
	}
}
