// Package selection finds the streams that a table of an output file or a rule file selects.
package selection

import (
	"context"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/statusname"
	"github.com/phasordb/phasordb/series"
)

// RuleTag names the rule that writes a stream.
const RuleTag = "rule"

// Selection selects the streams that have one of Prefixes, and all of Tags. It omits the results of rules unless Tags has RuleTag:
// a rule would multiply itself, and in an output their delay and their gaps would get a station flagged.
type Selection struct {
	Prefixes []string          `toml:"prefixes"`
	Tags     map[string]string `toml:"tags"`
}

// IsEmpty reports whether s has no condition.
func (s *Selection) IsEmpty() bool { return len(s.Prefixes)+len(s.Tags) == 0 }

// FindStreams returns the selected streams in the order of their names, and an error with series.CodeNotFound for each prefix without any.
func (s *Selection) FindStreams(ctx context.Context, connection *client.Client) (_ []series.Stream, unmatched []error, _ error) {
	prefixes := s.Prefixes
	if len(prefixes) == 0 {
		prefixes = []string{""}
	}
	selected := map[series.StreamID]series.Stream{}
	for _, prefix := range prefixes {
		streams, _, err := connection.FindStreams(ctx, series.StreamFilter{Prefix: prefix, Tags: s.Tags}, 0)
		if err != nil {
			return nil, nil, err
		}
		streams = slices.DeleteFunc(streams, func(stream series.Stream) bool { return stream.Tags[RuleTag] != s.Tags[RuleTag] })
		if len(streams) == 0 {
			unmatched = append(unmatched, series.Errorf(series.CodeNotFound, "no stream has the prefix %q and the tags %q", prefix, s.Tags))
		}
		for _, stream := range streams {
			selected[stream.ID] = stream
		}
	}
	return slices.SortedFunc(maps.Values(selected), series.CompareStreams), unmatched, nil
}

// GetDevicePrefix returns the name of stream up to its last separator, which is the prefix of its status stream.
func GetDevicePrefix(stream series.Stream) string {
	prefix, _ := statusname.GetFirstCandidate(stream.BaseName(), stream.Tags["unit"])
	return prefix
}
