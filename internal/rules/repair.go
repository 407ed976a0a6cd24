package rules

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

const maxConcurrentTagUpdates = 16

// NewDerivedStreamFilter returns the filter that selects all derived streams.
func NewDerivedStreamFilter() series.StreamFilter {
	return series.StreamFilter{Comparisons: []series.TagComparison{{Key: inputsTag, Operator: series.NotEqual}}}
}

// ProtectDerivedPoints raises keptBeforeTag of each of outputs whose input or its status stream has one of damages, all of which give up points.
// It must precede their repair, which the rules cannot distinguish from a deletion whose undo record has ended.
func ProtectDerivedPoints(ctx context.Context, connection *client.Client, outputs []series.Stream, damages []client.Damage, logger *slog.Logger) error {
	lost := listLostEnds(damages, time.Now())
	statusIDs, statusError := findStatusIDs(ctx, connection, outputs)
	engine := &Engine{connection: connection, logger: logger}
	group, ctx := errgroup.WithContext(ctx) // With a full journal, each update would wait for its own timeout.
	group.SetLimit(maxConcurrentTagUpdates)
	for _, output := range outputs {
		if end := lost.findEnd(&output, statusIDs, connection.RangeCount()); end > series.MinTime {
			group.Go(func() error {
				if _, err := engine.raiseKeptBefore(ctx, &output, end); err != nil && !series.HasCode(err, series.CodeNotFound) {
					return series.AsError(err).WithPrefix("set the tag %s of stream %q", keptBeforeTag, output.Name)
				}
				return nil
			})
		}
	}
	return cmp.Or(group.Wait(), statusError)
}

// findStatusIDs returns the status stream of each input of outputs that has one. It omits an input whose lookup needs damaged metadata, or has no valid result.
func findStatusIDs(ctx context.Context, connection *client.Client, outputs []series.Stream) (map[series.StreamID]series.StreamID, error) {
	var inputIDs []series.StreamID
	for _, output := range outputs {
		ids, _ := findFormerInputs(&output, derivedRecord{})
		inputIDs = append(inputIDs, ids...)
	}
	statusIDs, streams := map[series.StreamID]series.StreamID{}, newCatalog(connection)
	var addInputs func(ids []series.StreamID) error
	addInputs = func(ids []series.StreamID) error {
		inputs, err := streams.Describe(ctx, ids)
		var quantities []*quantity.Quantity
		for _, input := range inputs {
			if input != nil {
				quantities = append(quantities, quantity.FromStream(*input))
			}
		}
		if err == nil {
			err = quantity.FindStatusStreams(ctx, streams, quantities, false)
		}
		switch half := len(ids) / 2; {
		case err == nil:
			for _, stored := range quantities {
				stored.AddStatusIDs(statusIDs)
			}
		case series.AsError(err).Retryable() || ctx.Err() != nil:
			return err
		case half > 0:
			if err := addInputs(ids[:half]); err != nil {
				return err
			}
			return addInputs(ids[half:])
		}
		return nil
	}
	return statusIDs, addInputs(inputIDs)
}

// lostEnds has the end of the derived points that can lose an input, for single inputs and for all inputs of a range.
type lostEnds struct {
	byStream map[series.StreamID]int64
	byRange  map[uint32]int64
}

func listLostEnds(damages []client.Damage, now time.Time) lostEnds {
	lost := lostEnds{map[series.StreamID]int64{}, map[uint32]int64{}}
	for _, damage := range damages {
		end := min(widenInterval(damage.Interval, maxTolerance).End, now.UnixNano()) // A later end would also keep the filler of live samples.
		if id := damage.Stream.ID; id == (series.StreamID{}) {
			lost.byRange[damage.Range] = end
		} else if previous, exists := lost.byStream[id]; !exists || end > previous {
			lost.byStream[id] = end
		}
	}
	return lost
}

// findEnd returns series.MinTime if output loses no input and no status word. If its inputsTag is a hash, any stream can be an input.
func (l lostEnds) findEnd(output *series.Stream, statusIDs map[series.StreamID]series.StreamID, rangeCount int) int64 {
	inputIDs, isKnown := findFormerInputs(output, derivedRecord{})
	for _, id := range inputIDs {
		if statusID, exists := statusIDs[id]; exists {
			inputIDs = append(inputIDs, statusID)
		}
	}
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
