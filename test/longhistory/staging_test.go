//go:build e2e

package longhistory

import (
	"bytes"
	"context"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

// stagingStore lets the sequential flushes of one stream run without waiting for
// their uploads. It drops what the garbage collector would delete: hints, and the
// short-lived objects of all but the last flushes.
type stagingStore struct {
	objectstore.Store
	uploads       errgroup.Group
	mutex         sync.Mutex
	staged        map[string][]byte
	order         []string
	uploadedBytes int
}

func newStagingStore(objects objectstore.Store) *stagingStore {
	s := &stagingStore{Store: objects, staged: map[string][]byte{}}
	s.uploads.SetLimit(32)
	return s
}

func (s *stagingStore) Put(_ context.Context, name string, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !strings.HasPrefix(name, tree.HintPrefix) {
		s.staged[name] = bytes.Clone(data)
		s.order = append(s.order, name)
	}
	return nil
}

func (s *stagingStore) findStaged(name string) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.staged[name]
}

func (s *stagingStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if data := s.findStaged(name); data != nil {
		return data[offset:][:length], nil
	}
	return s.Store.ReadAt(ctx, name, offset, length)
}

// startUploads uploads or drops all but the last keptCount objects. It must not be called during a flush.
func (s *stagingStore) startUploads(ctx context.Context, keptCount int) {
	for ; len(s.order) > keptCount; s.order = s.order[1:] {
		name := s.order[0]
		data := s.findStaged(name)
		isReachable := strings.HasSuffix(name, "-0") || keptCount == 0
		if isReachable {
			s.uploadedBytes += len(data)
		}
		s.uploads.Go(func() (err error) {
			if isReachable {
				err = s.Store.Put(ctx, name, data)
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			delete(s.staged, name)
			return err
		})
	}
}
