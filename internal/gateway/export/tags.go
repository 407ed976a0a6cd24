package export

import (
	"context"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/series"
)

// The client encodes the changes for each stream before it sends any, which takes tagUpdateCopyCount times their size.
const (
	maxTagUpdateBytes  = 128 << 20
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
	sizeBytes := int64(len(streams)) * record.MeasureMetadata("", changes)
	for _, stream := range streams {
		sizeBytes += int64(len(stream.Name))
	}
	if r.Memory != nil && sizeBytes > maxTagUpdateBytes {
		return 0, series.Errorf(series.CodeTooLarge,
			"the changes of %d streams have %d bytes, limit is %d; select fewer streams", len(streams), sizeBytes, maxTagUpdateBytes)
	}
	if err := r.reserveMemory(ctx, int(sizeBytes)*tagUpdateCopyCount); err != nil {
		return 0, err
	}
	return len(streams), r.Client.UpdateTags(ctx, series.ListIDs(streams), changes)
}
