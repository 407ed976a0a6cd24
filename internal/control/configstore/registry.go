package configstore

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/pb"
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

// Registration declares that a server is expected to run. It is advisory: the status reads it to tell
// a server that failed from one that was stopped, and a node to choose its journal group.
type Registration struct {
	Role    Role
	Name    string
	Address string
}

func (r Registration) formatKey() string { return r.Role.formatPrefix() + r.Name }

// Register stores registration, and replaces one with the same role and name.
func (s *Store) Register(ctx context.Context, registration Registration) error {
	key := registration.formatKey()
	return s.pool.retryAdvisory(ctx, "register this server", func(ctx context.Context, member etcd.Member) error {
		// The read avoids a write, which etcd refuses under a NOSPACE alarm.
		response, err := member.Get(ctx, etcd.GetRequest{Key: key})
		if err != nil || hasValue(response, registration.Address) {
			return err
		}
		_, err = member.Commit(ctx, etcd.Transaction{Then: []etcd.Operation{makePut(key, registration.Address)}})
		return err
	})
}

// Deregister deletes registration, unless a server at another address has taken over its name.
// A delayed attempt does not delete a later registration.
func (s *Store) Deregister(ctx context.Context, registration Registration) error {
	key := registration.formatKey()
	var response *etcd.GetResponse
	err := s.pool.retryAdvisory(ctx, "read the registration of a server", func(ctx context.Context, member etcd.Member) (err error) {
		response, err = member.Get(ctx, etcd.GetRequest{Key: key})
		return err
	})
	if err != nil || !hasValue(response, registration.Address) {
		return err
	}
	return s.pool.retryAdvisory(ctx, "deregister a server", func(ctx context.Context, member etcd.Member) error {
		_, err := member.Commit(ctx, etcd.Transaction{
			If:   []etcd.Comparison{{Kind: etcd.ModRevisionEquals, Key: key, Revision: response.Entries[0].ModRevision}},
			Then: []etcd.Operation{{Kind: etcd.Delete, Key: key}},
		})
		return err
	})
}

// ListRegisteredNodes bypasses the mirror. The oldest registration is the first.
func (s *Store) ListRegisteredNodes(ctx context.Context) ([]Registration, error) {
	var response *etcd.GetResponse
	err := s.pool.retryAdvisory(ctx, "list the registered nodes", func(ctx context.Context, member etcd.Member) (err error) {
		response, err = member.Get(ctx, etcd.GetRequest{Key: RoleNode.formatPrefix(), IsPrefix: true})
		return err
	})
	if err != nil {
		return nil, err
	}
	compareCreation := func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.CreateRevision, b.CreateRevision) }
	return decodeRegistrations(slices.SortedFunc(slices.Values(response.Entries), compareCreation), RoleNode), nil
}

// Registry is the result of linearizable reads.
type Registry struct {
	Nodes, Coordinators []Registration
	// Candidates has an element for each lease in ControllerElection, the newest first.
	// A lease outlives its process by a few seconds.
	Candidates []*pb.CandidateRecord
	// MembershipRevision is the newest revision of a journal or a replica. A mirror below it is stale.
	MembershipRevision int64
	EventHistory       cluster.EventHistory
}

// ReadRegistry bypasses the mirror. Its cost does not depend on the range count.
func (s *Store) ReadRegistry(ctx context.Context) (*Registry, error) {
	// These are separate reads, because etcd 3.4 refuses every transaction once it is above its quota.
	requests := []etcd.GetRequest{
		{Key: registryPrefix, IsPrefix: true},
		{Key: leaderPrefix + ControllerElection + "/", IsPrefix: true},
		{Key: journalPrefix, IsPrefix: true, OmitsValues: true},
		{Key: replicaPrefix, IsPrefix: true, OmitsValues: true},
	}
	responses := make([]*etcd.GetResponse, len(requests))
	err := s.scheduler.ForEach(ctx, len(requests), len(requests), func(ctx context.Context, index int) error {
		request := requests[index]
		return s.pool.retryAdvisory(ctx, "list "+request.Key, func(ctx context.Context, member etcd.Member) (err error) {
			responses[index], err = member.Get(ctx, request)
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	registrations, leases, journals, replicas := responses[0], responses[1], responses[2], responses[3]
	registry := &Registry{
		Nodes:        decodeRegistrations(registrations.Entries, RoleNode),
		Coordinators: decodeRegistrations(registrations.Entries, RoleCoordinator),
		Candidates:   decodeCandidates(leases.Entries),
	}
	registry.EventHistory, _ = decodeEventHistory(registrations.Entries)
	for _, entry := range slices.Concat(journals.Entries, replicas.Entries) {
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

func decodeCandidates(entries []*mvccpb.KeyValue) (candidates []*pb.CandidateRecord) {
	compareAges := func(a, b *mvccpb.KeyValue) int { return cmp.Compare(b.CreateRevision, a.CreateRevision) }
	for _, entry := range slices.SortedFunc(slices.Values(entries), compareAges) {
		candidate := new(pb.CandidateRecord)
		_ = candidate.UnmarshalVT(entry.Value) // A damaged value leaves the version unknown.
		candidates = append(candidates, candidate)
	}
	return candidates
}
