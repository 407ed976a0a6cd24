package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	influxdb2 "github.com/influxdata/influxdb-client-go/v2"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

// expectPoints compares all points under prefix with lines of the form "NAME,TIME,VALUE".
func (s *testServer) expectPoints(t *testing.T, prefix string, expected ...string) {
	t.Helper()
	s.expectReply(t, "GET /v1/batch/raw?format=csv&time_format=ns&prefix="+prefix, "",
		"name,time,value\n"+strings.Join(expected, "\n")+"\n")
}

func (s *testServer) writeLines(t *testing.T, path, lines string, expectedStatus int) string {
	t.Helper()
	status, reply := s.send(t, "POST "+path, lines)
	require.Equal(t, expectedStatus, status, reply)
	return reply
}

func testInfluxClient(t *testing.T, s *testServer) {
	options := influxdb2.DefaultOptions().SetUseGZip(true).SetPrecision(time.Millisecond).SetLogLevel(0)
	influx := influxdb2.NewClientWithOptions(s.url, "", options)
	defer influx.Close()
	node := influxdb2.NewClient(s.cluster.Processes(localcluster.RoleNode)[0].HTTPURL, "")
	defer node.Close()
	health, err := node.Health(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, "pass", health.Status)

	writer := influx.WriteAPIBlocking("", "grid")
	tags, fields := map[string]string{"site": "a/b c", "bus": "1"}, map[string]any{"f": 59.99, "locked": true, "stat": 2048}
	require.NoError(t, writer.WritePoint(t.Context(), influxdb2.NewPoint("pmu", tags, fields, time.UnixMilli(5))))
	require.NoError(t, writer.WriteRecord(t.Context(), `pmu,site=a/b\ c,bus=1 f=60 6`))
	require.ErrorContains(t, writer.WriteRecord(t.Context(), `pmu,site=a/b\ c,bus=1 f=61 7`, `pmu note="text" 7`), "partial write")
	const prefix = "grid/pmu/bus=1/site=a%2Fb c/"
	s.expectReply(t, "GET /v1/join?prefix=grid/&tag=bus=1&format=csv&time_format=ns", "",
		"time,"+prefix+"f,"+prefix+"locked,"+prefix+"stat\n5000000,59.99,1,2048\n6000000,60,,\n7000000,61,,\n")
}

func testInfluxOrganizations(t *testing.T, s *testServer) {
	const path = "/api/v2/write?bucket=shared&org="
	s.writeLines(t, path+"north", "m f=1 1", http.StatusNoContent)
	s.writeLines(t, path+"south", "m g=2 1", http.StatusNoContent)
	s.writeLines(t, path+"south", "m f=3 1", http.StatusNoContent)
	s.writeLines(t, path+"north", "m g=4 1", http.StatusNoContent)
	s.writeLines(t, path, "m f=5 1", http.StatusNoContent)
	s.writeLines(t, "/write?db=org=north/shared", "m f=6 1", http.StatusBadRequest)
	s.expectPoints(t, "org=north/shared/", "org=north/shared/m/f,1,1", "org=north/shared/m/g,1,4")
	s.expectPoints(t, "org=south/shared/", "org=south/shared/m/f,1,3", "org=south/shared/m/g,1,2")
	s.expectPoints(t, "shared/", "shared/m/f,1,5")
	s.expectRows(t, map[string]string{"latest?tag=influx_org=south&contains=/m/g": "org=south/shared/m/g,1,2"})
	s.writeLines(t, path+"north", "limit,"+formatList("k%d=v", series.MaxTagCount)+" f=1 1", http.StatusNoContent)

	const id = "0f8fad5b-d9cb-469f-a165-70867728950e"
	s.writeLines(t, "/write?db=suffix", "a f@"+id+"=1 1\nb f@"+id+"=2 1", http.StatusNoContent)
	s.expectPoints(t, "suffix/", "suffix/a/f%40"+id+",1,1", "suffix/b/f%40"+id+",1,2")
}

func testInfluxPartialWrites(t *testing.T, s *testServer) {
	lines := []string{
		"m a=1,note=\"two\nlines\",b=2 1",
		"m a=3,large=9007199254740993i 2",
		"m a=9,unstored=9,broken= 3",
		"m a=9 9223372036854775807",
		"m a=9 soon",
		"m,k=1,k=2 a=9 4",
		"m,k=\u0085 a=9 4",
		"m a=4," + strings.Repeat("x", series.MaxNameBytes) + "=9 5",
		"m b=5 6",
	}
	var actual struct {
		Error       string `json:"error"`
		MayBeStored bool   `json:"may_be_stored"`
	}
	for database, path := range map[string]string{"partial1": "/write?db=", "partial2": "/api/v2/write?bucket="} {
		reply := s.writeLines(t, path+database, strings.Join(lines, "\n"), http.StatusBadRequest)
		require.NoError(t, json.Unmarshal([]byte(reply), &actual))
		require.Regexp(t, `^partial write: .*entry 1: field "note": a string .* dropped=8$`, actual.Error)
		require.True(t, actual.MayBeStored)
		a, b := database+"/m/a", database+"/m/b"
		s.expectPoints(t, database, a+",1,1", a+",2,3", a+",5,4", b+",1,2", b+",6,5")
	}
	s.expectReply(t, "GET /v1/streams?contains=unstored", "", `{"match_count":0,"streams":[]}`)

	reply := s.writeLines(t, "/write", "# CONTEXT-DATABASE:d\n\nm a=", http.StatusBadRequest)
	require.NoError(t, json.Unmarshal([]byte(reply), &actual))
	require.Regexp(t, "^unable to parse entry 1: at line 3", actual.Error)
	require.False(t, actual.MayBeStored)
}

