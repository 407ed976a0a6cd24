package store_test

import (
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/diskid"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/series"
)

// writeUntilFailure appends ten segments, with maintenance, and releases range 0 after each.
func writeUntilFailure(f *fixture, r *replica) error {
	for index := range 20 {
		if err := errors.Join(r.queue(f.makeRecord(index%2 == 1, uint32(index/2%2))), r.sync()); err != nil {
			return err
		}
		f.release(0, r.acknowledged)
		if err := r.tryMaintain(); err != nil {
			return err
		}
	}
	return nil
}

func TestAcknowledgedRecordsSurviveAPowerLossAtEveryDiskOperation(t *testing.T) {
	for number, isComplete := 1, false; !isComplete; number++ {
		for seed := range uint64(4) {
			f, replicas := newFixture(t, 1)
			r, random := replicas[0], rand.New(rand.NewPCG(seed, uint64(number)))
			crashNumber := r.disk.OperationCount() + number
			r.disk.InjectErrors(func(operation memfs.Operation) error {
				if operation.Number == crashNumber {
					r.disk.Crash(random)
				}
				return nil
			})
			isComplete = writeUntilFailure(f, r) == nil
			r.restart()
			end := r.acknowledged
			f.setJournalState(cluster.Sealed, end)
			var expected []int64
			for sequence := range int64(end) {
				if sequence/2%2 == 1 {
					expected = append(expected, sequence+1)
				}
			}
			r.requireTimes(1, 1, end, expected...)
		}
	}
}

func TestFailedSyncIsNeitherAcknowledgedNorRetried(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.append(f.makeRecord(false, 0))
	r.disk.FailOperation(r.disk.OperationCount()+2, syscall.EIO) // The operation after the write.
	for range 2 {
		require.NoError(t, r.queue(f.makeRecord(false, 0)))
		if err := r.sync(); !errors.Is(err, syscall.EIO) || r.acknowledged != 1 {
			t.Fatalf("err=%v acknowledged=%d, expected EIO and 1", err, r.acknowledged)
		}
	}
}

func TestResentRecordIsStoredOnce(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r, records := replicas[0], []*pb.Record{f.makeRecord(false, 0), f.makeRecord(true, 0)}
	r.append(records[0])
	require.NoError(t, r.connect(0))
	r.appendCommitted(records...)
	r.requireTimes(0, 1, 2, 1, 2)
}

func TestGapInASliceIsAnErrorUntilRepairFillsIt(t *testing.T) {
	f, replicas := newFixture(t, 2)
	records := []*pb.Record{f.makeRecord(true, 0), f.makeRecord(true, 0), f.makeRecord(true, 0)}
	replicas[0].appendCommitted(records...)
	r := replicas[1]
	r.append(records[0])
	require.NoError(t, r.connect(2))
	r.append(records[2])
	f.setJournalState(cluster.Sealed, 3)
	if times, err := r.readTimes(0, 1, 3); !series.HasCode(err, series.CodeUnavailable) || r.IsCaughtUp() {
		t.Fatalf("times=%v err=%v, expected a refusal of a replica that is not caught up", times, err)
	}
	r.repairFrom(replicas[0])
	r.requireTimes(0, 1, 3, 1, 2, 3)
}

func TestStatusCountsAQueuedRecordAsMissingOnlyOnceItIsOverdue(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	f.makeRecord(false, 0) // The replica never receives it.
	require.NoError(t, r.connect(1))
	require.NoError(t, r.queue(f.makeRecord(false, 0)))
	_, err := r.Handle(r.session, &pb.AppendRequest{Commit: 2})
	require.NoError(t, err)
	for _, expected := range []uint64{1, 1, 2} {
		require.Equal(t, expected, r.GetStatus().Journals[0].MissingRecordCount)
		require.Equal(t, 2-expected, r.GetStatus().Journals[0].QueuedRecordCount)
		r.SampleCommits()
	}
	require.False(t, r.IsCaughtUp(), "the record from before the session is not queued")
	require.NoError(t, r.sync())
	require.Equal(t, uint64(1), r.GetStatus().Journals[0].MissingRecordCount)
}

