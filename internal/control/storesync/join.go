package storesync

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	joinInterval = time.Second
	// monitorInterval is that of the tests which reveal the loss of a store while no node writes.
	monitorInterval = 5 * time.Second
	// A store that leaves within stableDuration of its last join waits twice as long as before for the next one.
	stableDuration = 5 * time.Minute
	maxJoinDelay   = time.Minute
	// reasonInterval bounds the transactions that only replace the reason of an absent store.
	reasonInterval = 30 * time.Second
	// inspectionTimeout covers the reading of a store's head.
	inspectionTimeout = 10 * time.Second
)

// refusal is an error that ends a join, unlike a failure that a retry can resolve.
type refusal struct{ error }

// RunJoins maintains the list of stores until ctx ends. journal must be the oldest open one, with confirmed stores.
func (s *Service) RunJoins(ctx context.Context, journal cluster.JournalID) {
	isNeeded := func(state *cluster.State) bool {
		return state.IsUsed() && state.Permits(cluster.FormatVersion5) && (len(state.Stores.Stores) > 1 || len(s.Stores.ListMembers()) > 1)
	}
	if _, err := s.ConfigStore.WaitUntil(ctx, isNeeded); err != nil {
		return
	}
	for _, member := range s.Stores.ListMembers() {
		s.Scheduler.Go(func() { s.runJoinsOf(ctx, journal, member) })
	}
	s.Scheduler.Repeat(ctx, monitorInterval, func() {
		for _, store := range s.Stores.SelectStores(cluster.StoreSynchronized, cluster.StoreJoining) {
			s.replaceIfFailing(ctx, store)
		}
		if err := errors.Join(s.removeUnconfiguredStores(ctx), s.hintMissedDeletions(ctx, journal)); err != nil && ctx.Err() == nil {
			slog.Warn("cannot maintain the list of object stores; retrying", "error", err)
		}
	})
}

