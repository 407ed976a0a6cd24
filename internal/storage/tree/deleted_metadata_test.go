package tree

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestDeletionRecordsEveryTagOfAStream(t *testing.T) {
	r, stream := newTestRange(t, defaultShape), series.Named("a")
	stream.Tags = map[string]string{}
	for index := range series.MaxTagCount {
		stream.Tags[fmt.Sprint("key", index)] = "own"
	}
	r.getBuffer(stream.ID).Describe(stream)
	r.getModel(stream.ID).name = stream.Name
	r.flush(Maintenance{})
	before := r.getVersion()
	r.deleteStream(stream.ID)
	r.flush(Maintenance{})
	for key := range stream.Tags {
		for value, expectedCount := range map[string]int{"own": 1, "other": 0} {
			filter := series.StreamFilter{Tags: map[string]string{key: value}}
			actual, err := r.store.OmitUnmatchedDeletions(t.Context(), r.state, before, before, filter, []series.Stream{series.Named("a")})
			require.NoError(t, err)
			require.Len(t, actual, expectedCount, "%s=%s", key, value)
		}
	}
}
