package httpapi

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

// writeSignal writes the values of signal at the times from 0 to pointCount-1.
func (s *testServer) writeSignal(t *testing.T, name, tags string, pointCount int, signal func(index int) int) {
	var times, values []string
	for index := range pointCount {
		times = append(times, strconv.Itoa(index))
		values = append(values, strconv.Itoa(signal(index)))
	}
	s.writeStream(t, name, tags, strings.Join(times, ","), strings.Join(values, ","))
}

// newPulse returns the signal that is inside in [start, end), and otherwise outside.
func newPulse(start, end, inside, outside int) func(int) int {
	return func(index int) int {
		if index >= start && index < end {
			return inside
		}
		return outside
	}
}

// expectWarnings compares the warnings of each query, which have the form CODE,NAME,COUNT and are separated by spaces.
func (s *testServer) expectWarnings(t *testing.T, expectedByQuery map[string]string) {
	t.Helper()
	for query, expected := range expectedByQuery {
		status, reply := s.send(t, escapeQuery(query), "")
		require.Equal(t, http.StatusOK, status, reply)
		var document struct {
			Warnings []series.Warning `json:"warnings"`
		}
		require.NoError(t, json.Unmarshal([]byte(reply), &document))
		var actual []string
		for _, warning := range document.Warnings {
			actual = append(actual, fmt.Sprintf("%s,%s,%d", warning.Code, warning.Name, warning.Count))
		}
		assert.Equal(t, expected, strings.Join(actual, " "), query)
	}
}

func (s *testServer) fetchWarningHeader(t *testing.T, query string) string {
	response, err := http.Get(s.url + strings.TrimPrefix(escapeQuery(query), "GET "))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	return response.Header.Get("Phasordb-Warning")
}

func testCalibration(t *testing.T, s *testServer) {
	const factors = `"scale":"10","angle_offset":"1.5707963267948966",`
	s.writeStream(t, "k/V.magnitude", factors+`"unit":"V","nominal":"100"`, "1,2", "10,5")
	s.writeStream(t, "k/V.angle", factors+`"unit":"deg"`, "1,2", "90,-120")
	s.writeStream(t, "k/I.real", factors+`"unit":"A"`, "1", "3")
	s.writeStream(t, "k/I.imaginary", factors+`"unit":"A"`, "1", "4")
	s.writeStream(t, "k/analog", `"kind":"analog","scale":"-2","offset":"1"`, "1,2", "3,-3")
	s.writeStream(t, "k/foreign", `"scale":"celsius","offset":"7"`, "1", "3")
	s.writeStream(t, "k/invalid", `"unit":"V","scale":"2,5"`, "1", "3")
	s.expectRows(t, map[string]string{
		`raw?stream=k/V.magnitude`:                                      "1,10 2,5",
		`raw?quantity=per_unit("k/V.magnitude")`:                        "1,1 2,0.5",
		`raw?quantity="k/V.angle"`:                                      "1,0 2,150",
		`join?quantity="k/I.real"&quantity="k/I.imaginary"`:             "1,40,-30",
		`raw?quantity=real_power("k/V", "k/I")`:                         "1,4000",
		`raw?quantity="k/analog" + "k/foreign"`:                         "1,-2",
		`excursions?stream=k/analog&above=6`:                            "k/analog,2,2,1,7",
		`excursions?stream=k/V.magnitude&below=0.9&relative_to=nominal`: "k/V.magnitude,2,2,1,50,100,0.5",
		`excursions?stream=k/V.magnitude&below=0.9&relative_to=median`:  "k/V.magnitude,2,2,1,50,100,0.5",
	})
	_, reply := s.send(t, escapeQuery(`streams?quantity=magnitude("k/V")`), "")
	assert.Contains(t, reply, `"tags":{"unit":"V"}`)
	s.expectRefusals(t, map[string]string{`raw?quantity="k/invalid"`: "has the tag scale="})
}

