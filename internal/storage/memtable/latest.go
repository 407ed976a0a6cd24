package memtable

import (
	"sync"

	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/series"
)

type decodedTail struct {
	times  [ChunkPoints]int64
	values [ChunkPoints]float64
}

var decodedTails = sync.Pool{New: func() any { return new(decodedTail) }}

// DecodeTailEnd returns the versions that DecodeTail has at its last time.
func (d Delta) DecodeTailEnd() multirun.Points {
	if d.tailCount == 0 {
		return multirun.Points{}
	}
	if d.runTails != nil || d.tailCount > ChunkPoints {
		tail := d.DecodeTail()
		return tail.Clip(series.Interval{Start: tail.Times[len(tail.Times)-1], End: series.EndOfTime})
	}
	tail := decodedTails.Get().(*decodedTail)
	defer decodedTails.Put(tail)
	decodeTail(d.tail, tail.times[:d.tailCount], tail.values[:d.tailCount])
	sorted := sortPoints(tail.times[:d.tailCount], tail.values[:d.tailCount])
	last := len(sorted.Times) - 1
	return multirun.NewOrdinary(series.Points{Times: []int64{sorted.Times[last]}, Values: []float64{sorted.Values[last]}})
}
