package httpapi

import (
	"encoding/csv"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

func TestQuantities(t *testing.T) {
	server := startTestServer(t, localcluster.Config{NodeCount: 1})
	for name, test := range map[string]func(*testing.T, *testServer){
		"Functions": testFunctions, "CircularMean": testCircularMean, "StatusAndSags": testStatusAndSags,
		"Resampling": testResampling, "TimeUnit": testTimeUnit, "GrafanaDashboard": testGrafanaDashboard,
		"TimeUnitOfDeletion": testTimeUnitOfDeletion, "Calibration": testCalibration, "TransformerSides": testTransformerSides,
		"RectangularSags": testRectangularSags, "LongExcursions": testLongExcursions, "Warnings": testWarnings,
		"PartialSnapshotCoverage": testPartialSnapshotCoverage, "ChangedTags": testChangedTags,
		"ResampledRectangularPhasors": testResampledRectangularPhasors, "ResampledUnwrap": testResampledUnwrap,
		"MeanOfComputedAngles": testMeanOfComputedAngles, "StatusInPartialSnapshots": testStatusInPartialSnapshots,
		"TimeQualityNeedsNoStatus": testTimeQualityNeedsNoStatus, "CommentsAreRefused": testCommentsAreRefused,
		"ComtradeOfOneStream": testComtradeOfOneStream,
	} {
		t.Run(name, func(t *testing.T) { test(t, server) })
	}
}

// writeStream takes the contents of the JSON object tags and of the JSON arrays times and values.
func (s *testServer) writeStream(t *testing.T, name, tags, times, values string) {
	t.Helper()
	body := fmt.Sprintf(`{"streams":[{"name":%q,"tags":{%s},"times":[%s],"values":[%s]}]}`, name, tags, times, values)
	status, reply := s.send(t, "POST /v1/write", body)
	require.Equal(t, http.StatusOK, status, reply)
}

// escapeQuery returns the request line for "KIND?PARAMETERS" with unescaped values.
func escapeQuery(query string) string {
	kind, parameters, _ := strings.Cut(query, "?")
	return "GET /v1/" + kind + "?" + strings.NewReplacer("%3D", "=", "%26", "&").Replace(url.QueryEscape(parameters))
}

// expectRows compares the CSV rows of each query, separated by spaces and with numbers rounded to 3 decimals.
func (s *testServer) expectRows(t *testing.T, expectedByQuery map[string]string) {
	t.Helper()
	for query, expected := range expectedByQuery {
		if status, reply := s.send(t, escapeQuery(query), ""); !assert.Equal(t, http.StatusOK, status, "%s: %s", query, reply) {
			continue
		}
		_, reply := s.send(t, escapeQuery(query+"&format=csv&time_format=ns"), "")
		records, err := csv.NewReader(strings.NewReader(reply)).ReadAll()
		require.NoError(t, err)
		var rows []string
		for _, record := range records[1:] {
			for index, cell := range record {
				if number, err := strconv.ParseFloat(cell, 64); err == nil {
					record[index] = strconv.FormatFloat(math.Floor(number*1000+0.5)/1000, 'f', -1, 64)
				}
			}
			rows = append(rows, strings.Join(record, ","))
		}
		assert.Equal(t, expected, strings.Join(rows, " "), query)
	}
}

func (s *testServer) expectRefusals(t *testing.T, messageByQuery map[string]string) {
	t.Helper()
	for query, expected := range messageByQuery {
		status, reply := s.send(t, escapeQuery(query), "")
		assert.Equal(t, 4, status/100, query)
		assert.Contains(t, reply, expected, query)
	}
}

func testFunctions(t *testing.T, s *testServer) {
	// The phases are balanced at time 1, and phase A is grounded at time 2.
	s.writeStream(t, "f/A.magnitude", `"unit":"kV","nominal":"6"`, "1,2", "3,0")
	s.writeStream(t, "f/A.angle", `"unit":"rad"`, "1,2", "0,0")
	s.writeStream(t, "f/B.magnitude", `"unit":"kV"`, "1,2", "3,3")
	s.writeStream(t, "f/B.angle", `"unit":"Deg"`, "1,2", "240,240")
	s.writeStream(t, "f/C.real", `"unit":"kV"`, "1,2,3", "-1.5,-1.5,0")
	s.writeStream(t, "f/C.imaginary", `"unit":"kV"`, "1,2", "2.598076211353316,2.598076211353316")
	s.writeStream(t, "f/I.real", `"unit":"Arms"`, "1,2", `4,"NaN"`)
	s.writeStream(t, "f/I.imaginary", `"unit":"A"`, "1,2", "-3,0")
	s.writeStream(t, "f/rotating", "", "1,2,3,4,5", `170,-170,"NaN",-10,-200`)
	s.writeStream(t, "f/early", "", "10,20", "1,2")
	s.writeStream(t, "f/late", "", "11,21", "5,7")
	const phases = `("f/A", "f/B", "f/C")`
	s.expectRows(t, map[string]string{
		`raw?quantity=magnitude(positive_sequence` + phases + `)`:              "1,3 2,2",
		`raw?quantity=magnitude(negative_sequence` + phases + `)`:              "1,0 2,1",
		`raw?quantity=magnitude(zero_sequence` + phases + `)`:                  "1,0 2,1",
		`raw?quantity=magnitude(negative_sequence("f/A", "f/C", "f/B"))&end=2`: "1,3",
		`raw?quantity=angle("f/C")`:                                            "1,120 2,120",
		`raw?quantity=real_power("f/A", "f/I")`:                                "1,12000 2,NaN",
		`raw?quantity=reactive_power("f/A", "f/I")&end=2`:                      "1,9000",
		`raw?quantity=-apparent_power("f/A", "f/I") / (2 + 3)&end=2`:           "1,-3000",
		`raw?quantity=angle_difference("f/B.angle", "f/A.angle")&end=2`:        "1,-120",
		`raw?quantity=angle_difference("f/A.angle", "f/B.angle")&end=2`:        "1,2.094",
		`raw?quantity=unwrap(deg("f/rotating"))`:                               "1,170 2,190 3,NaN 4,350 5,520",
		`join?stream=f/C.real&quantity=per_unit("f/A.magnitude")`:              "1,-1.5,0.5 2,-1.5,0 3,0,",
		`batch/raw?quantity=x=per_unit("f/late", 2*5)&quantity=y="f/early"`:    "x,11,0.5 x,21,0.7 y,10,1 y,20,2",
		`raw?quantity="f/late" - "f/early"&tolerance=1`:                        "10,4 20,5",
		`windows?quantity=unwrap(deg("f/rotating"))&width=4`:                   "0,2,170,180,190,10,1 4,2,350,435,520,85,0",
		`excursions?quantity=u=unwrap(deg("f/rotating"))&above=180`:            "u,2,2,1,190 u,4,5,2,520",
	})
	_, reply := s.send(t, escapeQuery(`streams?quantity=reactive_power("f/A", "f/I")`), "")
	assert.Contains(t, reply, `"tags":{"unit":"var"}`)
	s.expectRefusals(t, map[string]string{
		`raw?quantity=unwrap("f/rotating")`:                 "expected deg or rad",
		`raw?quantity=unwrap(f/rotating)`:                   "double quotes",
		`raw?quantity=unwrap(`:                              "syntax error",
		`raw?quantity=sine("f/late")`:                       "is not one of angle,",
		`raw?quantity=unwrap()`:                             "expected unwrap(ANGLE)",
		`raw?quantity=1 + 2`:                                "at least one stream",
		`raw?quantity="f/unknown"`:                          "does not exist",
		`raw?quantity=magnitude("f/late")`:                  "has neither the streams",
		`raw?quantity=zero_sequence` + phases:               "the result is a phasor",
		`raw?quantity=real_power("f/I", "f/A")`:             "a voltage and then a current",
		`raw?quantity="f/A.angle" - "f/B.angle"`:            "expected equal units",
		`raw?quantity=per_unit("f/late")`:                   "the tag nominal",
		`raw?quantity=per_unit("f/late", 0)`:                "positive number",
		`raw?quantity="f/late" - "f/early"`:                 "no time in common",
		`raw?quantity="f/late"` + strings.Repeat("+1", 200): "more than 256 terms",
	})
}

func testCircularMean(t *testing.T, s *testServer) {
	const times, signed = "1,2,11,12", "179,-177,10,20"
	s.writeStream(t, "c/signed", `"unit":"deg"`, times, signed)
	s.writeStream(t, "c/VoltageAng", "", times, signed)
	s.writeStream(t, "c/Range", "", times, signed)
	s.writeStream(t, "c/positive", `"unit":"deg"`, "1,2", "355,1")
	s.writeStream(t, "c/radians", `"unit":"rad"`, "1,2", "3.1,-3")
	s.writeStream(t, "c/unwrapped", `"unit":"deg"`, "1,2", "300,600")
	const circular, arithmetic, second = "0,2,-177,-179,179,2,0", "0,2,-177,1,179,178,0", " 10,2,10,15,20,5,0"
	s.expectRows(t, map[string]string{
		"windows?stream=c/signed&width=10":                 circular + second,
		"windows?stream=c/VoltageAng&width=10":             circular + second,
		"windows?stream=c/signed&width=10&mean=circular":   circular + " 10,2,10,15,20,5.003,0",
		`windows?quantity=deg("c/Range")&width=10`:         circular + second,
		"windows?stream=c/signed&width=10&mean=arithmetic": arithmetic + second,
		"windows?stream=c/Range&width=10":                  arithmetic + second,
		"windows?stream=c/positive&width=10":               "0,2,1,358,355,3.001,0",
		"windows?stream=c/radians&width=10":                "0,2,-3,-3.092,3.1,0.092,0",
		"windows?stream=c/unwrapped&width=10":              "0,2,300,450,600,150,0",
	})
	s.expectRefusals(t, map[string]string{"windows?stream=c/Range&width=10&mean=circular": "expected deg or rad"})
}

func testStatusAndSags(t *testing.T, s *testServer) {
	// Time 3 has flagged zeros, time 4 has the trigger bit, and time 7 has no status word.
	const times = "1,2,3,4,5,6,7"
	s.writeStream(t, "s/north/status", "", "1,2,3,4,5,6", "0,0,32768,2048,0,0")
	s.writeStream(t, "s/north/V", `"unit":"V","nominal":"100"`, times, "100,80,0,70,100,100,100")
	s.writeStream(t, "s/south/V", `"unit":"V","nominal":"8000","status_stream":"s/north/status"`, times, "7500,7500,0,7500,7500,7000,6000")
	s.writeStream(t, "s/east/I", "", times, "0,0,0,0,0,0,0")
	const fleet = "excursions?prefix=s/&tag=unit=V&below=0.9"
	const northSags = "s/north/V,2,2,1,80,100,0.8 s/north/V,4,4,1,70,100,0.7"
	s.expectRows(t, map[string]string{
		"raw?stream=s/north/V&exclude_status=bad":                                  "1,100 2,80 4,70 5,100 6,100 7,100",
		"raw?stream=s/north/V&exclude_status=0x800&end=5":                          "1,100 2,80 3,0",
		"join?prefix=s/north/&exclude_status=bad&start=3&end=4":                    "3,,32768",
		"windows?stream=s/north/V&exclude_status=bad&width=4&end=4":                "0,2,80,90,100,10,0",
		fleet + "&relative_to=nominal&end=6&exclude_status=none":                   "s/north/V,2,4,3,0,100,0 s/south/V,3,3,1,0,8000,0",
		fleet + "&relative_to=nominal&exclude_status=bad":                          northSags + " s/south/V,6,7,2,6000,8000,0.75",
		fleet + "&relative_to=nominal&end=6":                                       northSags,
		fleet + "&relative_to=median&exclude_status=bad":                           northSags + " s/south/V,7,7,1,6000,7500,0.8",
		"excursions?stream=s/east/I&below=0.9&relative_to=median":                  "",
		`excursions?quantity=v=per_unit("s/north/V")&below=0.9&exclude_status=bad`: "v,2,2,1,0.8 v,4,4,1,0.7",
	})
	s.expectRefusals(t, map[string]string{
		"raw?stream=s/east/I&exclude_status=bad":             "has no status stream",
		"raw?stream=s/north/V&exclude_status=yes":            "expected bad, or a bit mask",
		"excursions?prefix=s/&below=0.9&relative_to=nominal": "pass relative_to=median",
	})
}

func testResampling(t *testing.T, s *testServer) {
	s.writeStream(t, "r/fast", "", "0,400,800,1200,1600,2000,9000,9400", "0,4,8,12,16,20,90,94")
	s.writeStream(t, "r/angle", `"unit":"deg"`, "500,2500", "170,-170")
	s.writeStream(t, "Digital 1", "", "0,2000", "0,15")
	const both = "join?prefix=r/&rate=1000000"
	s.expectRows(t, map[string]string{
		"raw?stream=Digital 1&rate=1000000":       "0,0 1000,0 2000,15",
		both:                                      "0,,2 1000,175,10 2000,-175,18 9000,,92",
		both + "&interpolation=linear":            "0,,0 1000,175,10 2000,-175,20 9000,,90",
		both + "&interpolation=mean":              "0,170,2 1000,170,10 2000,-170,18 3000,-170, 9000,,92",
		both + "&start=1000&end=1001":             "1000,175,10",
		both + "&interpolation=previous&end=3000": "0,,0 1000,170,8 2000,170,20",
		both + "&max_gap=7us&start=7000":          "7000,,70 8000,,80 9000,,92",
		`raw?quantity=unwrap("r/angle") + "r/fast"&rate=1000000&tolerance=500&max_gap=2us`: "1000,187.5 2000,210",
	})
	s.expectRefusals(t, map[string]string{
		"join?prefix=r/&rate=0":                                  "expected samples per second",
		"join?prefix=r/&interpolation=linear":                    "requires rate",
		both + "&interpolation=cubic":                            "expected auto, mean",
		`raw?quantity=unwrap("r/angle") + "r/fast"&rate=1000000`: "pass a tolerance",
	})
}

func testTimeUnitOfDeletion(t *testing.T, s *testServer) {
	s.writeStream(t, "trimmed/recent", "", "1700000000000000000,1700000001000000000", "1,2")
	s.writeStream(t, "trimmed/relative", "", "0,2000000000", "1,2")
	const deletion = "DELETE /v1/points?stream=trimmed/recent&start=1700000000001"
	for _, end := range []string{"1700000002000", "now"} {
		status, reply := s.send(t, deletion+"&end="+end, "")
		require.Equal(t, http.StatusBadRequest, status, reply)
		require.Contains(t, reply, "pass time_unit=ms")
	}
	s.writeStream(t, "trimmed/unsynchronized", "", "0,1700000000000000000", "1,2")
	for _, stream := range []string{"trimmed/recent", "trimmed/unsynchronized"} {
		for _, start := range []string{"2024", "20240131", "31012024", "20240131120000"} {
			status, reply := s.send(t, "DELETE /v1/points?end=now&stream="+stream+"&start="+start, "")
			require.Equal(t, http.StatusBadRequest, status, reply)
			require.Contains(t, reply, "pass a date such as 2024-01-31")
		}
	}
	s.expectReply(t, deletion+"&end=1700000002000&time_unit=ms", "", `{"stream_count":1}`)
	s.expectReply(t, "DELETE /v1/points?stream=trimmed/relative&start=1700000000&end=3000000000", "", `{"stream_count":1}`)
	s.expectRows(t, map[string]string{
		"raw?stream=trimmed/recent":   "1700000000000000000,1",
		"raw?stream=trimmed/relative": "0,1",
	})
}

func testTimeUnit(t *testing.T, s *testServer) {
	s.writeStream(t, "t/recent", "", "1700000000000000000,1700000001000000000", "1,2")
	s.writeStream(t, "t/relative", "", "0,2000000000", "1,2")
	_, reply := s.send(t, "POST /v1/snapshots", `{"name":"compact-date","prefix":"t/recent","start":20231114,"end":20231115}`)
	require.Contains(t, reply, "is in 1970")
	s.expectRows(t, map[string]string{
		"raw?stream=t/recent&start=1700000000001&end=1700000002000&time_unit=ms": "1700000001000000000,2",
		"raw?stream=t/recent&start=2023-11-14&end=1700000000.5&time_unit=s":      "1700000000000000000,1",
		"nearest?stream=t/recent&time=1700000001000000&time_unit=us":             "t/recent,1700000001000000000,2",
		"raw?stream=t/recent&end=1700000002000&time_unit=ns":                     "",
		"raw?stream=t/relative&start=1700000000":                                 "2000000000,2",
	})
	s.expectRefusals(t, map[string]string{
		"windows?stream=t/recent&start=1700000000000&end=1700000002000&max_windows=9": "pass time_unit=ms",
		`raw?quantity=2 * "t/recent"&end=1700000002`:                                  "pass time_unit=s",
		"nearest?stream=t/recent&time=1700000001000000":                               "pass time_unit=us",
		"raw?stream=t/recent&end=1700000002000&time_unit=s":                           "outside the years",
		"raw?stream=t/recent&start=20231114":                                          "pass a date such as",
		"raw?stream=t/recent&time_unit=h":                                             "expected s, ms, us or ns",
	})
}
