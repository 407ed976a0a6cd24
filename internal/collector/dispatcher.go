package collector

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxPendingBytes bounds the frames that wait for queries. At that size, all later frames wait too.
	maxPendingBytes = 32 << 20
	// maxOrderDelay is the time for which a device's frames wait only because its earlier ones need a query.
	maxOrderDelay = time.Second
	// maxVerificationCount bounds the goroutines that wait for the writes of entries. A small entry takes less memory than such a stack.
	maxVerificationCount = 4096
)

// dispatcher writes the batches that need no query at once, and passes the others to a task of their own,
// so that a failing query delays no other frames. Only that task uses the queries of writer.
type dispatcher struct {
	writer   *frameWriter
	silences silenceTracker
	// verificationDelay is the time within which another collector's write follows its comparison.
	verificationDelay time.Duration
	// verificationSlots has an element for each goroutine of startVerification.
	verificationSlots chan struct{}
	times             []int64
	values            []float64

	mutex sync.Mutex
	// waiting holds the batches for the next round of queries, and running those of the round that began at roundStart.
	waiting, running *round
	roundStart       time.Time
	hasChanged       task.Broadcast
}

// round is the batches that share their lookups. It is acknowledged as a whole.
type round struct {
	// written completes with the writes of batches, and verified after verifyBatches.
	written, verified *deferredAck
	batches           []timedBatch
	// lastIndexes holds the index of the last batch of each device, by the name of its streams.
	lastIndexes map[string]int
	byteCount   int
}

// timedBatch is a batch with what decides whether it is compared with the stored points.
type timedBatch struct {
	batch
	deviceName string
	interval   series.Interval
	// addedAt is that of its entry, which is zero for an earlier process.
	addedAt         time.Time
	needsComparison bool
	// isVerification is set for the second comparison, which is the last.
	isVerification bool
}

// deferredAck is an Ack that a task completes.
type deferredAck struct {
	done chan struct{}
	err  error
}

func newDeferredAck() *deferredAck           { return &deferredAck{done: make(chan struct{})} }
func (a *deferredAck) Done() <-chan struct{} { return a.done }
func (a *deferredAck) Err() error            { return a.err }

func (a *deferredAck) complete(err error) {
	a.err = err
	close(a.done)
}

func newRound() *round {
	return &round{written: newDeferredAck(), verified: newDeferredAck(), lastIndexes: map[string]int{}}
}

// addBatch copies next. It joins the batches of a source, so that one read compares them.
func (r *round) addBatch(next timedBatch) {
	r.byteCount += len(next.frames)
	if index, exists := r.lastIndexes[next.deviceName]; exists {
		if last := &r.batches[index]; last.source == next.source && last.isVerification == next.isVerification && len(last.frames) < maxBatchBytes {
			last.frames, last.frameCount = append(last.frames, next.frames...), last.frameCount+next.frameCount
			last.needsComparison = last.needsComparison || next.needsComparison
			last.interval = series.Interval{Start: min(last.interval.Start, next.interval.Start), End: max(last.interval.End, next.interval.End)}
			return
		}
	}
	r.byteCount += len(next.source)
	next.frames = slices.Clone(next.frames)
	r.lastIndexes[next.deviceName], r.batches = len(r.batches), append(r.batches, next)
}

func (r *round) containsDevice(deviceName string) bool {
	_, exists := r.lastIndexes[deviceName]
	return exists
}

// submitBatches has the contract of sender.submit.
func (d *dispatcher) submitBatches(ctx context.Context, batches []batch, addedAt time.Time) (*submission, error) {
	writes, written := &submission{}, make([]timedBatch, 0, len(batches))
	var deferred []timedBatch
	var acks []Ack
	for _, frames := range batches {
		source, isOpen := d.writer.sources.getSource(frames.source)
		if !isOpen {
			device, config, err := decodeSource(frames.source)
			if err != nil {
				return nil, err
			}
			source = openSource{deviceName: device.Name, config: config}
		}
		next := timedBatch{batch: frames, deviceName: source.deviceName, interval: frames.getInterval(), addedAt: addedAt}
		next.needsComparison = d.needsComparison(next)
		d.times, d.values = next.decodeFrames(source.config, d.times[:0], d.values[:0])
		writes.pointCount += int64(len(d.values))
		if !isOpen || next.needsComparison || d.hasEarlierFrames(next.deviceName) {
			deferred = append(deferred, next)
			continue
		}
		ack, err := source.write(ctx, d.times, d.values)
		if err != nil {
			return nil, err
		}
		acks, written = append(acks, ack), append(written, next)
	}
	// A verification keeps its batches in memory, so those that are written must not wait for the queries of others.
	if len(written) > 0 {
		writes.acks = append(writes.acks, d.startVerification(ctx, written, acks))
	}
	if len(deferred) > 0 {
		writes.acks = append(writes.acks, d.deferBatches(ctx, deferred).verified)
	}
	return writes, nil
}

