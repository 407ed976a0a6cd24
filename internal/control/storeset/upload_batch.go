package storeset

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const maxConcurrentLookups = 32

type uploadBatchKey struct{}

// UploadBatch defers the check that follows each Put of an immutable object, so that a commit has one for all its uploads. It is safe for concurrent use.
type UploadBatch struct {
	mutex sync.Mutex
	set   *Set
	names []string
	// joinCount is the lowest cluster.StoreList.JoinCount at the end of an upload.
	joinCount uint64
	failure   error
}

// WithUploadBatch returns a context whose uploads count as durable only after UploadBatch.Confirm.
func WithUploadBatch(ctx context.Context) (context.Context, *UploadBatch) {
	batch := new(UploadBatch)
	return context.WithValue(ctx, uploadBatchKey{}, batch), batch
}

// Confirm checks the uploads that have ended since its previous call. After a failure, each later call fails too. Calls must not overlap.
func (b *UploadBatch) Confirm(ctx context.Context) error {
	b.mutex.Lock()
	set, names, joinCount := b.set, b.names, b.joinCount
	b.names = nil
	b.mutex.Unlock()
	if b.failure == nil && len(names) > 0 {
		b.failure = set.confirmUploads(ctx, names, joinCount)
	}
	return b.failure
}

// confirmOrDefer follows the upload of the object name to each writable store of a list with joinCount.
func (s *Set) confirmOrDefer(ctx context.Context, name string, joinCount uint64) error {
	if !immutablePattern.MatchString(name) {
		return nil
	}
	batch, isDeferred := ctx.Value(uploadBatchKey{}).(*UploadBatch)
	if !isDeferred {
		return s.confirmUploads(ctx, []string{name}, joinCount)
	}
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	if len(batch.names) == 0 || joinCount < batch.joinCount {
		batch.joinCount = joinCount
	}
	batch.set, batch.names = s, append(batch.names, name)
	return nil
}

// confirmUploads fails if an object has gone to a server without its volume, which loses it when the volume returns. The first
// request shows that the volume is still missing, and the lookups that it has returned since an upload.
// No store can be omitted: its volume can return before the next checkpoint, and all stores can lack theirs at once.
func (s *Set) confirmUploads(ctx context.Context, names []string, joinCount uint64) error {
	state := s.configStore.Snapshot()
	list := s.GetList(state)
	stores := slices.DeleteFunc(selectWritable(list), func(store cluster.Store) bool {
		return store.JoinNumber > joinCount // It has not received the uploads.
	})
	if len(stores) == 0 {
		return cluster.ErrStoreJoined
	}
	return s.CallEach(ctx, stores, func(ctx context.Context, member *Member) error {
		// A joining store receives uploads before its membership, which only a recorded progress implies.
		if store, _ := list.FindStore(member.Name); store.State == cluster.StoreSynchronized || store.CopiedRangeCount > 0 {
			if err := s.checkVolume(ctx, member, state, store); err != nil {
				return err
			}
		}
		return s.scheduler.ForEach(ctx, len(names), maxConcurrentLookups, func(ctx context.Context, index int) error {
			return member.requireUpload(ctx, names[index])
		})
	})
}

// requireUpload counts the absence of the object name as a failed upload, so that a store that keeps losing objects leaves.
func (m *Member) requireUpload(ctx context.Context, name string) error {
	isPresent, err := objectstore.HasObject(ctx, m, name)
	if isPresent || err != nil {
		return err
	}
	return m.recordUpload(storeFailure{m.Name, fmt.Errorf("it lacks the object %q, which it has just accepted", name)}, 1)
}

// checkVolume returns ErrOutdated if store is empty.
func (s *Set) checkVolume(ctx context.Context, m *Member, state *cluster.State, store cluster.Store) error {
	if len(state.Stores.Stores) > 0 {
		return s.requireMembership(ctx, m, makeExpectation(state, store, !state.Stores.MayLeave(store.Name)))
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
