package store_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

const interleavedRecordCount = 41

// newInterleavedFixture returns log files in which range 0 has released all but the records of range 1, which have unreleasedTimes.
func newInterleavedFixture(t *testing.T, isEvicted bool) (r *replica, unreleasedTimes []int64) {
	f, replicas := newFixture(t, 1)
	r = replicas[0]
	for sequence := int64(1); sequence <= interleavedRecordCount; sequence++ {
		if sequence%5 == 1 {
			r.appendCommitted(f.makeRecord(true, 1))
			unreleasedTimes = append(unreleasedTimes, sequence)
		} else {
			r.appendCommitted(f.makeRecord(true, 0))
		}
	}
	if isEvicted {
		r.restart()
	}
	f.release(0, interleavedRecordCount)
	return r, unreleasedTimes
}

// maintainWithoutRewrites models one minute of a replica whose rewrites get no processor time.
func (r *replica) maintainWithoutRewrites() error {
	for second := range int64(60) {
		if err := r.Maintain(time.Unix(1+second, 0)); err != nil {
			return err
		}
	}
	return nil
}

func TestReleasedRecordsLeaveTheLogWithinAMinuteWithoutRewrites(t *testing.T) {
	for _, isEvicted := range []bool{false, true} {
		r, expected := newInterleavedFixture(t, isEvicted)
		initialBytes := r.GetStatus().LogBytes
		require.NoError(t, r.maintainWithoutRewrites())
		require.Less(t, r.GetStatus().LogBytes, initialBytes/2)
		r.requireTimes(1, 1, interleavedRecordCount, expected...)
		r.fixture.release(1, interleavedRecordCount)
		r.requireNoUsage()
	}
}

func TestRecordsSurviveAPowerLossAtEveryDiskOperationOfACompaction(t *testing.T) {
	for number, isComplete := 1, false; !isComplete; number++ {
		r, expected := newInterleavedFixture(t, true)
		crashNumber := r.disk.OperationCount() + number
		r.disk.InjectErrors(func(operation memfs.Operation) error {
			if operation.Number == crashNumber {
				r.disk.Crash(rand.New(rand.NewPCG(1, uint64(number))))
			}
			return nil
		})
		isComplete = r.maintainWithoutRewrites() == nil
		r.restart()
		r.fixture.setJournalState(cluster.Sealed, interleavedRecordCount)
		r.requireTimes(1, 1, interleavedRecordCount, expected...)
	}
}

func TestCopiesOfRecordsThatAreRewrittenDuringACompactionAreReleased(t *testing.T) {
	r, expected := newInterleavedFixture(t, true)
	require.NoError(t, r.Maintain(time.Unix(1, 0)))
	r.disk.InjectErrors(func(operation memfs.Operation) error {
		if operation.Method == "WriteAt" {
			r.disk.InjectErrors(nil)
			r.requireTimes(1, 1, interleavedRecordCount, expected...)
		}
		return nil
	})
	require.NoError(t, r.maintainWithoutRewrites())
	require.Zero(t, r.GetStatus().LogBytes)
	r.requireTimes(1, 1, interleavedRecordCount, expected...)
}

func TestRewriteDelayOfASegmentRunsDuringEarlierRewrites(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.appendCommitted(f.makeRecord(true, 0))
	require.NoError(t, r.Maintain(time.Unix(1, 0)))
	require.Len(t, r.ListRewrites(t.Context(), time.Unix(40, 0)), 1)
}
