package c37118source

import (
	"bytes"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/formats/c37118"
)

const (
	// udpReorderWindow is the longest time by which a configuration frame is taken to overtake data frames, or they it.
	udpReorderWindow = time.Second
	// changeFlagDuration is the time for which the standard makes a device set the change bit.
	changeFlagDuration = time.Minute
	// frameOverheadBytes is the memory of a held frame besides its body.
	frameOverheadBytes = 96
)

// configMatcher determines the configuration of each data frame of one device.
//
// Invariant: it passes each frame to either acceptFrame or rejectFrame, or still holds it. It accepts a frame only with a
// configuration that arrived within the frame's segment, or that the configurations before and after the segment imply.
// A configuration between a break and the next data frame is not within that frame's segment: it is unconfirmed. It applies only
// if no other one can be had within confirmationTimeout, and the change bit shows no change across the break.
// Unless that bit also excludes one, the next configuration checks the assumption, and reportAssumption receives a contradiction.
type configMatcher struct {
	// reorderWindow is 0 if the transport keeps the order.
	reorderWindow time.Duration
	// confirmationTimeout is 0 if the device takes no commands.
	confirmationTimeout time.Duration
	// isRecording is set if the times of arrival are unknown.
	isRecording bool
	acceptFrame func(frame *dataFrame, config *configuration)
	// rejectFrame also receives the configurations before and after frame, either of which can be nil.
	rejectFrame func(frame *dataFrame, before, after *configuration)
	// reportAssumption receives accepted frames that can have the configuration next instead.
	reportAssumption func(contradicted *assumption, next *configuration)

	// current is the last configuration that was evaluated. anchor, unless it is nil, is the newest frame that has it.
	current *configuration
	anchor  *dataFrame
	// assumption is nil unless frames were accepted with current while it was unconfirmed.
	assumption *assumption
	// changeFrame has the time of the first frame after the last change.
	changeFrame c37118.Frame
	// held holds the frames after anchor in the order of their arrival.
	held      []dataFrame
	heldBytes int
	pending   *observation
	// hasDeferredFrames is set from deferUnconfirmedFrames until the next evaluation.
	hasDeferredFrames bool
	// followsUnconfirmed is that of the next observation.
	followsUnconfirmed bool
}

// observation is the arrival of a configuration frame. It is evaluated once the frames around it show its segment.
type observation struct {
	config *configuration
	// sentAt is the timestamp of the configuration frame, which need not come from the clock of the data frames.
	sentAt time.Duration
	// index is the number of held frames that arrived earlier. If followsBreak is set, they precede a break.
	index        int
	followsBreak bool
	arrival      time.Time
	// followsUnconfirmed is set if the first held frame can have the previous configuration, which was unconfirmed.
	followsUnconfirmed bool
	// waitDuration omits the pauses of this process, during which frames stay in the socket.
	waitDuration time.Duration
	checkedAt    time.Time
}

// needsConfig reports whether frames wait for another configuration frame.
func (m *configMatcher) needsConfig() bool { return m.pending == nil && len(m.held) > 0 }

// isUnconfirmed reports whether data frames follow the pending configuration, and none since their break precedes it.
func (m *configMatcher) isUnconfirmed() bool {
	return m.pending != nil && !m.isRecording && m.pending.index < len(m.held) && m.held[m.pending.index].followsBreak
}

// needsConfirmation reports whether frames wait for a configuration frame that follows an unconfirmed one.
func (m *configMatcher) needsConfirmation() bool {
	return m.confirmationTimeout > 0 && m.isUnconfirmed()
}

// getFramesAtBreak returns the data frames around an unconfirmed configuration. before can be nil.
func (m *configMatcher) getFramesAtBreak() (before, after *dataFrame) {
	if m.pending.index > 0 {
		return &m.held[m.pending.index-1], &m.held[m.pending.index]
	}
	return m.anchor, &m.held[0]
}

// hasEdgeAtBreak reports whether the change bit differs between the frames around an unconfirmed configuration.
// An unknown bit before it counts as clear, and isKnown is then false.
func (m *configMatcher) hasEdgeAtBreak() (hasEdge, isKnown bool) {
	config := m.pending.config
	before, after := m.getFramesAtBreak()
	if before == nil || !config.fitsFrame(before) {
		return config.fitsFrame(after) && config.hasChangeFlag(after), false
	}
	return !config.haveSameSignature(before, after), true
}

