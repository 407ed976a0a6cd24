package collector

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	// Data frames wait for a configuration for maxHoldDuration even if memory is short. That
	// exceeds the minute between the configurations of a device that takes no commands.
	maxHoldDuration = 70 * time.Second
	// maxHeldBytes exceeds the size of the largest frames at 120 Hz during maxHoldDuration.
	maxHeldBytes = 576 << 20
	// maxFrameGap, plus two frame periods, is the longest gap during which a device is taken not to have restarted.
	maxFrameGap = 5 * time.Second
	// commandInterval separates the repetitions of an unanswered command.
	commandInterval = time.Second
	// Some devices send their configuration only while they are stopped. A stop can
	// affect a concentrator's other receivers, so it accompanies only the unanswered
	// request with the number firstStopRequest, and then one in stopRequestPeriod.
	firstStopRequest  = 3
	stopRequestPeriod = 60
	// Some devices close their connection at a request while they stream. After maxInterruptedCount consecutive
	// sessions that ended during their confirmation, one session requests none.
	maxInterruptedCount = 3
)

// receiver is the protocol state of one device. It performs no I/O and reads no
// clock. It is safe for concurrent use.
type receiver struct {
	device   Device
	logger   *slog.Logger
	counters *deviceCounters
	// hasCommand is notified when selectCommands may have a new result.
	hasCommand task.Signal

	// checksGaps makes the frames after a gap above maxFrameGap wait for a configuration.
	checksGaps bool
	// heldFile needs no mutex, because loadHeldFrames, updateMirrors and saveHeldFrames never run concurrently.
	heldFile heldFile

	mutex     sync.Mutex
	fragments c37118.Reassembler
	clock     c37118.Clock
	// config and lastConfig are nil until the first configuration arrives. lastConfigFrame has its time.
	config          *c37118.Config
	lastConfig      *configuration
	lastConfigFrame c37118.Frame
	lastConfigAt    time.Time
	matcher         configMatcher
	// needsConfig is set until this session has received a configuration.
	needsConfig bool
	// hasBreak is set from a reconnection until the next data frame.
	hasBreak bool
	// lastSeconds and lastArrival describe the last data frame.
	lastSeconds uint32
	lastArrival time.Time
	// undecoded holds the frames that are in no stream, until takeUndecodedFrames.
	undecoded      []undecodedGroup
	undecodedBytes int
	// isStarted is set once this session has sent CommandStart, and isStreaming
	// by a data frame after that.
	isStarted, isStreaming bool
	lastCommand            c37118.Command
	lastCommandAt          time.Time
	lastDataAt             time.Time
	// interruptedCount counts the consecutive sessions that ended during their confirmation.
	interruptedCount int
	// requestCount counts the requests since the last configuration, over all sessions.
	requestCount   int
	timeline       timeline
	overlaps       overlapTracker
	batches        []batch
	lastBatchBytes int
	// takenReleaseCount is matcher.releaseCount at the last takeBatches.
	takenReleaseCount int
}

func newReceiver(device Device, logger *slog.Logger, counters *deviceCounters) *receiver {
	r := &receiver{
		device: device, logger: logger, counters: counters, hasCommand: task.NewSignal(), needsConfig: true, hasBreak: true,
		timeline: timeline{counters: counters},
	}
	r.matcher = configMatcher{acceptFrame: r.acceptFrame, rejectFrame: r.rejectFrame}
	if network, _ := device.splitAddress(); network == "udp" || device.Listen != "" {
		r.matcher.reorderWindow = udpReorderWindow
	}
	return r
}

// startSession records a new connection, before which the configuration may have changed.
func (r *receiver) startSession(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.needsConfig, r.isStarted, r.isStreaming, r.lastCommand, r.lastDataAt = true, false, false, 0, now
	// Without a connection, only silence ends a session. followsBreak finds that, and frames may have resumed meanwhile.
	if network, _ := r.device.splitAddress(); network == "tcp" || r.device.Listen == "" {
		r.countInterruption()
		r.matcher.evaluateObservation(false)
		r.hasBreak = true
	}
}

// countInterruption updates interruptedCount at the end of a session.
func (r *receiver) countInterruption() {
	switch {
	case r.hasBreak: // The session had no data frame.
	case r.interruptedCount == maxInterruptedCount: // The network can have been the cause, so the next session tries again.
		r.interruptedCount--
	case r.matcher.needsConfirmation():
		r.interruptedCount++
	default:
		r.interruptedCount = 0
	}
}

