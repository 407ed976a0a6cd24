package quantity

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/statusname"
	"github.com/phasordb/phasordb/series"
)

// BadStatusMask has the bits of the IEEE C37.118 STAT word for a data error (15 and 14) and an unsynchronized clock (13).
const BadStatusMask = 0xE000

// listStatusNames returns the possible names of the status stream of stream, in the order of preference.
func listStatusNames(stream series.Stream) []string {
	if name := stream.Tags["status_stream"]; name != "" {
		return []string{name}
	}
	return statusname.ListCandidates(stream.Name, stream.Tags["unit"])
}

// FindStatusStreams finds the status stream of each input of quantities. It must precede a scan with a StatusMask.
// A missing one is an error if isRequired is set, or if a tag names it.
func FindStatusStreams(ctx context.Context, source Source, quantities []*Quantity, isRequired bool) error {
	var inputs []*input
	candidates := map[string]series.StreamID{}
	for _, q := range quantities {
		inputs = append(inputs, q.inputs...)
	}
	for _, input := range inputs {
		for _, name := range listStatusNames(input.stream) {
			candidates[name] = series.IDFromName(name)
		}
	}
	var candidateNames []string
	var ids []series.StreamID
	for name, id := range candidates {
		candidateNames, ids = append(candidateNames, name), append(ids, id)
	}
	streams, err := source.Describe(ctx, ids)
	if err != nil {
		return err
	}
	found := map[string]series.Stream{}
	for index, stream := range streams {
		if stream != nil {
			found[candidateNames[index]] = series.Stream{ID: ids[index]}
		}
	}
	exists := func(name string) bool { return found[name].ID != series.StreamID{} }
	var missingNames []string
	for _, input := range inputs {
		if names := listStatusNames(input.stream); !slices.ContainsFunc(names, exists) {
			missingNames = append(missingNames, names...)
		}
	}
	listed, err := FindNamedStreams(ctx, source, missingNames)
	if err != nil {
		return series.AsError(err).WithPrefix("find the status streams, which exclude_status=none omits")
	}
	maps.Copy(found, listed)
	for _, input := range inputs {
		names := listStatusNames(input.stream)
		if index := slices.IndexFunc(names, exists); index >= 0 {
			input.status = series.Stream{ID: found[names[index]].ID, Name: names[index]}
		} else if isRequired || input.stream.Tags["status_stream"] != "" {
			return series.Errorf(series.CodeNotFound, "stream %q has no status stream: none of %q exists; set its tag status_stream, or pass exclude_status=none",
				input.stream.Name, names)
		}
	}
	return nil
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

// isStatusWord accepts a signed word too.
func isStatusWord(value float64) bool {
	return value == math.Trunc(value) && math.Abs(value) <= math.MaxUint32
}

// isExcluded reports whether status has a bit of mask, or is not a status word.
func isExcluded(status float64, mask uint32) bool {
	return !isStatusWord(status) || uint32(int64(status))&mask != 0
}
