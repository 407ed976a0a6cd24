package maintenance

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	expiryClockObject  = "expiry-clock"
	expiryClockCopy    = "expiry-clock-copy"
	expiryClockVersion = 1
	expiryClockBytes   = 1 + 8 + wire.ChecksumBytes
	// expiryClockInterval is the age at which the stored time is replaced.
	expiryClockInterval = time.Minute
	expiryClockTimeout  = 30 * time.Second
)

// expiryClock is a time that the nodes share through the object store. It is safe for concurrent use.
//
// Invariant: it exceeds the last confirmed time by at most the time that has elapsed on monotonic
// clocks. So it stops while no node runs, and a lost update of its object only makes it slower.
type expiryClock struct {
	scheduler task.Scheduler
	objects   objectstore.Store

	// reading has one token, which a change of base requires.
	reading task.Semaphore
	base    atomic.Pointer[clockReading] // It is nil while the time is unknown.
}

// clockReading says that the clock was at time, in Unix nanoseconds, at instant.
type clockReading struct {
	time    int64
	instant time.Time
}

func newExpiryClock(scheduler task.Scheduler, objects objectstore.Store) *expiryClock {
	return &expiryClock{scheduler: scheduler, objects: objects, reading: scheduler.NewSemaphore(1)}
}

// estimateTime returns the time of the clock without a read of its objects, or 0 if that is unknown.
func (c *expiryClock) estimateTime() int64 {
	base := c.base.Load()
	if base == nil {
		return 0
	}
	return base.time + int64(c.scheduler.Since(base.instant))
}

// readTime returns the time of the clock, and keeps both of its objects current. The clock advances
// to wallTime if isConfirmed, or if it is unknown and has neither object yet.
func (c *expiryClock) readTime(ctx context.Context, wallTime int64, isConfirmed bool) (int64, error) {
	ctx, cancel := c.scheduler.WithTimeout(ctx, expiryClockTimeout)
	defer cancel()
	if !c.reading.AcquireUnlessDone(ctx) {
		return 0, ctx.Err()
	}
	defer c.reading.Release()
	firstTime, hasFirst, err := c.readStoredTime(ctx, expiryClockObject)
	if err != nil {
		return 0, err
	}
	secondTime, hasSecond, err := c.readStoredTime(ctx, expiryClockCopy)
	if err != nil {
		return 0, err
	}
	clockTime, isSet := max(c.estimateTime(), firstTime, secondTime), isConfirmed || !hasFirst && !hasSecond && c.base.Load() == nil
	if isSet {
		clockTime = max(clockTime, wallTime)
	}
	if clockTime != 0 {
		c.base.Store(&clockReading{clockTime, c.scheduler.Now()})
	}
	if !isSet && clockTime-min(firstTime, secondTime) < int64(expiryClockInterval) {
		return clockTime, nil
	}
	data := wire.AppendChecksum(binary.LittleEndian.AppendUint64([]byte{expiryClockVersion}, uint64(clockTime)), 0)
	if err := c.objects.Put(ctx, expiryClockObject, data); err != nil {
		return 0, err
	}
	return clockTime, c.objects.Put(ctx, expiryClockCopy, data)
}

// readStoredTime returns 0 for a missing or a damaged object.
func (c *expiryClock) readStoredTime(ctx context.Context, name string) (_ int64, exists bool, _ error) {
	data, err := c.objects.ReadAt(ctx, name, 0, expiryClockBytes)
	if errors.Is(err, objectstore.ErrNotFound) {
		return 0, false, nil
	}
	if err != nil && !errors.Is(err, objectstore.ErrOutOfRange) {
		return 0, false, fmt.Errorf("read object %q: %w", name, err)
	}
	return int64(wire.NewCheckedDecoder(data, expiryClockVersion).ReadUint64()), true, nil
}
