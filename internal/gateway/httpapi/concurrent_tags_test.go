//go:build e2e

package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

func TestConcurrentTagUpdatesKeepTheLimitAndDeletions(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 1})
	for name, attempt := range map[string]string{"NoAttempt": "", "Producer": "producer=7&number="} {
		t.Run("DeletionOvertakesAnUpdate/"+name, func(t *testing.T) { testTagUpdateThatADeletionOvertakes(t, s, "overtaken"+name+"/", attempt) })
	}
	const streamCount = 20
	for index := range streamCount {
		names := []string{fmt.Sprint("tagged/", index), fmt.Sprint("deleted/", index)}
		ids := []series.StreamID{series.IDFromName(names[0]), series.IDFromName(names[1])}
		for _, name := range names {
			s.writeStream(t, name, "", "1", "1")
		}
		var group errgroup.Group
		updateTags := func(id series.StreamID, prefix string, refusal series.Code) {
			tags := map[string]string{}
			for key := range series.MaxTagCount {
				tags[fmt.Sprint(prefix, key)] = "value"
			}
			group.Go(func() error {
				if err := s.client.UpdateTags(t.Context(), []series.StreamID{id}, tags); !series.HasCode(err, refusal) {
					return err
				}
				return nil
			})
		}
		updateTags(ids[0], "a", series.CodeInvalid)
		updateTags(ids[0], "b", series.CodeInvalid)
		updateTags(ids[1], "a", series.CodeNotFound)
		s.requireStatus(t, "DELETE /v1/streams?id="+ids[1].String(), "", http.StatusOK)
		require.NoError(t, group.Wait())

		streams, err := s.client.Describe(t.Context(), ids)
		require.NoError(t, err)
		require.Len(t, streams[0].Tags, series.MaxTagCount)
		require.Nil(t, streams[1])
	}
}

// interceptedConn calls beforeWriteStream before it opens a write stream.
type interceptedConn struct {
	net.Conn
	beforeWriteStream func()
}

func (c interceptedConn) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(transport.WritePath)) {
		c.beforeWriteStream()
	}
	return c.Conn.Write(data)
}

// testTagUpdateThatADeletionOvertakes deletes a stream between the check of an update and its write.
// Unless it is empty, attempt is the header Phasordb-Attempt without its number.
func testTagUpdateThatADeletionOvertakes(t *testing.T, s *testServer, prefix, attempt string) {
	const streamCount = 2000 // An owner checks up to 1,024 together.
	const deletedIndex = 1500
	created, ids := make([]series.Stream, streamCount), make([]series.StreamID, streamCount)
	for index := range created {
		created[index] = series.Named(fmt.Sprintf("%s%04d", prefix, index))
		ids[index] = created[index].ID
	}
	writer := s.client.NewWriter(client.WriterOptions{})
	defer writer.Close()
	ack, err := writer.CreateStreams(t.Context(), created...)
	require.NoError(t, err)
	require.NoError(t, ack.Wait(t.Context()))

	deleteStream := sync.OnceFunc(func() { s.requireStatus(t, "DELETE /v1/streams?id="+ids[deletedIndex].String(), "", http.StatusOK) })
	connection, err := client.Connect(t.Context(), s.cluster.URL(), client.Options{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return interceptedConn{conn, deleteStream}, err
		},
	})
	require.NoError(t, err)
	defer connection.Close()

	mux, response := http.NewServeMux(), httptest.NewRecorder()
	Register(mux, connection, InfluxOrganizations{}, time.Now)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPatch, "/v1/streams?prefix="+prefix, strings.NewReader(`{"tags":{"site":"north"}}`))
	if attempt != "" {
		request.Header.Set("Phasordb-Attempt", fmt.Sprint(attempt, time.Now().UnixNano()))
	}
	mux.ServeHTTP(response, request)
	var reply tagFailureDocument
	require.NoError(t, json.Unmarshal(response.Body.Bytes(), &reply))
	require.Equal(t, http.StatusNotFound, response.Code, reply.Message)
	require.True(t, reply.MayBeStored)
	require.Contains(t, reply.Message, "updated 1999 of 2000 streams")
	require.Len(t, reply.Streams, streamCount)
	streams, err := s.client.Describe(t.Context(), ids)
	require.NoError(t, err)
	for index, outcome := range reply.Streams {
		require.Equal(t, created[index].Name, outcome.Name)
		require.Equal(t, index != deletedIndex, outcome.Updated)
		if index == deletedIndex {
			require.Nil(t, streams[index])
			require.Equal(t, series.CodeNotFound, outcome.Error.Code)
			require.False(t, outcome.Error.MayBeStored)
		} else {
			require.Nil(t, outcome.Error)
			require.Equal(t, map[string]string{"site": "north"}, streams[index].Tags, outcome.Name)
		}
	}
}
