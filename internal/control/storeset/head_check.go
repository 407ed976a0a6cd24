package storeset

import (
	"context"
	"errors"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// ErrOutdated means that a store lacks a checkpoint or a membership that it has received.
var ErrOutdated = errors.New("it lacks the last checkpoint, so it was emptied, reverted or unmounted")

// expectation is what a synchronized store has, unless it was emptied or reverted.
type expectation struct {
	state *cluster.State
	store cluster.Store
	// isListed is false in a cluster that lists no stores. Its store has no membership object.
	isListed bool
	// minRevision is 0 if the store may not have received a checkpoint yet.
	minRevision int64
	// mayLackHead accepts a store without any readable checkpoint, or without any but its head, if another object shows that it was not emptied.
	// It was then not reverted either, and no other store could refill it.
	mayLackHead bool
}

func makeExpectation(state *cluster.State, store cluster.Store, isLastStore bool) expectation {
	expected := expectation{state, store, len(state.Stores.Stores) > 0, computeRequiredRevision(state, store), isLastStore}
	if expected.isListed || (state.IsUsed() && state.Permits(cluster.FormatVersion5)) { // A checkpoint precedes the first owner of a range.
		expected.minRevision = max(expected.minRevision, 1)
	}
	return expected
}

// computeRequiredRevision returns a revision that the head of a synchronized store has reached. It is 0 for a partial state.
func computeRequiredRevision(state *cluster.State, store cluster.Store) int64 {
	if store.AwaitsCheckpoint {
		return 0
	}
	return state.Checkpointed.Revision
}

// RequireCurrent returns ErrOutdated if a synchronized store was emptied or reverted, and does not leave. state should be complete.
// Before that, the absence of an object proves nothing.
func (s *Set) RequireCurrent(ctx context.Context, state *cluster.State) error {
	list := s.GetList(state)
	return s.CallEach(ctx, list.Select(cluster.StoreSynchronized), func(ctx context.Context, member *Member) error {
		store, _ := list.FindStore(member.Name)
		expected := makeExpectation(state, store, !list.MayLeave(store.Name))
		if err := member.checkChain(ctx, expected); err != nil {
			return err
		}
		return s.requireMembership(ctx, member, expected)
	})
}

// GetMissingRevision returns the last revision for which a check has found the store outdated, or 0.
func (m *Member) GetMissingRevision() int64 { return m.missingRevision.Load() }

// CheckHead returns ErrOutdated unless the store has its membership, and a checkpoint of the generation of state with at least minRevision.
func (m *Member) CheckHead(ctx context.Context, state *cluster.State, minRevision int64) error {
	store, isListed := state.Stores.FindStore(m.Name)
	expected := expectation{state: state, store: store, isListed: isListed, minRevision: max(minRevision, 1)}
	if err := m.checkChain(ctx, expected); err != nil {
		return err
	}
	return m.checkMembership(ctx, expected)
}

func (m *Member) checkChain(ctx context.Context, expected expectation) error {
	entries, err := checkpoint.List(ctx, m)
	if err != nil {
		return err
	}
	return m.checkEntries(ctx, expected, entries)
}

// checkMembership is necessary because a checkpoint that was in transit can have given an emptied store a head.
func (m *Member) checkMembership(ctx context.Context, expected expectation) error {
	if !expected.isListed {
		return nil
	}
	isMember, err := m.HasMembership(ctx, expected.state, expected.store.JoinNumber)
	return m.reportOutdated(expected, isMember, err)
}

// checkEntries takes the result of checkpoint.List.
func (m *Member) checkEntries(ctx context.Context, expected expectation, entries []checkpoint.Entry) error {
	if expected.minRevision == 0 {
		return nil
	}
	head, isFound := checkpoint.FindHead(entries, expected.state)
	if isFound && head.Version.Revision >= expected.minRevision && !expected.store.AwaitsCheckpoint && !head.MayBeDetached() {
		return nil
	}
	if isFound { // The name of a link without a copy has no revision.
		switch saved, err := checkpoint.Read(ctx, m, head); {
		case err == nil:
			before, _ := saved.Stores.FindStore(expected.store.Name)
			isFromJoin := !expected.store.AwaitsCheckpoint || before.JoinNumber >= expected.store.JoinNumber
			isCurrent := saved.Revision >= expected.minRevision && isFromJoin
			// A detached head without an older link proves as little as no head: it can have been in transit to an empty volume.
			if !isCurrent || !head.IsDetached(saved) || head.HasOlderLink() {
				return m.reportOutdated(expected, isCurrent && !head.IsDetached(saved), nil)
			}
		case errors.Is(err, objectstore.ErrNotFound):
			return nil // Another writer has accepted and replaced it.
		case !errors.Is(err, checkpoint.ErrDamaged):
			return err
		}
	}
	if _, hasOtherGeneration := checkpoint.FindNewest(entries); hasOtherGeneration && !isFound { // It is a copy from before a restore.
		return m.reportOutdated(expected, false, nil)
	}
	if !expected.mayLackHead || expected.isListed || m.LocationDigest == "" {
		return m.reportOutdated(expected, expected.mayLackHead, nil)
	}
	isUsed, err := objectstore.HasObject(ctx, m, LocationPrefix+m.LocationDigest)
	return m.reportOutdated(expected, isUsed, err)
}

// reportOutdated takes the result of a check.
func (m *Member) reportOutdated(expected expectation, hasPassed bool, err error) error {
	if hasPassed || err != nil {
		return err
	}
	m.missingRevision.Store(expected.minRevision)
	return storeFailure{m.Name, ErrOutdated}
}
