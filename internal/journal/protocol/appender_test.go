package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
)

type testAppender struct {
	*Appender
	t         *testing.T
	layout    *record.Layout
	records   []*pb.Record
	completed []string
	intervals []time.Duration
}

func makeLayout(columnCount int) *record.Layout {
	return record.NewLayout(slices.Repeat([]*pb.Column{{Stream: &pb.Stream{Id: make([]byte, 16)}, Epoch: 1}}, columnCount))
}

func newTestAppender(t *testing.T, groupSize int) *testAppender {
	a := &testAppender{t: t, layout: makeLayout(1)}
	a.Appender = NewAppender(groupSize, MaxSegmentBytes, Output{
		SendRecord:    func(draft *record.Draft) { a.records = append(a.records, draft.Encode()) },
		SendHeartbeat: func(*pb.AppendRequest) {},
		StartInterval: func(interval time.Duration) { a.intervals = append(a.intervals, interval) },
	})
	return a
}

func (a *testAppender) write(name string) {
	a.Append([]Entry{{a.layout, &pb.Mutation{Kind: pb.Mutation_KIND_DELETE_STREAM}}}, func() { a.completed = append(a.completed, name) })
}

func (a *testAppender) respond(response *pb.AppendResponse, members ...int) {
	for _, member := range members {
		for _, completion := range a.Receive(member, response, nil) {
			completion()
		}
	}
}

func (a *testAppender) requireCompleted(expected ...string) {
	a.t.Helper()
	if !slices.Equal(a.completed, expected) {
		a.t.Fatalf("completed=%v, expected %v", a.completed, expected)
	}
}

func TestWriteCompletesAtAMajority(t *testing.T) {
	for groupSize, majority := range map[int]int{1: 1, 3: 2, 5: 3} {
		a := newTestAppender(t, groupSize)
		a.write("first")
		for member := range majority {
			a.requireCompleted()
			a.respond(&pb.AppendResponse{Durable: 1}, member, member)
		}
		a.requireCompleted("first")
	}
}

func TestWritesDuringARoundTripShareARecordThatCarriesTheCommitIndex(t *testing.T) {
	a := newTestAppender(t, 3)
	a.write("first")
	a.write("second")
	a.write("third")
	a.write("fourth")
	a.respond(&pb.AppendResponse{Durable: 1}, 0, 1)
	if len(a.records) != 3 || a.records[2].Commit != 1 {
		t.Fatalf("records=%v, expected a third one with Commit=1", a.records)
	}
	a.respond(&pb.AppendResponse{Durable: 3}, 1, 2)
	a.requireCompleted("first", "second", "third", "fourth")
}

func TestWriteOfSeveralFullRecordsCompletesWithTheLast(t *testing.T) {
	a := newTestAppender(t, 1)
	entry := Entry{a.layout, &pb.Mutation{Points: make([]byte, fullRecordBytes)}}
	a.Append([]Entry{entry, entry}, func() { a.completed = append(a.completed, "large") })
	if len(a.records) != 2 {
		t.Fatalf("the write has %d records, expected 2", len(a.records))
	}
	a.respond(&pb.AppendResponse{Durable: 1}, 0)
	a.requireCompleted()
	a.respond(&pb.AppendResponse{Durable: 2}, 0)
	a.requireCompleted("large")
}

func TestReconnectDiscardsAcknowledgementsNamesTheCommitIndexAndResendsTheRest(t *testing.T) {
	a := newTestAppender(t, 3)
	a.write("first")
	a.write("second")
	a.respond(&pb.AppendResponse{Durable: 1}, 0, 1)
	a.respond(&pb.AppendResponse{Durable: 2}, 0)
	requests, drafts := a.Connect(0, &pb.AppendRequest_Open{Member: 0})
	for _, draft := range drafts {
		requests = append(requests, &pb.AppendRequest{Record: draft.Encode()})
	}
	if requests[0].Open.Commit != 1 || !proto.Equal(requests[len(requests)-1].Record, a.records[1]) {
		t.Fatalf("requests=%v, expected Commit=1 and then record 2", requests)
	}
	a.respond(&pb.AppendResponse{Durable: 2}, 1)
	a.requireCompleted("first")
	a.respond(&pb.AppendResponse{Durable: 2}, 0)
	a.requireCompleted("first", "second")
}

// A flush and a handoff take their position from CloseSegment.
func TestClosedSegmentIncludesExactlyTheEarlierWrites(t *testing.T) {
	a := newTestAppender(t, 1)
	a.write("first")
	a.write("second")
	a.write("pending")
	var end uint64
	a.CloseSegment(func(last uint64) { end, a.completed = last, append(a.completed, "close") })
	a.write("later")
	a.respond(&pb.AppendResponse{Durable: 3}, 0)
	a.requireCompleted("first", "second", "pending", "close")
	var body pb.RecordBody
	if err := pb.Unmarshal(a.records[3].Body, &body); err != nil || end != 3 || !a.records[2].ClosesSegment || a.records[3].Segment != 4 || len(body.Layouts) != 1 {
		t.Fatalf("end=%d records=%v err=%v, expected a new segment at record 4 that defines its layout again", end, a.records, err)
	}
}

