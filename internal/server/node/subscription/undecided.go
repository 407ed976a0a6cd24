package subscription

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const (
	// streamsPerSnapshot bounds the memory of one read of undecided points.
	streamsPerSnapshot = 256
	// A read that takes longer than deferralTimeout, as in an outage of the object store, no longer delays the other streams.
	deferralTimeout = time.Second
	readRetryDelay  = 250 * time.Millisecond
)

// undecidedTimes is what the sender must read of a stream: times, and every time in interval.
type undecidedTimes struct {
	times    []int64
	interval series.Interval
	// hasOrderedWrite is set if one of the writes followed all earlier times of the session.
	hasOrderedWrite bool
}

func (u undecidedTimes) hasInterval() bool { return u.interval.Start < u.interval.End }

func (u undecidedTimes) mergeTimes() undecidedTimes {
	if len(u.times) == 0 {
		return u
	}
	merged := series.Interval{Start: slices.Min(u.times), End: slices.Max(u.times) + 1}
	if u.hasInterval() {
		merged = series.Interval{Start: min(merged.Start, u.interval.Start), End: max(merged.End, u.interval.End)}
	}
	return undecidedTimes{interval: merged, hasOrderedWrite: u.hasOrderedWrite}
}

// undecidedRead is a task that reads the first streams of runFilter.undecidedStreams. Its other fields are valid once done is closed.
type undecidedRead struct {
	done    chan struct{}
	streams []undecidedStream
	// duration is that of the last attempt.
	duration time.Duration
	err      error
}

type undecidedStream struct {
	stream    *pb.Stream
	requested undecidedTimes
	points    series.Points
	// remaining is the part of the interval that follows points, and lastTime the last time of the stream.
	remaining series.Interval
	lastTime  int64
	// gap is empty, or the interval without points that ends at the first point in the future.
	gap series.Interval
}

// mustReadBefore reports whether the sender must first try to decide its undecided times. An entry without points can change the selection.
func (s *sender) mustReadBefore(entry logEntry) bool {
	isFull := s.runs.isFull(s.Limits.PagePoints)
	if isFull && s.deferredRead != nil {
		s.runs.mergeUndecided()
	}
	return (isFull || !entry.Kind.HasPoints()) && s.requestRead()
}

// requestRead reports whether the sender has undecided times, and has not deferred their read. That is then due.
func (s *sender) requestRead() bool { return s.deferredRead == nil && s.runs.requestRead() }

// sendUndecided sends the stored values at the undecided times, which belong to the first group, and then reports its progress.
// They can be newer than its position. That is harmless, because the entries up to their snapshot follow.
//
// A slow read is deferred. The sender then forwards later entries, which its result
// could overwrite. That result therefore only shows that the next read is worth waiting for.
func (s *sender) sendUndecided(ctx context.Context) error {
	if !s.runs.hasUndecided() {
		if s.deferredRead != nil && task.TryReceive(s.deferredRead.done) { // A deletion has discarded its times.
			s.deferredRead = nil
		}
		return nil
	}
	startTime, timeout := s.Scheduler.Now(), deferralTimeout
	if deferred := s.deferredRead; deferred != nil {
		if !task.TryReceive(deferred.done) {
			return nil
		}
		timeout += 2 * deferred.duration
	}
	for s.deferredRead = nil; s.runs.hasUndecided(); {
		read := s.startUndecidedRead(ctx)
		if !s.waitForRead(ctx, read, timeout) {
			s.deferredRead = read
			return ctx.Err()
		}
		if err := s.addReadPoints(read); err != nil {
			return err
		}
		s.isHeartbeatDue = true
		if err := s.sendIfDue(); err != nil {
			return err
		}
	}
	s.runs.nextReadTime = s.Scheduler.Now().Add(min(readPauseFactor*s.Scheduler.Since(startTime), maxReadPause))
	return nil
}

func (s *sender) waitForRead(ctx context.Context, read *undecidedRead, timeout time.Duration) (isDone bool) {
	ctx, cancel := s.Scheduler.WithTimeout(ctx, timeout)
	defer cancel()
	return s.Scheduler.Wait(ctx, read.done)
}

