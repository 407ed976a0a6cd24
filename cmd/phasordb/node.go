package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/phasordb/phasordb/internal/process/roles"
	"github.com/phasordb/phasordb/internal/process/server"
	"github.com/phasordb/phasordb/internal/process/signin"
	"github.com/phasordb/phasordb/internal/server/node"
)

// minNodeMemoryBytes has room for the requests in progress, whose limits are fixed.
const minNodeMemoryBytes = 1 << 30

// getDefaultBufferLimit lets four nodes use about half of memoryBytes. A live stream needs 13 KiB of the limit
// during a flush, so 512 MiB refuses writes at 25,000 streams. See journal/decisions/where-the-time-goes.md.
func getDefaultBufferLimit(memoryBytes uint64) byteSize {
	return byteSize(min(max(memoryBytes/16, 512<<20), 2<<30))
}

type nodeCommand struct {
	Server            serverFlags   `embed:"" set:"listen=127.0.0.1:8420"`
	Name              string        `help:"The name of the node in status reports. The default is its address."`
	ObjectStore       []string      `required:"" sep:"none" placeholder:"[SITE=]URL" help:"The tree storage that all nodes share: a file:// or s3:// URL. Repeat it as SITE=URL for a store in each site."`
	StoreCopyRate     byteSize      `default:"200MiB" help:"The bytes per second at which a new or returning object store is filled."`
	JournalGroup      string        `placeholder:"NAME" help:"The journal group to use. The default is the one with the fewest nodes."`
	FlushInterval     time.Duration `default:"5m" help:"The age of the oldest unflushed write at which a flush is due."`
	BufferLimit       byteSize      `help:"The memory for unflushed writes. A flush starts a little above half of it, and writes are refused at the limit. The default is 1/16 of the memory of the machine or the control group, from 512MiB to 2GiB."`
	FlushQuotaPercent int           `default:"50" help:"The use of the journal quota, from 50 to 100 percent, from which it causes regular flushes."`
	CacheSize         byteSize      `default:"128MiB" help:"The memory for cached tree nodes and leaves."`
	SignIn            signin.Flags  `embed:""`
	influxFlags
}

func (c *nodeCommand) Run(ctx context.Context) error {
	if c.FlushInterval <= 0 {
		return fmt.Errorf("--flush-interval is %v, expected a positive duration", c.FlushInterval)
	}
	if c.FlushQuotaPercent < 50 || c.FlushQuotaPercent > 100 {
		return fmt.Errorf("--flush-quota-percent is %d, expected 50 to 100", c.FlushQuotaPercent)
	}
	if c.StoreCopyRate <= 0 {
		return fmt.Errorf("--store-copy-rate is %d, expected a positive size", c.StoreCopyRate)
	}
	stores, err := openStores(ctx, c.ObjectStore)
	if err != nil {
		return err
	}
	if c.BufferLimit == 0 {
		// The result is 0 if the memory is unknown. A control group's limit can exceed the machine's memory.
		systemBytes, _ := memlimit.FromSystem()
		groupBytes, _ := memlimit.FromCgroup()
		c.BufferLimit = getDefaultBufferLimit(min(systemBytes, cmp.Or(groupBytes, systemBytes)))
	}
	c.Server.signIn = c.SignIn
	c.Server.memoryLimitBytes = max(2*int64(c.BufferLimit+c.CacheSize), minNodeMemoryBytes)
	return c.Server.run(ctx, func(ctx context.Context, env *server.Environment) error {
		return roles.RunNode(ctx, env, stores, c.buildOrganizations(), node.Config{
			Name: cmp.Or(c.Name, env.Address), JournalGroup: c.JournalGroup, StoreCopyBytesPerSecond: int64(c.StoreCopyRate),
			FlushInterval: c.FlushInterval, FlushQuotaPercent: c.FlushQuotaPercent,
			BufferLimitBytes: int64(c.BufferLimit), CacheBytes: int64(c.CacheSize),
		})
	})
}
