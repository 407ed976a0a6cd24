package record

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/series"
)

// The layouts share streams in different orders, and mix block formats, runs and repeated times.
func TestTransposerEqualsWritesInOrder(t *testing.T) {
	const streamCount = 2*maxTileColumns + 3
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var transposer Transposer[int]
		expected := make([]multirun.Points, streamCount)
		var layouts []*Steps
		var keys [][]int
		var runs []series.RunID
		for range 1 + random.IntN(3) {
			keys = append(keys, rand.New(rand.NewPCG(random.Uint64N(2), 0)).Perm(streamCount))
			layouts, runs = append(layouts, transposer.Define(keys[len(keys)-1])), append(runs, series.RunID{byte(random.IntN(3))})
		}
		for range 1 + random.IntN(8) {
			layoutIndex, firstTime, fraction := random.IntN(len(layouts)), random.Int64N(10), []float64{0, 0.1}[random.IntN(2)]
			if random.IntN(8) == 0 {
				runs[layoutIndex] = series.RunID{byte(random.IntN(3))}
			}
			run, frames, columns := runs[layoutIndex], batch.Frames{ColumnCount: streamCount}, make([]int32, streamCount)
			for frame := range 1 + random.Int64N(6) {
				frames.Times = append(frames.Times, firstTime+frame)
				for column, key := range keys[layoutIndex] {
					value := float64(random.IntN(100)) + fraction
					if !run.IsZero() { // A run has one value for each time.
						value = float64(key) + float64(firstTime+frame)*float64(run[0]%2)
					}
					frames.Values, columns[column] = append(frames.Values, value), int32(column)
					point := multirun.Points{Times: []int64{firstTime + frame}, Values: []float64{value}, Runs: []series.RunID{run}}
					expected[key] = multirun.Merge(multirun.Points{}, expected[key], point)
				}
			}
			mutation := &pb.Mutation{Points: batch.Encode(frames, columns)}
			if !run.IsZero() {
				mutation.Kind, mutation.Run = pb.Mutation_KIND_RUN_POINTS, run[:]
			}
			require.NoError(t, transposer.Add(layouts[layoutIndex], mutation))
		}
		applier := Applier{AppendOrdinary: (*memtable.Buffer).AppendChunks}
		for _, stream := range transposer.Streams {
			var buffer memtable.Buffer
			applier.Apply(stream.Sources, &buffer)
			buffer.AppendChunks(nil, nil) // It compresses the tails.
			var actual multirun.Points
			for _, chunk := range buffer.Take().Chunks() {
				points, err := chunk.DecodeVersions(multirun.Points{}, true)
				require.NoError(t, err)
				if !points.HasRuns() {
					points.Runs = make([]series.RunID, len(points.Times))
				}
				actual = multirun.Merge(multirun.Points{}, actual, points)
			}
			require.Equal(t, expected[stream.Key].Times, actual.Times, "seed=%d", seed)
			require.Equal(t, expected[stream.Key].Values, actual.Values, "seed=%d", seed)
			require.Equal(t, expected[stream.Key].HasRuns(), actual.HasRuns(), "seed=%d", seed)
		}
	}
}
