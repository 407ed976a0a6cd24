package rules

import (
	"context"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

// catalog is a quantity.Source that describes each stream once, so that one query serves the expressions of all devices.
type catalog struct {
	quantity.Source
	// streams has nil for a stream that does not exist.
	streams map[series.StreamID]*series.Stream
}

func newCatalog(connection *client.Client) *catalog {
	return &catalog{connection.NewExecutor().Reader, map[series.StreamID]*series.Stream{}}
}

// Describe implements quantity.Source.
func (c *catalog) Describe(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	var unknownIDs []series.StreamID
	isListed := map[series.StreamID]bool{}
	for _, id := range ids {
		if _, isKnown := c.streams[id]; !isKnown && !isListed[id] {
			unknownIDs, isListed[id] = append(unknownIDs, id), true
		}
	}
	if len(unknownIDs) > 0 {
		streams, err := c.Source.Describe(ctx, unknownIDs)
		if err != nil {
			return nil, err
		}
		for index, id := range unknownIDs {
			c.streams[id] = streams[index]
		}
	}
	streams := make([]*series.Stream, len(ids))
	for index, id := range ids {
		streams[index] = c.streams[id]
	}
	return streams, nil
}
