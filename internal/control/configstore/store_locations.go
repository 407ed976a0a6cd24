package configstore

import (
	"context"
	"fmt"
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
)

// formatStoreLocationPrefix includes the generation, because a restore can use another object store and keeps the registry.
func formatStoreLocationPrefix(state *cluster.State) string {
	return fmt.Sprintf("%sobject-store/%016x-%016x/", registryPrefix, state.ClusterID, state.Generation)
}

// ListStoreLocations returns the digests of the locations at which nodes have confirmed the object store. It bypasses the mirror.
func (s *Store) ListStoreLocations(ctx context.Context) (digests []string, _ error) {
	prefix := formatStoreLocationPrefix(s.Snapshot())
	var response *etcd.GetResponse
	err := s.pool.retryAdvisory(ctx, "list the locations of the object store", func(ctx context.Context, member etcd.Member) (err error) {
		response, err = member.Get(ctx, etcd.GetRequest{Key: prefix, IsPrefix: true})
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, entry := range response.Entries {
		digests = append(digests, strings.TrimPrefix(string(entry.Key), prefix))
	}
	return digests, nil
}

// AddStoreLocation adds digest to the result of ListStoreLocations, and then removes obsolete.
func (s *Store) AddStoreLocation(ctx context.Context, digest string, obsolete []string) error {
	prefix := formatStoreLocationPrefix(s.Snapshot())
	operations := []etcd.Operation{makePut(prefix+digest, "")}
	for _, previous := range obsolete {
		operations = append(operations, etcd.Operation{Kind: etcd.Delete, Key: prefix + previous})
	}
	for _, operation := range operations {
		err := s.pool.retryAdvisory(ctx, "record the location of the object store", func(ctx context.Context, member etcd.Member) error {
			_, err := member.Commit(ctx, etcd.Transaction{Then: []etcd.Operation{operation}})
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// AddStoreLocation adds digest to what ListStoreLocations returns after the Finish of state.
func (r *Restore) AddStoreLocation(ctx context.Context, state *cluster.State, digest string) error {
	operations := []etcd.Operation{makePut(formatStoreLocationPrefix(state)+digest, "")}
	return r.commit(ctx, "record the location of the object store", r.makeGuard(), operations, marshalMessage(r.config))
}
