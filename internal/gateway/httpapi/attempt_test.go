package httpapi

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// fencedRequest is the client's side of the attempts of the request "METHOD PATH".
type fencedRequest struct {
	server     *testServer
	line, body string
	parameters url.Values // Of the next attempt.
}

func (s *testServer) newFencedRequest(id int, stamp, line, body string) *fencedRequest {
	return &fencedRequest{s, line, body, url.Values{"request": {strconv.Itoa(id)}, "number": {"1"}, "retry": {"0"}, "stamp": {stamp}}}
}

// newNumberedRequest returns a request with the present time as its number.
func (s *testServer) newNumberedRequest(producer int, line, body string) *fencedRequest {
	return &fencedRequest{s, line, body, url.Values{"producer": {strconv.Itoa(producer)}, "number": {formatNumber(time.Now())}}}
}

func formatNumber(instant time.Time) string { return strconv.FormatInt(instant.UnixNano(), 10) }

func (r *fencedRequest) sendAttempt(t *testing.T, header string) (status int, refusal url.Values) {
	t.Helper()
	method, path, _ := strings.Cut(r.line, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, r.server.url+path, strings.NewReader(r.body))
	require.NoError(t, err)
	request.Header.Set(attemptHeader, header)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	refusal, err = url.ParseQuery(response.Header.Get(attemptHeader))
	require.NoError(t, err)
	return response.StatusCode, refusal
}

func (r *fencedRequest) advanceAttempt(refusal url.Values) {
	number, _ := strconv.Atoi(r.parameters.Get("number"))
	minNumber, _ := strconv.Atoi(refusal.Get("number"))
	maps.Copy(r.parameters, refusal)
	r.parameters.Set("number", strconv.Itoa(max(number+1, minNumber)))
}

// abandonAttempt returns the header of an attempt that has not arrived yet.
func (r *fencedRequest) abandonAttempt() string {
	header := r.parameters.Encode()
	if !r.parameters.Has("producer") {
		r.advanceAttempt(url.Values{"retry": {"1"}})
	}
	return header
}

// sendUntilStored returns the stamp of the successful attempt.
func (r *fencedRequest) sendUntilStored(t *testing.T) string {
	t.Helper()
	for range 100 {
		status, refusal := r.sendAttempt(t, r.parameters.Encode())
		if status == http.StatusOK {
			return r.parameters.Get("stamp")
		}
		require.Equal(t, http.StatusPreconditionFailed, status)
		r.advanceAttempt(refusal)
	}
	require.FailNow(t, "every attempt was refused", r.line)
	return ""
}

func formatPointWrite(name string, value int) string {
	return fmt.Sprintf(`{"streams":[{"name":%q,"times":[1],"values":[%d]}]}`, name, value)
}

func TestAbandonedRequests(t *testing.T) {
	server := startTestServer(t, localcluster.Config{NodeCount: 3})
	t.Run("SharedTableEntry", func(t *testing.T) { testRequestsThatShareATableEntrySucceed(t, server) })
	t.Run("MaxAttemptNumber", func(t *testing.T) { testMaxAttemptNumberLetsOtherRequestsRetry(t, server) })
	t.Run("InvalidHeader", func(t *testing.T) { testInvalidAttemptHeaderIsRefused(t, server) })
	t.Run("EndedRequest", func(t *testing.T) { testWriteOfAnEndedRequestIsNotSent(t, server) })
	t.Run("ClosedConnection", func(t *testing.T) { testPausedNodeIgnoresTheRequestsOfClosedConnections(t, server) })
	t.Run("KnownIssueLateRequestWithoutANumber", func(t *testing.T) { testLateRequestWithoutANumberIsANewWrite(t, server) })
	t.Run("NumberOutOfRange", func(t *testing.T) { testNumberFromAWrongClockStoresNothing(t, server) })
	t.Run("EarlierRequest", func(t *testing.T) { testAbandonedRequestDoesNotFollowTheNextOne(t, server) })
	t.Run("ReusedNumber", func(t *testing.T) { testReusedNumberWithOtherContentIsNotAcknowledged(t, server) })
	t.Run("RelativeDeletion", func(t *testing.T) { testRepeatedRelativeDeletionTakesEffectOnce(t, server) })
	t.Run("ClusterClock", func(t *testing.T) { testNumbersFollowTheClockOfTheCluster(t, server) })
	t.Run("RepeatedRequest", func(t *testing.T) { testRepeatedRequestTakesEffectOnce(t, server) })
	t.Run("LateAttempts", func(t *testing.T) { testLateAttemptsHaveNoEffectAlsoAtTheNextOwner(t, server) })
}

