package quantity

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/series"
)

const namePageSize = 10_000

// FindNamedStreams returns the streams that have one of names, whatever their IDs are. A name that several streams
// have is an error. It asks every range, so callers first try the ID that is derived from the name.
func FindNamedStreams(ctx context.Context, source Source, names []string) (map[string]series.Stream, error) {
	return searchNames(ctx, source, names, refuseDuplicate)
}

// duplicateHandler receives two streams that have the same name. Unless it returns an error, the search continues with second.
type duplicateHandler func(first, second series.Stream) error

func refuseDuplicate(first, second series.Stream) error {
	return invalidf("the streams %s and %s both have the name %q; select one by its id", first.ID, second.ID, second.Name)
}

func searchNames(ctx context.Context, source Source, names []string, handleDuplicate duplicateHandler) (map[string]series.Stream, error) {
	found := map[string]series.Stream{}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	var after series.Stream
	for len(names) > 0 {
		filter := buildNameFilter(names)
		filter.After = after
		if preceding := strings.ToValidUTF8(names[0][:max(len(names[0])-1, 0)], ""); preceding > after.Name {
			filter.After = series.Named(preceding) // No requested name is before it.
		}
		page, err := source.FindStreamsWithOwnIDs(ctx, filter, namePageSize)
		if err != nil {
			return nil, series.AsError(err).WithPrefix("search all ranges for a stream %q with an ID of its own", names[0])
		}
		for _, after = range page {
			if _, isRequested := slices.BinarySearch(names, after.Name); !isRequested {
				continue
			}
			if other, exists := found[after.Name]; exists && other.ID != after.ID {
				if err := handleDuplicate(other, after); err != nil {
					return nil, err
				}
			}
			found[after.Name] = after
		}
		if len(page) < namePageSize {
			break
		}
		doneCount, _ := slices.BinarySearch(names, after.Name)
		names = names[doneCount:]
	}
	return found, nil
}

// describeNames is FindNamedStreams, but first tries the IDs that are derived from names.
func describeNames(ctx context.Context, source Source, names []string) (map[string]series.Stream, error) {
	found := map[string]series.Stream{}
	if len(names) == 0 {
		return found, nil
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	ids := make([]series.StreamID, len(names))
	for index, name := range names {
		ids[index] = series.IDFromName(name)
	}
	streams, err := source.Describe(ctx, ids)
	if err != nil {
		return nil, err
	}
	var missingNames []string
	for index, stream := range streams {
		if stream == nil {
			missingNames = append(missingNames, names[index])
		} else {
			found[names[index]] = *stream
		}
	}
	listed, err := FindNamedStreams(ctx, source, missingNames)
	maps.Copy(found, listed)
	return found, err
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