// removeUnconfiguredStores removes the absent stores that no running node's flags name.
func (s *Service) removeUnconfiguredStores(ctx context.Context) error {
	for _, store := range s.Stores.SelectStores(cluster.StoreAbsent) {
		if s.Stores.FindMember(store.Name) != nil {
			continue
		}
		answers, err := s.askAllNodes(ctx, s.ConfigStore.Snapshot(), new(pb.CheckStoreRequest))
		hasStore := func(next answer) bool { return slices.Contains(next.response.ConfiguredStores, store.Name) }
		if err == nil && !slices.ContainsFunc(answers, hasStore) {
			_, err = s.ConfigStore.Update(ctx, cluster.RemoveStore(store.Name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runJoinsOf moves member toward the state synchronized, until ctx ends.
func (s *Service) runJoinsOf(ctx context.Context, journal cluster.JournalID, member *storeset.Member) {
	var joinTime, reasonTime time.Time
	var joinDelay time.Duration
	var lastError string
	cleaner := &fullStoreCleaner{Service: s, member: member, isExamined: map[string]bool{}}
	getStore := func() (cluster.Store, bool) { return s.Stores.GetList(s.ConfigStore.Snapshot()).FindStore(member.Name) }
	for ctx.Err() == nil {
		var err error
		store, isListed := getStore()
		switch {
		case !isListed:
			err = s.addStore(ctx, member)
		case store.State == cluster.StoreJoining:
			if err = s.completeJoin(ctx, journal, store); errors.As(err, new(refusal)) {
				_, err = s.ConfigStore.Update(ctx, cluster.ExcludeStore(store, err.Error()))
			} else if errors.Is(err, storeset.ErrOutdated) {
				_, _ = s.ConfigStore.Update(ctx, cluster.RecordStoreReason(store, err.Error())) // The next attempt repeats it.
			}
		case store.AwaitsCheckpoint:
			err = s.saveFirstCheckpoint(ctx, member, s.saveInAllStores)
		case store.State == cluster.StoreAbsent && s.Scheduler.Since(joinTime).Abs() >= joinDelay:
			if err = s.beginJoin(ctx, store, member); err == nil {
				if s.Scheduler.Since(joinTime).Abs() >= stableDuration {
					joinDelay = 0
				}
				joinTime, joinDelay = s.Scheduler.Now(), min(max(2*joinDelay, 2*joinInterval), maxJoinDelay)
			} else if s.Scheduler.Since(reasonTime).Abs() >= reasonInterval && (errors.As(err, new(refusal)) || errors.Is(err, storeset.ErrOutdated)) {
				reasonTime = s.Scheduler.Now()
				_, _ = s.ConfigStore.Update(ctx, cluster.RecordStoreReason(store, err.Error())) // The next attempt repeats it.
			}
		}
		if err != nil && !errors.Is(err, errTestTimeout) && isListed && !store.AwaitsCheckpoint {
			if err := cleaner.freeIfFull(ctx); err != nil && ctx.Err() == nil {
				slog.Warn("cannot free a full object store; retrying", "store", member.Name, "error", err)
			}
		}
		if err != nil && ctx.Err() == nil && err.Error() != lastError {
			slog.Warn("an object store cannot join; retrying", "store", member.Name, "error", err)
		}
		lastError = fmt.Sprint(err)
		if next, _ := getStore(); err != nil || next.State == store.State {
			s.Scheduler.Sleep(ctx, joinInterval)
		}
	}
}

// addStore lists member once the flags of all nodes name it, and give the synchronized stores the same names.
func (s *Service) addStore(ctx context.Context, member *storeset.Member) error {
	state := s.ConfigStore.Snapshot()
	answers, err := s.askAllNodes(ctx, state, new(pb.CheckStoreRequest))
	if err != nil {
		return err
	}
	first := s.Stores.GetList(state).Select(cluster.StoreSynchronized)[0].Name
	for _, next := range answers {
		if !slices.Contains(next.response.ConfiguredStores, member.Name) || !slices.Contains(next.response.SynchronizedStores, first) {
			return fmt.Errorf("node %s has the stores %q and uses %q, expected %q in addition to %q",
				next.nodeName, next.response.ConfiguredStores, next.response.SynchronizedStores, member.Name, first)
		}
	}
	if len(state.Stores.Stores) == 0 {
		// The membership would vouch for an emptied store.
		if err := s.requireCurrentSources(ctx); err != nil {
			return err
		}
		if err := s.Stores.FindMember(first).BeginMembership(ctx, state, 0); err != nil {
			return err
		}
	}
	_, err = s.ConfigStore.Update(ctx, cluster.AddStore(member.Name, first))
	return err
}

// beginJoin changes nothing in a store that another cluster or history has written to.
func (s *Service) beginJoin(ctx context.Context, absent cluster.Store, member *storeset.Member) error {
	if err := s.callWithTimeout(ctx, func(ctx context.Context) error {
		_, err := checkpoint.List(ctx, member)
		return err
	}); err != nil {
		return err
	}
	if _, _, err := s.readAncestor(ctx, member); err != nil {
		return err
	}
	if err := s.requireSameStore(ctx, member); err != nil {
		return err
	}
	_, err := s.ConfigStore.Update(ctx, cluster.BeginJoin(absent))
	return err
}

// requireCurrentSources fails with storeset.ErrOutdated if a synchronized store was emptied or reverted, and cannot leave.
func (s *Service) requireCurrentSources(ctx context.Context) error {
	state, err := s.ConfigStore.ReadState(ctx)
	if err != nil {
		return err
	}
	return s.Stores.RequireCurrent(ctx, state)
}

// readAncestor returns a current state, with which the synchronized stores are current, and the result of selectAncestor.
func (s *Service) readAncestor(ctx context.Context, member *storeset.Member) (state, head *cluster.State, _ error) {
	listContext, cancel := s.Scheduler.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	entries, err := checkpoint.List(listContext, member)
	if err == nil {
		state, err = s.ConfigStore.ReadState(ctx)
	}
	if err == nil {
		err = s.Stores.RequireCurrent(ctx, state)
	}
	if err == nil {
		head, err = s.selectAncestor(ctx, member, entries, state)
	}
	return state, head, err
}

// selectAncestor returns the head among the entries of member, or nil if it has none that is readable and attached to its chain.
// It refuses a head that state does not descend from.
func (s *Service) selectAncestor(ctx context.Context, member *storeset.Member, entries []checkpoint.Entry, state *cluster.State) (*cluster.State, error) {
	ctx, cancel := s.Scheduler.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	for _, entry := range entries {
		if entry.Version.ClusterID != state.ClusterID || entry.Version.Generation > state.Generation {
			return nil, refusal{fmt.Errorf("its object %q belongs to another cluster or to a later restore; check the URL", entry.Name)}
		}
	}
	newest, isFound := checkpoint.FindNewest(entries)
	if !isFound {
		return nil, nil
	}
	head, err := checkpoint.Read(ctx, member, newest)
	if errors.Is(err, checkpoint.ErrDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	relation, divergence := lineage.Compare(state, head)
	if relation == lineage.Unknown && divergence == nil && !hasCommonChain(state, head, member.Name) {
		divergence = errors.New("that checkpoint is too old to prove that the cluster descends from it")
	}
	if divergence == nil && head.Generation < state.Generation {
		isSuccessor, err := checkpoint.IsSuccessor(ctx, s.Stores, state, head)
		if err != nil {
			return nil, err
		}
		if !isSuccessor {
			divergence = fmt.Errorf("no restore has continued its generation %d", head.Generation)
		}
	}
	if divergence != nil {
		return nil, refusal{fmt.Errorf("it may have writes that this cluster lacks, so keep it and give the site an empty store: compare with object %q: %w",
			newest.Name, divergence)}
	}
	if newest.IsDetached(head) {
		return nil, nil
	}
	return head, nil
}

// hasCommonChain reports whether another store than name has been synchronized from head to state. Each checkpoint up to head that
// has permitted a deletion is then in its chain, with which the join compares state before it replaces head.
func hasCommonChain(state, head *cluster.State, name string) bool {
	return slices.ContainsFunc(head.Stores.Select(cluster.StoreSynchronized), func(before cluster.Store) bool {
		current, isListed := state.Stores.FindStore(before.Name)
		return before.Name != name && isListed && current.State == cluster.StoreSynchronized && current.JoinNumber == before.JoinNumber
	})
}

// requireSameStore fails unless all nodes have one store as member, and that is none of the synchronized ones.
// After a success, each node's mirror has the present list.
func (s *Service) requireSameStore(ctx context.Context, member *storeset.Member) error {
	ctx, cancel := s.Scheduler.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	probe, err := storeidentity.WriteProbe(ctx, s.Scheduler, member)
	if err != nil {
		return refusal{err}
	}
	defer s.deleteProbe(ctx, probe, member)
	if isFound, err := probe.IsIn(ctx, s.Stores); err != nil {
		return err
	} else if isFound {
		return refusal{errors.New("its URL leads to the store of another site")}
	}
	answers, err := s.askAllNodes(ctx, s.ConfigStore.Snapshot(), &pb.CheckStoreRequest{Store: member.Name, Probe: uint64(probe)})
	for _, next := range answers {
		if next.response.Failure != "" {
			return refusal{fmt.Errorf("node %s: %s", next.nodeName, next.response.Failure)}
		}
	}
	return err
}

// completeJoin copies the older objects to a joining store, and makes it synchronized.
func (s *Service) completeJoin(ctx context.Context, journal cluster.JournalID, joining cluster.Store) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.Scheduler.Go(func() {
		defer cancel()
		_, _ = s.ConfigStore.WaitUntil(ctx, func(state *cluster.State) bool { return state.Stores.HasLeft(joining) })
	})
	member := s.Stores.FindMember(joining.Name)
	// A node that has opened its journal since the first test has not compared this store.
	if err := s.requireSameStore(ctx, member); err != nil {
		return err
	}
	state, base, err := s.readAncestor(ctx, member)
	if base != nil {
		base, err = selectBase(ctx, member, base)
	}
	if err != nil {
		return err
	}
	copied := s.newCopier(journal, joining, state, base)
	if err := copied.beginMembership(ctx, base != nil); err != nil {
		return err
	}
	s.Scheduler.Go(func() { copied.continuity.runChecks(ctx, joining) })
	if err := copied.copyAll(ctx); err != nil {
		return err
	}
	state, err = s.ConfigStore.ReadMarkedState(ctx)
	if err == nil {
		err = copied.acceptState(state)
	}
	if err != nil {
		return err
	}
	return s.admitStore(ctx, state, joining, copied.continuity)
}

// selectBase returns head if member has its objects, or nil. An emptied store, and a copy at a new location, can have a head without its objects.
func selectBase(ctx context.Context, member *storeset.Member, head *cluster.State) (*cluster.State, error) {
	store, _ := head.Stores.FindStore(member.Name) // The first store has the join number 0.
	isIntact, err := member.HasMembership(ctx, head, store.JoinNumber)
	if isIntact && member.LocationDigest != "" {
		isIntact, err = storeidentity.IsUsedLocation(ctx, member, member.LocationDigest)
	}
	if !isIntact {
		return nil, err
	}
	return head, nil
}

// admitStore continues the chain in a store that has every object of state, and then lists it as synchronized.
func (s *Service) admitStore(ctx context.Context, state *cluster.State, joining cluster.Store, continuity *continuityCheck) error {
	if state.Stores.HasLeft(joining) {
		return storeset.ErrLeft
	}
	if err := s.Stores.SaveCheckpoint(ctx, state); err != nil {
		return err
	}
	if err := continuity.confirm(ctx); err != nil {
		return err
	}
	member := continuity.member
	if err := member.Chain.Save(ctx, state); errors.Is(err, objectstore.ErrNoConditionalPut) {
		return refusal{err}
	} else if err != nil {
		return err
	}
	if err := storeidentity.RecordLocation(ctx, s.ConfigStore, state, member, nil); err != nil {
		return err
	}
	// The link can have arrived after a reversion. A later one removes the link, which the first checkpoint notices.
	if err := continuity.finish(ctx); err != nil {
		return err
	}
	if _, err := s.ConfigStore.Update(ctx, cluster.CompleteJoin(joining)); err != nil {
		return err
	}
	return s.saveFirstCheckpoint(ctx, member, s.saveInAllStores)
}

func (s *Service) saveInAllStores(ctx context.Context, state *cluster.State, _ cluster.Store) error {
	return s.Stores.SaveCheckpoint(ctx, state)
}

// saveFirstCheckpoint gives a store that has just joined the flushes that the other stores' checkpoints have released meanwhile.
func (s *Service) saveFirstCheckpoint(ctx context.Context, member *storeset.Member, save func(context.Context, *cluster.State, cluster.Store) error) error {
	state, err := s.ConfigStore.ReadState(ctx)
	if err != nil {
		return err
	}
	store, _ := state.Stores.FindStore(member.Name)
	if !store.AwaitsCheckpoint {
		return nil
	}
	if err := save(ctx, state, store); err != nil {
		return err
	}
	if _, err := s.ConfigStore.Update(ctx, cluster.RecordStoreCheckpoint(store)); err != nil {
		return err
	}
	slog.Info("an object store is synchronized", "store", member.Name)
	return member.DeleteObsoleteMemberships(ctx, state, store.JoinNumber)
}
