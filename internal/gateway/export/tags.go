package export

import (
	"context"
	"errors"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/platform/fencing"
	"github.com/phasordb/phasordb/series"
)

const (
	maxTagUpdateBytes = 128 << 20
	// The client encodes the changes for each stream of a call before it sends any, which takes tagUpdateCopyCount times their size.
	tagUpdateCallBytes = 64 << 20
	tagUpdateCopyCount = 2
)

// UpdateTags applies changes to the streams that the parameters select as in a query, and returns their number.
func (r *Request) UpdateTags(ctx context.Context, changes map[string]string) (streamCount int, _ error) {
	if err := CheckParameters(r.Parameters, []string{"stream", "id", "prefix", "contains", "tag"}); err != nil {
		return 0, err
	}
	streams, err := r.selectStreams(ctx, true)
	if err != nil {
		return 0, err
	}
	if err := r.checkTagUpdate(streams, changes); err != nil {
		return 0, err
	}
	streamBytes := int(record.MeasureMetadata("", changes)) + series.MaxNameBytes
	callStreamCount := max(min(tagUpdateCallBytes/streamBytes, len(streams)), 1)
	if err := r.reserveMemory(ctx, callStreamCount*streamBytes*tagUpdateCopyCount); err != nil {
		return 0, err
	}
	var refusal error // The next attempt repeats only the refused ranges, so the other calls must still be made.
	for start := 0; start < len(streams); start += callStreamCount {
		err := r.Client.UpdateTags(ctx, series.ListIDs(streams[start:min(start+callStreamCount, len(streams))]), changes)
		if errors.Is(err, fencing.ErrAttemptRefused) {
			refusal = err
		} else if err != nil {
			failure := *series.AsError(err)
			failure.MayBeStored = failure.MayBeStored || start > 0
			return 0, &failure
		}
	}
	return len(streams), refusal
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
