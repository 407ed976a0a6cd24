// Package sender writes the batches of a spool to a destination, and releases the acknowledged segments.
//
// Each batch belongs to a run, so neither the order of writes nor a repeated write changes the stored data. A device whose
// streams cannot be opened or written therefore delays no other: its batches are loaded from their segments again later.
// For the same reason, live frames can precede the backlog of an outage.
package sender

import (
	"context"
	"log/slog"
	"maps"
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
	// find a short queue. Writes older than maxBacklogWait do not count, because their range may be stalled.
	maxBacklogPoints = 256 << 10
	maxBacklogWait   = time.Second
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

	// Only the goroutine of Run uses the remaining fields.
	targets map[source.Schema]*target
	// lastTargets has the newest target of each device.
	lastTargets map[string]*target
	// unsent has the segments with records that were never loaded, oldest first. started has those with outstanding or postponed writes.
	unsent, started []*delivery
	sweptAt         time.Time
}

// target is the state of one schema.
type target struct {
	schema source.Schema
	// write is nil while the schema is being opened.
	write  atomic.Pointer[WriteFunc]
	usedAt time.Time
	// isAttempted is closed after the first attempt to open the schema.
	isAttempted chan struct{}
}

func (t *target) isWritable() bool { return t.write.Load() != nil }

