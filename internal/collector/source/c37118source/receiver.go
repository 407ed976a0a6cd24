// Package c37118source receives IEEE C37.118 data streams, from devices and from captures.
//
// Invariant: a data frame is decoded only with a configuration that is known to apply to it. Until then it waits,
// and if that stays unknown, it is returned undecoded. The one exception is an assumption, whose contradiction is reported.
package c37118source

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/collector/source"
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

// Receiver is the protocol state of one device. It performs no I/O and reads no
// clock. It is safe for concurrent use.
type Receiver struct {
	device   Device
	logger   *slog.Logger
	counters *source.Counters
	// hasCommand is notified when selectCommands may have a new result.
	hasCommand task.Signal

	// socket is nil unless PollSocket must read the connection.
	socket atomic.Pointer[polledSocket]
	// unframedBytes counts the received bytes outside of valid frames. Unlike source.CorruptBytes,
	// it includes the up to 64 KiB that a splitter keeps after a false SYNC word.
	unframedBytes atomic.Int64

	// recordedAt is the creation time of the runs of a recording, whose frames have no times of arrival.
	recordedAt time.Time
	// recordConfig is Options.RecordConfig, or nil.
	recordConfig func(deviceName string, config *c37118.Config, frameTime int64) (start int64)

	mutex sync.Mutex
	// tags replaces device.Tags, because a reload can change it.
	tags      map[string]string
	health    healthState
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
	// isStarted is set once this session has sent CommandStart, and isStreaming
	// by a data frame after that.
	isStarted, isStreaming bool
	lastCommand            c37118.Command
	lastCommandAt          time.Time
	lastDataAt             time.Time
	// interruptedCount counts the consecutive sessions that ended during their confirmation.
	interruptedCount int
	// requestCount counts the requests since the last configuration, over all sessions.
	requestCount int
	timeline     timeline
	runs         source.RunAssigner
	// The next Output has batches, undecoded, and the changes of heldLog.
	batches   source.BatchList
	undecoded []source.UndecodedFrames
	heldLog   heldLog
}

func newReceiver(device Device, logger *slog.Logger) *Receiver {
	counters := new(source.Counters)
	r := &Receiver{
		device: device, logger: logger, counters: counters, hasCommand: task.NewSignal(), needsConfig: true, hasBreak: true,
		tags: device.Tags, timeline: timeline{counters: counters},
	}
	r.matcher = configMatcher{acceptFrame: r.acceptFrame, rejectFrame: r.rejectFrame, reportAssumption: r.reportAssumption}
	if network, _ := device.splitAddress(); network == "udp" || device.Listen != "" {
		r.matcher.reorderWindow = udpReorderWindow
	}
	return r
}

// GetDeviceName returns Device.Name.
func (r *Receiver) GetDeviceName() string { return r.device.Name }

// GetCounters returns the counters of the device.
func (r *Receiver) GetCounters() *source.Counters { return r.counters }

// setTags applies to the configurations that follow. The streams of the earlier ones exist, and keep their tags.
func (r *Receiver) setTags(tags map[string]string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.tags = tags
}

// LogProblems logs each counter that increased, unless it was logged within minInterval.
func (r *Receiver) LogProblems(now time.Time, minInterval time.Duration) {
	r.counters.LogIncreases(r.logger, now, minInterval)
}

// startSession records a new connection, before which the configuration may have changed.
func (r *Receiver) startSession(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.needsConfig, r.isStarted, r.isStreaming, r.lastCommand, r.lastDataAt = true, false, false, 0, now
	// Without a connection, only silence ends a session. followsBreak finds that, and frames may have resumed meanwhile.
	if network, _ := r.device.splitAddress(); network == "tcp" || r.device.Listen == "" {
		r.countInterruption()
		r.addBreak()
	}
}

func (r *Receiver) addBreak() {
	r.heldLog.addMarker(breakMarker)
	r.matcher.evaluateObservation(false)
	r.hasBreak = true
}

