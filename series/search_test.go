package series_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestSearchWords(t *testing.T) {
	for _, test := range []struct {
		text, name, unit string
		expected         bool
	}{
		{"volts", "pmu/VA", "kV", true},
		{"Volt", "pmu/VA", "V", true},
		{"volts", "savannah/IA", "A", false},
		{"amps", "pmu/IA", "A", true},
		{"hertz", "pmu/FREQ", "Hz", true},
		{"hertz", "pmu/ROCOF", "Hz/s", false},
		{"phase a", "north::VA.magnitude", "V", true},
		{"Phase B amps", "pmu/I_B_MAG", "A", true},
		{"phase c", "pmu/VCPM", "V", true},
		{"phase a", "pmu/VB.angle", "rad", false},
		{"phase a", "bus-a/VB", "V", false},
		{"phase a", "pmu/status", "", false},
		{"phase a", "pmu/phase-a/voltage", "V", true},
		{"phase a", "pmu/VB_phase_angle", "deg", false},
		{"phase a", "pmu/VB Phase Angle", "deg", false},
		{"phase c", "pmu/A phase current", "A", false},
		{"phase a", "pmu/A phase current", "A", true},
		{"phase a", "pmu/BUS_A_VB", "V", false},
		{"phase b", "pmu/BUS_A_VB", "V", true},
		{"phase", "pmu/phase", "deg", true},
	} {
		stream := series.Named(test.name)
		stream.Tags = map[string]string{"unit": test.unit}
		require.Equal(t, test.expected, series.ParseSearch(test.text).Matches(stream), "text=%q name=%q", test.text, test.name)
	}
}
