package tree

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/synth"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/series"
)

func (r *testRange) sumReachableBytes() (sizeBytes float64) {
	for _, objectBytes := range r.verify().ReachableBytes {
		sizeBytes += float64(objectBytes)
	}
	return sizeBytes
}

// BenchmarkRollups expires three hours of the channels of a substation, which flushes have stored every 5 minutes. It needs -benchtime 1x.
func BenchmarkRollups(b *testing.B) {
	const rate, secondCount, flushFrames = 120, 3 * 3600, 300 * 120
	clock := synth.Clock{Model: synth.TimestampsC37118, StartNs: 18e17, RateHz: rate}
	for _, scenario := range []struct {
		kinds []synth.Kind
		width time.Duration
	}{{nil, time.Second}, {nil, time.Minute}, {[]synth.Kind{"voltage"}, time.Second}, {[]synth.Kind{"angle"}, time.Second}, {[]synth.Kind{"status"}, time.Second}} {
		b.Run(fmt.Sprint(scenario.kinds, scenario.width), func(b *testing.B) {
			fleet := synth.Fleet{Prefix: "p", Seed: 1, RateHz: rate, Kinds: scenario.kinds}
			r, channels := newTestRange(b, defaultShape), fleet.NewChannels(0, 40)
			objects := &meteredStore{Store: r.objects}
			r.objects, r.writesIndex = objects, true
			r.store = NewStore(objects, 64<<20)
			times, values := make([]int64, flushFrames), make([]float64, flushFrames)
			for first := int64(0); first < rate*secondCount; first += flushFrames {
				clock.Fill(first, times)
				for _, channel := range channels {
					fleet.NewGenerator(channel).Fill(first, values)
					r.getBuffer(channel.Stream.ID).Describe(channel.Stream)
					r.getBuffer(channel.Stream.ID).Append(times, values)
				}
				r.flush(Maintenance{})
			}
			streamSeconds, pointBytes := float64(len(channels)*secondCount), r.sumReachableBytes()
			policy := ExpiryPolicy{
				GetCutoffs: func(series.Stream) Cutoffs {
					return Cutoffs{PointsBefore: clock.Time(rate * secondCount), StatisticsBefore: series.MinTime, Width: int64(scenario.width)}
				},
				ReadFlags: func(_ context.Context, streams []series.Stream, _ series.Interval) ([]*rollup.Flags, error) {
					return slices.Repeat([]*rollup.Flags{{Span: series.AllTime}}, len(streams)), nil
				},
			}
			objects.storeUsage = storeUsage{}
			var planTime, flushTime time.Duration
			for b.Loop() {
				for hasMore := true; hasMore; {
					expiry, startTime := new(Expiry), time.Now()
					var err error
					hasMore, err = r.store.PlanExpiry(b.Context(), r.state.Root, policy, func(changes ExpiryChanges) error {
						expiry.AddChanges(7, changes)
						return nil
					})
					require.NoError(b, err)
					planTime, startTime = planTime+time.Since(startTime), time.Now()
					r.flush(Maintenance{Expiry: expiry})
					flushTime += time.Since(startTime)
				}
			}
			b.ReportMetric(float64(objects.readCount)/streamSeconds*3600, "reads/stream-hour")
			b.ReportMetric(float64(planTime)/streamSeconds/rate, "plan-ns/point")
			b.ReportMetric(float64(flushTime)/streamSeconds/rate, "flush-ns/point")
			b.ReportMetric(pointBytes/streamSeconds, "point-B/s")
			b.ReportMetric(r.sumReachableBytes()/streamSeconds*scenario.width.Seconds(), "B/window")
			require.Zero(b, r.verify().PointCount)
		})
	}
}
