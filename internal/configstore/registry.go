package configstore

import (
	"context"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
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

// Registry is the result of linearizable reads.
type Registry struct {
	Nodes, Coordinators []Registration
	// CoordinatorLeaseCount counts the candidates of ControllerElection.
	CoordinatorLeaseCount int64
	// MembershipRevision is the newest revision of a journal or a replica. A mirror below it is stale.
	MembershipRevision int64
}

// ReadRegistry bypasses the mirror. Its cost does not depend on the range count.
func (s *Store) ReadRegistry(ctx context.Context) (*Registry, error) {
	// These are separate reads, because etcd 3.4 refuses every transaction once it is above its quota.
	var registrations, leases, journals, replicas *clientv3.GetResponse
	var reads errgroup.Group
	startRead := func(response **clientv3.GetResponse, prefix string, options ...clientv3.OpOption) {
		reads.Go(func() error {
			return s.retryAdvisory(ctx, "list "+prefix, func(ctx context.Context, member *clientv3.Client) (err error) {
				*response, err = member.Get(ctx, prefix, append(options, clientv3.WithPrefix())...)
				return err
			})
		})
	}
	startRead(&registrations, registryPrefix)
	startRead(&leases, leaderPrefix+ControllerElection+"/", clientv3.WithCountOnly())
	startRead(&journals, journalPrefix, clientv3.WithKeysOnly())
	startRead(&replicas, replicaPrefix, clientv3.WithKeysOnly())
	if err := reads.Wait(); err != nil {
		return nil, err
	}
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
