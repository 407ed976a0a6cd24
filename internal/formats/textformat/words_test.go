package textformat

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestBitFieldNames(t *testing.T) {
	for _, name := range []string{"PMU_STAT", "StatusFlags", "statusWord", "STATUSWORD", "PMUStatus", "QualityFlags", "DigitalInput1", "Digital 1", "DIGITALs"} {
		assert.True(t, IsBitFieldName(name), name)
	}
	for _, name := range []string{"STATION", "StatorCurrent", "ThermostatSetpoint", "StatComVoltage", "Flagstaff", "Frequency"} {
		assert.False(t, IsBitFieldName(name), name)
	}
}
