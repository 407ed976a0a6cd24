package storeset

import (
	"context"
	"iter"
	"sync"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// List implements objectstore.Store. It yields the union of the synchronized stores, which can hold different garbage.
// That needs memory for each name, so the empty prefix lists only the nearest one.
func (s *Set) List(ctx context.Context, prefix string) iter.Seq2[objectstore.ObjectInfo, error] {
	if only := s.findOnlyMember(); only != nil {
		return only.List(ctx, prefix)
	}
	if members := s.orderByDistance(ctx, s.SelectStores(cluster.StoreSynchronized)); prefix == "" && len(members) > 0 {
		return members[0].List(ctx, prefix)
	}
	return func(yield func(objectstore.ObjectInfo, error) bool) {
		infos, err := s.listUnion(ctx, prefix)
		if err != nil {
			yield(objectstore.ObjectInfo{}, err)
		}
		for _, info := range infos {
			if !yield(info, nil) {
				return
			}
		}
	}
}

// listUnion takes each size from the nearest store, from which its object will be read. An immutable object has its
// largest size, so that the read of a truncated copy fails and continues in another store.
func (s *Set) listUnion(ctx context.Context, prefix string) (union []objectstore.ObjectInfo, err error) {
	var listings sync.Map // By the member.
	list := func(ctx context.Context, member *Member) error {
		infos, err := objectstore.ListAll(ctx, member, prefix)
		listings.Store(member, infos)
		return err
	}
	if isInChain(prefix) {
		member, err := s.callLastInChain(ctx, list)
		if err != nil {
			return nil, err
		}
		listing, _ := listings.Load(member)
		return listing.([]objectstore.ObjectInfo), nil
	}
	stores := s.selectReadable(ctx, prefix)
	if usesAllStores(ctx) { // One that leaves is not passed over.
		err = s.scheduler.ForEach(ctx, len(stores), len(stores), func(ctx context.Context, index int) error {
			return performRequest(ctx, stores[index].Name, s.FindMember(stores[index].Name), list)
		})
	} else {
		err = s.CallEach(ctx, stores, list)
	}
	if err != nil {
		return nil, err
	}
	indexByName := map[string]int{}
	for _, member := range s.orderByDistance(ctx, stores) {
		listing, _ := listings.Load(member)
		infos, _ := listing.([]objectstore.ObjectInfo) // A store that has left can have none.
		for _, info := range infos {
			if index, isListed := indexByName[info.Name]; !isListed {
				indexByName[info.Name], union = len(union), append(union, info)
			} else if info.Size > union[index].Size && immutablePattern.MatchString(info.Name) {
				union[index] = info
			}
		}
	}
	return union, nil
}