func testTransformerSides(t *testing.T, s *testServer) {
	s.writeStream(t, "x/V.magnitude", `"unit":"kV"`, "1", "10")
	s.writeStream(t, "x/V.angle", `"unit":"deg"`, "1", "0")
	s.writeStream(t, "x/I.magnitude", `"unit":"A","side":"secondary","ratio":"400","nominal":"4"`, "1", "2")
	s.writeStream(t, "x/I.angle", `"unit":"deg","side":"secondary","ratio":"400"`, "1", "60")
	s.writeStream(t, "x/primary", `"unit":"A"`, "1", "100")
	s.writeStream(t, "x/unknown", `"unit":"A","side":"secondary"`, "1", "1")
	s.expectRows(t, map[string]string{
		`raw?quantity=real_power("x/V", "x/I")`:          "1,4000000",
		`raw?quantity=-"x/I.magnitude" + "x/primary"`:    "1,-700",
		`raw?quantity="x/I.magnitude" + "x/I.magnitude"`: "1,4",
		`raw?quantity=per_unit("x/I.magnitude")`:         "1,0.5",
	})
	s.expectRefusals(t, map[string]string{`raw?quantity="x/primary" + "x/unknown"`: "needs the tag ratio"})
}

func testRectangularSags(t *testing.T, s *testServer) {
	const tags = `"unit":"V","nominal":"100","kind":`
	s.writeStream(t, "m/A.real", tags+`"real"`, "1,2,3,4", "100,-30,0,-100")
	s.writeStream(t, "m/A.imaginary", tags+`"imaginary"`, "1,2,3,4", "0,40,0,0")
	s.writeStream(t, "m/B.magnitude", tags+`"magnitude"`, "1,2,3,4", "100,100,0,70")
	s.writeStream(t, "m/status", "", "1,2,3,4", "0,0,32768,0")
	const sags = "m/A.magnitude,2,2,1,50,100,0.5 m/B.magnitude,4,4,1,70,100,0.7"
	s.expectRows(t, map[string]string{
		"excursions?prefix=m/&tag=kind=magnitude&below=0.9&relative_to=nominal": sags,
		"excursions?prefix=m/&tag=unit=V&below=0.9&relative_to=median":          sags,
		"excursions?prefix=m/A&tag=kind=magnitude&below=90":                     "m/A.magnitude,2,2,1,50",
		"excursions?stream=m/A.real&stream=m/A.imaginary&below=-50":             "m/A.real,4,4,1,-100",
	})
}

func testLongExcursions(t *testing.T, s *testServer) {
	for prefix, tags := range map[string]string{"l/": `"nominal":"100"`, "untagged/": ""} {
		s.writeSignal(t, prefix+"early", tags, 1024, newPulse(0, 800, 50, 100))
		s.writeSignal(t, prefix+"late", tags, 1024, newPulse(100, 1024, 50, 100))
		s.writeSignal(t, prefix+"middle", tags, 1024, newPulse(100, 900, 50, 100))
	}
	s.writeSignal(t, "l/short swell", "", 1024, newPulse(100, 400, 150, 100))
	s.writeStream(t, "l/years later", "", "1700000000000000000", "100")
	s.writeSignal(t, "untagged/swell", "", 1024, newPulse(100, 1024, 150, 100))
	s.writeSignal(t, "long swell", `"nominal":"100"`, 1024, newPulse(100, 1024, 150, 100))
	s.writeSignal(t, "tagged swell", `"nominal":"101"`, 1024, newPulse(0, 100, 150, 100))
	s.writeSignal(t, "filler/V", "", 1024, newPulse(0, 600, 9999, 100))
	s.writeSignal(t, "filler/status", "", 1024, newPulse(0, 600, 0x8000, 0))
	const sags = "excursions?below=0.9&relative_to=median"
	s.expectRows(t, map[string]string{
		sags + "&prefix=l/":                                         "l/early,0,799,800,50,100,0.5 l/late,100,1023,924,50,100,0.5 l/middle,100,899,800,50,100,0.5",
		sags + "&stream=tagged swell":                               "",
		sags + "&stream=filler/V":                                   "",
		"excursions?above=1.1&relative_to=median&stream=long swell": "long swell,100,1023,924,150,100,1.5",
	})
	const advice = "cannot tell which is normal; set its tag nominal"
	s.expectRefusals(t, map[string]string{
		sags + "&stream=untagged/early": advice, sags + "&stream=untagged/late": advice, sags + "&stream=untagged/middle": advice,
		"excursions?above=1.1&relative_to=median&stream=untagged/swell": advice,
	})
}

