// Package subscriber follows the owners of the ranges of a subscription, and merges their changes into one queue.
//
// Invariant: each range has one link at a time. The queue, with what was taken from it, has
// every change of a range up to that range's position. A cursor gives no key a later stamp
// than its position, and no earlier one than a previous cursor.
package subscriber

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/producer"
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
	WatchRoutes func() (routes *producer.RouteTable, superseded <-chan struct{})
	// Subscribe calls that RPC on the node at address.
	Subscribe func(ctx context.Context, address string, request *pb.SubscribeRequest,
		consume func(*pb.SubscribeResponse) error) error
	// OnFailure receives each failure that is retried.
	OnFailure func(address string, failure *series.Error)
	// NameStream gives a received stream its listed name. If it is nil, streams have their stored names.
	NameStream func(series.Stream) series.Stream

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
	fail context.CancelCauseFunc
	// ranges holds those that can have a selected stream, in the order of their indexes.
	ranges            []*rangeState
	clusterRangeCount int
	isReadable        task.Signal

	mutex sync.Mutex
	links map[string]*link // By address.
	queue queue
	// callBytes is the sum of link.callBytes.
	callBytes int
	// cursor is zero until every range has a position. latestStart is the highest first position of a range.
	cursor      Cursor
	latestStart stamp.Stamp
	// hasDiscardedMutations is set if mutations arrived before there was a cursor.
	hasDiscardedMutations bool
	// recordedBytes is the size of the responses up to the last call of updateDetail.
	recordedBytes int
	// isDetailOld is set if a progressInterval has ended since that call.
	isDetailOld bool
	// These describe the responses since the last call of updateDetail.
	hasUnrecordedCatchUp bool
	unrecordedBytes      int
	hasResponse          bool
	lastFailure          error
	responded            task.Broadcast
}

// Start returns a subscriber that runs until ctx ends, or until an error that is not retryable.
func Start(ctx context.Context, config Config) (_ *Subscriber, err error) {
	s := &Subscriber{config: config, isReadable: task.NewSignal(), links: map[string]*link{}, queue: newQueue(ctx)}
	if config.Cursor != "" {
		if s.cursor, err = ParseCursor(config.ClusterID, config.Cursor); err != nil {
			return nil, err
		}
	}
	routes, _ := config.WatchRoutes()
	s.clusterRangeCount = routes.CountRanges()
	idsByRange := map[uint32][]series.StreamID{}
	for _, id := range config.IDs {
		index := series.RangeOf(id, routes.CountRanges())
		idsByRange[index] = append(idsByRange[index], id)
	}
	for index := range uint32(routes.CountRanges()) {
		if len(config.IDs) == 0 || idsByRange[index] != nil {
			start := s.cursor.getPosition(index)
			s.ranges = append(s.ranges, &rangeState{index: index, ids: idsByRange[index], received: start, recorded: start})
		}
	}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	config.Scheduler.Go(s.followRoutes)
	config.Scheduler.Go(func() { config.Scheduler.Repeat(s.ctx, progressInterval, s.reportProgress) })
	return s, nil
}

// reportProgress ends a call of Next, and makes the next response update the detail of the cursor.
func (s *Subscriber) reportProgress() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isDetailOld = true
	s.isReadable.Notify()
}

// findRange returns nil if ranges, which are in order, lack index.
func findRange(ranges []*rangeState, index uint32) *rangeState {
	offset, isFound := slices.BinarySearchFunc(ranges, index, func(r *rangeState, index uint32) int { return cmp.Compare(r.index, index) })
	if !isFound {
		return nil
	}
	return ranges[offset]
}

// WaitUntilStarted must precede Next. It returns the first cursor, which precedes every write that is sent later.
func (s *Subscriber) WaitUntilStarted(ctx context.Context) (cursor string, _ error) {
	if err := s.waitUntil(ctx, func() bool { return s.hasResponse && !s.cursor.Stamp.IsZero() }); err != nil {
		return "", err
	}
	if s.config.Cursor != "" {
		return s.config.Cursor, nil
	}
	ctx, cancel := s.config.Scheduler.WithTimeout(ctx, settleTimeout)
	defer cancel()
	_ = s.waitUntil(ctx, func() bool { return !s.cursor.Stamp.Before(s.latestStart) })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasDiscardedMutations || len(s.queue.mutations) > 0 {
		s.restartAtCursor()
	}
	return formatCursor(s.config.ClusterID, s.cursor), nil
}

// queueMutations discards them until a new subscription has a cursor, from which it then restarts. Nothing
// empties the queue before that, and a link that waited for space could never join its other ranges. It requires the mutex.
func (s *Subscriber) queueMutations(mutations []queuedMutation) {
	if s.config.Cursor == "" && s.cursor.Stamp.IsZero() {
		s.hasDiscardedMutations = true
		return
	}
	s.queue.add(mutations, s.cursor)
	s.isReadable.Notify()
}

// restartAtCursor discards the queue, whose mutations can precede the cursor. A caller
// that applied only some of those would never receive the others. It requires the mutex.
func (s *Subscriber) restartAtCursor() {
	s.queue, s.cursor.detail = newQueue(s.ctx), nil
	for _, address := range slices.Sorted(maps.Keys(s.links)) {
		stopped := s.links[address]
		stopped.stop()
		for _, r := range stopped.ranges {
			r.received, r.recorded = position{after: stamp.Max(r.firstStamp, s.cursor.Stamp)}, position{}
			r.epoch, r.sequence = 0, 0
		}
		s.links[address] = s.startLink(address, stopped.ranges)
	}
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
	var batch series.ChangeBatch
	// The changes that arrive during a wait for admission join this batch.
	err := admission.RunInClass(ctx, admission.Subscription, func(context.Context) (err error) {
		if batch, err = s.decodeBatch(); err != nil {
			s.fail(err)
		}
		return err
	})
	if err != nil {
		return series.ChangeBatch{}, series.AsError(err)
	}
	return batch, nil
}

func (s *Subscriber) decodeBatch() (series.ChangeBatch, error) {
	mutations, cursor, err := s.takeMutations()
	if err != nil {
		return series.ChangeBatch{}, err
	}
	changes, err := decodeMutations(mutations)
	return series.ChangeBatch{Changes: changes, Cursor: formatCursor(s.config.ClusterID, cursor)}, err
}

func (s *Subscriber) takeMutations() ([]queuedMutation, Cursor, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	taken, cursor := s.queue.takeBatch(), s.cursor
	if len(s.queue.mutations) > 0 {
		cursor = s.queue.mutations[0].previousCursor
		s.isReadable.Notify()
	}
	return taken, cursor, s.reserveMemory()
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
func (s *Subscriber) applyRoutes(routes *producer.RouteTable) {
	rangesByAddress := map[string][]*rangeState{}
	for _, r := range s.ranges {
		address := routes.GetRoute(r.index).Owner.Address
		rangesByAddress[address] = append(rangesByAddress[address], r)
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
