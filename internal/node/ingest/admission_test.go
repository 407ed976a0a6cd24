package ingest

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

func TestRequestIsAdmittedInPortionsOnlyIfItDecodesToMuch(t *testing.T) {
	const columnCount, repeatCount = 64, 4000
	layout := &boundLayout{ids: make([]series.StreamID, columnCount),
		streams: journaltest.MakeDescription(columnCount, strings.Repeat("v", series.MaxTagValueBytes)).Streams}
	frame := journaltest.MakeConstantPoints([]int64{1}, columnCount)
	block := journaltest.MakeConstantPoints(journaltest.MakeRegularTimes(0, 4096), columnCount)
	for name, test := range map[string]struct {
		pattern       []*pb.Mutation
		expectedCount int
	}{
		"single frames":                       {[]*pb.Mutation{frame}, repeatCount},
		"constant blocks":                     {[]*pb.Mutation{block}, 16},
		"deletions":                           {[]*pb.Mutation{journaltest.MakeDeletion(1)}, 1972},
		"deletions that repeat 4 MiB of tags": {[]*pb.Mutation{{Kind: pb.Mutation_KIND_DELETE_STREAM}, frame}, 8},
	} {
		var mutations []pendingMutation
		for _, mutation := range slices.Repeat(test.pattern, repeatCount) {
			mutations = append(mutations, pendingMutation{mutation: mutation, layout: layout, sizeBytes: 10})
		}
		actual := selectPortion(mutations)
		require.Equal(t, test.expectedCount, len(actual.mutations), name)
		require.EqualValues(t, 10*test.expectedCount, actual.sizeBytes, name)
	}
}
