package clusterstatus

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

const migrationPollInterval = 500 * time.Millisecond

// WaitUntilMigratable returns nil once the cluster has cluster.OldestServedFormatVersion, or no server
// that lacks support for it answers. It fails only when ctx ends.
//
// The wait protects availability, not data: as after a finalization, the transactions of an
// older server that did not answer fail from then on, and it stops when it reaches the config store.
func WaitUntilMigratable(ctx context.Context, dependencies Dependencies) error {
	var logged []string
	for !dependencies.ConfigStore.Snapshot().Permits(cluster.OldestServedFormatVersion) {
		blockers := FindFinalizationBlockers(ctx, dependencies, cluster.OldestServedFormatVersion)
		if !blockers.IsStale && len(blockers.Outdated) == 0 {
			break
		}
		if !blockers.IsStale && !slices.Equal(blockers.Outdated, logged) {
			logged = blockers.Outdated
			slog.Warn("waiting to migrate the cluster; stop every server that is older than release 0.4.0", "servers", logged)
		}
		if !dependencies.Scheduler.Sleep(ctx, migrationPollInterval) {
			break
		}
	}
	return ctx.Err()
}