// selectCommands returns the commands that are due.
func (r *receiver) selectCommands(now time.Time) []c37118.Command {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var command c37118.Command
	needsConfig := r.needsConfig || r.matcher.needsConfig()
	switch {
	case needsConfig, r.isStarted && r.matcher.needsConfirmation() && r.interruptedCount < maxInterruptedCount:
		_, command = r.device.selectConfigFrame()
	case !r.isStreaming, r.isSilentSinceConfig(now):
		command, r.isStarted = c37118.CommandStart, true
	default:
		return nil
	}
	if command == r.lastCommand && now.Sub(r.lastCommandAt) < commandInterval {
		return nil
	}
	r.lastCommand, r.lastCommandAt = command, now
	if needsConfig {
		r.requestCount++
		if r.requestCount%stopRequestPeriod == firstStopRequest {
			return []c37118.Command{c37118.CommandStop, command, c37118.CommandStart}
		}
	}
	return []c37118.Command{command}
}

// isSilentSinceConfig reports whether a data frame is overdue since the last configuration. A request for that stops some devices.
func (r *receiver) isSilentSinceConfig(now time.Time) bool {
	return !r.lastArrival.After(r.lastConfigAt) && now.Sub(r.lastConfigAt) > commandInterval/4+2*r.config.FramePeriod()
}

// getLastArrival returns the arrival time of the last data frame, whether it was accepted or still waits.
func (r *receiver) getLastArrival() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastArrival
}

// checkSilence returns an error if no data frame has arrived for timeout plus two frame periods.
func (r *receiver) checkSilence(now time.Time, timeout time.Duration) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if timeout += 2 * r.config.FramePeriod(); now.Sub(r.lastDataAt) <= timeout {
		return nil
	}
	if r.needsConfig {
		return fmt.Errorf("no configuration frame within %v: check id_code=%d and config_frame", timeout.Round(time.Second), r.device.IDCode)
	}
	return fmt.Errorf("no data frame within %v", timeout.Round(time.Second))
}

// checkHeldFrames returns an error if a TCP device has sent a configuration in this session, but none during maxHoldDuration
// in which frames waited for one. Some devices send it only to a new connection. The frames after an unconfirmed
// configuration wait only until a request with a stop command is unanswered, because a change would leave them undecoded.
func (r *receiver) checkHeldFrames(now time.Time) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	network, _ := r.device.splitAddress()
	if network != "tcp" || r.needsConfig || !r.matcher.needsConfig() {
		return nil
	}
	if r.matcher.hasDeferredFrames && r.requestCount > firstStopRequest {
		return errors.New("the change bit requires a second configuration frame, and the device answers no request on this connection")
	}
	if min(now.Sub(r.matcher.held[0].arrival), now.Sub(r.lastConfigAt)) > maxHoldDuration {
		return fmt.Errorf("data frames have waited for a configuration frame for %v", maxHoldDuration)
	}
	return nil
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
		if err := r.receiveConfig(frame, now); err != nil {
			r.counters.recordProblem(unusedConfigs, 1, err.Error())
		}
	}
}

func (r *receiver) receiveConfig(frame c37118.Frame, now time.Time) (err error) {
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
	if r.config == nil || !bytes.Equal(body, r.lastConfig.body) {
		if r.matcher.reorderWindow > 0 && isOvertaken(frame, r.lastConfigFrame) {
			return errors.New("a configuration frame arrived after a later one")
		}
		config, err := parseConfiguration(frame.Type, body)
		if err != nil {
			return err
		}
		r.config, r.lastConfig = config.Config, config
		r.logger.Info("received configuration", "stations", len(config.Stations), "rate", formatRate(config.DataRate))
	}
	frame.Body = nil
	r.requestCount, r.needsConfig, r.lastConfigFrame, r.lastConfigAt = 0, false, frame, now
	r.matcher.addConfig(r.lastConfig, frame, r.hasBreak || r.isLongGap(now.Sub(r.lastArrival)), now)
	r.hasCommand.Notify()
	return nil
}

func (r *receiver) isLongGap(gap time.Duration) bool {
	return r.checksGaps && gap > maxFrameGap+2*r.config.FramePeriod()
}

