package client

import (
	"context"

	"github.com/phasordb/phasordb/series"
)

// WithFlaggedSamples returns a Client whose windows and completeness reports use every stored point, whatever its status word is.
// They then need only the ranges of their own streams. The result shares the connections of c, and is closed with c.
func (c *Client) WithFlaggedSamples() *Client {
	view := *c
	view.keepsFlaggedSamples, view.omitsFlaggedPoints = true, false
	return &view
}

// WithoutFlaggedSamples returns a Client whose raw queries and joins also omit the samples with a bad status word.
// The result shares the connections of c, and is closed with c.
func (c *Client) WithoutFlaggedSamples() *Client {
	view := *c
	view.keepsFlaggedSamples, view.omitsFlaggedPoints = false, true
	return &view
}

// FindStatusStreams returns the status stream of each of ids, or nil if it has none. A subscriber
// that adds those to its selection can apply series.IsFlagged to the word at the time of each point.
func (c *Client) FindStatusStreams(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	streams, err := c.NewExecutor().FindStatusStreams(ctx, c.newPlan(ids, series.AllTime))
	return streams, convertError(err)
}

// FindFlaggedPoints reports whether each of points has a bad status word. They are a result of Latest, Earliest or Nearest for ids.
func (c *Client) FindFlaggedPoints(ctx context.Context, ids []series.StreamID, points []*series.Point) ([]bool, error) {
	isFlagged, err := c.NewExecutor().FindFlaggedPoints(ctx, c.WithoutFlaggedSamples().newPlan(ids, series.AllTime), points)
	if err != nil {
		return nil, convertError(err)
	}
	results := make([]bool, len(ids))
	for index := range results {
		results[index] = isFlagged[index]
	}
	return results, nil
}
