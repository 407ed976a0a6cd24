package store_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

// makeLargeSegment returns a record of about 1 MiB, whose file has about the same size.
func (f *fixture) makeLargeSegment() *pb.Record {
	const frameCount = 1 << 17
	frames := batch.Frames{Times: journaltest.MakeRegularTimes(0, frameCount), Values: make([]float64, frameCount), ColumnCount: 1}
	for index := range frames.Values {
		frames.Values[index] = f.random.NormFloat64()
	}
	f.builder.Add(journaltest.MakeLayout(0, 1), &pb.Mutation{Points: batch.Encode(frames, []int32{0})})
	return f.makeRecord(true, 0)
}

func (r *replica) setFreeBytes(freeBytes int64) {
	r.disk.SetCapacity(r.disk.UsedBytes() + freeBytes)
	require.NoError(r.fixture.t, r.Maintain(time.Unix(0, 0)))
}

func requireJournalFull(t *testing.T, err error) {
	t.Helper()
	_, isDiskError := errors.AsType[*store.DiskError](err)
	require.True(t, series.HasCode(err, series.CodeJournalFull) && !isDiskError, "err=%v", err)
}

func TestWritersLeaveSpaceForSegmentFilesOnADiskBelowTheQuota(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	const diskBytes = 80 << 20
	r.setFreeBytes(diskBytes)
	for usage := r.GetStatus().Usage; usage.UsedBytes < usage.QuotaBytes && usage.FreeMemoryBytes > 0; usage = r.GetStatus().Usage {
		r.appendCommitted(f.makeLargeSegment())
	}
	require.Less(t, 2*r.disk.UsedBytes(), int64(diskBytes))
}

func TestRewriteWithoutSpaceIsPostponed(t *testing.T) {
	for _, isMeasured := range []bool{true, false} {
		f, replicas := newFixture(t, 1)
		r := replicas[0]
		r.appendCommitted(f.makeLargeSegment())
		r.disk.SetCapacity(r.disk.UsedBytes())
		if isMeasured {
			r.maintain()
		}
		r.requireTimes(0, 1, 1, 1)
		r.requireSegments()
		r.setFreeBytes(1 << 30)
		r.requireSegments("1")
	}
}

func TestFullReplicaAcceptsARefusedRecordOnlyIfThatStaysUncommitted(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.append(f.makeRecord(false, 0))
	r.setFreeBytes(1 << 20)
	requireJournalFull(t, r.queue(f.makeRecord(false, 0)))

	require.NoError(t, r.connect(2))
	blocked := f.makeRecord(false, 0)
	requireJournalFull(t, r.queue(blocked))
	require.NoError(t, r.connect(2))
	r.append(blocked, f.makeRecord(true))
	require.EqualValues(t, 4, r.acknowledged)
	requireJournalFull(t, r.queue(f.makeRecord(false, 0)))
}

func TestRecordThatDoesNotFitIsAcknowledgedOnlyAfterItIsResent(t *testing.T) {
	for _, failedMethod := range []string{"Create", "WriteAt"} {
		f, replicas := newFixture(t, 1)
		r, records := replicas[0], []*pb.Record{f.makeRecord(false, 0), f.makeRecord(true, 0)}
		require.NoError(t, r.queue(records[0]))
		r.disk.InjectErrors(func(operation memfs.Operation) error {
			if operation.Method != failedMethod {
				return nil
			}
			require.NoError(t, r.queue(records[1]))
			return syscall.ENOSPC
		})
		requireJournalFull(t, r.sync())
		r.disk.InjectErrors(nil)
		require.NoError(t, r.sync())
		require.Zero(t, r.acknowledged)
		response, err := r.Handle(r.session, &pb.AppendRequest{})
		requireJournalFull(t, err)
		require.NotNil(t, response)

		require.NoError(t, r.connect(0))
		r.appendCommitted(records...)
		r.restart()
		r.requireTimes(0, 1, 2, 1, 2)
		f.release(0, 2)
		r.requireNoUsage()
	}
}

func TestSyncThatReportsAFullDiskIsADiskFailure(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.append(f.makeRecord(false, 0))
	r.disk.FailOperation(r.disk.OperationCount()+2, syscall.ENOSPC) // The operation after the write.
	require.NoError(t, r.queue(f.makeRecord(false, 0)))
	require.ErrorAs(t, r.sync(), new(*store.DiskError))
}

func TestRepairLeavesFreeSpaceAndStillAppliesFreedSpans(t *testing.T) {
	const segmentCount = 24
	f, replicas := newFixture(t, 2)
	peer, r := replicas[0], replicas[1]
	for range segmentCount {
		peer.appendCommitted(f.makeLargeSegment())
	}
	r.setFreeBytes(20 << 20)
	require.NoError(t, r.connect(segmentCount))
	requireJournalFull(t, peer.Fetch(r.ListRepairs()[0], func(entry *pb.ReplicationEntry) error {
		return r.BeginRepair(journalID).ApplyEntries([]*pb.ReplicationEntry{entry})
	}))
	require.Less(t, r.disk.UsedBytes(), int64(4<<20))
	require.Empty(t, r.ListRepairs()[0].Spans)

	f.release(0, segmentCount)
	peer.maintain()
	r.repairFrom(peer)
	r.requireNoUsage()
	require.True(t, r.IsCaughtUp())
}

func TestFullReplicasCompleteASealedJournalFromEachOther(t *testing.T) {
	f, replicas := newFixture(t, 2)
	for index, r := range replicas {
		require.NoError(t, r.connect(uint64(index)))
		r.append(f.makeRecord(false, 0))
		r.setFreeBytes(1 << 10)
	}
	f.setJournalState(cluster.Sealed, 2)
	replicas[0].repairFrom(replicas[1])
	replicas[0].requireTimes(0, 1, 2, 1, 2)
}

func TestSegmentIsDeletedOnlyOnceItsFreeFitsOnTheDisk(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.appendCommitted(f.makeRecord(true, 0))
	r.requireSegments("1")
	r.setFreeBytes(0)
	f.release(0, 1)
	requireJournalFull(t, r.tryMaintain())
	require.Len(t, r.listFiles("segment-"), 1)
	r.setFreeBytes(1 << 10)
	r.requireNoUsage()
}
