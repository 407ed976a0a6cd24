package store_test

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

// restartWithEarlySeal follows a power loss. It returns nil if the recovery publishes no tails.
func (r *replica) restartWithEarlySeal(onPublish func()) (response *pb.SealResponse) {
	r.disk.Crash(r.fixture.random)
	directory, err := r.disk.Open()
	require.NoError(r.fixture.t, err)
	recovery, err := store.RecoverTailsFirst(directory, r.config, func(tails store.Tails) {
		response = tails.MakeSealResponse(journalID)
		onPublish()
	})
	require.NoError(r.fixture.t, err)
	r.Store, r.directory = recovery.OpenStore(0, r.fixture.state), directory
	return response
}

// writeWithLateCommits is writeUntilFailure with up to five uncommitted records, which can be in several files.
func writeWithLateCommits(f *fixture, r *replica, random *rand.Rand) {
	var commit uint64
	for index := range 30 {
		next := f.makeRecord(index%7 == 6, uint32(index/7%2))
		commit = max(commit, next.Commit-min(next.Commit, random.Uint64N(5)))
		next.Commit = commit
		if r.queue(next) != nil || r.sync() != nil {
			return
		}
		f.release(0, commit)
		if index%4 == 3 && r.tryMaintain() != nil {
			return
		}
	}
}

func TestEarlySealHasEveryRecordOfTheFullOneAfterAPowerLossAtEveryDiskOperation(t *testing.T) {
	for number, hasCrashed := 1, true; hasCrashed; number++ {
		for seed := range uint64(4) {
			f, replicas := newFixture(t, 1)
			r, random := replicas[0], rand.New(rand.NewPCG(seed, uint64(number)))
			r.config.LogFileBytes = 300
			r.restart()
			require.NoError(t, r.connect(0))
			crashNumber := r.disk.OperationCount() + number
			r.disk.InjectErrors(func(operation memfs.Operation) error {
				if operation.Number == crashNumber {
					r.disk.Crash(random)
				}
				return nil
			})
			writeWithLateCommits(f, r, random)
			hasCrashed = r.disk.OperationCount() >= crashNumber
			r.disk.InjectErrors(nil)

			early := r.restartWithEarlySeal(func() {})
			full := r.seal()
			require.True(t, early.Abstains)
			// The summary of a torn write can have the commit index of a record that is lost.
			require.GreaterOrEqual(t, early.Commit, full.Commit)
			require.LessOrEqual(t, early.Commit, r.acknowledged)
			for full.Commit = early.Commit; len(full.Tail) > 0 && full.Tail[0].Sequence <= early.Commit; {
				full.Tail = full.Tail[1:]
			}
			require.True(t, proto.Equal(full, early), "number=%d seed=%d: early=%v, expected %v", number, seed, early, full)
			require.GreaterOrEqual(t, early.Commit+uint64(len(early.Tail)), r.acknowledged)
		}
	}
}

func TestEarlySealReadsASmallPartOfTheLog(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.config.LogFileBytes, r.config.QuotaBytes = 16<<10, 1<<30
	r.restart()
	require.NoError(t, r.connect(0))
	for len(r.listFiles("log-")) < 20 {
		r.append(f.makeRecord(false, 0, 1))
	}
	var readBytes atomic.Int64
	var earlyBytes int64
	r.disk.InjectErrors(func(operation memfs.Operation) error {
		readBytes.Add(int64(operation.SizeBytes))
		return nil
	})
	early := r.restartWithEarlySeal(func() { earlyBytes = readBytes.Load() })
	require.Equal(t, r.acknowledged-1, early.Commit)
	require.Len(t, early.Tail, 1)
	require.Less(t, earlyBytes, r.config.LogFileBytes)
}

func TestNoEarlySealOmitsAnUnreadableFile(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.append(f.makeRecord(false, 0))
	r.disk.InjectErrors(func(operation memfs.Operation) error {
		if operation.Method == "ReadAt" && strings.HasPrefix(operation.Name, "log-") {
			return syscall.EIO
		}
		return nil
	})
	require.Nil(t, r.restartWithEarlySeal(func() {}))
}
