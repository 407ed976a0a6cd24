// Package group contains the operations that other processes perform on a
// journal group as a whole: sealing a journal, and reading a slice.
package group

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const callRetryDelay = 50 * time.Millisecond

// Client calls the members of journal groups.
type Client struct {
	Scheduler task.Scheduler
	Network   peer.Network
	// Site, if not empty, is that of the caller. A SliceReader prefers its replicas.
	Site cluster.Location
	// IsSilent, unless nil, selects replicas that a SliceReader asks last.
	IsSilent func(cluster.ReplicaID) bool
}

// callMembers calls all members at once, and returns as soon as check accepts
// the replies so far, which are indexed by member. isFinal means that every call has ended.
// With retries, a failed call is repeated while a first call runs, so that a member that restarts does not wait for the timeouts of a lost site.
func callMembers[Request, Response any](ctx context.Context, c Client, members []*cluster.Replica, retries bool,
	method func(peer.Replica, context.Context, *Request) (*Response, error),
	makeRequest func(cluster.ReplicaID) *Request, check func(replies []*Response, isFinal bool) error,
) error {
	type result struct {
		reply *Response
		err   error
	}
	// The calls outlive a quorum, so that the remaining members take part too.
	callMember := func(index int) result {
		ctx, cancel := c.Scheduler.WithTimeout(ctx, SealStepTimeout)
		defer cancel()
		reply, err := method(c.Network.Replica(members[index].Address), ctx, makeRequest(members[index].ID))
		return result{reply, err}
	}
	var firstCallCount atomic.Int32
	firstCallCount.Store(int32(len(members)))
	defer firstCallCount.Store(0)
	calls := task.StartCalls(c.Scheduler, len(members), func(index int) result {
		last := callMember(index)
		firstCallCount.Add(-1)
		for retries && last.err != nil && firstCallCount.Load() > 0 && c.Scheduler.Sleep(ctx, callRetryDelay) && firstCallCount.Load() > 0 {
			last = callMember(index)
		}
		return last
	})
	replies := make([]*Response, len(members))
	var failures error
	for range members {
		index, next := calls.Next()
		if next.err != nil {
			failures = errors.Join(failures, fmt.Errorf("replica %v: %w", members[index].ID, next.err))
			continue
		}
		replies[index] = next.reply
		if check(replies, false) == nil {
			return nil
		}
	}
	if err := check(replies, true); err != nil {
		return errors.Join(err, failures)
	}
	return nil
}
