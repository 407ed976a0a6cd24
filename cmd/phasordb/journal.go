package main

import (
	"context"
	"fmt"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/replica"
	"github.com/phasordb/phasordb/internal/server"
)

type journalCommand struct {
	Server    serverFlags `embed:"" set:"listen=127.0.0.1:8440"`
	DataDir   string      `required:"" placeholder:"DIR" help:"The directory for journal data."`
	Group     string      `default:"default" help:"The name of the journal group."`
	Member    int         `required:"" placeholder:"INDEX" help:"The index of this replica in its group, from 0. A replacement uses the same index."`
	GroupSize int         `default:"3" enum:"1,3,5" help:"The number of replicas in the group: 3 or 5, or 1 for no redundancy."`
	Quota     byteSize    `default:"16GiB" help:"The journal data that the replica holds before writes are refused. A smaller disk lowers it."`
}

func (c *journalCommand) Run(ctx context.Context) error {
	if c.Member < 0 || c.Member >= c.GroupSize || c.Group == "" {
		return fmt.Errorf("--member is %d and --group is %q, expected 0 to %d and a name", c.Member, c.Group, c.GroupSize-1)
	}
	config := replica.Config{ID: cluster.ReplicaID{Group: c.Group, Member: c.Member}, GroupSize: c.GroupSize,
		DataDirectory: c.DataDir, QuotaBytes: int64(c.Quota)}
	return c.Server.run(ctx, func(ctx context.Context, env *server.Environment) error { return replica.Run(ctx, env, config) })
}
