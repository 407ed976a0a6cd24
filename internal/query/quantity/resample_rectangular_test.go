package quantity

import (
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// phasorScenario has 70 periods of the result. Its signals take times in those periods.
type phasorScenario struct {
	rowPeriod, samplePeriod int64
	// imaginaryDelay shifts the times of the imaginary part.
	imaginaryDelay int64
}

// buildSource stores signal as the phasors "rectangular" and "polar", and as the unrelated streams "x" and "y".
func (s phasorScenario) buildSource(signal func(periods float64) complex128) memorySource {
	source := memorySource{batchRowCount: 500, values: map[series.StreamID]map[int64]float64{}, streams: map[series.StreamID]series.Stream{}}
	addPoint := func(pointTime int64, value float64, unit string, names ...string) {
		for _, name := range names {
			id := series.IDFromName(name)
			if source.values[id] == nil {
				source.streams[id], source.values[id] = series.Stream{Name: name, Tags: map[string]string{"unit": unit}}, map[int64]float64{}
			}
			source.values[id][pointTime] = value
		}
	}
	for sampleTime := int64(0); sampleTime < 70*s.rowPeriod; sampleTime += s.samplePeriod {
		phasor, delayedTime := signal(float64(sampleTime)/float64(s.rowPeriod)), sampleTime+s.imaginaryDelay
		addPoint(sampleTime, real(phasor), "V", "rectangular.real", "x")
		addPoint(delayedTime, imag(signal(float64(delayedTime)/float64(s.rowPeriod))), "V", "rectangular.imaginary", "y")
		addPoint(sampleTime, cmplx.Abs(phasor), "V", "polar.magnitude")
		addPoint(sampleTime, cmplx.Phase(phasor), "rad", "polar.angle")
	}
	return source
}

// scanRows returns the values of each expression by the index of the row, from firstRow to before endRow.
func (s phasorScenario) scanRows(t *testing.T, source memorySource, firstRow, endRow int64, expressions ...string,
) (columns []map[int64]float64, warnings []series.Warning, _ error) {
	var quantities []*Quantity
	for _, expression := range expressions {
		q, err := Parse(t.Context(), source, expression)
		require.NoError(t, err)
		quantities, columns = append(quantities, q), append(columns, map[int64]float64{})
	}
	reader := Reader{Source: source, Resampling: &Resampling{Rate: Rate{1, s.rowPeriod}}}
	require.NoError(t, reader.Resampling.PrepareQuantities(t.Context(), source, quantities))
	for rows, err := range reader.ScanRows(t.Context(), quantities, series.Interval{Start: firstRow * s.rowPeriod, End: endRow * s.rowPeriod}) {
		if err != nil {
			return nil, nil, err
		}
		for index, cells := range rows.Columns {
			for row, rowTime := range rows.Times {
				if cells.Present[row] {
					columns[index][rowTime/s.rowPeriod] = cells.Values[row]
				}
			}
		}
	}
	return columns, quantities[0].ListWarnings(), nil
}

// scanParts returns the rows 15 to 54 of both parts. It checks that they depend neither on the interval, the batches nor the other column.
func (s phasorScenario) scanParts(t *testing.T, source memorySource) ([]map[int64]float64, []series.Warning) {
	parts, warnings, err := s.scanRows(t, source, 15, 55, `"rectangular.real"`, `"rectangular.imaginary"`)
	require.NoError(t, err)
	source.batchRowCount = 7
	for _, row := range []int64{24, 25, 35, 46, 47} {
		single, _, err := s.scanRows(t, source, row, row+1, `"rectangular.real"`)
		require.NoError(t, err)
		expected := map[int64]float64{}
		if value, isPresent := parts[0][row]; isPresent {
			expected[row] = value
		}
		require.InDeltaMapValues(t, expected, single[0], 1e-6, "row %d", row)
	}
	return parts, warnings
}

func newStepEnvelope(before, after complex128) func(float64) complex128 {
	return func(periods float64) complex128 {
		if periods < 35.1 {
			return before
		}
		return after
	}
}

// phasorEnvelopes have an amplitude of about 100.
var phasorEnvelopes = map[string]func(periods float64) complex128{
	"zero":         newStepEnvelope(0, 0),
	"steady":       newStepEnvelope(100, 100),
	"load":         func(periods float64) complex128 { return complex(100+20*math.Sin(periods), 0) },
	"trip":         newStepEnvelope(100i, 0),
	"closing":      newStepEnvelope(0, 100i),
	"reactiveStep": newStepEnvelope(70+70i, 70-70i),
	"stepReversal": newStepEnvelope(100, -100),
	"fastReversal": func(periods float64) complex128 { return complex(100*math.Sin(math.Pi*periods/2+0.3), 5) },
	"slowReversal": func(periods float64) complex128 { return complex(100*math.Sin(periods/3), 20) },
}

// visitSignals runs check for each envelope, rotated by turnsPerRow, without and with noise.
func (s phasorScenario) visitSignals(t *testing.T, turnsPerRow float64, check func(*testing.T, string, memorySource, func(float64) complex128)) {
	for name, envelope := range phasorEnvelopes {
		for _, noise := range []float64{0, 0.1} {
			t.Run(fmt.Sprintf("%v/%v/%s/%v", s, turnsPerRow, name, noise), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(1, 2))
				signal := func(periods float64) complex128 {
					return envelope(periods) * cmplx.Rect(1, 2*math.Pi*turnsPerRow*periods)
				}
				check(t, name, s.buildSource(func(periods float64) complex128 {
					return signal(periods) + complex(noise*random.NormFloat64(), noise*random.NormFloat64())
				}), signal)
			})
		}
	}
}

