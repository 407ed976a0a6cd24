package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
)

type drainCommand struct {
	configStoreFlags
	Node    string        `xor:"target" required:"" placeholder:"NAME" help:"Move this node's ranges to other nodes. It receives none until it restarts."`
	Group   string        `xor:"target" required:"" placeholder:"NAME" help:"Move the nodes of this journal group to other groups, one at a time."`
	Cancel  bool          `help:"Return the node or the group to service."`
	Timeout time.Duration `default:"10m" help:"How long to wait. The drain continues afterwards."`
}

func (c *drainCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return c.withStore(ctx, func(store *configstore.Store) error {
		if err := store.Load(ctx); err != nil {
			return err
		}
		target, decide, isDrained := "node "+c.Node, c.decideNode, c.isNodeDrained
		if c.Group != "" {
			target, decide = "journal group "+c.Group, c.decideGroup
			isDrained = func(state *cluster.State) bool { return state.IsGroupDrained(c.Group) }
		}
		if _, err := store.Update(ctx, decide); err != nil {
			return err
		}
		if c.Cancel {
			fmt.Printf("The %s is in service.\n", target)
			return nil
		}
		if _, err := store.WaitUntil(ctx, isDrained); err != nil {
			return fmt.Errorf("the %s is still draining (see 'phasordb status'; a node with --journal-group never leaves its group): %w", target, err)
		}
		fmt.Printf("The %s is drained, and can be stopped.\n", target)
		return nil
	})
}

func (c *drainCommand) decideNode(state *cluster.State) ([]cluster.Step, error) {
	open := slices.DeleteFunc(state.ListJournals(), func(journal *cluster.Journal) bool { return journal.State != cluster.Open })
	var ids []cluster.JournalID // A replaced machine can return with its name.
	for _, journal := range open {
		if journal.Node == c.Node {
			ids = append(ids, journal.ID)
		}
	}
	switch {
	case len(ids) == 0:
		return nil, fmt.Errorf("no running node is called %q; 'phasordb status' lists the names", c.Node)
	case c.Cancel:
		return cluster.CancelDrain(ids...)(state)
	case !slices.ContainsFunc(open, func(other *cluster.Journal) bool { return other.Node != c.Node && !other.Draining }):
		return nil, errors.New("no other node can take the ranges: start one first")
	}
	return cluster.BeginDrain(ids...)(state)
}

// isNodeDrained also waits for the replay of the node's journal.
func (c *drainCommand) isNodeDrained(state *cluster.State) bool {
	isOwn := func(id cluster.JournalID) bool { return state.Journals[id] != nil && state.Journals[id].Node == c.Node }
	return !slices.ContainsFunc(state.Ranges, func(r *cluster.Range) bool {
		return isOwn(r.Owner) || slices.ContainsFunc(r.Pending, func(slice cluster.Slice) bool { return isOwn(slice.Journal) })
	})
}

func (c *drainCommand) decideGroup(state *cluster.State) ([]cluster.Step, error) {
	steps, err := cluster.SetGroupDraining(c.Group, !c.Cancel)(state)
	if err == nil && !c.Cancel && !slices.ContainsFunc(state.ListAvailableGroups(), func(group string) bool { return group != c.Group }) {
		return nil, errors.New("no other journal group can take the nodes: start all members of one first")
	}
	return steps, err
}
