package importer

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

const noon = int64(1706702400e9)

func TestPointIndexCountsTheRepeatsThatASetCounts(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		jumpPeriod := []int{1, 100, 5000, 20_000}[seed%4]
		var index PointIndex
		var expected Repeats
		var timestamp, step int64 = noon, 1
		isSeen := map[[2]int64]bool{}
		for batch := range 8 {
			runs := make([]Run, 3)
			for range random.IntN(5000) {
				if timestamp += step; random.IntN(jumpPeriod) == 0 {
					timestamp, step = noon+random.Int64N(30_000), []int64{1, 2, -1}[random.IntN(3)]
				}
				for stream := range runs {
					if stream == 1 && batch > 3 && random.IntN(10) == 0 { // The stream stops sharing its log.
						continue
					}
					runs[stream].Points.Times = append(runs[stream].Points.Times, timestamp)
					point := [2]int64{int64(stream), timestamp}
					if isSeen[point] {
						expected.add(Repeats{Count: 1, Earliest: timestamp})
					}
					isSeen[point] = true
				}
			}
			for stream := range runs {
				runs[stream].Name = fmt.Sprint(stream)
			}
			index.addRuns(runs)
			if actual, _ := index.CountRepeats(); actual != expected {
				t.Fatalf("seed %d, batch %d: actual %+v, expected %+v", seed, batch, actual, expected)
			}
		}
	}
}
