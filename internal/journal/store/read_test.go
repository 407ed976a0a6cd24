package store_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// blockingFS reports the creation of each segment file, and blocks it until resume is closed.
type blockingFS struct {
	vfs.FS
	created chan string
	resume  chan struct{}
}

func (b blockingFS) Create(name string) (vfs.File, error) {
	if strings.HasPrefix(name, "segment-") {
		b.created <- name
		<-b.resume
	}
	return b.FS.Create(name)
}

func (r *replica) reopenOn(directory vfs.FS) {
	r.Close()
	var err error
	r.Store, err = store.Open(directory, r.config, r.fixture.state)
	require.NoError(r.fixture.t, err)
}

func (r *replica) reopenWithBlockingFS(maxBlockedFiles int) blockingFS {
	directory := blockingFS{r.directory, make(chan string, maxBlockedFiles), make(chan struct{})}
	r.reopenOn(directory)
	return directory
}

func TestReadersOfOneJournalRewriteDifferentSegmentsAtOnce(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.appendCommitted(f.makeRecord(true, 0, 1), f.makeRecord(true, 0, 1))
	f.setJournalState(cluster.Sealed, 2)
	directory := r.reopenWithBlockingFS(2)

	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(directory.resume)
	for rangeIndex := range uint32(2) {
		readers.Go(func() { r.requireTimes(rangeIndex, 1, 2, 1, 2) })
		select {
		case <-directory.created:
		case <-time.After(10 * time.Second):
			t.Fatalf("the reader of range %d started no rewrite", rangeIndex)
		}
	}
}

func TestStalledReadersHoldBoundedMemoryAndYieldItToOthers(t *testing.T) {
	const stalledReaderCount = 300
	synctest.Test(t, func(t *testing.T) {
		r, _, _ := newLargeFileFixture(t)
		request := &pb.ReadSliceRequest{Journal: uint64(journalID), Epoch: 1, Span: &pb.Span{First: 2, Last: 2}, AcceptsParts: true}
		var unsentBytes atomic.Int64
		for range stalledReaderCount {
			go func() {
				connection, disconnect := context.WithCancel(t.Context())
				defer disconnect()
				_ = r.ReadSlice(budget.WithInterrupt(t.Context(), disconnect), request, func(response *pb.ReadSliceResponse) error {
					unsentBytes.Add(int64(response.SizeVT()))
					<-connection.Done()
					return connection.Err()
				})
			}()
		}
		synctest.Wait()
		require.Less(t, unsentBytes.Load(), int64(128<<20))
		require.NoError(t, r.ReadSlice(t.Context(), request, discardResponse))
	})
}

func TestReadersOnASaturatedLinkAreNotDisconnected(t *testing.T) {
	const readerCount, transferDuration = 200, 4 * time.Second
	synctest.Test(t, func(t *testing.T) {
		r, _, _ := newLargeFileFixture(t)
		request := &pb.ReadSliceRequest{Journal: uint64(journalID), Epoch: 1, Span: &pb.Span{First: 2, Last: 2}, AcceptsParts: true}
		var failureCount atomic.Int64
		var readers sync.WaitGroup
		for range readerCount {
			readers.Go(func() {
				delayFirstResponse := sync.OnceFunc(func() { time.Sleep(transferDuration) })
				err := r.ReadSlice(t.Context(), request, func(*pb.ReadSliceResponse) error {
					delayFirstResponse()
					return nil
				})
				if err != nil {
					failureCount.Add(1)
				}
			})
		}
		readers.Wait()
		require.Zero(t, failureCount.Load())
	})
}
