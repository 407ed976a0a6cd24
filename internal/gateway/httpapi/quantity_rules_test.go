//go:build e2e

package httpapi

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

func TestQuantityRules(t *testing.T) {
	server := startTestServer(t, localcluster.Config{NodeCount: 1})
	for name, test := range map[string]func(*testing.T, *testServer){
		"UnitsOfOperators": testUnitsOfOperators, "BothPhasorForms": testBothPhasorForms, "UnpairedPoints": testUnpairedPoints,
		"MedianBase": testMedianBase, "OwnIDs": testOwnIDs, "SlashInName": testSlashInName,
		"AngleWithoutUnit": testAngleWithoutUnit, "CompletenessAtUnalignedBounds": testCompletenessAtUnalignedBounds,
		"CombinedFactors": testCombinedFactors, "MedianOfRecords": testMedianOfRecords, "AmbiguousBaseInAFleet": testAmbiguousBaseInAFleet,
		"ValuesAtTheThreshold": testValuesAtTheThreshold, "SwitchedOffLines": testSwitchedOffLines, "SignedStatusWords": testSignedStatusWords,
		"StatusStreamsOfKeys": testStatusStreamsOfKeys, "UnevenScans": testUnevenScans, "ScanOfAReplacedSnapshot": testScanOfAReplacedSnapshot,
		"LargeAggregates": testLargeAggregates, "ErrorsOfContexts": testErrorsOfContexts,
		"UnitsOfAggregates": testUnitsOfAggregates, "PhasorInBothFormsCountsOnce": testPhasorInBothFormsCountsOnce,
	} {
		t.Run(name, func(t *testing.T) { test(t, server) })
	}
}

func testUnitsOfOperators(t *testing.T, s *testServer) {
	const secondary = `,"side":"secondary","ratio":"120"`
	s.writeStream(t, "u/kV", `"unit":"kV"`, "1", "2")
	s.writeStream(t, "u/V", `"unit":"V"`+secondary, "1", "10")
	s.writeStream(t, "u/I", `"unit":"A"`+secondary, "1", "1")
	s.writeStream(t, "u/a", `"unit":"rad"`, "1", "1")
	const voltage, current = `phasor("u/kV", "u/a")`, `phasor("u/I", "u/a")`
	const power = "real_power(" + voltage + ", " + current + ")"
	s.expectRows(t, map[string]string{
		`raw?quantity=real_power(` + voltage + `, phasor(-"u/I" / 2, "u/a")) + ` + power: "1,120000",
		`raw?quantity="u/V" * "u/I" + ` + power:                                          "1,384000",
		`raw?quantity=240 / "u/I"`:                                                       "1,2",
		`raw?quantity="u/kV" * 1000 + "u/V"`:                                             "1,3200",
		`raw?quantity=deg(-"u/a")`:                                                       "1,-57.296",
		`raw?quantity=deg("u/a" * 180 / 3.14159)`:                                        "1,57.296",
	})
	s.expectRefusals(t, map[string]string{
		`raw?quantity=2 * "u/kV" + "u/V"`:                                        "expected equal units",
		`raw?quantity="u/kV" * "u/I" + ` + power:                                 "expected equal units",
		`raw?quantity=real_power(phasor("u/kV" * 1000, "u/a"), ` + current + ")": "omit the factor",
	})
	_, reply := s.send(t, escapeQuery("streams?quantity="+power+"/1e6"), "")
	assert.NotContains(t, reply, `"unit"`)
}

func testCombinedFactors(t *testing.T, s *testServer) {
	for _, unit := range []string{"kV", "V", "A", "MW", "rad"} {
		s.writeStream(t, "f/"+unit, fmt.Sprintf(`"unit":%q`, unit), "1", "2")
	}
	formatPower := func(voltage string) string {
		return `real_power(phasor(` + voltage + `, "f/rad"), phasor("f/A", "f/rad"))`
	}
	s.expectRows(t, map[string]string{
		`raw?quantity="f/kV" * 1000 / 2 + "f/V"`:                        "1,1002",
		`raw?quantity="f/MW" + 500 * ` + formatPower(`"f/kV"`) + "/1e6": "1,4",
		"raw?quantity=" + formatPower(`"f/kV" / 2`):                     "1,2000",
		"raw?quantity=" + formatPower(`"f/V" * 1000`):                   "1,4000",
		"raw?quantity=" + formatPower(`"f/V" * 600`):                    "1,2400",
		`raw?quantity=deg(("f/rad" + "f/rad") / 4)`:                     "1,57.296",
	})
	s.expectRefusals(t, map[string]string{
		"raw?quantity=" + formatPower(`"f/kV" * 1000 / 1.732`):       "omit the factor",
		"raw?quantity=" + formatPower(`"f/kV" * 577.35`):             "omit the factor",
		"raw?quantity=" + formatPower(`"f/kV" * 400 + "f/kV" * 600`): "omit the factor",
		`raw?quantity=deg(("f/rad" + "f/rad") / 2 * 180 / 3.14159)`:  "before it is multiplied",
		`raw?quantity="f/kV" * 120 + "f/V"`:                          "expected equal units",
	})
	for _, expression := range []string{"3 * " + formatPower(`"f/V"`) + " / 1e6", `"f/V" * 1.732 / 1000`, `"f/kV" / 115`} {
		status, reply := s.send(t, escapeQuery("streams?quantity="+expression), "")
		require.Equal(t, http.StatusOK, status, reply)
		assert.NotContains(t, reply, `"unit"`, expression)
	}
}