// startVerification waits for a slot. If ctx ends first, its result is never acknowledged.
func (d *dispatcher) startVerification(ctx context.Context, batches []timedBatch, acks []Ack) Ack {
	verified := newDeferredAck()
	select {
	case d.verificationSlots <- struct{}{}:
		go func() {
			verified.complete(d.verifyBatches(ctx, batches, acks))
			<-d.verificationSlots
		}()
	case <-ctx.Done():
	}
	return verified
}

// isLate reports whether a repetition of the times of next can have reached the cluster first.
func (d *dispatcher) isLate(next timedBatch) bool {
	return time.Since(next.addedAt) > d.silences.tolerance
}

// needsComparison reports whether another collector can have stored other values at the times of next.
func (d *dispatcher) needsComparison(next timedBatch) bool {
	deviceName, overlapNumber := parseOverlapName(next.deviceName)
	isInSilence := d.silences.addFrames(deviceName, next.interval, next.addedAt)
	return !d.writer.detector.isForbidden.Load() &&
		(isInSilence || overlapNumber > 0 || d.isLate(next) || d.writer.detector.canHavePoints(deviceName, next.interval))
}

// verifyBatches waits for acks. Another collector can have compared before these writes and written after them,
// so it then sends the late batches again whose times the device is known to have repeated.
func (d *dispatcher) verifyBatches(ctx context.Context, batches []timedBatch, acks []Ack) error {
	if err := waitForAcks(ctx, acks...); err != nil || d.writer.detector.isForbidden.Load() {
		return err
	}
	var repeated []timedBatch
	for _, next := range batches {
		deviceName, overlapNumber := parseOverlapName(next.deviceName)
		if r := d.writer.receivers[deviceName]; r != nil && !next.isVerification && (next.needsComparison || d.isLate(next)) &&
			(r.hasUsedTimes(overlapNumber+1, next.interval) || r.copyAssumedTimes(overlapNumber, next.interval) != nil) {
			next.needsComparison, next.isVerification = true, true
			repeated = append(repeated, next)
		}
	}
	if len(repeated) == 0 {
		return nil
	}
	if !task.System.Sleep(ctx, d.verificationDelay) {
		return ctx.Err()
	}
	return waitForAcks(ctx, d.deferBatches(ctx, repeated).written)
}

// hasEarlierFrames reports whether frames of a device wait for queries that have not stalled.
func (d *dispatcher) hasEarlierFrames(deviceName string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.running.batches) > 0 && time.Since(d.roundStart) > maxOrderDelay {
		return false
	}
	return d.waiting.containsDevice(deviceName) || d.running.containsDevice(deviceName)
}

// waitUntil requires the mutex. It returns false if ctx ends first.
func (d *dispatcher) waitUntil(ctx context.Context, condition func() bool) bool {
	for ctx.Err() == nil && !condition() {
		changed := d.hasChanged.Next()
		d.mutex.Unlock()
		task.System.Wait(ctx, changed)
		d.mutex.Lock()
	}
	return ctx.Err() == nil
}

// deferBatches adds batches to the next round, which it returns. If ctx ends, that round is never acknowledged.
func (d *dispatcher) deferBatches(ctx context.Context, batches []timedBatch) *round {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.waitUntil(ctx, func() bool { return d.waiting.byteCount+d.running.byteCount < maxPendingBytes })
	for _, next := range batches {
		d.waiting.addBatch(next)
	}
	d.hasChanged.Notify()
	return d.waiting
}

func (d *dispatcher) finishRound() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.running = newRound()
	d.hasChanged.Notify()
}

// startRound returns nil if ctx ends.
func (d *dispatcher) startRound(ctx context.Context) *round {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.waitUntil(ctx, func() bool { return len(d.waiting.batches) > 0 }) {
		return nil
	}
	d.running, d.waiting, d.roundStart = d.waiting, newRound(), time.Now()
	return d.running
}

// writeDeferredBatches runs until ctx ends.
func (d *dispatcher) writeDeferredBatches(ctx context.Context) {
	var failures throttledLog
	for current := d.startRound(ctx); current != nil; current = d.startRound(ctx) {
		acks, err := d.writer.writeBatches(ctx, current.batches)
		for err != nil && ctx.Err() == nil {
			failures.logError(d.writer.logger, "cannot send frames: they stay buffered", err)
			if task.System.Sleep(ctx, retryDelay) {
				acks, err = d.writer.writeBatches(ctx, current.batches)
			}
		}
		d.finishRound()
		if err == nil {
			go func() {
				current.written.complete(waitForAcks(ctx, acks...))
				current.verified.complete(d.verifyBatches(ctx, current.batches, acks))
			}()
		}
	}
}
