//go:build unix

package tree

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// benchmarkFleet is the ranges of one node. All streams have the same points, at 120 Hz.
type benchmarkFleet struct {
	*testing.B
	meter      *requestMeter
	store      *Store
	ids        []series.StreamID
	roots      [][]byte
	flushCount int
	frameCount int64
	flushTime  time.Duration
}

func getProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Its arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func newBenchmarkFleet(b *testing.B, streamCount, rangeCount, maxSliceBytes int) *benchmarkFleet {
	f := &benchmarkFleet{B: b, meter: &requestMeter{Store: memory.New()}, ids: makeStreamIDs(streamCount), roots: make([][]byte, rangeCount)}
	f.store = NewStore(f.meter, 128<<20)
	f.store.Shape.MaxSliceBytes = maxSliceBytes
	return f
}

func (f *benchmarkFleet) flushRanges(deltas []memtable.Delta, writesIndex bool, maintenance Maintenance) {
	updates := make([]RangeUpdate, len(f.roots))
	for index, root := range f.roots {
		state := RangeState{Root: root, Deltas: map[series.StreamID][]memtable.Delta{}}
		updates[index] = RangeUpdate{RangeState: state, Range: uint32(index), WritesIndex: writesIndex, Maintenance: maintenance}
	}
	for index := 0; index < len(f.ids) && deltas != nil; index++ {
		updates[series.RangeOf(f.ids[index], len(updates))].Deltas[f.ids[index]] = deltas
	}
	f.flushCount++
	startTime := getProcessorTime()
	var err error
	f.roots, err = f.store.Flush(f.Context(), fmt.Sprint("journal/", f.flushCount), updates)
	require.NoError(f, err)
	f.flushTime += getProcessorTime() - startTime
}

// appendSpan flushes further points. They have a sag at noon of each tenth day.
func (f *benchmarkFleet) appendSpan(span time.Duration, noise float64, writesIndex bool) {
	var buffer memtable.Buffer
	random := rand.New(rand.NewPCG(uint64(f.frameCount), 1))
	times, values := make([]int64, 120), make([]float64, 120)
	for range span / time.Second {
		for index := range times {
			times[index] = fleetStartTime + f.frameCount/120*1e9 + int64(index)*1e9/120
			values[index] = float64(float32(7200 + noise*random.Float64()))
		}
		if f.frameCount/120%(10*86400) == 43200 {
			values[60] /= 2
		}
		buffer.Append(times, values)
		f.frameCount += 120
	}
	f.flushRanges([]memtable.Delta{buffer.Take()}, writesIndex, Maintenance{})
}

// reportRead runs a query of the first streamCount streams with an empty cache, in calls of whole ranges.
func (f *benchmarkFleet) reportRead(name string, streamCount int, interval series.Interval, access treeread.Access) {
	targets := make([]treeread.Target, streamCount)
	for index, id := range f.ids[:streamCount] {
		targets[index] = treeread.Target{State: RangeState{Root: f.roots[series.RangeOf(id, len(f.roots))]}, ID: id, Interval: interval}
	}
	f.meter.requestCount.Store(0)
	f.meter.sizeBytes.Store(0)
	startTime := getProcessorTime()
	require.NoError(f, NewStore(f.meter, 128<<20).VisitStreams(f.Context(), targets, access, func(ctx context.Context, _ int, reader *Reader, _ bool) (err error) {
		switch access.Kind {
		case treeread.AccessWindows:
			return reader.Windows(ctx, interval, access.Width, func(series.Window) error { return nil })
		case treeread.AccessExcursions:
			return reader.Excursions(ctx, interval, access.Threshold, func(series.Excursion) error { return nil })
		case treeread.AccessCompleteness:
			_, err = reader.Completeness(ctx, interval, access.Rate, func(series.Gap) error { return nil })
		case treeread.AccessNearest:
			_, err = reader.Latest(ctx)
		default:
			err = reader.Raw(ctx, interval, func(series.Points) error { return nil })
		}
		return err
	}))
	f.ReportMetric(float64(f.meter.requestCount.Load()), name+"-GETs")
	f.ReportMetric(float64(f.meter.sizeBytes.Load())/1e6, name+"-MB")
	f.ReportMetric(float64((getProcessorTime()-startTime).Microseconds())/1e3, name+"-CPU-ms")
}

