package acquisition

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// Data frames wait for a configuration for at most maxHoldDuration, which
	// exceeds the minute between those of a device that takes no commands.
	maxHoldDuration = 70 * time.Second
	maxHeldBytes    = 64 << 20
	// commandInterval separates the repetitions of an unanswered command.
	commandInterval = time.Second
	// Some devices send their configuration only while they are stopped. A stop can
	// affect a concentrator's other receivers, so it accompanies only the unanswered
	// request with the number firstStopRequest, and then one in stopRequestPeriod.
	firstStopRequest  = 3
	stopRequestPeriod = 60
)

// receiver is the protocol state of one device. It performs no I/O and reads no
// clock. It is safe for concurrent use.
type receiver struct {
	device   Device
	logger   *slog.Logger
	counters *deviceCounters
	// hasCommand is notified when selectCommands may have a new result.
	hasCommand task.Signal

	mutex      sync.Mutex
	fragments  c37118.Reassembler
	clock      c37118.Clock
	config     *c37118.Config // Nil until the first configuration arrives.
	configBody []byte
	// sources caches the results of getSource.
	sources   [maxOverlapNumber + 1]string
	dataBytes int
	// While needsConfig is set, config may be outdated, and data frames wait in held.
	needsConfig bool
	held        []c37118.Frame
	heldBytes   int
	heldSince   time.Time
	// changeFlags holds the configuration change bit of each station in the last frame.
	changeFlags, spareFlags []bool
	// isStarted is set once this session has sent CommandStart, and isStreaming
	// by a data frame after that.
	isStarted, isStreaming bool
	lastCommand            c37118.Command
	lastCommandAt          time.Time
	lastDataAt             time.Time
	// requestCount counts the requests since the last configuration, over all sessions.
	requestCount   int
	timeline       timeline
	overlaps       overlapTracker
	batches        []batch
	lastBatchBytes int
}

func newReceiver(device Device, logger *slog.Logger, counters *deviceCounters) *receiver {
	return &receiver{
		device: device, logger: logger, counters: counters, hasCommand: task.NewSignal(), needsConfig: true,
		timeline: timeline{counters: counters},
	}
}

// startSession records a new connection, before which the configuration may have changed.
func (r *receiver) startSession(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.needsConfig, r.isStarted, r.isStreaming, r.lastCommand, r.lastDataAt = true, false, false, 0, now
}

// selectCommands returns the commands that are due.
func (r *receiver) selectCommands(now time.Time) []c37118.Command {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var command c37118.Command
	switch {
	case r.needsConfig:
		_, command = r.device.selectConfigFrame()
	case !r.isStreaming:
		command, r.isStarted = c37118.CommandStart, true
	default:
		return nil
	}
	if command == r.lastCommand && now.Sub(r.lastCommandAt) < commandInterval {
		return nil
	}
	r.lastCommand, r.lastCommandAt = command, now
	if r.needsConfig {
		r.requestCount++
		if r.requestCount%stopRequestPeriod == firstStopRequest {
			return []c37118.Command{c37118.CommandStop, command, c37118.CommandStart}
		}
	}
	return []c37118.Command{command}
}

// checkSilence returns an error if no data frame has arrived for timeout plus two frame periods.
func (r *receiver) checkSilence(now time.Time, timeout time.Duration) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if timeout += 2 * r.getFramePeriod(); now.Sub(r.lastDataAt) <= timeout {
		return nil
	}
	if r.needsConfig {
		return fmt.Errorf("no configuration frame within %v: check id_code=%d and config_frame", timeout.Round(time.Second), r.device.IDCode)
	}
	return fmt.Errorf("no data frame within %v", timeout.Round(time.Second))
}

// getFramePeriod returns 0 if the rate is unknown.
func (r *receiver) getFramePeriod() time.Duration {
	switch {
	case r.config == nil:
		return 0
	case r.config.DataRate > 0:
		return time.Second / time.Duration(r.config.DataRate)
	default:
		return -time.Second * time.Duration(r.config.DataRate)
	}
}

// receiveBytes processes the next part of the byte stream that splitter belongs to.
func (r *receiver) receiveBytes(splitter *c37118.Splitter, data []byte, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counters.add(corruptBytes, splitter.Push(data, func(frame c37118.Frame) { r.receiveFrame(frame, now) }))
}

// receiveFrame requires the mutex, unless only one goroutine uses r.
func (r *receiver) receiveFrame(frame c37118.Frame, now time.Time) {
	switch {
	case frame.IDCode != r.device.IDCode:
		r.counters.recordProblem(foreignFrames, 1, fmt.Sprintf("a frame has IDCODE %d, expected id_code=%d", frame.IDCode, r.device.IDCode))
	case frame.Type == c37118.TypeData:
		r.receiveData(frame, now)
	case frame.Type == c37118.TypeConfig2 || frame.Type == c37118.TypeConfig3:
		if err := r.receiveConfig(frame); err != nil {
			r.counters.recordProblem(unusedConfigs, 1, err.Error())
		}
	}
}

func (r *receiver) receiveConfig(frame c37118.Frame) (err error) {
	// Alternating between the types would rename the channels that CFG-2 truncates.
	if expected, _ := r.device.selectConfigFrame(); frame.Type != expected {
		if r.config != nil {
			return nil
		}
		return fmt.Errorf("the device sends another configuration frame than config_frame=%d", max(r.device.ConfigFrame, 2))
	}
	body := frame.Body
	if frame.Type == c37118.TypeConfig3 {
		if body, err = r.fragments.Add(body); body == nil {
			return err
		}
	}
	if r.config == nil || !bytes.Equal(body, r.configBody) {
		config, err := c37118.ParseConfig(frame.Type, body)
		if err != nil {
			return err
		}
		// Held frames that precede the change can fit only the old configuration.
		r.held = slices.DeleteFunc(r.held, func(held c37118.Frame) bool {
			return len(held.Body) != config.DataBytes() && r.acceptFrame(held)
		})
		r.config, r.dataBytes, r.changeFlags = config, config.DataBytes(), nil
		r.configBody = bytes.Clone(body)
		clear(r.sources[:])
		r.logger.Info("received configuration", "stations", len(config.Stations), "rate", formatRate(config.DataRate))
	}
	r.requestCount = 0
	r.releaseHeldFrames()
	r.hasCommand.Notify()
	return nil
}

