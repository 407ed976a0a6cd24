package quantity

import (
	"context"
	"fmt"

	"github.com/phasordb/phasordb/series"
)

// ListStatusIDs returns the streams whose status words decide the result of an analysis of streams. It can repeat an ID.
func ListStatusIDs(ctx context.Context, source Source, streams []series.Stream) (ids []series.StreamID, _ error) {
	inputs := make([]*input, len(streams))
	for index, stream := range streams {
		inputs[index] = &input{stream: stream}
	}
	err := assignStatusStreams(ctx, source, inputs, func(first, second series.Stream) error {
		ids = append(ids, first.ID, second.ID)
		return nil
	})
	for _, input := range inputs {
		for _, status := range []series.Stream{input.status, input.parentStatus} {
			if status.Name != "" {
				ids = append(ids, status.ID)
			}
		}
	}
	return ids, err
}

// ListMissingStatusWarnings takes quantities of a partial snapshot after FindStatusStreams.
// It returns a warning for each status stream of their inputs that only live has.
func ListMissingStatusWarnings(ctx context.Context, live Source, quantities []*Quantity) (warnings []series.Warning, _ error) {
	var inputs []*input
	for _, q := range quantities {
		for _, stored := range q.inputs {
			if !stored.hasStatus() {
				inputs = append(inputs, &input{stream: stored.stream})
			}
		}
	}
	err := assignStatusStreams(ctx, live, inputs, func(_, _ series.Stream) error { return nil })
	for _, status := range listStatusStreams(&Quantity{inputs: inputs}) {
		message := fmt.Sprintf("the partial snapshot lacks the status stream %s, so the result includes any samples that it flags", status.Name)
		warnings = append(warnings, series.Warning{Code: series.WarningPartialSnapshot, Name: status.Name, Message: message})
	}
	return warnings, err
}
