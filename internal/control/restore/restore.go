// Package restore rebuilds a lost config store.
//
// Only the chain of checkpoints in the object store permits a deletion. So its head, and each state that descends from it,
// refers only to data that exists, and every later write is still in a journal. A restore starts from such a state,
// whatever the age of the backup. At format version 4, a replica frees by its own checkpoint, which that state must include too.
//
// Invariant: a restore that is refused leaves the object store, the replicas' disks
// and a used config store as they were.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

const (
	undoTimeout = 30 * time.Second
	// firstRevision precedes every revision at which a config store can hold the restored state.
	firstRevision = 1
)

// Dependencies gives a restore access to the cluster.
type Dependencies struct {
	Scheduler task.Scheduler
	Network   peer.Network
	// ConfigStore must not be loaded.
	ConfigStore *configstore.Store
	Objects     objectstore.Store
	// NewPresenceCheck returns a check of Objects that has no cached result.
	NewPresenceCheck func() storeidentity.PresenceCheck
}

// Config describes a restore.
type Config struct {
	// Backup may be nil if the object store has a checkpoint.
	Backup *cluster.State
	// ReplicaAddresses adds to the addresses in the checkpoints.
	ReplicaAddresses []string
	// ReplicaTimeout bounds the wait for each replica.
	ReplicaTimeout time.Duration
	// MayReplace permits a config store that the same cluster has used.
	MayReplace bool
	// AcceptsDataLoss permits a result that cannot be proven complete.
	AcceptsDataLoss bool
	// StoreLocationDigest is storeidentity.Dependencies.LocationDigest.
	StoreLocationDigest string
	// ReportResult, if not nil, receives the result. Until it has returned, a later restore repeats the result's risks.
	ReportResult func(*Result)
}

// Result describes a finished restore.
type Result struct {
	// Base is the newest state that was found, and Source says where.
	Base   *cluster.State
	Source string
	// State is the first state of the new generation.
	State *cluster.State
	// Risks lists the accepted reasons for which acknowledged writes may be missing.
	Risks []string
	// DisabledRetention is the retention that Risks have turned off, or 0.
	DisabledRetention time.Duration
	// DisabledRules are all retention rules of Base, if Risks have removed them.
	DisabledRules []series.RetentionRule
}

type restorer struct {
	scheduler        task.Scheduler
	network          peer.Network
	objects          objectstore.Store
	newPresenceCheck func() storeidentity.PresenceCheck
	config           Config

	result Result
	// unreported has the losses that interrupted restores have accepted, by the name of their objects.
	unreported map[string]acceptedLoss
	// candidates has every saved state that was read, and divergences a risk for each that result.Base does not replace.
	candidates  []candidate
	divergences []string
	clusterID   uint64
	// generation is above every generation that the restore has seen.
	generation uint64
	// formatVersion is the highest one of any checkpoint that the restore has seen.
	formatVersion cluster.FormatVersion
	// replaced is the used state that the config store holds, or nil.
	replaced *cluster.State
	// storedVersion is the version of the object store's newest checkpoint, or nil.
	// stored is that checkpoint, or nil if it is unreadable.
	storedVersion, stored *cluster.State
	storedName            string
	hasFenced             bool
	// hasFormerReplica reports that a replica with a checkpoint of this cluster has answered.
	hasFormerReplica bool
	// ancestor is result.Base, or its common ancestor with stored if the object store lacks some of its roots.
	// The result continues no later data backup.
	ancestor *cluster.State
}

// Run replaces the contents of the config store. After an error it can run again.
func Run(ctx context.Context, dependencies Dependencies, config Config) (*Result, error) {
	r := &restorer{
		scheduler:        dependencies.Scheduler,
		network:          dependencies.Network,
		objects:          dependencies.Objects,
		newPresenceCheck: dependencies.NewPresenceCheck,
		config:           config,
	}
	if err := r.identifyCluster(ctx); err != nil {
		return nil, err
	}
	if err := r.readUnreportedLosses(ctx); err != nil {
		return nil, err
	}
	r.offerState(candidate{state: config.Backup, source: "the backup"})
	if err := r.readObjectStore(ctx); err != nil {
		return nil, err
	}
	chain := checkpoint.NewChain(r.scheduler, r.objects)
	if err := chain.CheckStore(ctx); err != nil {
		return nil, err
	}
	acceptTarget := func(current *cluster.State) error { return r.acceptTarget(ctx, current) }
	replacement, err := dependencies.ConfigStore.BeginRestore(ctx, acceptTarget)
	if err != nil {
		return nil, err
	}
	if err := r.prepareState(ctx, replacement.ID()); err != nil {
		return nil, errors.Join(err, r.undoChanges(ctx, replacement))
	}
	if err := r.saveUnreportedLoss(ctx); err != nil {
		return nil, errors.Join(err, r.undoChanges(ctx, replacement))
	}
	// From here on, no server can return to the previous generation.
	if err := replacement.Discard(ctx); err != nil {
		return nil, err
	}
	if err := gc.RecordRestore(ctx, r.objects, r.clusterID, len(r.result.Risks) > 0); err != nil {
		return nil, err
	}
	if err := checkpoint.RecordSuccession(ctx, r.objects, r.result.State, r.ancestor); err != nil {
		return nil, err
	}
	if err := chain.Save(ctx, r.result.State); err != nil {
		return nil, err
	}
	if err := r.registerSavedNodes(ctx, dependencies.ConfigStore); err != nil {
		slog.Warn("the status will not list the nodes that do not return", "error", err)
	}
	// Nodes accept missing objects only at a recorded location.
	if digest := config.StoreLocationDigest; digest != "" {
		if err := replacement.AddStoreLocation(ctx, r.result.State, digest); err != nil {
			return nil, err
		}
	}
	if err := replacement.Finish(ctx, r.result.State); err != nil {
		return &r.result, err
	}
	r.reportResult(ctx)
	return &r.result, nil
}

