package export

import (
	"context"
	"errors"
	"slices"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/internal/platform/requestid"
	"github.com/phasordb/phasordb/series"
)

const (
	maxTagUpdateBytes = 128 << 20
	// The client encodes the changes for each stream of a call before it sends any, which takes tagUpdateCopyCount times their size.
	tagUpdateCallBytes = 64 << 20
	tagUpdateCopyCount = 2
)

// UpdateTags applies changes to the streams that the parameters select as in a query. With an error, none has changed,
// unless it is a requestid.AttemptRefusedError or has MayBeStored. Otherwise each has its own outcome.
func (r *Request) UpdateTags(ctx context.Context, changes map[string]string) (outcomes []series.TagOutcome, _ error) {
	if err := CheckParameters(r.Parameters, []string{"stream", "id", "prefix", "contains", "tag"}); err != nil {
		return nil, err
	}
	streams, _, err := r.selectExistingStreams(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.checkListedNames(ctx, streams); err != nil {
		return nil, err
	}
	if err := r.checkTagUpdate(streams, changes); err != nil {
		return nil, err
	}
	streamBytes := int(record.MeasureMetadata("", changes)) + series.MaxNameBytes
	callStreamCount := max(min(tagUpdateCallBytes/streamBytes, len(streams)), 1)
	if err := r.getExecutor().ReserveMemory(ctx, callStreamCount*streamBytes*tagUpdateCopyCount); err != nil {
		return nil, err
	}
	updates := make([]series.Stream, len(streams))
	for index, stream := range streams {
		updates[index] = series.Stream{ID: stream.ID, Name: stream.Name, Tags: changes}
	}
	for batch := range slices.Chunk(updates[min(callStreamCount, len(updates)):], callStreamCount) {
		if err := r.Client.CheckTagPermissions(ctx, batch); err != nil {
			return nil, err
		}
	}
	for batch := range slices.Chunk(updates, callStreamCount) {
		batchOutcomes, err := r.Client.ApplyTagUpdates(ctx, batch)
		if err != nil && len(outcomes) == 0 {
			return nil, err
		}
		for _, stream := range batch[len(batchOutcomes):] {
			batchOutcomes = append(batchOutcomes, series.TagOutcome{Stream: stream, Failure: series.AsError(err)})
		}
		outcomes = append(outcomes, batchOutcomes...)
	}
	for _, outcome := range outcomes {
		if outcome.Failure != nil && errors.As(outcome.Failure, new(*requestid.AttemptRefusedError)) {
			return nil, outcome.Failure
		}
	}
	if r.hasAnyParameter("prefix", "contains", "tag") && series.SummarizeTagOutcomes(outcomes) == nil {
		if err := r.Client.CloseTagRequest(ctx); err != nil {
			failure := *series.AsError(err)
			failure.MayBeStored = true
			return nil, &failure
		}
	}
	return outcomes, nil
}

// checkListedNames refuses a parameter stream that has selected one of stored only by its ID.
func (r *Request) checkListedNames(ctx context.Context, stored []series.Stream) error {
	listed, err := r.Client.ResolveNames(ctx, r.Parameters["stream"])
	baseNames := make(map[series.StreamID]string, len(listed))
	for index := 0; index < len(stored) && len(listed) > 0; index++ {
		baseNames[stored[index].ID] = stored[index].BaseName()
	}
	for index := 0; index < len(listed) && err == nil; index++ {
		err = ownids.CheckName(listed[index], baseNames[listed[index].ID])
	}
	return err
}

// checkTagUpdate fails before any of streams has changed.
func (r *Request) checkTagUpdate(streams []series.Stream, changes map[string]string) error {
	var changeBytes, sizeBytes int64
	for key, value := range changes {
		changeBytes += int64(len(key) + len(value))
	}
	for _, stream := range streams {
		sizeBytes += int64(len(stream.Name)) + changeBytes
	}
	if r.Memory != nil && sizeBytes > maxTagUpdateBytes {
		return series.Errorf(series.CodeTooLarge,
			"the changes of %d streams have %d bytes, limit is %d; select fewer streams", len(streams), sizeBytes, maxTagUpdateBytes)
	}
	for _, stream := range streams {
		if _, err := stream.UpdateTags(changes); err != nil {
			return err
		}
	}
	return nil
}
