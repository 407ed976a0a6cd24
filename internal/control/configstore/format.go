package configstore

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
)

// ErrUnsupportedVersion means that a state is intact, and needs another release of the program.
var ErrUnsupportedVersion = errors.New("use a release that supports that version")

// Migration raises the cluster of a loaded Store to cluster.OldestServedFormatVersion. It fails only when ctx ends.
type Migration func(ctx context.Context, store *Store) error

// SetMigration makes Load succeed only once the cluster has cluster.OldestServedFormatVersion. A server must call it before Load.
func (s *Store) SetMigration(migrate Migration) { s.migrate = migrate }

func (s *Store) runMigration(ctx context.Context) error {
	if s.migrate == nil || s.Snapshot().Permits(cluster.OldestServedFormatVersion) {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.scheduler.Go(func() {
		isReplaced := s.scheduler.Wait(ctx, s.Replaced())
		if isReplaced {
			cancel(ErrReplaced)
		}
	})
	if err := s.migrate(ctx, s); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// RaiseFormatVersion sets the format version of a loaded Store's cluster, unless that is
// at least version. It is one transaction, so a caller that crashes can repeat it.
func (s *Store) RaiseFormatVersion(ctx context.Context, version cluster.FormatVersion) error {
	return s.updateClusterKey(ctx, func(next *cluster.State) { next.FormatVersion, next.Upgrade = next.RaiseFormatVersion(version) })
}

// FinalizeUnlessHeld is RaiseFormatVersion to the newest version, but changes nothing once HoldFinalization has returned.
func (s *Store) FinalizeUnlessHeld(ctx context.Context) error {
	return s.updateClusterKey(ctx, func(next *cluster.State) {
		if !next.Upgrade.IsHeld {
			next.FormatVersion, next.Upgrade = next.RaiseFormatVersion(cluster.NewestFormatVersion)
		}
	})
}

// HoldFinalization sets cluster.Upgrade.IsHeld.
func (s *Store) HoldFinalization(ctx context.Context, isHeld bool) error {
	return s.updateClusterKey(ctx, func(next *cluster.State) { next.Upgrade.IsHeld = isHeld })
}

// RecordPromotion adds id to the lineage. Every transaction compares clusterKey, so none of another promoted side can commit here.
func (s *Store) RecordPromotion(ctx context.Context, id uint64) error {
	return s.updateClusterKey(ctx, func(next *cluster.State) {
		if !slices.Contains(next.Promotions, id) {
			next.Promotions = append(slices.Clone(next.Promotions), id)
		}
	})
}

// updateClusterKey commits what update does to a shallow copy of the state, on condition that the key is as update saw it, until that changes nothing.
func (s *Store) updateClusterKey(ctx context.Context, update func(next *cluster.State)) error {
	for {
		state := s.Snapshot()
		next := *state
		update(&next)
		value := encodeClusterConfig(&next)
		if value == encodeClusterConfig(state) {
			return nil
		}
		if err := s.commitRequest(ctx, state, []etcd.Transaction{{Then: []etcd.Operation{makePut(clusterKey, value)}}}); err != nil {
			return err
		}
	}
}
