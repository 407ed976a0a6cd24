package importfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestColumnOfStatusesAppliesBesideAStatusSignal(t *testing.T) {
	result, err := importFiles(t, Options{}, "file.csv", "Time,Signal,Value,Status\n2024-01-31T12:00:00Z,VA,0,32768\n2024-01-31T12:00:00Z,STAT,0,0\n")
	require.NoError(t, err)
	require.Empty(t, result.runs["VA"].Tags["status_stream"])
	require.Equal(t, []float64{32768}, result.runs["VA/"+result.runs["VA"].Tags["status_column"]].Points.Values)
}

func TestSpelledUnitAfterAPhaseIsNoLabel(t *testing.T) {
	for _, name := range []string{"Power (W) (kilo Wh)", "Power [kW] (Mega-Volt Park)"} {
		_, err := importFiles(t, Options{}, "file.csv", "Time,"+name+"\n2024-01-31T12:00:00Z,1.5\n")
		require.ErrorContains(t, err, `the unit of column "`+name+`" can be`)
	}
}
