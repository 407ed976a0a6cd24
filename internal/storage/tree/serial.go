package tree

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// NewSerialStore returns a store without a cache, whose flushes, raw reads and searches
// for garbage send one request at a time from the calling task. Equal calls then give
// equal requests and equal bytes, which the simulation needs to repeat a run.
func NewSerialStore(scheduler task.Scheduler, objects objectstore.Store) *Store {
	return &Store{
		objects: objects, scheduler: scheduler, isSerial: true, shape: defaultShape,
		maxPassPoints: defaultMaxPassPoints, maxConcurrentReads: maxConcurrentReads,
	}
}

// startWork runs work in a new goroutine, or at once in a serial store.
func (s *Store) startWork(work func()) {
	if s.isSerial {
		work()
	} else {
		go work()
	}
}

// workGroup is the part of errgroup.Group that this package uses.
type workGroup interface {
	SetLimit(int)
	Go(func() error)
	Wait() error
}

func (s *Store) newGroup() workGroup {
	if s.isSerial {
		return new(serialGroup)
	}
	return new(errgroup.Group)
}

// newGroupWithContext is errgroup.WithContext.
func (s *Store) newGroupWithContext(ctx context.Context) (workGroup, context.Context) {
	if s.isSerial {
		return new(serialGroup), ctx
	}
	return errgroup.WithContext(ctx)
}

// serialGroup runs each function at once.
type serialGroup struct{ err error }

func (g *serialGroup) SetLimit(int) {}

func (g *serialGroup) Go(work func() error) {
	err := work()
	if g.err == nil {
		g.err = err
	}
}

func (g *serialGroup) Wait() error { return g.err }

// flushRangesSerially is flushRanges and collectResults for a serial store.
func (f *flush) flushRangesSerially() {
	stepStart := f.store.scheduler.Now()
	for index := 0; index < len(f.updates) && f.ctx.Err() == nil; index++ {
		if f.store.scheduler.Since(stepStart) >= stepInterval {
			f.commitStep()
			stepStart = f.store.scheduler.Now()
		}
		f.recordResult(f.flushUpdate(index))
	}
}
