package acquisition

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	retryDelay = time.Second
	// unreadableRetryDelay separates the attempts to read spool files whose reading has failed.
	unreadableRetryDelay = 2 * time.Second
	// maxCachedSources bounds the cache if devices change their configuration without end.
	maxCachedSources = 1 << 16
)

// Destination stores frames. Cluster is the implementation for PhasorDB.
type Destination interface {
	// OpenStreams returns the function that writes to streams.
	OpenStreams(ctx context.Context, streams []series.Stream) (WriteFunc, error)
	Catalog
	History
}

// Catalog looks up streams.
type Catalog interface {
	// DescribeStreams has the contract of (*client.Client).Describe.
	DescribeStreams(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error)
}

// WriteFunc has the contract of (*client.StreamSet).Write.
type WriteFunc func(ctx context.Context, times []int64, values []float64) (Ack, error)

// Ack has the contract of *client.Ack.
type Ack interface {
	Done() <-chan struct{}
	Err() error
}

// sender passes the entries of a queue to a destination, without waiting for
// acknowledgements, so that a stalled range does not delay the others.
type sender struct {
	queue       *queue
	destination Destination
	stations    *stationRegistry
	channels    *channelRegistry
	// detector is nil if a later frame replaces an earlier one with its time.
	detector *overwriteDetector
	// counters holds the counters of each device by its name.
	counters map[string]*deviceCounters
	logger   *slog.Logger
	failures throttledLog
	sources  map[string]openSource
	times    []int64
	values   []float64
	// unreadable holds the detached entries, the first of which is retried at retryAt.
	unreadable []*entry
	retryAt    time.Time
}

type openSource struct {
	deviceName string
	streamIDs  []series.StreamID
	config     *c37118.Config
	write      WriteFunc
}

func (s *sender) sendEntries(ctx context.Context) {
	for ctx.Err() == nil {
		s.retryUnreadable(ctx)
		next := s.queue.peekUnsent()
		if next == nil {
			waitCtx, cancel := context.WithTimeout(ctx, unreadableRetryDelay)
			task.System.Wait(waitCtx, s.queue.hasUnsent)
			cancel()
			continue
		}
		writes, err := s.submitEntry(ctx, next)
		switch {
		case err == nil:
			s.queue.markSubmitted(next, writes)
		case errors.Is(err, errCorruptSpool):
			s.logger.Error("the frames of a spool file are lost", "file", next.fileName, "error", err)
			s.queue.markSubmitted(next, &submission{})
		case errors.Is(err, errUnreadableSpool):
			s.logger.Error("cannot read a spool file: later frames are sent first", "file", next.fileName, "error", err)
			if s.queue.detachUnsent(next) {
				s.unreadable = append(s.unreadable, next)
			}
		case ctx.Err() == nil:
			s.failures.logError(s.logger, "cannot send frames: they stay buffered", err)
			task.System.Sleep(ctx, retryDelay)
		}
	}
}

// retryUnreadable sends the detached entries in rotation, until one fails.
func (s *sender) retryUnreadable(ctx context.Context) {
	for len(s.unreadable) > 0 && !time.Now().Before(s.retryAt) {
		next := s.unreadable[0]
		s.unreadable = s.unreadable[1:]
		writes, err := s.submitEntry(ctx, next)
		if err == nil {
			err = waitForAcks(ctx, writes.acks...)
		}
		if err == nil {
			err = s.queue.removeDetached(next, writes.pointCount)
		}
		if err != nil {
			s.failures.logError(s.logger, "cannot send a spool file: it is kept and retried", err)
			s.unreadable, s.retryAt = append(s.unreadable, next), time.Now().Add(unreadableRetryDelay)
		}
	}
}

func waitForAcks(ctx context.Context, acks ...Ack) error {
	for _, ack := range acks {
		if !task.System.Wait(ctx, ack.Done()) {
			return ctx.Err()
		}
		if err := ack.Err(); err != nil {
			return err
		}
	}
	return nil
}

