package cluster

import "time"

// A checkpoint has every range, at about 100 bytes each. Beyond maxUndelayedRangeCount, flushes therefore wait to share one.
// journal/decisions/checkpoint-cost.md has the measurements.
const (
	maxUndelayedRangeCount  = 4096
	checkpointDelayPerRange = 160 * time.Microsecond
	maxCheckpointDelay      = 10 * time.Second
)

// GetCheckpointDelay returns the time for which a flush waits for the checkpoint of another node, before its own node saves one.
func (s *State) GetCheckpointDelay() time.Duration {
	return min(time.Duration(max(len(s.Ranges)-maxUndelayedRangeCount, 0))*checkpointDelayPerRange, maxCheckpointDelay)
}
