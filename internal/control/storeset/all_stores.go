package storeset

import (
	"context"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
)

type allStoresKey struct{}

// WithAllStores returns a context whose reads and listings of immutable objects need an answer from every listed store, synchronized or not.
// It is for the decision to give up data. It fails unless each store answers, and the synchronized ones are current.
func (s *Set) WithAllStores(ctx context.Context) (context.Context, error) {
	state, err := s.configStore.ReadState(ctx)
	if err == nil {
		err = s.RequireCurrent(ctx, state)
	}
	if err != nil {
		return nil, err
	}
	for _, store := range s.SelectStores(cluster.StoreJoining, cluster.StoreAbsent) {
		if err := performRequest(ctx, store.Name, s.FindMember(store.Name), s.requireOwnStore); err != nil {
			return nil, fmt.Errorf("the store of site %q may have the data, so bring it back, or remove it from every node's --object-store: %w", store.Name, err)
		}
	}
	return context.WithValue(ctx, allStoresKey{}, true), nil
}

func (s *Set) requireOwnStore(ctx context.Context, member *Member) error {
	ctx, cancel := s.scheduler.WithTimeout(ctx, headReadTimeout)
	defer cancel()
	entries, err := checkpoint.List(ctx, member)
	clusterID := s.configStore.Snapshot().ClusterID
	if index := slices.IndexFunc(entries, func(entry checkpoint.Entry) bool { return entry.Version.ClusterID != clusterID }); index >= 0 {
		return fmt.Errorf("object %q belongs to another cluster", entries[index].Name)
	}
	return err
}

func usesAllStores(ctx context.Context) bool { return ctx.Value(allStoresKey{}) != nil }

// selectReadable returns the stores whose answers decide whether the object or the prefix name exists.
func (s *Set) selectReadable(ctx context.Context, name string) []cluster.Store {
	if usesAllStores(ctx) && !isInChain(name) {
		return s.SelectStores(cluster.StoreSynchronized, cluster.StoreJoining, cluster.StoreAbsent)
	}
	return s.SelectStores(cluster.StoreSynchronized)
}
