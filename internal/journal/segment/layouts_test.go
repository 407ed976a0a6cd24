package segment

import (
	"bytes"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/phasordb/phasordb/internal/batch"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// makeFleetSegment returns 3 s of one node: 8 layouts of 78 random walks at 120 Hz.
func makeFleetSegment(framesPerBlock int) (records []*pb.Record, pointCount, size int) {
	const layoutCount, columnCount, frameCount = 8, 78, 360
	random := rand.New(rand.NewPCG(1, 1))
	var builder record.Builder
	layouts, indexes, walks := make([]*record.Layout, layoutCount), make([]int32, columnCount), make([]float32, layoutCount*columnCount)
	for index := range layouts {
		columns := make([]*pb.Column, columnCount)
		for column := range columns {
			id := series.IDFromName(string([]rune{rune(index), rune(column)}))
			columns[column], indexes[column] = &pb.Column{Stream: &pb.Stream{Id: id[:]}, Range: series.RangeOf(id, 256), Epoch: 1}, int32(column)
			walks[index*columnCount+column] = 100 + 200*random.Float32()
		}
		layouts[index] = record.NewLayout(columns)
	}
	for start := 0; start < frameCount; start += framesPerBlock {
		for index, layout := range layouts {
			frames := batch.Frames{ColumnCount: columnCount}
			for frame := start; frame < start+framesPerBlock; frame++ {
				frames.Times = append(frames.Times, int64(frame)*1e9/120)
				for column := range columnCount {
					walks[index*columnCount+column] += (random.Float32() - 0.5) / 10
					frames.Values = append(frames.Values, float64(walks[index*columnCount+column]))
				}
			}
			builder.Add(layout, &pb.Mutation{Points: batch.Encode(frames, indexes)})
			records = append(records, builder.Cut(0, false))
			size += records[len(records)-1].SizeVT()
		}
	}
	return records, layoutCount * columnCount * frameCount, size
}

// BenchmarkSliceRead compares the work of delivering one segment to its readers.
func BenchmarkSliceRead(b *testing.B) {
	for name, framesPerBlock := range map[string]int{"frames=1": 1, "frames=12": 12} {
		records, pointCount, size := makeFleetSegment(framesPerBlock)
		file, _ := Build(1, records)
		run := func(layout string, storedBytes int, work func()) {
			b.Run(name+"/"+layout, func(b *testing.B) {
				for b.Loop() {
					work()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*pointCount), "ns/point")
				b.ReportMetric(float64(storedBytes)/float64(pointCount), "B/point")
			})
		}
		run("sorted/rewrite", len(file), func() { _, _ = Build(1, records) })
		run("sorted/read", len(file), func() {
			index, _ := ReadIndex(bytes.NewReader(file), int64(len(file)))
			for _, key := range index.Coverage {
				block, _ := index.ReadBlock(bytes.NewReader(file), key)
				_ = AppendDeltas(map[series.StreamID][]memtable.Delta{}, block)
			}
		})
		for layout, readerCount := range map[string]uint32{"arrival/readers=12": 12, "arrival/readers=256": 256} {
			run(layout, size, func() {
				for reader := range readerCount {
					scanArrivalOrder(records, func(index uint32) bool { return index%readerCount == reader })
				}
			})
		}
	}
}

// scanArrivalOrder reads a segment in arrival order, and compresses the selected ranges.
func scanArrivalOrder(records []*pb.Record, isSelected func(uint32) bool) {
	for _, stored := range records {
		crc32.Checksum(bytes.Clone(stored.Body), castagnoli)
	}
	var block batch.Block
	selected, runs := map[uint64][]int{}, map[[2]int]*series.Points{}
	_ = visitBodies(records, func(body *pb.RecordBody) error {
		for _, layout := range body.Layouts {
			for index, column := range layout.Columns {
				if isSelected(column.Range) {
					selected[layout.Id], runs[[2]int{int(layout.Id), index}] = append(selected[layout.Id], index), &series.Points{}
				}
			}
		}
		for _, mutation := range body.Mutations {
			_ = block.Parse(mutation.Points, 78)
			for _, index := range selected[mutation.Layout] {
				run := runs[[2]int{int(mutation.Layout), index}]
				run.Times, run.Values = block.AppendColumn(run.Times, run.Values, index)
			}
		}
		return nil
	})
	for _, run := range runs {
		new(memtable.Buffer).AppendChunks(run.Times, run.Values)
	}
}
