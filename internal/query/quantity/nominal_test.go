package quantity

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

var sagThreshold = series.Threshold{Value: 0.9, Below: true}

func TestLineThatTripsInTheMiddleOfTheIntervalIsLeftOut(t *testing.T) {
	live, dead, decay := slices.Repeat([]float64{7200}, 500), slices.Repeat([]float64{3.5}, 500), make([]float64, 600)
	for index := range decay {
		decay[index] = 7200 * math.Exp(-float64(index)/200)
	}
	for name, values := range map[string][]float64{
		"trip": slices.Concat(live, dead), "energization": slices.Concat(dead, live), "reclosure": slices.Concat(live, dead, dead, live), "decay": slices.Concat(live[:400], decay),
	} {
		_, err := selectNominal(series.Named("VA"), values, sagThreshold)
		assert.ErrorIs(t, err, errSwitchedOff, name)
	}
}

func TestNoiseOfADeadLineIsNoLevel(t *testing.T) {
	random, values := rand.New(rand.NewPCG(1, 2)), make([]float64, 1000)
	for index := range values {
		values[index] = math.Hypot(random.NormFloat64(), random.NormFloat64())
	}
	for _, threshold := range []series.Threshold{sagThreshold, {Value: 1.1}} {
		_, err := selectNominal(series.Named("VA"), slices.Clone(values), threshold)
		assert.True(t, isNotEvaluated(err), "threshold=%v err=%v", threshold, err)
		actual, err := selectNominal(series.Stream{Tags: map[string]string{"nominal": "7200"}}, slices.Clone(values), threshold)
		assert.NoError(t, err)
		assert.Equal(t, 7200.0, actual)
	}
}

// buildMiddleLevel returns 1,000 values, of which middleCount in the middle have another level.
func buildMiddleLevel(edge, middle float64, middleCount int) []float64 {
	edges := slices.Repeat([]float64{edge}, 500-middleCount/2)
	return slices.Concat(edges, slices.Repeat([]float64{middle}, middleCount), edges)
}

func TestNormalLevelIsNoExcursionFromTheMedianOfAnOppositeEvent(t *testing.T) {
	swellThreshold := series.Threshold{Value: 1.1}
	for name, test := range map[string]struct {
		values    []float64
		threshold series.Threshold
	}{
		"sag": {buildMiddleLevel(7200, 4300, 600), swellThreshold}, "swell": {buildMiddleLevel(7200, 9400, 600), sagThreshold},
		"switched off": {buildMiddleLevel(7200, 3.6, 600), swellThreshold}, "switched on at the end": {buildMiddleLevel(7200, 3.6, 900)[100:], swellThreshold},
		"sags of a line that is on briefly": {buildMiddleLevel(3.6, 7200, 100), sagThreshold}, "swells of a line that is on": {buildMiddleLevel(3.6, 7200, 300), swellThreshold},
	} {
		_, err := selectNominal(series.Named("VA"), slices.Clone(test.values), test.threshold)
		assert.Error(t, err, name)
		actual, err := selectNominal(series.Stream{Tags: map[string]string{"nominal": "7200"}}, test.values, test.threshold)
		assert.NoError(t, err, name)
		assert.Equal(t, 7200.0, actual, name)
	}
}

func TestShortEventsKeepTheMedianAsTheirBase(t *testing.T) {
	for name, test := range map[string]struct {
		values    []float64
		threshold series.Threshold
	}{
		"fault current": {buildMiddleLevel(100, 5000, 100), series.Threshold{Value: 2}}, "sag at the end": {buildMiddleLevel(50, 100, 800)[100:], sagThreshold},
		"interruptions at both ends": {buildMiddleLevel(0.1, 100, 800), sagThreshold}, "outlier": {buildMiddleLevel(100, 5000, 2), sagThreshold},
	} {
		actual, err := selectNominal(series.Named("VA"), test.values, test.threshold)
		assert.NoError(t, err, name)
		assert.Equal(t, 100.0, actual, name)
	}
}

// A live signal of 3.6 V has the same values.
func TestKnownIssueDeadLineWithASteadyOffset(t *testing.T) {
	actual, err := selectNominal(series.Named("VA"), slices.Repeat([]float64{3.6, 3.61}, 500), sagThreshold)
	if err == nil {
		err = fmt.Errorf("the base is the offset %v", actual)
	}
	expectedfailure.RequireFailure(t, err, "the base is the offset")
}
