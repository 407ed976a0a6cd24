package storeset

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
)

func selectWritable(list cluster.StoreList) []cluster.Store {
	return list.Select(cluster.StoreSynchronized, cluster.StoreJoining)
}

// Put implements objectstore.Store. It waits until each store has the object or has left.
func (s *Set) Put(ctx context.Context, name string, data []byte) error {
	if verified := getVerification(ctx); verified != nil {
		return verified.member.Put(ctx, name, data) // The copy in another store can be damaged elsewhere, or intact.
	}
	if len(s.members) > 1 || s.findOnlyMember() == nil {
		data = bytes.Clone(data) // The upload to a store that has left can continue.
	}
	put := func(ctx context.Context, member *Member) error { return member.Put(ctx, name, data) }
	var finished []cluster.Store
	// A store can begin to join meanwhile, and its copy of the older objects may miss this one.
	for {
		list := s.GetList(s.configStore.Snapshot())
		remaining := slices.DeleteFunc(selectWritable(list), func(store cluster.Store) bool {
			return slices.ContainsFunc(finished, func(other cluster.Store) bool {
				return other.Name == store.Name && other.JoinNumber == store.JoinNumber
			})
		})
		if len(remaining) == 0 {
			return s.confirmOrDefer(ctx, name, list.JoinCount)
		}
		if err := s.callEachWithSize(ctx, remaining, len(data), put); err != nil && !errors.Is(err, ErrLeft) {
			return err
		}
		finished = append(finished, remaining...)
	}
}

// PutIfAbsent implements objectstore.Store, for a cluster with one store. No condition is atomic in several.
func (s *Set) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	if only := s.findOnlyMember(); only != nil {
		return only.PutIfAbsent(ctx, name, data)
	}
	return errors.New("a conditional put needs a single object store")
}

// Delete implements objectstore.Store, for objects that no root or snapshot reaches. GetCollectorView deletes the others.
func (s *Set) Delete(ctx context.Context, names []string) error {
	names = slices.Clone(names)
	return s.CallEach(ctx, selectWritable(s.GetList(s.configStore.Snapshot())), func(ctx context.Context, member *Member) error { return member.Delete(ctx, names) })
}
