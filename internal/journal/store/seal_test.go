package store_test

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

func requireSealed(t *testing.T, operation string, err error) {
	t.Helper()
	if !errors.Is(err, store.ErrSealed) {
		t.Fatalf("%s returned %v, expected %v", operation, err, store.ErrSealed)
	}
}

func requireEnd(t *testing.T, expected uint64, replies ...*pb.SealResponse) protocol.Seal {
	t.Helper()
	seal, err := protocol.DecideSeal(0, replies)
	if err != nil || seal.End != expected {
		t.Fatalf("End=%d err=%v, expected End=%d", seal.End, err, expected)
	}
	return seal
}

func TestSealReplyFencesEveryRequestOfTheWriter(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r, first := replicas[0], f.makeRecord(true, 0)
	r.append(first)
	r.seal()
	requireSealed(t, "the first record of a new segment", r.queue(f.makeRecord(false, 0)))
	requireSealed(t, "a duplicate record", r.queue(first))
	_, err := r.Handle(r.session, &pb.AppendRequest{Round: 1})
	requireSealed(t, "a read barrier", err)
	requireSealed(t, "a new connection", r.connect(0))
}

func TestQueuedDuplicateIsNotAcknowledgedAfterTheSeal(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r, first := replicas[0], f.makeRecord(false, 0)
	r.append(first)
	require.NoError(t, r.connect(0))
	require.NoError(t, r.queue(first))
	r.acknowledged = 0
	r.seal()
	if require.NoError(t, r.sync()); r.acknowledged != 0 {
		t.Fatalf("acknowledged=%d, expected 0", r.acknowledged)
	}
}

func TestRecordThatIsBeingSyncedDuringTheSealIsNotAcknowledged(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	var reply *pb.SealResponse
	r.disk.InjectErrors(func(operation memfs.Operation) error {
		if operation.Method == "Sync" {
			reply = r.seal()
		}
		return nil
	})
	if r.append(f.makeRecord(false, 0)); reply == nil || len(reply.Tail) != 0 || r.acknowledged != 0 {
		t.Fatalf("reply=%v acknowledged=%d, expected an empty tail and no acknowledgement", reply, r.acknowledged)
	}
}

func TestFenceOutlivesTheDiskAndTheJournal(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	f.setJournalState(cluster.Sealing, 0)
	r.restartEmpty()
	requireSealed(t, "connecting to an empty disk", r.connect(0))
	f.changeState(func(state *cluster.State) { delete(state.Journals, journalID) })
	requireSealed(t, "connecting after the deletion", r.connect(0))
	r.restart()
	requireSealed(t, "connecting after the deletion and a restart", r.connect(0))
}

func TestRestartedReplicaAbstainsUntilTheWriterNamesItsCommitIndex(t *testing.T) {
	f, replicas := newFixture(t, 2)
	for _, r := range replicas {
		r.restartEmpty()
	}
	require.NoError(t, replicas[1].connect(5))
	f.setJournalState(cluster.Sealing, 0)
	if reply := replicas[0].seal(); !reply.Abstains {
		t.Errorf("reply=%v without a reconnect, expected an abstention", reply)
	}
	if reply := replicas[1].seal(); reply.Abstains || reply.Commit != 5 {
		t.Errorf("reply=%v after a reconnect, expected a vote with Commit=5", reply)
	}
}

func TestReplicaThatRestartsDuringASealAbstainsUntilAttested(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	f.setJournalState(cluster.Sealing, 0)
	r.restart()
	requireSealed(t, "connecting", r.connect(0))
	if !r.seal().Abstains || r.IsCaughtUp() {
		t.Fatal("the replica votes or is caught up, expected it to abstain")
	}
	if count := r.Attest(); count != 1 || r.seal().Abstains || !r.seal().Attested {
		t.Fatalf("Attest returned %d and reply=%v, expected 1 and an attested vote", count, r.seal())
	}
}