func TestResamplingOfSlowPhasorsEqualsThatOfTheirParts(t *testing.T) {
	t.Parallel()
	for scenario, offsets := range map[phasorScenario][]float64{
		{1e9, 50e6, 0}: {0, 0.03, -0.07}, {60e9, 30e9, 0}: {0}, {2e9, 1e9, 0}: {0, 0.05}, {1e9, 100e6, 30e6}: {0, 0.05},
		{1e9, 1e9, 200e6}: {0, 0.02}, {1e9, 1.25e9, 0}: {0},
	} {
		for _, turnsPerRow := range offsets {
			scenario.visitSignals(t, turnsPerRow, func(t *testing.T, _ string, source memorySource, _ func(float64) complex128) {
				expected, _, err := scenario.scanRows(t, source, 15, 55, `"x"`, `"y"`, `real_power(rectangular("x", -"y"), phasor(1, deg(0)))`)
				require.NoError(t, err)
				actual, warnings := scenario.scanParts(t, source)
				require.Empty(t, warnings)
				require.Len(t, actual[0], 40)
				require.InDeltaMapValues(t, expected[0], actual[0], 0.3)
				require.InDeltaMapValues(t, expected[1], actual[1], 0.3)
				require.Equal(t, expected[0], expected[2])
			})
		}
	}
}

func TestResamplingFollowsOrOmitsRotatingPhasors(t *testing.T) {
	t.Parallel()
	for scenario, offsets := range map[phasorScenario][]float64{
		{60e9, 3e9, 0}: {0.36, -0.5, 1.8, 5}, {1e9, 250e6, 0}: {0.7}, {60e9, 3e9, 1e9}: {1.8},
	} {
		for _, turnsPerRow := range offsets {
			scenario.visitSignals(t, turnsPerRow, func(t *testing.T, name string, source memorySource, signal func(float64) complex128) {
				actual, warnings := scenario.scanParts(t, source)
				isSmooth, maxError := slices.Contains([]string{"zero", "steady", "load"}, name), 15.0 // A step overshoots.
				if isSmooth {
					maxError = 1
				} else if name == "stepReversal" {
					maxError = 100 * maxOvershoot * math.Pi
				}
				for row, value := range actual[0] {
					if isSmooth || row != 35 {
						require.InDelta(t, 0, cmplx.Abs(complex(value, actual[1][row])-signal(float64(row))), maxError, "row %d", row)
					}
				}
				if omittedCount := 40 - len(actual[0]); omittedCount > 0 {
					require.False(t, isSmooth && scenario.imaginaryDelay == 0)
					require.Len(t, warnings, 1)
					require.Equal(t, series.WarningRotatingPhasor, warnings[0].Code)
					require.EqualValues(t, omittedCount, warnings[0].Count)
				}
				if _, _, err := scenario.scanRows(t, source, 15, 55, `"x" + magnitude(rectangular("x", -1 * "y"))`); name != "zero" {
					require.ErrorContains(t, err, "rotates too fast")
				}
			})
		}
	}
}