func testWarnings(t *testing.T, s *testServer) {
	s.writeStream(t, "w/flagged/V", `"unit":"V"`, "1,2", "100,100")
	s.writeStream(t, "w/flagged/status", "", "1,2", `-32768,"NaN"`)
	s.writeStream(t, "w/late/V", `"unit":"V"`, "100", "100")
	s.writeStream(t, "w/nan/V", `"unit":"V"`, "1", `"NaN"`)
	s.writeStream(t, "w/normal/V", `"unit":"V"`, "1", "100")
	s.writeStream(t, "w/zero/V", `"unit":"V"`, "1", "0")
	s.writeStream(t, "signed/V", "", "3", "100")
	s.writeStream(t, "signed/status", "", "1,2,3,4,5", "-32768,-1,0,8191,8192")
	s.writeSignal(t, "many/V", "", 50_000, newPulse(0, 0, 0, 100))
	s.writeSignal(t, "many/status", "", 50_000, func(index int) int { return newPulse(1234, 31_234, 0x2000, 0)(index) | index%7 })
	s.expectWarnings(t, map[string]string{
		"excursions?prefix=w/&tag=unit=V&end=50&below=0.9&relative_to=median": "bad_status,w/flagged/status,2 not_evaluated,w/flagged/V,0 " +
			"not_evaluated,w/late/V,0 not_evaluated,w/nan/V,0 not_evaluated,w/zero/V,0",
		"excursions?stream=w/unknown&stream=w/normal/V&below=1": "not_evaluated,w/unknown,0",
		"excursions?prefix=unknown/&below=1":                    "not_evaluated,,0",
		`excursions?quantity=q="w/zero/V" / "w/zero/V"&below=1`: "not_evaluated,q,0",
		"excursions?stream=signed/V&below=1":                    "bad_status,signed/status,3",
		"excursions?stream=many/V&below=1":                      "bad_status,many/status,30000",
		"excursions?stream=many/V&below=1&exclude_status=4":     "bad_status,many/status,21428",
	})
	assert.Contains(t, s.fetchWarningHeader(t, `raw?quantity=2*"many/V"&format=arrow`), "omitted the 30000 samples that many/status flags")
	s.expectRows(t, map[string]string{`raw?quantity=2*"w/flagged/V"`: "", "raw?stream=w/flagged/V": "1,100 2,100"})
}

func testPartialSnapshotCoverage(t *testing.T, s *testServer) {
	s.writeStream(t, "partial/V", "", "10,20,30", "100,50,50")
	status, reply := s.send(t, "POST /v1/snapshots", `{"name":"part","prefix":"partial/","start":"10","end":"25"}`)
	require.Equal(t, http.StatusOK, status, reply)
	const search, message = "excursions?stream=partial/V&snapshot=part&below=90", "exceeds that of the partial snapshot"
	s.expectRows(t, map[string]string{search: "partial/V,20,20,1,50", search + "&start=10&end=25": "partial/V,20,20,1,50"})
	s.expectRefusals(t, map[string]string{
		search + "&end=26": message, search + "&start=9": message, search + "&start=25": message,
		"completeness?stream=partial/V&snapshot=part&rate=1e8&end=40": message,
	})
	assert.Contains(t, s.fetchWarningHeader(t, "raw?stream=partial/V&snapshot=part&end=40"), message)
	const nearest = "nearest?stream=partial/V&snapshot=part&time="
	assert.Contains(t, s.fetchWarningHeader(t, nearest+"25"), message)
	assert.Contains(t, s.fetchWarningHeader(t, nearest+"9"), message)
	assert.Empty(t, s.fetchWarningHeader(t, nearest+"24"))
	view, err := s.client.OpenSnapshot(t.Context(), "part")
	require.NoError(t, err)
	_, err = view.Excursions(t.Context(), []series.StreamID{series.IDFromName("partial/V")}, series.Interval{End: 40}, series.Threshold{})
	require.ErrorContains(t, err, message)
}

func testChangedTags(t *testing.T, s *testServer) {
	s.writeStream(t, "retagged/a", `"nominal":"1"`, "10", "1")
	s.writeStream(t, "retagged/b", `"nominal":"2"`, "10", "1")
	status, reply := s.send(t, "POST /v1/snapshots", `{"name":"whole"}`)
	require.Equal(t, http.StatusOK, status, reply)
	s.expectReply(t, "PATCH /v1/streams?prefix=retagged/", `{"tags":{"nominal":"2"}}`, `{"stream_count":2}`)
	const query = "changes?prefix=retagged/&since=whole&start=0&end=100"
	s.expectRows(t, map[string]string{query: "retagged/a,0,100"})
	s.expectWarnings(t, map[string]string{query: "tags_changed,retagged/a,0"})
}

