package treeread

import (
	"context"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/series"
)

// Target is one stream of VisitStreams.
type Target struct {
	State    RangeState
	ID       series.StreamID
	Interval series.Interval
}

// AccessKind names a method of Reader.
type AccessKind int

// The kinds of access. The zero value reads only catalogs in advance.
const (
	AccessMetadata AccessKind = iota + 1
	AccessPoints
	AccessWindows
	AccessExcursions
	AccessCompleteness
	AccessNearest
	AccessConflicts
)

// Access predicts the query on each Target. A wrong prediction costs only time.
type Access struct {
	Kind AccessKind
	// MaxCount, unless 0, is the number of points or windows after which the query of a target stops.
	MaxCount int
	// These fields are the arguments of the method.
	Width     int64
	Threshold series.Threshold
	Rate      float64
	Time      int64
	Direction series.Direction
	// IgnoresValue selects FindNearestTime for AccessNearest.
	IgnoresValue bool
}

// StreamVisitor receives an empty reader for a stream that does not exist. See OpenStream for pending mutations.
type StreamVisitor func(ctx context.Context, index int, reader *Reader, exists bool) error

// VisitStreams calls visit once for each of targets, concurrently, in any order and as a task of package admission.
// It returns the first error.
func (s *StreamStore) VisitStreams(ctx context.Context, targets []Target, _ Access, visit StreamVisitor) error {
	return admission.Run(ctx, len(targets), func(ctx context.Context, index int) error {
		reader, err := s.OpenStream(ctx, targets[index].State, targets[index].ID)
		exists := err == nil
		if series.HasCode(err, series.CodeNotFound) {
			reader = s.OpenEmptyStream()
		} else if err != nil {
			return err
		}
		return visit(ctx, index, reader, exists)
	})
}
