//go:build e2e

package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

func TestConcurrentTagUpdatesKeepTheLimitAndDeletions(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 1})
	t.Run("DeletionOvertakesAnUpdate", func(t *testing.T) { testTagUpdateThatADeletionOvertakes(t, s) })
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
func testTagUpdateThatADeletionOvertakes(t *testing.T, s *testServer) {
	const streamCount = 2000 // An owner checks up to 1,024 together.
	const deletedIndex = 1500
	created, ids := make([]series.Stream, streamCount), make([]series.StreamID, streamCount)
	for index := range created {
		created[index] = series.Named(fmt.Sprint("overtaken/", index))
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

	outcomes, err := connection.UpdateEachStreamTags(t.Context(), ids, map[string]string{"site": "north"})
	require.NoError(t, err)
	streams, err := s.client.Describe(t.Context(), ids)
	require.NoError(t, err)
	for index, outcome := range outcomes {
		require.Equal(t, created[index], outcome.Stream)
		if index == deletedIndex {
			require.Nil(t, streams[index])
			require.Equal(t, series.CodeNotFound, outcome.Failure.Code)
			require.False(t, outcome.Failure.MayBeStored)
		} else {
			require.Nil(t, outcome.Failure)
			require.Equal(t, map[string]string{"site": "north"}, streams[index].Tags)
		}
	}
	summary := series.AsError(series.SummarizeTagOutcomes(outcomes))
	require.True(t, summary.MayBeStored)
	require.Contains(t, summary.Message, "updated 1999 of 2000 streams")
	require.Equal(t, tagOutcomeDocument{Name: "overtaken/0", Updated: true}, describeTagOutcomes(outcomes)[0])
	require.Equal(t, series.CodeNotFound, describeTagOutcomes(outcomes)[deletedIndex].Error.Code)
}