func testLateAttemptsHaveNoEffectAlsoAtTheNextOwner(t *testing.T, s *testServer) {
	stamp := s.newFencedRequest(1, "", "POST /v1/write", formatPointWrite("late", 0)).sendUntilStored(t)
	requests := []*fencedRequest{
		s.newFencedRequest(2, stamp, "POST /v1/write", formatPointWrite("late", 1)),
		s.newFencedRequest(3, stamp, "PATCH /v1/streams?stream=late", `{"tags":{"unit":"A"}}`),
		s.newFencedRequest(4, stamp, "DELETE /v1/points?stream=late&start=0&end=2&time_unit=ns", ""),
		s.newFencedRequest(5, stamp, "DELETE /v1/streams?stream=late", ""),
	}
	for _, request := range requests {
		request.parameters.Set("start_time", formatNumber(time.Now()))
	}
	for index, request := range requests {
		requests = append(requests, s.newNumberedRequest(index, request.line, request.body))
	}
	var abandoned []string
	for _, request := range requests {
		abandoned = append(abandoned, request.abandonAttempt())
		request.sendUntilStored(t)
	}
	s.expectReply(t, "POST /v1/write", formatPointWrite("late", 2), `{"point_count":1}`)
	id := series.Named("late").ID
	deliverAbandonedAttempts := func() {
		for index, request := range requests {
			status, _ := request.sendAttempt(t, abandoned[index])
			require.Equal(t, http.StatusOK, status, request.line)
		}
		s.expectReply(t, "GET /v1/raw?stream=late", "", `{"times":[1],"values":[2]}`)
		streams, err := s.client.Describe(t.Context(), []series.StreamID{id})
		require.NoError(t, err)
		require.Empty(t, streams[0].Tags)
	}
	deliverAbandonedAttempts()
	s.cluster.Apply(s.cluster.Kill, s.client.OwnerOf(id).Node)
	deliverAbandonedAttempts()

	s.newFencedRequest(6, stamp, "POST /v1/write", formatPointWrite("late", 3)).sendUntilStored(t)
	s.expectReply(t, "GET /v1/raw?stream=late", "", `{"times":[1],"values":[3]}`)
}

// checkValue fails unless the only point of the stream called name has the value expected.
func (s *testServer) checkValue(t *testing.T, name string, expected float64) error {
	points, err := s.client.Raw(t.Context(), series.IDFromName(name), series.AllTime)
	require.NoError(t, err)
	require.Len(t, points.Values, 1)
	if actual := points.Values[0]; actual != expected {
		return fmt.Errorf("the point has the value %v, expected %v", actual, expected)
	}
	return nil
}

// No server can tell it from an intended write. See "Assumptions" in docs/guarantees.md.
func testLateRequestWithoutANumberIsANewWrite(t *testing.T, s *testServer) {
	ctx, abandon := context.WithCancel(t.Context())
	defer abandon()
	held := make(chan string, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		held <- string(body)
		abandon()
		<-request.Context().Done()
	}))
	defer proxy.Close()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, proxy.URL+"/v1/write", strings.NewReader(formatPointWrite("unnumbered", 1)))
	require.NoError(t, err)
	_, err = http.DefaultClient.Do(request) //nolint:bodyclose // There is no response.
	require.ErrorIs(t, err, context.Canceled)

	for _, body := range []string{formatPointWrite("unnumbered", 1), formatPointWrite("unnumbered", 2), <-held} {
		s.expectReply(t, "POST /v1/write", body, `{"point_count":1}`)
	}
	expectedfailure.RequireFailure(t, s.checkValue(t, "unnumbered", 2), "has the value 1, expected 2")
}

