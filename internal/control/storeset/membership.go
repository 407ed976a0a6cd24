package storeset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	membershipPrefix = "memberships/"
	// LocationPrefix and a Config.LocationDigest name an object whose content has no meaning. A node stores it once it has confirmed the store.
	LocationPrefix = "location-"
)

// FormatMembershipName returns the name of the object of BeginMembership. Names that extend it are for the duration of the join.
func FormatMembershipName(state *cluster.State, joinNumber uint64) string {
	return fmt.Sprintf("%s%016x-%016x", membershipPrefix, state.Generation, joinNumber)
}

// FormatCheckedName returns the name of the object which shows that a join has checked the objects that the store had at its location.
// It sorts before the memberships, so DeleteObsoleteMemberships deletes it.
func (m *Member) FormatCheckedName(state *cluster.State) string {
	return fmt.Sprintf("%s%016x--checked-%s", membershipPrefix, state.Generation, m.LocationDigest)
}

// BeginMembership stores the object by which HasMembership shows that the store was neither emptied since, nor reverted to an earlier time.
func (m *Member) BeginMembership(ctx context.Context, state *cluster.State, joinNumber uint64) error {
	return m.Put(ctx, FormatMembershipName(state, joinNumber), []byte{0})
}

// HasMembership reports whether the store has the whole object of BeginMembership.
func (m *Member) HasMembership(ctx context.Context, state *cluster.State, joinNumber uint64) (bool, error) {
	return objectstore.HasObject(ctx, m, FormatMembershipName(state, joinNumber))
}

// requireMembership is checkMembership, but stores the object again if the last synchronized store has lost nothing else that would show a fault.
// That store cannot leave, so the loss of this one object would end all checkpoints.
func (s *Set) requireMembership(ctx context.Context, member *Member, expected expectation) error {
	failure := member.checkMembership(ctx, expected)
	if !errors.Is(failure, ErrOutdated) || !expected.mayLackHead || member.LocationDigest == "" {
		return failure
	}
	if isUsed, err := objectstore.HasObject(ctx, member, LocationPrefix+member.LocationDigest); !isUsed {
		return cmp.Or(err, failure)
	}
	state, err := s.configStore.ReadState(ctx) // That of expected can be partial.
	if err != nil {
		return err
	}
	list := s.GetList(state)
	store, _ := list.FindStore(member.Name)
	if !store.IsSelfSufficient() || store.JoinNumber != expected.store.JoinNumber || list.MayLeave(store.Name) {
		return failure
	}
	if err := member.checkChain(ctx, makeExpectation(state, store, false)); err != nil {
		return err
	}
	slog.Warn("restoring the lost membership object of an object store; run phasordb verify", "store", member.Name)
	return member.BeginMembership(ctx, state, store.JoinNumber)
}

// DeleteObsoleteMemberships deletes the objects of the earlier generations and join numbers, and those of the finished join.
func (m *Member) DeleteObsoleteMemberships(ctx context.Context, state *cluster.State, joinNumber uint64) error {
	current := FormatMembershipName(state, joinNumber)
	infos, err := objectstore.ListAll(ctx, m, membershipPrefix)
	for _, info := range infos {
		if info.Name < current || strings.HasPrefix(info.Name, current+"-") {
			err = errors.Join(err, m.Delete(ctx, []string{info.Name}))
		}
	}
	return err
}

// wasEmptiedBefore reports whether the store lacks the object that preceded head, its own checkpoint. The name of the store does not matter.
func (m *Member) wasEmptiedBefore(ctx context.Context, head *cluster.State) (bool, error) {
	if len(head.Stores.Stores) == 0 {
		// Only a confirmed node advances the checkpointed revision.
		if head.Checkpointed.Revision == 0 || m.LocationDigest == "" {
			return false, nil
		}
		infos, err := objectstore.ListAll(ctx, m, LocationPrefix)
		return err == nil && len(infos) == 0, err
	}
	for _, store := range head.Stores.Select(cluster.StoreSynchronized, cluster.StoreJoining) {
		if isMember, err := m.HasMembership(ctx, head, store.JoinNumber); isMember || err != nil {
			return false, err
		}
	}
	return true, nil
}
