package ingest

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

func TestPortionIsBoundedByItsEncodedAndItsDecodedSize(t *testing.T) {
	const columnCount, repeatCount, maxCostBytes = 64, 4000, 32 << 10
	layout := &boundLayout{ids: make([]series.StreamID, columnCount),
		streams: journaltest.MakeDescription(columnCount, strings.Repeat("v", series.MaxTagValueBytes)).Streams}
	frame := journaltest.MakeConstantPoints([]int64{1}, columnCount)
	block := journaltest.MakeConstantPoints(journaltest.MakeRegularTimes(0, 128), columnCount)
	for name, test := range map[string]struct {
		pattern       []*pb.Mutation
		sizeBytes     int64
		expectedCount int
	}{
		"small frames":                        {[]*pb.Mutation{frame}, 10, 163},
		"large frames":                        {[]*pb.Mutation{frame}, 1 << 10, 32},
		"frames above the limit":              {[]*pb.Mutation{frame}, 1 << 20, 1},
		"constant blocks":                     {[]*pb.Mutation{block}, 10, 4},
		"deletions":                           {[]*pb.Mutation{journaltest.MakeDeletion(1)}, 10, 3},
		"deletions that repeat 4 MiB of tags": {[]*pb.Mutation{{Kind: pb.Mutation_KIND_DELETE_STREAM}, frame}, 10, 1},
	} {
		var mutations []pendingMutation
		for _, mutation := range slices.Repeat(test.pattern, repeatCount) {
			mutations = append(mutations, pendingMutation{mutation: mutation, layout: layout,
				sizeBytes: test.sizeBytes, decoded: record.MeasureMutation(mutation, columnCount)})
		}
		actual := selectPortion(mutations, maxCostBytes)
		require.Equal(t, test.expectedCount, len(actual.mutations), name)
		require.Equal(t, test.sizeBytes*int64(test.expectedCount), actual.sizeBytes, name)
	}
}
