package tree

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// runScenario has collectors that write the same frames. Each is lagFrames behind the previous one.
type runScenario struct {
	name      string
	runs      []series.RunID
	lagFrames int
}

var runScenarios = []runScenario{
	{name: "ordinary", runs: testRuns[:1]},
	{name: "ordinary pair", runs: make([]series.RunID, 2), lagFrames: 120},
	{name: "one run", runs: testRuns[2:3]},
	{name: "pair", runs: testRuns[2:4]},
	{name: "pair 1 s apart", runs: testRuns[2:4], lagFrames: 120},
	{name: "pair 60 s apart", runs: testRuns[2:4], lagFrames: 7200},
}

// runCosts has the costs of a runScenario for each distinct point.
type runCosts struct{ storedBytes, bufferBytes, appendNanoseconds, flushNanoseconds float64 }

func measureRuns(t testing.TB, scenario runScenario, streamCount int) (costs runCosts) {
	const flushCount, batchFrames = 4, 24
	objects, random := memory.New(), rand.New(rand.NewPCG(1, 2))
	f, pointCount := newFleet(t, objects, streamCount), float64(streamCount*flushCount*framesPerFlush)
	var points series.Points
	for frame, value := 0, 200.0; frame < flushCount*framesPerFlush; frame++ {
		value += (random.Float64() - 0.5) * 0.1
		points.Times, points.Values = append(points.Times, getFrameTime(frame)), append(points.Values, float64(float32(value)))
	}
	for flushIndex := range flushCount {
		startTime := time.Now()
		for frame := flushIndex * framesPerFlush; frame < (flushIndex+1)*framesPerFlush; frame += batchFrames {
			for index := range f.buffers {
				for rank, run := range scenario.runs {
					if start := frame - rank*scenario.lagFrames; start >= 0 {
						appendRun(&f.buffers[index], run, points.Slice(start, start+batchFrames))
					}
				}
			}
		}
		costs.appendNanoseconds += float64(time.Since(startTime)) / pointCount
		for index := range f.buffers {
			costs.bufferBytes += float64(f.buffers[index].SizeBytes()) / pointCount
		}
		startTime = time.Now()
		f.flush()
		costs.flushNanoseconds += float64(time.Since(startTime)) / pointCount
	}
	for _, update := range f.updates {
		var verified treewalk.Verification
		require.NoError(t, f.store.VerifyRange(t.Context(), update.Range, update.Root, &verified))
		for _, sizeBytes := range verified.ReachableBytes {
			costs.storedBytes += float64(sizeBytes) / pointCount
		}
	}
	return costs
}

// Run it with -cpu 1, so that the times are those of a processor.
func BenchmarkRuns(b *testing.B) {
	for _, scenario := range runScenarios {
		b.Run(scenario.name, func(b *testing.B) {
			var costs runCosts
			for b.Loop() {
				costs = measureRuns(b, scenario, 128)
			}
			b.ReportMetric(costs.storedBytes, "stored-B/point")
			b.ReportMetric(costs.bufferBytes, "buffer-B/point")
			b.ReportMetric(costs.appendNanoseconds, "append-ns/point")
			b.ReportMetric(costs.flushNanoseconds, "flush-ns/point")
		})
	}
}

func TestEqualRunsAreStoredOnce(t *testing.T) {
	ordinary := measureRuns(t, runScenarios[0], 2)
	for _, scenario := range runScenarios[2:] {
		costs := measureRuns(t, scenario, 2)
		if costs.storedBytes > 1.05*ordinary.storedBytes || costs.bufferBytes > 1.1*float64(len(scenario.runs))*ordinary.bufferBytes {
			t.Errorf("%s costs %+v, and ordinary writes cost %+v", scenario.name, costs, ordinary)
		}
	}
}
