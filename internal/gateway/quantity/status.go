package quantity

import (
	"context"
	"maps"
	"math"
	"path"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// BadStatusMask has the bits of the IEEE C37.118 STAT word for a data error (15 and 14) and an unsynchronized clock (13).
const BadStatusMask = 0xE000

// listStatusNames returns the possible names of the status stream of stream, in the order of preference.
func listStatusNames(stream series.Stream) []string {
	if name := stream.Tags["status_stream"]; name != "" {
		return []string{name}
	}
	prefix, _ := path.Split(stream.Name)
	return []string{prefix + "status", prefix + "Status", prefix + "STATUS", prefix + "stat", prefix + "STAT"}
}

// FindStatusStreams finds the status stream of each input of quantities. It must precede a scan with a StatusMask.
func FindStatusStreams(ctx context.Context, source Source, quantities []*Quantity) error {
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
	ids := slices.Collect(maps.Values(candidates))
	streams, err := source.Describe(ctx, ids)
	if err != nil {
		return err
	}
	exists := map[series.StreamID]bool{}
	for index, stream := range streams {
		exists[ids[index]] = stream != nil
	}
	for _, input := range inputs {
		names := listStatusNames(input.stream)
		index := slices.IndexFunc(names, func(name string) bool { return exists[candidates[name]] })
		if index < 0 {
			return series.Errorf(series.CodeNotFound, "stream %q has no status stream: none of %q exists; set its tag status_stream",
				input.stream.Name, names)
		}
		input.statusID = candidates[names[index]]
	}
	return nil
}

// isExcluded reports whether status has a bit of mask, or is not a status word. A word can be signed.
func isExcluded(status float64, mask uint32) bool {
	return status != math.Trunc(status) || math.Abs(status) > math.MaxUint32 || uint32(int64(status))&mask != 0
}