func testRepeatedRequestTakesEffectOnce(t *testing.T, s *testServer) {
	request := s.newFencedRequest(200, "", "POST /v1/write", formatPointWrite("repeated", 1))
	request.sendUntilStored(t) // Its reply is lost.
	request.abandonAttempt()
	s.expectReply(t, "POST /v1/write", formatPointWrite("repeated", 2), `{"point_count":1}`)
	request.sendUntilStored(t)
	require.NoError(t, s.checkValue(t, "repeated", 2))
}

func TestRepeatedRequestsTakeEffectOnceThroughAnotherGatewayAndOwner(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 3})
	id := series.IDFromName("once")
	owner, gateway := s.client.OwnerOf(id), *s
	for _, node := range s.client.Owners() {
		if node.Node != owner.Node {
			gateway.url = "http://" + node.Address
		}
	}
	requests := []*fencedRequest{
		s.newFencedRequest(1, "0-0-0", "POST /v1/write", formatPointWrite("once", 1)),
		s.newFencedRequest(2, "0-0-0", "PATCH /v1/streams?stream=once", `{"tags":{"unit":"A"}}`),
		s.newFencedRequest(3, "0-0-0", "DELETE /v1/points?stream=once&start=0&end=2&time_unit=ns", ""),
		s.newFencedRequest(4, "0-0-0", "DELETE /v1/streams?stream=once", ""),
	}
	for _, request := range requests {
		request.parameters.Set("start_time", strconv.FormatInt(time.Now().Add(time.Hour).UnixNano(), 10))
		status, refusal := request.sendAttempt(t, request.parameters.Encode())
		require.Equal(t, http.StatusPreconditionFailed, status)
		require.False(t, refusal.Has("stamp"), "the cause is the start time")
		request.parameters.Set("start_time", strconv.FormatInt(time.Now().UnixNano(), 10))
		request.sendUntilStored(t) // Its reply is lost.
		request.server = &gateway
	}
	for index, request := range requests {
		numbered := s.newNumberedRequest(index, request.line, request.body)
		numbered.sendUntilStored(t)
		numbered.server, requests = &gateway, append(requests, numbered)
	}
	s.expectReply(t, "POST /v1/write", formatPointWrite("once", 2), `{"point_count":1}`)
	repeatRequests := func() {
		for _, request := range requests {
			request.abandonAttempt()
			request.sendUntilStored(t)
			require.NoError(t, s.checkValue(t, "once", 2), request.line)
		}
		streams, err := s.client.Describe(t.Context(), []series.StreamID{id})
		require.NoError(t, err)
		require.Empty(t, streams[0].Tags)
	}
	repeatRequests()
	s.cluster.Apply(s.cluster.Kill, owner.Node)
	repeatRequests()
}

func TestStartTimeOfAReleasedAttempt(t *testing.T) {
	partial, err := binary.Append(nil, binary.LittleEndian, &remainder{StartTime: 20})
	require.NoError(t, err)
	for header, expected := range map[string]struct {
		number  uint64
		isFirst bool
	}{
		"retry=0": {10, true},
		"retry=1": {10, false},
		"retry=0&ranges=" + formatRemainder(20, false):                    {20, true},
		"retry=0&ranges=" + formatRemainder(20, true):                     {20, false},
		"retry=0&ranges=" + base64.RawURLEncoding.EncodeToString(partial): {10, false},
	} {
		parameters, err := url.ParseQuery("request=1&number=2&start_time=10&" + header)
		require.NoError(t, err)
		actual, err := parseAttempt(parameters)
		require.NoError(t, err)
		require.Equal(t, expected.number, actual.Number, "%.30s", header)
		require.Equal(t, expected.isFirst, actual.isFirst, "%.30s", header)
	}
}

func TestStartTimeBehindABufferingProxyIsCorrectedOnce(t *testing.T) {
	const uploadDuration = time.Minute
	now := time.Now()
	parameters := url.Values{"request": {"1"}, "number": {"1"}, "retry": {"0"}, "stamp": {placeholderStamp}}
	for _, expectedCount := range []int{1, 0} {
		parameters.Set("start_time", formatNumber(now))
		now = now.Add(uploadDuration)
		attempt, err := parseAttempt(parameters)
		require.NoError(t, err)
		corrections := attempt.listCorrections(now)
		require.Len(t, corrections, expectedCount)
		maps.Copy(parameters, corrections)
	}
}