func TestSealedJournalSurvivesTheReplacementOfEveryDiskInTurn(t *testing.T) {
	f, replicas := newFixture(t, 2)
	replicas[0].appendCommitted(f.makeRecord(true, 1), f.makeRecord(true, 0), f.makeRecord(false, 0))
	f.release(1, 1)
	replicas[0].maintain()
	f.setJournalState(cluster.Sealed, 3)
	for _, member := range []int{1, 0, 1} {
		r := replicas[member]
		r.restartEmpty()
		r.repairFrom(replicas[1-member])
		if r.maintain(); !r.IsCaughtUp() {
			t.Fatalf("status=%v, expected member %d to have caught up", r.GetStatus(), member)
		}
		r.restart()
		r.requireTimes(0, 1, 3, 2, 3)
	}
}

func TestDamagedSegmentFileIsAnErrorAndIsReplacedFromAPeer(t *testing.T) {
	for name, detect := range map[string]func(*replica){
		"read": func(r *replica) {
			if times, err := r.readTimes(0, 1, 1); err == nil {
				t.Fatalf("times=%v from a damaged file, expected an error", times)
			}
		},
		"scrub": func(r *replica) { r.Scrub() },
	} {
		f, replicas := newFixture(t, 2)
		written := f.makeRecord(true, 0)
		for _, r := range replicas {
			r.appendCommitted(written)
			r.maintain()
		}
		r := replicas[0]
		r.flipLastBit(r.listFiles("segment-")[0])
		if detect(r); r.IsCaughtUp() {
			t.Fatalf("the replica is caught up after a %s, expected it to miss the segment", name)
		}
		r.repairFrom(replicas[1])
		r.requireTimes(0, 1, 1, 1)
	}
}

func TestReplicaIsCaughtUpOnlyOnceRepairedFreedSpansAreDurable(t *testing.T) {
	f, replicas := newFixture(t, 2)
	replicas[0].appendCommitted(f.makeRecord(true, 0))
	f.release(0, 1)
	replicas[0].maintain()
	r := replicas[1]
	require.NoError(t, r.connect(1))
	r.repairFrom(replicas[0])
	var syncCount int
	r.disk.InjectErrors(func(operation memfs.Operation) error {
		if operation.Method == "SyncDirectory" {
			if syncCount++; r.IsCaughtUp() {
				t.Error("the replica is caught up before the freed spans are durable")
			}
		}
		return nil
	})
	if r.maintain(); syncCount != 1 || !r.IsCaughtUp() {
		t.Fatalf("syncCount=%d IsCaughtUp=%t, expected 1 and true", syncCount, r.IsCaughtUp())
	}
}

func TestDiskIdentityIsStableAndRefusesAnotherOwner(t *testing.T) {
	_, replicas := newFixture(t, 2)
	r := replicas[0]
	const created = 77
	require.NoError(t, diskid.Write(r.directory, r.config.ID, clusterID, created))
	r.restart()
	if actual, err := diskid.Read(r.directory, r.config.ID, clusterID); err != nil || actual != created {
		t.Fatalf("diskID=%x err=%v after a restart, expected %x", actual, err, created)
	}
	_, memberError := diskid.Read(r.directory, replicas[1].config.ID, clusterID)
	_, clusterError := diskid.Read(r.directory, r.config.ID, clusterID+1)
	for _, err := range []error{memberError, clusterError} {
		if err == nil || !strings.Contains(err.Error(), "belongs to replica a/0") {
			t.Errorf("err=%v, expected it to name the disk's owner", err)
		}
	}
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	_, replicas := newFixture(t, 1)
	r := replicas[0]
	for _, malformed := range []*pb.Record{{Sequence: 2, Segment: 1}, {Sequence: 1}, {Sequence: 1, Segment: 2}, {Sequence: 1, Segment: 1, Commit: 1}} {
		if err := r.queue(malformed); !series.HasCode(err, series.CodeInvalid) {
			t.Errorf("record %v returned %v, expected code %s", malformed, err, series.CodeInvalid)
		}
	}
	superseded := r.session
	require.NoError(t, r.connect(0))
	if _, err := r.Handle(superseded, &pb.AppendRequest{}); err == nil || r.IsCurrent(superseded) {
		t.Errorf("a superseded session returned %v, expected an error", err)
	}
}

func TestRecoveryKeepsOnlyUncommittedRecordsInMemory(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.append(f.makeRecord(true, 1), f.makeRecord(false, 0))
	uncommitted := f.makeRecord(false, 0)
	r.append(uncommitted)
	r.limitMemory()
	require.Less(t, r.getMemoryBytes(), int64(len(uncommitted.Body)+200))
	require.Equal(t, uncommitted.Body, r.seal().Tail[0].Body)
}
