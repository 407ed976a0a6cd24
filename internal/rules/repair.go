package rules

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

const maxConcurrentTagUpdates = 16

// NewDerivedStreamFilter returns the filter that selects all derived streams.
func NewDerivedStreamFilter() series.StreamFilter {
	return series.StreamFilter{Comparisons: []series.TagComparison{{Key: inputsTag, Operator: series.NotEqual}}}
}

// ProtectDerivedPoints raises keptBeforeTag of each of outputs whose input has one of damages, all of which give up points.
// It must precede their repair, which the rules cannot distinguish from a deletion whose undo record has ended.
func ProtectDerivedPoints(ctx context.Context, connection *client.Client, outputs []series.Stream, damages []client.Damage, logger *slog.Logger) error {
	lost := listLostEnds(damages, time.Now())
	engine := &Engine{connection: connection, logger: logger}
	group, ctx := errgroup.WithContext(ctx) // With a full journal, each update would wait for its own timeout.
	group.SetLimit(maxConcurrentTagUpdates)
	for _, output := range outputs {
		if end := lost.findEnd(&output, connection.RangeCount()); end > series.MinTime {
			group.Go(func() error {
				if _, err := engine.raiseKeptBefore(ctx, &output, end); err != nil && !series.HasCode(err, series.CodeNotFound) {
					return series.AsError(err).WithPrefix("set the tag %s of stream %q", keptBeforeTag, output.Name)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// lostEnds has the end of the derived points that can lose an input, for single inputs and for all inputs of a range.
type lostEnds struct {
	byStream map[series.StreamID]int64
	byRange  map[uint32]int64
}

func listLostEnds(damages []client.Damage, now time.Time) lostEnds {
	lost := lostEnds{map[series.StreamID]int64{}, map[uint32]int64{}}
	for _, damage := range damages {
		end := widenInterval(damage.Interval, maxTolerance).End
		if end == series.EndOfTime {
			end = now.UnixNano()
		}
		if id := damage.Stream.ID; id == (series.StreamID{}) {
			lost.byRange[damage.Range] = end
		} else if previous, exists := lost.byStream[id]; !exists || end > previous {
			lost.byStream[id] = end
		}
	}
	return lost
}

// findEnd returns series.MinTime if output loses no input. If its inputsTag is a hash, any stream can be an input.
func (l lostEnds) findEnd(output *series.Stream, rangeCount int) int64 {
	inputIDs, isKnown := findFormerInputs(output, derivedRecord{})
	result := series.MinTime
	for id, end := range l.byStream {
		if !isKnown || slices.Contains(inputIDs, id) {
			result = max(result, end)
		}
	}
	for index, end := range l.byRange {
		if !isKnown || slices.ContainsFunc(inputIDs, func(id series.StreamID) bool { return series.RangeOf(id, rangeCount) == index }) {
			result = max(result, end)
		}
	}
	return result
}