func testNumberFromAWrongClockStoresNothing(t *testing.T, s *testServer) {
	request := s.newNumberedRequest(100, "POST /v1/write", formatPointWrite("clock", 1))
	request.sendUntilStored(t)
	request.body = formatPointWrite("clock", 2)
	for _, parameters := range []string{formatNumber(time.Now().Add(time.Minute)), formatNumber(time.Now().Add(-time.Minute)) + "&first=1"} {
		status, _ := request.sendAttempt(t, "producer=101&number="+parameters)
		require.Equal(t, http.StatusServiceUnavailable, status, parameters)
	}
	require.NoError(t, s.checkValue(t, "clock", 1))
}

func testAbandonedRequestDoesNotFollowTheNextOne(t *testing.T, s *testServer) {
	abandoned := s.newNumberedRequest(200, "POST /v1/write", formatPointWrite("ordered", 1))
	s.newNumberedRequest(200, "POST /v1/write", formatPointWrite("ordered", 2)).sendUntilStored(t)
	status, _ := abandoned.sendAttempt(t, abandoned.parameters.Encode())
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.NoError(t, s.checkValue(t, "ordered", 2))
}

func testReusedNumberWithOtherContentIsNotAcknowledged(t *testing.T, s *testServer) {
	const deletion = "DELETE /v1/points?stream=reused&time_unit=ns&end=9&start="
	for index, test := range []struct{ line, body, otherLine, otherBody string }{
		{"POST /v1/write", formatPointWrite("reused", 1), "POST /v1/write", formatPointWrite("reused", 2)},
		{"PATCH /v1/streams?stream=reused", `{"tags":{"a":"1"}}`, "PATCH /v1/streams?stream=reused", `{"tags":{"b":"1"}}`},
		{deletion + "5", "", deletion + "0", ""},
	} {
		request := s.newNumberedRequest(300+index, test.line, test.body)
		request.sendUntilStored(t)
		request.line, request.body = test.otherLine, test.otherBody
		status, _ := request.sendAttempt(t, request.parameters.Encode())
		require.Equal(t, http.StatusServiceUnavailable, status, test.line)
	}
	require.NoError(t, s.checkValue(t, "reused", 1))
}

func testRepeatedRelativeDeletionTakesEffectOnce(t *testing.T, s *testServer) {
	request := s.newNumberedRequest(310, "DELETE /v1/points?stream=relative&time_unit=ns&start=0&end=now", "")
	request.sendUntilStored(t)
	s.expectReply(t, "POST /v1/write", formatPointWrite("relative", 1), `{"point_count":1}`)
	request.sendUntilStored(t)
	require.NoError(t, s.checkValue(t, "relative", 1))
}

func testNumbersFollowTheClockOfTheCluster(t *testing.T, s *testServer) {
	clusterTime, mux := time.Now().Add(-time.Hour), http.NewServeMux()
	Register(mux, s.client, InfluxOrganizations{}, func() time.Time { return clusterTime })
	const released = "request=320&number=1&retry=0&stamp=0-0-0&start_time="
	for header, expected := range map[string]int{
		"producer=321&first=1&number=" + formatNumber(clusterTime): http.StatusOK,
		"producer=322&first=1&number=" + formatNumber(time.Now()):  http.StatusServiceUnavailable,
		released + formatNumber(clusterTime):                       http.StatusOK,
		released + formatNumber(time.Now()):                        http.StatusPreconditionFailed,
	} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/write", strings.NewReader(formatPointWrite("group", 1)))
		request.Header.Set(attemptHeader, header)
		response := httptest.NewRecorder()
		mux.ServeHTTP(response, request)
		require.Equal(t, expected, response.Code, header)
		require.Equal(t, formatNumber(clusterTime), response.Header().Get(timeHeader), header)
	}
}