// excludesChangeAtBreak reports whether an unconfirmed configuration still applied to the next data frame. A change between
// the two would have set the change bit for a minute before or after it, and so in only one of the frames around a shorter break.
func (m *configMatcher) excludesChangeAtBreak() bool {
	if hasEdge, isKnown := m.hasEdgeAtBreak(); hasEdge || !isKnown {
		return false
	}
	before, after := m.getFramesAtBreak()
	step := m.pending.config.estimateTime(after.Frame) - m.pending.config.estimateTime(before.Frame)
	return max(step.Abs(), after.arrival.Sub(before.arrival)) < changeFlagDuration
}

// deferUnconfirmedFrames leaves the frames after an unconfirmed configuration to the next observation.
func (m *configMatcher) deferUnconfirmedFrames() {
	hasEdge, isKnown := m.hasEdgeAtBreak()
	m.evaluateFrames(m.pending.index, false)
	m.hasDeferredFrames, m.followsUnconfirmed = true, !hasEdge || !isKnown
}

// addFrame does not retain the body of frame.
func (m *configMatcher) addFrame(frame dataFrame) {
	// A recording does not show on which side of a gap a configuration frame was sent. Devices send one when they resume.
	if m.isRecording && m.pending != nil && m.pending.index == len(m.held) {
		m.pending.followsBreak, m.pending.arrival = true, frame.arrival
	}
	if pending := m.pending; pending != nil && frame.followsBreak {
		// Without a connection, a device can restart unnoticed between its configuration frame and its first data frame.
		isOutdated := m.reorderWindow > 0 && frame.arrival.Sub(pending.arrival) > maxFrameGap+2*pending.config.FramePeriod()
		if isOutdated || !pending.followsBreak || pending.index < len(m.held) {
			m.evaluateObservation(false)
		}
	}
	if m.anchor != nil && !frame.followsBreak {
		switch continuesAnchor := m.current.haveSameSignature(m.anchor, &frame); {
		case continuesAnchor && m.pending == nil && len(m.held) == 0:
			frame.Body = append(m.anchor.Body[:0], frame.Body...)
			*m.anchor = frame
			m.acceptFrame(m.anchor, m.current)
			m.assumption.addFrame(m.anchor, m.current)
			return
		case !continuesAnchor && isOvertaken(frame.Frame, m.changeFrame):
			late := frame // The copy keeps frame off the heap.
			m.rejectFrame(&late, nil, m.current)
			return
		}
	}
	frame.Body = bytes.Clone(frame.Body)
	m.held, m.heldBytes = append(m.held, frame), m.heldBytes+len(frame.Body)+frameOverheadBytes
	if m.needsConfirmation() {
		m.checkTimeout(frame.arrival)
	} else if pending := m.pending; pending != nil &&
		(pending.config.estimateTime(frame.Frame)-pending.config.estimateTime(m.held[pending.index].Frame)).Abs() >= m.reorderWindow {
		m.evaluateObservation(false)
	}
}

// addConfig records the arrival of frame, which completes config. A repeated configuration must be the same pointer.
func (m *configMatcher) addConfig(config *configuration, frame c37118.Frame, followsBreak bool, now time.Time) {
	if m.isUnconfirmed() {
		m.deferUnconfirmedFrames()
	} else if m.pending != nil {
		if m.pending.config == config && !followsBreak {
			return
		}
		m.evaluateObservation(false)
	}
	if config == m.current && m.anchor != nil && len(m.held) == 0 && !followsBreak && !m.isRecording {
		m.assumption = nil
		return
	}
	m.pending = &observation{
		config: config, sentAt: config.estimateTime(frame), index: len(m.held),
		followsBreak: followsBreak, followsUnconfirmed: m.followsUnconfirmed, arrival: now, checkedAt: now,
	}
	// In these cases, the next frame cannot change the result.
	if m.reorderWindow == 0 && len(m.held) > 0 && !followsBreak {
		if last := &m.held[len(m.held)-1]; config.fitsFrame(last) && m.current != nil && (config == m.current || !m.current.fitsFrame(last)) {
			m.evaluateObservation(false)
		}
	}
}

