package task

import "time"

// maxAlignment is short enough to keep the polls of many servers from reaching a shared one together.
const maxAlignment = 50 * time.Millisecond

// AlignDelay extends the delay of a periodic task, so that it ends at a multiple of min(delay, maxAlignment) on the wall clock.
// The periodic tasks of a host then share their wake-ups, which cost more than their work. See journal/decisions/idle-cost.md.
func AlignDelay(now time.Time, delay time.Duration) time.Duration {
	alignment := min(delay, maxAlignment)
	return now.Add(delay + alignment - 1).Truncate(alignment).Sub(now)
}
