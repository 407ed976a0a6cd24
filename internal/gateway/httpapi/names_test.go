//go:build e2e

package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/requestid"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

func TestNames(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 2})
	for name, test := range map[string]func(*testing.T, *testServer){
		"OwnID": testCanonicalNames, "SharedSuffix": testSharedSuffix, "Paging": testPagingOfOwnIDs, "PlacementKey": testPlacementKeys,
		"TagComparisons": testTagComparisons, "ConcurrentSharedSuffix": testConcurrentSharedSuffix, "PipelinedSharedSuffix": testPipelinedSharedSuffix,
		"LiteralIDs": testLiteralIDs, "ReusedID": testReusedID, "LateAttempt": testLateAttemptCreatesNoStream,
		"LateTagUpdate": testLateTagUpdateChangesNoLaterStream, "SpellingOfID": testDeletionAcceptsEachSpellingOfAnID,
		"MarksOfTagUpdates": testTagUpdatesOfOneProducerShareTheirMarks,
	} {
		t.Run(name, func(t *testing.T) { test(t, s) })
	}
}

func (s *testServer) writeWithOwnID(t *testing.T, name string) (canonicalName string) {
	id := uuid.New()
	s.requireStatus(t, "POST /v1/write", fmt.Sprintf(`{"streams":[{"name":%q,"id":%q,"times":[1,2],"values":[1,2]}]}`, name, id), http.StatusOK)
	return name + "@" + id.String()
}

// listNames also requires that each name resolves to the ID of its stream.
func (s *testServer) listNames(t *testing.T, query string) (names []string) {
	var reply struct{ Streams []series.Stream }
	require.NoError(t, json.Unmarshal([]byte(s.requireStatus(t, "GET /v1/streams?"+query, "", http.StatusOK)), &reply))
	for _, stream := range reply.Streams {
		require.Equal(t, stream.ID, series.IDFromName(stream.Name), stream.Name)
		names = append(names, stream.Name)
	}
	return names
}

func testCanonicalNames(t *testing.T, s *testServer) {
	name := s.writeWithOwnID(t, "own/a")
	subscription, err := s.client.Subscribe(t.Context(), client.SubscribeOptions{IDs: []series.StreamID{series.IDFromName(name)}})
	require.NoError(t, err)
	defer subscription.Close()
	s.writeStream(t, "own/a", "", "2", "9")
	s.writeStream(t, name, "", "3", "3")
	require.ElementsMatch(t, []string{"own/a", name}, s.listNames(t, "prefix=own/"))
	for _, filter := range []string{"prefix=", "contains=", "search=", "stream="} {
		require.Equal(t, []string{name}, s.listNames(t, filter+name), filter)
	}
	s.expectRows(t, map[string]string{"raw?stream=" + name: "1,1 2,2 3,3", "raw?stream=own/a": "2,9"})
	var batch series.ChangeBatch
	for len(batch.Changes) == 0 {
		batch, err = subscription.Next(t.Context())
		require.NoError(t, err)
	}
	require.Equal(t, name, batch.Changes[0].Streams[0].Name)

	s.requireStatus(t, "POST /v1/snapshots", `{"name":"own"}`, http.StatusOK)
	s.requireStatus(t, "DELETE /v1/streams?stream="+name, "", http.StatusOK)
	require.Equal(t, []string{"own/a"}, s.listNames(t, "prefix=own/"))
	for _, query := range []string{"changes?since=own&stream=" + name, "changes?since=own&prefix=own/", "deletions?stream=" + name} {
		require.Contains(t, s.requireStatus(t, "GET /v1/"+query, "", http.StatusOK), name, query)
	}
	require.Contains(t, s.requireStatus(t, "GET /v1/audit?stream="+name, "", http.StatusOK), "delete_stream")
	s.requireStatus(t, "POST /v1/deletions/undo?stream="+name, "", http.StatusOK)
	s.expectRows(t, map[string]string{"raw?stream=" + name: "1,1 2,2 3,3"})

	longest := s.writeWithOwnID(t, strings.Repeat("n", series.MaxNameBytes))
	s.writeStream(t, longest, "", "3", "3")
	s.requireStatus(t, "PATCH /v1/streams?stream="+longest, `{"tags":{"k":"v"}}`, http.StatusOK)
	s.expectRows(t, map[string]string{"raw?stream=" + longest: "1,1 2,2 3,3"})
}