// countInterruption updates interruptedCount at the end of a session.
func (r *Receiver) countInterruption() {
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
func (r *Receiver) selectCommands(now time.Time) []c37118.Command {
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
func (r *Receiver) isSilentSinceConfig(now time.Time) bool {
	return !r.lastArrival.After(r.lastConfigAt) && now.Sub(r.lastConfigAt) > commandInterval/4+2*r.config.FramePeriod()
}

// getLastArrival returns the arrival time of the last data frame, whether it was accepted or still waits.
func (r *Receiver) getLastArrival() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastArrival
}

// checkSilence returns an error if no data frame has arrived for timeout plus two frame periods.
func (r *Receiver) checkSilence(now time.Time, timeout time.Duration) error {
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
func (r *Receiver) checkHeldFrames(now time.Time) error {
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
// It searches for frames without the mutex, which the batches of all devices wait for: 16 KiB of corrupt data can take 100 ms.
func (r *Receiver) receiveBytes(splitter *c37118.Splitter, data []byte, now time.Time) (corruptBytes int) {
	unframedBytes := len(data)
	corruptBytes = splitter.Push(data, func(frame c37118.Frame) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.receiveFrame(frame, now)
		unframedBytes -= frame.GetSize()
	})
	r.counters.Add(source.CorruptBytes, corruptBytes)
	r.unframedBytes.Add(int64(unframedBytes))
	return corruptBytes
}

// receiveFrame requires the mutex, unless only one goroutine uses r.
func (r *Receiver) receiveFrame(frame c37118.Frame, now time.Time) {
	switch {
	case frame.IDCode != r.device.IDCode:
		r.counters.RecordProblem(source.ForeignFrames, 1, fmt.Sprintf("a frame has IDCODE %d, expected id_code=%d", frame.IDCode, r.device.IDCode))
	case frame.Type == c37118.TypeData:
		r.receiveData(frame, now)
	case frame.Type == c37118.TypeConfig2 || frame.Type == c37118.TypeConfig3:
		r.heldLog.addFrame(frame, r.configFollowsBreak(now))
		if err := r.receiveConfig(frame, now); err != nil {
			r.counters.RecordProblem(source.UnusedConfigs, 1, err.Error())
		}
	}
}

func (r *Receiver) receiveConfig(frame c37118.Frame, now time.Time) (err error) {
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
		r.logger.Info("received configuration", "stations", len(config.Stations), "rate", config.DataRate)
	}
	frame.Body = nil
	r.requestCount, r.needsConfig, r.lastConfigFrame, r.lastConfigAt = 0, false, frame, now
	r.matcher.addConfig(r.lastConfig, frame, r.configFollowsBreak(now), now)
	r.hasCommand.Notify()
	return nil
}

func (r *Receiver) isLongGap(gap time.Duration) bool {
	return gap > maxFrameGap+2*r.config.FramePeriod()
}

func (r *Receiver) configFollowsBreak(now time.Time) bool {
	return r.hasBreak || r.isLongGap(now.Sub(r.lastArrival))
}

// followsBreak is false after a pause of this process, if the timestamps show that no frame is missing.
func (r *Receiver) followsBreak(frame c37118.Frame, now time.Time) bool {
	step := time.Duration(int64(frame.Seconds)-int64(r.lastSeconds)) * time.Second
	return r.hasBreak || r.isLongGap(step-time.Second) || r.isLongGap(now.Sub(r.lastArrival)) && step.Abs() > time.Second+r.config.FramePeriod()
}

func (r *Receiver) receiveData(frame c37118.Frame, now time.Time) {
	neededConfig, neededConfirmation := r.matcher.needsConfig(), r.matcher.needsConfirmation()
	followsBreak := r.followsBreak(frame, now)
	r.heldLog.addFrame(frame, followsBreak)
	r.matcher.addFrame(dataFrame{Frame: frame, arrival: now, followsBreak: followsBreak, isRestored: r.heldLog.isReplaying})
	r.matcher.rejectOldest(func(*dataFrame) bool { return r.matcher.heldBytes > maxHeldBytes })
	r.isStreaming, r.lastDataAt = r.isStarted, now
	r.hasBreak, r.lastSeconds, r.lastArrival = false, frame.Seconds, now
	if !r.heldLog.isReplaying {
		r.health.lastFrameAt, r.health.lastFailure = now, ""
	}
	if r.matcher.needsConfig() && !neededConfig || r.matcher.needsConfirmation() && !neededConfirmation {
		r.hasCommand.Notify()
	}
}

// acceptFrame adds a frame that config describes to the current batch.
func (r *Receiver) acceptFrame(frame *dataFrame, config *configuration) {
	frameTime := r.clock.ConvertTime(frame.Frame, config.TimeBase)
	r.timeline.checkFraction(frame.Frame, config.TimeBase)
	r.timeline.addFrame(frame.Seconds, frameTime, config.FramePeriod(), frame.arrival)
	if frame.isRestored {
		r.timeline.lastArrival = time.Time{} // The original arrival is unknown, so any step forward can be a downtime.
	}
	r.counters.Add(source.ReceivedFrames, 1)
	r.health.addDecodedFrame(frame, frameTime, config)
	creationTime := frame.arrival
	if r.matcher.isRecording {
		creationTime = r.recordedAt
	}
	run, isAssigned := r.runs.AssignRuns(frameTime, creationTime)
	if !isAssigned {
		r.counters.RecordProblem(source.OverwritingFrames, 1, "the frame at "+formatTime(frameTime))
		r.keepUndecoded(frame, config, config)
		return
	}
	r.batches.AddFrame(r.getSchema(config, frameTime), run, frameTime, []byte{frame.TimeQuality}, frame.Body)
}

func (r *Receiver) rejectFrame(frame *dataFrame, before, after *configuration) {
	r.counters.RecordProblem(source.UndecodableFrames, 1, fmt.Sprintf("no configuration is known to describe the data frame at %s with a body of %d bytes",
		time.Unix(int64(frame.Seconds), 0).UTC().Format(time.RFC3339), len(frame.Body)))
	r.keepUndecoded(frame, before, after)
}

func (r *Receiver) reportAssumption(contradicted *assumption, next *configuration) {
	detail := "no copy of them remains"
	if contradicted.frames != nil {
		detail = "an .undecoded file has a copy of them"
		r.undecoded = append(r.undecoded, source.UndecodedFrames{
			Before: r.encodeConfig(contradicted.config), After: r.encodeConfig(next), Frames: contradicted.frames, FrameCount: contradicted.frameCount,
		})
	}
	// The margin covers the rounding of estimateTime.
	r.counters.RecordProblem(source.SuspectFrames, contradicted.frameCount, fmt.Sprintf("the frames with start=%s end=%s; %s",
		formatTime(int64(contradicted.minTime)), formatTime(int64(contradicted.maxTime+2*time.Nanosecond)), detail))
}

func (r *Receiver) keepUndecoded(frame *dataFrame, before, after *configuration) {
	next := source.UndecodedFrames{Before: r.encodeConfig(before), After: r.encodeConfig(after)}
	if last := len(r.undecoded) - 1; last < 0 || !bytes.Equal(r.undecoded[last].Before, next.Before) || !bytes.Equal(r.undecoded[last].After, next.After) {
		r.undecoded = append(r.undecoded, next)
	}
	group := &r.undecoded[len(r.undecoded)-1]
	group.Frames, group.FrameCount = frame.AppendTo(group.Frames), group.FrameCount+1
}

// encodeConfig returns the configuration frames of config, which can be nil.
func (r *Receiver) encodeConfig(config *configuration) []byte {
	if config == nil {
		return nil
	}
	if config.frames == nil {
		configType, _ := r.device.selectConfigFrame()
		config.frames = c37118.EncodeConfigFrames(configType, r.device.IDCode, config.body)
	}
	return config.frames
}

// getSchema gives a configuration that returns after another a different schema than before. frameTime is that of a frame of config.
func (r *Receiver) getSchema(config *configuration, frameTime int64) source.Schema {
	if config.schema == "" {
		device := series.Named(r.device.Name)
		if device.Tags = r.tags; r.recordConfig != nil {
			device.Tags = addStartTag(r.tags, r.recordConfig(r.device.Name, config.Config, frameTime))
		}
		configType, _ := r.device.selectConfigFrame()
		config.schema = source.EncodeSchema(device, byte(configType), config.body)
	}
	return config.schema
}

// GetHeldUsage returns the memory of the frames that wait for a configuration, and the arrival of the first, or else now.
func (r *Receiver) GetHeldUsage(now time.Time) (heldBytes int, heldSince time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.matcher.held) == 0 {
		return 0, now
	}
	return r.matcher.heldBytes, r.matcher.held[0].arrival
}

