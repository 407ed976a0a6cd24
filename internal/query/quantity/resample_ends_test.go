package quantity

import (
	"fmt"
	"maps"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// buildDropoutSource has a phasor of 100 V with one sample of sagMagnitude near row 33, and a gap after row 35.
func (s phasorScenario) buildDropoutSource(turnsPerRow, sagMagnitude float64) memorySource {
	source := s.buildSource(func(periods float64) complex128 {
		if periods == 33 {
			return cmplx.Rect(sagMagnitude, 2*math.Pi*turnsPerRow*periods)
		}
		return cmplx.Rect(100, 2*math.Pi*turnsPerRow*periods)
	})
	return s.addDropout(source)
}

// addDropout deletes 14 samples after row 35.
func (s phasorScenario) addDropout(source memorySource) memorySource {
	for _, values := range source.values {
		maps.DeleteFunc(values, func(pointTime int64, _ float64) bool {
			return pointTime > 35*s.rowPeriod && pointTime < 35*s.rowPeriod+15*s.samplePeriod
		})
	}
	return source
}

func TestResamplingKeepsARotatingPhasorNearAGap(t *testing.T) {
	t.Parallel()
	scenario := phasorScenario{10e9, 100e6, 0}
	for _, turnsPerRow := range []float64{0.3, -0.1, 0.04, 0.02} {
		for _, sagMagnitude := range []float64{70, 40} {
			actual, warnings := scenario.scanParts(t, scenario.buildDropoutSource(turnsPerRow, sagMagnitude))
			for row, value := range actual[0] {
				expected := cmplx.Rect(100, 2*math.Pi*turnsPerRow*float64(row))
				require.InDelta(t, 0, cmplx.Abs(complex(value, actual[1][row])-expected), 1, "%v turns, sag to %v, row %d", turnsPerRow, sagMagnitude, row)
			}
			if sagMagnitude > 50 || turnsPerRow == 0.02 {
				require.Len(t, actual[0], 40)
				require.Empty(t, warnings)
				continue
			}
			require.Len(t, actual[0], 21, "the rows 26 to 44 have the gap and a step of the sag in their windows")
			require.Len(t, warnings, 1)
			require.Equal(t, series.WarningRotatingPhasor, warnings[0].Code)
			require.EqualValues(t, 19, warnings[0].Count)
		}
	}
}

func TestResamplingStaysWithinTheSamplesNearAnEnd(t *testing.T) {
	t.Parallel()
	for stepSeconds := 57.0; stepSeconds < 59.9; stepSeconds += 0.2 {
		random := rand.New(rand.NewPCG(1, 2))
		actual := resampleSignal(t, "V", 49.98, "1", series.Interval{Start: 51e9, End: 61e9}, func(seconds float64) float64 {
			return math.Floor(seconds/stepSeconds) + 0.01*random.Float64()
		})
		require.Len(t, actual.Values, 10)
		require.LessOrEqual(t, slices.Max(actual.Values), 1.01, "step at %v s", stepSeconds)
		require.GreaterOrEqual(t, slices.Min(actual.Values), 0.0, "step at %v s", stepSeconds)
	}
}

func TestResamplingKeepsTheRealPowerOfAFaultNearAGap(t *testing.T) {
	t.Parallel()
	const radiansPerRow = 2 * math.Pi * 0.04
	scenario := phasorScenario{10e9, 100e6, 0}
	actual, warnings := scenario.scanParts(t, scenario.addDropout(scenario.buildFaultSource(30, radiansPerRow)))
	require.Empty(t, warnings)
	require.Len(t, actual[0], 40)
	for row, value := range actual[0] {
		require.InDelta(t, 100, real(complex(value, actual[1][row])*cmplx.Rect(1, -radiansPerRow*float64(row))), 5, "row %d", row)
	}
}

// buildFaultSource has a real power of 100, and a reactive fault of 0.1 periods at faultRow.
func (s phasorScenario) buildFaultSource(faultRow, radiansPerRow float64) memorySource {
	return s.buildSource(func(periods float64) complex128 {
		return complex(100, -900*math.Exp(-math.Pow(20*(periods-faultRow), 4))) * cmplx.Rect(1, radiansPerRow*periods)
	})
}

// scanFault returns the parts of buildFaultSource with a dropout, and an error if a row differs by over 15 from that without the dropout.
func scanFault(t *testing.T, faultRow, radiansPerRow float64) ([]map[int64]float64, []series.Warning, error) {
	scenario, maxError := phasorScenario{10e9, 100e6, 0}, 0.0
	source := scenario.buildFaultSource(faultRow, radiansPerRow)
	expected, _, err := scenario.scanRows(t, source, 15, 55, `"x"`, `"y"`)
	require.NoError(t, err)
	actual, warnings := scenario.scanParts(t, scenario.addDropout(source))
	for row, value := range actual[0] {
		maxError = max(maxError, math.Hypot(value-expected[0][row], actual[1][row]-expected[1][row]))
	}
	if maxError <= 15 {
		return actual, warnings, nil
	}
	return actual, warnings, fmt.Errorf("the phasor has an error of %.1f", maxError)
}

func TestResamplingKeepsTheRealPowerOfARotatingFaultNearAGap(t *testing.T) {
	t.Parallel()
	const radiansPerRow, faultRow = 2 * math.Pi * 0.2, 30
	scenario := phasorScenario{10e9, 100e6, 0}
	source := scenario.buildFaultSource(faultRow, radiansPerRow)
	requirePower := func(source memorySource) {
		actual, warnings := scenario.scanParts(t, source)
		require.Empty(t, warnings)
		require.Len(t, actual[0], 40)
		require.InDelta(t, 100, real(complex(actual[0][faultRow], actual[1][faultRow])*cmplx.Rect(1, -radiansPerRow*faultRow)), 5)
	}
	requirePower(source)
	requirePower(scenario.addDropout(source))
}

func TestResamplingOmitsOnlyTheRowsOfARotatingFaultBesideAGap(t *testing.T) {
	t.Parallel()
	actual, warnings, err := scanFault(t, 34, 2*math.Pi*0.2)
	require.NoError(t, err)
	for row := int64(15); row < 55; row++ {
		if row < 34 || row > 36 {
			require.Contains(t, actual[0], row)
		}
	}
	require.Len(t, warnings, 1)
	require.Equal(t, series.WarningRotatingPhasor, warnings[0].Code)
	require.EqualValues(t, 40-len(actual[0]), warnings[0].Count)
}

func TestResamplingKeepsAFaultJustBeforeAGap(t *testing.T) {
	t.Parallel()
	_, _, err := scanFault(t, 34.85, 2*math.Pi*0.04)
	expectedfailure.RequireFailure(t, err, "the phasor has an error")
}

func TestResamplingKeepsAFaultThatRotatesAtTheEdgeOfThePassband(t *testing.T) {
	t.Parallel()
	_, _, err := scanFault(t, 30, 2*math.Pi*0.3)
	expectedfailure.RequireFailure(t, err, "the phasor has an error")
}

func TestResamplingKeepsAnAngleSwingNearAFaultAndAGap(t *testing.T) {
	t.Parallel()
	scenario := phasorScenario{10e9, 100e6, 0}
	swing := func(periods float64) complex128 { return cmplx.Rect(100, 0.8*periods+math.Sin(0.9*periods)) }
	actual, _ := scenario.scanParts(t, scenario.addDropout(scenario.buildSource(func(periods float64) complex128 {
		if periods == 38.5 {
			return 3 * swing(periods)
		}
		return swing(periods)
	})))
	for row := int64(37); row < 45; row++ {
		require.InDelta(t, 0, cmplx.Abs(complex(actual[0][row], actual[1][row])-swing(float64(row))), 4, "row %d", row)
	}
}