func (s *sender) submitEntry(ctx context.Context, e *entry) (*submission, error) {
	batches, err := s.queue.loadBatches(e)
	if err != nil {
		return nil, err
	}
	sources := make([]openSource, len(batches))
	for index, next := range batches {
		if sources[index], err = s.openSource(ctx, next.source); err != nil {
			return nil, err
		}
	}
	s.saveRegistries()
	if s.detector != nil {
		if err := s.detector.prepareBatches(ctx, batches, sources, e.addedAt); err != nil {
			return nil, err
		}
	}
	writes := &submission{acks: make([]Ack, 0, len(batches))}
	for index, next := range batches {
		s.times, s.values = next.decodeFrames(sources[index].config, s.times[:0], s.values[:0])
		writes.pointCount += int64(len(s.values))
		if writes.acks, err = s.writeFrames(ctx, writes.acks, next.source, s.times, s.values, e.addedAt); err != nil {
			return nil, err
		}
	}
	return writes, nil
}

func (s *sender) saveRegistries() {
	// With a failed disk, the cluster is the only durable storage, so the frames are still sent.
	if err := errors.Join(s.stations.saveNames(), s.channels.saveDefinitions()); err != nil {
		s.failures.logError(s.logger, "cannot save the names of the stations and channels: a restart could change them", err)
	}
}

// writeFrames writes decoded frames, which it modifies, and appends the outstanding write to acks.
// The frames that would overwrite different points go to the next overlap number.
func (s *sender) writeFrames(ctx context.Context, acks []Ack, encoded string, times []int64, values []float64, addedAt time.Time) ([]Ack, error) {
	source, err := s.openSource(ctx, encoded)
	var conflicts []int
	if err == nil && s.detector != nil {
		conflicts, err = s.detector.listConflicts(ctx, source, times, values, addedAt)
	}
	if len(conflicts) > 0 {
		var divertedTimes []int64
		var divertedValues []float64
		keptTimes, keptValues, width := times[:0], values[:0], len(source.streamIDs)
		for index, frameTime := range times {
			if _, isConflict := slices.BinarySearch(conflicts, index); isConflict {
				divertedTimes, divertedValues = append(divertedTimes, frameTime), append(divertedValues, values[index*width:][:width]...)
			} else {
				keptTimes, keptValues = append(keptTimes, frameTime), append(keptValues, values[index*width:][:width]...)
			}
		}
		times, values, err = keptTimes, keptValues, s.divertFrames(ctx, encoded, divertedTimes, divertedValues, addedAt)
	}
	if err != nil || len(times) == 0 {
		return acks, err
	}
	ack, err := source.write(ctx, times, values)
	return append(acks, ack), err
}

// divertFrames writes frames under the next overlap number. It waits for them, so that the next lookup finds them.
func (s *sender) divertFrames(ctx context.Context, encoded string, times []int64, values []float64, addedAt time.Time) error {
	device, configType, configBody, err := splitSource(encoded)
	if err != nil {
		return err
	}
	deviceName, overlapNumber := parseOverlapName(device.Name)
	detail := describeOverlap(times[0], deviceName, overlapNumber+1)
	overlapName := formatOverlapName(deviceName, overlapNumber+1)
	// These frames and those that the receiver assigns to the same streams do not know of each other.
	delete(s.detector.devices, overlapName)
	defer delete(s.detector.devices, overlapName)
	encoded = encodeSource(Device{Name: overlapName, Tags: device.Tags}, configType, configBody)
	acks, err := s.writeFrames(ctx, nil, encoded, times, values, addedAt)
	if err != nil {
		return err
	}
	if counters := s.counters[deviceName]; counters != nil && overlapNumber == 0 {
		counters.recordProblem(overlappingFrames, len(times), detail)
	}
	return waitForAcks(ctx, acks...)
}

func (s *sender) openSource(ctx context.Context, encoded string) (openSource, error) {
	if source, isOpen := s.sources[encoded]; isOpen {
		return source, nil
	}
	deviceName, config, streams, err := resolveStreams(ctx, encoded, s.stations, s.channels)
	if err != nil {
		return openSource{}, err
	}
	write, err := s.destination.OpenStreams(ctx, streams)
	if err != nil {
		return openSource{}, err
	}
	streamIDs := make([]series.StreamID, len(streams))
	for index, stream := range streams {
		streamIDs[index] = stream.ID
	}
	if len(s.sources) >= maxCachedSources {
		clear(s.sources)
	}
	s.sources[encoded] = openSource{deviceName, streamIDs, config, write}
	return s.sources[encoded], nil
}

// throttledLog logs a recurring error at most once in reportInterval.
type throttledLog struct{ loggedAt time.Time }

func (l *throttledLog) logError(logger *slog.Logger, message string, err error) {
	if time.Since(l.loggedAt) >= reportInterval {
		l.loggedAt = time.Now()
		logger.Error(message, "error", err)
	}
}
