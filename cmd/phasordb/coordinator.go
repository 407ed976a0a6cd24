package main

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/phasordb/phasordb/internal/process/etcdmember"
	"github.com/phasordb/phasordb/internal/process/roles"
	"github.com/phasordb/phasordb/internal/process/server"
	"github.com/phasordb/phasordb/internal/server/coordinator"
)

const maxRangeCount = 1 << 17

type coordinatorCommand struct {
	Server            serverFlags       `embed:"" set:"listen=127.0.0.1:8430"`
	Name              string            `default:"coordinator" help:"The name of this member in --peers."`
	DataDir           string            `placeholder:"DIR" help:"The directory of the embedded etcd member. Without it, --etcd names an external etcd."`
	EtcdListen        string            `default:"127.0.0.1:8379" help:"The address at which the embedded member serves clients."`
	PeerListen        string            `default:"127.0.0.1:8380" help:"The address at which the embedded member serves its peers."`
	Peers             map[string]string `mapsep:"," placeholder:"NAME=HOST:PORT" help:"The peer address of every member, this one included. The default is this member alone."`
	ElectionTimeout   time.Duration     `default:"300ms" help:"The silence after which the embedded members replace their leader."`
	EtcdHistory       time.Duration     `default:"1m" help:"The age at which the embedded member compacts superseded revisions."`
	EtcdQuota         byteSize          `default:"2GiB" help:"The database size at which the embedded member compacts all history and defragments."`
	IgnoreLoad        bool              `help:"Balance the number of ranges on each node, and not their write rates, so that a long backfill moves no ranges."`
	FinalizationDelay time.Duration     `default:"1h" env:"PHASORDB_FINALIZATION_DELAY" help:"How long every server must have run a new release before the cluster finalizes the upgrade by itself."`
	Ranges            int               `default:"16384" help:"The number of hash ranges, fixed when the cluster is created. Use 256 for each node of the largest planned size."`
}

func (c *coordinatorCommand) Run(ctx context.Context) error {
	if c.Ranges < 1 || c.Ranges > maxRangeCount {
		return fmt.Errorf("--ranges is %d, expected 1 to %d", c.Ranges, maxRangeCount)
	}
	if c.EtcdHistory < time.Second {
		return fmt.Errorf("--etcd-history is %v, expected at least 1s", c.EtcdHistory)
	}
	if c.FinalizationDelay < time.Second {
		return fmt.Errorf("--finalization-delay is %v, expected at least 1s; 'phasordb finalize --hold' prevents a finalization", c.FinalizationDelay)
	}
	config := roles.CoordinatorConfig{FinalizationDelay: c.FinalizationDelay, Coordinator: coordinator.Config{RangeCount: c.Ranges, IgnoreLoad: c.IgnoreLoad}}
	switch {
	case c.DataDir != "":
		if len(c.Peers) == 0 {
			c.Peers = map[string]string{c.Name: c.PeerListen}
		}
		if len(c.Server.Etcd) == 0 {
			c.Server.Etcd = []string{getDialAddress(c.EtcdListen)}
		}
		config.Etcd = &etcdmember.Config{Name: c.Name, DataDirectory: c.DataDir, ClientListen: c.EtcdListen,
			PeerListen: c.PeerListen, Peers: c.Peers, ElectionTimeout: c.ElectionTimeout, HistoryRetention: c.EtcdHistory, QuotaBytes: int64(c.EtcdQuota)}
	case len(c.Server.Etcd) == 0:
		return fmt.Errorf("pass --data-dir to run an embedded etcd member, or --etcd to use an external etcd")
	}
	return c.Server.run(ctx, func(ctx context.Context, env *server.Environment) error {
		return roles.RunCoordinator(ctx, env, config)
	})
}

// getDialAddress replaces an unspecified host, which no certificate names, with loopback.
func getDialAddress(listenAddress string) string {
	if host, port, err := net.SplitHostPort(listenAddress); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return net.JoinHostPort("127.0.0.1", port)
	}
	return listenAddress
}
