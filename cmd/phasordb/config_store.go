package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/configstore/etcdclient"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const configStoreTimeout = 10 * time.Second

// configStoreFlags are the flags of the commands that work on the config store itself.
type configStoreFlags struct {
	Etcd       []string `env:"PHASORDB_ETCD" default:"127.0.0.1:8379" placeholder:"HOST:PORT" help:"The client addresses of the config store's members (default: ${default})."`
	TLSDir     string   `name:"tls-dir" env:"PHASORDB_TLS_DIR" placeholder:"DIR" help:"A server's TLS directory, if the cluster uses TLS."`
	EtcdTLSDir string   `name:"etcd-tls-dir" placeholder:"DIR" help:"The ca.crt, tls.crt and tls.key for an external etcd. The default is --tls-dir."`
}

// openStore does not wait for the config store.
func (f *configStoreFlags) openStore() (*configstore.Store, error) {
	identity, err := security.LoadEtcdIdentity(f.EtcdTLSDir, f.TLSDir)
	if err != nil {
		return nil, err
	}
	return configstore.Open(task.System, etcdclient.NewConnector(f.Etcd, identity.NewMutualConfig()))
}

// withStore calls use with a connection through which a read has succeeded.
func (f *configStoreFlags) withStore(ctx context.Context, use func(*configstore.Store) error) error {
	store, err := f.openStore()
	if err != nil {
		return err
	}
	defer store.Close()
	probeContext, cancel := context.WithTimeout(ctx, configStoreTimeout)
	defer cancel()
	if err := store.WaitForQuorum(probeContext); err != nil {
		return fmt.Errorf("reach the config store at %v (check --etcd and --tls-dir): %w", f.Etcd, err)
	}
	return use(store)
}

// withEtcdClient is withStore for the commands that change etcd's membership.
func (f *configStoreFlags) withEtcdClient(ctx context.Context, use func(context.Context, *clientv3.Client) error) error {
	identity, err := security.LoadEtcdIdentity(f.EtcdTLSDir, f.TLSDir)
	if err != nil {
		return err
	}
	return f.withStore(ctx, func(store *configstore.Store) error {
		probeContext, cancelProbe := context.WithTimeout(ctx, configStoreTimeout/5)
		defer cancelProbe()
		reports := store.ProbeMembers(probeContext)
		index := slices.IndexFunc(reports, func(report configstore.MemberReport) bool { return report.ReadError == nil })
		if index < 0 {
			return fmt.Errorf("read through %s: %w", reports[0].Endpoint, reports[0].ReadError)
		}
		ctx, cancel := context.WithTimeout(ctx, 3*configStoreTimeout)
		defer cancel()
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{reports[index].Endpoint}, TLS: identity.NewMutualConfig(), Logger: zap.NewNop()})
		if err != nil {
			return err
		}
		defer client.Close()
		return use(ctx, client)
	})
}
