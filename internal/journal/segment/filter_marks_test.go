package segment

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/journal/requestmarks"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestSegmentKeepsTheMarksOfItsNewestRequests(t *testing.T) {
	const rangeCount, requestCount = 256, 300
	all := map[cluster.RangeEpoch]requestmarks.Table{}
	for index := range uint32(rangeCount) {
		var table requestmarks.Table
		for key := range uint64(requestCount) {
			table.AddMark(&pb.RequestMark{Key: key, StartTime: key, Index: 1})
		}
		all[cluster.RangeEpoch{Range: index}] = table
	}
	selected := selectRequestMarks(all)[cluster.RangeEpoch{}]
	require.Len(t, selected.Marks, maxSegmentRequestMarks/rangeCount)
	require.EqualValues(t, requestCount-len(selected.Marks), selected.MinStartTime)
}

func TestSummaryHasEachRequestMarkOrItsEviction(t *testing.T) {
	const requestCount, mutationCount, producer = 3 * maxBlockRequestMarks, 2, 7
	random, layout := rand.New(rand.NewPCG(1, 2)), journaltest.MakeLayout(0, 1)
	layout.Producer = producer
	var builder record.Builder
	for index := range uint32(mutationCount) {
		for _, key := range random.Perm(requestCount) {
			mutation := journaltest.MakeConstantPoints([]int64{1}, 1)
			mutation.Number, mutation.Request = 1, &pb.RequestMark{Key: uint64(key), StartTime: uint64(key), Index: index + 1}
			builder.Add(layout, mutation)
		}
	}
	outline, err := ComputeOutline([]*pb.Record{builder.Cut(0, true).Encode()})
	require.NoError(t, err)

	encoded := outline.GetSummary(outline.Coverage[0]).Marks
	var requests requestmarks.Table
	var producers []uint64
	VisitMarks([]byte(encoded+encoded), &requests, func(producer, _ uint64) { producers = append(producers, producer) })
	require.Equal(t, []uint64{producer, producer}, producers)
	require.Len(t, requests.Marks, 2*maxBlockRequestMarks)
	require.EqualValues(t, requestCount-maxBlockRequestMarks, requests.MinStartTime)
	for key := requests.MinStartTime; key < requestCount; key++ {
		require.EqualValues(t, mutationCount, requests.FindHighestIndex(key), "key=%d", key)
	}
}
