package httpapi

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// writeRotation writes convert(angle) each second for an hour, of an angle in radians that gains 1.8 turns each minute.
// It delays the samples by delaySeconds, and omits the seconds in [gapStart, gapEnd).
func (s *testServer) writeRotation(t *testing.T, name, tags string, delaySeconds float64, gapStart, gapEnd int, convert func(float64) float64) {
	var times, values []string
	for second := range 3600 {
		if seconds := float64(second) + delaySeconds; second < gapStart || second >= gapEnd {
			times, values = append(times, fmt.Sprint(int64(seconds*1e9))), append(values, fmt.Sprint(convert(2*math.Pi*0.03*seconds)))
		}
	}
	s.writeStream(t, name, tags, strings.Join(times, ","), strings.Join(values, ","))
}

// threeMinutes selects the rows at which the angle of writeRotation is 0, 648 and 1,296 degrees beyond 54 turns.
const threeMinutes = "&rate=1/60&start=1970-01-01T00:30:00Z&end=1970-01-01T00:33:00Z"

func formatThreeMinutes(first, second, third string) string {
	return fmt.Sprintf("1800000000000,%s 1860000000000,%s 1920000000000,%s", first, second, third)
}

func testResampledRectangularPhasors(t *testing.T, s *testServer) {
	computeReal := func(radians float64) float64 { return 100 * math.Cos(radians) }
	computeImaginary := func(radians float64) float64 { return 100 * math.Sin(radians) }
	for _, name := range []string{"V.real", "x", "late.real", "lone.real"} {
		s.writeRotation(t, "rotating/"+name, `"unit":"V"`, 0, 0, 0, computeReal)
	}
	s.writeRotation(t, "rotating/V.imaginary", `"unit":"V"`, 0, 1850, 1852, computeImaginary)
	s.writeRotation(t, "rotating/late.imaginary", `"unit":"V"`, 0.5, 0, 0, computeImaginary)
	s.writeRotation(t, "rotating/y", `"unit":"V","scale":"100"`, 0, 0, 0, math.Sin)
	s.writeRotation(t, "rotating/I.real", `"unit":"A","angle_offset":"1.0471975511965976"`, 0, 0, 0, math.Cos)
	s.writeRotation(t, "rotating/I.imaginary", `"unit":"A","angle_offset":"1.0471975511965976"`, 0, 0, 0, math.Sin)
	const computedPart = `raw?quantity=magnitude(rectangular("rotating/x", -"rotating/y"))` + threeMinutes
	steady := formatThreeMinutes("100", "100", "100")
	s.expectRows(t, map[string]string{
		`raw?quantity=magnitude("rotating/V")` + threeMinutes:                                            steady,
		`raw?quantity=magnitude(rectangular("rotating/x", "rotating/y"))` + threeMinutes:                 steady,
		`raw?quantity=magnitude(rectangular("rotating/V.real", -"rotating/V.imaginary"))` + threeMinutes: steady,
		computedPart:                             steady,
		computedPart + "&interpolation=previous": steady,

		`raw?quantity=real_power("rotating/V", "rotating/I")` + threeMinutes: formatThreeMinutes("50", "50", "50"),
		"excursions?prefix=rotating/V.&below=99&rate=1/60":                   "",
		"join?prefix=rotating/V." + threeMinutes:                             formatThreeMinutes("0,100", "-95.106,30.902", "-58.779,-80.902"),
		"raw?stream=rotating/V.imaginary" + threeMinutes:                     formatThreeMinutes("0", "-95.106", "-58.779"),

		`raw?quantity=magnitude("rotating/V")&rate=2&end=1970-01-01T00:00:01Z`: "0,100 500000000,100",
		`raw?stream=rotating/lone.real` + threeMinutes:                         formatThreeMinutes("100", "30.902", "-80.902"),
	})
	s.expectRefusals(t, map[string]string{
		`raw?quantity=magnitude("rotating/late")` + threeMinutes:          "no time in common; pass a tolerance",
		"raw?stream=rotating/V.real&interpolation=mean" + threeMinutes:    "pass interpolation=previous",
		"raw?stream=rotating/V.real&interpolation=lowpass" + threeMinutes: "pass interpolation=previous",
		"raw?stream=rotating/V.real&interpolation=linear" + threeMinutes:  "pass interpolation=previous",
	})
	_, stored := s.send(t, escapeQuery("join?prefix=rotating/I."), "")
	_, resampled := s.send(t, escapeQuery("join?prefix=rotating/I.&rate=1"), "")
	assert.Equal(t, stored, resampled)
}

