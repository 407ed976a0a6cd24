package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/clusterstatus"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const versionPollInterval = 250 * time.Millisecond

type finalizeCommand struct {
	configStoreFlags
	Hold              bool          `xor:"hold" help:"Do not finalize, and keep the cluster from finalizing by itself, so that a rollback stays possible."`
	Resume            bool          `xor:"hold" help:"Do not finalize, but end the hold."`
	IgnoreUnreachable bool          `help:"Proceed although some servers do not report their version. Those that are older will stop."`
	Wait              time.Duration `default:"10s" help:"How long to wait until every server reports a sufficient version."`
}

func (c *finalizeCommand) Run(ctx context.Context) error {
	return c.withStore(ctx, func(store *configstore.Store) error {
		ctx, cancel := context.WithTimeout(ctx, c.Wait+configStoreTimeout)
		defer cancel()
		if err := store.Load(ctx); err != nil {
			return err
		}
		if c.Hold || c.Resume {
			return c.changeHold(ctx, store)
		}
		previous := store.Snapshot().FormatVersion
		if previous == cluster.NewestFormatVersion {
			fmt.Printf("The cluster already has format version %d.\n", previous)
			return store.HoldFinalization(ctx, false)
		}
		if err := c.waitForServers(ctx, store); err != nil {
			return fmt.Errorf("the cluster keeps format version %d: %w", previous, err)
		}
		if err := store.RaiseFormatVersion(ctx, cluster.NewestFormatVersion); err != nil {
			return fmt.Errorf("the outcome is unknown, so run the command again: %w", err)
		}
		fmt.Printf("Raised the format version from %d to %d. Older releases can no longer run in this cluster.\n",
			previous, cluster.NewestFormatVersion)
		return nil
	})
}

func (c *finalizeCommand) changeHold(ctx context.Context, store *configstore.Store) error {
	if err := store.HoldFinalization(ctx, c.Hold); err != nil {
		return fmt.Errorf("the outcome is unknown, so run the command again: %w", err)
	}
	switch version := store.Snapshot().FormatVersion; {
	case c.Resume:
		fmt.Println("The cluster finalizes an upgrade by itself.")
	case version == cluster.NewestFormatVersion:
		fmt.Printf("The cluster already has format version %d, so the hold applies to the next upgrade.\n", version)
	default:
		fmt.Printf("The finalization is on hold, and the cluster keeps format version %d.\n", version)
	}
	return nil
}

// waitForServers polls, because the lease of a stopped coordinator remains for a few seconds.
func (c *finalizeCommand) waitForServers(ctx context.Context, store *configstore.Store) error {
	identity, err := security.LoadIdentity(c.TLSDir)
	if err != nil {
		return err
	}
	dialer := transport.NewDialer(identity.NewMutualConfig(), "")
	defer dialer.Close()
	dialer.BindCluster(store.ClusterID)
	dependencies := clusterstatus.Dependencies{
		Scheduler: task.System, Network: peer.NewNetwork(dialer), ConfigStore: store, CheckHealth: dialer.CheckHealth,
	}
	deadline := time.Now().Add(c.Wait)
	for {
		err := c.checkBlockers(clusterstatus.FindFinalizationBlockers(ctx, dependencies, cluster.NewestFormatVersion))
		if err == nil || time.Now().After(deadline) {
			return err
		}
		if !task.System.Sleep(ctx, versionPollInterval) {
			return ctx.Err()
		}
	}
}

func (c *finalizeCommand) checkBlockers(blockers clusterstatus.FinalizationBlockers) error {
	switch {
	case blockers.IsStale:
		return errors.New("the config store did not list the servers in time; run the command again")
	case len(blockers.Outdated) > 0:
		return fmt.Errorf("upgrade these servers first:\n  %s", strings.Join(blockers.Outdated, "\n  "))
	case len(blockers.Unconfirmed) > 0:
		return fmt.Errorf("these nodes have not confirmed their object store; check 'phasordb status' and their logs:\n  %s",
			strings.Join(blockers.Unconfirmed, "\n  "))
	case len(blockers.Unreachable) > 0 && !c.IgnoreUnreachable:
		return fmt.Errorf("these servers do not report their version; start them, or pass --ignore-unreachable if the cluster can run without them:\n  %s",
			strings.Join(blockers.Unreachable, "\n  "))
	default:
		return nil
	}
}
