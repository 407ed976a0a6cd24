package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
)

func TestRequestsAndRepliesAreComplete(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 1})
	var sags series.Points
	for index := range int64(40_000) {
		sags.Times, sags.Values = append(sags.Times, index), append(sags.Values, float64(index%2))
	}
	zeros := series.Points{Times: sags.Times, Values: make([]float64, len(sags.Times))}
	ack, err := s.client.NewWriter(client.WriterOptions{}).Write(t.Context(),
		client.Run{Stream: series.Named("sags/a"), Points: sags}, client.Run{Stream: series.Named("sags/b"), Points: zeros})
	require.NoError(t, err)
	require.NoError(t, ack.Wait(t.Context()))

	t.Run("ReplyToHTTP10HasALength", func(t *testing.T) {
		const path = "/v1/raw?stream=sags/a&format=csv"
		response, body := s.sendRawRequest(t, "GET "+path+" HTTP/1.0\r\n\r\n", false)
		require.EqualValues(t, len(body), response.ContentLength)
		require.Greater(t, len(body), replyBufferBytes)
		s.expectReply(t, "GET "+path, "", body)
	})
	t.Run("WarningAfterALongResultIsInTheHeader", func(t *testing.T) {
		response, body := s.sendRawRequest(t, "GET /v1/excursions?prefix=sags/&below=0.5&relative_to=median&format=csv HTTP/1.1\r\nHost: localhost\r\n\r\n", false)
		require.Greater(t, len(body), replyBufferBytes, body)
		require.Contains(t, response.Header.Get("Phasordb-Warning"), "sags/b")
	})
	t.Run("InterruptedBodyIsRetryable", func(t *testing.T) {
		response, body := s.sendRawRequest(t, "POST /write?db=interrupted HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\nm f=1 1\n", true)
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, body)
	})
	t.Run("MalformedParameterIsRefused", func(t *testing.T) {
		for line, body := range map[string]string{
			"POST /write?db=load50%": "m f=1 1", "POST /api/v2/write?bucket=b;precision=s": "m f=1 1",
			"POST /v1/snapshots?prefix=50%": `{"name":"a"}`, "GET /v1/snapshots?measure=%": "",
		} {
			status, reply := s.send(t, line, body)
			require.Equal(t, http.StatusBadRequest, status, "%s: %s", line, reply)
		}
	})
	t.Run("ListedStreamsHavePages", func(t *testing.T) {
		for suffix, expected := range map[string][]string{"": {"sags/a"}, "&after=sags/a": {"sags/b"}, "&after=sags/b": nil} {
			_, reply := s.send(t, "GET /v1/streams?stream=sags/b&stream=sags/a&format=csv&limit=1"+suffix, "")
			var actual []string
			for _, row := range strings.Split(strings.TrimSpace(reply), "\n")[1:] {
				actual = append(actual, strings.Split(row, ",")[0])
			}
			require.Equal(t, expected, actual, suffix)
		}
	})
	t.Run("FormNamesEveryStreamOfAFleet", func(t *testing.T) {
		form := url.Values{}
		for index := range 40_000 {
			form.Add("stream", fmt.Sprint("fleet/", index))
		}
		response, err := http.PostForm(s.url+"/v1/latest", form)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, len(form["stream"]), strings.Count(string(body), "fleet/"), "%.200s", body)
	})
	t.Run("DeletionIsLimitedOnlyByTheSizeOfItsURL", func(t *testing.T) {
		s.writeStream(t, "d/0", "", "1", "1")
		s.writeStream(t, "d/39999", "", "1", "1")
		formatDeletion := func(streamCount int) string {
			return "DELETE /v1/points?start=0&end=2&" + strings.ReplaceAll(formatList("stream=d/%d", streamCount), ",", "&")
		}
		response, _ := s.sendRawRequest(t, formatDeletion(72_000)+" HTTP/1.1\r\nHost: localhost\r\n\r\n", false)
		require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, response.StatusCode)
		s.expectRows(t, map[string]string{"raw?stream=d/0": "1,1"})
		status, reply := s.send(t, formatDeletion(40_000), "")
		require.Equal(t, http.StatusOK, status, reply)
		s.expectRows(t, map[string]string{"raw?stream=d/0": "", "raw?stream=d/39999": ""})
	})
}

// sendRawRequest returns the reply to the bytes of request, and its body.
func (s *testServer) sendRawRequest(t *testing.T, request string, closesOutput bool) (http.Response, string) {
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, request)
	require.NoError(t, err)
	if closesOutput {
		require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return *response, string(body)
}