// measureError returns an error if a row of the real part of phasor differs from signal by more than 1.
func (s phasorScenario) measureError(t *testing.T, phasor string, signal func(float64) complex128) error {
	actual, _, err := s.scanRows(t, s.buildSource(signal), 15, 55, fmt.Sprintf("real_power(%q, phasor(1, deg(0)))", phasor))
	require.NoError(t, err)
	require.Len(t, actual[0], 40)
	maxError := 0.0
	for row, value := range actual[0] {
		maxError = max(maxError, math.Abs(value-real(signal(float64(row)))))
	}
	if maxError <= 1 {
		return nil
	}
	return fmt.Errorf("the real part has an error of %.1f", maxError)
}

// newAngleSwing returns a phasor whose angle oscillates with the amplitude radians, and with frequency in radians per period.
func newAngleSwing(envelope string, radians, frequency float64) func(float64) complex128 {
	return func(periods float64) complex128 {
		return phasorEnvelopes[envelope](periods) * cmplx.Rect(1, radians*math.Sin(frequency*periods))
	}
}

func TestResamplingFollowsAChangingFrequency(t *testing.T) {
	t.Parallel()
	filtered, interpolated := phasorScenario{60e9, 2e9, 0}, phasorScenario{1e9, 2e9, 0}
	require.NoError(t, filtered.measureError(t, "rectangular", newAngleSwing("load", 7, 0.5)))
	require.NoError(t, filtered.measureError(t, "rectangular", newAngleSwing("steady", 1, 1.5)))
	require.NoError(t, interpolated.measureError(t, "rectangular", func(periods float64) complex128 { return cmplx.Rect(100, periods/2) }))
}

func TestResamplingKeepsAReversingPolarPhasor(t *testing.T) {
	t.Parallel()
	err := phasorScenario{1e9, 20e6, 0}.measureError(t, "polar", phasorEnvelopes["fastReversal"])
	expectedfailure.RequireFailure(t, err, "the real part has an error")
}

func TestResamplingKeepsAnAngleSwingWithAChangingMagnitude(t *testing.T) {
	t.Parallel()
	err := phasorScenario{1e9, 20e6, 0}.measureError(t, "rectangular", newAngleSwing("load", 1, 1.5))
	expectedfailure.RequireFailure(t, err, "the real part has an error")
}

func TestResamplingKeepsAnAngleSwingWithADriftingMagnitude(t *testing.T) {
	t.Parallel()
	scenario := phasorScenario{10e9, 1e9, 0}
	source := scenario.buildSource(func(periods float64) complex128 { return cmplx.Rect(100+periods/4, math.Sin(1.5*periods)) })
	actual, _, err := scenario.scanRows(t, source, 15, 55, `magnitude("rectangular")`)
	require.NoError(t, err)
	require.Len(t, actual[0], 40)
	for row, magnitude := range actual[0] {
		require.InDelta(t, 100+float64(row)/4, magnitude, 1, "row %d", row)
	}
}

