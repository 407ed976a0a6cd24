package storeset

import (
	"context"
	"fmt"
	"sync"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const maxConcurrentLookups = 32

type uploadBatchKey struct{}

// UploadBatch defers the check that follows each Put of an immutable object, so that a commit has one for all its uploads. It is safe for concurrent use.
type UploadBatch struct {
	mutex   sync.Mutex
	set     *Set
	names   []string
	failure error
}

// WithUploadBatch returns a context whose uploads count as durable only after UploadBatch.Confirm.
func WithUploadBatch(ctx context.Context) (context.Context, *UploadBatch) {
	batch := new(UploadBatch)
	return context.WithValue(ctx, uploadBatchKey{}, batch), batch
}

// Confirm checks the uploads that have ended since its previous call. After a failure, each later call fails too. Calls must not overlap.
func (b *UploadBatch) Confirm(ctx context.Context) error {
	b.mutex.Lock()
	set, names := b.set, b.names
	b.names = nil
	b.mutex.Unlock()
	if b.failure == nil && len(names) > 0 {
		b.failure = set.confirmUploads(ctx, names)
	}
	return b.failure
}

// confirmOrDefer follows the upload of the object name.
func (s *Set) confirmOrDefer(ctx context.Context, name string) error {
	if !immutablePattern.MatchString(name) {
		return nil
	}
	batch, isDeferred := ctx.Value(uploadBatchKey{}).(*UploadBatch)
	if !isDeferred {
		return s.confirmUploads(ctx, []string{name})
	}
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	batch.set, batch.names = s, append(batch.names, name)
	return nil
}

// confirmUploads fails if an object has gone to a server without its volume, which loses it when the volume returns. The first
// request shows that the volume is still missing, and the lookups that it has returned since an upload.
// It omits a store that can leave: the next checkpoint excludes that, and its join copies the object.
func (s *Set) confirmUploads(ctx context.Context, names []string) error {
	state := s.configStore.Snapshot()
	list := s.GetList(state)
	for _, store := range list.Select(cluster.StoreSynchronized) {
		if list.MayLeave(store.Name) {
			continue
		}
		return s.CallEach(ctx, []cluster.Store{store}, func(ctx context.Context, member *Member) error {
			if err := s.checkVolume(ctx, member, state, store); err != nil {
				return err
			}
			return s.scheduler.ForEach(ctx, len(names), maxConcurrentLookups, func(ctx context.Context, index int) error {
				isPresent, err := objectstore.HasObject(ctx, member, names[index])
				if err == nil && !isPresent {
					return storeFailure{member.Name, fmt.Errorf("it lacks the object %q, which it has just accepted", names[index])}
				}
				return err
			})
		})
	}
	return nil
}

// checkVolume returns ErrOutdated if the last synchronized store is empty.
func (s *Set) checkVolume(ctx context.Context, m *Member, state *cluster.State, store cluster.Store) error {
	if len(state.Stores.Stores) > 0 {
		return s.requireMembership(ctx, m, makeExpectation(state, store, true))
	}
	if m.LocationDigest == "" {
		return nil
	}
	isUsed, err := objectstore.HasObject(ctx, m, LocationPrefix+m.LocationDigest)
	if isUsed {
		m.hasHadLocation.Store(true)
	} else if err == nil && !m.hasHadLocation.Load() { // A node stores that object only after it has begun to flush.
		return m.CheckHead(ctx, state, 0)
	}
	return m.reportOutdated(expectation{}, isUsed, err)
}