// checkTimeout evaluates an observation after which the device has stopped within the reorder window, or has sent no confirmation.
func (m *configMatcher) checkTimeout(now time.Time) {
	if pending := m.pending; pending != nil && pending.index < len(m.held) {
		timeout := m.reorderWindow
		if m.isUnconfirmed() {
			timeout = max(timeout, m.confirmationTimeout)
		}
		pending.waitDuration += max(0, min(now.Sub(pending.checkedAt), timeout/4))
		if pending.checkedAt = now; pending.waitDuration >= timeout {
			m.evaluateObservation(false)
		}
	}
}

// evaluateObservation releases the held frames that the pending observation decides, or that no later one can decide.
// isLast states that the device sent no more frames.
func (m *configMatcher) evaluateObservation(isLast bool) {
	if m.isUnconfirmed() && !m.excludesChangeAtBreak() {
		// Restored frames need no assumption, because this process stores nothing before it has another configuration frame.
		if hasEdge, _ := m.hasEdgeAtBreak(); hasEdge || m.held[m.pending.index].isRestored {
			m.deferUnconfirmedFrames()
		}
	}
	if m.pending != nil {
		m.evaluateFrames(len(m.held), isLast)
	}
}

// evaluateFrames applies the pending observation to the first frameCount held frames. The others wait for the next one.
func (m *configMatcher) evaluateFrames(frameCount int, isLast bool) {
	e := &evaluation{observation: m.pending, previous: m.current, anchor: m.anchor, frames: m.held[:frameCount], reorderWindow: m.reorderWindow}
	configs, decidedCount := e.assignConfigs(isLast)
	var assumed *assumption
	if frameCount > e.index && m.isUnconfirmed() && !m.excludesChangeAtBreak() {
		assumed = &assumption{config: e.config}
	}
	var remaining []dataFrame
	for index := range m.held {
		frame := &m.held[index]
		if index >= frameCount || e.segmentIndexes[index] >= decidedCount {
			remaining = append(remaining, *frame)
			continue
		}
		if m.heldBytes -= len(frame.Body) + frameOverheadBytes; configs[index] == nil {
			m.rejectFrame(frame, m.current, e.config)
			continue
		}
		if m.acceptFrame(frame, configs[index]); index < e.index || assumed == nil {
			m.assumption.addFrame(frame, configs[index])
		} else {
			assumed.addFrame(frame, configs[index])
		}
	}
	if m.assumption.isContradictedBy(e, m.held) {
		m.reportAssumption(m.assumption, e.config)
	}
	m.anchor, m.assumption = nil, assumed
	if last := e.segments[decidedCount-1]; last.config == e.config {
		anchor := *last.newest
		anchor.Body = bytes.Clone(anchor.Body) // addFrame overwrites it.
		if m.anchor = &anchor; e.isChange && m.current != nil {
			m.changeFrame = last.earliest.Frame
		}
	}
	m.current, m.held, m.pending, m.hasDeferredFrames, m.followsUnconfirmed = e.config, remaining, nil, false, false
}

// rejectOldest gives up the held frames, from the oldest, for as long as shouldReject is true.
func (m *configMatcher) rejectOldest(shouldReject func(*dataFrame) bool) {
	for len(m.held) > 0 && shouldReject(&m.held[0]) {
		if m.pending != nil {
			m.evaluateObservation(false)
			continue
		}
		m.rejectFrame(&m.held[0], m.current, nil)
		m.heldBytes -= len(m.held[0].Body) + frameOverheadBytes
		m.held[0] = dataFrame{}
		m.held, m.anchor = m.held[1:], nil
	}
}

// finishRecording releases all frames at the end of a capture. The configuration of a file applies
// across its gaps, but not beyond an edge of the change bit.
func (m *configMatcher) finishRecording() {
	m.evaluateObservation(true)
	hasChanged := m.anchor == nil
	m.held = slices.DeleteFunc(m.held, func(frame dataFrame) bool {
		if !m.current.fitsFrame(&frame) {
			return false
		}
		if hasChanged = hasChanged || !m.current.haveSameSignature(m.anchor, &frame); !hasChanged {
			m.acceptFrame(&frame, m.current)
			m.heldBytes -= len(frame.Body) + frameOverheadBytes
		}
		return !hasChanged
	})
	m.rejectOldest(func(*dataFrame) bool { return true })
}
