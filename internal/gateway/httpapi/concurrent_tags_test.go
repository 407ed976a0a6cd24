//go:build e2e

package httpapi

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
)

func TestConcurrentTagUpdatesKeepTheLimitAndDeletions(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 1})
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
