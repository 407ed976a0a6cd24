// Package storeidentity decides whether an object store is the one that the
// cluster uses. A flush into any other, even into a copy, would be lost.
//
// Invariant: all nodes that are confirmed and have an open journal use one object
// store, and that store has the committed root of every range.
package storeidentity

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

const maxConcurrentRanges = 64

// ErrWrongStore means that a retry cannot succeed.
var ErrWrongStore = errors.New("the object store is not the store of this cluster")

// ConfigStore supplies the cluster state.
type ConfigStore interface {
	// Snapshot returns a state that may be stale.
	Snapshot() *cluster.State
	// ReadState returns a state that includes every change committed before the call.
	ReadState(context.Context) (*cluster.State, error)
}

// PresenceCheck is tree.PresenceCheck.
type PresenceCheck interface {
	CheckRoot(ctx context.Context, root []byte) error
	CheckChanges(ctx context.Context, root, base []byte) error
	CheckCopy(ctx context.Context, root, base []byte) error
}

// Dependencies gives the checks access to the cluster and to the object store under test.
type Dependencies struct {
	Scheduler   task.Scheduler
	Network     peer.Network
	ConfigStore ConfigStore
	Stores      *storeset.Set
	// NewPresenceCheck returns a check that has no cached result.
	NewPresenceCheck func(objectstore.Store) PresenceCheck
	Locations        LocationRegistry
}

// CheckAnyStore returns nil as soon as check passes on one synchronized store. It returns ErrWrongStore only if none can ever pass.
func CheckAnyStore(ctx context.Context, stores *storeset.Set, check storeset.Request) error {
	failures := stores.CallAny(ctx, check)
	for index, err := range failures {
		if failures[index] = explainStoreError(err); !errors.Is(failures[index], ErrWrongStore) {
			return err
		}
	}
	return cmp.Or(failures...)
}

// explainStoreError returns an ErrWrongStore for a store that the node's flags lack, or that lacks its checkpoint.
func explainStoreError(err error) error {
	if errors.Is(err, storeset.ErrNotConfigured) || errors.Is(err, storeset.ErrOutdated) {
		return fmt.Errorf("%w: %w; pass --object-store SITE=URL for each store that 'phasordb status' lists", ErrWrongStore, err)
	}
	return err
}

// RequireCheckpoint returns ErrWrongStore unless objects has a checkpoint. A
// cluster saves one before any range has an owner.
func RequireCheckpoint(ctx context.Context, objects objectstore.Store) error {
	_, err := listCheckpoints(ctx, objects, true, 0)
	return err
}

// listCheckpoints returns ErrWrongStore if isRequired is set and no entry has at least minGeneration.
// A restore saves its generation in the object store before any server can load it.
func listCheckpoints(ctx context.Context, objects objectstore.Store, isRequired bool, minGeneration uint64) (entries []checkpoint.Entry, err error) {
	hasGeneration := func(entry checkpoint.Entry) bool {
		// A fence can be that of another restore with the same generation number.
		return minGeneration == 0 || (entry.Version.Generation >= minGeneration && !entry.IsFence())
	}
	for range checkpoint.ListAttempts {
		entries, err = checkpoint.List(ctx, objects)
		if err != nil || slices.ContainsFunc(entries, hasGeneration) || !isRequired {
			return entries, err
		}
	}
	if len(entries) > 0 {
		return nil, fmt.Errorf("%w: it has no checkpoint of generation %d, so it belongs to another cluster or precedes the restore; "+
			"pass the same --object-store as to 'phasordb restore'", ErrWrongStore, minGeneration)
	}
	return nil, fmt.Errorf("%w: it has no checkpoint; check --object-store and its mount", ErrWrongStore)
}

