package export

import (
	"context"
	"net/url"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

// ParseStreams returns the distinct streams that the parameters "stream" and
// "id" list. A stream that is listed by ID has that ID as its name.
//
// It refuses a name by which release 0.4.0 may have found a stream with an ID of its own, which would otherwise seem empty.
func ParseStreams(ctx context.Context, c *client.Client, parameters url.Values) ([]series.Stream, error) {
	selection, err := parseListedStreams(parameters)
	if err != nil {
		return nil, err
	}
	for index, stream := range selection.ByID {
		selection.ByID[index].Name = stream.ID.String() // An owner takes any other spelling for a name.
	}
	return c.NewExecutor().ResolveCheckedStreams(ctx, selection)
}

// parseUncheckedStreams is ParseStreams for requests that expect missing streams.
func parseUncheckedStreams(ctx context.Context, c *client.Client, parameters url.Values) ([]series.Stream, error) {
	selection, err := parseListedStreams(parameters)
	if err != nil {
		return nil, err
	}
	return c.NewExecutor().ResolveStreams(ctx, selection)
}

// selectExistingStreams returns the stored metadata of the streams that a request other than a query selects, and its interval.
func (r *Request) selectExistingStreams(ctx context.Context) ([]series.Stream, series.Interval, error) {
	plan, err := r.parseStoredPlan()
	if err != nil {
		return nil, series.Interval{}, err
	}
	plan.Selection.MustExist = true
	streams, err := r.getExecutor().SelectData(ctx, plan)
	return streams, plan.Bounds.Interval, err
}
