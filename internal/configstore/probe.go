package configstore

import (
	"context"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// ProbeMembers returns the endpoint of each member, with the error of a
// linearizable read through it.
func (s *Store) ProbeMembers(ctx context.Context) map[string]error {
	failures := make([]error, len(s.members))
	var probes sync.WaitGroup
	for index, member := range s.members {
		probes.Go(func() { _, failures[index] = member.Get(ctx, statePrefix, clientv3.WithCountOnly()) })
	}
	probes.Wait()
	result := map[string]error{}
	for index, member := range s.members {
		result[member.Endpoints()[0]] = failures[index]
	}
	return result
}

// GetMemberStatus returns the status of the member with the given index into the endpoints.
func (s *Store) GetMemberStatus(ctx context.Context, index int) (*etcdserverpb.StatusResponse, error) {
	return etcdserverpb.NewMaintenanceClient(s.members[index].ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{})
}

// WaitForQuorum returns once a linearizable read succeeds, whether or not a cluster exists.
func (s *Store) WaitForQuorum(ctx context.Context) error {
	return s.retry(ctx, "read from the config store", minRequestTimeout, func(ctx context.Context, member *clientv3.Client) error {
		_, err := member.Get(ctx, clusterKey)
		return err
	})
}