// CheckContents is CheckStoreContents for each synchronized store. It first lets one that is empty or down leave the list, if another works.
func CheckContents(ctx context.Context, dependencies Dependencies) error {
	stores := dependencies.Stores.SelectStores(cluster.StoreSynchronized)
	return explainStoreError(dependencies.Stores.CallEach(ctx, stores, func(ctx context.Context, member *storeset.Member) error {
		if len(stores) > 1 {
			if err := member.CheckHead(ctx, dependencies.ConfigStore.Snapshot(), 0); err != nil {
				return err
			}
		}
		return CheckStoreContents(ctx, dependencies, member)
	}))
}

// CheckStoreContents returns ErrWrongStore if objects holds data that the config store does
// not know, which queries would silently omit, or if no store has the latest flushes.
// It cannot tell a current copy from the original.
func CheckStoreContents(ctx context.Context, dependencies Dependencies, objects objectstore.Store) error {
	const advice = "run 'phasordb restore', or give a new cluster an empty --object-store"
	state, err := configstore.CompleteState(ctx, dependencies.ConfigStore.Snapshot(), dependencies.ConfigStore.ReadState)
	if err != nil {
		return err
	}
	entries, err := listCheckpoints(ctx, objects, state.IsUsed(), state.Generation)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Version.ClusterID != state.ClusterID {
			return fmt.Errorf("%w: object %q belongs to another cluster than %016x; %s", ErrWrongStore, entry.Name, state.ClusterID, advice)
		}
	}
	newest, isFound := checkpoint.FindNewest(entries)
	if !isFound {
		return nil
	}
	saved, err := checkpoint.Read(ctx, objects, newest)
	if errors.Is(err, objectstore.ErrNotFound) {
		return CheckStoreContents(ctx, dependencies, objects) // A newer one has replaced it.
	}
	if errors.Is(err, checkpoint.ErrDamaged) && cluster.CompareVersions(newest.Version, state) <= 0 {
		// Only a confirmed node replaces it, so it must not block the check.
		return checkLaterRoots(ctx, dependencies, state, cluster.NewState(state.ClusterID, len(state.Ranges)))
	}
	checkDescent := func() error {
		return cmp.Or(lineage.CheckDescent(state, saved), lineage.CheckKeepsAcknowledged(state, saved))
	}
	if err == nil && checkDescent() != nil { // The mirror may be behind.
		state, err = dependencies.ConfigStore.ReadState(ctx)
	}
	if err != nil {
		return err
	}
	if err := checkDescent(); err != nil {
		return fmt.Errorf("%w: compare with object %q: %w; %s", ErrWrongStore, newest.Name, err, advice)
	}
	return checkLaterRoots(ctx, dependencies, state, saved)
}

// checkLaterRoots checks the roots of state that the store's own checkpoint, saved, lacks.
// If one of the others is missing, the store is damaged, and a node must run to repair that.
func checkLaterRoots(ctx context.Context, dependencies Dependencies, state, saved *cluster.State) error {
	presence := dependencies.NewPresenceCheck(dependencies.Stores)
	checkRange := func(ctx context.Context, index int) error {
		root, savedRoot := state.Ranges[index].Root, saved.Ranges[index].Root
		if bytes.Equal(root, savedRoot) {
			return nil
		}
		failure := presence.CheckRoot(ctx, root)
		if !series.HasCode(failure, series.CodeDataLoss) {
			return failure
		}
		savedFailure := presence.CheckRoot(ctx, savedRoot)
		if series.HasCode(savedFailure, series.CodeDataLoss) {
			return nil // The later root can share the damaged object.
		}
		latest, err := dependencies.ConfigStore.ReadState(ctx)
		if err != nil {
			return err
		}
		if !bytes.Equal(latest.Ranges[index].Root, root) {
			return fmt.Errorf("the root of range %d was replaced during the check", index)
		}
		return fmt.Errorf("%w: it lacks the last flush of range %d, as an outdated copy does (%w); set --object-store to the store "+
			"that the nodes used last, and if that is lost, run 'phasordb restore --replace --accept-data-loss'", ErrWrongStore, index, failure)
	}
	return dependencies.Scheduler.ForEach(ctx, len(state.Ranges), maxConcurrentRanges, checkRange)
}
