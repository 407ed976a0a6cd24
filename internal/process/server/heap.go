package server

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	heapCheckInterval = 250 * time.Millisecond
	// The heap goal stays at its peak for one to two of these.
	heapPeakLifetime = 30 * time.Second
	minGCPercent     = 40
	minHeapGoalBytes = 48 << 20
	// unmanagedBytes covers the executable, and what is allocated during a collection.
	unmanagedBytes = 128 << 20
)

// holdHeapGoal keeps the garbage collector's heap goal at its recent peak. The
// live heap of a server is a sawtooth that falls at each flush. By default the
// runtime returns the difference to the kernel and faults it in again, which on
// a virtual machine costs more than storing the points. The heap is mostly free
// of pointers, so a low GOGC at the peak is cheap. See journal/decisions/heap-goal.md.
func holdHeapGoal(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	var peak, previousPeak, lastLive uint64
	rotatedAt := time.Now()
	task.System.Repeat(ctx, heapCheckInterval, func() {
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

// limitGarbage makes the collector keep the process within limitBytes. It always leaves a quarter of
// the live memory for garbage, because a server that collects continuously would be taken for failed.
func limitGarbage(ctx context.Context, limitBytes int64) {
	if limitBytes <= 0 || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	var appliedBytes int64
	task.System.Repeat(ctx, heapCheckInterval, func() {
		metrics.Read(samples)
		liveBytes := int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
		if nextBytes := max(limitBytes-unmanagedBytes, liveBytes+liveBytes/4); nextBytes != appliedBytes {
			appliedBytes = nextBytes
			debug.SetMemoryLimit(appliedBytes)
		}
	})
}
