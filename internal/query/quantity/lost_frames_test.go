package quantity

import (
	"fmt"
	"math"
	"math/rand/v2"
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
	for _, rates := range [][2]float64{{60, 30}, {120, 30}, {50, 30}, {60, 50}, {60, 10}, {30, 1}, {60, 1}} {
		inputRate, outputRate := rates[0], strconv.Itoa(int(rates[1]))
		interval := series.Interval{Start: int64(1400e9 / inputRate), End: int64(1600e9 / inputRate)}
		for name, background := range map[string]func(float64) float64{
			"constant": func(float64) float64 { return 7200 },
			"ramp":     func(seconds float64) float64 { return 3 * inputRate * seconds },
			"swing":    func(seconds float64) float64 { return 2 * math.Sin(2*math.Pi*0.1*rates[1]*seconds) },
		} {
			expected := resampleSignal(t, "V", inputRate, outputRate, interval, background)
			var remainder float64
			for step := range 12 {
				frequency := (rates[1] + (inputRate-rates[1])*(float64(step)+0.1)/11.2) / 2
				signal := func(seconds float64) float64 { return background(seconds) + math.Cos(2*math.Pi*frequency*seconds+1) }
				for _, offset := range [][]int{{0}, {0, 1}, {0, 1, 2}, {0, 5}}[step%4] {
					signal = omitFrame(inputRate, 1494+step+offset, signal)
				}
				actual := resampleSignal(t, "V", inputRate, outputRate, interval, signal)
				require.Equal(t, expected.Times, actual.Times, "rates=%v background=%s step=%d", rates, name, step)
				for index, value := range actual.Values {
					remainder = max(remainder, math.Abs(value-expected.Values[index]))
				}
			}
			assert.Less(t, remainder, 0.005, "rates=%v background=%s", rates, name)
		}
	}
}

func TestRowsNearALostFrameWithoutAnEstimateAreOmittedAndReported(t *testing.T) {
	for name, isLost := range map[string]func(index int) bool{
		"the tone has just started": func(index int) bool { return index == 300 },
		"few frames are adjacent":   func(index int) bool { return index > 100 && index < 400 && index%5 == 0 },
	} {
		source, complete, values := newEmptySource(7), map[int64]float64{}, map[int64]float64{}
		for index := range 600 {
			frameTime := roundFrameTime(index, 60, 1)
			if complete[frameTime] = 0; index > 296 {
				complete[frameTime] = math.Cos(2*math.Pi*float64(index)/3 + 1)
			}
			if !isLost(index) {
				values[frameTime] = complete[frameTime]
			}
		}
		reader, q := Reader{Source: source, Resampling: &Resampling{Rate: Rate{30, 1e9}}}, FromStream(source.addStream("V", nil, values))
		expected := collectColumns(t, reader, series.AllTime, FromStream(source.addStream("complete", nil, complete)))[0]
		actual := collectColumns(t, reader, series.AllTime, q)[0]
		for index, rowTime := range actual.Times {
			require.InDelta(t, expected.Values[slices.Index(expected.Times, rowTime)], actual.Values[index], 0.005, "%s: time=%d", name, rowTime)
		}
		require.Greater(t, len(actual.Times), 200, name)
		require.Len(t, q.ListWarnings(), 1, name)
		require.EqualValues(t, len(expected.Times)-len(actual.Times), q.ListWarnings()[0].Count, name)
	}
}

func TestLostFramesKeepTheRowsOfNoiseAndOfASag(t *testing.T) {
	for _, outputRate := range []string{"50", "30", "10", "1"} {
		random, values := rand.New(rand.NewPCG(1, 2)), make([]float64, 3000)
		for index := range values {
			values[index] = 7200 + random.NormFloat64() - 1000*max(min(3, 5-math.Abs(float64(index-1500))), 0)
		}
		signal := func(seconds float64) float64 { return values[int(math.Round(seconds*60))] }
		expected := resampleSignal(t, "V", 60, outputRate, series.AllTime, signal)
		for index := 100; index < len(values); index += 100 {
			values[index] = math.NaN()
		}
		require.Equal(t, expected.Times, resampleSignal(t, "V", 60, outputRate, series.AllTime, signal).Times, "rate=%s", outputRate)
	}
}

func TestALostFrameSoonAfterAStepKeepsTheStopband(t *testing.T) {
	signal := func(seconds float64) float64 { return 10*math.Floor(seconds*60/1470) + math.Cos(2*math.Pi*20*seconds) }
	actual := resampleSignal(t, "V", 60, "30", series.Interval{Start: 24.9e9, End: 26e9}, omitFrame(60, 1500, signal))
	var err error
	if remainder := max(slices.Max(actual.Values)-10, 10-slices.Min(actual.Values)); remainder > 0.005 {
		err = fmt.Errorf("%.3f of the amplitude remains", remainder)
	}
	expectedfailure.RequireFailure(t, err, "of the amplitude remains")
}
