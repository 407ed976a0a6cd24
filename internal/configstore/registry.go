package configstore

import (
	"context"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// registryPrefix is outside statePrefix, so no mirror, checkpoint or restore reads it.
	registryPrefix = "/phasordb/registry/"
	// ControllerElection names the election in which every running coordinator holds a lease.
	ControllerElection = "controller"
)

// Role is a kind of server that registers.
type Role string

// The roles. A journal replica is part of the state instead.
const (
	RoleNode        Role = "node"
	RoleCoordinator Role = "coordinator"
)

func (r Role) formatPrefix() string { return registryPrefix + string(r) + "/" }

// Registration declares that a server is expected to run. It is advisory: only
// the status reads it, to tell a server that failed from one that was stopped.
type Registration struct {
	Role    Role
	Name    string
	Address string
}

func (r Registration) formatKey() string { return r.Role.formatPrefix() + r.Name }

// Register stores registration, and replaces one with the same role and name.
func (s *Store) Register(ctx context.Context, registration Registration) error {
	return s.retryAdvisory(ctx, "register this server", func(ctx context.Context, member *clientv3.Client) error {
		// The read avoids a write, which etcd refuses under a NOSPACE alarm.
		response, err := member.Get(ctx, registration.formatKey())
		if err != nil || (len(response.Kvs) > 0 && string(response.Kvs[0].Value) == registration.Address) {
			return err
		}
		_, err = member.Put(ctx, registration.formatKey(), registration.Address)
		return err
	})
}

// Deregister deletes registration, unless a server at another address has taken over its name.
func (s *Store) Deregister(ctx context.Context, registration Registration) error {
	key := registration.formatKey()
	return s.retryAdvisory(ctx, "deregister a server", func(ctx context.Context, member *clientv3.Client) error {
		hasSameAddress := clientv3.Compare(clientv3.Value(key), "=", registration.Address)
		_, err := member.Txn(ctx).If(hasSameAddress).Then(clientv3.OpDelete(key)).Commit()
		return err
	})
}

// Registry is the result of one linearizable read.
type Registry struct {
	Nodes, Coordinators []Registration
	// CoordinatorLeaseCount counts the candidates of ControllerElection.
	CoordinatorLeaseCount int64
	// MembershipRevision is the newest revision of a journal or a replica. A mirror below it is stale.
	MembershipRevision int64
}

// ReadRegistry bypasses the mirror. Its cost does not depend on the range count.
func (s *Store) ReadRegistry(ctx context.Context) (*Registry, error) {
	var response *clientv3.TxnResponse
	err := s.retryAdvisory(ctx, "read the registry", func(ctx context.Context, member *clientv3.Client) (err error) {
		response, err = member.Txn(ctx).Then(
			clientv3.OpGet(registryPrefix, clientv3.WithPrefix()),
			clientv3.OpGet(leaderPrefix+ControllerElection+"/", clientv3.WithPrefix(), clientv3.WithCountOnly()),
			clientv3.OpGet(journalPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly()),
			clientv3.OpGet(replicaPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly()),
		).Commit()
		return err
	})
	if err != nil {
		return nil, err
	}
	registrations, leases := response.Responses[0].GetResponseRange(), response.Responses[1].GetResponseRange()
	journals, replicas := response.Responses[2].GetResponseRange(), response.Responses[3].GetResponseRange()
	registry := &Registry{
		Nodes:                 decodeRegistrations(registrations.Kvs, RoleNode),
		Coordinators:          decodeRegistrations(registrations.Kvs, RoleCoordinator),
		CoordinatorLeaseCount: leases.Count,
	}
	for _, entry := range slices.Concat(journals.Kvs, replicas.Kvs) {
		registry.MembershipRevision = max(registry.MembershipRevision, entry.ModRevision)
	}
	return registry, nil
}

func decodeRegistrations(entries []*mvccpb.KeyValue, role Role) (registrations []Registration) {
	for _, entry := range entries {
		if name, ok := strings.CutPrefix(string(entry.Key), role.formatPrefix()); ok {
			registrations = append(registrations, Registration{Role: role, Name: name, Address: string(entry.Value)})
		}
	}
	return registrations
}
