//go:build e2e

package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestConcurrentTagUpdatesKeepTheLimitAndDeletions(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 1})
	t.Run("DeletionOvertakesAnUpdate", func(t *testing.T) { testTagUpdateThatADeletionOvertakes(t, s) })
	t.Run("OrganizationsClaimAnUntaggedStream", func(t *testing.T) { testConcurrentClaims(t, s) })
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

func testConcurrentClaims(t *testing.T, s *testServer) {
	for round := range 10 {
		bucket := fmt.Sprint("claimed", round)
		s.writeLines(t, "/write?db="+bucket, "m f=9 1", http.StatusNoContent)
		var statuses [4]int
		var requests sync.WaitGroup
		for index := range statuses {
			requests.Go(func() {
				statuses[index], _ = s.send(t, fmt.Sprintf("POST /api/v2/write?bucket=%s&org=o%d", bucket, index), fmt.Sprintf("m f=%d 1", index))
			})
		}
		requests.Wait()
		ownerIndex := slices.Index(statuses[:], http.StatusNoContent)
		require.NotContains(t, statuses[ownerIndex+1:], http.StatusNoContent)
		s.expectPoints(t, bucket+"/", fmt.Sprintf("%s/m/f,1,%d", bucket, ownerIndex))

		ids := []series.StreamID{series.IDFromName(bucket + "/m/f")}
		require.ErrorContains(t, s.client.AddTags(t.Context(), ids, map[string]string{organizationTag: "late"}), "already has another value")
		require.NoError(t, s.client.AddTags(t.Context(), ids, map[string]string{organizationTag: fmt.Sprint("o", ownerIndex)}))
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

	deleteStream := sync.OnceFunc(func() { s.requireStatus(t, "DELETE /v1/streams?id="+ids[streamCount-1].String(), "", http.StatusOK) })
	connection, err := client.Connect(t.Context(), s.cluster.URL(), client.Options{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return interceptedConn{conn, deleteStream}, err
		},
	})
	require.NoError(t, err)
	defer connection.Close()

	failure := series.AsError(connection.UpdateTags(t.Context(), ids, map[string]string{"site": "north"}))
	require.NotNil(t, failure)
	require.Equal(t, series.CodeNotFound, failure.Code)
	streams, err := s.client.Describe(t.Context(), ids)
	require.NoError(t, err)
	require.Nil(t, streams[streamCount-1])
	if len(streams[0].Tags) > 0 {
		require.True(t, failure.MayBeStored)
		err = fmt.Errorf("the refused update has set the tags %v", streams[0].Tags)
	}
	expectedfailure.RequireFailure(t, err, "the refused update has set")
}
