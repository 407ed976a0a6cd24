package acquisition

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/series"
)

// frameWriter writes batches after the queries that find their streams and the points that they would overwrite.
type frameWriter struct {
	destination Destination
	stations    *stationRegistry
	channels    *channelRegistry
	detector    *overwriteDetector
	sources     *sourceCache
	// receivers holds the receiver of each device by its name.
	receivers map[string]*receiver
	logger    *slog.Logger
	failures  throttledLog
	times     []int64
	values    []float64
}

type openSource struct {
	deviceName string
	streamIDs  []series.StreamID
	config     *c37118.Config
	write      WriteFunc
}

// writeBatches returns the outstanding writes.
func (w *frameWriter) writeBatches(ctx context.Context, batches []timedBatch) (acks []Ack, err error) {
	var lookedUpAt time.Time
	// The registries are then saved once for all new sources.
	for _, next := range batches {
		if _, err := w.openSource(ctx, next.source); err != nil {
			return nil, err
		}
	}
	for index, next := range batches {
		source, err := w.openSource(ctx, next.source)
		if err != nil {
			return nil, err
		}
		if next.needsComparison && time.Since(lookedUpAt) > maxJitter {
			if err := w.detector.loadHistories(ctx, next.addedAt, listComparedDevices(batches[index:])...); err != nil {
				return nil, err
			}
			lookedUpAt = time.Now()
		}
		w.times, w.values = next.decodeFrames(source.config, w.times[:0], w.values[:0])
		if acks, err = w.writeFrames(ctx, acks, next, w.times, w.values); err != nil {
			return nil, err
		}
	}
	return acks, nil
}

func listComparedDevices(batches []timedBatch) (deviceNames []string) {
	for _, next := range batches {
		if next.needsComparison {
			deviceNames = append(deviceNames, next.deviceName)
		}
	}
	slices.Sort(deviceNames)
	return slices.Compact(deviceNames)
}

func (w *frameWriter) saveRegistries() {
	// With a failed disk, the cluster is the only durable storage, so the frames are still sent.
	if err := errors.Join(w.stations.saveNames(), w.channels.saveDefinitions()); err != nil {
		w.failures.logError(w.logger, "cannot save the names of the stations and channels: a restart could change them", err)
	}
}

// writeFrames writes decoded frames, which it modifies, and appends the outstanding write to acks.
// The frames that would overwrite different points go to the next overlap number.
func (w *frameWriter) writeFrames(ctx context.Context, acks []Ack, origin timedBatch, times []int64, values []float64) ([]Ack, error) {
	source, err := w.openSource(ctx, origin.source)
	w.saveRegistries()
	var conflicts []int
	if err == nil && origin.needsComparison {
		conflicts, err = w.detector.listConflicts(ctx, source, times, values, origin.addedAt)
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
		times, values, err = keptTimes, keptValues, w.divertFrames(ctx, origin, divertedTimes, divertedValues)
	}
	if err != nil || len(times) == 0 {
		return acks, err
	}
	ack, err := source.write(ctx, times, values)
	if _, overlapNumber := parseOverlapName(source.deviceName); err == nil && overlapNumber > 0 && origin.needsComparison {
		// Diverted frames and those that the receiver assigns to the same streams meet only in the next lookup.
		delete(w.detector.devices, source.deviceName)
		err = waitForAcks(ctx, ack)
	}
	return append(acks, ack), err
}

// divertFrames writes frames under the next overlap number. It waits for their acknowledgement.
func (w *frameWriter) divertFrames(ctx context.Context, origin timedBatch, times []int64, values []float64) error {
	device, configType, configBody, err := splitSource(origin.source)
	if err != nil {
		return err
	}
	deviceName, overlapNumber := parseOverlapName(device.Name)
	detail := describeOverlap(times[0], deviceName, overlapNumber+1)
	origin.source = encodeSource(Device{Name: formatOverlapName(deviceName, overlapNumber+1), Tags: device.Tags}, configType, configBody)
	delete(w.detector.devices, formatOverlapName(deviceName, overlapNumber+1)) // It can be from an earlier round.
	if _, err := w.writeFrames(ctx, nil, origin, times, values); err != nil {
		return err
	}
	if r := w.receivers[deviceName]; r != nil && overlapNumber == 0 {
		r.counters.recordProblem(overlappingFrames, len(times), detail)
	}
	return nil
}

func (w *frameWriter) openSource(ctx context.Context, encoded string) (openSource, error) {
	if source, isOpen := w.sources.getSource(encoded); isOpen {
		return source, nil
	}
	deviceName, config, streams, err := resolveStreams(ctx, encoded, w.stations, w.channels)
	if err != nil {
		return openSource{}, err
	}
	write, err := w.destination.OpenStreams(ctx, streams)
	if err != nil {
		return openSource{}, err
	}
	streamIDs := make([]series.StreamID, len(streams))
	for index, stream := range streams {
		streamIDs[index] = stream.ID
	}
	source := openSource{deviceName, streamIDs, config, write}
	w.sources.addSource(encoded, source)
	return source, nil
}
