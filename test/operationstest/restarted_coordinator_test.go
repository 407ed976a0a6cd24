//go:build e2e

package operationstest

import (
	"context"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestKnownIssueConfigStoreWaitsWithOneCoordinatorDownAndAnotherRestarted(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	c.waitUntilHealthy(coordinators...)
	c.Apply(c.Kill, coordinators[0], coordinators[1])
	c.Apply(c.Restart, coordinators[0])
	etcd := c.DialEtcd()
	defer etcd.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		if _, err := etcd.Put(ctx, "key", "value"); err == nil {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	expectedfailure.RequireFailure(t, ctx.Err(), "deadline exceeded")
}
