package main

import (
	"context"
	"fmt"
	"regexp"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/process/roles"
	"github.com/phasordb/phasordb/internal/process/server"
	"github.com/phasordb/phasordb/internal/server/replica"
)

// A group name is part of config store keys, of GROUP/MEMBER and of metric labels.
var groupNamePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

type journalCommand struct {
	Server    serverFlags `embed:"" set:"listen=127.0.0.1:8440"`
	DataDir   string      `required:"" placeholder:"DIR" help:"The directory for journal data."`
	Group     string      `default:"default" help:"The name of the journal group."`
	Member    int         `required:"" placeholder:"INDEX" help:"The index of this replica in its group, from 0. A replacement uses the same index."`
	GroupSize int         `default:"3" enum:"1,3,5,6" help:"The number of replicas in the group: 3 or 5 in one site, 6 in two or three sites, or 1 for no redundancy."`
	Quota     byteSize    `default:"16GiB" help:"The limit of --data-dir. Writes are refused when journal data fills 7/8 of it. A smaller disk lowers it."`

	MemoryLimit byteSize `default:"2GiB" help:"The resident memory of the replica, at least 2GiB. More saves reads of the log during bulk loads."`
}

func (c *journalCommand) Run(ctx context.Context) error {
	if c.Member < 0 || c.Member >= c.GroupSize {
		return fmt.Errorf("--member is %d, expected 0 to %d", c.Member, c.GroupSize-1)
	}
	if !groupNamePattern.MatchString(c.Group) {
		return fmt.Errorf("--group is %q, expected 1 to 64 letters, digits, dots, hyphens or underscores", c.Group)
	}
	if c.MemoryLimit < store.DefaultProcessMemoryBytes {
		return fmt.Errorf("--memory-limit is %d bytes, expected at least 2GiB", c.MemoryLimit)
	}
	config := replica.Config{ID: cluster.ReplicaID{Group: c.Group, Member: c.Member}, GroupSize: c.GroupSize,
		QuotaBytes: int64(c.Quota), MemoryLimitBytes: int64(c.MemoryLimit)}
	c.Server.memoryLimitBytes = int64(c.MemoryLimit)
	return c.Server.run(ctx, func(ctx context.Context, env *server.Environment) error {
		return roles.RunReplica(ctx, env, c.DataDir, config)
	})
}