func testSharedSuffix(t *testing.T, s *testServer) {
	suffix := "@" + uuid.NewString()
	formatRun := func(name string) string { return fmt.Sprintf(`{"name":%q,"times":[1],"values":[9]}`, name+suffix) }
	reply := s.requireStatus(t, "POST /v1/write", `{"streams":[`+formatRun("temperature")+","+formatRun("humidity")+`]}`, http.StatusBadRequest)
	require.Contains(t, reply, "does not end in @UUID")
	s.writeStream(t, "temperature"+suffix, "", "1", "20")
	s.requireStatus(t, "POST /v1/write", `{"streams":[`+formatRun("humidity")+`]}`, http.StatusBadRequest)
	s.requireStatus(t, "POST /v1/write", `{"streams":[{"name":"unshared","times":[1],"values":[1]},`+formatRun("pressure")+`]}`, http.StatusBadRequest)
	require.Empty(t, s.listNames(t, "prefix=unshared"))
	s.requireStatus(t, "DELETE /v1/streams?stream=humidity"+suffix, "", http.StatusBadRequest)
	s.expectRows(t, map[string]string{"raw?stream=temperature" + suffix: "1,20"})
}

func testPagingOfOwnIDs(t *testing.T, s *testServer) {
	expected := []string{"page/a", "page/a/b", s.writeWithOwnID(t, "page/a"), s.writeWithOwnID(t, "page/a"), s.writeWithOwnID(t, "page/a/b")}
	s.writeStream(t, "page/a", "", "1", "1")
	s.writeStream(t, "page/a/b", "", "1", "1")
	var actual []string
	for page := s.listNames(t, "prefix=page/&limit=1"); len(page) > 0; page = s.listNames(t, "prefix=page/&limit=1&after="+page[0]) {
		actual = append(actual, page...)
	}
	require.ElementsMatch(t, expected, actual)
}

func testPlacementKeys(t *testing.T, s *testServer) {
	s.writeStream(t, "north::pmu1/V", "", "1,2", "100,0")
	s.writeStream(t, "north::pmu1/status", "", "1,2", "0,32768")
	s.writeStream(t, "pmu2::V", "", "1,2", "0,100")
	s.writeStream(t, "pmu2::status", "", "1,2", "32768,0")
	require.Equal(t, []string{"north::pmu1/V", "north::pmu1/status"}, s.listNames(t, "prefix=north::"))
	s.expectRows(t, map[string]string{`raw?quantity="north::pmu1/V"`: "1,100", `raw?quantity="pmu2::V"`: "2,100", "raw?stream=north::unknown": ""})
	literal := fmt.Sprintf(`{"streams":[{"name":"pmu2::V","id":%q,"times":[1],"values":[1]}]}`, series.LiteralID("pmu2::V"))
	require.Contains(t, s.requireStatus(t, "POST /v1/write", literal, http.StatusServiceUnavailable), "as release 0.4.0 did")
}

// testLiteralIDs reads as a client of release 0.4.0 does: without transport.KeyedIDsHeader, and by the UUIDv5 of each name.
func testLiteralIDs(t *testing.T, s *testServer) {
	s.writeStream(t, "literal::V", "", "1", "1")
	s.writeStream(t, "literal/V", "", "1", "1")
	for name, isRefused := range map[string]bool{
		"literal::V": true, s.writeWithOwnID(t, "literal/own"): true, "literal/V": false, "literal::unknown": false, "literal/own": false,
	} {
		id := series.LiteralID(name)
		status, reply := s.send(t, "GET /v1/raw?id="+id.String(), "")
		require.Equal(t, isRefused, strings.Contains(reply, "as release 0.4.0 did"), name)
		require.Equal(t, isRefused, status != http.StatusOK, name)

		ownerCount := 0
		for _, process := range s.cluster.Processes(localcluster.RoleNode) {
			_, err := pbconnect.NewQueryServiceClient(http.DefaultClient, process.HTTPURL).Query(t.Context(), &pb.QueryRequest{
				Targets: []*pb.QueryRequest_Target{{Stream: id[:], Interval: pb.NewInterval(series.AllTime)}},
				Kind:    &pb.QueryRequest_Raw_{Raw: &pb.QueryRequest_Raw{}},
			})
			if err != nil && !strings.Contains(err.Error(), "as release 0.4.0 did") {
				continue
			}
			ownerCount++
			require.Equal(t, isRefused, err != nil, name)
			if isRefused {
				subscription, err := pbconnect.NewSubscriptionServiceClient(http.DefaultClient, process.HTTPURL).Subscribe(t.Context(), &pb.SubscribeRequest{
					Streams: [][]byte{id[:]}, Starts: []*pb.SubscribeRequest_Start{{Ranges: []uint32{series.RangeOf(id, s.client.RangeCount())}}},
				})
				require.NoError(t, err)
				for deadline := time.Now().Add(30 * time.Second); subscription.Receive(); {
					require.True(t, time.Now().Before(deadline), "the subscription to %q continues", name)
				}
				require.ErrorContains(t, subscription.Err(), "as release 0.4.0 did")
			}
		}
		require.Positive(t, ownerCount, name)
	}
}