// registerSavedNodes rebuilds a lost or rolled-back registry of nodes.
// A cluster without any of the former replicas is a copy, with nodes of its own.
func (r *restorer) registerSavedNodes(ctx context.Context, store *configstore.Store) error {
	isRegistryCurrent := r.replaced != nil && lineage.CheckDescent(r.replaced, r.result.Base) == nil
	if isRegistryCurrent || !r.hasFormerReplica {
		return nil
	}
	saved, err := checkpoint.ReadNodes(ctx, r.objects)
	if err != nil {
		return err
	}
	present, err := store.ListRegisteredNodes(ctx)
	for index := 0; index < len(saved) && err == nil; index++ {
		if !slices.ContainsFunc(present, func(node configstore.Registration) bool { return node.Name == saved[index].Name }) {
			err = store.Register(ctx, saved[index])
		}
	}
	return err
}

// prepareState sets the result, and fences the garbage collectors of earlier generations.
func (r *restorer) prepareState(ctx context.Context, restoreID uint64) error {
	answers := r.inspectReplicas(ctx, restoreID)
	r.hasFormerReplica = slices.ContainsFunc(answers, func(found answer) bool { return found.disk != nil && found.disk.checkpoint != nil })
	if err := checkFormatVersions(answers); err != nil {
		return err
	}
	if err := r.checkStoreIsUnused(ctx, answers); err != nil {
		return err
	}
	if err := r.readObjectStore(ctx); err != nil {
		return err
	}
	if err := r.planResult(ctx, answers); err != nil {
		return err
	}
	r.hasFenced = true
	if err := checkpoint.Fence(ctx, r.objects, r.clusterID, r.generation); err != nil {
		return err
	}
	// A collector that was paused may have saved a checkpoint, and deleted by it, just before the fence.
	plannedVersion := r.storedVersion
	if err := r.readObjectStore(ctx); err != nil {
		return err
	}
	if r.storedVersion != plannedVersion {
		if err := r.planResult(ctx, answers); err != nil {
			return err
		}
	}
	return r.copyTails(ctx, answers, restoreID)
}

func (r *restorer) undoChanges(ctx context.Context, replacement *configstore.Restore) (err error) {
	ctx, cancel := r.scheduler.WithTimeout(context.WithoutCancel(ctx), undoTimeout)
	defer cancel()
	if r.hasFenced {
		err = checkpoint.RemoveFence(ctx, r.objects, r.clusterID, r.generation)
	}
	// An unused config store stays suspended, so that the replicas wait for the next attempt.
	if r.replaced != nil {
		err = errors.Join(err, replacement.Abort(ctx))
	}
	return err
}

// identifyCluster sets clusterID, and a generation that no earlier restore has used.
func (r *restorer) identifyCluster(ctx context.Context) error {
	entries, err := checkpoint.List(ctx, r.objects)
	if err != nil {
		return err
	}
	// Successions can outlast the checkpoints, and a reused generation would inherit their proof of descent.
	if r.generation, err = checkpoint.FindGenerationAfterSuccessions(ctx, r.objects); err != nil {
		return err
	}
	if len(entries) == 0 {
		// Every cluster stores one before its first write.
		if r.config.Backup == nil || !r.config.AcceptsDataLoss {
			return errors.New("the object store has no checkpoint: check --object-store; if they were deleted, pass --backup and --accept-data-loss")
		}
		r.clusterID = r.config.Backup.ClusterID
		return nil
	}
	r.clusterID = cmp.Or(r.config.Backup, entries[0].Version).ClusterID
	for _, entry := range entries {
		if entry.Version.ClusterID != r.clusterID {
			return fmt.Errorf("object %q belongs to cluster %016x, expected %016x: check --object-store and --backup", entry.Name, entry.Version.ClusterID, r.clusterID)
		}
		r.generation = max(r.generation, entry.Version.Generation+1)
	}
	return nil
}

