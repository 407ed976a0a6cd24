// Package sender writes the batches of a spool to a destination, and releases the acknowledged segments.
//
// Each batch belongs to a run, so neither the order of writes nor a repeated write changes the stored data. A device whose
// streams cannot be opened or written therefore delays no other: its batches are loaded from their segments again later.
// For the same reason, live frames can precede the backlog of an outage.
package sender

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/spool"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// RetryDelay separates the attempts to connect, to open or write a schema, and to read a file.
	RetryDelay = time.Second
	// maxOpenWait is the time that the sender leaves to the opening of new schemas. Otherwise it would read a whole backlog twice.
	maxOpenWait = 100 * time.Millisecond
	// shrinkDelay is the time after which a segment keeps only its postponed batches.
	// Otherwise one blocked device would fill the spool with the frames of all.
	shrinkDelay = 3 * RetryDelay
	// A segment of the backlog waits while maxBacklogPoints of those before it are unacknowledged, so that live frames
	// find a short queue. The writes of stalled targets do not count.
	maxBacklogPoints = 256 << 10
	// A target is stalled if none of its writes is acknowledged for stallTimeout. Once those targets have maxStalledPoints
	// in flight, their batches are postponed. Otherwise they would fill the buffer of the destination, and block all writes.
	stallTimeout     = time.Second
	maxStalledPoints = 1 << 20
	// maxCombinedBatches bounds the time for which the first batch waits for the encoding of the others.
	maxCombinedBatches = 512
	// maxIdleDuration bounds the open schemas of a device that changes its configuration without end, as with a location from a GPS receiver.
	maxIdleDuration = time.Minute
)

// Destination stores frames.
type Destination interface {
	// Connect is called until it succeeds, and before any call of Open.
	Connect(ctx context.Context) error
	// Open returns the function that writes the batches of schema. Calls for different devices are concurrent.
	Open(ctx context.Context, schema source.Schema) (WriteFunc, error)
	// CheckWritable returns nil if a write of schema would not be refused. Unlike such a write, it fails no other.
	CheckWritable(ctx context.Context, schema source.Schema) error
	// CombineWrites calls submit, whose writes may share messages.
	CombineWrites(submit func())
}

// WriteFunc starts the write of a batch. It has one caller at a time, together with all other WriteFuncs.
type WriteFunc func(ctx context.Context, batch source.Batch) (ack Ack, pointCount int, err error)

// Ack has the contract of *client.Ack.
type Ack interface {
	Done() <-chan struct{}
	Err() error
}

// Sender delivers one spool.
type Sender struct {
	spool        *spool.Spool
	destination  Destination
	log          *source.ThrottledLog
	pollInterval time.Duration

	acknowledgedPoints atomic.Int64
	openers            sync.WaitGroup
	// hasOpened is notified when a target becomes writable.
	hasOpened task.Signal
	// hasRead is notified when the read of a file ends.
	hasRead task.Signal

	// Only the goroutine of Run uses the remaining fields.
	targets map[source.Schema]*target
	// lastTargets has the last target of each device whose opening has started.
	lastTargets map[string]*target
	// waitingTargets has, oldest first, at least the targets whose opening has not started.
	waitingTargets []*target
	// unsent has the segments with records that were never loaded, oldest first. started has those with outstanding or postponed writes.
	unsent, started []*delivery
	sweptAt         time.Time
	// hasResends is false if no delivery has a postponed target that is writable.
	hasResends bool
	// read is nil unless a file is being read.
	read *fileRead
}

// delivery is the state of one segment.
type delivery struct {
	segment *spool.Segment
	// loadedCount is the number of records whose batches are acknowledged, or are in writes or postponed.
	loadedCount int
	// isLoaded is set once that is all records of the closed segment.
	isLoaded, isStarted bool
	// isLive means that the sender has seen the segment while it was open. The others are the backlog.
	isLive bool
	writes []pendingWrite
	// postponed has the targets all of whose batches must be written again.
	postponed []*target
	// acknowledgedAt is the time of the last acknowledgement, or zero if the segment has no acknowledged batch.
	acknowledgedAt time.Time
	// The file cannot be read before retryAt.
	retryAt time.Time
}

type pendingWrite struct {
	target     *target
	ack        Ack
	pointCount int
}