// followsBreak is false after a pause of this process, if the timestamps show that no frame is missing.
func (r *receiver) followsBreak(frame c37118.Frame, now time.Time) bool {
	step := time.Duration(int64(frame.Seconds)-int64(r.lastSeconds)) * time.Second
	return r.hasBreak || r.isLongGap(step-time.Second) || r.isLongGap(now.Sub(r.lastArrival)) && step.Abs() > time.Second+r.config.FramePeriod()
}

func (r *receiver) receiveData(frame c37118.Frame, now time.Time) {
	neededConfig, neededConfirmation := r.matcher.needsConfig(), r.matcher.needsConfirmation()
	r.matcher.addFrame(dataFrame{Frame: frame, arrival: now, followsBreak: r.followsBreak(frame, now)})
	r.matcher.rejectOldest(func(*dataFrame) bool { return r.matcher.heldBytes > maxHeldBytes })
	r.isStreaming, r.lastDataAt = r.isStarted, now
	r.hasBreak, r.lastSeconds, r.lastArrival = false, frame.Seconds, now
	if r.matcher.needsConfig() && !neededConfig || r.matcher.needsConfirmation() && !neededConfirmation {
		r.hasCommand.Notify()
	}
}

// acceptFrame adds a frame that config describes to the current batch.
func (r *receiver) acceptFrame(frame *dataFrame, config *configuration) {
	frameTime := r.clock.ConvertTime(frame.Frame, config.TimeBase)
	r.timeline.checkFraction(frame.Frame, config.TimeBase)
	r.timeline.addFrame(frame.Seconds, frameTime, config.FramePeriod(), frame.arrival)
	if frame.isRestored {
		r.timeline.lastArrival = time.Time{} // The original arrival is unknown, so any step forward can be a downtime.
	}
	r.counters.add(receivedFrames, 1)
	r.overlaps.arrivalTime, r.overlaps.isRestored = frame.arrival.UnixNano(), frame.isRestored
	overlapNumber, isExhausted := r.overlaps.assignNumber(frameTime, frame.Body, config.FramePeriod())
	if isExhausted {
		r.counters.recordProblem(overwritingFrames, 1, "the frame at "+formatTime(frameTime))
		r.keepUndecoded(frame, config, config)
		return
	}
	// writeBacklog counts the frames at assumed times, except those of a recording, which has no frameWriter.
	if overlapNumber > 1 || overlapNumber == 1 && (r.matcher.isRecording || !r.overlaps.assumedTimes.containsTime(frameTime)) {
		r.counters.recordProblem(overlappingFrames, 1, describeOverlap(frameTime, r.device.Name, overlapNumber))
	}
	source := r.getSource(config, overlapNumber)
	if last := len(r.batches) - 1; last < 0 || r.batches[last].source != source {
		r.batches = append(r.batches, batch{source: source, frames: make([]byte, 0, r.lastBatchBytes)})
		r.lastBatchBytes = 0 // Alternating sources must not each get that capacity.
	} else if size := len(r.batches[last].frames); size >= maxBatchBytes {
		r.batches = append(r.batches, batch{source: source, frames: make([]byte, 0, size)})
	}
	r.batches[len(r.batches)-1].appendFrame(frameTime, frame.Frame)
}

func (r *receiver) rejectFrame(frame *dataFrame, before, after *configuration) {
	r.counters.recordProblem(undecodableFrames, 1, fmt.Sprintf("no configuration is known to describe the data frame at %s with a body of %d bytes",
		time.Unix(int64(frame.Seconds), 0).UTC().Format(time.RFC3339), len(frame.Body)))
	r.keepUndecoded(frame, before, after)
}

func (r *receiver) keepUndecoded(frame *dataFrame, before, after *configuration) {
	if r.undecodedBytes += len(frame.Body) + frameOverheadBytes; r.undecodedBytes > maxHeldBytes { // The disk hangs.
		r.counters.recordProblem(droppedFrames, 1, "the spool does not accept undecoded frames")
		return
	}
	if last := len(r.undecoded) - 1; last < 0 || r.undecoded[last].before != before || r.undecoded[last].after != after {
		r.undecoded = append(r.undecoded, undecodedGroup{before: before, after: after})
	}
	group := &r.undecoded[len(r.undecoded)-1]
	group.frames = frame.AppendTo(group.frames)
}

