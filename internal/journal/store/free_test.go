package store_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

func (r *replica) requireSegments(expectedFirsts ...string) {
	r.fixture.t.Helper()
	var expected []string
	for _, first := range expectedFirsts {
		expected = append(expected, "segment-"+journalID.String()+"-"+first)
	}
	if r.maintain(); !slices.Equal(r.listFiles("segment-"), expected) {
		r.fixture.t.Fatalf("files=%v, expected the segments %v", r.listFiles(""), expected)
	}
}

func (r *replica) requireNoUsage() {
	r.fixture.t.Helper()
	if r.requireSegments(); r.GetStatus().Usage.UsedBytes != 0 || len(r.listFiles("log-")) != 0 {
		r.fixture.t.Fatalf("status=%v files=%v, expected no usage and no log", r.GetStatus(), r.listFiles(""))
	}
}

func TestSegmentsAreFreedInAnyOrderOnceEveryCoveredRangeReleasesThem(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.appendCommitted(f.makeRecord(true, 0, 1), f.makeRecord(true, 0), f.makeRecord(true, 0), f.makeRecord(true))
	r.requireSegments("1", "2", "3")
	f.release(0, 2)
	r.requireSegments("1", "3")
	if pins := r.GetStatus().Journals[0].Pins; len(pins) != 2 || pins[0].Range != 1 || pins[1].Range != 0 {
		t.Fatalf("pins=%v, expected range 1 and then range 0", pins)
	}
	r.restart()
	r.requireTimes(1, 1, 4, 1)
	r.requireTimes(0, 3, 4, 3)
	f.release(0, 4)
	f.release(1, 4)
	r.requireNoUsage()
}

func TestStateThatFreedRecordsIsStored(t *testing.T) {
	for name, release := range map[string]func(*fixture){
		"released segment": func(f *fixture) { f.release(0, 1) },
		"deleted journal": func(f *fixture) {
			f.changeState(func(state *cluster.State) { delete(state.Journals, journalID) })
		},
	} {
		f, replicas := newFixture(t, 1)
		r := replicas[0]
		r.appendCommitted(f.makeRecord(true, 0))
		r.requireSegments("1")
		release(f)
		r.requireNoUsage()
		freed, err := store.ReadFreedSpans(r.directory)
		require.NoError(t, err)
		require.Equal(t, f.state.Revision, freed.FreedBy.GetRevision(), name)
	}
}

func TestUncommittedOrOpenSegmentIsNotFreed(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.append(f.makeRecord(false), f.makeRecord(true))
	r.maintain()
	if reply := r.seal(); reply.Commit != 1 || len(reply.Tail) != 1 {
		t.Fatalf("reply=%v, expected Commit=1 and record 2 as the tail", reply)
	}
}

func TestSegmentThatIsFreedDuringItsRewriteLeavesNoFile(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.appendCommitted(f.makeRecord(true, 0))
	r.disk.InjectErrors(func(operation memfs.Operation) error {
		if operation.Method == "Rename" && f.state.Journals[journalID] != nil {
			f.changeState(func(state *cluster.State) { delete(state.Journals, journalID) })
		}
		return nil
	})
	r.requireNoUsage()
}

func TestFilesOfAJournalThatWasDeletedDuringDowntimeAreReclaimed(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.appendCommitted(f.makeRecord(true, 0), f.makeRecord(false, 0))
	r.requireSegments("1")
	f.changeState(func(state *cluster.State) { delete(state.Journals, journalID) })
	r.restart()
	r.requireNoUsage()
}

