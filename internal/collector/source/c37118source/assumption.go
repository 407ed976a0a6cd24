package c37118source

import (
	"bytes"
	"slices"
	"time"
)

// maxCopyDuration covers the next configuration frame of a device that takes no commands, even if one is lost.
const maxCopyDuration = 3 * time.Minute

// assumption records the frames that were decoded with an unconfirmed configuration, until the next configuration frame checks it.
// Its methods accept a nil receiver.
type assumption struct {
	config     *configuration
	first      dataFrame
	frameCount int
	// minTime and maxTime are estimates of the frames' times.
	minTime, maxTime time.Duration
	// frames is a copy of all those frames, or nil once it is dropped.
	frames []byte
}

// addFrame ignores a frame that was decoded with another configuration.
func (a *assumption) addFrame(frame *dataFrame, config *configuration) {
	if a == nil || config != a.config {
		return
	}
	frameTime := config.estimateTime(frame.Frame)
	if a.frameCount == 0 {
		a.first, a.minTime, a.maxTime, a.frames = *frame, frameTime, frameTime, []byte{}
		a.first.Body = bytes.Clone(frame.Body)
	}
	a.frameCount, a.minTime, a.maxTime = a.frameCount+1, min(a.minTime, frameTime), max(a.maxTime, frameTime)
	if frame.arrival.Sub(a.first.arrival) > maxCopyDuration {
		a.dropCopy()
	} else if a.frames != nil {
		a.frames = frame.AppendTo(a.frames)
	}
}

func (a *assumption) dropCopy() {
	if a != nil {
		a.frames = nil
	}
}

func (a *assumption) getCopyBytes() int {
	if a == nil {
		return 0
	}
	return cap(a.frames)
}

// isContradictedBy reports whether the frames can have the new configuration of e. They cannot if their size
// excludes it, or if CFGCNT shows one change, and an edge of the change bit in laterFrames accounts for that.
func (a *assumption) isContradictedBy(e *evaluation, laterFrames []dataFrame) bool {
	if a == nil || a.frameCount == 0 || !e.isChange || !e.config.fitsFrame(&a.first) {
		return false
	}
	return !e.isSuccessor || !slices.ContainsFunc(laterFrames, func(frame dataFrame) bool {
		return !a.config.haveSameSignature(&a.first, &frame) && !e.config.haveSameSignature(&a.first, &frame)
	})
}
