package bench

import (
	"testing"

	"github.com/phasordb/phasordb/test/bench/load"
)

func TestTimelineHasExactQuantilesForEachBucket(t *testing.T) {
	samples := []load.Sample{{DueMs: 350, LatencyMs: 900, UnaffectedMs: -1}}
	for index := range 100 {
		samples = append(samples, load.Sample{DueMs: uint32(index), LatencyMs: float32(100 - index), UnaffectedMs: 2})
	}
	sortByDueTime(samples)
	timeline := buildTimeline(samples)
	if len(timeline) != 2 || *timeline[0].UnaffectedMaxMs != 2 {
		t.Fatalf("timeline=%+v, expected two buckets, the first with an unaffected latency of 2", timeline)
	}
	timeline[0].UnaffectedMaxMs = nil
	for index, expected := range []TimelineBucket{
		{AtMs: 0, CallCount: 100, P50Ms: 50, P90Ms: 90, P99Ms: 99, MaxMs: 100},
		{AtMs: 300, CallCount: 1, P50Ms: 900, P90Ms: 900, P99Ms: 900, MaxMs: 900},
	} {
		if actual := timeline[index]; actual != expected {
			t.Errorf("bucket %d is %+v, expected %+v", index, actual, expected)
		}
	}
}