func (f *benchmarkFleet) reportFlushes() {
	var sizeBytes int64
	for info, err := range f.meter.List(f.Context(), "journal/") {
		require.NoError(f, err)
		sizeBytes += info.Size
	}
	pointCount := float64(f.frameCount) * float64(len(f.ids))
	f.ReportMetric(float64(sizeBytes)/pointCount, "B/point")
	f.ReportMetric(float64(f.flushTime)/pointCount, "flush-ns/point")
}

func makeFleetInterval(start, span time.Duration) series.Interval {
	return series.Interval{Start: fleetStartTime + int64(start), End: fleetStartTime + int64(start+span)}
}

// BenchmarkFleetLayouts reads 10,000 streams, which have two flushes of 5 minutes. Run it with -benchtime 1x.
func BenchmarkFleetLayouts(b *testing.B) {
	for _, maxSliceBytes := range []int{math.MaxInt, 192 << 20, 96 << 20, 48 << 20} {
		b.Run(fmt.Sprint("MaxSliceBytes=", maxSliceBytes), func(b *testing.B) {
			for b.Loop() {
				f, isSliced := newBenchmarkFleet(b, 10_000, 256, maxSliceBytes), maxSliceBytes != math.MaxInt
				f.appendSpan(5*time.Minute, 4, isSliced)
				f.appendSpan(5*time.Minute, 4, isSliced)
				f.reportFlushes()
				f.reportRead("event", len(f.ids), makeFleetInterval(195*time.Second, 10*time.Second), treeread.Access{Kind: treeread.AccessPoints})
				f.reportRead("event2", len(f.ids), makeFleetInterval(400*time.Second, 10*time.Second), treeread.Access{Kind: treeread.AccessPoints})
				f.reportRead("one", 1, series.AllTime, treeread.Access{Kind: treeread.AccessPoints})
				f.reportRead("latest", len(f.ids), series.AllTime, treeread.Access{Kind: treeread.AccessNearest, Time: series.EndOfTime, Direction: series.Backward})
			}
		})
	}
}

// BenchmarkFleetIndex reads one range of 39 streams with 30 days of constant values. Run it with -benchtime 1x.
func BenchmarkFleetIndex(b *testing.B) {
	const day = 24 * time.Hour
	reportReads := func(f *benchmarkFleet, prefix string) {
		f.reportRead(prefix+"hours", len(f.ids), makeFleetInterval(15*day, day), treeread.Access{Kind: treeread.AccessWindows, Width: int64(time.Hour)})
		f.reportRead(prefix+"completeness", len(f.ids), makeFleetInterval(15*day, day), treeread.Access{Kind: treeread.AccessCompleteness, Rate: 120})
		for name, value := range map[string]float64{"sags": 6480, "no-sags": 100} {
			threshold := series.Threshold{Value: value, Below: true}
			f.reportRead(prefix+name, 8, makeFleetInterval(time.Minute, 30*day), treeread.Access{Kind: treeread.AccessExcursions, Threshold: threshold})
		}
	}
	for b.Loop() {
		f := newBenchmarkFleet(b, 39, 1, math.MaxInt)
		for range 31 * 4 {
			f.appendSpan(day/4, 0, false)
		}
		reportReads(f, "old-")
		f.meter.requestCount.Store(0)
		for LacksIndex(f.roots[0]) {
			f.flushRanges(nil, true, Maintenance{AddsIndex: true})
		}
		f.ReportMetric(float64(f.meter.requestCount.Load()), "indexing-GETs")
		reportReads(f, "")
	}
}