func TestLayoutDefinitionsCountTowardTheRecordSize(t *testing.T) {
	a := newTestAppender(t, 3)
	for range 20 {
		a.layout = makeLayout(1 << 13)
		a.write("deletion")
	}
	a.CloseSegment(func(uint64) {})
	for _, sent := range a.records {
		if len(sent.Body) > 2*fullRecordBytes {
			t.Fatalf("record %d has %d bytes, expected at most %d", sent.Sequence, len(sent.Body), 2*fullRecordBytes)
		}
	}
}

func TestReadBarrierNeedsAMajorityInARoundThatBeganAfterTheRequest(t *testing.T) {
	a := newTestAppender(t, 3)
	first := a.RequestRound()
	second, third := a.RequestRound(), a.RequestRound()
	if second <= first || third != second {
		t.Fatalf("rounds are %d, %d and %d, expected the later requests to share a new round", first, second, third)
	}
	for _, step := range []struct {
		member          int
		round, expected uint64
	}{{0, first, 0}, {1, first, first}, {2, second, first}, {0, second, second}} {
		if a.respond(&pb.AppendResponse{Round: step.round}, step.member); a.ConfirmedRound() != step.expected {
			t.Fatalf("ConfirmedRound=%d after %+v", a.ConfirmedRound(), step)
		}
	}
}

func TestAdmissionFollowsTheEmptiestMajority(t *testing.T) {
	a := newTestAppender(t, 3)
	report := func(usedBytes int64, member int) {
		a.respond(&pb.AppendResponse{Usage: &pb.JournalUsage{UsedBytes: usedBytes, QuotaBytes: 1000, WriterCount: 2, FreeMemoryBytes: 1 << 30}}, member)
	}
	requireAdmission := func(size int64, expected Admission) {
		t.Helper()
		if actual := a.Admit(size); actual != expected {
			t.Fatalf("Admit(%d)=%d, expected %d", size, actual, expected)
		}
	}
	report(0, 0)
	requireAdmission(1, NoMajority)
	report(1000, 1)
	requireAdmission(1, QuotaFull)
	report(0, 2)
	requireAdmission(5000, Admit)
	a.write("first")
	requireAdmission(100, Admit)
	requireAdmission(500, WindowFull)
}

func TestAdmissionWaitsForTheMemoryOfAMajority(t *testing.T) {
	a := newTestAppender(t, 3)
	a.write("uncommitted")
	for _, test := range []struct {
		freeMemoryBytes []int64
		expected        Admission
	}{{[]int64{-5, 1000, 1000}, Admit}, {[]int64{-5, 0, 1000}, MemoryFull}, {[]int64{200, 0, 1000}, WindowFull}} {
		for member, free := range test.freeMemoryBytes {
			a.respond(&pb.AppendResponse{Usage: &pb.JournalUsage{QuotaBytes: 1 << 30, WriterCount: 2, FreeMemoryBytes: free}}, member)
		}
		if actual := a.Admit(100); actual != test.expected {
			t.Errorf("Admit(100)=%d with freeMemoryBytes=%v, expected %d", actual, test.freeMemoryBytes, test.expected)
		}
	}
}

func TestFlushIsNeededAboveAFairShareOfHalfTheQuota(t *testing.T) {
	for _, test := range []struct {
		usedBytes, unflushedBytes int64
		expected                  bool
	}{{499, 499, false}, {500, 99, false}, {500, 100, true}, {800, 1, true}} {
		usage := &pb.JournalUsage{UsedBytes: test.usedBytes, QuotaBytes: 1000, WriterCount: 5}
		if actual := GetPressure(usage, test.unflushedBytes).IsFlushDue(admission.FlushWatermark, 0); actual != test.expected {
			t.Errorf("IsFlushDue=%t for %+v", actual, test)
		}
	}
}

func TestLargeJournalsFlushWhenTheLogFillsTheDirectory(t *testing.T) {
	usage := &pb.JournalUsage{UsedBytes: 400, QuotaBytes: 1000, WriterCount: 5, DirectoryPercent: 74}
	require.True(t, GetPressure(usage, 80).IsFlushDue(admission.FlushWatermark, 0.3))
	require.False(t, GetPressure(usage, 20).IsFlushDue(admission.FlushWatermark, 0))
	usage.DirectoryPercent = 100
	require.False(t, GetPressure(usage, 80).IsFlushDue(1, 0))
}

func TestReserveCoversEveryWriterUpToAPartOfTheQuota(t *testing.T) {
	for _, test := range []struct {
		usedBytes, freeMemoryBytes, reservedBytes int64
		expected                                  Admission
	}{
		{7599, 5000, 100, Admit}, {7600, 5000, 100, QuotaFull},
		{6999, 5000, 9000, Admit}, {7000, 5000, 9000, QuotaFull},
		{0, 41, 10, Admit}, {0, 40, 10, MemoryFull}, {0, 126, 100, Admit},
	} {
		a := newTestAppender(t, 3)
		usage := &pb.JournalUsage{UsedBytes: test.usedBytes, QuotaBytes: 8000, WriterCount: 4, FreeMemoryBytes: test.freeMemoryBytes}
		for member := range 3 {
			a.respond(&pb.AppendResponse{Usage: usage}, member)
		}
		if actual := a.CheckReserve(test.reservedBytes); actual != test.expected {
			t.Errorf("CheckReserve=%d for %+v", actual, test)
		}
	}
}
