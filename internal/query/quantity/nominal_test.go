package quantity

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/phasordb/phasordb/series"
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