func testBothPhasorForms(t *testing.T, s *testServer) {
	s.writeStream(t, "b/V.magnitude", `"unit":"V"`, "3,4", "7,8")
	s.writeStream(t, "b/V.angle", `"unit":"deg"`, "3,4", "0,0")
	s.writeStream(t, "b/V.real", `"unit":"V"`, "1,2", "3,0")
	s.writeStream(t, "b/V.imaginary", `"unit":"V"`, "1,2", "4,6")
	s.expectRows(t, map[string]string{`raw?quantity=magnitude("b/V")`: "1,5 2,6 3,7 4,8"})
	assert.Empty(t, s.fetchWarningHeader(t, `raw?quantity=magnitude("b/V")`))
}

func testUnpairedPoints(t *testing.T, s *testServer) {
	s.writeStream(t, "p/north", "", "10,21,31", "1,9,9")
	s.writeStream(t, "p/south", "", "10,20,30", "0,0,0")
	const difference = `quantity=d="p/north" - "p/south"`
	s.expectWarnings(t, map[string]string{
		"excursions?above=5&" + difference: "unpaired_points,d,4", "excursions?above=5&tolerance=1&" + difference: "",
	})
	for _, query := range []string{"raw?", "batch/raw?", "join?", "windows?width=100&", "batch/windows?width=100&"} {
		assert.Contains(t, s.fetchWarningHeader(t, query+difference), "omits 4 times", query)
	}
}

func testMedianBase(t *testing.T, s *testServer) {
	s.writeSignal(t, "m/filler/V", "", 4000, newPulse(990, 1000, 65535, 100))
	s.writeSignal(t, "m/filler/status", "", 4000, newPulse(990, 1000, 0x8000, 0))
	s.writeSignal(t, "m/periodic/V", "", 3200, func(index int) int { return newPulse(0, 1, 9999, 100)(index % 100) })
	s.writeSignal(t, "m/periodic/status", "", 3200, func(index int) int { return newPulse(0, 1, 0x8000, 0)(index % 100) })
	s.writeSignal(t, "m/first outlier", "", 4000, newPulse(0, 1, 65535, 100))
	s.writeSignal(t, "m/last outlier", "", 4000, newPulse(3999, 4000, 65535, 100))
	s.writeSignal(t, "m/sag", `"nominal":"100"`, 100, newPulse(0, 100, 50, 100))
	const sags = "excursions?below=0.9&relative_to=median&stream=m/"
	s.expectRows(t, map[string]string{
		sags + "filler/V&start=1001&end=3000": "", sags + "periodic/V": "", sags + "first outlier": "", sags + "last outlier": "",
		sags + "sag": "m/sag,0,99,100,50,100,0.5",
	})
}

func testOwnIDs(t *testing.T, s *testServer) {
	write := func(name, values string) (canonicalName string) {
		id := uuid.New()
		s.requireStatus(t, "POST /v1/write", fmt.Sprintf(`{"streams":[{"name":%q,"id":%q,"times":[1,2],"values":[%s]}]}`, name, id, values), http.StatusOK)
		return name + "@" + id.String()
	}
	voltage, twin := write("o/V", "100,0"), write("o/twins/V", "1,1")
	write("o/status", "0,32768")
	statusTwin, _ := write("o/twins/status", "0,0"), write("o/twins/status", "0,32768")
	write("o/I.real", "3,3")
	write("o/I.imaginary", "4,4")
	s.expectRows(t, map[string]string{
		"raw?stream=" + voltage: "1,100 2,0", "latest?stream=" + voltage: voltage + ",2,0,true", `raw?quantity=2 * "` + voltage + `"`: "1,200",
		"excursions?prefix=o/V&below=90": "", "excursions?prefix=o/I&above=4.5": "o/I.magnitude,1,1,1,5",
	})
	s.expectRefusals(t, map[string]string{`raw?quantity="` + twin + `"`: "set the tag status_stream"})
	s.requireStatus(t, "PATCH /v1/streams?stream="+twin, fmt.Sprintf(`{"tags":{"status_stream":%q}}`, statusTwin), http.StatusOK)
	s.expectRows(t, map[string]string{`raw?quantity="` + twin + `"`: "1,1 2,1"})
}

