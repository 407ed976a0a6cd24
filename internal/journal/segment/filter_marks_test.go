package segment

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/dedup"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestSegmentKeepsTheMarksOfItsNewestRequests(t *testing.T) {
	const rangeCount, requestCount = 256, 300
	writers, requests := map[cluster.RangeEpoch]map[uint64]uint64{}, map[cluster.RangeEpoch]dedup.Table{}
	for index := range uint32(rangeCount) {
		var table dedup.Table
		for number := range uint64(requestCount) {
			table.Marks = append(table.Marks, dedup.Mark{Producer: number, Number: number, Index: 1})
		}
		writers[cluster.RangeEpoch{Range: index}], requests[cluster.RangeEpoch{Range: index}] = nil, table
	}
	var selected dedup.Table
	selected.AddSummaries([]byte(encodeMarks(writers, requests)[cluster.RangeEpoch{}]), cluster.Position{})
	require.Len(t, selected.Marks, maxSegmentRequestMarks/rangeCount)
	require.EqualValues(t, requestCount-len(selected.Marks), selected.Evicted.MinRequestNumber)
}

func TestSummaryHasEachRequestMarkOrItsEviction(t *testing.T) {
	const requestCount, mutationCount, producer = 3 * maxBlockRequestMarks, 2, 7
	random, layout := rand.New(rand.NewPCG(1, 2)), journaltest.MakeLayout(0, 1)
	layout.Producer = producer
	var builder record.Builder
	for index := range uint32(mutationCount) {
		for _, key := range random.Perm(requestCount) {
			mutation := journaltest.MakeConstantPoints([]int64{1}, 1)
			mutation.Number, mutation.Request = 1, &pb.RequestMark{Producer: uint64(key), Number: uint64(key), Index: index + 1}
			builder.Add(layout, mutation)
		}
	}
	outline, err := computeOutline([]*pb.Record{builder.Cut(0, true).Encode()})
	require.NoError(t, err)

	encoded := outline.GetSummary(outline.Coverage[0]).Marks
	var table dedup.Table
	table.AddSummaries([]byte(encoded+encoded), cluster.Position{})
	require.Len(t, table.Marks, 2*(1+maxBlockRequestMarks))
	table = table.Merge(dedup.Table{}, dedup.NoLimits)
	require.Equal(t, dedup.Mark{Producer: producer, Number: 1}, table.Marks[0])
	require.EqualValues(t, requestCount-maxBlockRequestMarks, table.Evicted.MinRequestNumber)
	for key := table.Evicted.MinRequestNumber; key < requestCount; key++ {
		require.Equal(t, dedup.Stored, table.FindOutcome(dedup.Mark{Producer: key, Number: key, Index: mutationCount}), "key=%d", key)
	}
}