func testRequestsThatShareATableEntrySucceed(t *testing.T, s *testServer) {
	first := s.newFencedRequest(100, "", "POST /v1/write", formatPointWrite("shared", 1))
	first.advanceAttempt(url.Values{"retry": {"1"}, "number": {"1000000"}})
	stamp := first.sendUntilStored(t)
	s.newFencedRequest(100+1<<16, stamp, "POST /v1/write", formatPointWrite("shared", 2)).sendUntilStored(t)
	s.expectReply(t, "GET /v1/raw?stream=shared", "", `{"times":[1],"values":[2]}`)
}

func testMaxAttemptNumberLetsOtherRequestsRetry(t *testing.T, s *testServer) {
	maxNumber := strconv.FormatUint(math.MaxUint64, 10)
	stamp := s.newFencedRequest(7000, "", "POST /v1/write", formatPointWrite("max", 1)).sendUntilStored(t)
	request := s.newFencedRequest(7001+1<<16, stamp, "POST /v1/write", formatPointWrite("max", 2))
	request.parameters.Set("start_time", formatNumber(time.Now()))
	for _, header := range []string{
		fmt.Sprintf("request=7001&number=%s&retry=1&stamp=%s&start_time=%s", maxNumber, stamp, formatNumber(time.Now())),
		request.abandonAttempt(), request.abandonAttempt(),
	} {
		status, _ := request.sendAttempt(t, header)
		require.Equal(t, http.StatusOK, status, header)
	}
}

func testInvalidAttemptHeaderIsRefused(t *testing.T, s *testServer) {
	request := s.newFencedRequest(0, "", "POST /v1/write", formatPointWrite("invalid", 1))
	const valid = "request=1&number=1&retry=0"
	for _, header := range []string{"request=1&number=1", "number=1&retry=0", valid + "&stamp=1-2", valid + "&ranges=00", valid + "&other=1", "%",
		valid + "&start_time=-1", "producer=1", "producer=1&number=1", "producer=x&number=2000000000000000000", "producer=1&number=" + formatNumber(time.Now()) + "&retry=1"} {
		status, _ := request.sendAttempt(t, header)
		require.Equal(t, http.StatusBadRequest, status, header)
	}
}

func testWriteOfAnEndedRequestIsNotSent(t *testing.T, s *testServer) {
	var dialMutex sync.Mutex
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		dialMutex.Lock()
		defer dialMutex.Unlock()
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	connection, err := client.Connect(t.Context(), "http://"+s.client.Owners()[0].Address, client.Options{DialContext: dial})
	require.NoError(t, err)
	defer connection.Close()
	mux := http.NewServeMux()
	Register(mux, connection, InfluxOrganizations{}, time.Now)
	sendWrite := func(ctx context.Context, body string) int {
		response := httptest.NewRecorder()
		mux.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/write", strings.NewReader(body)))
		return response.Code
	}

	dialMutex.Lock()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	status := sendWrite(ctx, formatPointWrite("ended", 1))
	dialMutex.Unlock()
	require.Equal(t, http.StatusServiceUnavailable, status)
	// This write follows the first in the same queue.
	require.Equal(t, http.StatusOK, sendWrite(t.Context(), `{"streams":[{"name":"ended","times":[2],"values":[2]}]}`))
	s.expectReply(t, "GET /v1/raw?stream=ended", "", `{"times":[2],"values":[2]}`)
}

func testPausedNodeIgnoresTheRequestsOfClosedConnections(t *testing.T, s *testServer) {
	paused := s.client.Owners()[0]
	gateway := *s
	gateway.url = "http://" + paused.Address
	const correction = `{"streams":[{"name":"closed","times":[2],"values":[2]}]}`
	gateway.expectReply(t, "POST /v1/write", correction, `{"point_count":1}`)
	s.cluster.Apply(s.cluster.Pause, paused.Node)
	for range 20 {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", paused.Address)
		require.NoError(t, err)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, gateway.url+"/v1/write", strings.NewReader(formatPointWrite("closed", 1)))
		require.NoError(t, request.Write(conn))
		require.NoError(t, conn.Close())
	}
	s.cluster.Apply(s.cluster.Resume, paused.Node)
	for range 3 {
		gateway.expectReply(t, "POST /v1/write", correction, `{"point_count":1}`)
	}
	s.expectReply(t, "GET /v1/raw?stream=closed", "", `{"times":[2],"values":[2]}`)
}
