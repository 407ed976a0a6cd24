package codec

import (
	"fmt"
	"math"
	"math/bits"
	"strings"
	"testing"
)

// This file compares candidate predictors and residual codes on float32 data
// by counting bits. Run it with -v.

func zigzagOption(value int64) uint64 { return uint64(value<<1 ^ value>>63) }

// countGroupBits returns the size of residuals under the best of the allowed
// codes for each group: p (packed), r (Rice), g (Exp-Golomb).
func countGroupBits(residuals []int64, groupSize int, codes string) (total int) {
	previous := -1
	for start := 0; start < len(residuals); start += groupSize {
		group := residuals[start:min(start+groupSize, len(residuals))]
		best, bestWidth := math.MaxInt, 0
		for width := range 40 {
			packed, rice, golomb := 0, 0, 0
			for _, residual := range group {
				value := zigzagOption(residual)
				packed += width + int(min(value>>width, 1))<<20
				rice += width + 1 + int(min(value>>width, 1<<20))
				golomb += 2*bits.Len64(value>>width+1) - 1 + width
			}
			for index, size := range []int{packed, rice, golomb} {
				if strings.Contains(codes, "prg"[index:index+1]) && size < best {
					best, bestWidth = size, width+[]int{0, 2, 2}[index]
				}
			}
		}
		total += best + len(codes) - 1 + 2*bits.Len64(zigzagOption(int64(bestWidth-previous))+1) - 1
		previous = bestWidth
	}
	return total
}

// fitOption returns the residuals of a least-squares predictor over the last
// order deltas. Weighted fits divide each equation by the local energy.
func fitOption(deltas []int64, order, stride int, weighted bool) []int64 {
	history := func(index int) float64 {
		if index < 0 {
			return 0
		}
		return float64(deltas[index])
	}
	var matrix [8][9]float64
	for index := order; index < len(deltas); index += stride {
		weight := 1.0
		if weighted {
			for lag := 0; lag <= order; lag++ {
				weight += history(index-lag) * history(index-lag)
			}
		}
		for row := range order {
			for column := range order {
				matrix[row][column] += history(index-1-row) * history(index-1-column) / weight
			}
			matrix[row][order] += history(index-1-row) * history(index) / weight
		}
	}
	for row := range order {
		matrix[row][row] += 1e-9
		for other := range order {
			if factor := matrix[other][row] / matrix[row][row]; other != row {
				for column := range order + 1 {
					matrix[other][column] -= factor * matrix[row][column]
				}
			}
		}
	}
	residuals := make([]int64, len(deltas))
	for index := range deltas {
		var prediction float64
		for row := range order {
			prediction += math.Round(matrix[row][order]/matrix[row][row]*32) / 32 * history(index-1-row)
		}
		residuals[index] = deltas[index] - int64(math.Round(prediction))
	}
	return residuals
}

func TestCompareOptions(t *testing.T) {
	datasets := loadRecordedDatasets(t)
	datasets = append(datasets[:5:5], datasets[6:12]...)
	for _, name := range []string{"walk32", "noise32", "angle32", "waveform32", "zeroMean32"} {
		datasets = append(datasets, generateDataset(name, 1024, getTruncatedTime, 0, valueModels[name]))
	}
	type option struct {
		order, stride int
		weighted      bool
		groupSize     int
		codes         string
	}
	options := []option{
		{0, 1, false, 32, "p"}, {0, 1, false, 16, "p"}, {0, 1, false, 32, "r"}, {0, 1, false, 16, "r"}, {0, 1, false, 16, "g"},
		{-1, 1, false, 16, "pr"}, {1, 1, true, 16, "pr"}, {2, 1, false, 16, "pr"}, {2, 1, true, 16, "pr"}, {3, 1, true, 16, "pr"},
		{4, 1, true, 16, "pr"}, {6, 1, true, 16, "pr"}, {4, 1, true, 8, "pr"}, {4, 1, true, 32, "pr"}, {4, 1, true, 16, "prg"}, {4, 7, true, 16, "prg"},
	}
	fmt.Println(options)
	for _, data := range datasets {
		fmt.Printf("%-32s", data.name)
		for _, option := range options {
			var totalBits, pointCount int
			for _, block := range data.splitBlocks(1024) {
				var deltas, secondDeltas []int64
				var previous, previousDelta int64
				for index, value := range block.Values {
					ordered := int64(int32(math.Float32bits(float32(value))))
					ordered ^= ordered >> 63 & math.MaxInt32
					if index > 0 {
						deltas, secondDeltas = append(deltas, ordered-previous), append(secondDeltas, ordered-previous-previousDelta)
						previousDelta = ordered - previous
					}
					previous = ordered
				}
				size := countGroupBits(deltas, option.groupSize, option.codes)
				if option.order < 0 {
					size = min(size, countGroupBits(secondDeltas, option.groupSize, option.codes))
				} else if option.order > 0 {
					size = min(size, 8*option.order+countGroupBits(fitOption(deltas, option.order, option.stride, option.weighted), option.groupSize, option.codes))
				}
				totalBits += size + 48
				pointCount += len(block.Values)
			}
			fmt.Printf(" %.3f", float64(totalBits)/8/float64(pointCount))
		}
		fmt.Println()
	}
}
