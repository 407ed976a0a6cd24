package csvimport

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestSummaryCountsThePointsThatExistAndWarns(t *testing.T) {
	for _, test := range []struct {
		text       string
		pointCount int64
		warning    string
	}{
		{"t,a|@2,1|@0,2|@1,3", 3, ""},
		{"t,a,b|@0,1,|@0,,2", 2, ""},
		{"t,a|@0,1|@1,2|@0,3|@1,4|@2,5", 3, "2 rows repeat earlier times and replaced 2 values, the earliest at 2024-01-31T12:00:00.0"},
		{"t,a,b|@0,1,2|@1,3,4|@1,5,6", 4, "1 rows repeat earlier times and replaced 2 values"},
		{"t,Tag,Value|@0,a,1|@0,b,2|@0,a,3", 2, "1 rows repeat"},
		{"t,a,Received|@0,1,@5", 1, `column "Received" also contains times`},
		{"t,a,Clock|@0,1,12:00:05", 1, `column "Clock" also contains times`},
		{"t,a,note|@0,1,ok", 1, `column "note" contains text`},
		{"t,a|2200-01-01,1", 1, "in the future"},
	} {
		_, summary, err := readStreams(expandFile(test.text), Options{})
		warnings := strings.Join(summary.Warnings, "\n")
		hasExpectedWarning := strings.Contains(warnings, test.warning) && (test.warning != "" || warnings == "")
		if err != nil || summary.Points != test.pointCount || !hasExpectedWarning {
			t.Errorf("file %q gave %+v, %v, expected %d points and the warning %q",
				test.text, summary, err, test.pointCount, test.warning)
		}
	}
}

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
				t.Fatalf("seed %d, batch %d: got %+v, expected %+v", seed, batch, actual, expected)
			}
		}
	}
}
