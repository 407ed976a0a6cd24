package segment

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/phasordb/phasordb/internal/dev/synth"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

// BenchmarkBuildFromFrames rewrites 3 s of single frames from 16 collectors.
func BenchmarkBuildFromFrames(b *testing.B) {
	const collectorCount, columnCount, frameCount = 16, 780, 360
	layouts, indexes := make([]*record.Layout, collectorCount), make([]int32, columnCount)
	for collector := range layouts {
		columns := make([]*pb.Column, columnCount)
		for index := range columns {
			stream := series.Named(strconv.Itoa(collector*columnCount + index))
			columns[index], indexes[index] = &pb.Column{Stream: pb.NewStream(stream), Range: series.RangeOf(stream.ID, 256), Epoch: 1}, int32(index)
		}
		layouts[collector] = record.NewLayout(columns)
	}
	var builder record.Builder
	var records []*pb.Record
	values := make([]float64, columnCount)
	for frame := range int64(frameCount) {
		for _, layout := range layouts {
			for index := range values {
				values[index] = float64(float32(7200 + rand.NormFloat64()))
			}
			block := batch.Encode(batch.Frames{Times: []int64{frame * 1e9 / 120}, Values: values, ColumnCount: columnCount}, indexes)
			builder.Add(layout, &pb.Mutation{Points: block})
			records = append(records, builder.Cut(0, false).Encode())
		}
	}
	benchmarkBuild(b, records, collectorCount*columnCount*frameCount)
}

// BenchmarkBuildFromBlocks rewrites 6 million points that arrived in blocks of several frames.
func BenchmarkBuildFromBlocks(b *testing.B) {
	const pointCount = 6_000_000
	for _, shape := range []struct{ columnCount, frameCount int }{{12_500, 2}, {625, 12}, {1, 120}, {1, 200_000}} {
		b.Run(fmt.Sprintf("columns=%d/frames=%d", shape.columnCount, shape.frameCount), func(b *testing.B) {
			layout := journaltest.MakeLayout(0, shape.columnCount)
			indexes := make([]int32, shape.columnCount)
			for index := range indexes {
				indexes[index] = int32(index)
			}
			frames := batch.Frames{Values: make([]float64, shape.columnCount*shape.frameCount), ColumnCount: shape.columnCount}
			var builder record.Builder
			var records []*pb.Record
			for first := 0; first < pointCount/shape.columnCount; first += shape.frameCount {
				frames.Times = journaltest.MakeRegularTimes(int64(first), shape.frameCount)
				for index := range frames.Values {
					frames.Values[index] = float64(float32(7200 + rand.NormFloat64()))
				}
				builder.Add(layout, &pb.Mutation{Points: batch.Encode(frames, indexes)})
				records = append(records, builder.Cut(0, false).Encode())
			}
			benchmarkBuild(b, records, pointCount)
		})
	}
}

func benchmarkBuild(b *testing.B, records []*pb.Record, pointCount int) {
	b.ReportAllocs()
	for b.Loop() {
		if _, err := Build(1, records, nil); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*pointCount), "ns/point")
}

// BenchmarkBuildFromCollectors rewrites 3 s of C37.118 frames that arrived in blocks of 6 frames.
func BenchmarkBuildFromCollectors(b *testing.B) {
	const streamCount, frameCount, framesPerBlock = 8800, 360, 6
	clock := synth.Clock{Model: synth.TimestampsC37118, RateHz: 120}
	for _, shape := range []struct{ columnCount, runCount int }{{880, 0}, {22, 1}, {22, 2}, {1, 2}} {
		b.Run(fmt.Sprintf("columns=%d/runs=%d", shape.columnCount, shape.runCount), func(b *testing.B) {
			fleet, indexes := synth.Fleet{RateHz: 120, Values: synth.ValuesFloat32}, make([]int32, shape.columnCount)
			for index := range indexes {
				indexes[index] = int32(index)
			}
			var layouts []*record.Layout
			var generators []*synth.Generator
			for first := 0; first < streamCount; first += shape.columnCount {
				for range max(shape.runCount, 1) {
					layouts = append(layouts, journaltest.MakeLayout(first, shape.columnCount))
					generators = append(generators, fleet.NewGenerator(fleet.NewChannels(first, shape.columnCount)...))
				}
			}
			frames := batch.Frames{Times: make([]int64, framesPerBlock), Values: make([]float64, framesPerBlock*shape.columnCount), ColumnCount: shape.columnCount}
			var builder record.Builder
			var records []*pb.Record
			for first := int64(0); first < frameCount; first += framesPerBlock {
				clock.Fill(first, frames.Times)
				for index, layout := range layouts {
					generators[index].Fill(first, frames.Values)
					mutation := &pb.Mutation{Points: batch.Encode(frames, indexes)}
					if shape.runCount > 0 {
						mutation.Kind, mutation.Run = pb.Mutation_KIND_RUN_POINTS, (&series.RunID{1, byte(index % shape.runCount)})[:]
					}
					builder.Add(layout, mutation)
				}
				records = append(records, builder.Cut(0, false).Encode())
			}
			benchmarkBuild(b, records, streamCount*frameCount)
		})
	}
}