func testSlashInName(t *testing.T, s *testServer) {
	s.writeStream(t, "n/Status", "", "1,2", "0,32768")
	s.writeStream(t, "n/ROCOF [Hz/s]", "", "1,2", "0,327")
	s.writeStream(t, "n/ROCOF Hz/s", `"unit":"Hz/s"`, "1,2", "0,327")
	s.expectRows(t, map[string]string{"excursions?prefix=n/R&above=1": ""})

	s.writeStream(t, "n/V A/B", "", "1,2", "5,327")
	s.writeStream(t, "n/V A/B/C", "", "2", "327")
	s.writeStream(t, "n/V B/C", `"status_stream":"n/Status"`, "1,2", "5,327")
	s.writeStream(t, "n/meter/V", `"status_stream":"none"`, "1,2", "5,327")
	s.writeStream(t, "n/other times/V", "", "1,3", "5,327")
	s.writeStream(t, "n/device/status", "", "1,2", "0,0")
	s.writeStream(t, "n/device/V", "", "1,2", "5,327")
	s.writeStream(t, "keyed/VA", "", "1,2", "5,327")
	s.writeStream(t, "keyed/VA/Status", "", "2", "32768")
	s.expectRefusals(t, map[string]string{"excursions?stream=keyed/VA&above=9": `status_stream to \"keyed/VA/Status\"`})
	const message = `set its tag status_stream to \"n/Status\" or to none`
	s.expectRefusals(t, map[string]string{
		"excursions?stream=n/V A/B&above=9": message, `raw?quantity="n/V A/B"`: message, `raw?quantity="n/V A/B/C"`: message,
		"raw?stream=n/V A/B&rate=1&start=0&end=2": message,
	})
	s.expectRows(t, map[string]string{
		"raw?stream=n/V A/B":                         "1,5 2,327",
		`raw?quantity="n/V A/B"&exclude_status=none`: "1,5 2,327",
		`raw?quantity="n/V A/B"&end=2`:               "1,5",
		`raw?quantity="n/V B/C"`:                     "1,5",
		`raw?quantity="n/meter/V"`:                   "1,5 2,327",
		`raw?quantity="n/other times/V"`:             "1,5 3,327",
		`raw?quantity="n/device/V"`:                  "1,5 2,327",
	})
}

func testAngleWithoutUnit(t *testing.T, s *testServer) {
	s.writeStream(t, "a/radian angle", "", "1,2", "3.1,-3")
	s.writeStream(t, "a/small angle", "", "1,2,3", "-2,0,2")
	s.writeStream(t, "a/degree angle", "", "1,2,10", "3,-3,90")
	s.expectRows(t, map[string]string{
		`windows?quantity=rad("a/radian angle")&width=10`:        "0,2,-3,-3.092,3.1,0.092,0",
		"windows?stream=a/radian angle&width=10&mean=arithmetic": "0,2,-3,0.05,3.1,3.05,0",
		"windows?stream=a/small angle&width=10":                  "0,3,-2,0,2,1.633,0",
		"windows?stream=a/degree angle&width=10&end=10":          "0,2,-3,0,3,3,0",
	})
	const message = "set its tag unit to rad or deg"
	s.expectRefusals(t, map[string]string{
		"windows?stream=a/radian angle&width=10": message, `windows?quantity="a/radian angle"&width=10`: message, "raw?stream=a/radian angle&rate=1": message,
	})
}

func testCompletenessAtUnalignedBounds(t *testing.T, s *testServer) {
	s.writeStream(t, "c", "", "100,200,300,400,600", "1,1,1,1,1")
	const query = "completeness?stream=c&rate=1e7"
	for bounds, expected := range map[string][3]int{
		"&start=90&end=310": {3, 3, 0}, "&start=120&end=390": {2, 2, 0}, "&start=105&end=350": {2, 2, 0},
		"&start=105&end=195": {0, 0, 0}, "&start=480&end=520": {1, 0, 1}, "&start=290&end=610": {4, 3, 1},
	} {
		_, reply := s.send(t, escapeQuery(query+bounds), "")
		assert.Contains(t, reply, fmt.Sprintf(`"expected":%d,"received":%d,"non_finite":0,"gap_count":%d`, expected[0], expected[1], expected[2]), bounds)
	}
	_, reply := s.send(t, escapeQuery("completeness?stream=c&rate=25/2&start=100&end=2000000100"), "")
	assert.Contains(t, reply, `"expected":25,`)
}