// New returns a sender that checks for acknowledgements at least every pollInterval.
func New(frames *spool.Spool, destination Destination, logger *slog.Logger, pollInterval time.Duration) *Sender {
	return &Sender{
		spool: frames, destination: destination, log: source.NewThrottledLog(logger), pollInterval: pollInterval,
		hasOpened: task.NewSignal(), hasRead: task.NewSignal(), targets: map[source.Schema]*target{}, lastTargets: map[string]*target{},
	}
}

// CountAcknowledgedPoints includes the points that were written twice.
func (s *Sender) CountAcknowledgedPoints() int64 { return s.acknowledgedPoints.Load() }

// Run sends until ctx ends. It does not wait for acknowledgements, so a stalled range delays no other.
func (s *Sender) Run(ctx context.Context) {
	if !s.retry(ctx, "cannot connect to the cluster: frames stay buffered", func() error { return s.destination.Connect(ctx) }) {
		return
	}
	defer s.openers.Wait()
	ticker := time.NewTicker(s.pollInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		for _, segment := range s.spool.TakeNewSegments() {
			s.unsent = append(s.unsent, &delivery{segment: segment, isLive: s.spool.IsOpen(segment)})
		}
		s.collectAcks(ctx)
		s.updateTargets()
		s.finishRead()
		s.releaseStarted()
		if s.sendNext(ctx) {
			continue
		}
		s.closeIdleTargets()
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-s.spool.HasUnsent:
		case <-s.hasOpened:
		case <-s.hasRead:
		}
	}
}

// retry repeats attempt until it succeeds, and returns false if ctx ends first.
func (s *Sender) retry(ctx context.Context, message string, attempt func() error) bool {
	for {
		err := attempt()
		if err == nil || ctx.Err() != nil {
			return err == nil
		}
		s.log.LogError(message, err)
		if !task.System.Sleep(ctx, RetryDelay) {
			return false
		}
	}
}

// sendNext repeats postponed writes, and then writes the new records of the live segments, and those of the oldest
// readable segment of the backlog. It reports whether another segment can be due.
func (s *Sender) sendNext(ctx context.Context) (hasMore bool) {
	s.resendPostponed(ctx)
	now := time.Now()
	var oldest *delivery
	for _, d := range slices.Clone(s.unsent) {
		switch {
		case now.Before(d.retryAt):
		case d.isLive:
			overtakesBacklog := oldest != nil
			if !overtakesBacklog {
				s.openWaitingTargets(ctx)
			}
			s.loadSegment(d, d.loadedCount, func(content spool.Content) { s.sendContent(ctx, d, content, overtakesBacklog) })
			hasMore = hasMore || d.isLoaded
		case oldest == nil && !s.isReadLate(now):
			oldest = d
		}
	}
	if oldest == nil {
		s.openWaitingTargets(ctx)
	} else if s.countBacklogPoints() < maxBacklogPoints {
		hasMore = s.loadSegment(oldest, oldest.loadedCount, func(content spool.Content) { s.sendContent(ctx, oldest, content, false) }) || hasMore
	}
	return hasMore
}

func (s *Sender) countBacklogPoints() (pointCount int) {
	for _, d := range s.started {
		for _, pending := range d.writes {
			if !d.isLive && !pending.target.isStalled {
				pointCount += pending.pointCount
			}
		}
	}
	return pointCount
}

// sendContent writes the new records of next. If they overtake the backlog, the batches of new schemas are postponed,
// because the first of a device's configurations gets the plain names.
func (s *Sender) sendContent(ctx context.Context, next *delivery, content spool.Content, overtakesBacklog bool) {
	now := time.Now()
	if next.loadedCount, next.isLoaded = content.RecordCount, content.IsClosed; next.isLoaded {
		s.unsent = slices.DeleteFunc(s.unsent, func(d *delivery) bool { return d == next })
	}
	if !next.isStarted {
		next.isStarted, s.started = true, append(s.started, next)
	}
	var opening []*target
	s.combineBatches(content.Batches, func(batch source.Batch) {
		destination := s.selectTarget(batch.Schema, now)
		if !destination.isOpening && !overtakesBacklog {
			s.openTarget(ctx, destination)
			opening = append(opening, destination)
		}
		s.writeBatch(ctx, next, destination, batch)
	})
	if len(opening) > 0 {
		waitCtx, cancel := context.WithTimeout(ctx, maxOpenWait)
		defer cancel()
		for _, opened := range opening {
			task.System.Wait(waitCtx, opened.isAttempted)
		}
	}
}