func TestOldDiskCannotShortenTheJournal(t *testing.T) {
	f, replicas := newFixture(t, 3)
	oldDisk, acknowledged := replicas[0].disk.Clone(), f.makeRecord(false, 0)
	replicas[0].append(acknowledged)
	replicas[1].append(acknowledged)
	replicas[0].disk = oldDisk
	replicas[0].open()
	if seal, err := protocol.DecideSeal(0, []*pb.SealResponse{replicas[0].seal(), nil, replicas[2].seal()}); !errors.Is(err, protocol.ErrNoSealQuorum) {
		t.Fatalf("End=%d err=%v without the intact copy, expected %v", seal.End, err, protocol.ErrNoSealQuorum)
	}
	requireEnd(t, 1, replicas[0].seal(), replicas[1].seal(), replicas[2].seal())
}

func TestRecordCarriesTheCommitIndexOverAGap(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.append(f.makeRecord(false, 0))
	r.flipLastBit("log-0")
	r.append(f.makeRecord(false, 0))
	r.restart()
	requireEnd(t, 2, r.seal())
}

func TestFreedRecordsAreNotAGapForTheSeal(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.appendCommitted(f.makeRecord(false, 0), f.makeRecord(true, 0))
	f.release(0, 2)
	r.maintain()
	if r.restart(); len(r.listFiles("log-")) != 0 {
		t.Fatalf("files=%v, expected no log", r.listFiles(""))
	}
	requireEnd(t, 2, r.seal())
}

func TestCopiedTailSurvivesTheLossOfItsOnlySource(t *testing.T) {
	f, replicas := newFixture(t, 3)
	replicas[0].append(f.makeRecord(false, 0))
	seal := requireEnd(t, 1, replicas[0].seal(), replicas[1].seal(), nil)
	require.NoError(t, replicas[1].StoreTail(t.Context(), &pb.StoreTailRequest{Journal: uint64(journalID), Revision: journalRevision, Records: seal.Tail}))
	f.setJournalState(cluster.Sealed, seal.End)
	replicas[1].restart()
	replicas[1].requireTimes(0, 1, 1, 1)
}

func TestRecordsPastTheEndAreNeverRead(t *testing.T) {
	f, replicas := newFixture(t, 2)
	records := []*pb.Record{f.makeRecord(false, 0), f.makeRecord(true, 0)}
	for _, r := range replicas {
		r.append(records...)
	}
	f.setJournalState(cluster.Sealed, 1)
	replicas[1].restart()
	for _, r := range replicas {
		r.requireTimes(0, 1, 1, 1)
	}
}

func TestTailOfSeveralSyncsIsDurableWhenStoreTailReturns(t *testing.T) {
	const recordCount = 5
	body := make([]byte, 8<<20)
	for range 10 {
		_, replicas := newFixture(t, 1)
		r := replicas[0]
		request := &pb.StoreTailRequest{Journal: uint64(journalID), Revision: journalRevision}
		for index := range uint64(recordCount) {
			request.Records = append(request.Records, &pb.Record{Sequence: index + 1, Segment: 1, Body: body})
		}
		var isStored atomic.Bool
		var driver sync.WaitGroup
		driver.Go(func() {
			for !isStored.Load() && r.sync() == nil {
				runtime.Gosched()
			}
		})
		err := r.StoreTail(t.Context(), request)
		actual := len(r.seal().Tail)
		isStored.Store(true)
		driver.Wait()
		if err != nil || actual != recordCount {
			t.Fatalf("%d records are durable with err=%v, expected %d", actual, err, recordCount)
		}
	}
}

func TestUnreadableLogFileCannotShortenTheJournal(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.append(f.makeRecord(false, 0))
	f.setJournalState(cluster.Sealing, 0)
	r.disk.InjectErrors(func(operation memfs.Operation) error {
		if operation.Method == "ReadAt" && sharedlog.IsLogFile(operation.Name) {
			return syscall.EIO
		}
		return nil
	})
	r.disk.Crash(f.random)
	r.open()
	require.Zero(t, r.Attest())
	require.NoError(t, r.tryMaintain())
	_, err := r.Seal(&pb.SealRequest{Journal: uint64(journalID), Revision: journalRevision})
	require.ErrorContains(t, err, "cannot read")

	r.restart()
	requireEnd(t, 1, r.seal())
}
