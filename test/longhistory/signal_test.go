//go:build e2e

package longhistory

import (
	"flag"
	"math"
	"math/rand/v2"
	"sync"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

const (
	baseTime = 1_800_000_000e9
	// signalPeriod is prime, so that the flushes and the windows have different values.
	signalPeriod = 100_003
)

var frameRate int

func init() { flag.IntVar(&frameRate, "history-rate", 120, "points of each stream in a second") }

func countFrames(intervalCount int) int {
	return intervalCount * int(flushInterval.Seconds()) * frameRate
}

func getFrameTime(frame int) int64 {
	return baseTime + int64(frame/frameRate)*1e9 + int64(frame%frameRate*1e9/frameRate)
}

func countFramesBefore(time int64) int {
	elapsed := int(max(time-baseTime, 0))
	return elapsed/1e9*frameRate + (elapsed%1e9*frameRate+1e9-1)/1e9
}

// getSignal returns one period of the values of every stream: a float32 random walk.
var getSignal = sync.OnceValue(func() []float64 {
	random, values, level := rand.New(rand.NewPCG(1, 2)), make([]float64, signalPeriod), 200.0
	for index := range values {
		level += (random.Float64() - 0.5) / 10
		values[index] = float64(float32(level))
	}
	return values
})

// appendFrames appends the frames in [start, end).
func appendFrames(buffer *memtable.Buffer, start, end int) {
	signal := getSignal()
	times, values := make([]int64, 0, end-start), make([]float64, 0, end-start)
	for frame := start; frame < end; frame++ {
		times = append(times, getFrameTime(frame))
		values = append(values, signal[frame%signalPeriod])
	}
	buffer.Append(times, values)
}

// computeWindow returns the count, the minimum, the mean and the maximum of the frames in [start, end).
func computeWindow(start, end int) series.Window {
	signal := getSignal()
	window := series.Window{Count: uint64(end - start), Min: math.Inf(1), Max: math.Inf(-1)}
	for frame := start; frame < min(end, start+signalPeriod); frame++ {
		value := signal[frame%signalPeriod]
		repetitionCount := (end - frame + signalPeriod - 1) / signalPeriod
		window.Mean += value * float64(repetitionCount)
		window.Min = min(window.Min, value)
		window.Max = max(window.Max, value)
	}
	window.Mean /= float64(window.Count)
	return window
}