// offerState ignores a candidate without a state.
func (r *restorer) offerState(offered candidate) {
	if offered.state == nil {
		return
	}
	r.formatVersion = max(r.formatVersion, offered.state.FormatVersion)
	r.generation = max(r.generation, offered.state.Generation+1)
	r.candidates = append(r.candidates, offered)
	for index := range r.candidates {
		if !r.candidates[index].isCompared {
			r.candidates[index].compareWithReplaced(r.replaced)
		}
	}
	base, divergences := chooseBase(r.candidates, r.stored)
	r.result.Base, r.result.Source = base.state, base.source
	r.divergences = divergences
}

// readObjectStore reads the newest checkpoint, unless it has read that one before.
func (r *restorer) readObjectStore(ctx context.Context) error {
	entries, err := checkpoint.List(ctx, r.objects)
	if err != nil {
		return err
	}
	newest, isFound := checkpoint.FindNewest(entries)
	if !isFound || newest.Name == r.storedName {
		return nil
	}
	if r.hasFenced && newest.Version.Generation >= r.generation {
		return fmt.Errorf("object %q shows that another restore is running", newest.Name)
	}
	state, err := checkpoint.Read(ctx, r.objects, newest)
	switch {
	case errors.Is(err, objectstore.ErrNotFound):
		return r.readObjectStore(ctx) // A newer one has replaced it.
	case errors.Is(err, checkpoint.ErrDamaged):
		slog.Warn("a checkpoint is unreadable", "error", err)
	case err != nil:
		return err
	}
	r.storedName, r.storedVersion, r.stored = newest.Name, cmp.Or(state, newest.Version), state
	r.offerState(candidate{state: state, source: "the object store"})
	return nil
}

// planResult sets the result's state and risks, and fails if those are not accepted. It changes nothing.
func (r *restorer) planResult(ctx context.Context, answers []answer) error {
	base := r.result.Base
	if base == nil {
		return errors.New("no checkpoint is readable: pass --backup, or --replica with the address of a journal replica")
	}
	var risks []string
	if r.storedVersion == nil {
		risks = append(risks, "the object store has no checkpoint, so objects that the restored state needs may have been collected")
	} else if r.stored == nil && cluster.CompareVersions(r.storedVersion, base) > 0 {
		risks = append(risks, "the newest checkpoint is unreadable, so objects that the restored state needs may have been collected")
	} else if r.stored != nil {
		if err := lineage.CheckKeepsAcknowledged(base, r.stored); err != nil {
			risks = append(risks, fmt.Sprintf("the state of %s may not continue that of the object store: %v", r.result.Source, err))
		}
	}
	verified, rootRisks, err := r.verifyRoots(ctx, base, cmp.Or(r.stored, base))
	if err != nil {
		return fmt.Errorf("verify the roots of the restored state: %w", err)
	}
	r.ancestor = base
	if len(rootRisks) > 0 || !slices.Equal(verified.Ranges, base.Ranges) {
		r.ancestor = findCommonAncestor(base, cmp.Or(r.stored, base))
	}
	placeholder := cluster.JournalID(max(r.scheduler.Random().Uint64(), 1))
	state, journalRisks := planState(verified, answers, r.generation, placeholder)
	risks = slices.Concat(risks, r.describeMissingGeneration(base), r.divergences, rootRisks, journalRisks, r.describeSilentReplacements(answers))
	unreported := r.getUnreportedLoss(base)
	risks = unreported.mergeRisks(risks)
	state.Revision = firstRevision
	state.FormatVersion, state.Upgrade = base.RaiseFormatVersion(max(r.formatVersion, cmp.Or(r.replaced, base).FormatVersion))
	state.GenerationID = uint64(placeholder)
	// The other stores must join again, and until then have only their heads.
	state.Stores.RetainsFlushes = state.Permits(cluster.FormatVersion6) && base.Stores.HasSecondCopy() && !hasEndedRetention(base, r.candidates)
	state.Tokens = r.mergeRevocations(base)
	r.result.DisabledRetention, r.result.DisabledRules = 0, nil
	if len(risks) > 0 {
		r.result.DisabledRetention = cmp.Or(base.Settings.Retention, unreported.retention)
		r.result.DisabledRules = base.Settings.ListRetentionRules()
		state.Settings = state.Settings.WithoutRetention() // A lost state may have had longer ages.
	}
	r.result.State, r.result.Risks = state, risks
	return r.checkRisks(risks)
}

func (r *restorer) checkRisks(risks []string) error {
	if len(risks) == 0 || r.config.AcceptsDataLoss {
		return nil
	}
	return fmt.Errorf("the restored state cannot be proven complete, so nothing was restored:\n  %s\n"+
		"correct that and run the restore again, or pass --accept-data-loss", strings.Join(risks, "\n  "))
}
