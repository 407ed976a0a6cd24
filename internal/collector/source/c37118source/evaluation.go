package c37118source

import (
	"slices"
	"time"
)

// evaluation derives the configurations of held frames from one observation and the previous configuration.
type evaluation struct {
	*observation
	previous      *configuration // Nil for a device's first configuration.
	anchor        *dataFrame     // Nil, or a frame with the configuration previous, which frames follow.
	frames        []dataFrame
	reorderWindow time.Duration

	// assignConfigs sets the following fields.
	segments       []segment
	segmentIndexes []int
	// isChange is set unless previous and config decode alike, with no other configuration between them.
	isChange bool
	// isSuccessor is set if previous exists, and CFGCNT shows no other configuration between it and config.
	isSuccessor bool
}

// assignConfigs returns the configuration of each frame, or nil. The segments from decidedCount on can still be
// decided by the next configuration frame.
func (e *evaluation) assignConfigs(isLast bool) (configs []*configuration, decidedCount int) {
	e.segments, e.segmentIndexes = divideIntoSegments(e.frames, e.anchor, e.previous, e.config)
	e.isSuccessor = e.previous != nil && e.config.CountChangesSince(e.previous.Config) <= 1
	e.isChange = e.config != e.previous && (!e.isSuccessor || !e.config.IsEquivalent(e.previous.Config))
	nearby, firstNearbyIndex := e.findNearbySegments()
	candidates := slices.DeleteFunc(slices.Clone(nearby), func(index int) bool { return !e.config.fitsFrame(e.segments[index].newest) })

	// observed is the index of a segment that is known to have config, or -1.
	observed := -1
	if e.isChange {
		observed = e.findChangedSegment(candidates, isLast)
	} else if len(candidates) > 0 {
		observed = candidates[0] // A change may follow the configuration frame.
	}
	switch decidedCount = len(e.segments); {
	case observed >= 0:
		decidedCount = observed + 1
	case e.index < len(e.frames):
		decidedCount = max(1, len(e.segments)-1)
	}
	for index := range decidedCount {
		e.segments[index].config = e.inferConfig(index)
	}
	if observed >= 0 {
		e.segments[observed].config = e.config
		if e.previous == nil && e.segments[observed].firstIndex < firstNearbyIndex {
			e.extendAcrossBreaks(observed)
		}
	}
	configs = make([]*configuration, len(e.frames))
	// Without an edge, only the position of the configuration frame marks a change.
	isUnannounced := e.isChange && (observed == 0 || observed == 1 && e.followsUnconfirmed && e.previous.fitsFrame(e.segments[1].newest))
	for index, segmentIndex := range e.segmentIndexes {
		if !isUnannounced || e.followsConfig(index) {
			configs[index] = e.segments[segmentIndex].config
		}
	}
	return configs, decidedCount
}

// getPrecedingFrame returns the frame that arrived last before the configuration frame, or nil if a break follows it.
func (e *evaluation) getPrecedingFrame() *dataFrame {
	switch {
	case e.followsBreak && (e.index == len(e.frames) || e.frames[e.index].followsBreak):
		return nil
	case e.index == 0:
		return e.anchor
	default:
		return &e.frames[e.index-1]
	}
}

// findNearbySegments returns the sorted indexes of the segments in which the configuration frame can have been sent,
// and the index of the first frame that it can be adjacent to.
func (e *evaluation) findNearbySegments() (nearby []int, firstIndex int) {
	firstIndex = e.index
	if preceding := e.getPrecedingFrame(); preceding != nil {
		arrivalTime := e.config.estimateTime(preceding.Frame)
		earliestTime := arrivalTime - e.reorderWindow
		if e.sentAt <= arrivalTime+e.reorderWindow {
			earliestTime = min(max(earliestTime, e.sentAt), arrivalTime)
		}
		isBounded := false
		for firstIndex > 0 && !isBounded {
			firstIndex--
			isBounded = e.frames[firstIndex].followsBreak || e.config.estimateTime(e.frames[firstIndex].Frame) <= earliestTime
		}
		if !isBounded && e.anchor != nil {
			nearby = append(nearby, 0)
		}
	}
	nearby = append(nearby, e.segmentIndexes[firstIndex:]...)
	slices.Sort(nearby)
	return slices.Compact(nearby), firstIndex
}

// followsConfig reports whether the frame with index arrived after the configuration frame, and no timestamp shows that it was sent before.
func (e *evaluation) followsConfig(index int) bool {
	if index < e.index || e.reorderWindow == 0 {
		return index >= e.index
	}
	preceding, lead := e.getPrecedingFrame(), e.sentAt-e.config.estimateTime(e.frames[index].Frame)
	return preceding == nil || !isOvertaken(e.frames[index].Frame, preceding.Frame) && (lead <= 0 || lead > e.reorderWindow)
}

// findChangedSegment returns the index of a segment among candidates that certainly has the new configuration, or -1.
func (e *evaluation) findChangedSegment(candidates []int, isLast bool) int {
	if len(candidates) > 1 && candidates[0] == 0 {
		candidates = candidates[1:]
	}
	switch {
	case len(candidates) == 1:
		// A device can send a configuration just before its first frame, so the frames before it need more evidence.
		isConfirmed := isLast && candidates[0] > 0 || e.previous != nil && !e.previous.fitsFrame(e.segments[candidates[0]].newest)
		for index := e.index; index < len(e.frames) && !isConfirmed; index++ {
			isConfirmed = e.followsConfig(index)
		}
		if isConfirmed {
			return candidates[0]
		}
	case slices.Equal(candidates, []int{1, 2}) && e.anchor != nil && e.isSuccessor:
		// The bit has had both its edges since the anchor, and the change coincided with one of them.
		hasBreak := slices.ContainsFunc(e.frames, func(frame dataFrame) bool { return frame.followsBreak })
		if !hasBreak && e.previous.hasChangeFlag(e.anchor) == e.config.hasChangeFlag(e.segments[2].newest) {
			return 2
		}
	}
	return -1
}

// inferConfig returns the configuration of a segment between the previous configuration and the observed one, or nil.
func (e *evaluation) inferConfig(segmentIndex int) *configuration {
	frame := e.segments[segmentIndex].newest
	switch {
	case frame == nil:
		return nil
	case !e.isChange && e.config.fitsFrame(frame):
		return e.config
	case segmentIndex == 0:
		return e.previous
	case !e.isSuccessor || e.previous.fitsFrame(frame) == e.config.fitsFrame(frame):
		return nil
	case e.previous.fitsFrame(frame):
		return e.previous
	default:
		return e.config
	}
}

// extendAcrossBreaks applies a device's first configuration to earlier segments, across the breaks
// that are too short to hide the change bit.
func (e *evaluation) extendAcrossBreaks(segmentIndex int) {
	for ; segmentIndex > 1; segmentIndex-- {
		before, after := e.segments[segmentIndex-1].newest, e.segments[segmentIndex].earliest
		gap := e.config.estimateTime(after.Frame) - e.config.estimateTime(before.Frame)
		if gap < 0 || gap >= changeFlagDuration || !e.config.haveSameSignature(before, after) || e.config.hasChangeFlag(after) {
			return
		}
		e.segments[segmentIndex-1].config = e.config
	}
}
