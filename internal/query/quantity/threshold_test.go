package quantity

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestInvertedThresholdMatchesTheSameValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	isMatch := func(value float64, threshold series.Threshold) bool {
		return hasMatch([]series.Window{{Min: value, Max: value}}, threshold)
	}
	for range 2000 {
		calibration := Calibration{scale: (float64(random.IntN(2000)) - 999.5) / 100, offset: float64(random.IntN(3)-1) * 1e5 * random.Float64()}
		stored, nominal := float64(random.IntN(200)-100), float64(1+random.IntN(500))
		threshold := series.Threshold{Value: calibration.convertValue(stored) / nominal, Below: random.IntN(2) == 0}
		if random.IntN(20) == 0 {
			threshold.Value = math.Inf(random.IntN(2) - 1)
		}
		inverted := calibration.invertThreshold(scaleThreshold(threshold, nominal))
		for _, value := range []float64{stored, stored - 1, stored + 1, math.Nextafter(stored, 1e9), math.Nextafter(stored, -1e9)} {
			require.Equal(t, isMatch(calibration.convertValue(value)/nominal, threshold), isMatch(value, inverted), "%v %v %v", value, calibration, threshold)
		}
	}
}
