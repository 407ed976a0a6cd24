//go:build e2e

package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/eventclient"
)

// subscribe returns a subscription and its first cursor.
func (s *testServer) subscribe(t *testing.T, query, cursor string) (*eventclient.Subscription, string) {
	parameters, err := url.ParseQuery(query)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	subscription, err := eventclient.Open(ctx, eventclient.Request{
		Send: http.DefaultClient.Do, BaseURL: s.url, Parameters: parameters, Cursor: cursor, SilenceTimeout: time.Minute,
	})
	require.NoError(t, err)
	t.Cleanup(subscription.Close)
	first, err := subscription.ReadEvent()
	require.NoError(t, err)
	return subscription, first.ID
}

// readUntil returns the types and the data of the events up to the first that contains text.
func readUntil(t *testing.T, subscription *eventclient.Subscription, text string) string {
	t.Helper()
	var received strings.Builder
	for !strings.Contains(received.String(), text) {
		event, err := subscription.ReadEvent()
		require.NoError(t, err, "received %s, expected %s", received.String(), text)
		received.WriteString(event.Type + string(event.Data))
	}
	return received.String()
}

// checkCursorWithinLargeWrite fails if connections that end after 3 MB could never deliver one write.
func checkCursorWithinLargeWrite(t *testing.T, s *testServer, name string) error {
	const firstTime, pointCount, connectionBytes = 1_800_000_000_000_000_000, 200_000, 3_000_000
	subscription, cursor := s.subscribe(t, "prefix="+name, "")
	times := make([]string, pointCount)
	for index := range times {
		times[index] = strconv.Itoa(firstTime + index)
	}
	s.writeStream(t, name, "", strings.Join(times, ","), strings.Repeat("1,", pointCount-1)+"1")
	for byteCount := 0; ; {
		event, err := subscription.ReadEvent()
		require.NoError(t, err)
		if byteCount += len(event.Data); byteCount > connectionBytes {
			return fmt.Errorf("received %d bytes without a new cursor", byteCount)
		}
		if event.ID != cursor {
			cursor, byteCount = event.ID, 0
		}
		if strings.Contains(string(event.Data), times[pointCount-1]) {
			return nil
		}
	}
}

func TestSubscribe(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 2})

	t.Run("a new stream, a correction and deletions, with a disconnection", func(t *testing.T) {
		subscription, _ := s.subscribe(t, "prefix=live/", "")
		for _, body := range []string{
			`{"streams":[{"name":"live/a","times":[2,1],"values":[2.5,"NaN"]}]}`,
			`{"streams":[{"name":"live/a","times":[1],"values":[1]}]}`,
		} {
			s.requireStatus(t, "POST /v1/write", strings.ReplaceAll(body, "live/", "other/"), http.StatusOK)
			s.requireStatus(t, "POST /v1/write", body, http.StatusOK)
			require.NotContains(t, readUntil(t, subscription, body), "other/")
		}
		_, cursor := s.subscribe(t, "prefix=live/", "")
		s.requireStatus(t, "DELETE /v1/points?stream=live/a&start=0&end=2", "", http.StatusOK)
		readUntil(t, subscription, `delete{"streams":[{"name":"live/a","start":0,"end":2}]}`)
		s.requireStatus(t, "DELETE /v1/streams?stream=live/a", "", http.StatusOK)
		resumed, _ := s.subscribe(t, "prefix=live/", cursor)
		for _, receiver := range []*eventclient.Subscription{subscription, resumed} {
			readUntil(t, receiver, `{"name":"live/a","start":-9223372036854775808,"end":9223372036854775807,"whole_stream":true}`)
		}
	})

	t.Run("the stored tags select a stream, not those of a later write", func(t *testing.T) {
		s.requireStatus(t, "POST /v1/write", `{"streams":[{"name":"volts","tags":{"unit":"V"},"times":[1],"values":[1]},
			{"name":"amperes","tags":{"unit":"A"},"times":[1],"values":[1]}]}`, http.StatusOK)
		subscription, _ := s.subscribe(t, "tag=unit=V", "")
		s.requireStatus(t, "POST /v1/write", `{"streams":[{"name":"amperes","tags":{"unit":"V"},"times":[2],"values":[2]}]}`, http.StatusOK)
		s.requireStatus(t, "POST /v1/write", `{"streams":[{"name":"volts","times":[2],"values":[2]}]}`, http.StatusOK)
		require.NotContains(t, readUntil(t, subscription, `{"name":"volts","times":[2],"values":[2]}`), "amperes")
	})

	t.Run("an update of tags adds and removes streams", func(t *testing.T) {
		s.requireStatus(t, "POST /v1/write", `{"streams":[{"name":"removed","tags":{"bay":"1"},"times":[1],"values":[1]},
			{"name":"added","times":[1],"values":[1]}]}`, http.StatusOK)
		subscription, _ := s.subscribe(t, "tag=bay=1", "")
		s.expectReply(t, "PATCH /v1/streams?tag=bay=1", `{"tags":{"bay":null}}`, `{"stream_count":1}`)
		s.expectReply(t, "PATCH /v1/streams?stream=added", `{"tags":{"bay":"1"}}`, `{"stream_count":1}`)
		for _, name := range []string{"removed", "added"} {
			s.requireStatus(t, "POST /v1/write", `{"streams":[{"name":"`+name+`","times":[2],"values":[2]}]}`, http.StatusOK)
		}
		require.NotContains(t, readUntil(t, subscription, `{"name":"added","times":[2],"values":[2]}`), "removed")
		_, entries := s.send(t, "GET /v1/audit?stream=added", "")
		require.Contains(t, entries, `"tag:bay":"1"`)
	})

	t.Run("a cursor of a selection by tag also resumes a stream that has lost the tag", func(t *testing.T) {
		_, cursor := s.subscribe(t, "tag=bay=2", "")
		s.writeStream(t, "retagged", `"bay":"2"`, "1", "1")
		s.expectReply(t, "PATCH /v1/streams?tag=bay=2", `{"tags":{"bay":null}}`, `{"stream_count":1}`)
		resumed, _ := s.subscribe(t, "stream=retagged", cursor)
		readUntil(t, resumed, `{"name":"retagged","times":[1],"values":[1]}`)
	})

	t.Run("CursorWithinLargeWrite", func(t *testing.T) {
		for attempt := range 10 {
			require.NoError(t, checkCursorWithinLargeWrite(t, s, fmt.Sprintf("backfill-%d", attempt)))
		}
	})

	t.Run("invalid requests", func(t *testing.T) {
		for _, query := range []string{"", "stream=a&prefix=a", "prefix=&cursor=x", "prefix=&start=0"} {
			s.requireStatus(t, "GET /v1/subscribe?"+query, "", http.StatusBadRequest)
		}
	})
}