func (r *receiver) takeUndecodedFrames() (groups []undecodedGroup) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	groups, r.undecoded, r.undecodedBytes = r.undecoded, nil, 0
	return groups
}

// encodeConfig returns the configuration frames of config.
func (r *receiver) encodeConfig(config *configuration) []byte {
	configType, _ := r.device.selectConfigFrame()
	return c37118.EncodeConfigFrames(configType, r.device.IDCode, config.body)
}

// encodeHeldFrames returns the last configuration and the frames that wait for another one, or nil if none waits.
func (r *receiver) encodeHeldFrames() (content []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.matcher.held) > 0 && r.matcher.current != nil {
		content = r.encodeConfig(r.matcher.current)
	}
	for _, frame := range r.matcher.held {
		content = frame.AppendTo(content)
	}
	return content
}

// restoreHeldFrames makes a new receiver hold the result of encodeHeldFrames, between two breaks.
func (r *receiver) restoreHeldFrames(content []byte, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counters.add(corruptBytes, new(c37118.Splitter).Push(content, func(frame c37118.Frame) {
		r.receiveFrame(frame, now)
		r.matcher.evaluateObservation(false) // The configuration is not known to describe the frames that follow it.
	}))
	for index := range r.matcher.held {
		r.matcher.held[index].isRestored = true
	}
	r.hasBreak = true
}

// getHeldUsage returns the memory of the frames that wait for a configuration, and the arrival of the first, or else now.
func (r *receiver) getHeldUsage(now time.Time) (heldBytes int, heldSince time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.matcher.held) == 0 {
		return 0, now
	}
	return r.matcher.heldBytes, r.matcher.held[0].arrival
}

// expireHeldFrames rejects the frames that have waited for over maxHoldDuration, unless a configuration has just arrived.
func (r *receiver) expireHeldFrames(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.matcher.rejectOldest(func(frame *dataFrame) bool {
		return r.matcher.needsConfig() && now.Sub(frame.arrival) > maxHoldDuration
	})
}

// getSource returns the batch.source of the frames with overlapNumber under config.
func (r *receiver) getSource(config *configuration, overlapNumber int) string {
	if config.sources[overlapNumber] == "" {
		device := r.device
		device.Name = formatOverlapName(device.Name, overlapNumber)
		configType, _ := device.selectConfigFrame()
		config.sources[overlapNumber] = encodeSource(device, configType, config.body)
	}
	return config.sources[overlapNumber]
}

// copyUsedTimes returns the times of each overlap number that is in use.
func (r *receiver) copyUsedTimes() (usedTimes []timeSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for number, times := range r.overlaps.usedTimes {
		if times = times.mergeTimes(r.overlaps.recovery.spooledTimes[number]); len(times) == 0 {
			break
		}
		usedTimes = append(usedTimes, times)
	}
	return usedTimes
}

// hasUsedTimes reports whether frames with overlapNumber have times in interval.
func (r *receiver) hasUsedTimes(overlapNumber int, interval series.Interval) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return overlapNumber <= maxOverlapNumber && r.overlaps.usedTimes[overlapNumber].intersects(interval)
}

// copyAssumedTimes returns overlapTracker.assumedTimes, or nil if they decided overlapNumber for no time in interval.
func (r *receiver) copyAssumedTimes(overlapNumber int, interval series.Interval) timeSet {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if overlapNumber != 1 || !r.overlaps.assumedTimes.intersects(interval) {
		return nil
	}
	return slices.Clone(r.overlaps.assumedTimes)
}

// takeBatches returns the frames that were accepted since the last call. isFinal
// states that no frame follows.
func (r *receiver) takeBatches(now time.Time, isFinal bool) []batch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.matcher.checkTimeout(now); isFinal {
		r.matcher.evaluateObservation(false)
	}
	r.timeline.countGaps(now, isFinal)
	batches := r.batches
	if len(batches) > 0 {
		if r.lastBatchBytes = len(batches[0].frames); cap(batches[0].frames) > 4*r.lastBatchBytes { // It follows a burst.
			batches[0].frames = bytes.Clone(batches[0].frames)
		}
	}
	r.batches, r.takenReleaseCount = nil, r.matcher.releaseCount
	return batches
}