func testInfluxPolicies(t *testing.T, s *testServer) {
	s.writeLines(t, "/write?db=policies", "m f=1 1", http.StatusNoContent)
	s.writeLines(t, "/write?db=policies&rp=autogen", "m f=2 2", http.StatusNoContent)
	s.writeLines(t, "/write?db=policies&rp=hourly", "m f=3 1", http.StatusNoContent)
	s.writeLines(t, "/api/v2/write?bucket=policies/hourly", "m f=4 2", http.StatusNoContent)
	s.expectPoints(t, "policies/",
		"policies/m/f,1,1", "policies/m/f,2,2", "policies/rp=hourly/m/f,1,3", "policies/rp=hourly/m/f,2,4")

	const file = "# DDL\nCREATE DATABASE dump WITH NAME autogen\n# DML\n" +
		"# CONTEXT-DATABASE:dump\n# CONTEXT-RETENTION-POLICY:autogen\nm f=1 1\n" +
		"# CONTEXT-DATABASE: dump\r\n# CONTEXT-RETENTION-POLICY:hourly\n# writing tsm data\nm f=2 1"
	require.Contains(t, s.writeLines(t, "/write?db=dump&rp=one", file, http.StatusBadRequest), "would merge")
	s.writeLines(t, "/write", file, http.StatusNoContent)
	s.writeLines(t, "/write?db=dump2", file, http.StatusNoContent)
	s.expectPoints(t, "dump", "dump/m/f,1,1", "dump/rp=hourly/m/f,1,2", "dump2/m/f,1,1", "dump2/rp=hourly/m/f,1,2")
}

func testInfluxPrecisions(t *testing.T, s *testServer) {
	s.writeLines(t, "/write?db=units&precision=m", "m f=1 -2", http.StatusNoContent)
	s.writeLines(t, "/write?db=units&precision=h", "m f=2 3", http.StatusNoContent)
	s.writeLines(t, "/write?db=units&precision=h", "m f=3 1700000000", http.StatusBadRequest)
	s.expectPoints(t, "units/", "units/m/f,-120000000000,1", "units/m/f,10800000000000,2")
}

func TestRetryableInfluxErrorsHaveAStatusThatTelegrafRetries(t *testing.T) {
	handler := handlerFunc(func(http.ResponseWriter, *http.Request) error {
		return series.Errorf(series.CodeJournalFull, "full")
	})
	for path, expected := range map[string]int{"/write": 503, "/api/v2/write": 429, "/v1/write": 429} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodPost, path, nil))
		require.Equal(t, expected, response.Code, path)
		require.Equal(t, "1", response.Header().Get("Retry-After"))
	}
}

func getStreamName(t *testing.T, query, line string) string {
	parameters, err := url.ParseQuery(query)
	require.NoError(t, err)
	section := lineSection{bucket: parseBucket(parameters), lines: []byte(line)}
	runs, err := newLineParser(1, time.Now(), new(writeMeter)).parseSections([]lineSection{section})
	require.NoError(t, err)
	require.Len(t, runs, 1, line)
	return runs[0].Stream.Name
}

func TestNamesUnderTheDefaultPolicyContainBucketAndMeasurementAsSent(t *testing.T) {
	for _, query := range []string{"db=d", "db=d/e", "bucket=d", "bucket=d/", "bucket=d/autogen"} {
		_, bucket, _ := strings.Cut(query, "=")
		for _, measurement := range []string{"m", "km/h", "%", "autogen"} {
			require.Equal(t, bucket+"/"+measurement+"/k=v/f", getStreamName(t, query, measurement+",k=v f=1"))
		}
	}
}

func TestDifferentInfluxSeriesHaveDifferentNames(t *testing.T) {
	tokens := []string{"m", "/", "autogen", "rp=m", "k=v", "k%3Dv", "k%253Dv", "%2F", "%"}
	measurements := map[string]bool{}
	for _, first := range tokens {
		for _, second := range append(tokens, "") {
			for _, third := range append(tokens, "") {
				measurements[first+second+third] = true
			}
		}
	}
	seriesByName := map[string]string{}
	for _, bucket := range []string{"d", "d/", "d/autogen", "d/m", "d/m/m", "d/autogen/m"} {
		for measurement := range measurements {
			for _, rest := range []string{" f=1", " m/f=1", ",k=v f=1", ",rp=m f=1", ",k=v/m f=1", ` k\=v/f=1`} {
				description := fmt.Sprintf("%q in bucket %q", measurement+rest, bucket)
				name := getStreamName(t, "bucket="+bucket, measurement+rest)
				require.Empty(t, seriesByName[name], "%s has the same name %q", description, name)
				seriesByName[name] = description
			}
		}
	}
}

func FuzzLineProtocolYieldsValidRuns(f *testing.F) {
	f.Add("m,b=2,a=1 x=1,y=2i 5\nm,a=1,b=2 x=t\nm z=1,y=\n")
	f.Add("# CONTEXT-DATABASE:d\nm x=1,y=\"a\"\n")
	f.Fuzz(func(t *testing.T, text string) {
		sections, _ := splitSections([]byte(text), influxBucket{})
		runs, _ := newLineParser(time.Second, time.Now(), new(writeMeter)).parseSections(sections)
		for _, run := range runs {
			require.NoError(t, run.Stream.Validate())
			require.NoError(t, batch.ValidateTimes(run.Points.Times))
			require.NotEmpty(t, run.Points.Times)
			require.Len(t, run.Points.Values, len(run.Points.Times))
		}
	})
}
