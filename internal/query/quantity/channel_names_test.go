package quantity

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/phasordb/phasordb/series"
)

func TestScaleAppliesToEveryFormOfAPhasor(t *testing.T) {
	for _, test := range []struct {
		name, unit string
		expected   float64
	}{
		{"site/VA_MAG", "kV L-N", 2}, {"site/X", "A (rms)", 2}, {"site/VA_MAG", "", 2}, {"site/BusVoltageReal", "", 2},
		{"quake/magnitude", "", 1}, {"weather/Montreal", "", 1}, {"site/VA_MAG", "pixels", 1},
	} {
		actual, _, err := FindLinearCalibration(series.Stream{Name: test.name, Tags: map[string]string{"unit": test.unit, "scale": "2"}})
		assert.NoError(t, err)
		assert.Equal(t, test.expected, actual, "%v", test)
	}
	_, _, err := FindLinearCalibration(series.Stream{Name: "site/VA_REAL", Tags: map[string]string{"unit": "V", "angle_offset": "1"}})
	assert.ErrorContains(t, err, "angle_offset")
}

func TestPlacementKeyDoesNotShowTheKindOfAStream(t *testing.T) {
	assert.Zero(t, FromStream(series.Named("Angle Vale::load")).GetFullTurn())
	assert.False(t, isBitField(series.Named("Flags Hill::load")))
	assert.Equal(t, 360.0, FromStream(series.Named("north::VA Angle")).GetFullTurn())
	assert.True(t, isBitField(series.Named("north::Flags")))
	assert.True(t, isBitField(series.Stream{Name: "north::V/alarms/sag", Tags: map[string]string{"kind": "alarm"}}))
}