// delivery is the state of one segment.
type delivery struct {
	segment *spool.Segment
	// loadedCount is the number of records whose batches are acknowledged, or are in writes or postponed.
	loadedCount int
	// isLoaded is set once that is all records of the closed segment.
	isLoaded, isStarted bool
	// isLive means that the sender has seen the segment while it was open. The others are the backlog.
	isLive bool
	sentAt time.Time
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
		hasOpened: task.NewSignal(), targets: map[source.Schema]*target{}, lastTargets: map[string]*target{},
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
		s.advanceStarted(ctx)
		if s.sendNext(ctx) {
			continue
		}
		s.closeIdleTargets()
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-s.spool.HasUnsent:
		case <-s.hasOpened:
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

// sendNext writes the new records of the live segments, and then those of the oldest readable
// segment of the backlog. It reports whether another segment can be due.
func (s *Sender) sendNext(ctx context.Context) (hasMore bool) {
	now := time.Now()
	var oldest *delivery
	for _, d := range slices.Clone(s.unsent) {
		switch {
		case now.Before(d.retryAt):
		case d.isLive:
			hasMore = s.sendSegment(ctx, d, oldest != nil) || hasMore
		case oldest == nil:
			oldest = d
		}
	}
	if oldest != nil && s.countBacklogPoints(now) < maxBacklogPoints {
		s.sendSegment(ctx, oldest, false)
		return true
	}
	return hasMore
}

func (s *Sender) countBacklogPoints(now time.Time) (pointCount int) {
	for _, d := range s.started {
		if !d.isLive && now.Sub(d.sentAt) < maxBacklogWait {
			for _, pending := range d.writes {
				pointCount += pending.pointCount
			}
		}
	}
	return pointCount
}

// sendSegment writes the new records of next, and reports whether those were its last.
func (s *Sender) sendSegment(ctx context.Context, next *delivery, overtakesBacklog bool) (isComplete bool) {
	now := time.Now()
	content, isLoaded := s.loadSegment(next, next.loadedCount)
	// The first of a device's configurations gets the plain names, so a new one must not overtake those of the backlog.
	hasNewSchema := func(batch source.Batch) bool { return s.targets[batch.Schema] == nil }
	if overtakesBacklog && slices.ContainsFunc(content.Batches, hasNewSchema) {
		next.isLive = !content.IsClosed
		return false
	}
	if !isLoaded {
		return false
	}
	defer func() { next.sentAt = time.Now() }()
	if next.loadedCount, next.isLoaded = content.RecordCount, content.IsClosed; next.isLoaded {
		s.unsent = slices.DeleteFunc(s.unsent, func(d *delivery) bool { return d == next })
	}
	if !next.isStarted {
		next.isStarted, s.started = true, append(s.started, next)
	}
	var opening []*target
	for batches := range slices.Chunk(content.Batches, maxCombinedBatches) {
		s.destination.CombineWrites(func() {
			for _, batch := range batches {
				destination, isNew := s.selectTarget(ctx, batch.Schema, now)
				if isNew {
					opening = append(opening, destination)
				}
				s.writeBatch(ctx, next, destination, batch)
			}
		})
	}
	if len(opening) > 0 {
		waitCtx, cancel := context.WithTimeout(ctx, maxOpenWait)
		defer cancel()
		for _, opened := range opening {
			task.System.Wait(waitCtx, opened.isAttempted)
		}
	}
	return next.isLoaded
}

func (s *Sender) loadSegment(d *delivery, firstIndex int) (_ spool.Content, isLoaded bool) {
	content, err := s.spool.Load(d.segment, firstIndex)
	if err != nil {
		s.log.LogError("cannot read a spool file: it is retried, and later frames are sent meanwhile", err)
		d.retryAt = time.Now().Add(RetryDelay)
	}
	return content, err == nil
}

func (s *Sender) writeBatch(ctx context.Context, d *delivery, destination *target, batch source.Batch) {
	write := destination.write.Load()
	if write == nil {
		d.postpone(destination)
		return
	}
	ack, pointCount, err := (*write)(ctx, batch)
	if err != nil {
		s.failWrite(ctx, d, destination, err)
		return
	}
	d.writes = append(d.writes, pendingWrite{destination, ack, pointCount})
}

func (d *delivery) postpone(postponed *target) {
	if !slices.Contains(d.postponed, postponed) {
		d.postponed = append(d.postponed, postponed)
	}
}

// failWrite suspends the writes of failed for RetryDelay.
func (s *Sender) failWrite(ctx context.Context, d *delivery, failed *target, err error) {
	d.postpone(failed)
	if write := failed.write.Swap(nil); write != nil && ctx.Err() == nil {
		s.log.LogError("cannot complete a write: its frames are sent again", err)
		s.openers.Go(func() {
			if task.System.Sleep(ctx, RetryDelay) {
				s.enableTarget(failed, *write)
			}
		})
	}
}

func (s *Sender) enableTarget(enabled *target, write WriteFunc) {
	enabled.write.Store(&write)
	s.hasOpened.Notify()
}

// advanceStarted collects the acknowledgements, repeats the postponed writes that are possible, and releases the complete segments.
func (s *Sender) advanceStarted(ctx context.Context) {
	now := time.Now()
	s.started = slices.DeleteFunc(s.started, func(d *delivery) bool {
		for ; len(d.writes) > 0 && task.TryReceive(d.writes[0].ack.Done()); d.writes = d.writes[1:] {
			if err := d.writes[0].ack.Err(); err != nil {
				s.failWrite(ctx, d, d.writes[0].target, err)
			} else {
				s.acknowledgedPoints.Add(int64(d.writes[0].pointCount))
				d.acknowledgedAt = now
			}
			d.writes[0] = pendingWrite{}
		}
		isReadable := !now.Before(d.retryAt) && ctx.Err() == nil
		if isReadable && slices.ContainsFunc(d.postponed, (*target).isWritable) {
			s.resendPostponed(ctx, d)
		}
		switch {
		case !d.isLoaded || len(d.writes) > 0:
		case len(d.postponed) == 0:
			s.spool.Release(d.segment)
			return true
		case isReadable && !d.acknowledgedAt.IsZero() && now.Sub(d.acknowledgedAt) >= shrinkDelay:
			s.shrinkSegment(d)
		}
		return false
	})
}

func (s *Sender) shrinkSegment(d *delivery) {
	content, isLoaded := s.loadSegment(d, 0)
	if !isLoaded {
		return
	}
	isPostponed := map[source.Schema]bool{}
	for _, postponed := range d.postponed {
		isPostponed[postponed.schema] = true
	}
	remaining := slices.DeleteFunc(slices.Clone(content.Batches), func(batch source.Batch) bool { return !isPostponed[batch.Schema] })
	d.segment, d.acknowledgedAt = s.spool.Shrink(d.segment, remaining), time.Time{}
}

func (s *Sender) resendPostponed(ctx context.Context, d *delivery) {
	content, isLoaded := s.loadSegment(d, 0)
	if !isLoaded {
		return
	}
	writable := map[source.Schema]*target{}
	d.postponed = slices.DeleteFunc(d.postponed, func(postponed *target) bool {
		isWritable := postponed.isWritable()
		if isWritable {
			writable[postponed.schema] = postponed
		}
		return isWritable
	})
	for _, batch := range content.Batches {
		if destination := writable[batch.Schema]; destination != nil {
			s.writeBatch(ctx, d, destination, batch)
		}
	}
}

// selectTarget starts to open a new schema.
func (s *Sender) selectTarget(ctx context.Context, schema source.Schema, now time.Time) (_ *target, isNew bool) {
	if known := s.targets[schema]; known != nil {
		known.usedAt = now
		return known, false
	}
	device, _, _, _ := schema.Decode() // Destination.Open reports an invalid schema.
	added, previous := &target{schema: schema, usedAt: now, isAttempted: make(chan struct{})}, s.lastTargets[device.Name]
	s.targets[schema], s.lastTargets[device.Name] = added, added
	s.openers.Go(func() {
		if previous != nil { // The first of a device's configurations gets the plain names.
			task.System.Wait(ctx, previous.isAttempted)
		}
		markAttempted := sync.OnceFunc(func() { close(added.isAttempted) })
		s.retry(ctx, "cannot open the streams of a device: its frames stay buffered", func() error {
			defer markAttempted()
			write, err := s.destination.Open(ctx, schema)
			if err == nil {
				s.enableTarget(added, write)
			}
			return err
		})
	})
	return added, true
}

func (s *Sender) closeIdleTargets() {
	if now := time.Now(); now.Sub(s.sweptAt) >= maxIdleDuration {
		s.sweptAt = now
		maps.DeleteFunc(s.targets, func(_ source.Schema, idle *target) bool {
			return idle.isWritable() && now.Sub(idle.usedAt) >= maxIdleDuration
		})
	}
}
