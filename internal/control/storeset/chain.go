package storeset

import (
	"context"
	"errors"
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
)

// CheckConditionalPut is checkpoint.Chain.CheckStore for the synchronized stores.
func (s *Set) CheckConditionalPut(ctx context.Context) error {
	return s.CallEach(ctx, s.SelectStores(cluster.StoreSynchronized), func(ctx context.Context, member *Member) error {
		return member.Chain.CheckStore(ctx)
	})
}

// callLastInChain performs request on the store that receives each checkpoint last, so that all synchronized stores include its head.
func (s *Set) callLastInChain(ctx context.Context, request Request) (*Member, error) {
	for {
		stores := s.SelectStores(cluster.StoreSynchronized)
		last := stores[len(stores)-1]
		if err := s.Call(ctx, last, request); !errors.Is(err, ErrLeft) {
			return s.FindMember(last.Name), err
		}
	}
}

// savedState is the part of a saved state that deletions depend on.
type savedState struct {
	revision int64
	list     cluster.StoreList
}

// SaveCheckpoint returns once the chain includes state in every store that is synchronized in it, or in a later state that the chain includes too.
//
// All writers visit the stores in one order. So the first store that two states have in common decides between them, and the heads of synchronized stores never diverge.
func (s *Set) SaveCheckpoint(ctx context.Context, state *cluster.State) error {
	for {
		err := s.appendToSynchronized(ctx, state)
		if err == nil {
			s.recordSavedState(state)
		}
		if !errors.Is(err, ErrLeft) {
			return err
		}
		// The remaining stores must record the exclusion, or a restore would take the excluded store for a complete one.
		latest, err := s.configStore.ReadState(ctx)
		if err == nil {
			err = lineage.CheckDescent(latest, state)
		}
		if err != nil {
			return err
		}
		state = latest
	}
}

func (s *Set) appendToSynchronized(ctx context.Context, state *cluster.State) error {
	for _, store := range s.GetList(state).Select(cluster.StoreSynchronized) {
		if err := s.AppendCheckpoint(ctx, state, store); err != nil {
			return err
		}
	}
	return nil
}

// AppendCheckpoint is the part of SaveCheckpoint for one store that is synchronized in state. Alone, it permits no deletion.
func (s *Set) AppendCheckpoint(ctx context.Context, state *cluster.State, store cluster.Store) error {
	return s.Call(ctx, store, func(ctx context.Context, member *Member) error {
		// A new link would make an emptied or reverted store look complete, and would release flushes that it lacks.
		expected := makeExpectation(state, store, !s.GetList(state).MayLeave(store.Name))
		if err := s.requireMembership(ctx, member, expected); err != nil {
			return err
		}
		err := member.Chain.SaveIf(ctx, state, func(entries []checkpoint.Entry) error { return member.checkEntries(ctx, expected, entries) })
		if errors.Is(err, checkpoint.ErrSuperseded) && s.OnSuperseded != nil {
			s.OnSuperseded(err)
		}
		return err
	})
}

func (s *Set) recordSavedState(state *cluster.State) {
	next := &savedState{state.Revision, s.GetList(state)}
	for previous := s.saved.Load(); previous == nil || previous.revision < next.revision; previous = s.saved.Load() {
		s.saved.CompareAndSwap(previous, next)
	}
}

// isInChain reports whether the object or the prefix name belongs to a chain, whose links have other numbers in each store.
func isInChain(name string) bool { return strings.HasPrefix(name, checkpoint.Prefix) }
