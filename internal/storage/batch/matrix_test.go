package batch

import (
	"slices"
	"testing"
)

func TestMatrixReadsColumnsAcrossSingleFramesOfBothPrecisions(t *testing.T) {
	var matrix Matrix
	for _, frames := range []Frames{
		{Times: []int64{30}, Values: []float64{1, 2}},
		{Times: []int64{10}, Values: []float64{0.1, 4}},
		{Times: []int64{40, 50}, Values: []float64{7, 7, 7, 7}}, // Add ignores it.
		{Times: []int64{20}, Values: []float64{5, 6}},
	} {
		var block Block
		frames.ColumnCount = 2
		if err := block.Parse(Encode(frames, []int32{0, 1}), 2); err != nil {
			t.Fatal(err)
		}
		matrix.Add(&block)
	}
	for column, expected := range [][]float64{{9, 1, 0.1, 5}, {9, 2, 4, 6}} {
		times, actual := matrix.AppendColumn([]int64{0}, []float64{9}, column)
		if !slices.Equal(actual, expected) || !slices.Equal(times, []int64{0, 30, 10, 20}) {
			t.Errorf("column %d has times=%v values=%v, expected values %v", column, times, actual, expected)
		}
	}
}
