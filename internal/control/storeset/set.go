// Package storeset presents the object stores of a cluster, one for each site, as one store.
//
// Invariant: a put succeeds only once its object is in every store that the node's mirror does not list as absent.
// Package storesync changes that list. test/modelcheck/stores_test.go has the model of both.
package storeset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// ErrAmbiguous means that nothing shows which store is the copy.
var ErrAmbiguous = errors.New("the cluster uses one object store, and two have its checkpoint")

var errListPending = errors.New("the list of object stores has not reached this node yet")

// ConfigStore is the part of *configstore.Store that a Set uses.
type ConfigStore interface {
	Snapshot() *cluster.State
	Watch() (state *cluster.State, superseded <-chan struct{})
	ReadState(context.Context) (*cluster.State, error)
}

// Config describes one store of a node.
type Config struct {
	// Name is its site. It can be empty if it is the only store.
	Name    string
	Objects objectstore.Store
	// LocationDigest is the result of storeidentity.DigestLocation, or empty if Objects has no URL.
	LocationDigest string
}

// Set implements objectstore.Store. It is safe for concurrent use.
type Set struct {
	// OnSuperseded, unless nil, is called if SaveCheckpoint finds a later generation in a synchronized store. Set it before any call.
	OnSuperseded func(cause error)
	// ReadCheckpointedRevision, unless nil, returns the current cluster.CheckpointProgress.Revision, which a partial mirror lacks. Set it before any call.
	ReadCheckpointedRevision func(context.Context) (int64, error)

	scheduler   task.Scheduler
	configStore ConfigStore
	site        string
	members     []*Member // In the order of their names.
	// first is the store of a cluster whose list is empty.
	first   *Member
	repairs *repairQueue
	// saved is the newest state of SaveCheckpoint.
	saved atomic.Pointer[savedState]
	// lastRevision is the last result of ReadCheckpointedRevision, and revisionFailureTime the time of its last failure for the audit log.
	lastRevision        atomic.Int64
	revisionFailureTime atomic.Pointer[time.Time]
	// suspected is notified by each call of Suspect.
	suspected task.Signal
}

// New returns the Set of a node in site. configs must not be empty. If it has several stores, SelectFirst must precede every other call.
func New(scheduler task.Scheduler, configStore ConfigStore, site string, configs ...Config) *Set {
	s := &Set{scheduler: scheduler, configStore: configStore, site: site, repairs: newRepairQueue(), suspected: task.NewSignal()}
	for _, config := range configs {
		s.members = append(s.members, newMember(scheduler, config))
	}
	slices.SortFunc(s.members, func(a, b *Member) int { return cmp.Compare(a.Name, b.Name) })
	s.first = s.members[0]
	return s
}

// SelectFirst finds the store that the cluster uses while it lists none: the one at a location in knownDigests, or else
// the one with a checkpoint of the generation. For a new cluster, all nodes choose the lowest name.
func (s *Set) SelectFirst(ctx context.Context, knownDigests []string) error {
	state := s.configStore.Snapshot()
	if len(s.members) == 1 || len(state.Stores.Stores) > 0 {
		return nil
	}
	candidates := slices.DeleteFunc(s.ListMembers(), func(member *Member) bool { return !slices.Contains(knownDigests, member.LocationDigest) })
	if len(candidates) == 0 {
		results := make([]error, len(s.members))
		_ = s.scheduler.ForEach(ctx, len(s.members), len(s.members), func(ctx context.Context, index int) error {
			results[index] = s.members[index].CheckHead(ctx, state, 0)
			return nil
		})
		var failure error
		for index, err := range results {
			if err == nil {
				candidates = append(candidates, s.members[index])
			} else if !errors.Is(err, ErrOutdated) {
				failure = err
			}
		}
		if len(candidates) == 0 && state.IsUsed() {
			return failure // Without one, the check of the contents refuses the store.
		}
	}
	if len(candidates) > 1 {
		// Another node can have listed the stores since state, and copied the checkpoint. The mirror may not show that yet.
		if current, err := s.configStore.ReadState(ctx); err != nil || len(current.Stores.Stores) > 0 {
			return cmp.Or(err, errListPending)
		}
		return fmt.Errorf("%w: %q and %q; start the nodes once with only the one that they used last", ErrAmbiguous, candidates[0].Name, candidates[1].Name)
	}
	s.first = append(candidates, s.first)[0]
	return nil
}

// ListMembers returns the stores that the node's flags name.
func (s *Set) ListMembers() []*Member { return slices.Clone(s.members) }

// FindMember returns nil if the node's flags lack the store name.
func (s *Set) FindMember(name string) *Member {
	for _, member := range s.members {
		if member.Name == name {
			return member
		}
	}
	return nil
}

// GetList returns the stores of state. If the cluster has only one, its name is that in the node's flags.
func (s *Set) GetList(state *cluster.State) cluster.StoreList {
	list := state.Stores
	if len(list.Stores) == 0 {
		list.Stores = []cluster.Store{{Name: s.first.Name}}
	} else if len(list.Stores) == 1 && len(s.members) == 1 {
		list.Stores = []cluster.Store{{Name: s.first.Name, JoinNumber: list.Stores[0].JoinNumber}}
	}
	return list
}

// SelectStores returns the stores that have one of states in the node's mirror.
func (s *Set) SelectStores(states ...cluster.StoreState) []cluster.Store {
	return s.GetList(s.configStore.Snapshot()).Select(states...)
}

// findOnlyMember returns nil unless the cluster has one store, and the node's flags name it.
func (s *Set) findOnlyMember() *Member {
	switch stores := s.configStore.Snapshot().Stores.Stores; {
	case len(stores) > 1:
		return nil
	case len(stores) == 0 || len(s.members) == 1:
		return s.first
	default:
		return s.FindMember(stores[0].Name)
	}
}