func TestFullReplicaRefusesOnlyNewMutations(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.append(f.makeRecord(false, 0))
	r.disk.SetCapacity(1 << 20) // Less than the reserve.
	if r.maintain(); r.GetStatus().Usage.QuotaBytes != 0 {
		t.Fatalf("usage=%v, expected no quota", r.GetStatus().Usage)
	}
	r.append(f.makeRecord(true))
	refused := f.makeRecord(false, 0)
	if err := r.queue(refused); !series.HasCode(err, series.CodeJournalFull) {
		t.Fatalf("err=%v, expected code %s", err, series.CodeJournalFull)
	}
	requireEnd(t, 2, r.seal())
	require.NoError(t, r.StoreTail(t.Context(), &pb.StoreTailRequest{Journal: uint64(journalID), Revision: journalRevision, Records: []*pb.Record{refused}}))
	f.setJournalState(cluster.Sealed, 3)
	r.requireTimes(0, 1, 3, 1, 3)
	f.release(0, 3)
	r.requireNoUsage()
}

func TestReleasedSegmentIsNotRewrittenBeforeMaintainFreesIt(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.appendCommitted(f.makeRecord(true, 0), f.makeRecord(true, 0))
	f.release(0, 1)
	require.Empty(t, r.ListRewrites(context.Background(), time.Unix(1, 0)))
	for _, rewrite := range r.ListRewrites(context.Background(), time.Unix(60, 0)) {
		require.NoError(t, rewrite())
	}
	require.Len(t, r.listFiles("segment-"), 1)
}

// A node at 1.5 M points/s flushes about every 40 s, which releases its segments.
func TestBusyJournalIsRewrittenAfterItsFlushPeriodAndBeforeTheReclaimLimit(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	const frameCount = 1 << 21
	frames := batch.Frames{Times: journaltest.MakeRegularTimes(0, frameCount), Values: make([]float64, frameCount), ColumnCount: 1}
	for index := range frames.Values {
		frames.Values[index] = f.random.Float64()
	}
	layout := record.NewLayout([]*pb.Column{{Stream: pb.NewStream(series.Named("stream")), Epoch: 1}})
	points := batch.Encode(frames, []int32{0})
	for second := int64(0); second <= 45; second += 5 {
		f.builder.Add(layout, &pb.Mutation{Points: points})
		r.appendCommitted(f.makeRecord(true))
		rewrites := r.ListRewrites(context.Background(), time.Unix(1+second, 0))
		require.Equal(t, second > 40, len(rewrites) > 0, "second=%d", second)
	}
}

func TestSmallSegmentsWaitOnlyInAGroupThatFlushesSoon(t *testing.T) {
	for name, segmentCount := range map[string]int{"slow": 1, "fast": 32} {
		t.Run(name, func(t *testing.T) {
			f, replicas := newFixture(t, 1)
			r := replicas[0]
			const frameCount = 1 << 18
			frames := batch.Frames{Times: journaltest.MakeRegularTimes(0, frameCount), Values: make([]float64, frameCount), ColumnCount: 1}
			frames.Values[0] = 0.1 // No float32, so a segment has over 2 MiB.
			layout := record.NewLayout([]*pb.Column{{Stream: pb.NewStream(series.Named("stream")), Epoch: 1}})
			points := batch.Encode(frames, []int32{0})
			for range segmentCount {
				f.builder.Add(layout, &pb.Mutation{Points: points})
				r.appendCommitted(f.makeRecord(true))
			}
			require.Empty(t, r.ListRewrites(t.Context(), time.Unix(1, 0)))
			require.Equal(t, name == "slow", len(r.ListRewrites(t.Context(), time.Unix(6, 0))) > 0)
		})
	}
}

func TestFlushedSegmentIsFreedOnlyAfterItsCheckpoint(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.appendCommitted(f.makeRecord(true, 0), f.makeRecord(true, 1))
	f.changeState(func(state *cluster.State) {
		state.Ranges[0] = state.Ranges[0].Advance(nil, 1)
		state.Ranges[0].FlushRevision, state.Checkpointed.Revision = state.Revision, state.Revision-1
	})
	r.requireSegments("1", "2")
	f.changeState(func(state *cluster.State) { state.Checkpointed.Revision++ })
	r.requireSegments("2")
}
