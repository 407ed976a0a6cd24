// Package devserver runs a local cluster behind one URL, for development and demonstrations.
package devserver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/control/configstore/etcdclient"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/gateway/httpapi"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/process/access"
	"github.com/phasordb/phasordb/internal/process/audit"
)

const startTimeout = 10 * time.Minute // A start replays every journal.

// Options configures Run.
type Options struct {
	// InfluxOrganizations applies to the URL of the cluster. Its nodes need the same flags.
	InfluxOrganizations httpapi.InfluxOrganizations
	Cluster             localcluster.Config
	// Port is that of the URL. 0 selects a free one.
	Port int
	// Demo makes a simulated fleet write continuously.
	Demo bool
	// OnReady is called once, when the URL works.
	OnReady func(url string, credentials security.LocalCredentials)
}

// Run runs the cluster until ctx ends, and then stops every process.
func Run(ctx context.Context, options Options) (err error) {
	listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(options.Port)))
	if err != nil {
		return fmt.Errorf("%w; choose another --http-port", err)
	}
	defer listener.Close()
	url := "http://" + listener.Addr().String()
	if options.Cluster.Secure {
		url = "https://" + listener.Addr().String()
	}
	options.Cluster.URL = url
	defer func() {
		if errors.Is(err, context.Canceled) && ctx.Err() != nil {
			err = nil
		}
	}()

	startContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(startContext, options.Cluster)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	credentials := cluster.Credentials()
	policy := access.Policy{Identity: credentials.Identity, Tokens: credentials.Tokens}
	c, err := client.Connect(startContext, cluster.URL(), client.Options{TLS: policy.Identity.NewMutualConfig()})
	if err != nil {
		return err
	}
	defer c.Close()

	running, runContext := errgroup.WithContext(ctx)
	if policy.Identity != nil {
		connector := etcdclient.NewConnector(cluster.EtcdEndpoints(), policy.Identity.NewMutualConfig())
		if policy.Cluster, err = startMirror(runContext, connector); err != nil {
			return err
		}
	}
	auditLog := audit.NewLog(listener.Addr().String())
	auditLog.SetSink(audit.NewForwardingSink(transport.NewDialer(policy.Identity.NewMutualConfig(), ""), func() (addresses []string) {
		for _, owner := range c.Owners() {
			addresses = append(addresses, owner.Address)
		}
		return addresses
	}))
	go auditLog.Run(runContext)
	exports := &audit.ExportRecorder{Log: auditLog, IsPermitted: func() bool { return access.IsFinalized(policy.Cluster) }}
	front := policy.Guard(exports.WrapAPI(newFront(c, policy.Identity.NewAnonymousConfig(), options.InfluxOrganizations)), auditLog.RecordRefusal)
	running.Go(func() error { return transport.Serve(runContext, policy.WrapListener(listener), front) })
	if options.Demo {
		running.Go(func() error { return writeDemoFleet(runContext, c) })
	}
	options.OnReady(url, credentials)
	return running.Wait()
}
