package admission

// The watermarks apply to every resource that a flush frees: the buffers of a node, and the
// quota and the directories of its journal group.
const (
	// FlushWatermark leaves as much space to the writes during a flush as that flush frees.
	FlushWatermark = 0.5
	// From relaxedWatermark of a node's buffers or journal on, its flushes and replays yield less to congestion, and from urgentWatermark on not at all.
	relaxedWatermark = 0.35
	urgentWatermark  = 0.65
	// CommonFlushWatermark is where all nodes flush by default.
	CommonFlushWatermark = RefusalWatermark - (RefusalWatermark-FlushWatermark)/3
	// RetentionWatermark is the highest use of the quota at which the journals keep flushed records for an absent object store.
	RetentionWatermark = 0.8
	// RefusalWatermark is the lowest utilization at which a write is refused. The space above
	// it can be reserved for light producers.
	RefusalWatermark = 0.875
)

// Space is the use of one resource.
type Space struct{ UsedBytes, LimitBytes int64 }

// GetUtilization returns 1 or more for a full resource.
func (s Space) GetUtilization() float64 {
	if s.LimitBytes <= 0 {
		return 1
	}
	return float64(s.UsedBytes) / float64(s.LimitBytes)
}

// GetFreeBytes returns the space for a producer that must leave reserveBytes to lighter ones. It can be negative.
func (s Space) GetFreeBytes(reserveBytes int64) int64 {
	maxReserveBytes := int64((1 - RefusalWatermark) * float64(s.LimitBytes))
	return s.LimitBytes - min(reserveBytes, maxReserveBytes) - s.UsedBytes
}

// Pressure is the space signal of a resource, as one of the nodes that share it sees it.
type Pressure struct {
	Utilization float64
	// RelativeUse is the node's use of the resource, divided by the mean use of all nodes that share it.
	RelativeUse float64
}

// IsFlushDue reports whether the node must flush. No node flushes below watermark, and all do with a third of
// the way to RefusalWatermark left. In between, the largest users flush first, which lowers the
// utilization for the others. jitter is a random number of the node, from 0 to 1, which orders equal users.
func (p Pressure) IsFlushDue(watermark, jitter float64) bool {
	if p.Utilization < watermark {
		return false
	}
	if p.Utilization >= RefusalWatermark-(RefusalWatermark-watermark)/3 {
		return true
	}
	// A share is an equal part of the space below watermark. Nodes that flush in turn at two shares would keep the
	// resource at watermark. The thresholds surround that value, and the first round of equal nodes peaks below 0.7.
	shareCount := p.RelativeUse * p.Utilization / watermark
	return shareCount >= 1+1.5*jitter
}
