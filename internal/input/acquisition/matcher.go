package acquisition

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
type configMatcher struct {
	// reorderWindow is 0 if the transport keeps the order.
	reorderWindow time.Duration
	// isRecording is set if the times of arrival are unknown.
	isRecording bool
	acceptFrame func(frame *dataFrame, config *configuration)
	// rejectFrame also receives the configurations before and after frame, either of which can be nil.
	rejectFrame func(frame *dataFrame, before, after *configuration)

	// current is the last configuration that was evaluated. anchor, unless it is nil, is the newest frame that has it.
	current *configuration
	anchor  *dataFrame
	// changeFrame has the time of the first frame after the last change.
	changeFrame c37118.Frame
	// held holds the frames after anchor in the order of their arrival.
	held      []dataFrame
	heldBytes int
	pending   *observation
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
	// waitDuration omits the pauses of this process, during which frames stay in the socket.
	waitDuration time.Duration
	checkedAt    time.Time
}

// needsConfig reports whether frames wait for another configuration frame.
func (m *configMatcher) needsConfig() bool { return m.pending == nil && len(m.held) > 0 }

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
			return
		case !continuesAnchor && isOvertaken(frame.Frame, m.changeFrame):
			late := frame // The copy keeps frame off the heap.
			m.rejectFrame(&late, nil, m.current)
			return
		}
	}
	frame.Body = bytes.Clone(frame.Body)
	m.held, m.heldBytes = append(m.held, frame), m.heldBytes+len(frame.Body)+frameOverheadBytes
	if pending := m.pending; pending != nil &&
		(pending.config.estimateTime(frame.Frame)-pending.config.estimateTime(m.held[pending.index].Frame)).Abs() >= m.reorderWindow {
		m.evaluateObservation(false)
	}
}

// addConfig records the arrival of frame, which completes config. A repeated configuration must be the same pointer.
func (m *configMatcher) addConfig(config *configuration, frame c37118.Frame, followsBreak bool, now time.Time) {
	if m.pending != nil {
		if m.pending.config == config && !followsBreak {
			return
		}
		m.evaluateObservation(false)
	}
	if config == m.current && m.anchor != nil && len(m.held) == 0 && !followsBreak && !m.isRecording {
		return
	}
	m.pending = &observation{config: config, sentAt: config.estimateTime(frame), index: len(m.held), followsBreak: followsBreak, arrival: now, checkedAt: now}
	// In these cases, the next frame cannot change the result.
	if m.reorderWindow == 0 && len(m.held) > 0 && !followsBreak {
		if last := &m.held[len(m.held)-1]; config.fitsFrame(last) && m.current != nil && (config == m.current || !m.current.fitsFrame(last)) {
			m.evaluateObservation(false)
		}
	}
}

// checkTimeout evaluates an observation after which the device has stopped within the reorder window.
func (m *configMatcher) checkTimeout(now time.Time) {
	if pending := m.pending; pending != nil && pending.index < len(m.held) {
		pending.waitDuration += max(0, min(now.Sub(pending.checkedAt), m.reorderWindow/4))
		if pending.checkedAt = now; pending.waitDuration >= m.reorderWindow {
			m.evaluateObservation(false)
		}
	}
}

// evaluateObservation releases the held frames that the pending observation decides, or that no later one can decide.
// isLast states that the device sent no more frames.
func (m *configMatcher) evaluateObservation(isLast bool) {
	if m.pending == nil {
		return
	}
	e := evaluation{observation: m.pending, previous: m.current, anchor: m.anchor, frames: m.held, reorderWindow: m.reorderWindow}
	configs, decidedCount := e.assignConfigs(isLast)
	var remaining []dataFrame
	for index := range m.held {
		frame := &m.held[index]
		if e.segmentIndexes[index] >= decidedCount {
			remaining = append(remaining, *frame)
			continue
		}
		if m.heldBytes -= len(frame.Body) + frameOverheadBytes; configs[index] != nil {
			m.acceptFrame(frame, configs[index])
		} else {
			m.rejectFrame(frame, m.current, e.config)
		}
	}
	m.anchor = nil
	if last := e.segments[decidedCount-1]; last.config == e.config {
		anchor := *last.newest
		if m.anchor = &anchor; e.isChange && m.current != nil {
			m.changeFrame = last.earliest.Frame
		}
	}
	m.current, m.held, m.pending = e.config, remaining, nil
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
