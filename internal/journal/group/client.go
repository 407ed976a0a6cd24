// Package group contains the operations that other processes perform on a
// journal group as a whole: sealing a journal, and reading a slice.
package group

import (
	"context"
	"errors"
	"fmt"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// Client calls the members of journal groups.
type Client struct {
	Scheduler task.Scheduler
	Network   peer.Network
}

// callMembers calls all members at once, and returns as soon as check accepts
// the replies so far, which are indexed by member. isFinal means that every call has ended.
func callMembers[Request, Response any](ctx context.Context, c Client, members []*cluster.Replica,
	method func(peer.Replica, context.Context, *Request) (*Response, error),
	makeRequest func(cluster.ReplicaID) *Request, check func(replies []*Response, isFinal bool) error,
) error {
	type result struct {
		reply *Response
		err   error
	}
	// The calls outlive a quorum, so that the remaining members take part too.
	calls := task.StartCalls(c.Scheduler, len(members), func(index int) result {
		ctx, cancel := c.Scheduler.WithTimeout(ctx, sealStepTimeout)
		defer cancel()
		reply, err := method(c.Network.Replica(members[index].Address), ctx, makeRequest(members[index].ID))
		return result{reply, err}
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
