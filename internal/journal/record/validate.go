package record

import (
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

// Validator checks mutations. The zero value is ready, and reuses its memory.
// It is not safe for concurrent use.
type Validator struct{ block batch.Block }

// Validate returns the number of points that mutation writes to a layout of
// columnCount columns. A Transposer accepts every mutation that Validate accepts.
func (v *Validator) Validate(mutation *pb.Mutation, columnCount int) (pointCount int, err error) {
	if columnCount == 0 {
		return 0, series.Errorf(series.CodeInvalid, "mutation uses layout %d, which is undefined or empty", mutation.Layout)
	}
	if needsRun := mutation.Kind == pb.Mutation_KIND_RUN_POINTS; needsRun && mutation.GetRunID().IsZero() || !needsRun && len(mutation.Run) > 0 {
		return 0, series.Errorf(series.CodeInvalid,
			"mutation of kind %v has run=%.32x, expected a nonzero run ID exactly with KIND_RUN_POINTS", mutation.Kind, mutation.Run)
	}
	switch mutation.Kind {
	case pb.Mutation_KIND_POINTS, pb.Mutation_KIND_RUN_POINTS:
		err := v.block.Parse(mutation.Points, columnCount)
		return v.block.PointCount(), err
	case pb.Mutation_KIND_DELETE_INTERVAL:
		return 0, mutation.Interval.ToSeries().Validate()
	case pb.Mutation_KIND_DELETE_STREAM:
		return 0, nil
	case pb.Mutation_KIND_DESCRIBE, pb.Mutation_KIND_UPDATE_TAGS:
		if len(mutation.Streams) != columnCount {
			return 0, series.Errorf(series.CodeInvalid, "mutation describes %d streams, expected %d", len(mutation.Streams), columnCount)
		}
		return 0, nil
	default:
		return 0, newUnknownKindError(mutation.Kind)
	}
}

// GetFirstTime returns the first timestamp of the mutation for which Validate has just returned a positive count.
func (v *Validator) GetFirstTime() int64 { return v.block.Times[0] }

// GetLastTime returns the last timestamp of the mutation for which Validate has just returned a positive count.
func (v *Validator) GetLastTime() int64 { return v.block.Times[len(v.block.Times)-1] }
