package export

import (
	"context"

	"github.com/phasordb/phasordb/series"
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
	return len(streams), r.Client.UpdateTags(ctx, series.ListIDs(streams), changes)
}
