//go:build e2e

package operationstest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/storage/objectstore/s3/s3test"
	"github.com/phasordb/phasordb/series"
)

func TestPromoteFailsUntilTheObjectStoreOfTheLostSiteReturns(t *testing.T) {
	store := startSiteStore(t, s3test.StartServer(t))
	c := startCluster(t, localcluster.Config{Sites: localcluster.Sites{Count: 2}, RangeCount: 8, ObjectStoreURL: store.proxyURL})
	survivor := c.listSiteNames(1)[0]
	c.waitForTolerances(survivor, 6, series.OutcomeContinues, series.OutcomeNeedsOperator, series.OutcomeLosesData)
	c.flushNodes()

	store.isSilent.Store(true)
	c.Apply(c.Kill, c.listSiteNames(0)...)
	arguments := c.waitForPromoteCommand(survivor, false)
	_, err := c.RunCommand(t.Context(), arguments...)
	require.ErrorContains(t, err, "not served")

	store.isSilent.Store(false)
	waitUntil(t, "the command succeeds", func() bool {
		_, err := c.RunCommand(t.Context(), arguments...)
		return err == nil
	})
}
