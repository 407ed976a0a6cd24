package export

import (
	"context"
	"net/url"
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

// maxSelectedStreams is the largest number of streams in one query.
const maxSelectedStreams = 100_000

// ParseStreams returns the distinct streams that the parameters "stream" and
// "id" list. A stream that is listed by ID has that ID as its name.
func ParseStreams(parameters url.Values) ([]series.Stream, error) {
	var streams []series.Stream
	seen := map[series.StreamID]bool{}
	for _, parameter := range []string{"stream", "id"} {
		for _, text := range parameters[parameter] {
			stream := series.Named(text)
			if parameter == "id" {
				var err error
				if stream.ID, err = uuid.Parse(text); err != nil {
					return nil, invalidf("id=%.64q is not a UUID", text)
				}
			}
			if text == "" {
				return nil, invalidf("parameter stream is empty")
			}
			if err := stream.Validate(); err != nil {
				return nil, err
			}
			if !seen[stream.ID] {
				streams, seen[stream.ID] = append(streams, stream), true
			}
		}
	}
	return streams, nil
}

// ParseTags parses texts of the form KEY=VALUE.
func ParseTags(pairs []string) (map[string]string, error) {
	tags := map[string]string{}
	for _, pair := range pairs {
		key, value, hasValue := strings.Cut(pair, "=")
		if _, isRepeated := tags[key]; !hasValue || isRepeated {
			return nil, invalidf("tag %.64q: expected KEY=VALUE, with each key once", pair)
		}
		tags[key] = value
	}
	return tags, nil
}

func (r *Request) hasFilter() bool {
	return r.Parameters.Has("prefix") || r.Parameters.Has("contains") || r.Parameters.Has("tag") || r.Parameters.Has("search")
}

func (r *Request) parseFilter() (series.StreamFilter, error) {
	if r.Parameters.Has("stream") || r.Parameters.Has("id") {
		return series.StreamFilter{}, invalidf("stream and id cannot be combined with prefix, contains, tag or search")
	}
	tags, err := ParseTags(r.Parameters["tag"])
	return series.StreamFilter{Prefix: r.Parameters.Get("prefix"), Contains: r.Parameters.Get("contains"), Tags: tags}, err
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
	streams, err := r.parseListedStreams()
	if err != nil {
		return nil, err
	}
	if mustExist {
		return streams, r.loadMetadata(ctx, streams, true)
	}
	return streams, r.resolveIDs(ctx, streams)
}

// describeListedStreams fails for an unknown stream, or omits it with unknown=omit.
func (r *Request) describeListedStreams(ctx context.Context) (streams []series.Stream, _ error) {
	if !r.Parameters.Has("unknown") {
		return r.selectStreams(ctx, true)
	} else if value := r.Parameters.Get("unknown"); value != "omit" {
		return nil, invalidf("unknown=%q: expected omit", value)
	}
	listed, err := r.parseListedStreams()
	if err != nil {
		return nil, err
	}
	stored, err := r.resolveNames(ctx, listed)
	for _, stream := range stored {
		if stream != nil {
			streams = append(streams, *stream)
		}
	}
	return streams, err
}

// resolveIDs is resolveNames for a request that needs no metadata. If that is damaged,
// a point at the ID of each of streams proves that no name belongs to another ID.
func (r *Request) resolveIDs(ctx context.Context, streams []series.Stream) error {
	_, err := r.resolveNames(ctx, streams)
	if !series.HasCode(err, series.CodeDataLoss) {
		return err
	}
	named := slices.DeleteFunc(slices.Clone(streams), isListedByID)
	points, queryError := r.Client.Latest(ctx, series.ListIDs(named))
	if slices.Contains(points, nil) {
		return err
	}
	return queryError
}

func isListedByID(stream series.Stream) bool { return stream.ID != series.IDFromName(stream.Name) }

// resolveNames gives each of streams that is listed by its name, but was written with an ID of its own, that ID.
// It returns their stored metadata, which is nil for an unknown stream.
func (r *Request) resolveNames(ctx context.Context, streams []series.Stream) ([]*series.Stream, error) {
	stored, err := r.Client.Describe(ctx, series.ListIDs(streams))
	if err != nil {
		return nil, err
	}
	isUnresolved := func(index int) bool {
		return stored[index] == nil && streams[index].ID == series.IDFromName(streams[index].Name)
	}
	var names []string
	for index, stream := range streams {
		if isUnresolved(index) {
			names = append(names, stream.Name)
		}
	}
	listed, err := quantity.FindNamedStreams(ctx, r.Client, names)
	for index := range streams {
		if found, exists := listed[streams[index].Name]; exists && isUnresolved(index) {
			streams[index].ID, stored[index] = found.ID, &found
		}
		r.hasListedAngle = r.hasListedAngle || stored[index] != nil && quantity.IsAngle(*stored[index])
	}
	return stored, err
}

// CheckDeletedNames refuses a deletion that names a stream with an ID of its own, which it would leave unchanged.
// Without the scope read, it accepts all streams.
func (r *Request) CheckDeletedNames(ctx context.Context, streams []series.Stream) error {
	return r.requireDerivedIDs(ctx, streams, "delete from it")
}

func (r *Request) requireDerivedIDs(ctx context.Context, streams []series.Stream, purpose string) error {
	streams = slices.DeleteFunc(slices.Clone(streams), isListedByID)
	resolved := slices.Clone(streams)
	if err := r.resolveIDs(ctx, resolved); err != nil && !series.HasCode(err, series.CodeForbidden) {
		return err
	}
	for index, stream := range resolved {
		if stream.ID != streams[index].ID {
			return invalidf("stream %q was written with an ID of its own; pass id=%s to %s", stream.Name, stream.ID, purpose)
		}
	}
	return nil
}

func (r *Request) parseListedStreams() ([]series.Stream, error) {
	streams, err := ParseStreams(r.Parameters)
	if err == nil && len(streams) == 0 {
		err = invalidf("no stream is selected: the parameter stream is missing")
	}
	return streams, err
}

// loadMetadata replaces each of streams that exists by its stored name and tags.
func (r *Request) loadMetadata(ctx context.Context, streams []series.Stream, mustExist bool) error {
	stored, err := r.resolveNames(ctx, streams)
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
		return nil, series.Errorf(series.CodeNotFound, "no stream matches prefix=%q contains=%q tags=%v", first.Prefix, first.Contains, first.Tags)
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
