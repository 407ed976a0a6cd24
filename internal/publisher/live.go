package publisher

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/selection"
	"github.com/phasordb/phasordb/series"
)

const (
	// The buffer also holds frames that are up to maxClockLead ahead of this machine's clock.
	maxClockLead = time.Second
	// A receiver is disconnected when maxBacklog of frames wait for it. The sender skips frames that are overdue by that much.
	maxBacklog         = 5 * time.Second
	retryDelay         = time.Second
	lateReportInterval = 10 * time.Second
)

// liveSource sends each frame at its time plus the wait of the output, with the values that have arrived by then.
type liveSource struct {
	layout     *layout
	wait       time.Duration
	connection *client.Client
	logger     *slog.Logger

	bufferMutex sync.Mutex
	buffer      *frameBuffer

	queuesMutex sync.Mutex
	// queues has the unsent frames of each receiver, and the function that disconnects it.
	queues map[chan []byte]context.CancelCauseFunc
}

func newLiveSource(l *layout, wait time.Duration, connection *client.Client, logger *slog.Logger) *liveSource {
	s := &liveSource{layout: l, wait: wait, connection: connection, logger: logger, queues: map[chan []byte]context.CancelCauseFunc{}}
	s.resetBuffer(time.Now())
	return s
}

func (s *liveSource) resetBuffer(start time.Time) {
	s.buffer = newFrameBuffer(s.layout, s.layout.findNextFrame(start.UnixNano()), s.layout.findNextFrame(int64(s.wait+maxClockLead))+1)
}

// bindColumns returns the index of the column of each stream.
func (l *layout) bindColumns() *selection.Bindings[int] {
	indexes, byID := make([]int, len(l.ids)), map[series.StreamID]*int{}
	for index, id := range l.ids {
		indexes[index], byID[id] = index, &indexes[index]
	}
	return selection.NewBindings(byID)
}

// followStreams fills the buffer until ctx ends. It needs no cursor, because a missed value is too late.
func (s *liveSource) followStreams(ctx context.Context) {
	columns := s.layout.bindColumns()
	for {
		err := s.applySubscription(ctx, columns)
		if !task.System.Sleep(ctx, retryDelay) {
			return
		}
		s.logger.Error("the subscription has failed; all stations are flagged until it continues", "error", err)
	}
}

func (s *liveSource) applySubscription(ctx context.Context, columns *selection.Bindings[int]) error {
	subscription, err := s.connection.Subscribe(ctx, client.SubscribeOptions{IDs: s.layout.ids})
	if err != nil {
		return err
	}
	defer subscription.Close()
	for {
		batch, err := subscription.Next(ctx)
		if err != nil {
			return err
		}
		s.bufferMutex.Lock()
		applyChanges(s.buffer, columns, batch.Changes)
		s.bufferMutex.Unlock()
	}
}

func applyChanges(buffer *frameBuffer, columns *selection.Bindings[int], changes []series.Change) {
	var slots []slotTime
	for _, change := range changes {
		slots = slots[:0]
		for _, timestamp := range change.Times {
			slots = append(slots, buffer.findSlot(timestamp))
		}
		for index, column := range columns.Resolve(&change) {
			if column == nil {
				continue
			}
			if change.Kind != series.PointsWritten {
				buffer.removeInterval(*column, change.Interval)
			}
			for row, slot := range slots {
				buffer.storeValue(slot, *column, change.Values[row*len(change.Streams)+index])
			}
		}
	}
}

// produceFrames passes each frame to the receivers when it is due, until ctx ends.
func (s *liveSource) produceFrames(ctx context.Context) {
	lateCounts, reportTime := make([]int, len(s.layout.stations)), time.Now()
	frames, flagged := frameCounter.WithLabelValues(fmt.Sprint(s.layout.idCode)), flaggedCounter.WithLabelValues(fmt.Sprint(s.layout.idCode))
	receiverGauge.WithLabelValues(fmt.Sprint(s.layout.idCode)) // This exports 0 until the first receiver.
	for {
		delay := time.Until(time.Unix(0, s.layout.getFrameTime(s.buffer.nextIndex)).Add(s.wait))
		hasJumped := delay < -maxBacklog || delay > s.wait+maxBacklog
		if !task.System.Sleep(ctx, min(delay, s.wait+maxBacklog)) {
			return
		}
		s.bufferMutex.Lock()
		if hasJumped {
			s.logger.Warn("the clock has stepped or the process was suspended; the output continues at the current time", "step", (-delay).String())
			s.resetBuffer(time.Now())
			s.bufferMutex.Unlock()
			continue
		}
		frame := s.buffer.takeFrame(func(stationIndex int) {
			lateCounts[stationIndex]++
			flagged.Inc()
		})
		s.bufferMutex.Unlock()
		frames.Inc()
		s.broadcastFrame(frame)
		if time.Since(reportTime) >= lateReportInterval {
			s.reportLateStations(lateCounts)
			clear(lateCounts)
			reportTime = time.Now()
		}
	}
}

func (s *liveSource) reportLateStations(lateCounts []int) {
	latest, stationCount := slices.Index(lateCounts, slices.Max(lateCounts)), 0
	for _, count := range lateCounts {
		stationCount += min(count, 1)
	}
	if stationCount > 0 {
		s.logger.Warn("stations were flagged, because values were missing after the wait", "station_count", stationCount,
			"most_flagged", s.layout.stations[latest].directory, "frame_count", lateCounts[latest], "wait", s.wait.String())
	}
}

func (s *liveSource) broadcastFrame(frame []byte) {
	s.queuesMutex.Lock()
	defer s.queuesMutex.Unlock()
	for queue, disconnect := range s.queues {
		select {
		case queue <- frame:
		default:
			delete(s.queues, queue)
			disconnect(fmt.Errorf("the receiver is over %v behind", maxBacklog))
		}
	}
}

// sendFrames implements frameSource.
func (s *liveSource) sendFrames(ctx context.Context, to *receiver) error {
	queue := make(chan []byte, s.layout.findNextFrame(int64(maxBacklog)))
	s.queuesMutex.Lock()
	s.queues[queue] = to.disconnect
	s.queuesMutex.Unlock()
	defer func() {
		s.queuesMutex.Lock()
		defer s.queuesMutex.Unlock()
		delete(s.queues, queue)
	}()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case frame := <-queue:
			if err := to.writeFrames(frame); err != nil {
				return err
			}
		}
	}
}
