package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
)

func TestOnlyConcurrentSmallWritesWaitForTheRecordInterval(t *testing.T) {
	a := newTestAppender(t, 1)
	commitRecords := func() {
		a.respond(&pb.AppendResponse{Durable: uint64(len(a.records)), Usage: &pb.JournalUsage{WriterCount: 64}}, 0)
	}
	for range 3 {
		a.write("sequential")
		commitRecords()
	}
	require.Empty(t, a.intervals)

	for range 4 {
		a.write("concurrent")
	}
	commitRecords()
	require.Equal(t, []time.Duration{8 * time.Millisecond}, a.intervals)
	require.Len(t, a.records, 5)
	a.EndInterval()
	require.Len(t, a.records, 6)
	require.Len(t, a.intervals, 2)

	a.Append([]Entry{{a.layout, &pb.Mutation{Points: make([]byte, maxPacedRecordBytes)}}}, func() {})
	require.Len(t, a.records, 7)
}

func TestMoreMediumRecordsThanSmallOnesAreInFlight(t *testing.T) {
	for sizeBytes, expected := range map[int]int{100: maxSmallRecords, mediumRecordBytes: maxMediumRecords} {
		a := newTestAppender(t, 1)
		for range maxMediumRecords + 1 {
			a.Append([]Entry{{a.layout, &pb.Mutation{Points: make([]byte, sizeBytes)}}}, func() {})
		}
		require.Len(t, a.records, expected)
	}
}

func TestDistancePermitsMoreSmallRecords(t *testing.T) {
	a := newTestAppender(t, 1)
	a.SetDistance(3 * distancePerRecord)
	for range maxMediumRecords {
		a.write("small")
	}
	require.Len(t, a.records, maxSmallRecords+3)
}

func TestIdleWritersDoNotLengthenTheRecordInterval(t *testing.T) {
	a := newTestAppender(t, 1)
	a.respond(&pb.AppendResponse{Usage: &pb.JournalUsage{WriterCount: 64}, ActiveWriterCount: 32}, 0)
	a.write("first")
	a.write("concurrent")
	require.Equal(t, []time.Duration{4 * time.Millisecond}, a.intervals)
}
