package store_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/store"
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

func (r *replica) reopenWithBlockingFS(t *testing.T, state *cluster.State, maxBlockedFiles int) blockingFS {
	t.Helper()
	r.Close()
	directory := blockingFS{r.directory, make(chan string, maxBlockedFiles), make(chan struct{})}
	var err error
	r.Store, err = store.Open(directory, r.config, state)
	require.NoError(t, err)
	return directory
}

func TestReadersOfOneJournalRewriteDifferentSegmentsAtOnce(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.appendCommitted(f.makeRecord(true, 0, 1), f.makeRecord(true, 0, 1))
	f.setJournalState(cluster.Sealed, 2)
	directory := r.reopenWithBlockingFS(t, f.state, 2)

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
