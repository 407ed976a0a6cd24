package main

import (
	"context"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/phasordb/phasordb/internal/process/etcdmember"
)

type removeCommand struct {
	configStoreFlags
	Coordinator string `required:"" placeholder:"NAME" help:"The --name of a coordinator with an embedded member. It may be running or down."`
}

func (c *removeCommand) Run(ctx context.Context) error {
	return c.withEtcdClient(ctx, func(ctx context.Context, client *clientv3.Client) error {
		voterNames, err := etcdmember.Remove(ctx, client, c.Coordinator)
		if err != nil {
			return err
		}
		fmt.Printf("The coordinator %s is removed, and exits if it runs or starts. The voters are %s.\n", c.Coordinator, strings.Join(voterNames, ", "))
		fmt.Println("Disable it, and delete its addresses from --peers and --etcd of the other servers.")
		return nil
	})
}
