package bench

import (
	"cmp"
	"math"
	"slices"

	"github.com/phasordb/phasordb/test/bench/load"
)

const timelineBucketMs = 100

// distribution is a sorted list of milliseconds.
type distribution []float32

func getLatency(sample load.Sample) float32           { return sample.LatencyMs }
func getUnaffectedLatency(sample load.Sample) float32 { return sample.UnaffectedMs }
func getSendLag(sample load.Sample) float32           { return sample.SendLagMs }

// newDistribution leaves out negative values, which mean absent.
func newDistribution(samples []load.Sample, getValue func(load.Sample) float32) distribution {
	values := make(distribution, 0, len(samples))
	for _, sample := range samples {
		if value := getValue(sample); value >= 0 {
			values = append(values, value)
		}
	}
	slices.Sort(values)
	return values
}

// getQuantile returns the smallest value that at least fraction of the values do not exceed, or 0 if d is empty.
func (d distribution) getQuantile(fraction float64) float64 {
	if len(d) == 0 {
		return 0
	}
	value := d[max(int(math.Ceil(fraction*float64(len(d))))-1, 0)]
	return roundToMicroseconds(value)
}

// findQuantile is getQuantile, with nil for an empty distribution.
func (d distribution) findQuantile(fraction float64) *float64 {
	if len(d) == 0 {
		return nil
	}
	return new(d.getQuantile(fraction))
}

// findLongestCall returns zeros if samples is empty.
func findLongestCall(samples []load.Sample) (latencyMs, dueMs float64) {
	if len(samples) == 0 {
		return 0, 0
	}
	longest := slices.MaxFunc(samples, func(a, b load.Sample) int { return cmp.Compare(a.LatencyMs, b.LatencyMs) })
	return roundToMicroseconds(longest.LatencyMs), float64(longest.DueMs)
}

func roundToMicroseconds(milliseconds float32) float64 {
	return math.Round(float64(milliseconds)*1000) / 1000
}

func sortByDueTime(samples []load.Sample) {
	slices.SortFunc(samples, func(a, b load.Sample) int { return cmp.Compare(a.DueMs, b.DueMs) })
}

// selectDue returns those of the sorted samples that were due in [startMs, endMs).
func selectDue(samples []load.Sample, startMs, endMs float64) []load.Sample {
	search := func(dueMs float64) int {
		index, _ := slices.BinarySearchFunc(samples, dueMs, func(sample load.Sample, dueMs float64) int { return cmp.Compare(float64(sample.DueMs), dueMs) })
		return index
	}
	return samples[search(startMs):search(max(startMs, endMs))]
}

func buildTimeline(sorted []load.Sample) (timeline []TimelineBucket) {
	for len(sorted) > 0 {
		startMs := int(sorted[0].DueMs / timelineBucketMs * timelineBucketMs)
		bucket := selectDue(sorted, 0, float64(startMs+timelineBucketMs))
		latencies := newDistribution(bucket, getLatency)
		timeline = append(timeline, TimelineBucket{
			AtMs: startMs, CallCount: len(bucket), P50Ms: latencies.getQuantile(0.5), P90Ms: latencies.getQuantile(0.9),
			P99Ms: latencies.getQuantile(0.99), MaxMs: latencies.getQuantile(1),
			UnaffectedMaxMs: newDistribution(bucket, getUnaffectedLatency).findQuantile(1),
		})
		sorted = sorted[len(bucket):]
	}
	return timeline
}
