package storeset

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	maxConcurrentLookups = 32
	// Without the config store, one upload of the audit log in each auditRevisionRetryDelay waits for auditRevisionTimeout.
	auditRevisionTimeout    = 500 * time.Millisecond
	auditRevisionRetryDelay = 5 * time.Second
)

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

// confirmUploads fails if an object has gone to an empty volume or to an old copy, and so is lost when the right volume returns. The first
// requests show that the volume is still missing, and the lookups that it has returned since an upload.
// No store can be omitted: its volume can return before the next checkpoint, and all stores can lack theirs at once.
func (s *Set) confirmUploads(ctx context.Context, names []string, joinCount uint64) (err error) {
	state := s.configStore.Snapshot()
	list := s.GetList(state)
	stores := slices.DeleteFunc(selectWritable(list), func(store cluster.Store) bool {
		return store.JoinNumber > joinCount // It has not received the uploads.
	})
	if len(stores) == 0 {
		return cluster.ErrStoreJoined
	}
	minRevision := state.Checkpointed.Revision
	switch {
	case s.ReadCheckpointedRevision == nil:
	case strings.HasPrefix(names[0], AuditPrefix):
		minRevision = s.findRevisionForAudit(ctx)
	default:
		if minRevision, err = s.ReadCheckpointedRevision(ctx); err != nil {
			return err
		}
		s.lastRevision.Store(minRevision)
	}
	return s.CallEach(ctx, stores, func(ctx context.Context, member *Member) error {
		store, _ := list.FindStore(member.Name)
		expected := makeExpectation(state, store, !list.MayLeave(store.Name))
		checks := []func() error{
			func() error { return s.checkVolume(ctx, member, expected) },
			func() error { return member.checkRevision(ctx, expected, minRevision) },
		}
		if err := s.scheduler.ForEach(ctx, len(checks), len(checks), func(_ context.Context, index int) error { return checks[index]() }); err != nil {
			return err
		}
		return s.scheduler.ForEach(ctx, len(names), maxConcurrentLookups, func(ctx context.Context, index int) error {
			return member.requireUpload(ctx, names[index])
		})
	})
}

// findRevisionForAudit returns the last known checkpointed revision while the config store does not answer, because the audit log must not wait for that.
func (s *Set) findRevisionForAudit(ctx context.Context) int64 {
	if failureTime := s.revisionFailureTime.Load(); failureTime == nil || s.scheduler.Since(*failureTime).Abs() >= auditRevisionRetryDelay {
		readContext, cancel := s.scheduler.WithTimeout(ctx, auditRevisionTimeout)
		defer cancel()
		if revision, err := s.ReadCheckpointedRevision(readContext); err == nil {
			s.lastRevision.Store(revision)
			return revision
		}
		s.revisionFailureTime.Store(new(s.scheduler.Now()))
	}
	return s.lastRevision.Load()
}

// requireUpload counts the absence of the object name as a failed upload, so that a store that keeps losing objects leaves.
func (m *Member) requireUpload(ctx context.Context, name string) error {
	isPresent, err := objectstore.HasObject(ctx, m, name)
	if isPresent || err != nil {
		return err
	}
	return m.recordUpload(storeFailure{m.Name, fmt.Errorf("it lacks the object %q, which it has just accepted", name)}, 1)
}

// checkRevision returns ErrOutdated if the store is a copy from before the checkpoint of minRevision. A current store costs only a listing.
func (m *Member) checkRevision(ctx context.Context, expected expectation, minRevision int64) (err error) {
	if minRevision = max(minRevision, expected.minRevision); minRevision == 0 || !expected.store.IsSelfSufficient() {
		return nil
	}
	var entries []checkpoint.Entry
	for range checkpoint.ListAttempts {
		if entries, err = checkpoint.List(ctx, m); err != nil {
			return err
		}
		if head, isFound := checkpoint.FindHead(entries, expected.state); isFound && head.Version.Revision >= minRevision {
			return nil
		}
	}
	expected.minRevision = minRevision
	return m.checkEntries(ctx, expected, entries)
}

// checkVolume returns ErrOutdated if the store is empty.
func (s *Set) checkVolume(ctx context.Context, m *Member, expected expectation) error {
	if expected.store.State == cluster.StoreJoining && !expected.store.HasJoinProgress() {
		return nil // It receives uploads before its membership, and no root is copied before the first progress.
	}
	if expected.isListed {
		return s.requireMembership(ctx, m, expected)
	}
	if m.LocationDigest == "" {
		return nil
	}
	isUsed, err := objectstore.HasObject(ctx, m, LocationPrefix+m.LocationDigest)
	if isUsed {
		m.hasHadLocation.Store(true)
	} else if err == nil && !m.hasHadLocation.Load() { // A node stores that object only after it has begun to flush.
		return m.CheckHead(ctx, expected.state, 0)
	}
	return m.reportOutdated(expectation{}, isUsed, err)
}
