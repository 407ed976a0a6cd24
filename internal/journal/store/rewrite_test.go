package store_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

var firstRecordRequest = &pb.ReadSliceRequest{Journal: uint64(journalID), Epoch: 1, Span: &pb.Span{First: 1, Last: 1}}

func discardResponse(*pb.ReadSliceResponse) error { return nil }

func TestRewriteForAReaderDoesNotWaitForAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, replicas := newFixture(t, 1)
		replicas[0].appendCommitted(f.makeRecord(true, 0))
		ctx := admission.WithController(t.Context(), admission.NewController(task.System, 1))
		isDone := make(chan struct{})
		defer close(isDone)
		go func() {
			_ = admission.RunInClass(ctx, admission.Flush, func(context.Context) error {
				<-isDone
				return nil
			})
		}()
		synctest.Wait()

		start := time.Now()
		require.NoError(t, replicas[0].ReadSlice(ctx, firstRecordRequest, discardResponse))
		require.Zero(t, time.Since(start))
	})
}

func TestCanceledReaderStops(t *testing.T) {
	f, replicas := newFixture(t, 1)
	replicas[0].appendCommitted(f.makeRecord(true, 0))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, replicas[0].ReadSlice(ctx, firstRecordRequest, discardResponse), context.Canceled)
}

func TestCanceledReadersDoNotWaitForAStalledDisk(t *testing.T) {
	const segmentCount, readersPerSegment, maxConcurrentDecodes = 10, 20, 6
	synctest.Test(t, func(t *testing.T) {
		f, replicas := newFixture(t, 1)
		r := replicas[0]
		for range segmentCount {
			r.appendCommitted(f.makeRecord(true, 0))
		}
		f.setJournalState(cluster.Sealed, segmentCount)
		directory := r.reopenWithBlockingFS(segmentCount)
		defer close(directory.resume)

		ctx, cancel := context.WithCancel(t.Context())
		var runningCount atomic.Int64
		for index := range uint64(segmentCount * readersPerSegment) {
			sequence := index%segmentCount + 1
			request := &pb.ReadSliceRequest{Journal: uint64(journalID), Epoch: 1, Span: &pb.Span{First: sequence, Last: sequence}}
			runningCount.Add(1)
			go func() {
				defer runningCount.Add(-1)
				_ = r.ReadSlice(ctx, request, discardResponse)
			}()
		}
		synctest.Wait()
		cancel()
		synctest.Wait()
		require.EqualValues(t, maxConcurrentDecodes, runningCount.Load(), "only the readers that write a file may remain")
	})
}

// slowLogFS delays the opening of log files.
type slowLogFS struct {
	vfs.FS
	delay time.Duration
}

func (s slowLogFS) Open(name string) (vfs.File, error) {
	if strings.HasPrefix(name, "log-") {
		time.Sleep(s.delay)
	}
	return s.FS.Open(name)
}

func TestRewritesForReadersTakeHalfOfAProcessorWhileAppendsAreLate(t *testing.T) {
	const segmentCount, rewriteTime = 4, 100 * time.Millisecond
	measureReads := func(areAppendsLate bool) (duration time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			f, replicas := newFixture(t, 1)
			r := replicas[0]
			for range segmentCount {
				r.appendCommitted(f.makeRecord(true, 0))
			}
			f.setJournalState(cluster.Sealed, segmentCount)
			r.reopenOn(slowLogFS{r.directory, rewriteTime})
			r.SetAppendsLate(areAppendsLate)
			start := time.Now()
			var readers sync.WaitGroup
			for sequence := range uint64(segmentCount) {
				request := &pb.ReadSliceRequest{Journal: uint64(journalID), Epoch: 1, Span: &pb.Span{First: sequence + 1, Last: sequence + 1}}
				readers.Go(func() { assert.NoError(t, r.ReadSlice(t.Context(), request, discardResponse)) })
			}
			readers.Wait()
			duration = time.Since(start)
		})
		return duration
	}
	require.Less(t, measureReads(false), segmentCount*rewriteTime)
	require.GreaterOrEqual(t, measureReads(true), (2*segmentCount-1)*rewriteTime)
}

func TestReaderFinishesABackgroundRewriteThatWaitsForAdmission(t *testing.T) {
	const loadDelay = 15 * time.Millisecond // The slot of the background rewrite expires meanwhile.
	synctest.Test(t, func(t *testing.T) {
		f, replicas := newFixture(t, 1)
		r := replicas[0]
		r.config.MemoryLimitBytes = 1
		r.reopenOn(slowLogFS{r.directory, loadDelay})
		require.NoError(t, r.connect(0))
		r.appendCommitted(f.makeRecord(true, 0, 1))
		r.EvictRecords()

		var tasks sync.WaitGroup
		defer tasks.Wait()
		ctx := admission.WithController(t.Context(), admission.NewController(task.System, 1))
		r.ListRewrites(ctx, time.Unix(1, 0))
		rewrite := r.ListRewrites(ctx, time.Unix(10, 0))[0]
		rewriteErrors := make(chan error, 1)
		tasks.Go(func() { rewriteErrors <- rewrite() })
		synctest.Wait()
		tasks.Go(func() {
			_ = admission.RunInClass(ctx, admission.Flush, func(context.Context) error {
				time.Sleep(time.Second)
				return nil
			})
		})
		time.Sleep(loadDelay + time.Millisecond)
		require.Empty(t, r.listFiles("segment-"))

		start := time.Now()
		r.requireTimes(1, 1, 1, 1)
		require.Zero(t, time.Since(start))
		require.NoError(t, <-rewriteErrors)
		r.requireTimes(0, 1, 1, 1)
	})
}

func TestCongestedReplicaDeletesReleasedRecordsFromItsLogWithinAMinute(t *testing.T) {
	const competingTaskCount = 8000 // Each holds the only slot for 10 ms.
	synctest.Test(t, func(t *testing.T) {
		f, replicas := newFixture(t, 1)
		r := replicas[0]
		r.appendCommitted(f.makeRecord(true, 0), f.makeRecord(true, 1))
		f.release(0, 1)
		ctx := admission.WithController(t.Context(), admission.NewController(task.System, 1))
		for range competingTaskCount {
			go func() {
				_ = admission.RunInClass(ctx, admission.Maintenance, func(context.Context) error {
					<-ctx.Done()
					return nil
				})
			}()
		}
		go task.System.Repeat(ctx, time.Second, func() { assert.NoError(t, r.Maintain(time.Now())) })
		go task.System.Repeat(ctx, time.Second, func() {
			for _, rewrite := range r.ListRewrites(ctx, time.Now()) {
				assert.NoError(t, rewrite())
			}
		})
		time.Sleep(time.Minute)
		require.Empty(t, r.listFiles("log-"))
		r.requireTimes(1, 2, 2, 2)
	})
}