func testResampledUnwrap(t *testing.T, s *testServer) {
	computeDegrees := func(radians float64) float64 { return math.Remainder(radians*180/math.Pi, 360) }
	s.writeRotation(t, "turns/a", `"unit":"deg"`, 0, 0, 0, computeDegrees)
	s.writeRotation(t, "turns/gap", `"unit":"deg"`, 0, 1810, 1850, computeDegrees)
	s.writeRotation(t, "turns/reverse", `"unit":"deg"`, 0.25, 0, 0, func(radians float64) float64 { return -computeDegrees(radians) })
	s.writeRotation(t, "turns/V.real", `"unit":"V"`, 0, 0, 0, math.Cos)
	s.writeRotation(t, "turns/V.imaginary", `"unit":"V"`, 0, 0, 0, math.Sin)
	const paired = threeMinutes + "&tolerance=300ms" // The delay of 0.25 s adds 2.7 degrees.
	ramp := formatThreeMinutes("0", "648", "1296")
	s.expectRows(t, map[string]string{
		`raw?quantity=unwrap("turns/a")` + threeMinutes:                                ramp,
		`raw?quantity=unwrap("turns/a")&interpolation=previous` + threeMinutes:         ramp,
		`raw?quantity=unwrap(angle("turns/V"))` + threeMinutes:                         ramp,
		`raw?quantity=unwrap(angle_difference("turns/a", "turns/gap"))` + threeMinutes: formatThreeMinutes("0", "0", "0"),
		`raw?quantity=unwrap(angle_difference("turns/a", "turns/reverse"))` + paired:   formatThreeMinutes("2.7", "1298.7", "2594.7"),

		`join?stream=turns/a&quantity=unwrap("turns/a") - unwrap("turns/reverse")` + paired: formatThreeMinutes("0,2.7", "-72,1298.7", "-144,2594.7"),
		`raw?quantity=unwrap(unwrap("turns/a"))` + threeMinutes:                             ramp,
		`raw?quantity=unwrap("turns/a")&interpolation=lowpass` + threeMinutes:               ramp,
	})
	s.expectRefusals(t, map[string]string{`raw?quantity=unwrap("turns/a" - "turns/reverse")` + threeMinutes: "pass a tolerance"})
}

func testMeanOfComputedAngles(t *testing.T, s *testServer) {
	s.writeStream(t, "shifted/a", `"unit":"deg"`, "1,2", "356,4")
	s.writeStream(t, "shifted/b", `"unit":"deg"`, "1,2", "345,355")
	s.writeStream(t, "shifted/unwrapped", `"unit":"deg"`, "1,2,3,4", "100,270,440,610")
	s.writeStream(t, "shifted/beyond", `"unit":"deg"`, "1,2", "386,34")
	const windows = "windows?width=1s&quantity="
	for expression, expected := range map[string]float64{
		`"shifted/a" + 30`: 30, `"shifted/a" - 30`: -30, `-30 - "shifted/a"`: -30, `rad("shifted/a" + 30)`: math.Pi / 6,
		`"shifted/a" - "shifted/b"`: 10, `"shifted/a" + "shifted/b"`: 350, `3 * ("shifted/a" + 10)`: 30,
		`"shifted/beyond" - 29`: 1, `"shifted/beyond" - 40`: -10, `rad("shifted/beyond" - 29)`: math.Pi / 180,
		`"shifted/unwrapped" + 30`: 385, `2 * "shifted/unwrapped" - "shifted/unwrapped"`: 355,
	} {
		_, reply := s.send(t, escapeQuery(windows+expression), "")
		var actual struct {
			Mean []float64 `json:"mean"`
		}
		require.NoError(t, json.Unmarshal([]byte(reply), &actual))
		require.Len(t, actual.Mean, 1, reply)
		assert.InDelta(t, expected, actual.Mean[0], 1e-9, expression)
	}
}
