package quantity

import (
	"math"
	"math/cmplx"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

// resampleSignal samples signal, a function of seconds, at 3,000 times of inputRate, and resamples those to outputRate.
// It omits a sample at which signal is NaN.
func resampleSignal(t *testing.T, unit string, inputRate float64, outputRate string, interval series.Interval, signal func(float64) float64,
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
	for points, err := range (Reader{Source: source, Resampling: &Resampling{Rate: rate}}).ScanPoints(t.Context(), FromStream(stream), interval) {
		require.NoError(t, err)
		result.Times = append(result.Times, points.Times...)
		result.Values = append(result.Values, points.Values...)
	}
	return result
}

func TestALowerRateKeepsLowFrequenciesAndRemovesThoseThatWouldAlias(t *testing.T) {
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
			actual := resampleSignal(t, "V", test.inputRate, test.text, series.AllTime, func(seconds float64) float64 {
				return computeTone(0.3, seconds) + computeTone(fraction, seconds)
			})
			require.Len(t, actual.Times, int(2999*test.outputRate/test.inputRate)+1)
			for index := filterRadius; index < len(actual.Times)-filterRadius; index++ {
				expected := computeTone(0.3, float64(actual.Times[index])/1e9)
				require.InDelta(t, expected, actual.Values[index], 0.01, "rate=%s fraction=%v index=%d", test.text, fraction, index)
			}
		}
	}
}

func TestALowerRateKeepsARotatingAngleExactlyAtWrapsLostFramesAndGaps(t *testing.T) {
	for _, lowest := range []float64{-180, 0} {
		computeAngle := func(seconds float64) float64 { return math.Mod(101*seconds+0.01, 360) + lowest }
		actual := resampleSignal(t, "deg", 120, "7", series.AllTime, func(seconds float64) float64 {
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

func TestAFilteredValueDoesNotDependOnTheInterval(t *testing.T) {
	signal := func(seconds float64) float64 { return math.Sin(seconds * seconds) }
	whole := resampleSignal(t, "V", 10, "0.5", series.AllTime, signal)
	require.Equal(t, whole.Slice(50, 52), resampleSignal(t, "V", 10, "0.5", series.Interval{Start: 100e9, End: 104e9}, signal))
}

func TestALowerRateKeepsTheIntegersOfARamp(t *testing.T) {
	actual := resampleSignal(t, "V", 1, "1/60", series.AllTime, func(seconds float64) float64 { return seconds })
	require.Equal(t, []float64{0, 60, 120}, actual.Values[:3])
}

// generateWanderingPhasor returns both forms and the unwrapped angle of a phasor whose frequency varies, with lost frames and gaps.
func generateWanderingPhasor(batchRowCount int) memorySource {
	source := memorySource{batchRowCount: batchRowCount, values: map[series.StreamID]map[int64]float64{}, streams: map[series.StreamID]series.Stream{}}
	addPoint := func(name, unit string, second int64, value float64) {
		id := series.IDFromName(name)
		if source.values[id] == nil {
			source.streams[id], source.values[id] = series.Stream{Name: name, Tags: map[string]string{"unit": unit}}, map[int64]float64{}
		}
		source.values[id][second*1e9] = value
	}
	angles := newUnwrapper(2 * math.Pi)
	for second := range int64(3000) {
		if second%1000 > 850 || second%311 == 7 {
			continue
		}
		phasor := cmplx.Rect(100+math.Sin(float64(second)/200), 0.2*float64(second)+8*math.Sin(float64(second)/15))
		addPoint("r.real", "V", second, real(phasor))
		addPoint("r.imaginary", "V", second, imag(phasor))
		addPoint("x", "V", second, real(phasor))
		addPoint("y", "V", second, imag(phasor))
		addPoint("p.magnitude", "V", second, cmplx.Abs(phasor))
		addPoint("p.angle", "rad", second, cmplx.Phase(phasor))
		addPoint("unwrapped", "", second, angles.unwrapAngle(cmplx.Phase(phasor)))
	}
	return source
}

func TestResamplingDoesNotDependOnTheFormOfAPhasorOrOnWraps(t *testing.T) {
	for _, rate := range []Rate{{1, 60e9}, {1, 7e9}, {3, 2e9}} {
		for _, batchRowCount := range []int{1, 500} {
			source, resampling := generateWanderingPhasor(batchRowCount), &Resampling{Rate: rate}
			scanValues := func(text string) (values []float64) {
				parsed, err := Parse(t.Context(), source, text)
				require.NoError(t, err)
				require.NoError(t, resampling.PrepareQuantities(t.Context(), source, []*Quantity{parsed}))
				for points, err := range (Reader{Source: source, Resampling: resampling}).ScanPoints(t.Context(), parsed, series.AllTime) {
					require.NoError(t, err)
					values = append(values, points.Values...)
				}
				require.NotEmpty(t, values)
				return values
			}
			realParts, imaginaryParts, isInterpolated := scanValues(`"x"`), scanValues(`"y"`), rate.getPeriod() < 1e9
			rectangular, polar := scanValues(`magnitude("r")`), scanValues(`magnitude("p")`)
			for text, equivalent := range map[string]string{
				`magnitude("r")`: `magnitude("p")`, `unwrap("p.angle")`: `"unwrapped"`, `unwrap(rad(angle("r")))`: `"unwrapped"`,
			} {
				actual, expected := scanValues(text), scanValues(equivalent)
				require.Len(t, actual, len(expected), "%s rate=%v", text, rate)
				startTurns := math.Round((actual[0] - expected[0]) / (2 * math.Pi)) // unwrap() starts at a wrapped value.
				for index := range expected {
					expected[index] += startTurns * 2 * math.Pi
					if !isInterpolated {
						continue
					}
					// An interpolated row can instead be on the straight line between two samples, if that is within 1% of the arc.
					if chord := complex(realParts[index], imaginaryParts[index]); cmplx.Abs(chord) > 0.99*polar[index] &&
						math.Abs(cmplx.Abs(chord)-rectangular[index]) < 1e-9 {
						if text == `magnitude("r")` {
							expected[index] = cmplx.Abs(chord)
						} else {
							expected[index] += math.Remainder(cmplx.Phase(chord)-expected[index], 2*math.Pi)
						}
					}
				}
				require.InDeltaSlice(t, expected, actual, 1e-3, "%s rate=%v", text, rate)
			}
		}
	}
}
