package storeset

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	// repairDelay lets one upload repair all the damage that a query finds in an object.
	repairDelay   = time.Second
	repairTimeout = 2 * time.Minute
	// A full queue drops the damage that a query finds. The next read of those bytes finds it again.
	maxQueuedRepairs = 256
	maxPatchBytes    = 32 << 20
)

var repairedObjects = promauto.NewCounterVec(prometheus.CounterOpts{Name: "phasordb_object_store_repairs_total",
	Help: "Missing or damaged objects that were repaired from another object store."}, []string{"store"})

// repair restores one object in target.
type repair struct {
	name           string
	target, source *Member
	// patches has the verified bytes of each damaged blob, by offset. The copy in source can be damaged elsewhere.
	patches map[int64][]byte
	// minSize is the end of the last byte range that has failed.
	minSize int64
}

// repairQueue is safe for concurrent use.
type repairQueue struct {
	hasRepairs task.Signal

	mutex      sync.Mutex
	repairs    []*repair
	patchBytes int
}

func newRepairQueue() *repairQueue { return &repairQueue{hasRepairs: task.NewSignal()} }

// tryAdd returns false if the queue is full. patch is nil for bytes that no check has verified.
func (q *repairQueue) tryAdd(target, source *Member, r *read, patch []byte) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.repairs) >= maxQueuedRepairs || q.patchBytes >= maxPatchBytes {
		return false
	}
	index := slices.IndexFunc(q.repairs, func(queued *repair) bool { return queued.name == r.name && queued.target == target })
	if index < 0 {
		index, q.repairs = len(q.repairs), append(q.repairs, &repair{name: r.name, target: target, source: source, patches: map[int64][]byte{}})
	}
	queued := q.repairs[index]
	queued.minSize = max(queued.minSize, r.offset+int64(r.length))
	if patch != nil {
		q.patchBytes += len(patch) - len(queued.patches[r.offset])
		queued.patches[r.offset] = bytes.Clone(patch)
	}
	q.hasRepairs.Notify()
	return true
}

// performAll empties the queue, and returns the number of objects that it has replaced.
func (q *repairQueue) performAll(ctx context.Context, scheduler task.Scheduler) (repairedCount int, failure error) {
	q.mutex.Lock()
	repairs := q.repairs
	q.repairs, q.patchBytes = nil, 0
	q.mutex.Unlock()
	for _, next := range repairs {
		repairContext, cancel := scheduler.WithTimeout(ctx, repairTimeout)
		isReplaced, err := next.perform(repairContext)
		cancel()
		if err != nil {
			failure = fmt.Errorf("repair object %q: %w", next.name, err)
		} else if isReplaced {
			repairedCount++
			repairedObjects.WithLabelValues(next.target.Name).Inc()
			slog.Warn("repaired a missing or damaged object from another store", "object", next.name, "store", next.target.Name)
		}
	}
	return repairedCount, failure
}

// perform takes the whole copy of the source only if that has its checksum. Otherwise it changes only
// the bytes that are missing or that a check has refuted, so it cannot destroy the only intact copy of a blob.
func (r *repair) perform(ctx context.Context) (isReplaced bool, _ error) {
	data, targetError := objectstore.ReadWhole(ctx, r.target, r.name)
	isUnreadable := errors.Is(r.target.ClassifyFailure(ctx, targetError), ErrUnreadable)
	if targetError != nil && !isUnreadable && !errors.Is(targetError, objectstore.ErrNotFound) {
		return false, targetError
	}
	whole, err := objectstore.ReadWhole(ctx, r.source, r.name)
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil // It was collected meanwhile.
	}
	if err != nil || int64(len(whole)) < r.minSize {
		return false, err
	}
	if wire.HasChecksum(whole) {
		data, isReplaced = whole, !bytes.Equal(data, whole)
	} else if isUnreadable && !isUnreferenced(r.name) { // The source can be damaged outside the bytes that were read.
		return false, targetError
	} else if int64(len(data)) < r.minSize {
		data, isReplaced = append(data, whole[len(data):]...), true
	}
	for offset, patch := range r.patches {
		isReplaced = isReplaced || !bytes.Equal(data[offset:][:len(patch)], patch)
		copy(data[offset:], patch)
	}
	if !isReplaced {
		return false, nil // Another node was faster.
	}
	return true, r.target.Put(ctx, r.name, data)
}

// scheduleRepair takes data, the result of r in source. It fails only during a verification.
func (s *Set) scheduleRepair(ctx context.Context, target, source *Member, r *read, data []byte) error {
	if objectstore.GetCheck(ctx) == nil {
		data = nil
	}
	verified := getVerification(ctx)
	if verified == nil {
		s.repairs.tryAdd(target, source, r, data)
		return nil
	}
	for !verified.repairs.tryAdd(target, source, r, data) {
		if err := verified.performRepairs(ctx, s.scheduler); err != nil {
			return err
		}
	}
	if errors.Is(r.getOutcome(target), ErrUnreadable) { // Each further read of the object would fail only after its retries.
		return verified.performRepairs(ctx, s.scheduler)
	}
	return nil
}

// RunRepairs repairs the damage that reads find, until ctx ends. The node's stores must be confirmed.
func (s *Set) RunRepairs(ctx context.Context) {
	for s.scheduler.Wait(ctx, s.repairs.hasRepairs) && s.scheduler.Sleep(ctx, repairDelay) {
		if _, err := s.repairs.performAll(ctx, s.scheduler); err != nil && ctx.Err() == nil {
			slog.Warn("cannot repair an object; the next read of it retries", "error", err)
		}
	}
}

type verificationKey struct{}

// verification makes the reads of a context prefer member, and wait for its answers.
type verification struct {
	member        *Member
	repairs       *repairQueue
	repairedCount *atomic.Uint64
}

func getVerification(ctx context.Context) *verification {
	verified, _ := ctx.Value(verificationKey{}).(*verification)
	return verified
}

func (v *verification) performRepairs(ctx context.Context, scheduler task.Scheduler) error {
	count, err := v.repairs.performAll(ctx, scheduler)
	v.repairedCount.Add(uint64(count))
	return err
}

// VerifyEach calls verify once for each synchronized store, with a context whose reads go to that store. It repairs what another
// store has intact, and returns the number of those objects. So verify sees only the damage that all stores have.
func (s *Set) VerifyEach(ctx context.Context, verify func(context.Context) error) (repairedCount uint64, _ error) {
	if s.findOnlyMember() != nil {
		return 0, verify(ctx)
	}
	var count atomic.Uint64
	for _, store := range s.SelectStores(cluster.StoreSynchronized) {
		err := performRequest(ctx, store.Name, s.FindMember(store.Name), func(ctx context.Context, member *Member) error {
			verified := &verification{member, newRepairQueue(), &count}
			err := verify(context.WithValue(ctx, verificationKey{}, verified))
			return cmp.Or(verified.performRepairs(ctx, s.scheduler), err)
		})
		if err != nil {
			return count.Load(), err
		}
	}
	return count.Load(), nil
}
