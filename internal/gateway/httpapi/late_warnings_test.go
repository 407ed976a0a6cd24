package httpapi

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestLargeReplyIsStreamedAndHasItsLateWarningsInTrailers(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 1})
	var points series.Points
	for index := range int64(maxDelayedBytes / 32) {
		points.Times, points.Values = append(points.Times, index), append(points.Values, 1.0/3)
	}
	ack, err := s.client.NewWriter(client.WriterOptions{}).Write(t.Context(),
		client.Run{Stream: series.Named("a"), Points: points}, client.Run{Stream: series.Named("b"), Points: points.Slice(0, len(points.Times)-7)})
	require.NoError(t, err)
	require.NoError(t, ack.Wait(t.Context()))

	response, err := http.PostForm(s.url+"/v1/raw", url.Values{"quantity": {`"a" + "b"`}, "format": {"csv"}})
	require.NoError(t, err)
	defer response.Body.Close()
	require.Contains(t, response.Header.Get("Phasordb-Warning"), "trailers", "the header must precede the end of the scan")
	size, err := io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	require.Greater(t, size, int64(maxDelayedBytes))
	require.Contains(t, response.Trailer.Get("Phasordb-Warning"), "omits 7 times")
	require.Equal(t, "1", response.Trailer.Get("Phasordb-Warning-Count"))

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, s.url+"/v1/raw?format=csv&quantity="+url.QueryEscape(`"a" + "b"`), nil)
	require.NoError(t, err)
	request.Header.Set("User-Agent", "Mozilla/5.0")
	browserResponse, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer browserResponse.Body.Close()
	require.Contains(t, browserResponse.Header.Get("Phasordb-Warning"), "omits 7 times", "a browser discards trailers")
	require.Equal(t, size, browserResponse.ContentLength)

	fetchHeaderWarning := func(header http.Header) string {
		request.Header = header
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.Header.Get("Phasordb-Warning")
	}
	require.Contains(t, fetchHeaderWarning(http.Header{"X-Forwarded-For": {"192.0.2.1"}}), "omits 7 times", "a proxy can discard trailers")
	require.Contains(t, fetchHeaderWarning(http.Header{"X-Forwarded-For": {"192.0.2.1"}, "Te": {"trailers"}}), "trailers", "this proxy passes them on")
	t.Run("KnownIssueProxyWithoutHeaders", func(t *testing.T) {
		var err error
		if warning := fetchHeaderWarning(http.Header{}); !strings.Contains(warning, "omits 7 times") {
			err = errors.New(warning)
		}
		expectedfailure.RequireFailure(t, err, "its trailers have all warnings")
	})
}

func TestEachForwardingHeaderShowsAProxy(t *testing.T) {
	for _, name := range []string{"Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-IP"} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/raw", nil)
		request.Header.Set(name, "value")
		assert.True(t, mayLoseTrailers(request), name)
	}
}

func TestHeadersHaveAWarningOfEachCode(t *testing.T) {
	response := httptest.NewRecorder()
	body := &replyBody{response: response}
	for range 2 * maxWarningHeaders {
		body.addWarning(series.Warning{Code: series.WarningBadStatus, Message: "omitted"})
	}
	body.addWarning(series.Warning{Code: series.WarningFlaggedSamples, Message: "included"})
	require.Equal(t, []string{`"omitted"`, `"included"`, `"omitted"`, `"omitted"`, `"omitted"`}, response.Header().Values("Phasordb-Warning"))
	require.Equal(t, "11", response.Header().Get("Phasordb-Warning-Count"))
}

func TestSlowReplyIsStreamedUnlessItIsComplete(t *testing.T) {
	pool := budget.NewPool(task.System, writeMemory)
	warningFields := http.Header{"Phasordb-Warning": {`"early"`, `"late"`}, "Phasordb-Warning-Count": {"2"}}
	for _, usesHTTP2 := range []bool{false, true} {
		for _, size := range []int{replyBufferBytes / 2, 2 * replyBufferBytes} {
			isStreamed := size > replyBufferBytes
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
				body := &replyBody{response: response, format: table.Formats["csv"], lease: pool.NewLease(nil)}
				defer body.spool.Release()
				buffer := bufio.NewWriterSize(body, replyBufferBytes)
				body.holdForWarnings()
				body.holdDeadline = time.Now().Add(-time.Second)
				body.addWarning(series.Warning{Message: "early"})
				_, err := buffer.Write(make([]byte, size))
				assert.NoError(t, err)
				assert.Equal(t, isStreamed, body.isStarted)
				body.addWarning(series.Warning{Message: "late"})
				assert.NoError(t, body.finishReply(buffer))
			}))
			server.EnableHTTP2 = usesHTTP2
			server.StartTLS()
			t.Cleanup(server.Close)
			response, err := server.Client().Get(server.URL)
			require.NoError(t, err)
			actualSize, err := io.Copy(io.Discard, response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			assert.EqualValues(t, size, actualSize)
			if isStreamed {
				assert.Equal(t, []string{`"` + pendingWarningsMessage + `"`, `"early"`}, response.Header.Values("Phasordb-Warning"))
				assert.Equal(t, warningFields, response.Trailer)
			} else {
				assert.Equal(t, warningFields["Phasordb-Warning"], response.Header.Values("Phasordb-Warning"))
			}
		}
	}
}