// startUndecidedRead reads about Limits.PagePoints undecided times. It retries while they are unavailable.
func (s *sender) startUndecidedRead(ctx context.Context) *undecidedRead {
	read, pointCount := &undecidedRead{done: make(chan struct{})}, 0
	var ids []series.StreamID
	for _, stream := range s.runs.undecidedStreams {
		requested := s.runs.undecided[stream]
		if requested.times = slices.Clone(requested.times); requested.hasInterval() {
			requested, pointCount = requested.mergeTimes(), pointCount+s.getIntervalPoints()
		}
		read.streams = append(read.streams, undecidedStream{stream: stream, requested: requested})
		ids, pointCount = append(ids, stream.ToSeries().ID), pointCount+len(requested.times)
		if len(ids) == streamsPerSnapshot || pointCount >= s.Limits.PagePoints {
			break
		}
	}
	readStreams := func(ctx context.Context) error {
		return readSnapshot(ctx, s.Server, s.Log.senderSnapshots, s.Source.SnapshotStreams, ids, func(ctx context.Context, index int, state tree.RangeState) error {
			return s.readUndecided(ctx, state, ids[index], &read.streams[index])
		})
	}
	s.Scheduler.Go(func() {
		defer close(read.done)
		for shouldRetry := true; shouldRetry; {
			startTime := s.Scheduler.Now()
			read.err = admission.RunInClass(ctx, admission.Query, readStreams)
			read.duration = s.Scheduler.Since(startTime).Abs()
			shouldRetry = series.HasCode(read.err, series.CodeUnavailable) && s.Scheduler.Sleep(ctx, readRetryDelay)
		}
	})
	return read
}

// getIntervalPoints returns the most that one read takes from the interval of a stream.
func (s *Server) getIntervalPoints() int { return max(s.Limits.PagePoints/maxConcurrentReads, 1) }

// addReadPoints requires that no entry was forwarded since the start of read.
func (s *sender) addReadPoints(read *undecidedRead) error {
	if read.err != nil {
		return read.err
	}
	if err := s.Log.confirmLive(s.groups[0]); err != nil { // The snapshots can have points of an undo, which no entry has.
		return err
	}
	filter := &s.runs
	filter.undecidedStreams = filter.undecidedStreams[len(read.streams):]
	for _, result := range read.streams {
		if history := filter.histories[result.stream]; history != nil {
			history.lastStoredTime = min(history.lastStoredTime, result.lastTime)
			history.addGap(result.gap)
		}
		for start, count := 0, len(result.points.Times); start < count; start += batch.MaxPoints {
			s.builder.addChange(newWrite(result.stream, result.points.Slice(start, min(start+batch.MaxPoints, count))))
		}
		filter.undecidedPointCount -= len(filter.undecided[result.stream].times)
		delete(filter.undecided, result.stream)
		if remaining := (undecidedTimes{interval: result.remaining, hasOrderedWrite: result.requested.hasOrderedWrite}); remaining.hasInterval() {
			filter.undecided[result.stream], filter.undecidedStreams = remaining, append(filter.undecidedStreams, result.stream)
		}
	}
	return nil
}

// readUndecided sets the results of target, and reorders its requested times.
func (s *Server) readUndecided(ctx context.Context, state tree.RangeState, id series.StreamID, target *undecidedStream) error {
	*target = undecidedStream{stream: target.stream, requested: target.requested}
	reader, err := s.Trees.OpenStream(ctx, state, id)
	if err == nil {
		target.lastTime, err = reader.FindNearestTime(ctx, series.EndOfTime, series.Backward)
	}
	if series.HasCode(err, series.CodeNotFound) {
		target.lastTime = math.MinInt64
		return nil
	}
	if future := s.Scheduler.Now().Add(maxClockLead).UnixNano(); err == nil && target.lastTime >= future {
		target.gap, err = findGap(ctx, reader, future)
	}
	if err != nil {
		return err
	}
	if !target.requested.hasInterval() {
		slices.Sort(target.requested.times)
		target.requested.times = slices.Compact(target.requested.times)
		target.points, err = reader.ReadAt(ctx, target.requested.times)
		return err
	}
	interval := target.requested.interval
	err = reader.Raw(ctx, interval, func(next series.Points) error {
		count := min(len(next.Times), s.getIntervalPoints()-len(target.points.Times))
		target.points.Times, target.points.Values = append(target.points.Times, next.Times[:count]...), append(target.points.Values, next.Values[:count]...)
		if count < len(next.Times) {
			target.remaining = series.Interval{Start: next.Times[count], End: interval.End}
			return errPageFull
		}
		return nil
	})
	if errors.Is(err, errPageFull) {
		return nil
	}
	return err
}

// findGap returns the interval without points that ends at the first point from timestamp on, which must exist.
func findGap(ctx context.Context, reader *tree.Reader, timestamp int64) (series.Interval, error) {
	end, err := reader.FindNearestTime(ctx, timestamp, series.Forward)
	if err != nil {
		return series.Interval{}, err
	}
	previous, err := reader.FindNearestTime(ctx, timestamp, series.Backward)
	if series.HasCode(err, series.CodeNotFound) {
		return series.Interval{Start: series.MinTime, End: end}, nil
	}
	return series.Interval{Start: previous + 1, End: end}, err
}
