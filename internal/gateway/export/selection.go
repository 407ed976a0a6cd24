package export

import (
	"context"
	"net/url"
	"slices"

	"github.com/google/uuid"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

// maxSelectedStreams is the largest number of streams in one query.
const maxSelectedStreams = 100_000

// ParseStreams returns the distinct streams that the parameters "stream" and
// "id" list. A stream that is listed by ID has that ID as its name.
//
// It refuses a name by which release 0.4.0 may have found a stream with an ID of its own, which would otherwise seem empty.
func ParseStreams(ctx context.Context, c *client.Client, parameters url.Values) ([]series.Stream, error) {
	streams, err := parseUncheckedStreams(ctx, c, parameters)
	if err != nil || !c.MayHaveFormerOwnIDs() {
		return streams, err
	}
	named := slices.DeleteFunc(slices.Clone(streams), func(stream series.Stream) bool {
		id, _ := uuid.Parse(stream.Name)
		return id == stream.ID || stream.Name != stream.BaseName()
	})
	if err := quantity.CheckMissingNames(ctx, c, named); err != nil && !series.HasCode(err, series.CodeForbidden) {
		return nil, err
	}
	return streams, nil
}

// parseUncheckedStreams is ParseStreams for requests that expect missing streams.
func parseUncheckedStreams(ctx context.Context, c *client.Client, parameters url.Values) ([]series.Stream, error) {
	if slices.Contains(parameters["stream"], "") {
		return nil, invalidf("parameter stream is empty")
	}
	streams, err := c.ResolveNames(ctx, parameters["stream"])
	if err != nil {
		return nil, err
	}
	namedCount := len(streams)
	for _, text := range parameters["id"] {
		id, err := uuid.Parse(text)
		if err != nil {
			return nil, invalidf("id=%.64q is not a UUID", text)
		}
		streams = append(streams, series.Stream{ID: id, Name: text})
	}
	if err := c.CheckLiteralIDs(ctx, series.ListIDs(streams[namedCount:])); err != nil && !series.HasCode(err, series.CodeForbidden) {
		return nil, err
	}
	distinct, seen := streams[:0], map[series.StreamID]bool{}
	for _, stream := range streams {
		if err := stream.Validate(); err != nil {
			return nil, err
		}
		if !seen[stream.ID] {
			distinct, seen[stream.ID] = append(distinct, stream), true
		}
	}
	return distinct, nil
}

func (r *Request) hasFilter() bool {
	return r.Parameters.Has("prefix") || r.Parameters.Has("contains") || r.Parameters.Has("tag") || r.Parameters.Has("search")
}

func (r *Request) parseFilter() (series.StreamFilter, error) {
	if r.Parameters.Has("stream") || r.Parameters.Has("id") {
		return series.StreamFilter{}, invalidf("stream and id cannot be combined with prefix, contains, tag or search")
	}
	filter, err := parseTagFilter(r.Parameters["tag"])
	filter.Prefix, filter.Contains = r.Parameters.Get("prefix"), r.Parameters.Get("contains")
	return filter, err
}

// selectStreams returns the listed streams in their order, or the streams that
// match the filter in the order of their names. With mustExist, it returns
// stored metadata, and fails for an unknown stream or an empty selection.
func (r *Request) selectStreams(ctx context.Context, mustExist bool) ([]series.Stream, error) {
	mustExist = mustExist || r.IsCommand
	if r.hasFilter() {
		filter, err := r.parseFilter()
		if err != nil {
			return nil, err
		}
		return r.findStreams(ctx, mustExist, filter)
	}
	streams, err := r.parseListedStreams(ctx)
	if err != nil || !mustExist {
		return streams, err
	}
	return streams, r.loadMetadata(ctx, streams, true)
}

// describeListedStreams fails for an unknown stream, or omits it with unknown=omit.
func (r *Request) describeListedStreams(ctx context.Context) (streams []series.Stream, _ error) {
	if !r.Parameters.Has("unknown") {
		return r.selectStreams(ctx, true)
	} else if value := r.Parameters.Get("unknown"); value != "omit" {
		return nil, invalidf("unknown=%q: expected omit", value)
	}
	listed, err := requireStreams(parseUncheckedStreams(ctx, r.Client, r.Parameters))
	if err != nil {
		return nil, err
	}
	stored, err := r.Client.Describe(ctx, series.ListIDs(listed))
	for _, stream := range stored {
		if stream != nil {
			streams = append(streams, *stream)
		}
	}
	return streams, err
}

func (r *Request) parseListedStreams(ctx context.Context) ([]series.Stream, error) {
	return requireStreams(ParseStreams(ctx, r.Client, r.Parameters))
}

func requireStreams(streams []series.Stream, err error) ([]series.Stream, error) {
	if err == nil && len(streams) == 0 {
		err = invalidf("no stream is selected: the parameter stream is missing")
	}
	return streams, err
}

// loadMetadata replaces each of streams that exists by its stored name and tags.
func (r *Request) loadMetadata(ctx context.Context, streams []series.Stream, mustExist bool) error {
	stored, err := r.Client.Describe(ctx, series.ListIDs(streams))
	if err != nil {
		return err
	}
	for index, stream := range stored {
		if stream == nil && mustExist {
			return series.Errorf(series.CodeNotFound, "stream %q does not exist", streams[index].Name)
		}
		if stream != nil && stream.Name != "" {
			streams[index] = *stream
		}
	}
	return nil
}

// findStreams returns the streams that match one of filters, which are disjoint, in the order of their names.
func (r *Request) findStreams(ctx context.Context, mustExist bool, filters ...series.StreamFilter) (streams []series.Stream, _ error) {
	for _, filter := range filters {
		matches, matchCount, err := r.findMatches(ctx, filter, maxSelectedStreams)
		if err != nil {
			return nil, err
		}
		if totalCount := len(streams) + matchCount; totalCount > maxSelectedStreams {
			return nil, series.Errorf(series.CodeTooLarge, "%d streams match, limit is %d", totalCount, maxSelectedStreams)
		}
		streams = append(streams, matches...)
	}
	if first := filters[0]; len(streams) == 0 && mustExist {
		return nil, series.Errorf(series.CodeNotFound, "no stream matches prefix=%q contains=%q tags=%q", first.Prefix, first.Contains, r.Parameters["tag"])
	}
	return series.SortStreams(streams, 0), nil
}

// selectData parses the interval and selects the streams.
func (r *Request) selectData(ctx context.Context, mustExist bool) ([]series.Stream, series.Interval, error) {
	interval, err := r.parseInterval()
	if err != nil {
		return nil, interval, err
	}
	streams, err := r.selectStreams(ctx, mustExist)
	if err == nil {
		err = r.checkTimeUnit(ctx, streams)
	}
	return streams, interval, err
}
