package c37118source

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/formats/c37118"
)

// configuration is a configuration frame that a device has sent.
type configuration struct {
	*c37118.Config
	body      []byte
	dataBytes int
	// statusOffsets holds the offset of each station's STAT word in a data frame.
	statusOffsets []int
	// schema and frames cache the results of Receiver.getSchema and Receiver.encodeConfig.
	schema source.Schema
	frames []byte
}

func parseConfiguration(frameType c37118.FrameType, body []byte) (*configuration, error) {
	config, err := c37118.ParseConfig(frameType, body)
	if err != nil {
		return nil, err
	}
	return &configuration{Config: config, body: slices.Clone(body), dataBytes: config.DataBytes(), statusOffsets: config.ListStatusOffsets()}, nil
}

// fitsFrame reports whether frame has the size that c describes. c may be nil.
func (c *configuration) fitsFrame(frame *dataFrame) bool {
	return c != nil && len(frame.Body) == c.dataBytes
}

// hasChangeFlag reports whether a station sets the configuration change bit in a frame that fits c.
func (c *configuration) hasChangeFlag(frame *dataFrame) bool {
	return slices.ContainsFunc(c.statusOffsets, func(offset int) bool { return c37118.HasChangeFlag(frame.Body[offset:]) })
}

// haveSameSignature reports whether two frames have one size and, if that fits c, the same configuration change bits.
func (c *configuration) haveSameSignature(first, second *dataFrame) bool {
	if len(first.Body) != len(second.Body) {
		return false
	}
	return !c.fitsFrame(first) || !slices.ContainsFunc(c.statusOffsets, func(offset int) bool {
		return c37118.HasChangeFlag(first.Body[offset:]) != c37118.HasChangeFlag(second.Body[offset:])
	})
}

// estimateTime returns the time of frame since 1970. The error is below a second if frame has another TIME_BASE than c.
func (c *configuration) estimateTime(frame c37118.Frame) time.Duration {
	return time.Duration(frame.Seconds)*time.Second + min(time.Duration(frame.Fraction)*time.Second/time.Duration(c.TimeBase), time.Second)
}

// dataFrame is a data frame that has arrived.
type dataFrame struct {
	c37118.Frame
	arrival time.Time
	// followsBreak is set after a reconnection or a long gap, either of which can hide a configuration change.
	followsBreak bool
	// isRestored is set if an earlier process received the frame.
	isRestored bool
}

// isOvertaken reports whether frame precedes other by so little that the network, and not the clock, can be the cause.
func isOvertaken(frame, other c37118.Frame) bool {
	if frame.Seconds == other.Seconds {
		return frame.Fraction < other.Fraction
	}
	return frame.Seconds < other.Seconds && time.Duration(other.Seconds-frame.Seconds)*time.Second <= maxClockStep
}

// segment is a maximal run of frames with one signature and no break. All its frames have one configuration: devices
// set the change bit either before a change or after it, so a change coincides with one of the bit's two edges.
type segment struct {
	earliest, newest *dataFrame
	// firstIndex is the index of the frame that arrived first.
	firstIndex int
	// config is nil unless the configuration of the frames is known.
	config *configuration
}

// divideIntoSegments returns the segments of frames, and the index of each frame's segment. Segment 0 continues anchor
// under anchorConfig, and is empty if anchor is nil. The others are those that config finds.
func divideIntoSegments(frames []dataFrame, anchor *dataFrame, anchorConfig, config *configuration) (segments []segment, segmentIndexes []int) {
	segments, segmentIndexes = []segment{{earliest: anchor, newest: anchor}}, make([]int, len(frames))
	matchesSegment := func(frame *dataFrame, segmentIndex int) bool {
		if segmentIndex == 0 {
			return anchor != nil && anchorConfig.haveSameSignature(anchor, frame)
		}
		return config.haveSameSignature(segments[segmentIndex].newest, frame)
	}
	for index := range frames {
		frame, target := &frames[index], len(segments)-1
		switch {
		case !frame.followsBreak && matchesSegment(frame, target):
		case !frame.followsBreak && target > 0 && !frames[segments[target].firstIndex].followsBreak &&
			isOvertaken(frame.Frame, segments[target].earliest.Frame) && matchesSegment(frame, target-1):
			target--
		default:
			target, segments = target+1, append(segments, segment{earliest: frame, newest: frame, firstIndex: index})
		}
		if isOvertaken(frame.Frame, segments[target].earliest.Frame) {
			segments[target].earliest = frame
		}
		if !isOvertaken(frame.Frame, segments[target].newest.Frame) {
			segments[target].newest = frame
		}
		segmentIndexes[index] = target
	}
	return segments, segmentIndexes
}
