package httpapi

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

func TestAPI(t *testing.T) {
	server := startTestServer(t, localcluster.Config{NodeCount: 3})
	for name, test := range map[string]func(*testing.T, *testServer){
		"RoundTripIsExact": testRoundTripIsExact, "Queries": testQueries, "Deletes": testDeletes,
		"InvalidWritesStoreNothing": testInvalidWritesStoreNothing, "InvalidQueriesNameTheCause": testInvalidQueriesNameTheCause,
		"InfluxClient": testInfluxClient, "BatchOfShortAndLongStreams": testBatchOfShortAndLongStreams,
		"LargestValidWritesAreNotRefused": testLargestValidWritesAreNotRefused,
		"InfluxPartialWrites":             testInfluxPartialWrites, "InfluxOrganizations": testInfluxOrganizations, "InfluxPolicies": testInfluxPolicies,
		"InfluxPrecisions": testInfluxPrecisions, "MisplacedParametersAreRefused": testMisplacedParametersAreRefused,
	} {
		t.Run(name, func(t *testing.T) { test(t, server) })
	}
	t.Run("RequestsWaitOutATakeover", func(t *testing.T) { testRequestsWaitOutATakeover(t, server) })
}

func testRoundTripIsExact(t *testing.T, s *testServer) {
	const points = `"times":[-9223372036854775808,-1,0,1484119757366666653,1484119757366666654,1484119757366666655,9223372036854775806],` +
		`"values":[-0.0,5e-324,1.7976931348623157e+308,0.30000000000000004,"NaN","Infinity","-Infinity"]}`
	s.expectReply(t, "POST /v1/write", `{"streams":[{"name":"exact",`+points+`]}`, `{"point_count":7}`)
	s.expectReply(t, "GET /v1/raw?stream=exact", "", "{"+points)
	s.expectReply(t, "GET /v1/raw?stream=exact&start=2017-01-11T07:29:17.366666653Z&end=1484119757366666655&format=csv", "",
		"time,value\n2017-01-11T07:29:17.366666653Z,0.30000000000000004\n2017-01-11T07:29:17.366666654Z,NaN\n")
}

