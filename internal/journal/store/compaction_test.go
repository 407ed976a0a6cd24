package store_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/test/expectedfailure"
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

// A replica with about 5% of a core copies records more slowly than they arrive.
func TestKnownIssueReleasedRecordsStayIfCopiesAreSlowerThanWrites(t *testing.T) {
	// Half of the records stay unreleased, so their copies need 1.5 times the time in which they arrive.
	const recordInterval, copyTimePerRecord = time.Second, 3 * time.Second
	f, replicas := newFixture(t, 1)
	r, start := replicas[0], time.Unix(1, 0)
	now, lastWrittenAt := start, map[string]time.Time{}
	var maxAge time.Duration
	for sequence := uint64(1); now.Sub(start) < 5*time.Minute; now = now.Add(recordInterval) {
		r.disk.InjectErrors(func(operation memfs.Operation) error {
			if operation.Method == "WriteAt" {
				lastWrittenAt[operation.Name] = now
			}
			return nil
		})
		for ; time.Duration(sequence)*recordInterval <= now.Sub(start); sequence++ {
			r.appendCommitted(f.makeRecord(true, uint32(sequence%2)))
			f.release(0, sequence)
		}
		copyTimePerFile := copyTimePerRecord * time.Duration(sequence) / time.Duration(max(len(lastWrittenAt), 1))
		r.disk.InjectErrors(func(operation memfs.Operation) error {
			if operation.Method == "WriteAt" && strings.HasPrefix(operation.Name, "log-") && strings.Contains(operation.Name, vfs.TemporarySuffix) {
				now = now.Add(copyTimePerFile)
			}
			return nil
		})
		require.NoError(t, r.Maintain(now))
		for _, name := range r.listFiles("log-") {
			if writtenAt, hasReleasedRecords := lastWrittenAt[name]; hasReleasedRecords {
				maxAge = max(maxAge, now.Sub(writtenAt))
			}
		}
	}
	var err error
	if maxAge > time.Minute {
		err = fmt.Errorf("released records stayed for %v", maxAge)
	}
	expectedfailure.RequireFailure(t, err, "released records stayed")
}
