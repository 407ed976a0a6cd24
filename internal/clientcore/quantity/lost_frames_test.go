package quantity

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func omitFrame(inputRate float64, lostIndex int, signal func(float64) float64) func(float64) float64 {
	return func(seconds float64) float64 {
		if int(math.Round(seconds*inputRate)) == lostIndex {
			return math.NaN()
		}
		return signal(seconds)
	}
}

func TestALostFrameKeepsThePassbandAndTheOvershoot(t *testing.T) {
	for _, rates := range [][2]float64{{60, 30}, {120, 30}, {50, 30}, {60, 50}, {50, 48}, {60, 10}, {30, 1}} {
		inputRate, outputRate := rates[0], strconv.Itoa(int(rates[1]))
		var maxError, maxOvershoot float64
		for lostIndex := 1494; lostIndex < 1506; lostIndex++ {
			interval := series.Interval{Start: int64(1400e9 / inputRate), End: int64(1600e9 / inputRate)}
			for _, fraction := range []float64{0.05, 0.15, 0.25, 0.32} {
				tone := func(seconds float64) float64 { return math.Cos(2*math.Pi*fraction*rates[1]*seconds + 1) }
				actual := resampleSignal(t, "V", inputRate, outputRate, interval, omitFrame(inputRate, lostIndex, tone))
				for index, rowTime := range actual.Times {
					maxError = max(maxError, math.Abs(actual.Values[index]-tone(float64(rowTime)/1e9)))
				}
			}
			step := func(seconds float64) float64 { return math.Floor(math.Round(seconds*inputRate) / 1500) }
			actual := resampleSignal(t, "V", inputRate, outputRate, interval, omitFrame(inputRate, lostIndex, step))
			maxOvershoot = max(maxOvershoot, slices.Max(actual.Values)-1, -slices.Min(actual.Values))
		}
		assert.Less(t, maxError, 0.01, "rates=%v", rates)
		assert.Less(t, maxOvershoot, 0.09, "rates=%v", rates)
	}
}

func TestASlightlyLowerRateIsFiltered(t *testing.T) {
	for _, rates := range [][2]float64{{60, 55}, {50, 48}, {60, 59}} {
		tone := func(seconds float64) float64 { return math.Cos(math.Pi * (rates[0] + rates[1]) / 2 * seconds) }
		actual := resampleSignal(t, "V", rates[0], strconv.Itoa(int(rates[1])), series.Interval{Start: 10e9, End: 20e9}, tone)
		assert.Less(t, slices.Max(actual.Values), 0.005, "rates=%v", rates)
	}
}

func TestResamplingAtTheOwnRateKeepsEveryFrameWithARoundedTime(t *testing.T) {
	for _, rate := range []int64{30, 60, 120, 240} {
		for _, resolution := range []float64{1, 1e9 / 16777215, 1e3, 1e5, 1e6} {
			source := newEmptySource(7)
			words, expected := map[int64]float64{}, []float64{}
			for index := 2; index < 200; index++ {
				words[roundFrameTime(index, float64(rate), resolution)] = float64(index % 2)
				expected = append(expected, float64(index%2))
			}
			reader := Reader{Source: source, Resampling: &Resampling{Rate: Rate{rate, 1e9}}}
			digital, analog := source.addStream("digital", nil, words), source.addStream("analog", nil, words)
			columns := collectColumns(t, reader, series.AllTime, FromStream(digital), FromStream(analog))
			require.Equal(t, expected, columns[0].Values, "rate=%d resolution=%v", rate, resolution)
			for _, value := range columns[1].Values { // A filter would leave 0.5.
				require.Greater(t, math.Abs(value-0.5), 0.3, "rate=%d resolution=%v", rate, resolution)
			}
		}
	}
}

func TestAChangeOfTheSampleRateIsNoGap(t *testing.T) {
	source, values := newEmptySource(7), map[int64]float64{5e9: 1, 8e9: 1}
	for index := range 480 {
		values[roundFrameTime(index, 4800, 1)], values[roundFrameTime(5+index%50, 50, 1)] = 1, 1
	}
	stream := source.addStream("V", nil, values)
	var counts []uint64
	for _, run := range collectResults(t, Reader{Source: source}.ScanExcursions(t.Context(), FromStream(stream), series.AllTime, series.Threshold{})) {
		counts = append(counts, run.Count)
	}
	require.Equal(t, []uint64{530, 1, 1}, counts)
	reader := Reader{Source: source, Resampling: &Resampling{Rate: Rate{100, 1e9}}}
	require.Len(t, collectColumns(t, reader, series.AllTime, FromStream(stream))[0].Times, 109+2)
}

func TestAFlaggedFrameAddsNoOvershootToAnExcursion(t *testing.T) {
	source, values := newEmptySource(7), map[int64]float64{}
	for index := range 240 {
		values[roundFrameTime(index, 60, 1)] = float64(index / 120)
	}
	source.addStream("V", nil, values)
	source.addStream("status", nil, map[int64]float64{roundFrameTime(123, 60, 1): 0x8000, roundFrameTime(200, 60, 1): 0x8000})
	reader := Reader{Source: source, StatusMask: BadStatusMask, Resampling: &Resampling{Rate: Rate{30, 1e9}}}
	runs := collectResults(t, reader.ScanExcursions(t.Context(), parseQuantity(t, source, `"V"`), series.AllTime, series.Threshold{Value: 0.5}))
	require.Len(t, runs, 2)
	require.Less(t, runs[0].Extreme, 1.09)
}

func TestALostFrameKeepsTheStopband(t *testing.T) {
	tone := func(seconds float64) float64 { return math.Cos(2 * math.Pi * 20 * seconds) }
	actual := resampleSignal(t, "V", 60, "30", series.Interval{Start: 24e9, End: 26e9}, omitFrame(60, 1500, tone))
	var err error
	if remainder := max(slices.Max(actual.Values), -slices.Min(actual.Values)); remainder > 0.005 {
		err = fmt.Errorf("%.3f of the amplitude remains", remainder)
	}
	expectedfailure.RequireFailure(t, err, "of the amplitude remains")
}
