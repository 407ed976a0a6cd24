package quantity

import (
	"context"
	"path"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/platform/statusname"
	"github.com/phasordb/phasordb/series"
)

// listStatusNames returns the possible names of the status stream of stream, in the order of preference.
func listStatusNames(stream series.Stream) []string {
	if name := stream.Tags["status_stream"]; name != "" {
		return []string{name}
	}
	names := keepNamesOfKey(stream, statusname.ListCandidates(stream.BaseName(), stream.Tags["unit"]))
	if hasStatusColumn(stream) {
		return append(names, getStatusColumnName(stream))
	}
	return names
}

func getStatusColumnName(stream series.Stream) string {
	return stream.BaseName() + "/" + stream.Tags[statusname.ColumnTag]
}

// listParentStatusNames returns the names to try if no stream has one of listStatusNames, or if hasStatusColumn is true.
func listParentStatusNames(stream series.Stream) []string {
	if hasStatusColumn(stream) {
		return []string{getStatusColumnName(stream)}
	}
	names := keepNamesOfKey(stream, statusname.ListParentCandidates(stream.BaseName(), stream.Tags["unit"]))
	return append(names, listNamesBesideKey(stream)...)
}

// listNamesBesideKey returns the only possible status streams of a stream with a placement key that can be in other ranges.
func listNamesBesideKey(stream series.Stream) []string {
	return statusname.ListCandidatesBesideKey(strings.TrimSuffix(stream.Name[:measureKey(stream)], series.KeySeparator))
}

// keepNamesOfKey removes those of names that lack the placement key of stream, if it has one. The lookup then needs only its range.
func keepNamesOfKey(stream series.Stream, names []string) []string {
	key := stream.Name[:measureKey(stream)]
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, key) })
}

// measureKey returns the length of the placement key of stream with its separator, or 0 if its ID does not derive from one.
func measureKey(stream series.Stream) int {
	length := strings.Index(stream.Name, series.KeySeparator)
	if length < 0 || stream.ID.Version() != series.KeyedIDVersion || stream.BaseName() != stream.Name {
		return 0
	}
	return length + len(series.KeySeparator)
}

// hasStatusColumn reports whether stream has status words below its name, and no tag that selects its status stream.
func hasStatusColumn(stream series.Stream) bool {
	return stream.Tags[statusname.ColumnTag] != "" && stream.Tags["status_stream"] == ""
}

// canBeOtherColumn reports whether status, which is beside stream, can be the column of a shorter key or of another table.
// A signal of the same table has statusname.ColumnTag too.
func canBeOtherColumn(status, stream series.Stream) bool {
	return path.Base(status.BaseName()) == stream.Tags[statusname.ColumnTag] && status.Tags[statusname.ColumnTag] == ""
}

// FindStatusStreams finds the status stream of each input of quantities. It must precede a scan with a StatusMask.
// A missing one is an error if isRequired is set, or if a tag names it.
func FindStatusStreams(ctx context.Context, source Source, quantities []*Quantity, isRequired bool) error {
	var inputs []*input
	for _, q := range quantities {
		inputs = append(inputs, q.inputs...)
	}
	unresolved, err := inputs, error(nil)
	if len(inputs) >= MinListedCount { // For fewer, one round trip is faster.
		unresolved, err = assignUsualStatuses(ctx, source, inputs)
	}
	if err == nil {
		err = assignStatusStreams(ctx, source, unresolved, refuseDuplicate)
	}
	if err != nil {
		return series.AsError(err).WithPrefix("find the status streams, which exclude_status=none omits")
	}
	for _, input := range inputs {
		// The time quality belongs to a frame, and a status word to one of its stations.
		tag, needsStatus := input.stream.Tags["status_stream"], isRequired && input.stream.Tags["kind"] != "time_quality"
		if !input.hasStatus() && tag != statusname.None && (needsStatus || tag != "" || hasStatusColumn(input.stream)) {
			return series.Errorf(series.CodeNotFound, "stream %q has no status stream: none of %q exists; set its tag status_stream, or pass exclude_status=none",
				input.stream.Name, listStatusNames(input.stream))
		}
	}
	return nil
}

// assignStatusStreams sets the status and the parentStatus of each of inputs that has one.
func assignStatusStreams(ctx context.Context, source Source, inputs []*input, handleDuplicate duplicateHandler) error {
	inputs = slices.DeleteFunc(slices.Clone(inputs), func(i *input) bool { return i.stream.Tags["status_stream"] == statusname.None })
	statuses, err := findRelatedStreams(ctx, source, inputs, listStatusNames, handleDuplicate)
	if err != nil {
		return err
	}
	for index, input := range inputs {
		input.status = statuses[index]
	}
	inputs = slices.DeleteFunc(inputs, func(i *input) bool {
		return i.hasStatus() && (!hasStatusColumn(i.stream) || i.status.ID == i.stream.ID || i.status.BaseName() == getStatusColumnName(i.stream))
	})
	statuses, err = findRelatedStreams(ctx, source, inputs, listParentStatusNames, handleDuplicate)
	for index, status := range statuses {
		input := inputs[index]
		input.parentStatus = status
		if status.Name != "" && input.hasStatus() && canBeOtherColumn(input.status, input.stream) {
			input.status, input.parentStatus = status, input.status
		}
	}
	return err
}

// listStatusStreams returns the distinct status streams of quantities.
func listStatusStreams(quantities ...*Quantity) (streams []series.Stream) {
	isListed := map[series.StreamID]bool{}
	for _, q := range quantities {
		for _, input := range q.inputs {
			if input.hasStatus() && !isListed[input.status.ID] {
				isListed[input.status.ID] = true
				streams = append(streams, input.status)
			}
		}
	}
	return streams
}