// A permanent refusal would also fail the queued writes of other requests, which
// share the Writer, so it must split every valid write within the limits of a node.
func testLargestValidWritesAreNotRefused(t *testing.T, s *testServer) {
	tags := map[string]string{}
	for index := range series.MaxTagCount {
		tags[fmt.Sprintf("%0*d", series.MaxTagKeyBytes, index)] = strings.Repeat("v", series.MaxTagValueBytes)
	}
	owner := s.client.Owners()[0]
	listStreams := func(prefix string, count int, tags map[string]string) (streams []series.Stream) {
		for index := 0; len(streams) < count; index++ {
			stream := series.Named(fmt.Sprint("largest/", prefix, index))
			if stream.Tags = tags; s.client.OwnerOf(stream.ID) == owner {
				streams = append(streams, stream)
			}
		}
		return streams
	}
	writer := s.client.NewWriter(client.WriterOptions{})
	defer writer.Close()
	for name, test := range map[string]struct {
		streams    []series.Stream
		frameCount int
	}{
		"layout bytes":   {listStreams("tagged", 120, tags), 1},
		"layout columns": {listStreams("wide", 1<<14+1, nil), 1},
		"block":          {listStreams("long", 1, nil), batch.MaxPoints + 1},
	} {
		times := make([]int64, test.frameCount)
		for index := range times {
			times[index] = int64(index) | int64(index%2)<<62 // The longest varints.
		}
		set, err := writer.NewStreamSet(test.streams)
		if err != nil {
			t.Fatal(err)
		}
		ack, err := set.Write(t.Context(), times, slices.Repeat([]float64{0.1}, len(times)*len(test.streams)))
		if err == nil {
			err = ack.Wait(t.Context())
		}
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func testQueries(t *testing.T, s *testServer) {
	const id = "00000000-0000-0000-0000-000000000007"
	s.expectReply(t, "POST /v1/write", `{"streams": [
		{"name": "q/a", "tags": {"unit": "V"}, "times": [30, 10, "20", 60, 10], "values": [3, 9, 1, "NaN", 5]},
		{"name": "q/b", "id": "`+id+`", "times": [11, 40], "values": [7, 8]}]}`, `{"point_count":7}`)
	b := "q/b@" + id
	for query, expected := range map[string]string{
		"raw?stream=q/a&start=10&end=30": `{"times":[10,20],"values":[5,1]}`,
		"raw?id=" + id:                   `{"times":[11,40],"values":[7,8]}`,
		"raw?stream=unknown":             `{"times":[],"values":[]}`,
		"windows?stream=q/a&start=5&end=100&width=20": `{"times":[5,25,45],"count":[2,1,0],"min":[1,3,"NaN"],"mean":[3,3,"NaN"],` +
			`"max":[5,3,"NaN"],"stddev":[2,0,"NaN"],"non_finite":[0,0,1]}`,
		"windows?stream=q/a&end=31&width=25&format=csv&time_format=ns": "time,count,min,mean,max,stddev,non_finite\n0,2,1,3,5,2,0\n25,1,3,3,3,0,0\n",
		"windows?id=" + id + "&max_windows=1":                          `{"width":64,"times":[0],"count":[2],"min":[7],"mean":[7.5],"max":[8],"stddev":[0.5],"non_finite":[0]}`,
		"join?prefix=q/&tolerance=1&end=40":                            `{"times":[10,20,30],"streams":[{"name":"q/a","values":[5,1,3]},{"name":"` + b + `","values":[7,null,null]}]}`,
		"batch/raw?stream=x&stream=q/a&stream=y&end=11":                `{"streams":[{"name":"x","times":[],"values":[]},{"name":"q/a","times":[10],"values":[5]},{"name":"y","times":[],"values":[]}]}`,
		"batch/raw?prefix=q/&end=12&format=csv&time_format=ns":         "name,time,value\nq/a,10,5\n" + b + ",11,7\n",
		"batch/windows?prefix=none/&width=1s":                          `{"streams":[]}`,
		"earliest?prefix=q/":                                           `{"streams":[{"name":"q/a","time":10,"value":5},{"name":"` + b + `","time":11,"value":7}]}`,
		"latest?stream=q/a&stream=x":                                   `{"streams":[{"name":"q/a","time":60,"value":"NaN"},{"name":"x","time":null,"value":null}]}`,
		"nearest?stream=q/a&time=20&direction=backward":                `{"streams":[{"name":"q/a","time":10,"value":5}]}`,
		"excursions?prefix=q/&below=4":                                 `{"excursions":[{"name":"q/a","first":20,"last":30,"count":2,"extreme":1}]}`,
		"excursions?prefix=q/b&above=0&max_gap=28&format=csv&time_format=ns": "name,first,last,count,extreme\n" +
			b + ",11,11,1,7\n" + b + ",40,40,1,8\n",
		"join?prefix=q/&tolerance=25&format=csv&time_format=ns": "time,q/a," + b + "\n10,5,7\n20,1,\n30,3,8\n60,NaN,\n",
		"completeness?stream=q/a&rate=1e8": `{"streams":[{"name":"q/a","expected":6,"received":4,"non_finite":1,"gap_count":1,` +
			`"gaps":[{"start":31,"end":60,"missing":2}]}]}`,
		"streams?prefix=q/&tag=unit=V":          `{"match_count":1,"streams":[{"name":"q/a","id":"` + series.IDFromName("q/a").String() + `","tags":{"unit":"V"}}]}`,
		"streams?contains=Q/&after=q/a&limit=1": `{"match_count":1,"streams":[{"name":"` + b + `","id":"` + id + `","tags":{}}]}`,
	} {
		s.expectReply(t, "GET /v1/"+query, "", expected)
	}
}

func testBatchOfShortAndLongStreams(t *testing.T, s *testServer) {
	var streams []string
	for index, count := range []int{3, 70_000, 1, 20_000, 20_000, 20_000, 20_000, 300_000} {
		var numbers []string
		for number := range count {
			numbers = append(numbers, fmt.Sprint(number))
		}
		streams = append(streams, fmt.Sprintf(`{"name":"batch/%d","times":[%s],"values":[%[2]s]}`, index, strings.Join(numbers, ",")))
	}
	expected := `{"streams":[` + strings.Join(streams, ",") + `]}`
	s.expectReply(t, "POST /v1/write", expected, `{"point_count":450004}`)
	response, err := http.PostForm(s.url+"/v1/batch/raw", url.Values{"prefix": {"batch/"}})
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if actual, err := io.ReadAll(response.Body); err != nil || strings.ReplaceAll(string(actual), "\n", "") != expected {
		t.Errorf("actual %d bytes and %v, expected the %d bytes that were written", len(actual), err, len(expected))
	}
}

func testDeletes(t *testing.T, s *testServer) {
	s.expectReply(t, "POST /v1/write", `{"streams":[{"name":"deleted","times":[1,2,3],"values":[1,2,3]}]}`, `{"point_count":3}`)
	s.expectReply(t, "DELETE /v1/points?stream=deleted&start=2&end=3", "", `{"stream_count":1}`)
	s.expectReply(t, "GET /v1/raw?stream=deleted", "", `{"times":[1,3],"values":[1,3]}`)
	s.expectReply(t, "DELETE /v1/streams?stream=deleted", "", `{"stream_count":1}`)
	s.expectReply(t, "GET /v1/streams?prefix=deleted", "", `{"match_count":0,"streams":[]}`)
}

func testInvalidWritesStoreNothing(t *testing.T, s *testServer) {
	for second, expected := range map[string]string{
		`{"name":"b","times":[1,2],"values":[1]}`:                 "2 times and 1 values",
		`{"name":"b","times":[1.5],"values":[1]}`:                 "/streams/1/times",
		`{"name":"b","times":[9223372036854775807],"values":[1]}`: "9223372036854775807",
		`{"name":"b","times":[1],"values":[null]}`:                "element 0 is null",
		`{"name":"b","times":[1],"values":[1e999]}`:               "1e999",
		`{"name":"b","times":[1],"values":[NaN]}`:                 "as the strings",
		`{"name":"b","times":[[1,2]],"values":[1]}`:               "element 0",
		`{"name":"b","time":[1],"value":[1]}`:                     "/streams/1/time",
		`{"name":"b\n","times":[1],"values":[1]}`:                 "control character",
		`{"times":[1],"values":[1]}`:                              "streams[1] has no name",
		`{"name":"b"`:                                             "at byte",
	} {
		status, reply := s.send(t, "POST /v1/write", `{"streams":[{"name":"invalid","times":[1],"values":[1]},`+second+`]}`)
		if status != http.StatusBadRequest || !strings.Contains(reply, expected) || !strings.Contains(reply, `"retryable":false,"may_be_stored":false`) {
			t.Errorf("writing %s returned %d %s, expected 400 with %q", second, status, reply, expected)
		}
	}
	s.expectReply(t, "GET /v1/streams?prefix=invalid", "", `{"match_count":0,"streams":[]}`)
}

func testMisplacedParametersAreRefused(t *testing.T, s *testServer) {
	s.writeStream(t, "misplaced", "", "1", "1")
	for line, body := range map[string]string{
		"GET /v1/latest?stream=misplaced":          `{"snapshot":"a"}`,
		"GET /v1/raw?stream=misplaced":             "start=2",
		"POST /v1/deletions/undo?stream=misplaced": `{"since":"now-1h"}`,
		"DELETE /v1/streams?stream=misplaced":      "start=2&end=3",
		"POST /v1/write?time_unit=ms":              `{"streams":[{"name":"misplaced","times":[2],"values":[2]}]}`,
	} {
		if status, reply := s.send(t, line, body); status != http.StatusBadRequest || !strings.Contains(reply, "URL") {
			t.Errorf("%s returned %d %s, expected 400", line, status, reply)
		}
	}
	s.requireStatus(t, "GET /v1/raw?stream=misplaced", "{}", http.StatusOK)
	s.expectPoints(t, "misplaced", "misplaced,1,1")
}

func testInvalidQueriesNameTheCause(t *testing.T, s *testServer) {
	for line, expected := range map[string]string{
		"GET /v1/raw":                                "400 stream is missing",
		"GET /v1/raw?stream=a&start=2&end=1":         "400 inverted",
		"GET /v1/raw?stream=a&stop=1":                "400 stop",
		"GET /v1/raw?stream=a&start=1e18":            "400 not a time",
		"GET /v1/raw?stream=a&stream=b":              "400 expected one",
		"GET /v1/raw?stream=a&format=xml":            "400 xml",
		"GET /v1/windows?stream=a":                   "400 width",
		"GET /v1/windows?stream=a&width=0":           "400 positive",
		"GET /v1/windows?stream=a&width=-1":          "400 not a duration",
		"GET /v1/completeness?stream=a&rate=NaN":     "400 rate",
		"GET /v1/completeness?stream=a&rate=1/0":     "400 rate",
		"GET /v1/deletions?since=1799504366":         "400 1970",
		"GET /v1/audit?start=20240131":               "400 1970",
		"GET /v1/audit?end=1799504366":               "400 1970",
		"GET /v1/conflicts?stream=a&format=arrow":    "400 json or csv",
		"GET /v1/join?stream=unknown":                "404 does not exist",
		"DELETE /v1/points?stream=a&start=1":         "400 start and end",
		"DELETE /v1/streams?prefix=a":                "400 prefix",
		"POST /api/v2/write?bucket=b&precision=days": "400 precision",
	} {
		expectedStatus, expectedText, _ := strings.Cut(expected, " ")
		if status, reply := s.send(t, line, ""); fmt.Sprint(status) != expectedStatus || !strings.Contains(reply, expectedText) {
			t.Errorf("%s returned %d %s, expected %s", line, status, reply, expected)
		}
	}
}

func testRequestsWaitOutATakeover(t *testing.T, s *testServer) {
	id := series.IDFromName("takeover")
	s.expectReply(t, "POST /v1/write", `{"streams":[{"name":"takeover","times":[1],"values":[1]}]}`, `{"point_count":1}`)
	if err := s.cluster.Kill(s.client.OwnerOf(id).Node); err != nil {
		t.Fatal(err)
	}
	if status, reply := s.send(t, "GET /v1/status", ""); status != http.StatusOK {
		t.Errorf("the status is %d %s, expected 200", status, reply)
	}
	s.expectReply(t, "POST /v1/write", `{"streams":[{"name":"takeover","times":[2],"values":[2]}]}`, `{"point_count":1}`)
	if err := s.cluster.Pause(s.client.OwnerOf(id).Node); err != nil {
		t.Fatal(err)
	}
	s.expectReply(t, "GET /v1/raw?stream=takeover", "", `{"times":[1,2],"values":[1,2]}`)
}

func TestWriteIsRefusedWith429WhenTheJournalIsFull(t *testing.T) {
	objectDirectory := t.TempDir()
	s := startTestServer(t, localcluster.Config{
		NodeCount: 1, ObjectStoreURL: localcluster.FileURL(objectDirectory),
		ExtraArgs: map[localcluster.Role][]string{localcluster.RoleJournal: {"--quota", "4MiB"}},
	})
	// With a file in place of the object directory, no flush can release the journal.
	if err := errors.Join(os.RemoveAll(objectDirectory), os.WriteFile(objectDirectory, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	var times, values []string
	for index := range 20_000 {
		times, values = append(times, fmt.Sprint(index)), append(values, fmt.Sprint(math.Sqrt(float64(index))))
	}
	for index := range 200 {
		status, reply := s.send(t, "POST /v1/write", fmt.Sprintf(`{"streams":[{"name":"%d","times":[%s],"values":[%s]}]}`, index, strings.Join(times, ","), strings.Join(values, ",")))
		if status == http.StatusOK {
			continue
		}
		if status != http.StatusTooManyRequests || !strings.Contains(reply, `"journal_full"`) || !strings.Contains(reply, `"retryable":true,"may_be_stored":false`) {
			t.Errorf("write %d returned %d %s, expected 429 journal_full", index, status, reply)
		}
		s.expectReply(t, fmt.Sprint("GET /v1/raw?stream=", index), "", `{"times":[],"values":[]}`)
		return
	}
	t.Error("every write was accepted, expected a full journal")
}

func TestOpenAPIListsTheParametersOfEachQuery(t *testing.T) {
	specification := loadSpecification(t)
	for _, path := range slices.Sorted(maps.Keys(export.Kinds)) {
		var actual []string
		for _, parameter := range specification.Paths.Find("/v1/" + path).Get.Parameters {
			actual = append(actual, parameter.Value.Name)
		}
		if expected := export.Kinds[path].ListParameters(); !slices.Equal(actual, expected) {
			t.Errorf("/v1/%s has the parameters %v, expected %v", path, actual, expected)
		}
	}
}