// GetCopyBytes returns the memory of the copy of the frames that were decoded with an unconfirmed configuration.
func (r *Receiver) GetCopyBytes() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.matcher.assumption.getCopyBytes()
}

// DropCopy frees the memory of GetCopyBytes.
func (r *Receiver) DropCopy() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.matcher.assumption.dropCopy()
}

// ExpireHeldFrames rejects the frames that have waited for over maxHoldDuration, unless a configuration has just arrived.
func (r *Receiver) ExpireHeldFrames(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.matcher.rejectOldest(func(frame *dataFrame) bool {
		return r.matcher.needsConfig() && now.Sub(frame.arrival) > maxHoldDuration
	})
}

// rejectHeldFrames leaves no frame waiting for a configuration.
func (r *Receiver) rejectHeldFrames() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.matcher.rejectOldest(func(*dataFrame) bool { return true })
}

// TakeOutput returns the results of the frames since the last call. isFinal states that no frame follows.
func (r *Receiver) TakeOutput(now time.Time, isFinal bool) source.Output {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.matcher.checkTimeout(now); isFinal {
		r.matcher.evaluateObservation(false)
	}
	r.timeline.countGaps(now, isFinal)
	output := source.Output{Batches: r.batches.Batches, Undecoded: r.undecoded}
	if len(output.Batches) > 0 {
		first := &output.Batches[0]
		if r.batches.FirstCapacity = len(first.Frames); cap(first.Frames) > 4*len(first.Frames) { // It follows a burst.
			first.Frames = bytes.Clone(first.Frames)
		}
	}
	r.batches.Batches, r.undecoded = nil, nil
	if !r.matcher.isRecording {
		output.HeldLog, output.ReplacesHeldLog = r.takeHeldLog()
	}
	return output
}
