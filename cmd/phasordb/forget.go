package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
)

type forgetCommand struct {
	configStoreFlags
	Node        string `xor:"target" required:"" placeholder:"NAME" help:"A node that 'phasordb status' lists as down."`
	Coordinator string `xor:"target" required:"" placeholder:"HOST:PORT" help:"A coordinator that 'phasordb status' reports as down."`
}

func (c *forgetCommand) Run(ctx context.Context) error {
	return c.withStore(ctx, func(store *configstore.Store) error {
		ctx, cancel := context.WithTimeout(ctx, configStoreTimeout)
		defer cancel()
		registry, err := store.ReadRegistry(ctx)
		if err != nil {
			return err
		}
		role, name, registrations := configstore.RoleCoordinator, c.Coordinator, registry.Coordinators
		if c.Node != "" {
			role, name, registrations = configstore.RoleNode, c.Node, registry.Nodes
			if err := c.requireNodeDown(ctx, store); err != nil {
				return err
			}
		}
		index := slices.IndexFunc(registrations, func(entry configstore.Registration) bool { return entry.Name == name })
		if index < 0 {
			return fmt.Errorf("no %s is registered as %q; 'phasordb status' lists those that are down", role, name)
		}
		if err := store.Deregister(ctx, registrations[index]); err != nil {
			return err
		}
		fmt.Printf("The %s %s is no longer reported as down. It registers again if it returns.\n", role, name)
		return nil
	})
}

func (c *forgetCommand) requireNodeDown(ctx context.Context, store *configstore.Store) error {
	state, err := store.ReadState(ctx)
	if err != nil {
		return err
	}
	for _, journal := range state.Journals {
		if journal.Node == c.Node && journal.State == cluster.Open {
			return fmt.Errorf("node %q is not down: stop it with SIGTERM, or wait for its takeover", c.Node)
		}
	}
	return nil
}