func (s *Sender) combineBatches(batches []source.Batch, write func(source.Batch)) {
	for combined := range slices.Chunk(batches, maxCombinedBatches) {
		s.destination.CombineWrites(func() {
			for _, batch := range combined {
				write(batch)
			}
		})
	}
}

func (s *Sender) writeBatch(ctx context.Context, d *delivery, destination *target, batch source.Batch) {
	if !destination.isWritable() {
		d.postpone(destination)
		return
	}
	ack, pointCount, err := (*destination.write.Load())(ctx, batch)
	if err != nil {
		s.failWrite(ctx, d, destination, err)
		return
	}
	if destination.pendingPoints == 0 {
		destination.progressAt = time.Now()
	}
	destination.pendingPoints += pointCount
	d.writes = append(d.writes, pendingWrite{destination, ack, pointCount})
}

func (d *delivery) postpone(postponed *target) {
	if !slices.Contains(d.postponed, postponed) {
		d.postponed = append(d.postponed, postponed)
		postponed.postponedCount++
	}
	postponed.wasWritable = false
}

func (s *Sender) failWrite(ctx context.Context, d *delivery, failed *target, err error) {
	d.postpone(failed)
	s.suspendTarget(ctx, failed, err)
}

func (s *Sender) collectAcks(ctx context.Context) {
	now := time.Now()
	for _, d := range s.started {
		d.writes = slices.DeleteFunc(d.writes, func(pending pendingWrite) bool {
			if !task.TryReceive(pending.ack.Done()) {
				return false
			}
			pending.target.pendingPoints, pending.target.progressAt = pending.target.pendingPoints-pending.pointCount, now
			if err := pending.ack.Err(); err != nil {
				s.failWrite(ctx, d, pending.target, err)
			} else {
				s.acknowledgedPoints.Add(int64(pending.pointCount))
				d.acknowledgedAt = now
			}
			return true
		})
	}
}

// releaseStarted releases the complete segments, and shrinks those that are partly acknowledged.
func (s *Sender) releaseStarted() {
	now := time.Now()
	s.started = slices.DeleteFunc(s.started, func(d *delivery) bool {
		switch {
		case !d.isLoaded || s.isReading(d):
		case len(d.writes) == 0 && len(d.postponed) == 0:
			s.spool.Release(d.segment)
			return true
		case !d.acknowledgedAt.IsZero() && now.Sub(d.acknowledgedAt) >= shrinkDelay && !now.Before(d.retryAt) && s.spool.CanShrink(d.segment):
			s.loadSegment(d, 0, func(content spool.Content) { s.shrinkSegment(d, content) })
		}
		return false
	})
}

func (s *Sender) shrinkSegment(d *delivery, content spool.Content) {
	isRetained := map[source.Schema]bool{}
	for _, postponed := range d.postponed {
		isRetained[postponed.schema] = true
	}
	for _, pending := range d.writes {
		isRetained[pending.target.schema] = true
	}
	remaining := slices.DeleteFunc(slices.Clone(content.Batches), func(batch source.Batch) bool { return !isRetained[batch.Schema] })
	if d.acknowledgedAt = (time.Time{}); len(remaining) > 0 && len(remaining) < len(content.Batches) {
		d.segment = s.spool.Shrink(d.segment, remaining)
	}
}

// resendPostponed repeats the writes of the targets that have become writable, as a part of the backlog.
func (s *Sender) resendPostponed(ctx context.Context) {
	if !s.hasResends {
		return
	}
	s.hasResends = false
	now := time.Now()
	for _, d := range s.started {
		if !slices.ContainsFunc(d.postponed, (*target).isWritable) {
			continue
		}
		if s.hasResends = true; now.Before(d.retryAt) {
			continue
		}
		if s.countBacklogPoints() >= maxBacklogPoints || !s.loadSegment(d, 0, func(content spool.Content) { s.resendContent(ctx, d, content) }) && !s.isReadLate(now) {
			return
		}
	}
}

func (s *Sender) resendContent(ctx context.Context, d *delivery, content spool.Content) {
	writable := map[source.Schema]*target{}
	d.postponed = slices.DeleteFunc(d.postponed, func(postponed *target) bool {
		isWritable := postponed.isWritable()
		if isWritable {
			writable[postponed.schema] = postponed
			postponed.postponedCount--
		}
		return isWritable
	})
	d.isLive = d.isLive && !d.isLoaded
	s.combineBatches(content.Batches, func(batch source.Batch) {
		if destination := writable[batch.Schema]; destination != nil {
			s.writeBatch(ctx, d, destination, batch)
		}
	})
}
