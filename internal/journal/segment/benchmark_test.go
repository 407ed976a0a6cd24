package segment

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/phasordb/phasordb/internal/batch"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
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
			records = append(records, builder.Cut(0, false))
		}
	}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := Build(1, records); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*collectorCount*columnCount*frameCount), "ns/point")
}
