package quantity

import (
	"context"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/series"
)

const ownIDPageSize = 10_000

// relation gives the possible names of a stream that belongs to another, such as its status stream, in the order of preference.
type relation func(series.Stream) []string

// duplicateHandler receives two streams that have the same base name. Unless it returns an error, the search continues with second.
type duplicateHandler func(first, second series.Stream) error

func refuseDuplicate(first, second series.Stream) error {
	return invalidf("both %q and %q can be the related stream; for a status stream, set the tag status_stream to one of them", first.Name, second.Name)
}

// findRelatedStreams returns, for each of inputs, the first stream of listNames that exists, or else the zero value.
//
// A stream whose ID derives from its name has only such related streams, so it needs only their ranges. One with an ID of its own
// can also have those whose base names match, and so can any stream of a cluster that has such status streams.
func findRelatedStreams(ctx context.Context, source Source, inputs []*input, listNames relation, handleDuplicate duplicateHandler,
) ([]series.Stream, error) {
	idByName := map[string]series.StreamID{}
	var names []string
	var ids []series.StreamID
	for _, input := range inputs {
		for _, name := range listNames(input.stream) {
			if _, isListed := idByName[name]; !isListed {
				idByName[name] = source.ResolveName(name).ID
				names, ids = append(names, name), append(ids, idByName[name])
			}
		}
	}
	results := make([]series.Stream, len(inputs))
	if len(ids) == 0 {
		return results, nil
	}
	streams, err := source.Describe(ctx, ids)
	if err != nil {
		return nil, err
	}
	found := map[string]series.Stream{}
	for index, stream := range streams {
		if stream != nil {
			found[names[index]] = series.Stream{ID: ids[index], Name: names[index], Tags: stream.Tags}
		}
	}
	var baseNames []string
	for index, input := range inputs {
		results[index] = selectFirstStream(found, listNames(input.stream))
		if results[index].Name == "" && mayHaveRelatedOwnIDs(source, input.stream) {
			baseNames = append(baseNames, listNames(input.stream)...)
		}
	}
	if found, err = findOwnIDStreams(ctx, source, baseNames, handleDuplicate); err != nil {
		return nil, err
	}
	for index, input := range inputs {
		if len(found) > 0 && results[index].Name == "" && mayHaveRelatedOwnIDs(source, input.stream) {
			results[index] = selectFirstStream(found, listNames(input.stream))
		}
	}
	return results, nil
}

func mayHaveRelatedOwnIDs(source Source, stream series.Stream) bool {
	return source.MayHaveOwnStatusStreams() || stream.ID != source.ResolveName(stream.BaseName()).ID
}

func selectFirstStream(byName map[string]series.Stream, names []string) series.Stream {
	for _, name := range names {
		if stream, exists := byName[name]; exists {
			return stream
		}
	}
	return series.Stream{}
}

// CheckMissingNames fails if one of streams does not exist, but a stream with an ID of its own has its name as the base name.
func CheckMissingNames(ctx context.Context, source Source, streams []series.Stream) error {
	stored, err := source.Describe(ctx, series.ListIDs(streams))
	if err != nil {
		return err
	}
	var names []string
	for index, stream := range stored {
		if stream == nil {
			names = append(names, streams[index].Name)
		}
	}
	found, err := findOwnIDStreams(ctx, source, names, func(_, _ series.Stream) error { return nil })
	for _, name := range names {
		if other, exists := found[name]; exists {
			return series.Errorf(series.CodeNotFound, "stream %q does not exist; select the one with an ID of its own as %q, or by that ID", name, other.Name)
		}
	}
	return err
}

// findOwnIDStreams returns the streams that have IDs of their own and one of baseNames, by that name. It asks every range.
func findOwnIDStreams(ctx context.Context, source Source, baseNames []string, handleDuplicate duplicateHandler) (map[string]series.Stream, error) {
	if len(baseNames) == 0 {
		return nil, nil
	}
	slices.Sort(baseNames)
	found, filter := map[string]series.Stream{}, buildNameFilter(baseNames)
	for {
		page, err := source.FindStreamsWithOwnIDs(ctx, filter, ownIDPageSize)
		if err != nil {
			return nil, series.AsError(err).WithPrefix("search all ranges for a stream %q with an ID of its own", baseNames[0])
		}
		for _, filter.After = range page {
			name := filter.After.BaseName()
			if _, isRequested := slices.BinarySearch(baseNames, name); !isRequested {
				continue
			}
			if other, exists := found[name]; exists {
				if err := handleDuplicate(other, filter.After); err != nil {
					return nil, err
				}
			}
			found[name] = filter.After
		}
		if len(page) < ownIDPageSize {
			return found, nil
		}
	}
}

// buildNameFilter returns a filter that matches all of names, which are sorted.
func buildNameFilter(names []string) series.StreamFilter {
	first, last := names[0], names[len(names)-1]
	length := 0
	for length < min(len(first), len(last)) && first[length] == last[length] {
		length++
	}
	filter := series.StreamFilter{Prefix: strings.ToValidUTF8(first[:length], "")}
	const statusInfix = "stat" // The status streams of a fleet share little else.
	if !slices.ContainsFunc(names, func(name string) bool { return !strings.Contains(strings.ToLower(name), statusInfix) }) {
		filter.Contains = statusInfix
	}
	return filter
}
