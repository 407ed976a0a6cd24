// Package etcdclient implements etcd.Member with etcd's gRPC client.
package etcdclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const leaseGrantTimeout = 5 * time.Second

var connectParameters = grpc.ConnectParams{
	MinConnectTimeout: 2 * time.Second,
	Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: time.Second},
}

// NewConnector returns a connector for endpoints (host:port). Each endpoint gets its own
// client, so that a paused member can be bypassed.
func NewConnector(endpoints []string, tlsConfig *tls.Config) etcd.Connector {
	return func() ([]etcd.Member, error) {
		if len(endpoints) == 0 {
			return nil, errors.New("no etcd endpoint is configured")
		}
		var members []etcd.Member
		for _, endpoint := range endpoints {
			client, err := newClient(endpoint, tlsConfig)
			if err != nil {
				for _, opened := range members {
					opened.Close()
				}
				return nil, fmt.Errorf("configure etcd endpoint %s: %w", endpoint, err)
			}
			members = append(members, member{client, tlsConfig})
		}
		return members, nil
	}
}

func newClient(endpoint string, tlsConfig *tls.Config) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{
		Endpoints:            []string{endpoint},
		TLS:                  tlsConfig,
		Logger:               zap.NewNop(),
		DialKeepAliveTime:    10 * time.Second,
		DialKeepAliveTimeout: 3 * time.Second,
		DialOptions: []grpc.DialOption{
			grpc.WithConnectParams(connectParameters), grpc.WithContextDialer(transport.DialTCP),
		},
	})
}

type member struct {
	client    *clientv3.Client
	tlsConfig *tls.Config
}

func (m member) Endpoint() string { return m.client.Endpoints()[0] }

func (m member) Close() { _ = m.client.Close() }

func convertHeader(header *etcdserverpb.ResponseHeader) etcd.Header {
	return etcd.Header{ClusterID: header.ClusterId, Revision: header.Revision}
}

func (m member) Get(ctx context.Context, request etcd.GetRequest) (*etcd.GetResponse, error) {
	options := []clientv3.OpOption{clientv3.WithRev(request.Revision), clientv3.WithRange(request.End)}
	if request.IsPrefix {
		options = append(options, clientv3.WithPrefix())
	}
	if request.OmitsValues {
		options = append(options, clientv3.WithKeysOnly())
	}
	if request.IsSerializable {
		options = append(options, clientv3.WithSerializable())
	}
	response, err := m.client.Get(ctx, request.Key, options...)
	switch {
	case errors.Is(err, rpctypes.ErrCompacted):
		return nil, etcd.ErrCompacted
	case errors.Is(err, rpctypes.ErrFutureRev):
		return nil, etcd.ErrFutureRevision
	case err != nil:
		return nil, err
	}
	return &etcd.GetResponse{Header: convertHeader(response.Header), Entries: response.Kvs}, nil
}

// Watch uses a gRPC stream of its own, because etcd's client would resume it on the next connection.
func (m member) Watch(ctx context.Context, keys etcd.KeyRange, startRevision int64, consume func(etcd.WatchResponse) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	service := etcdserverpb.NewWatchClient(m.client.ActiveConnection())
	stream, err := service.Watch(ctx, grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err != nil {
		return err
	}
	creation := &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: &etcdserverpb.WatchCreateRequest{
		Key: []byte(keys.Start), RangeEnd: []byte(keys.End), StartRevision: startRevision,
	}}
	if err := stream.Send(&etcdserverpb.WatchRequest{RequestUnion: creation}); err != nil {
		return err
	}
	for {
		response, err := stream.Recv()
		switch {
		case err != nil:
		case response.CompactRevision != 0:
			err = etcd.ErrCompacted
		case response.Canceled:
			err = fmt.Errorf("etcd canceled the watch of %s: %s", keys.Start, response.CancelReason)
		case len(response.Events) > 0:
			err = consume(etcd.WatchResponse{Header: convertHeader(response.Header), Events: response.Events})
		}
		if err != nil {
			return err
		}
	}
}

func (m member) IsConnected() bool {
	return m.client.ActiveConnection().GetState() == connectivity.Ready
}

func (m member) WaitForDisconnect(ctx context.Context) bool {
	connection := m.client.ActiveConnection()
	for {
		state := connection.GetState()
		if !connection.WaitForStateChange(ctx, state) {
			return false
		}
		if state == connectivity.Ready {
			return true
		}
	}
}

func (m member) Campaign(ctx context.Context, election, value string, leaseSeconds int, work func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	grantTimer := time.AfterFunc(leaseGrantTimeout, cancel)
	session, err := concurrency.NewSession(m.client, concurrency.WithTTL(leaseSeconds), concurrency.WithContext(ctx))
	grantTimer.Stop()
	if err != nil {
		return
	}
	// The lease is left to expire: revoking it blocks while etcd is down.
	defer session.Orphan()
	elected := make(chan error, 1)
	go func() { elected <- concurrency.NewElection(session, election).Campaign(ctx, value) }()
	go func() {
		<-session.Done()
		cancel()
	}()
	select {
	case err := <-elected:
		if err == nil {
			work(ctx)
		}
	case <-ctx.Done():
	}
}

func (m member) GetStatus(ctx context.Context) (*etcdserverpb.StatusResponse, error) {
	return etcdserverpb.NewMaintenanceClient(m.client.ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{})
}
