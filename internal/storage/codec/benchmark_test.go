package codec

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
)

// The default datasets fit in a 1 MiB cache, as points that were just buffered
// do. A larger value measures encoding from main memory.
var benchmarkStreamPoints = flag.Int("stream-points", 1024, "points in each of the 50 generated streams")

// benchmarkDataset reports the size, and the encoding and decoding time, of each point.
func benchmarkDataset(b *testing.B, data dataset, blockSize int) {
	blocks := data.splitBlocks(blockSize)
	encoded := make([][]byte, len(blocks))
	var pointCount, byteCount, timeByteCount int
	for index, block := range blocks {
		encoded[index] = Append(nil, block.Times, block.Values)
		timeBytes, _ := new(workspace).appendTimes(nil, block.Times)
		pointCount, byteCount, timeByteCount = pointCount+len(block.Times), byteCount+len(encoded[index]), timeByteCount+len(timeBytes)
	}
	reportTime := func(b *testing.B) {
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*pointCount), "ns/point")
	}
	b.Run(fmt.Sprintf("%s/%d/encode", data.name, blockSize), func(b *testing.B) {
		var buffer []byte
		for b.Loop() {
			for _, block := range blocks {
				buffer = Append(buffer[:0], block.Times, block.Values)
			}
		}
		reportTime(b)
		b.ReportMetric(float64(byteCount)/float64(pointCount), "B/point")
		b.ReportMetric(float64(timeByteCount)/float64(pointCount), "B/time")
	})
	b.Run(fmt.Sprintf("%s/%d/decode", data.name, blockSize), func(b *testing.B) {
		var times []int64
		var values []float64
		var err error
		for b.Loop() {
			for _, block := range encoded {
				if times, values, err = Decode(block, times[:0], values[:0]); err != nil {
					b.Fatal(err)
				}
			}
		}
		reportTime(b)
	})
}

func BenchmarkBlockSizes(b *testing.B) {
	data := generateDataset("walk32", *benchmarkStreamPoints, getTruncatedTime, 0, generateWalk)
	for _, blockSize := range []int{12, 120, 360, 1024} {
		benchmarkDataset(b, data, blockSize)
	}
}

func BenchmarkValueModels(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(valueModels)) {
		benchmarkDataset(b, generateDataset(name, *benchmarkStreamPoints, getTruncatedTime, 0, valueModels[name]), 1024)
	}
}

func BenchmarkTimeModels(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(timeModels)) {
		for _, gapRate := range []float64{0, 0.01, 0.2} {
			data := generateDataset(fmt.Sprintf("%s/gaps=%g", name, gapRate), *benchmarkStreamPoints, timeModels[name], gapRate, generateWalk)
			benchmarkDataset(b, data, 1024)
		}
	}
}

// BenchmarkAperiodicTimes rounds 3,840 Hz to a 24-bit time base, whose pattern is longer than a block.
func BenchmarkAperiodicTimes(b *testing.B) {
	const timeBase = 1<<24 - 1
	getTime := func(frame int64) int64 {
		return baseTime + frame/3840*1e9 + (frame%3840*timeBase+1920)/3840*1e9/timeBase
	}
	benchmarkDataset(b, generateDataset("3840Hz", *benchmarkStreamPoints, getTime, 0, generateWalk), 1024)
}

func BenchmarkRecordedData(b *testing.B) {
	for _, data := range loadRecordedDatasets(b) {
		benchmarkDataset(b, data, 1024)
	}
}
