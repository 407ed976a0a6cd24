package server

import (
	"context"
	"log/slog"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/clusterstatus"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// migrateCluster is the configstore.Migration of every role, so the servers can start in any order.
func (e *Environment) migrateCluster(ctx context.Context, store *configstore.Store) error {
	dependencies := clusterstatus.Dependencies{
		Scheduler: task.System, Network: peer.NewNetwork(e.Dialer), ConfigStore: store, CheckHealth: e.Dialer.CheckHealth,
	}
	if err := clusterstatus.WaitUntilMigratable(ctx, dependencies); err != nil {
		return err
	}
	if err := store.RaiseFormatVersion(ctx, cluster.OldestServedFormatVersion); err != nil {
		return err
	}
	slog.Info("the cluster is migrated, so no release before 0.4.0 can run", "format_version", cluster.OldestServedFormatVersion)
	return nil
}
