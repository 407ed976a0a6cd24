package storeset

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// failureLifetime is the time for which a failed upload counts against a store, which can accept probes and refuse trees.
const failureLifetime = 30 * time.Second

// ErrUnreadable means that a store fails to read one object while it answers other requests, as one can that has lost power without fsync.
// It justifies a repair from another store. Unlike damage, it never shows that data is lost.
var ErrUnreadable = errors.New("the object store works, but cannot read the object")

// storeFailure is the error of a store that does not work. The exclusion of that store resolves it, unlike the refusal of a checkpoint.
type storeFailure struct {
	storeName string
	cause     error
}

func (f storeFailure) Error() string {
	if f.storeName == "" {
		return f.cause.Error()
	}
	return fmt.Sprintf("object store %q: %v", f.storeName, f.cause)
}

func (f storeFailure) Unwrap() error { return f.cause }

// Member is one store of a Set. It implements objectstore.Store.
type Member struct {
	Name           string
	LocationDigest string
	Chain          *checkpoint.Chain

	scheduler   task.Scheduler
	objects     objectstore.Store
	latency     latencyEstimate
	isSuspected atomic.Bool
	// hasHadLocation is set once checkVolume has found the object with LocationPrefix.
	hasHadLocation atomic.Bool
	// missingRevision is the revision for which CheckHead has last found no checkpoint.
	missingRevision atomic.Int64

	mutex       sync.Mutex
	uploadError error
	failedBytes int
	failureTime time.Time
}

func newMember(scheduler task.Scheduler, config Config) *Member {
	m := &Member{Name: config.Name, LocationDigest: config.LocationDigest, scheduler: scheduler, objects: config.Objects}
	m.Chain = checkpoint.NewChain(scheduler, m)
	return m
}

// TakeSuspicion reports whether a call has failed or was slow since the previous TakeSuspicion.
func (m *Member) TakeSuspicion() bool { return m.isSuspected.Swap(false) }

// GetUploadFailure returns the size and the error of an upload that has failed recently, or a nil error.
func (m *Member) GetUploadFailure() (byteCount int, _ error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.uploadError == nil || m.scheduler.Since(m.failureTime).Abs() >= failureLifetime {
		return 0, nil
	}
	return m.failedBytes, m.uploadError
}

// ClearUploadFailure makes GetUploadFailure return nil until the next failure.
func (m *Member) ClearUploadFailure() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.uploadError = nil
}

// markFailure returns err as a storeFailure, unless it describes an object or the end of ctx.
func (m *Member) markFailure(ctx context.Context, err error) error {
	if err == nil || objectstore.IsAnswer(err) || ctx.Err() != nil {
		return err
	}
	return storeFailure{m.Name, err}
}

// Put implements objectstore.Store.
func (m *Member) Put(ctx context.Context, name string, data []byte) error {
	err := m.PutCopy(ctx, name, data)
	if len(data) <= 1 { // Each test repeats such an upload.
		return err
	}
	return m.recordUpload(err, len(data))
}

// PutCopy is Put for an upload that no flush waits for. GetUploadFailure omits its failure.
func (m *Member) PutCopy(ctx context.Context, name string, data []byte) error {
	return m.markFailure(ctx, m.objects.Put(ctx, name, data))
}

// PutIfAbsent implements objectstore.Store.
func (m *Member) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	return m.recordUpload(m.markFailure(ctx, m.objects.PutIfAbsent(ctx, name, data)), len(data))
}

// recordUpload returns err, and keeps it for GetUploadFailure if it is a failure of the store.
func (m *Member) recordUpload(err error, byteCount int) error {
	if _, isFailure := errors.AsType[storeFailure](err); isFailure {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.uploadError, m.failedBytes, m.failureTime = err, byteCount, m.scheduler.Now()
	}
	return err
}

// ReadAt implements objectstore.Store.
func (m *Member) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	data, err := m.objects.ReadAt(ctx, name, offset, length)
	return data, m.markFailure(ctx, err)
}

// ClassifyFailure adds ErrUnreadable to the error of a read, if that is a failure and the store answers another read.
func (m *Member) ClassifyFailure(ctx context.Context, err error) error {
	if _, isFailure := errors.AsType[storeFailure](err); isFailure {
		if _, probeError := objectstore.HasObject(ctx, m, membershipPrefix+"none"); probeError == nil {
			return fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
	}
	return err
}

// List implements objectstore.Store.
func (m *Member) List(ctx context.Context, prefix string) iter.Seq2[objectstore.ObjectInfo, error] {
	return func(yield func(objectstore.ObjectInfo, error) bool) {
		for info, err := range m.objects.List(ctx, prefix) {
			if !yield(info, m.markFailure(ctx, err)) {
				return
			}
		}
	}
}

// Delete implements objectstore.Store.
func (m *Member) Delete(ctx context.Context, names []string) error {
	return m.markFailure(ctx, m.objects.Delete(ctx, names))
}
