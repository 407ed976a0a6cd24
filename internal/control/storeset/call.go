package storeset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// A call that takes suspicionDelay, and longer than its transfer at slowBytesPerSecond, causes a test of its store.
	suspicionDelay     = time.Second
	slowBytesPerSecond = 8 << 20
	// exclusionTimeout is the time for which a failed call waits for its store to leave.
	exclusionTimeout = 6 * time.Second
)

var (
	// ErrLeft means that a store has left the list during a call.
	ErrLeft = errors.New("the object store has left the list of synchronized stores")
	// ErrNotConfigured means that the cluster lists a store that the node's flags do not name.
	ErrNotConfigured = errors.New("no --object-store of this node has that site")
)

// Suspected returns a channel that receives after a call has failed or was slow.
func (s *Set) Suspected() <-chan struct{} { return s.suspected }

func (s *Set) suspect(member *Member) {
	if member != nil {
		member.isSuspected.Store(true)
	}
	s.suspected.Notify()
}

// Request is an operation on one store. It can outlast the call that has started it.
type Request func(context.Context, *Member) error

// Call performs request on store. If that store fails or hangs, and then leaves, it returns ErrLeft.
func (s *Set) Call(ctx context.Context, store cluster.Store, request Request) error {
	return s.callWithSize(ctx, store, 0, request)
}

func (s *Set) callWithSize(ctx context.Context, store cluster.Store, byteCount int, request Request) error {
	member := s.FindMember(store.Name)
	if member != nil && member == s.findOnlyMember() {
		return request(ctx, member)
	}
	requestContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var result error
	isFinished, isOverdue := task.NewSignal(), task.NewSignal()
	s.scheduler.Go(func() {
		result = performRequest(requestContext, store.Name, member, request)
		isFinished.Notify()
	})
	timer := s.scheduler.AfterFunc(suspicionDelay+time.Duration(byteCount)*time.Second/slowBytesPerSecond, isOverdue.Notify)
	defer timer.Stop()
	var failure error
	for remainingTime := exclusionTimeout; remainingTime > 0; {
		state, superseded := s.configStore.Watch()
		list := s.GetList(state)
		if list.HasLeft(store) {
			return fmt.Errorf("object store %q: %w", store.Name, ErrLeft)
		}
		const finished, overdue, canceled = 0, 1, 2
		switch s.scheduler.Select(task.Channels{finished: isFinished, overdue: isOverdue, canceled: ctx.Done(), superseded}) {
		case finished:
			if _, isFailure := errors.AsType[storeFailure](result); !isFailure || !list.MayLeave(store.Name) {
				return result
			}
			failure = result
			s.suspect(member)
		case overdue:
			if failure != nil {
				remainingTime -= suspicionDelay
			}
			s.suspect(member)
			timer.Reset(suspicionDelay)
		case canceled:
			return cmp.Or(failure, ctx.Err())
		}
	}
	return failure
}

// performRequest takes a nil member for a store that is not configured.
func performRequest(ctx context.Context, name string, member *Member, request Request) error {
	if member == nil {
		return storeFailure{name, ErrNotConfigured}
	}
	return request(ctx, member)
}

// CallEach performs request concurrently on each of stores, other than those that leave meanwhile.
func (s *Set) CallEach(ctx context.Context, stores []cluster.Store, request Request) error {
	return s.callEachWithSize(ctx, stores, 0, request)
}

func (s *Set) callEachWithSize(ctx context.Context, stores []cluster.Store, byteCount int, request Request) error {
	var leftCount atomic.Int32
	call := func(ctx context.Context, index int) error {
		err := s.callWithSize(ctx, stores[index], byteCount, request)
		if errors.Is(err, ErrLeft) && int(leftCount.Add(1)) < len(stores) {
			return nil
		}
		return err
	}
	if len(stores) == 1 {
		return call(ctx, 0)
	}
	return s.scheduler.ForEach(ctx, len(stores), len(stores), call)
}

// CallAny performs request concurrently on the synchronized stores, until it succeeds on one. Otherwise it returns their errors in their order.
func (s *Set) CallAny(ctx context.Context, request Request) []error {
	if only := s.findOnlyMember(); only != nil {
		if err := request(ctx, only); err != nil {
			return []error{err}
		}
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stores := s.SelectStores(cluster.StoreSynchronized)
	calls := task.StartCalls(s.scheduler, len(stores), func(index int) error {
		return performRequest(ctx, stores[index].Name, s.FindMember(stores[index].Name), request)
	})
	failures := make([]error, len(stores))
	for range stores {
		index, err := calls.Next()
		if failures[index] = err; err == nil {
			return nil
		}
	}
	return failures
}
