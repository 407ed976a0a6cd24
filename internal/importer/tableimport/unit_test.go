package tableimport

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLabelInBracketsIsNoUnit(t *testing.T) {
	for name, expected := range map[string]string{
		"Voltage Angle (Bus 1)": "", "Angle (A)": "", "VA_ANG [North]": "", "VA (Angle)": "", "Voltage (Phase A)": "", "Voltage (2)": "",
		"Angle [rad] (Bus 1)": "rad", "Angle (rad/s)": "rad/s", "I (A)": "A", "T (deg C)": "deg C", "P [mbar]": "mbar", "Ang Mo Kio [kV]": "kV",
		"Angle (VA)": "", "Angle (Colorado)": "", "Angle (Oregon)": "", "Angle (Saturn)": "", "Angle Bus 1 (VA)": "", "VA Angle (kV)": "",
		"V_ANG_1 [V]": "", "Ang Mo Kio [V]": "V", "Angle (Degrees)": "Degrees", "Angle [mrad]": "mrad", "Angle (gon)": "gon", "S (VA)": "VA",
	} {
		require.Equal(t, expected, findUnit(name), name)
	}
}

func TestStatedUnitIsApplied(t *testing.T) {
	for _, text := range []string{
		"t,a|UTC,kV|@0,1", "t,Value,Unit|@0,1,kV", "t,PMU,Voltage,Unit|@0,a,1,kV|@0,b,1,V", "t,Tag,Value,Unit|@0,a,1,|@0,b,1,V|@1,a,1,kV",
	} {
		reader, err := NewCSVReader(strings.NewReader(expandFile(text)), Options{})
		require.NoError(t, err, text)
		batch, err := reader.Read()
		require.NoError(t, err, text)
		require.Equal(t, "kV", batch.Runs[0].Unit, text)
	}
}

func TestLabelBelowTheHeaderIsNoUnit(t *testing.T) {
	for header, expected := range map[string][]string{
		"t,Mag,Angle|Type,VM,VA|s,kV,deg": {"kV", "deg"}, "t,a,b|,VA,VB|,kV,kV": {"kV", "kV"}, "t,a,b|,R,S": {"", ""}, "t,a,b|,U,V": {"", ""},
		"t,a,b|Phase,A,A": {"", ""}, "t,Angle 1,Angle 2|,Va,Va": {"", ""}, "t,a,b|,A,VA": {"A", "VA"}, "t,a (per unit),b|,,V": {"per unit", "V"},
	} {
		reader, err := NewCSVReader(strings.NewReader(expandFile(header+"|@0,1,2")), Options{})
		require.NoError(t, err, header)
		batch, err := reader.Read()
		require.NoError(t, err, header)
		require.Equal(t, expected, []string{batch.Runs[0].Unit, batch.Runs[1].Unit}, header)
	}
}

func TestChangeOfAUnitIsRefused(t *testing.T) {
	const start = "t,Signal,Value,Unit|@0,VA,76.2,kV|@0,IA,400,A|"
	for _, padding := range []string{"", strings.Repeat("#"+strings.Repeat("x", chunkBytes/10)+"|", 11)} {
		checkError(t, start+padding+"@1,IA,12.5,kA", Options{SkipInvalid: true}, `the unit of "IA" is both`)
	}
	checkError(t, start+"@0,P,1,MW|@1,P,1,mW", Options{}, `the unit of "P" is both`)
	checkPoints(t, start+"@1,VA,31.5,KV", Options{}, "VA 0:76.2 1000:31.5 IA 0:400")
	checkPoints(t, start+"@1,IA,12.5,kA", Options{KeyColumns: []string{"Signal", "Unit"}}, "VA/kV 0:76.2 IA/A 0:400 IA/kA 1000:12.5")
}

func TestUnitMayPrecedeALabel(t *testing.T) {
	for name, expected := range map[string]string{
		"Voltage [kV] (Bus 1)": "kV", "Voltage [V] (Bus 2)": "V", "Voltage (V) (2)": "V", "Voltage (kV) (A)": "kV", "I [A] (North)": "A",
		"Voltage [kV] [A]": "kV", "Voltage (A) [V]": "V", "Voltage (A) (V)": "V", "Flow (A) [mbar]": "mbar", "Line (kV) current (A)": "A",
		"Voltage (A) (Bus 1)": "", "VA [kV] (Angle)": "", "VA [kV] (deg)": "deg", "I (V) (A)": "",
	} {
		require.Equal(t, expected, findUnit(name), name)
	}
}

func TestPhaseMayPrecedeAUnit(t *testing.T) {
	for name, expected := range map[string]string{
		"Voltage [A] (V)": "V", "Voltage [V] (A)": "V", "Voltage [VA] (V)": "V", "Power [A] (W)": "W", "Power [A] [W]": "W",
		"Current [V] (A)": "A", "Current [A] (V)": "A", "Voltage [A] (Bus 1)": "", "U [A] (V)": "", "Current (A) (L1)": "A", "I (L1)": "",
		"U (V) (kV L-L)": "kV L-L", "U [kV] (A phase)": "kV", "Temp [A] (degC)": "degC", "THD (V) (percent)": "percent",
		"Voltage (V) (percent of nominal)": "", "Current (A) (kilo amps)": "", "Power [kW] (Mega Solar)": "kW",
		"Voltage (V) (kilo-volts)": "kilo-volts", "Current (A) (kilo A)": "",
	} {
		require.Equal(t, expected, findUnit(name), name)
	}
}

func TestDataTypeIsNoUnit(t *testing.T) {
	for name, expected := range map[string]string{
		"p(FLOAT)": "", "p [float64]": "", "p(INT32)": "", "p (avg)": "", "Status (hex)": "", "V (North)": "", "V (RMS)": "", "V (B)": "", "V (N)": "",
		"Voltage (A)": "", "Voltage (C)": "", "p [kW](DOUBLE)": "kW", "p [kW] (avg) (FLOAT)": "kW", "Angle [rad](FLOAT)": "rad", "Temp (C)": "C",
		"ROCOF (Hz/s)": "Hz/s", "E (MVArh)": "MVArh", "G [W/m²]": "W/m²", "Wind (km/h)": "km/h", "Latency (ms)": "ms", "I [Arms]": "Arms", "V (p.u.)": "p.u.",
		"Voltage (min)": "", "P [kW] (avg) (Min)": "kW", "Run time (min)": "min", "P (count)": "", "P (SP)": "", "P (Gas)": "", "I (A phase)": "",
		"VA_ANG (rad.)": "rad.", "Angle (rad, wrapped)": "rad, wrapped", "Angle [elec. deg]": "elec. deg", "I (A, RMS)": "A, RMS", "T (deg. C)": "deg. C",
		"Price ($/MWh)": "$/MWh", "P (MWe)": "MWe", "E (kW-h)": "kW-h", "G (W/m^2)": "W/m^2", "Flow (L/min)": "L/min", "Steam (t/h)": "t/h",
		"Flow (gpm)": "gpm", "p (psig)": "psig", "V (%THD)": "%THD", "Speed (1/min)": "1/min", "V (Volts RMS)": "Volts RMS", "P (kWp)": "kWp",
	} {
		require.Equal(t, expected, findUnit(name), name)
	}
}