func testTagComparisons(t *testing.T, s *testServer) {
	for name, level := range map[string]string{"a": "69", "b": "230.0", "c": "1e3", "d": "unknown"} {
		s.writeStream(t, "kv/"+name, `"kv":"`+level+`"`, "1", "1")
	}
	s.writeStream(t, "kv/e", "", "1", "1")
	for condition, expected := range map[string]string{
		"kv>=230": "b c", "kv > 230": "c", "kv<230": "a", "kv<=230": "a b", "kv!=230": "a c d", "kv!=unknown": "a b c", "kv=69": "a",
	} {
		actual := strings.Join(s.listNames(t, "prefix=kv/&tag="+url.QueryEscape(condition)), " ")
		require.Equal(t, expected, strings.ReplaceAll(actual, "kv/", ""), condition)
	}
	const between = "prefix=kv/&tag=kv>69&tag=kv<1000"
	s.expectRows(t, map[string]string{"latest?" + between: "kv/b,1,1"})
	s.expectReply(t, "PATCH /v1/streams?"+between, `{"tags":{"level":"high"}}`, `{"stream_count":1}`)
	s.requireStatus(t, "POST /v1/snapshots", `{"name":"high","prefix":"kv/","tag_conditions":["kv>=230"]}`, http.StatusOK)
	require.Equal(t, []string{"kv/b", "kv/c"}, s.listNames(t, "snapshot=high"))
	s.requireStatus(t, "POST /v1/snapshots", `{"name":"none","prefix":"kv/","tag_conditions":["kv>2000"]}`, http.StatusNotFound)
	s.requireStatus(t, "POST /v1/snapshots", `{"name":"whole"}`, http.StatusOK)
	s.writeStream(t, "kv/f", `"kv":"400 kV"`, "1", "1")
	s.expectRefusals(t, map[string]string{
		"streams?tag=kv>=high": "needs a decimal number", "streams?tag=kv=>230": "one of the operators", "streams?tag=>3": "expected a key",
		"streams?tag=kv>=230": `kv/f\" has the value`, "subscribe?tag=kv>=230": "cannot select by a comparison",
		"changes?since=whole&prefix=kv/a&tag=kv>=230": "cannot be selected by a comparison",
	})
}

func testConcurrentSharedSuffix(t *testing.T, s *testServer) {
	for range 20 {
		suffix := "@" + uuid.NewString()
		names := []string{"temperature" + suffix, "humidity" + suffix}
		statuses := make([]int, len(names))
		var requests sync.WaitGroup
		for index, name := range names {
			requests.Go(func() {
				statuses[index], _ = s.send(t, "POST /v1/write", fmt.Sprintf(`{"streams":[{"name":%q,"times":[1],"values":[%d]}]}`, name, index))
			})
		}
		requests.Wait()
		require.ElementsMatch(t, []int{http.StatusOK, http.StatusBadRequest}, statuses)
		index := slices.Index(statuses, http.StatusOK)
		s.expectRows(t, map[string]string{"latest?contains=" + suffix: fmt.Sprintf("%s,1,%d", names[index], index)})
	}
}

// testPipelinedSharedSuffix has StreamSets, and requires that the refusal of one fails no write of the other.
func testPipelinedSharedSuffix(t *testing.T, s *testServer) {
	writer := s.client.NewWriter(client.WriterOptions{})
	defer writer.Close()
	for range 20 {
		suffix := "@" + uuid.NewString()
		var sets []*client.StreamSet
		for _, name := range []string{"temperature", "humidity"} {
			set, err := writer.NewStreamSet([]series.Stream{series.Named(name + suffix)})
			require.NoError(t, err)
			sets = append(sets, set)
		}
		acks := make([]*client.Ack, 20)
		for index := range acks {
			var err error
			acks[index], err = sets[index%2].Write(t.Context(), []int64{1}, []float64{float64(index)})
			require.NoError(t, err)
		}
		for index := 0; index < len(acks); index += 2 {
			require.NoError(t, acks[index].Wait(t.Context()))
			failure := series.AsError(acks[index+1].Wait(t.Context()))
			require.ErrorContains(t, failure, "does not end in @UUID")
			require.True(t, failure.Code == series.CodeInvalid && !failure.MayBeStored, "%#v", failure)
		}
		s.expectRows(t, map[string]string{"raw?stream=temperature" + suffix: "1,18"})
	}
}

