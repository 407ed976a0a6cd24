// Package subscriber follows the owners of the ranges of a subscription, and merges their changes into one queue.
//
// Invariant: each range has one link at a time. The queue, with what was taken from it, has
// every change of a range up to that range's position. The cursor is at most the lowest position.
package subscriber

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/clientcore/writequeue"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/series"
)

const (
	// Next returns at least once in each progressInterval.
	progressInterval = 200 * time.Millisecond
	// A new subscription waits up to settleTimeout for its cursor to pass the start of every range.
	// An earlier cursor is valid, but resuming from it repeats the writes since the last flush.
	settleTimeout = 250 * time.Millisecond
)

// Config describes a subscription.
type Config struct {
	Scheduler task.Scheduler
	ClusterID uint64
	// WatchRoutes returns the route of each range, and a channel that is closed when there are newer ones.
	WatchRoutes func() (routes []writequeue.Route, superseded <-chan struct{})
	// Subscribe calls that RPC on the node at address.
	Subscribe func(ctx context.Context, address string, request *pb.SubscribeRequest,
		consume func(*pb.SubscribeResponse) error) error
	// OnFailure receives each failure that is retried.
	OnFailure func(address string, failure *series.Error)

	// IDs selects the streams. If it is empty, Filter does.
	IDs    []series.StreamID
	Filter series.StreamFilter
	// Cursor is empty to start now.
	Cursor string
}

// Subscriber is one subscription. Only one task may call Next at a time.
type Subscriber struct {
	config Config
	ctx    context.Context
	// fail ends the subscription with a cause.
	fail       context.CancelCauseFunc
	idsByRange map[uint32][]series.StreamID
	ranges     []uint32
	isReadable task.Signal

	mutex     sync.Mutex
	positions map[uint32]rangePosition
	links     map[string]*link // By address.
	queue     queue
	// cursor is zero until every range has a position. latestStart is the highest first position of a range.
	cursor, latestStart stamp.Stamp
	// takenCursor is the cursor of the last batch.
	takenCursor stamp.Stamp
	hasResponse bool
	lastFailure error
	responded   task.Broadcast
}

// rangePosition is what was received of a range. The zero value starts now.
type rangePosition struct {
	after           stamp.Stamp
	epoch, sequence uint64
}

// Start returns a subscriber that runs until ctx ends, or until an error that is not retryable.
func Start(ctx context.Context, config Config) (_ *Subscriber, err error) {
	s := &Subscriber{
		config: config, isReadable: task.NewSignal(), idsByRange: map[uint32][]series.StreamID{},
		positions: map[uint32]rangePosition{}, links: map[string]*link{}, queue: queue{bytesByAddress: map[string]int{}},
	}
	if config.Cursor != "" {
		if s.cursor, err = ParseCursor(config.ClusterID, config.Cursor); err != nil {
			return nil, err
		}
		s.takenCursor = s.cursor
	}
	routes, _ := config.WatchRoutes()
	for _, id := range config.IDs {
		index := series.RangeOf(id, len(routes))
		s.idsByRange[index] = append(s.idsByRange[index], id)
	}
	for index := range uint32(len(routes)) {
		if len(config.IDs) == 0 || s.idsByRange[index] != nil {
			s.ranges = append(s.ranges, index)
			s.positions[index] = rangePosition{after: s.cursor}
		}
	}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	config.Scheduler.Go(s.followRoutes)
	config.Scheduler.Go(func() { config.Scheduler.Repeat(s.ctx, progressInterval, s.isReadable.Notify) })
	return s, nil
}

// WaitUntilStarted must precede Next. It returns the first cursor, which precedes every write that is sent later.
func (s *Subscriber) WaitUntilStarted(ctx context.Context) (cursor string, _ error) {
	if err := s.waitUntil(ctx, func() bool { return s.hasResponse && !s.cursor.IsZero() }); err != nil {
		return "", err
	}
	if s.config.Cursor != "" {
		return s.config.Cursor, nil
	}
	ctx, cancel := s.config.Scheduler.WithTimeout(ctx, settleTimeout)
	defer cancel()
	_ = s.waitUntil(ctx, func() bool { return !s.cursor.Before(s.latestStart) })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.takenCursor = s.cursor
	return formatCursor(s.config.ClusterID, s.cursor), nil
}

// waitUntil calls condition with the mutex held, after each response.
func (s *Subscriber) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		s.mutex.Lock()
		isMet, responded, lastFailure := condition(), s.responded.Next(), s.lastFailure
		s.mutex.Unlock()
		switch {
		case s.ctx.Err() != nil:
			return context.Cause(s.ctx)
		case isMet:
			return nil
		case ctx.Err() != nil:
			return series.Errorf(series.CodeUnavailable, "start the subscription: %w; last failure: %v",
				ctx.Err(), lastFailure)
		}
		s.config.Scheduler.Select(task.Channels{responded, ctx.Done(), s.ctx.Done()})
	}
}

// Next returns the queued changes, up to a limit. It waits for at most progressInterval, so there may be none.
func (s *Subscriber) Next(ctx context.Context) (series.ChangeBatch, error) {
	const readable = 0
	selected := s.config.Scheduler.Select(task.Channels{readable: s.isReadable, ctx.Done(), s.ctx.Done()})
	if s.ctx.Err() != nil {
		return series.ChangeBatch{}, context.Cause(s.ctx)
	}
	if selected != readable {
		return series.ChangeBatch{}, series.AsError(ctx.Err())
	}
	mutations, cursor := s.takeMutations()
	changes, err := decodeMutations(mutations)
	if err != nil {
		s.fail(err)
		return series.ChangeBatch{}, err
	}
	return series.ChangeBatch{Changes: changes, Cursor: formatCursor(s.config.ClusterID, cursor)}, nil
}

func (s *Subscriber) takeMutations() ([]queuedMutation, stamp.Stamp) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	taken, cursor := s.queue.takeBatch(), s.cursor
	if len(s.queue.mutations) > 0 {
		cursor = s.queue.mutations[0].previousCursor
		s.isReadable.Notify()
	}
	s.takenCursor = stamp.Max(s.takenCursor, cursor)
	return taken, s.takenCursor
}

func (s *Subscriber) followRoutes() {
	for {
		routes, superseded := s.config.WatchRoutes()
		s.applyRoutes(routes)
		if !s.config.Scheduler.Wait(s.ctx, superseded) {
			return
		}
	}
}

// applyRoutes replaces the link of each node whose ranges have changed.
func (s *Subscriber) applyRoutes(routes []writequeue.Route) {
	rangesByAddress := map[string][]uint32{}
	for _, index := range s.ranges {
		address := routes[index].Owner.Address
		rangesByAddress[address] = append(rangesByAddress[address], index)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, address := range slices.Sorted(maps.Keys(s.links)) {
		if current := s.links[address]; !slices.Equal(current.ranges, rangesByAddress[address]) {
			current.stop()
			delete(s.links, address)
		}
	}
	for _, address := range slices.Sorted(maps.Keys(rangesByAddress)) {
		if s.links[address] == nil {
			s.links[address] = s.startLink(address, rangesByAddress[address])
		}
	}
}

// advanceCursor takes the link that has advanced. It requires the mutex.
func (s *Subscriber) advanceCursor(advanced *link) {
	lowest := advanced.getLowestStamp()
	for _, other := range s.links {
		lowest = stamp.Min(lowest, other.getLowestStamp())
	}
	s.cursor = stamp.Max(s.cursor, lowest)
}
