// Package workgroup runs the parts of a tree operation concurrently or, for the simulation, in a repeatable order.
package workgroup

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/platform/admission"
)

// Executor starts goroutines, unless IsSerial makes it run each function at once in the calling task.
type Executor struct{ IsSerial bool }

// Start runs work in a new goroutine, or at once if e is serial.
func (e Executor) Start(work func()) {
	if e.IsSerial {
		work()
	} else {
		go work()
	}
}

// Group is the part of errgroup.Group that trees use.
type Group interface {
	SetLimit(int)
	Go(func() error)
	Wait() error
}

// NewGroup returns an empty Group.
func (e Executor) NewGroup() Group {
	if e.IsSerial {
		return new(serialGroup)
	}
	return new(errgroup.Group)
}

// NewGroupWithContext is errgroup.WithContext.
func (e Executor) NewGroupWithContext(ctx context.Context) (Group, context.Context) {
	if e.IsSerial {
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

// ForEach calls work for each index below count, at most limit at once, until one fails.
func (e Executor) ForEach(count, limit int, work func(index int) error) error {
	var hasFailed atomic.Bool
	group := e.NewGroup()
	group.SetLimit(limit)
	for index := 0; index < count && !hasFailed.Load(); index++ {
		group.Go(func() error {
			err := work(index)
			if err != nil {
				hasFailed.Store(true)
			}
			return err
		})
	}
	return group.Wait()
}

// RunShortTasks is admission.RunShortTasks in a task. Elsewhere nothing observes their waits, so all start at once.
func (e Executor) RunShortTasks(ctx context.Context, taskCount int, body admission.Task) error {
	if !e.IsSerial && admission.IsInTask(ctx) {
		return admission.RunShortTasks(ctx, taskCount, body)
	}
	return e.ForEach(taskCount, taskCount, func(index int) error { return body(ctx, index) })
}
