package memetcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/test/simulation/network"
)

var (
	errLeaseExpired    = errors.New("the lease has expired")
	errElectionChanged = errors.New("the candidates have changed")
)

// leaseRequest creates or renews a lease with one key.
type leaseRequest struct {
	key      string
	value    string
	duration time.Duration
	isNew    bool
}

func (s *server) extendLease(ctx context.Context, request *leaseRequest) (*struct{}, error) {
	if err := s.waitForQuorum(ctx); err != nil {
		return nil, err
	}
	c := s.cluster
	if _, exists := c.leaseDeadlines[request.key]; !exists && !request.isNew {
		return nil, errLeaseExpired
	}
	c.renewLease(request)
	if request.isNew {
		c.history.leases = append(c.history.leases, request)
		c.commit(s, etcd.Transaction{Then: []etcd.Operation{{Kind: etcd.Put, Key: request.key, Value: request.value}}}, false)
	}
	return &struct{}{}, nil
}

func (c *Cluster) renewLease(lease *leaseRequest) {
	c.leaseDeadlines[lease.key] = c.loop.Now() + lease.duration
	c.loop.Schedule(lease.duration, func() { c.expireLease(lease) })
}

func (c *Cluster) expireLease(lease *leaseRequest) {
	if deadline, exists := c.leaseDeadlines[lease.key]; !exists || deadline > c.loop.Now() {
		return
	}
	proposer := c.findQuorumMember()
	if proposer == nil {
		c.loop.Schedule(lease.duration, func() { c.expireLease(lease) })
		return
	}
	delete(c.leaseDeadlines, lease.key)
	c.commit(proposer, etcd.Transaction{Then: []etcd.Operation{{Kind: etcd.Delete, Key: lease.key}}}, false)
}

func (c *client) Campaign(ctx context.Context, election, value string, leaseSeconds int, work func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	key := fmt.Sprintf("%s/%x", election, c.scheduler.Random().Uint64())
	duration := time.Duration(leaseSeconds) * time.Second
	renewalInterval := duration / 3
	extendLease := func(isNew bool) {
		callContext, cancelCall := c.scheduler.WithTimeout(ctx, duration-renewalInterval)
		defer cancelCall()
		c.waitForConnection(callContext)
		_, err := network.Call(callContext, c.from, c.address, (*server).extendLease, &leaseRequest{key, value, duration, isNew})
		if err != nil {
			cancel()
		}
	}
	extendLease(true)
	c.scheduler.Go(func() { c.scheduler.Repeat(ctx, renewalInterval, func() { extendLease(false) }) })
	if c.waitUntilOldest(ctx, election+"/", key) == nil {
		work(ctx)
	}
}

func (c *client) waitUntilOldest(ctx context.Context, prefix, key string) error {
	compareCreation := func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.CreateRevision, b.CreateRevision) }
	for {
		candidates, err := c.Get(ctx, etcd.GetRequest{Key: prefix, IsPrefix: true})
		if err != nil {
			return err
		}
		if len(candidates.Entries) > 0 && string(slices.MinFunc(candidates.Entries, compareCreation).Key) == key {
			return nil
		}
		err = c.Watch(ctx, etcd.MakePrefixRange(prefix), candidates.Revision+1, func(etcd.WatchResponse) error { return errElectionChanged })
		if !errors.Is(err, errElectionChanged) {
			return err
		}
	}
}
