package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestCompressibleMutationsFillTheWindowAndCloseASegmentThatCanBeRewritten(t *testing.T) {
	for name, test := range map[string]struct {
		columnCount int
		mutation    *pb.Mutation
	}{
		"one constant stream":        {1, journaltest.MakeConstantPoints(journaltest.MakeRegularTimes(0, 1<<18), 1)},
		"single points":              {1, journaltest.MakeConstantPoints([]int64{1}, 1)},
		"deletions in a wide layout": {1 << 14, journaltest.MakeDeletion(1)},
		"many tags":                  {256, journaltest.MakeDescription(256, "v")},
	} {
		t.Run(name, func(t *testing.T) {
			a := fillSegment(t, Entry{journaltest.MakeLayout(0, test.columnCount), test.mutation})
			require.Less(t, a.UncommittedBytes(), int64(MaxWindowBytes))
			require.Equal(t, WindowFull, a.Admit(1))
			a.respond(&pb.AppendResponse{Durable: uint64(len(a.records))}, 0)
			require.Equal(t, Admit, a.Admit(1))
			_, err := segment.Build(1, a.records, nil)
			require.NoError(t, err)
		})
	}
}

func TestRecordsAndSegmentsHaveALimitedNumberOfPoints(t *testing.T) {
	mutation := journaltest.MakeConstantPoints(journaltest.MakeRegularTimes(0, 1024), 256)
	a := fillSegment(t, Entry{journaltest.MakeLayout(0, 256), mutation})
	mutationCount := 0
	for _, sent := range a.records {
		var body pb.RecordBody
		require.NoError(t, pb.Unmarshal(sent.Body, &body))
		require.LessOrEqual(t, len(body.Mutations), 2)
		mutationCount += len(body.Mutations)
	}
	require.Equal(t, 32<<20, mutationCount*1024*256)
}

// fillSegment appends entry until a segment closes. No record is committed.
func fillSegment(t *testing.T, entry Entry) *testAppender {
	a := newTestAppender(t, 1)
	a.respond(&pb.AppendResponse{Usage: &pb.JournalUsage{QuotaBytes: 1 << 40, FreeMemoryBytes: 1 << 40}}, 0)
	for len(a.records) == 0 || !a.records[len(a.records)-1].ClosesSegment {
		a.Append([]Entry{entry}, func() {})
	}
	return a
}
