package memetcd

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/network"
)

const (
	minReconnectDelay = 50 * time.Millisecond
	maxReconnectDelay = time.Second
)

// client implements etcd.Member. Like etcd's own client, it holds a request until it has a connection.
type client struct {
	cluster   *Cluster
	from      *network.Endpoint
	scheduler task.Scheduler
	address   string
	cancel    context.CancelFunc

	isConnected             bool
	connected, disconnected task.Broadcast
}

// NewConnector returns the connector for the process of from.
func (c *Cluster) NewConnector(from *network.Endpoint) etcd.Connector {
	return func() (clients []etcd.Member, _ error) {
		for _, target := range c.members {
			ctx, cancel := context.WithCancel(context.Background())
			opened := &client{cluster: c, from: from, scheduler: from.Process.GetScheduler(), address: target.address, cancel: cancel}
			from.Process.Go(func() { opened.maintainConnection(ctx) })
			clients = append(clients, opened)
		}
		return clients, nil
	}
}

func (c *client) maintainConnection(ctx context.Context) {
	for delay := minReconnectDelay; ctx.Err() == nil; delay = min(delay*3/2, maxReconnectDelay) {
		_ = network.CallStream(ctx, c.from, c.address, (*server).holdConnection, &struct{}{}, func(*struct{}) error {
			c.isConnected, delay = true, minReconnectDelay
			c.connected.Notify()
			return nil
		})
		if c.isConnected {
			c.isConnected = false
			c.disconnected.Notify()
		}
		c.scheduler.Sleep(ctx, delay)
	}
}

func (c *client) waitForConnection(ctx context.Context) {
	if !c.isConnected {
		c.scheduler.Wait(ctx, c.connected.Next())
	}
}

func (c *client) Endpoint() string { return c.address }

func (c *client) Close() { c.cancel() }

func (c *client) IsConnected() bool { return c.isConnected }

func (c *client) WaitForDisconnect(ctx context.Context) bool {
	return c.scheduler.Wait(ctx, c.disconnected.Next())
}

func (c *client) Get(ctx context.Context, request etcd.GetRequest) (*etcd.GetResponse, error) {
	c.waitForConnection(ctx)
	response, err := network.Call(ctx, c.from, c.address, (*server).getEntries, &request)
	// The network carries only the code and the message of an error.
	for _, sentinel := range []error{etcd.ErrCompacted, etcd.ErrFutureRevision} {
		if err != nil && series.AsError(err).Message == sentinel.Error() {
			return nil, sentinel
		}
	}
	return response, err
}

func (c *client) Commit(ctx context.Context, transaction etcd.Transaction) (*etcd.TransactionResponse, error) {
	c.waitForConnection(ctx)
	return network.Call(ctx, c.from, c.address, (*server).commitTransaction, &commitRequest{transaction, c.cluster.rollbackCount})
}

func (c *client) GetStatus(ctx context.Context) (*etcdserverpb.StatusResponse, error) {
	response, err := c.Get(ctx, etcd.GetRequest{IsSerializable: true})
	if err != nil {
		return nil, err
	}
	header := &etcdserverpb.ResponseHeader{ClusterId: response.ClusterID, Revision: response.Revision}
	return &etcdserverpb.StatusResponse{Header: header}, nil
}

func (c *client) Watch(ctx context.Context, keys etcd.KeyRange, startRevision int64, consume func(etcd.WatchResponse) error) error {
	c.waitForConnection(ctx)
	request := &watchRequest{keys, startRevision}
	return network.CallStream(ctx, c.from, c.address, (*server).watchPrefix, request, func(response *watchResponse) error {
		if response.isCompacted {
			return etcd.ErrCompacted
		}
		return consume(response.WatchResponse)
	})
}
