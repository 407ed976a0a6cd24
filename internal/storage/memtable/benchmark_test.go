package memtable

import (
	"fmt"
	"math/rand/v2"
	"slices"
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

// BenchmarkSortPoints measures the orders in which the points of a tail or of a journal segment arrive.
func BenchmarkSortPoints(b *testing.B) {
	for _, order := range []struct {
		name                   string
		pointCount, batchCount int
		reorder                func(batches [][]int64)
	}{
		{"OneLateBatch", 1024, 128, func(batches [][]int64) { batches[60], batches[61] = batches[61], batches[60] }},
		{"DescendingBatches", 1024, 2, slices.Reverse[[][]int64]},
		{"DescendingBatches", 24_000, 20, slices.Reverse[[][]int64]},
		{"DescendingPoints", 1024, 1024, slices.Reverse[[][]int64]},
		{"RandomPoints", 1024, 1024, func(batches [][]int64) {
			rand.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
		}},
	} {
		b.Run(fmt.Sprintf("%s/points=%d", order.name, order.pointCount), func(b *testing.B) {
			times, values := make([]int64, order.pointCount), make([]float64, order.pointCount)
			for index := range times {
				times[index] = int64(index)
			}
			batches := slices.Collect(slices.Chunk(times, order.pointCount/order.batchCount))
			order.reorder(batches)
			arrivals := slices.Concat(batches...)
			for b.Loop() {
				copy(times, arrivals)
				sortPoints(times, values)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*order.pointCount), "ns/point")
		})
	}
}
