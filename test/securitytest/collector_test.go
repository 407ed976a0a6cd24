//go:build e2e

package securitytest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/collector"
	"github.com/phasordb/phasordb/series"
)

// testCollector checks that the repeated claims of a device outside the prefixes fail no write of another device on the same node.
func (c *securedCluster) testCollector(t *testing.T) {
	ctx := t.Context()
	s := c.openSession(t, c.runTokenCommand(t, "create", "collector", "--scope", "write", "--prefix", "east::pmu1"))
	store := &collector.Cluster{Dial: func(context.Context) (*client.Client, error) { return s.Client, nil }}
	require.NoError(t, store.Connect(ctx))
	permitted, forbidden := []series.Stream{series.Named("east::pmu1/V")}, []series.Stream{series.Named("east::pmu10/V")}
	permitted[0].Tags, forbidden[0].Tags = map[string]string{"kind": "analog"}, map[string]string{"kind": "analog"}
	_, err := store.ClaimStreams(ctx, forbidden)
	requireCode(t, series.CodeForbidden, err)
	_, err = store.ClaimStreams(ctx, permitted)
	require.NoError(t, err)
	write, err := store.OpenStreams(permitted)
	require.NoError(t, err)

	var claims errgroup.Group
	for timestamp := range int64(50) {
		claims.Go(func() error {
			_, err := store.ClaimStreams(ctx, forbidden)
			return err
		})
		ack, err := write(ctx, series.MakeRunID(1, 1), []int64{timestamp}, []float64{1})
		require.NoError(t, err)
		<-ack.Done()
		require.NoError(t, ack.Err())
	}
	requireCode(t, series.CodeForbidden, claims.Wait())
}