func testLateAttemptCreatesNoStream(t *testing.T, s *testServer) {
	name := "late/V@" + uuid.NewString()
	request := s.newNumberedRequest(41, "POST /v1/write", fmt.Sprintf(`{"streams":[{"name":%q,"times":[1],"values":[1]}]}`, name))
	for _, process := range s.cluster.Processes(localcluster.RoleNode) {
		request.server = &testServer{url: process.HTTPURL}
		status, _ := request.sendAttempt(t, request.parameters.Encode())
		require.Equal(t, http.StatusOK, status)
		if process.Name == localcluster.NodeName(0) {
			s.requireStatus(t, "DELETE /v1/streams?stream="+name, "", http.StatusOK)
		}
	}
	require.Empty(t, s.listNames(t, "prefix=late/"))
}

func testLateTagUpdateChangesNoLaterStream(t *testing.T, s *testServer) {
	const body = `{"tags":{"scale":"100"}}`
	released := s.newFencedRequest(43, placeholderStamp, "PATCH /v1/streams?prefix=released/", body)
	released.parameters.Set("start_time", formatNumber(time.Now()))
	for prefix, request := range map[string]*fencedRequest{
		"numbered/": s.newNumberedRequest(42, "PATCH /v1/streams?prefix=numbered/", body), "released/": released,
	} {
		s.writeStream(t, prefix+"first", "", "1", "1")
		request.sendUntilStored(t)
		for index := range 20 {
			s.writeStream(t, fmt.Sprint(prefix, index), "", "1", "1")
		}
		s.requireStatus(t, "POST /v1/snapshots", fmt.Sprintf(`{"name":"%s-flush"}`, prefix[:len(prefix)-1]), http.StatusOK)
		request.sendUntilStored(t)
		require.Equal(t, []string{prefix + "first"}, s.listNames(t, "tag=scale=100&prefix="+prefix))
	}
	closingID := requestid.ListClosingIDs(s.client.RangeCount())[0].String()
	require.Empty(t, s.listNames(t, "contains="+closingID))
	require.NotContains(t, s.requireStatus(t, "GET /v1/deletions", "", http.StatusOK), closingID)
}

func testTagUpdatesOfOneProducerShareTheirMarks(t *testing.T, s *testServer) {
	const updateCount = 20
	s.writeStream(t, "marked/a", "", "1", "1")
	// measureMarks returns the size of the marks in a range without that stream.
	measureMarks := func(snapshotName string) int {
		for index := range updateCount {
			s.newNumberedRequest(44, "PATCH /v1/streams?prefix=marked/", fmt.Sprintf(`{"tags":{"index":"%d"}}`, index)).sendUntilStored(t)
		}
		s.requireStatus(t, "POST /v1/snapshots", fmt.Sprintf(`{"name":%q}`, snapshotName), http.StatusOK)
		ranges := s.cluster.LoadConfigStore(t.Context()).Snapshot().Ranges
		root, err := treeformat.ParseRoot(ranges[(int(series.RangeOf(series.IDFromName("marked/a"), len(ranges)))+1)%len(ranges)].Root)
		require.NoError(t, err)
		return int(root.Marks.Length)
	}
	firstBytes := measureMarks("first-marks")
	require.Positive(t, firstBytes)
	require.Less(t, measureMarks("second-marks"), firstBytes+updateCount)
}

func testDeletionAcceptsEachSpellingOfAnID(t *testing.T, s *testServer) {
	for _, name := range []string{"spelled/plain", "spelled/own@" + uuid.NewString()} {
		id := series.IDFromName(name)
		for _, text := range []string{strings.ToUpper(id.String()), strings.ReplaceAll(id.String(), "-", ""), id.URN()} {
			s.writeStream(t, name, "", "1", "1")
			s.requireStatus(t, "DELETE /v1/points?start=0&end=9&id="+text, "", http.StatusOK)
			s.requireStatus(t, "DELETE /v1/streams?id="+text, "", http.StatusOK)
			require.Empty(t, s.listNames(t, "prefix=spelled/"))
		}
	}
}

