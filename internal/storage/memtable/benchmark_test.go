package memtable

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkAppend measures the write buffer alone, with compression, for each
// way to append 12 frames of float32 random walks.
func BenchmarkAppend(b *testing.B) {
	const frameCount, walkLength = 12, 1 << 16
	walk := make([]float64, walkLength+12_500+frameCount)
	for index, value := 0, float32(200); index < len(walk); index++ {
		value += (rand.Float32() - 0.5) / 10
		walk[index] = float64(value)
	}
	for _, method := range []struct {
		name   string
		append func(buffers []*Buffer, times []int64, values []float64)
	}{
		{"AppendPoint", func(buffers []*Buffer, times []int64, values []float64) {
			for frame, time := range times {
				for column, buffer := range buffers {
					buffer.AppendPoint(time, values[frame+column])
				}
			}
		}},
		{"Append", func(buffers []*Buffer, times []int64, values []float64) {
			for column, buffer := range buffers {
				buffer.Append(times, values[column:][:len(times)])
			}
		}},
	} {
		for _, streamCount := range []int{625, 12_500} {
			b.Run(fmt.Sprintf("%s/streams=%d", method.name, streamCount), func(b *testing.B) {
				buffers, times, frame := make([]*Buffer, streamCount), make([]int64, frameCount), 0
				for index := range buffers {
					buffers[index] = new(Buffer)
				}
				for ; b.Loop(); frame += frameCount {
					for index := range times {
						times[index] = 1.8e18 + int64(frame+index)*25_000_000/3
					}
					method.append(buffers, times, walk[frame%walkLength:])
					for index := 0; frame%36_000 == 0 && index < len(buffers); index++ {
						buffers[index].Take()
					}
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(b.Elapsed())/float64(frame*streamCount), "ns/point")
			})
		}
	}
}
