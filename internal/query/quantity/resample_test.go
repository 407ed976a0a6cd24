package quantity

import (
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

// resampleSignal samples signal, a function of seconds, at 3,000 times of inputRate, and resamples those to outputRate.
// It omits a sample at which signal is NaN.
func resampleSignal(t *testing.T, method Method, unit string, inputRate float64, outputRate string, interval series.Interval,
	signal func(float64) float64,
) (result series.Points) {
	stream := series.Stream{ID: series.IDFromName("signal"), Tags: map[string]string{"unit": unit}}
	values := map[int64]float64{}
	for index := range 3000 {
		if seconds := float64(index) / inputRate; !math.IsNaN(signal(seconds)) {
			values[int64(math.Round(seconds*1e9))] = signal(seconds)
		}
	}
	rate, err := ParseRate(outputRate)
	require.NoError(t, err)
	source := memorySource{batchRowCount: 77, values: map[series.StreamID]map[int64]float64{stream.ID: values}}
	for points, err := range (Reader{Source: source, Resampling: &Resampling{Rate: rate, Method: method}}).ScanPoints(t.Context(), FromStream(stream), interval) {
		require.NoError(t, err)
		result.Times = append(result.Times, points.Times...)
		result.Values = append(result.Values, points.Values...)
	}
	return result
}

func TestLowPassKeepsLowFrequenciesAndRemovesThoseThatWouldAlias(t *testing.T) {
	for _, test := range []struct {
		inputRate, outputRate float64
		text                  string
	}{{120, 30, "30"}, {60, 50, "50"}, {30, 1, "1"}, {1.0 / 60, 1.0 / 900, "1/900"}} {
		for _, fraction := range []float64{0.51, 0.58, 0.97, 1.9} {
			if fraction*test.outputRate >= test.inputRate/2 {
				continue
			}
			computeTone := func(fraction, seconds float64) float64 {
				return math.Cos(2 * math.Pi * fraction * test.outputRate * seconds)
			}
			actual := resampleSignal(t, MethodLowPass, "V", test.inputRate, test.text, series.AllTime, func(seconds float64) float64 {
				return computeTone(0.3, seconds) + computeTone(fraction, seconds)
			})
			require.Len(t, actual.Times, int(2999*test.outputRate/test.inputRate)+1-2*filterRadius)
			for index := range actual.Times {
				expected := computeTone(0.3, float64(actual.Times[index])/1e9)
				require.InDelta(t, expected, actual.Values[index], 0.01, "rate=%s fraction=%v index=%d", test.text, fraction, index)
			}
		}
	}
}

func TestDefaultDownsamplingDoesNotAlias(t *testing.T) {
	for _, test := range []struct {
		inputRate, outputRate float64
		text                  string
	}{{120, 30, "30"}, {60, 30, "30"}, {60, 50, "50"}, {30, 1, "1"}} {
		for _, fraction := range []float64{0.51, 0.58, 0.83, 0.97, 1.9} {
			if fraction*test.outputRate >= test.inputRate/2 {
				continue
			}
			computeTone := func(fraction, seconds float64) float64 {
				return math.Cos(2 * math.Pi * fraction * test.outputRate * seconds)
			}
			actual := resampleSignal(t, MethodAuto, "V", test.inputRate, test.text, series.AllTime, func(seconds float64) float64 {
				return computeTone(0.05, seconds) + computeTone(fraction, seconds)
			})
			require.GreaterOrEqual(t, len(actual.Times), int(2999*test.outputRate/test.inputRate)+1, "no row is omitted")
			for index := filterRadius; index < len(actual.Times)-filterRadius-1; index++ {
				expected := computeTone(0.05, float64(actual.Times[index])/1e9)
				require.InDelta(t, expected, actual.Values[index], 0.01, "rate=%s fraction=%v index=%d", test.text, fraction, index)
			}
		}
	}
}

func TestDefaultDownsamplingDoesNotAliasWithLostFrames(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	isLost := map[float64]bool{}
	for range 60 {
		isLost[float64(random.IntN(3000))] = true
	}
	actual := resampleSignal(t, MethodAuto, "V", 120, "30", series.AllTime, func(seconds float64) float64 {
		if isLost[math.Round(seconds*120)] {
			return math.NaN()
		}
		return math.Cos(2 * math.Pi * 20 * seconds)
	})
	var alias complex128
	for index, value := range actual.Values {
		alias += cmplx.Rect(2*value/float64(len(actual.Values)), 2*math.Pi*10*float64(actual.Times[index])/1e9)
	}
	require.Less(t, cmplx.Abs(alias), 0.02, "a mean leaves 0.37")
}

func TestDefaultDownsamplingKeepsTheLevelsAroundAStep(t *testing.T) {
	actual := resampleSignal(t, MethodAuto, "V", 120, "30", series.Interval{Start: 9e9, End: 11e9}, func(seconds float64) float64 {
		return 100 - 40*math.Floor(seconds/10)
	})
	require.Equal(t, slices.Repeat([]float64{100}, 30), actual.Values[:30])
	require.Equal(t, slices.Repeat([]float64{60}, 29), actual.Values[31:])
}

func TestALowerRateKeepsARotatingAngleExactlyAtWrapsLostFramesAndGaps(t *testing.T) {
	for _, lowest := range []float64{-180, 0} {
		computeAngle := func(seconds float64) float64 { return math.Mod(101*seconds+0.01, 360) + lowest }
		actual := resampleSignal(t, MethodAuto, "deg", 120, "7", series.AllTime, func(seconds float64) float64 {
			if seconds > 10 && seconds < 12 || int(math.Round(seconds*120))%17 == 5 {
				return math.NaN()
			}
			return computeAngle(seconds)
		})
		require.Len(t, actual.Times, 25*7-13)
		for index, rowTime := range actual.Times {
			require.InDelta(t, computeAngle(float64(rowTime)/1e9), actual.Values[index], 1e-6, "index=%d", index)
		}
	}
}

func TestAStepOfHalfATurnIsNoWrap(t *testing.T) {
	actual := resampleSignal(t, MethodLinear, "deg", 1, "2", series.Interval{End: 2e9}, func(seconds float64) float64 { return 180*math.Mod(seconds, 2) - 60 })
	require.Equal(t, []float64{-60, 30, 120, 30}, actual.Values)
}

func TestALowerRateKeepsTheIntegersOfARamp(t *testing.T) {
	for _, method := range []Method{MethodAuto, MethodMean, MethodLowPass, MethodLinear} {
		actual := resampleSignal(t, method, "V", 1, "1/60", series.Interval{Start: 600e9, End: 780e9}, func(seconds float64) float64 { return seconds })
		require.Equal(t, []float64{600, 660, 720}, actual.Values, "method=%d", method)
	}
}

func TestMeanOfTheLargestValuesIsFinite(t *testing.T) {
	actual := resampleSignal(t, MethodMean, "V", 1, "1/60", series.Interval{Start: 600e9, End: 601e9}, func(seconds float64) float64 {
		return math.Copysign(math.MaxFloat64, seconds-585.5)
	})
	require.InEpsilon(t, math.MaxFloat64/60*29, actual.Values[0], 1e-12)
}

func TestLowPassOmitsAndCountsTheRowsNearALostFrame(t *testing.T) {
	source, values := newEmptySource(7), map[int64]float64{}
	for index := range 3000 { // A step at frame 1,470 precedes the lost frame, and a tone is in the stopband.
		values[roundFrameTime(index, 60, 1)] = 10*float64(min(index/1470, 1)) + math.Cos(2*math.Pi*float64(index)/3)
	}
	delete(values, roundFrameTime(1500, 60, 1))
	reader, q := Reader{Source: source, Resampling: &Resampling{Rate: Rate{30, 1e9}, Method: MethodLowPass}}, FromStream(source.addStream("V", nil, values))
	actual := collectColumns(t, reader, series.Interval{Start: 24.9e9, End: 26e9}, q)[0]
	require.Equal(t, roundFrameTime(761, 30, 1), actual.Times[0])
	require.InDeltaSlice(t, slices.Repeat([]float64{10}, 19), actual.Values, 0.005)
	require.Len(t, q.ListWarnings(), 1)
	require.EqualValues(t, 14, q.ListWarnings()[0].Count)
}

func TestASlightlyLowerRateIsFiltered(t *testing.T) {
	for _, rates := range [][2]float64{{60, 55}, {50, 48}, {60, 59}} {
		tone := func(seconds float64) float64 { return math.Cos(math.Pi * (rates[0] + rates[1]) / 2 * seconds) }
		actual := resampleSignal(t, MethodLowPass, "V", rates[0], strconv.Itoa(int(rates[1])), series.Interval{Start: 10e9, End: 20e9}, tone)
		require.Less(t, slices.Max(actual.Values), 0.005, "rates=%v", rates)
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
	reader := Reader{Source: source, StatusMask: series.BadStatusMask, Resampling: &Resampling{Rate: Rate{30, 1e9}}}
	runs := collectResults(t, reader.ScanExcursions(t.Context(), parseQuantity(t, source, `"V"`), series.AllTime, series.Threshold{Value: 0.5}))
	require.Len(t, runs, 2)
	require.Equal(t, 1.0, runs[0].Extreme)
}

func TestDefaultDownsamplingKeepsARampAroundAStep(t *testing.T) {
	for _, rates := range [][2]float64{{120, 1}, {120, 30}, {60, 30}, {60, 50}, {50, 30}} {
		for name, computeChange := range map[string]func(periods float64) float64{
			"step":      func(periods float64) float64 { return 20 + math.Copysign(20, periods) },
			"turn":      func(periods float64) float64 { return 360 * min(max(periods*rates[0]/rates[1]/3+0.5, 0), 1) },
			"new slope": func(periods float64) float64 { return 20 + math.Copysign(20, periods) - 5*max(periods, 0) },
		} {
			getPeriods := func(seconds float64) float64 { return (seconds - 12.504) * rates[1] }
			computeAngle := func(seconds float64) float64 {
				return math.Remainder(10.8*getPeriods(seconds)+computeChange(getPeriods(seconds)), 360)
			}
			actual := resampleSignal(t, MethodAuto, "deg", rates[0], fmt.Sprint(rates[1]), series.AllTime, computeAngle)
			for index, rowTime := range actual.Times {
				seconds := float64(rowTime) / 1e9
				if distance := math.Abs(getPeriods(seconds)); distance > 0.5+2.5*rates[1]/rates[0] && distance < filterRadius {
					require.InDelta(t, 0, math.Remainder(actual.Values[index]-computeAngle(seconds), 360), 1e-5, "%s: rates=%v seconds=%v", name, rates, seconds)
				}
			}
		}
	}
}

func TestDefaultDownsamplingRestoresNoOscillationOnARamp(t *testing.T) {
	for _, rates := range [][2]float64{{120, 30}, {120, 50}, {60, 25}, {60, 30}, {60, 50}, {60, 55}, {50, 30}, {100, 30}, {30, 1}} {
		for fraction := 0.013; fraction < min(rates[0]/rates[1]/2, 3); fraction += 0.05 {
			if fraction > 0.3 && fraction < 0.5 {
				continue
			}
			computeTone := func(seconds float64) float64 { return math.Cos(2*math.Pi*fraction*rates[1]*seconds + 1) }
			actual := resampleSignal(t, MethodAuto, "V", rates[0], fmt.Sprint(rates[1]), series.Interval{Start: 11e9, End: 11e9 + int64(70e9/rates[1])},
				func(seconds float64) float64 { return 5*rates[1]*seconds + computeTone(seconds) })
			for index, rowTime := range actual.Times {
				expected := 5 * rates[1] * float64(rowTime) / 1e9
				if fraction < 0.5 {
					expected += computeTone(float64(rowTime) / 1e9)
				}
				require.InDelta(t, expected, actual.Values[index], 0.01, "rates=%v fraction=%v index=%d", rates, fraction, index)
			}
		}
	}
}
