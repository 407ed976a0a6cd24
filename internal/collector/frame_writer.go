package collector

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	maxConcurrentDevices = 32
	// maxConcurrentBytes lowers the concurrency for large batches, whose decoded and stored points take several times their size.
	maxConcurrentBytes = 8 << 20
)

// frameWriter writes batches after the queries that find their streams and the points that they would overwrite.
type frameWriter struct {
	destination Destination
	detector    *overwriteDetector
	sources     *sourceCache
	// receivers holds the receiver of each device by its name.
	receivers map[string]*receiver
	logger    *slog.Logger

	recovered   recoveredWrites
	repetitions repetitionTracker

	registryMutex sync.Mutex
	stations      *stationRegistry
	channels      *channelRegistry
	failures      throttledLog
}

type openSource struct {
	deviceName string
	streamIDs  []series.StreamID
	config     *c37118.Config
	write      WriteFunc
	// measurementColumns holds the indexes of streamIDs, except those of the time quality and the status.
	measurementColumns []int
}

// writeBatches returns the outstanding writes. It compares devices concurrently, because a backlog
// grows faster than it is sent if each of hundreds of devices takes its own round trips.
func (w *frameWriter) writeBatches(ctx context.Context, batches []timedBatch) ([]Ack, error) {
	byteCount := 1
	// The registries are then saved once for all new sources.
	for _, next := range batches {
		if _, err := w.openSource(ctx, next.source); err != nil {
			return nil, err
		}
		byteCount += len(next.frames)
	}
	if index := slices.IndexFunc(batches, func(next timedBatch) bool { return next.needsComparison }); index >= 0 {
		if err := w.detector.loadHistories(ctx, batches[index].addedAt, listComparedDevices(batches)...); err != nil {
			return nil, err
		}
	}
	groups := groupByDevice(batches)
	acks, concurrency := make([][]Ack, len(groups)), min(1+len(groups)*maxConcurrentBytes/byteCount, maxConcurrentDevices)
	err := task.System.ForEach(ctx, len(groups), concurrency, func(_ context.Context, index int) (err error) {
		acks[index], err = w.writeDeviceBatches(ctx, groups[index]) // The writes outlive the context of ForEach.
		return err
	})
	return slices.Concat(acks...), err
}

// groupByDevice keeps the order of each device's batches, which include those of its overlap streams.
func groupByDevice(batches []timedBatch) (groups [][]timedBatch) {
	indexes := map[string]int{}
	for _, next := range batches {
		deviceName, _ := parseOverlapName(next.deviceName)
		if _, exists := indexes[deviceName]; !exists {
			indexes[deviceName], groups = len(groups), append(groups, nil)
		}
		groups[indexes[deviceName]] = append(groups[indexes[deviceName]], next)
	}
	return groups
}

func (w *frameWriter) writeDeviceBatches(ctx context.Context, batches []timedBatch) (acks []Ack, _ error) {
	var times []int64
	var values []float64
	for _, next := range batches {
		source, err := w.openSource(ctx, next.source)
		if err != nil {
			return nil, err
		}
		times, values = next.decodeFrames(source.config, times[:0], values[:0])
		if times, values, err = w.writeBacklog(ctx, next, times, values); err != nil {
			return nil, err
		}
		previousCount := len(acks)
		if acks, err = w.writeFrames(ctx, acks, next, times, values); err != nil {
			return nil, err
		}
		if next.addedAt.IsZero() {
			w.recovered.addWrites(next.deviceName, acks[previousCount:])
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
	w.registryMutex.Lock()
	defer w.registryMutex.Unlock()
	// With a failed disk, the cluster is the only durable storage, so the frames are still sent.
	if err := errors.Join(w.stations.saveNames(), w.channels.saveDefinitions()); err != nil {
		w.failures.logError(w.logger, "cannot save the names of the stations and channels: a restart could change them", err)
	}
}

// writeFrames writes decoded frames, which it modifies, and appends the outstanding write to acks.
// The frames that would overwrite different points go to the next overlap number.
func (w *frameWriter) writeFrames(ctx context.Context, acks []Ack, origin timedBatch, times []int64, values []float64) ([]Ack, error) {
	if len(times) == 0 {
		return acks, nil
	}
	source, err := w.openSource(ctx, origin.source)
	w.saveRegistries()
	var conflicts []int
	if err == nil && origin.needsComparison {
		conflicts, err = w.detector.listConflicts(ctx, source, times, values, origin.addedAt)
	}
	if len(conflicts) > 0 {
		var divertedTimes []int64
		var divertedValues []float64
		times, values, divertedTimes, divertedValues = extractFrames(times, values, conflicts)
		err = w.divertFrames(ctx, origin, divertedTimes, divertedValues)
	}
	if err != nil || len(times) == 0 {
		return acks, err
	}
	ack, err := source.write(ctx, times, values)
	if _, overlapNumber := parseOverlapName(source.deviceName); err == nil && overlapNumber > 0 && origin.needsComparison {
		// Diverted frames and those that the receiver assigns to the same streams meet only in the next lookup.
		w.detector.forgetHistory(source.deviceName)
		err = waitForAcks(ctx, ack)
	}
	return append(acks, ack), err
}

// extractFrames removes the frames with the sorted indexes from times and values, which it modifies.
func extractFrames(times []int64, values []float64, indexes []int) (keptTimes []int64, keptValues []float64, extractedTimes []int64, extractedValues []float64) {
	keptTimes, keptValues = times[:0], values[:0]
	for index, frameTime := range times {
		width := len(values) / len(times)
		if _, isExtracted := slices.BinarySearch(indexes, index); isExtracted {
			extractedTimes, extractedValues = append(extractedTimes, frameTime), append(extractedValues, values[index*width:][:width]...)
		} else {
			keptTimes, keptValues = append(keptTimes, frameTime), append(keptValues, values[index*width:][:width]...)
		}
	}
	return keptTimes, keptValues, extractedTimes, extractedValues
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
	w.detector.forgetHistory(formatOverlapName(deviceName, overlapNumber+1)) // It can be from an earlier round.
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
	w.registryMutex.Lock()
	deviceName, config, streams, err := resolveStreams(ctx, encoded, w.stations, w.channels)
	w.registryMutex.Unlock()
	if err != nil {
		return openSource{}, err
	}
	write, err := w.destination.OpenStreams(ctx, streams)
	if err != nil {
		return openSource{}, err
	}
	streamIDs := make([]series.StreamID, len(streams))
	var measurementColumns []int
	for index, stream := range streams {
		streamIDs[index] = stream.ID
		if kind := stream.Tags["kind"]; kind != "time_quality" && kind != "status" {
			measurementColumns = append(measurementColumns, index)
		}
	}
	source := openSource{deviceName, streamIDs, config, write, measurementColumns}
	w.sources.addSource(encoded, source)
	return source, nil
}