// testReusedID sends each former name on each route that changes a stream, through the node that has accepted it.
func testReusedID(t *testing.T, s *testServer) {
	for _, former := range []string{"reused/m/f", "reused::/m/f", "reused/own@" + uuid.NewString()} {
		id := series.IDFromName(former)
		successor := "reused/successor@" + id.String()
		s.writeStream(t, former, "", "1", "1")
		s.requireStatus(t, "DELETE /v1/streams?stream="+former, "", http.StatusOK)
		s.writeStream(t, successor, "", "1", "2")
		requests := map[string]string{
			"POST /v1/write":                                   fmt.Sprintf(`{"streams":[{"name":%q,"times":[1],"values":[3]}]}`, former),
			"POST /v1/write?":                                  fmt.Sprintf(`{"streams":[{"name":"reused/third","id":%q,"times":[1],"values":[3]}]}`, id),
			"PATCH /v1/streams?stream=" + former:               `{"tags":{"k":"v"}}`,
			"DELETE /v1/points?start=0&end=9&stream=" + former: "", "DELETE /v1/streams?stream=" + former: "", "POST /v1/deletions/undo?id=" + id.String(): "",
		}
		if database, isInflux := strings.CutSuffix(former, "/m/f"); isInflux {
			requests["POST /write?db="+database] = "m f=3 1"
		}
		for line, body := range requests {
			s.requireStatus(t, line, body, http.StatusBadRequest)
		}
		s.expectRows(t, map[string]string{"raw?stream=" + successor: "1,2"})
		require.NotContains(t, s.requireStatus(t, "GET /v1/streams?stream="+successor, "", http.StatusOK), `"k"`)
	}
}

// TestOnlyTheStatusStreamHasItsOwnID needs a cluster for each form of the write, because only the first one changes its settings.
func TestOnlyTheStatusStreamHasItsOwnID(t *testing.T) {
	for form, identity := range map[string]string{
		"Suffix": fmt.Sprintf(`"name":"pmu/status@%s"`, uuid.New()), "ID": fmt.Sprintf(`"name":"pmu/status","id":%q`, uuid.New()),
	} {
		t.Run(form, func(t *testing.T) {
			s := startTestServer(t, localcluster.Config{NodeCount: 2})
			s.writeStream(t, "pmu/V", "", "1,2", "100,0")
			s.writeWithOwnID(t, "pmu/thermostat")
			require.False(t, s.client.MayHaveOwnStatusStreams())
			s.requireStatus(t, "POST /v1/write", `{"streams":[{`+identity+`,"times":[1,2],"values":[0,32768]}]}`, http.StatusOK)
			s.expectRows(t, map[string]string{`raw?quantity="pmu/V"`: "1,100"})
			require.Contains(t, s.requireStatus(t, "GET /v1/windows?width=10&stream=pmu/V", "", http.StatusOK), `"count":[1]`)
		})
	}
}

// TestOwnStatusStreamWithStaleRoutes has a client whose route watches deliver no update after the first.
func TestOwnStatusStreamWithStaleRoutes(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 1})
	s.writeStream(t, "pmu/V", "", "1,2", "100,0")
	var dropsRoutes atomic.Bool
	stale, err := client.Connect(t.Context(), s.cluster.Processes(localcluster.RoleNode)[0].HTTPURL, client.Options{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, address)
			return &routeDroppingConn{Conn: connection, dropsRoutes: &dropsRoutes}, err
		},
	})
	require.NoError(t, err)
	defer stale.Close()
	dropsRoutes.Store(true)
	s.requireStatus(t, "POST /v1/write", fmt.Sprintf(`{"streams":[{"name":"pmu/status","id":%q,"times":[1,2],"values":[0,32768]}]}`, uuid.New()), http.StatusOK)
	require.Eventually(t, s.client.MayHaveOwnStatusStreams, time.Minute, time.Millisecond)
	require.False(t, stale.MayHaveOwnStatusStreams(), "the routes are stale")
	windows, err := stale.Windows(t.Context(), series.IDFromName("pmu/V"), series.Interval{End: 10}, 10)
	require.NoError(t, err)
	require.Equal(t, []series.Window{{Count: 1, Min: 100, Mean: 100, Max: 100}}, windows)
}

// routeDroppingConn discards what a route watch receives once dropsRoutes is set.
type routeDroppingConn struct {
	net.Conn
	dropsRoutes *atomic.Bool
	isWatch     atomic.Bool
}

func (c *routeDroppingConn) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("WatchRoutes")) {
		c.isWatch.Store(true)
	}
	return c.Conn.Write(data)
}

func (c *routeDroppingConn) Read(data []byte) (int, error) {
	for {
		count, err := c.Conn.Read(data)
		if err != nil || !c.isWatch.Load() || !c.dropsRoutes.Load() {
			return count, err
		}
	}
}