func (r *receiver) receiveData(frame c37118.Frame, now time.Time) {
	r.isStreaming, r.lastDataAt = r.isStarted, now
	if !r.needsConfig {
		if r.fitsConfig(frame) && !r.updateChangeFlags(frame) {
			r.acceptFrame(frame)
			return
		}
		r.needsConfig = true
		r.hasCommand.Notify()
	}
	if len(r.held) == 0 {
		r.heldSince = now
	}
	frame.Body = bytes.Clone(frame.Body)
	const frameOverheadBytes = 64
	if r.held, r.heldBytes = append(r.held, frame), r.heldBytes+len(frame.Body)+frameOverheadBytes; r.heldBytes > maxHeldBytes {
		r.releaseHeldFrames()
	}
}

func (r *receiver) fitsConfig(frame c37118.Frame) bool {
	return r.config != nil && len(frame.Body) == r.dataBytes
}

// updateChangeFlags reports whether the configuration change bit of a station
// toggled. Devices set the bit either before a change or after it, so the change
// can coincide with either edge.
func (r *receiver) updateChangeFlags(frame c37118.Frame) bool {
	previous := r.changeFlags
	r.changeFlags, r.spareFlags = r.config.AppendChangeFlags(r.spareFlags[:0], frame.Body), previous
	return previous != nil && !slices.Equal(previous, r.changeFlags)
}

// releaseHeldFrames processes the held frames with the latest configuration.
func (r *receiver) releaseHeldFrames() {
	for _, frame := range r.held {
		if !r.acceptFrame(frame) {
			r.counters.recordProblem(undecodableFrames, 1, fmt.Sprintf("no configuration describes the data frame at %s with a body of %d bytes",
				time.Unix(int64(frame.Seconds), 0).UTC().Format(time.RFC3339), len(frame.Body)))
		}
	}
	r.held, r.heldBytes, r.needsConfig = nil, 0, r.config == nil
}

// acceptFrame adds frame to the current batch if it fits the configuration.
func (r *receiver) acceptFrame(frame c37118.Frame) bool {
	if !r.fitsConfig(frame) {
		return false
	}
	frameTime := r.clock.ConvertTime(frame, r.config.TimeBase)
	r.timeline.checkFraction(frame, r.config.TimeBase)
	r.timeline.addFrame(frame.Seconds, frameTime, r.getFramePeriod(), r.lastDataAt)
	source := r.getSource(r.assignOverlapNumber(frameTime, frame))
	if len(r.batches) == 0 || r.batches[len(r.batches)-1].source != source || len(r.batches[len(r.batches)-1].frames) >= maxBatchBytes {
		r.batches = append(r.batches, batch{source: source, frames: make([]byte, 0, r.lastBatchBytes)})
		r.lastBatchBytes = 0 // Alternating sources must not each get that capacity.
	}
	r.batches[len(r.batches)-1].appendFrame(frameTime, frame)
	r.counters.add(receivedFrames, 1)
	return true
}

func (r *receiver) assignOverlapNumber(frameTime int64, frame c37118.Frame) int {
	overlapNumber, isExhausted := r.overlaps.assignNumber(frameTime, frame.Body, r.getFramePeriod())
	if overlapNumber == 0 {
		return 0
	}
	detail := fmt.Sprintf("the frame at %s is in the streams %s/*", formatTime(frameTime), formatOverlapName(r.device.Name, overlapNumber))
	r.counters.recordProblem(overlappingFrames, 1, detail)
	if isExhausted {
		r.counters.recordProblem(overwritingFrames, 1, detail)
	}
	return overlapNumber
}

// getSource returns the batch.source of the frames with overlapNumber under the current configuration.
func (r *receiver) getSource(overlapNumber int) string {
	if r.sources[overlapNumber] == "" {
		device := r.device
		device.Name = formatOverlapName(device.Name, overlapNumber)
		configType, _ := device.selectConfigFrame()
		r.sources[overlapNumber] = encodeSource(device, configType, r.configBody)
	}
	return r.sources[overlapNumber]
}

// copyUsedTimes returns the times of each overlap number that is in use.
func (r *receiver) copyUsedTimes() (usedTimes []timeSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, times := range r.overlaps.usedTimes {
		if len(times) == 0 {
			break
		}
		usedTimes = append(usedTimes, slices.Clone(times))
	}
	return usedTimes
}

// takeBatches returns the frames that were accepted since the last call. If
// isFinal is set, no frame continues to wait for a configuration.
func (r *receiver) takeBatches(now time.Time, isFinal bool) []batch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.held) > 0 && (isFinal || now.Sub(r.heldSince) > maxHoldDuration) {
		r.releaseHeldFrames()
	}
	r.timeline.countGaps(now, isFinal)
	batches := r.batches
	if len(batches) > 0 {
		if r.lastBatchBytes = len(batches[0].frames); cap(batches[0].frames) > 4*r.lastBatchBytes { // It follows a burst.
			batches[0].frames = bytes.Clone(batches[0].frames)
		}
	}
	r.batches = nil
	return batches
}
