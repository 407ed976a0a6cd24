package server

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/phasordb/phasordb/internal/clock"
)

const (
	heapCheckInterval = 250 * time.Millisecond
	// The heap goal stays at its peak for one to two of these.
	heapPeakLifetime = 30 * time.Second
	minGCPercent     = 40
	minHeapGoalBytes = 48 << 20
)

// holdHeapGoal keeps the garbage collector's heap goal at its recent peak. The
// live heap of a server is a sawtooth that falls at each flush. By default the
// runtime returns the difference to the kernel and faults it in again, which on
// a virtual machine costs more than storing the points. The heap is mostly free
// of pointers, so a low GOGC at the peak is cheap. See journal/heap-goal.md.
func holdHeapGoal(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	var peak, previousPeak, lastLive uint64
	rotatedAt := time.Now()
	clock.Repeat(ctx, heapCheckInterval, func() {
		if time.Since(rotatedAt) > heapPeakLifetime {
			peak, previousPeak, lastLive, rotatedAt = 0, peak, 0, time.Now()
		}
		metrics.Read(sample)
		if live := sample[0].Value.Uint64(); live != lastLive && live > 0 {
			peak, lastLive = max(peak, live+live*minGCPercent/100), live
			debug.SetGCPercent(int(100*max(peak, previousPeak, minHeapGoalBytes)/live) - 100)
		}
	})
}
