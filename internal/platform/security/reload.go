package security

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

// ReloadInterval is the age at which a certificate or a tokens file is read again.
const ReloadInterval = time.Second

// gracePeriod is the time after the last successful read for which the tokens or the grants of an unusable file stay valid.
const gracePeriod = 30 * time.Second

// reloader caches what load returns. If a later load fails, as it does for a
// file that is half copied, the previous value stays in use.
type reloader[T any] struct {
	load    func() (*T, error)
	current atomic.Pointer[T]
	isFresh atomic.Bool
	// failure is nil if the last load has succeeded.
	failure atomic.Pointer[reloadFailure]

	reloadMutex sync.Mutex
	loadedAt    time.Time
}

type reloadFailure struct {
	err error
	// valueAge is the time since the last successful load.
	valueAge time.Duration
}

func newReloader[T any](load func() (*T, error)) (*reloader[T], error) {
	value, err := load()
	if err != nil {
		return nil, err
	}
	r := &reloader[T]{load: load, loadedAt: time.Now()}
	r.current.Store(value)
	return r, nil
}

// FollowFile calls load, which reads a file of credentials, and returns a function that has its latest result.
// That fails once the file has been unusable for the grace period of a tokens file.
func FollowFile[T any](load func() (*T, error)) (getValue func() (*T, error), _ error) {
	r, err := newReloader(load)
	if err != nil {
		return nil, err
	}
	return func() (*T, error) { return r.get(), r.checkAge() }, nil
}

// checkAge returns the error of the last load if the value is older than gracePeriod.
func (r *reloader[T]) checkAge() error {
	if failure := r.failure.Load(); failure != nil && failure.valueAge > gracePeriod {
		return failure.err
	}
	return nil
}

// get loads the value again if it is stale. Concurrent callers wait for that, because the value of an idle server can have any age.
func (r *reloader[T]) get() *T {
	if r.isFresh.Load() {
		return r.current.Load()
	}
	r.reloadMutex.Lock()
	defer r.reloadMutex.Unlock()
	if !r.isFresh.Load() {
		r.reload()
		r.isFresh.Store(true)
		time.AfterFunc(ReloadInterval, func() { r.isFresh.Store(false) })
	}
	return r.current.Load()
}

func (r *reloader[T]) reload() {
	value, err := r.load()
	if err == nil {
		r.loadedAt = time.Now()
		r.current.Store(value)
		r.failure.Store(nil)
	} else if r.failure.Swap(&reloadFailure{err, time.Since(r.loadedAt)}) == nil {
		slog.Error("reload of credentials failed", "error", err)
	}
}
