//go:build e2e

package httpapi

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

func TestParsersStopAtTheLimitsOfTags(t *testing.T) {
	line := "m," + formatList("k%d=v", series.MaxTagCount) + " " + formatList("f%d=1", maxStreamsPerWrite)
	parser := newLineParser(1, time.Now(), new(writeMeter))
	_, err := parser.parseSections([]lineSection{{lines: []byte(line)}})
	require.True(t, series.HasCode(err, series.CodeTooLarge), "err=%v", err)
	require.Len(t, parser.runs, maxTagsPerWrite/series.MaxTagCount+1)

	for tagCount, isValid := range map[int]bool{series.MaxTagCount: true, series.MaxTagCount + 1: false} {
		body := `{"streams":[{"name":"a","tags":{` + formatList(`"%d":""`, tagCount) + `}}]}`
		_, err := parseWriteRequest([]byte(body), new(writeMeter))
		require.Equal(t, isValid, err == nil, "tagCount=%d err=%v", tagCount, err)
	}
}

// sendRaw leaves the connection open, and never reads from it.
func sendRaw(t *testing.T, url, request string) {
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, _ = io.WriteString(conn, request) // The server may have refused the request.
}

func TestRequestsSucceedDuringAShortageOfMemory(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 1})
	t.Run("write beside stalled uploads", func(t *testing.T) {
		header := fmt.Sprintf("POST /v1/write HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n", maxBodyBytes)
		for _, sentBytes := range []int{1, 1, 1, 1, 3 << 20, 3 << 20} {
			sendRaw(t, s.url, header+strings.Repeat(" ", sentBytes))
		}
		for _, paddingBytes := range []int{0, 40 << 20} {
			body := `{"streams":[{"name":"a","times":[1],"values":[1]}]}` + strings.Repeat(" ", paddingBytes)
			s.expectReply(t, "POST /v1/write", body, `{"point_count":1}`)
		}
	})
	t.Run("a document names every stream of a fleet", func(t *testing.T) {
		names := formatList(`"`+strings.Repeat("n", 60)+`%d"`, 40_000)
		status, reply := s.send(t, "POST /v1/snapshots", `{"name":"fleet","start":"invalid","streams":[`+names+`]}`)
		require.Equal(t, http.StatusBadRequest, status, reply)
		require.Contains(t, reply, "start")
	})
	t.Run("an update of tags has a limit for all streams together", func(t *testing.T) {
		s.expectReply(t, "POST /v1/write", `{"streams":[`+formatList(`{"name":"t/%d","times":[1],"values":[2]}`, 2100)+"]}", `{"point_count":2100}`)
		tags := formatList(`"%d":"`+strings.Repeat("v", 1024)+`"`, series.MaxTagCount)
		status, reply := s.send(t, "PATCH /v1/streams?prefix=t/", `{"tags":{`+tags+`}}`)
		require.Equal(t, http.StatusRequestEntityTooLarge, status, reply)
	})
	t.Run("short changes of many streams are made in several calls", func(t *testing.T) {
		s.expectReply(t, "POST /v1/write", `{"streams":[`+formatList(`{"name":"u/%d","times":[1],"values":[2]}`, 30_000)+"]}", `{"point_count":30000}`)
		body := `{"tags":{"site":"a",` + formatList(`"%d":null`, series.MaxTagCount-1) + `}}`
		s.newFencedRequest(1, "", "PATCH /v1/streams?prefix=u/", body).sendUntilStored(t)
		_, matchCount, err := s.client.FindStreams(t.Context(), series.StreamFilter{Tags: map[string]string{"site": "a"}}, 1)
		require.NoError(t, err)
		require.EqualValues(t, 30_000, matchCount)
	})
	t.Run("small batches give the same results", func(t *testing.T) {
		numbers := formatList("%d", 40_000)
		long := formatList(`{"name":"s/long/%d","times":[`+numbers+`],"values":[`+numbers+`]}`, 4)
		short := formatList(`{"name":"s/short/%d","times":[1],"values":[2]}`, 1100)
		s.expectReply(t, "POST /v1/write", `{"streams":[`+long+","+short+"]}", `{"point_count":161100}`)
		mux := http.NewServeMux()
		exhausted := &api{client: s.client, queryPool: budget.NewPool(task.System, budget.Config{}), readAheadPool: budget.NewPool(task.System, budget.Config{})}
		for pattern, handler := range exhausted.listRoutes() {
			mux.Handle(pattern, handler)
		}
		for _, query := range []string{"batch/raw?prefix=s/", "batch/windows?prefix=s/&width=2", "join?prefix=s/long/"} {
			path := "/v1/" + query + "&format=csv"
			actual := httptest.NewRecorder()
			mux.ServeHTTP(actual, httptest.NewRequest(http.MethodGet, path, nil))
			s.expectReply(t, "GET "+path, "", actual.Body.String())
		}
	})
}

func TestUnreadReplyYieldsItsMemory(t *testing.T) {
	pool := budget.NewPool(task.System, budget.Config{StallTimeout: 50 * time.Millisecond, QueueTimeout: sendTimeout / 2})
	hasMemory := make(chan error, 1)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		lease := pool.NewLease(func() { interruptConnection(response) })
		defer lease.Release()
		hasMemory <- lease.Grow(request.Context(), 1)
		body := &replyBody{response: response, format: table.Formats["csv"], lease: lease}
		for err := error(nil); err == nil; {
			_, err = body.Write(make([]byte, 1<<20))
		}
	}))
	t.Cleanup(server.Close)
	sendRaw(t, server.URL, "GET / HTTP/1.1\r\nHost: test\r\n\r\n")
	require.NoError(t, <-hasMemory)
	require.NoError(t, pool.NewLease(nil).Grow(t.Context(), 1))
}