func testStatusInPartialSnapshots(t *testing.T, s *testServer) {
	createSnapshot := func(name, selection string) {
		status, reply := s.send(t, "POST /v1/snapshots", fmt.Sprintf(`{"name":%q,%s}`, name, selection))
		require.Equal(t, http.StatusOK, status, reply)
	}
	s.writeStream(t, "event/V", `"unit":"V"`, "1,2,3", "100,0,100")
	createSnapshot("without-status", `"prefix":"event/"`)
	s.writeStream(t, "event/status", "", "1,2,3", "0,32768,0")
	s.writeStream(t, "event/I", `"unit":"A"`, "1", "5")
	s.writeStream(t, "event/V A/B", `"unit":"V"`, "1,2,3", "100,0,100")
	s.writeStream(t, "event/mistagged", `"unit":"V","status_stream":"unknown"`, "1", "100")
	createSnapshot("filtered", `"prefix":"event/","tags":{"unit":"V"}`)
	createSnapshot("listed", `"streams":["event/V"]`)
	createSnapshot("ambiguous", `"streams":["event/V A/B"]`)
	const search = "excursions?stream=event/V&below=90&snapshot="
	s.expectRows(t, map[string]string{search + "filtered": "", search + "listed": "", "raw?stream=event/I&snapshot=filtered": ""})
	s.expectWarnings(t, map[string]string{
		search + "filtered": "bad_status,event/status,1", search + "listed": "bad_status,event/status,1",
		search + "without-status": "partial_snapshot,event/status,0",
	})
	s.expectRefusals(t, map[string]string{"excursions?stream=event/V A/B&below=90&snapshot=ambiguous": "whether that is its status stream"})
	view, err := s.client.OpenSnapshot(t.Context(), "without-status")
	require.NoError(t, err)
	var warnings []series.Warning
	for part, err := range view.ScanExcursions(t.Context(), []series.StreamID{series.IDFromName("event/V")}, series.AllTime, series.Threshold{}) {
		require.NoError(t, err)
		warnings = append(warnings, part.Warnings...)
	}
	require.Len(t, warnings, 1)
	assert.Equal(t, series.WarningPartialSnapshot, warnings[0].Code)
}

func testTimeQualityNeedsNoStatus(t *testing.T, s *testServer) {
	s.writeStream(t, "device/time_quality", `"kind":"time_quality"`, "1,2", "0,15")
	s.writeStream(t, "device/station/status", `"kind":"status"`, "1,2", "0,32768")
	s.writeStream(t, "device/station/frequency", `"kind":"frequency"`, "1,2", "50,0")
	s.expectRows(t, map[string]string{"join?prefix=device/&exclude_status=bad": "1,50,0,0 2,,32768,15"})
}

func testCommentsAreRefused(t *testing.T, s *testServer) {
	s.writeStream(t, "comment//*V", "", "1", "8")
	s.expectRows(t, map[string]string{`raw?quantity="comment//*V"/2`: "1,4"})
	s.expectRefusals(t, map[string]string{`raw?quantity="comment//*V"//2`: "not operators", `raw?quantity="comment//*V"/*2*/`: "not operators"})
}

func testComtradeOfOneStream(t *testing.T, s *testServer) {
	s.writeStream(t, "record/V", `"kind":"analog","unit":"V","scale":"2","offset":"3","side":"secondary","ratio":"600"`, "1000000000", "60")
	for query, patterns := range map[string][]string{
		"raw?stream=record/V":              {`,value,,,V,2,3,.*,600,1,S`},
		`raw?quantity="record/V"`:          {`,value,,,V,1,0,.*,600,1,S`},
		"windows?stream=record/V&width=1s": {`,count,,,\w*,1,0,.*,P`, `,mean,,,V,2,3,.*,600,1,S`, `,stddev,,,V,2,0,.*,600,1,S`},
	} {
		_, reply := s.send(t, escapeQuery(query+"&format=comtrade"), "")
		for _, pattern := range patterns {
			assert.Regexp(t, pattern, reply, query)
		}
	}
}
