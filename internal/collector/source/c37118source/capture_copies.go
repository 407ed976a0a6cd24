package c37118source

import (
	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/formats/c37118"
)

const (
	// maxFlowLagSeconds exceeds the time by which the reassembly of TCP can delay one flow against another.
	maxFlowLagSeconds = 30
	// maxConfigAgeSeconds is the age of a configuration frame that does not show a lag of its flow.
	maxConfigAgeSeconds = 2
	// rememberedFrameCount exceeds the number of frames in maxFlowLagSeconds.
	rememberedFrameCount = 1 << 14
)

// copyFilter recognizes the frames of a capture that a device has also sent to another of its clients.
type copyFilter struct {
	// The two generations map the fingerprint of each recent data frame to the flow that had it first.
	newer, older map[uint64]*captureFlow
	// leader is the flow of the last data frame that was no copy, and lastSeconds is its SOC.
	leader      *captureFlow
	lastSeconds uint32
}

// isCopy reports whether frame is a data frame that another flow had first, or a configuration frame from a
// time that another flow has passed.
func (f *copyFilter) isCopy(flow *captureFlow, frame c37118.Frame) bool {
	if frame.Type != c37118.TypeData {
		ageSeconds := int64(f.lastSeconds) - int64(frame.Seconds)
		return flow != f.leader && ageSeconds > maxConfigAgeSeconds && ageSeconds <= maxFlowLagSeconds
	}
	fingerprint := xxhash.Sum64(frame.Body) ^ (uint64(frame.Seconds)<<32 | uint64(frame.Fraction))
	for _, firstFlow := range [...]*captureFlow{f.newer[fingerprint], f.older[fingerprint]} {
		if firstFlow != nil {
			return firstFlow != flow
		}
	}
	if f.newer == nil || len(f.newer) >= rememberedFrameCount {
		f.newer, f.older = map[uint64]*captureFlow{}, f.newer
	}
	f.newer[fingerprint], f.leader, f.lastSeconds = flow, flow, frame.Seconds
	return false
}
