package quantity

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestGapsOfSomeStreamsDoNotLimitAResampledJoin(t *testing.T) {
	source, random := newEmptySource(50), rand.New(rand.NewPCG(1, 2))
	for name, hasFrame := range map[string]func(frame int) bool{
		"steady": func(int) bool { return true }, "stops": func(frame int) bool { return frame < 120 }, "slow": func(frame int) bool { return frame%480 == 0 },
		"pauses": func(frame int) bool { return frame%1300 < 120 }, "returns": func(frame int) bool { return frame < 50 || frame > 2000 },
	} {
		values := map[int64]float64{}
		for frame := range 25 * 120 {
			if hasFrame(frame) {
				values[roundFrameTime(frame, 120, 1)] = float64(frame*frame%97 + len(name))
			}
		}
		source.addStream(name, nil, values)
	}
	statuses := map[int64]float64{}
	for range 50 {
		statuses[roundFrameTime(random.IntN(25*120), 120, 1)] = 0x8000
	}
	source.addStream("status", nil, statuses)
	parseQuantities := func(texts ...string) (quantities []*Quantity) {
		for _, text := range texts {
			quantities = append(quantities, parseQuantity(t, source, text))
		}
		return quantities
	}
	quantities := parseQuantities(`"steady"`, `"stops"`, `"slow"`, `"pauses"`, `"returns"`, `"steady" - "pauses"`)
	for _, resampling := range []Resampling{{}, {Method: MethodLowPass}, {Method: MethodPrevious, MaxGap: time.Minute}} {
		for _, tolerance := range []time.Duration{0, time.Millisecond} {
			resampling.Rate, resampling.maxPendingCount = Rate{60, 1e9}, 0
			reader, interval := Reader{Source: source, StatusMask: series.BadStatusMask, Tolerance: tolerance, Resampling: &resampling}, series.Interval{End: 22e9}
			expected := collectColumns(t, reader, interval, quantities...)
			resampling.maxPendingCount = 200
			require.Equal(t, expected, collectColumns(t, reader, interval, quantities...), "method=%d tolerance=%v", resampling.Method, tolerance)
		}
	}
	resampling := Resampling{Rate: Rate{60, 1e9}}
	reader, texts := Reader{Source: source, Resampling: &resampling}, []string{`"steady"`, `unwrap(deg("stops" * 7))`, `unwrap(deg("pauses" * 7))`, `unwrap(deg("slow" * 7))`}
	expected := collectColumns(t, reader, series.AllTime, parseQuantities(texts...)...)
	resampling.maxPendingCount = 200
	for _, reader.Tolerance = range []time.Duration{0, time.Millisecond} {
		require.Equal(t, expected, collectColumns(t, reader, series.AllTime, parseQuantities(texts...)...), "tolerance=%v", reader.Tolerance)
	}
}

// The streams have their own offsets and gaps, so the pairing has evaluated each quantity up to another time.
func TestGapsOfUnwrappedAnglesDoNotLimitAResampledJoinWithATolerance(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		source := newEmptySource(1 + random.IntN(100))
		for _, name := range []string{"steady", "a", "b", "c"} {
			values, offset, gapStart := map[int64]float64{}, random.Int64N(2e6), 100+random.IntN(500)
			for frame := range 12 * 120 {
				if name == "steady" || (frame < gapStart || frame > gapStart+600) && random.IntN(50) > 0 {
					values[roundFrameTime(frame, 120, 1)+offset+random.Int64N(1e6)] = float64(frame*70%360 - 180)
				}
			}
			source.addStream(name, map[string]string{"unit": "deg", "status_stream": "none"}, values)
		}
		for _, tolerance := range []time.Duration{3 * time.Millisecond, 20 * time.Millisecond, time.Second} {
			resample := func(maxPendingCount int) []series.Points {
				var quantities []*Quantity
				for _, text := range []string{`"steady"`, `unwrap("a")`, `unwrap("b") - unwrap("steady")`, `unwrap("c" - "a")`} {
					quantities = append(quantities, parseQuantity(t, source, text))
				}
				reader := Reader{Source: source, Tolerance: tolerance, Resampling: &Resampling{Rate: Rate{60, 1e9}, maxPendingCount: maxPendingCount}}
				return collectColumns(t, reader, series.Interval{Start: 1e9, End: 11e9}, quantities...)
			}
			require.Equal(t, resample(0), resample(100), "seed=%d tolerance=%v", seed, tolerance)
		}
	}
}