func TestResamplingFollowsTheRotationOfSparseSamples(t *testing.T) {
	t.Parallel()
	scenario := phasorScenario{1e9, 10e9, 0}
	// Above 120 degrees between samples, only the 4 stored rows remain.
	for hertz, rowCount := range map[float64]int{0.002: 40, 0.009: 40, -0.03: 40, 0.042: 4} {
		signal := func(periods float64) complex128 { return cmplx.Rect(100, 2*math.Pi*hertz*periods) }
		actual, warnings := scenario.scanParts(t, scenario.buildSource(signal))
		require.Len(t, actual[0], rowCount)
		for row, value := range actual[0] {
			require.InDelta(t, 0, cmplx.Abs(complex(value, actual[1][row])-signal(float64(row))), 1e-6, "%v Hz, row %d", hertz, row)
		}
		if rowCount < 40 {
			require.Len(t, warnings, 1)
			require.Equal(t, series.WarningRotatingPhasor, warnings[0].Code)
			require.EqualValues(t, 40-rowCount, warnings[0].Count)
		}
	}
}

func TestResamplingRemovesALargeComponentThatRotatesFast(t *testing.T) {
	t.Parallel()
	for _, turnsPerRow := range []float64{0.7, -3.3, 5, 12} {
		scenario := phasorScenario{1e9, 20e6, 0}
		source := scenario.buildSource(func(periods float64) complex128 { return 100 + cmplx.Rect(40, 2*math.Pi*turnsPerRow*periods) })
		actual, _, err := scenario.scanRows(t, source, 15, 55, `magnitude("rectangular")`)
		require.NoError(t, err)
		require.Len(t, actual[0], 40)
		for row, magnitude := range actual[0] {
			require.InDelta(t, 100, magnitude, 0.2, "%v turns, row %d", turnsPerRow, row)
		}
	}
}

func TestResamplingKeepsAnAngleSwingNearAShortSag(t *testing.T) {
	t.Parallel()
	swing := newAngleSwing("steady", 1, 1.5)
	require.NoError(t, phasorScenario{10e9, 100e6, 0}.measureError(t, "rectangular", func(periods float64) complex128 {
		if periods == 33.5 {
			return 0.7 * swing(periods)
		}
		return swing(periods)
	}))
}

func TestResamplingKeepsAReactiveStepOfSeveralSamples(t *testing.T) {
	t.Parallel()
	require.NoError(t, phasorScenario{10e9, 100e6, 0}.measureError(t, "rectangular", func(periods float64) complex128 {
		return complex(70, 70*math.Tanh(50*(periods-35.1)))
	}))
}

func TestResamplingDistinguishesAnArcOfSparseSamplesFromALine(t *testing.T) {
	t.Parallel()
	scenario := phasorScenario{1e9, 10e9, 0}
	for _, direction := range []float64{1, -1} {
		expectedfailure.RequireFailure(t, scenario.measureError(t, "rectangular", func(seconds float64) complex128 {
			return cmplx.Rect(100+seconds/10, direction*0.04*seconds)
		}), "part has an error")
		require.NoError(t, scenario.measureError(t, "rectangular", func(seconds float64) complex128 {
			return complex(100, direction*(4*math.Abs(seconds-40)-60))
		}))
	}
}

func TestInterpolationKeepsTheRealPartOfAReactivePulse(t *testing.T) {
	t.Parallel()
	scenario := phasorScenario{10e6, 20e6, 0}
	for _, valueAfterPulse := range []complex128{100, 100.1 + 0.1i, 100.1 - 0.1i, 99.9 + 0.1i, 99.9 - 0.1i} {
		actual, _ := scenario.scanParts(t, scenario.buildSource(func(periods float64) complex128 {
			if periods == 36 {
				return 100 - 200i
			}
			return newStepEnvelope(100, valueAfterPulse)(periods)
		}))
		require.Len(t, actual[0], 40)
		for row, value := range actual[0] {
			require.InDelta(t, 100, value, 0.2, "row=%d valueAfterPulse=%v", row, valueAfterPulse)
		}
	}
}

func TestResamplingFollowsAWanderingFrequencyOfSparseSamples(t *testing.T) {
	t.Parallel()
	err := phasorScenario{1e9, 10e9, 0}.measureError(t, "rectangular", func(seconds float64) complex128 {
		return cmplx.Rect(100+seconds/10, 0.5*math.Sin(seconds/10))
	})
	expectedfailure.RequireFailure(t, err, "the real part has an error")
}
