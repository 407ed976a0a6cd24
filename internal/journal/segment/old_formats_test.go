package segment

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

func TestFiltersNeedEveryBlockOfFormatVersion1(t *testing.T) {
	records, _ := makeSegment(rand.New(rand.NewPCG(1, 1)), 20)
	file, err := Build(7, records, nil) // Without an outline, the file has no summaries.
	require.NoError(t, err)
	index, err := Verify(file)
	require.NoError(t, err)
	summary, id := index.GetSummary(index.Coverage[0]), getStreamID(0)
	for name, request := range map[string]*pb.SliceFilter{
		"identities": {},
		"points":     {Stream: id[:], Interval: pb.NewInterval(series.Interval{Start: 1 << 60, End: 1<<60 + 1})},
	} {
		filter, err := NewFilter(request)
		require.NoError(t, err)
		require.Equal(t, []int{0, 1}, filter.OrderBlocks([]BlockSummary{summary, summary}), name)
	}
}
