package writebuffer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/dev/synth"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

// walkProducer writes float32 random walks at 120 Hz.
type walkProducer struct {
	columns    *Columns
	values     []float32
	frameCount int64
	clock      synth.Clock
}

func (p *walkProducer) makeMutation(frameCount int) Mutation {
	frames := batch.Frames{ColumnCount: len(p.values), Values: make([]float64, 0, frameCount*len(p.values))}
	for range frameCount {
		p.frameCount++
		frames.Times = append(frames.Times, p.clock.Time(p.frameCount))
		for column := range p.values {
			p.values[column] += (rand.Float32() - 0.5) / 10
			frames.Values = append(frames.Values, float64(p.values[column]))
		}
	}
	indexes := make([]int32, len(p.values))
	for column := range indexes {
		indexes[column] = int32(column)
	}
	return Mutation{Mutation: &pb.Mutation{Points: batch.Encode(frames, indexes)}, Columns: p.columns}
}

// BenchmarkApply measures the way from committed blocks to compressed chunks, for one node of each workload.
func BenchmarkApply(b *testing.B) {
	b.Run("peer", func(b *testing.B) { benchmarkApply(b, 64, 156, 12, synth.TimestampsExact) })
	b.Run("headroom", func(b *testing.B) { benchmarkApply(b, 16, 781, 1, synth.TimestampsC37118) })
	b.Run("grid", func(b *testing.B) { benchmarkApply(b, 16, 781, 6, synth.TimestampsC37118) })
}

func benchmarkApply(b *testing.B, producerCount, columnCount, frameCount int, model synth.TimestampModel) {
	set := NewSet(task.System, 1<<40, 1)
	ranges := slices.Repeat([]*Range{set.Add(cluster.RangeEpoch{Epoch: 1})}, columnCount)
	producers := make([]walkProducer, producerCount)
	for index := range producers {
		ids := make([]series.StreamID, columnCount)
		for column := range ids {
			ids[column] = journaltest.GetStreamID(index*columnCount + column)
		}
		producers[index] = walkProducer{columns: set.Bind(ranges, ids), values: slices.Repeat([]float32{200}, columnCount)}
		producers[index].clock = synth.Clock{Model: model, StartNs: 1.8e18, RateHz: 120}
	}
	var duration time.Duration
	for b.Loop() {
		for !task.TryReceive(set.isApplyDue) {
			for index := range producers {
				mutation := producers[index].makeMutation(frameCount)
				set.Enqueue([]Mutation{mutation}, int64(len(mutation.Points)))
			}
		}
		start := time.Now()
		set.ApplyQueued()
		duration += time.Since(start)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(duration)/float64(producers[0].frameCount*int64(producerCount*columnCount)), "ns/point")
}
