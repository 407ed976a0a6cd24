package publisher

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	// One query of a replay reads a second of data, or more at a high speed, up to maxReadValues at the rate of the output.
	maxReadValues = 1 << 18
	// A connection stays open for closeDelay after the last frame, so that a receiver can still confirm the configuration.
	closeDelay        = 2 * time.Second
	drainPollInterval = 100 * time.Millisecond
	minSpeed          = 0.001
)

var errReplayEnded = errors.New("the replay has ended")

// Replay selects recorded frames instead of live ones.
type Replay struct {
	series.Interval
	// Speed is the recorded time that passes in a second.
	Speed float64
}

// Validate checks that the protocol can state the times.
func (r *Replay) Validate() error {
	if r.Start < 0 || r.End > math.MaxUint32*second || r.End <= r.Start {
		return errors.New("a replay needs both --start and a later --end, in the years 1970 to 2105")
	}
	if !(r.Speed >= minSpeed) {
		return fmt.Errorf("--speed is %v, expected at least %v", r.Speed, minSpeed)
	}
	return nil
}

// replaySource sends each receiver the whole interval, from its start command on.
type replaySource struct {
	Replay
	layout     *layout
	connection *client.Client
	progress   *replayProgress
}

// sendFrames implements frameSource. It reads ahead by one query, and waits for a slow receiver.
func (s *replaySource) sendFrames(ctx context.Context, to *receiver) (err error) {
	s.progress.beginReplay()
	defer func() { s.progress.endReplay(s, errors.Is(err, errReplayEnded)) }()
	frameCount := s.layout.rate * max(1, int64(min(s.Speed, float64(maxReadValues/s.layout.rate/int64(len(s.layout.ids))))))
	frames := make(chan []byte, frameCount)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(frames)
		return s.readFrames(groupContext, frameCount, frames)
	})
	group.Go(func() error { return s.paceFrames(groupContext, frames, to) })
	if err := group.Wait(); err != nil {
		return err
	}
	// After the close, a command of the receiver would reset the connection, and discard the frames in its send buffer.
	for countUnacknowledgedBytes(to.conn) > 0 {
		if !task.System.Sleep(ctx, drainPollInterval) {
			break
		}
	}
	task.System.Sleep(ctx, closeDelay)
	return errReplayEnded
}

func (s *replaySource) readFrames(ctx context.Context, frameCount int64, frames chan<- []byte) error {
	buffer, endIndex := newFrameBuffer(s.layout, s.layout.findNextFrame(s.Start), frameCount), s.layout.findNextFrame(s.End)
	for buffer.nextIndex < endIndex {
		readEnd := min(buffer.nextIndex+frameCount, endIndex)
		if err := s.fillBuffer(ctx, buffer, readEnd); err != nil {
			if series.AsError(err).Retryable() && task.System.Sleep(ctx, retryDelay) {
				continue
			}
			return err
		}
		for buffer.nextIndex < readEnd {
			select {
			case frames <- buffer.takeFrame(nil):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

func (s *replaySource) fillBuffer(ctx context.Context, buffer *frameBuffer, endIndex int64) error {
	interval := series.Interval{Start: s.layout.getFrameTime(buffer.nextIndex) - int64(timeTolerance), End: s.layout.getFrameTime(endIndex-1) + int64(timeTolerance) + 1}
	for part, err := range s.connection.ScanRaw(ctx, s.layout.ids, interval) {
		if err != nil {
			return err
		}
		for index, timestamp := range part.Data.Times {
			buffer.storeValue(buffer.findSlot(timestamp), part.StreamIndex, part.Data.Values[index])
		}
	}
	return nil
}

func (s *replaySource) paceFrames(ctx context.Context, frames <-chan []byte, to *receiver) error {
	var dueTime time.Time
	for frame := range frames {
		if time.Since(dueTime) > time.Second { // A long delay is not made up by a burst.
			dueTime = time.Now()
		}
		if !task.System.Sleep(ctx, time.Until(dueTime)) {
			return ctx.Err()
		}
		if err := to.writeFrames(frame); err != nil {
			return err
		}
		dueTime = dueTime.Add(time.Duration(float64(second) / float64(s.layout.rate) / s.Speed))
	}
	return nil
}

// replayProgress calls finish when each output has been replayed to its end, and no replay is running.
type replayProgress struct {
	finish func()

	mutex        sync.Mutex
	unfinished   map[*replaySource]bool
	runningCount int
}

func (p *replayProgress) beginReplay() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.runningCount++
}

func (p *replayProgress) endReplay(source *replaySource, isComplete bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.runningCount--; isComplete {
		delete(p.unfinished, source)
	}
	if p.runningCount == 0 && len(p.unfinished) == 0 {
		p.finish()
	}
}
