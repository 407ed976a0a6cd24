package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/process/etcdmember"
)

type readmitCommand struct {
	configStoreFlags
	Host        cluster.Location `xor:"target" required:"" placeholder:"LOCATION" help:"A host that 'phasordb status' lists as quarantined."`
	Coordinator string           `xor:"target" required:"" placeholder:"NAME" help:"The --name of a removed coordinator."`
	Timeout     time.Duration    `default:"30s" help:"How long to wait until its nodes own ranges."`
}

func (c *readmitCommand) Run(ctx context.Context) error {
	if c.Coordinator != "" {
		return c.withEtcdClient(ctx, c.readmitCoordinator)
	}
	return c.withStore(ctx, func(store *configstore.Store) error {
		if err := c.deleteQuarantines(ctx, store); err != nil {
			return err
		}
		fmt.Printf("The host %s is no longer quarantined, and its failures are forgotten.\n", c.Host)
		return c.waitForRanges(ctx, store)
	})
}

func (c *readmitCommand) readmitCoordinator(ctx context.Context, client *clientv3.Client) error {
	if err := etcdmember.Readmit(ctx, client, c.Coordinator); err != nil {
		return err
	}
	fmt.Printf("The coordinator %s becomes a voter when it starts.\n", c.Coordinator)
	return nil
}

func (c *readmitCommand) deleteQuarantines(ctx context.Context, store *configstore.Store) error {
	ctx, cancel := context.WithTimeout(ctx, configStoreTimeout)
	defer cancel()
	if err := store.Load(ctx); err != nil {
		return err
	}
	state := store.Snapshot()
	isOnHost := func(quarantine *cluster.Quarantine) bool { return quarantine.Host == c.Host }
	if !slices.ContainsFunc(state.ListQuarantines(), isOnHost) && len(c.listJournals(state)) == 0 {
		return fmt.Errorf("no quarantine and no running node has the host %q; 'phasordb status' lists the hosts", c.Host)
	}
	_, err := store.Update(ctx, cluster.DeleteQuarantines(isOnHost))
	return err
}

// listJournals returns the journals of the host's nodes that accept ranges.
func (c *readmitCommand) listJournals(state *cluster.State) []*cluster.Journal {
	return slices.DeleteFunc(state.ListOpenJournals(), func(journal *cluster.Journal) bool {
		return journal.GetHost() != c.Host || journal.Draining
	})
}

func (c *readmitCommand) waitForRanges(ctx context.Context, store *configstore.Store) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	state, err := store.WaitUntil(ctx, func(state *cluster.State) bool {
		hasNoRanges := func(journal *cluster.Journal) bool { return !state.OwnsRanges(journal.ID) }
		return !slices.ContainsFunc(c.listJournals(state), hasNoRanges)
	})
	if err != nil {
		return fmt.Errorf("a node of the host owns no ranges after %v, and may still be slow (see 'phasordb status'): %w",
			c.Timeout, err)
	}
	journals := c.listJournals(state)
	if len(journals) == 0 {
		fmt.Println("None of its nodes is running and in service.")
	}
	for _, journal := range journals {
		fmt.Printf("The node %s owns ranges.\n", journal.Node)
	}
	return nil
}
