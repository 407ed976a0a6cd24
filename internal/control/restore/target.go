package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/pb"
)

const nodeTimeout = 3 * time.Second

// acceptTarget decides whether the restore may replace current, which is nil for an
// empty config store. It takes only addresses and the generation from it: if etcd went
// backward, that state can have a higher revision than a checkpoint, and older contents.
func (r *restorer) acceptTarget(ctx context.Context, current *cluster.State) error {
	switch {
	case current == nil || !current.IsUsed():
		r.replaced = nil
		return nil
	case current.ClusterID != r.clusterID:
		return fmt.Errorf("the config store is in use by cluster %016x, and the object store belongs to %016x: check --etcd", current.ClusterID, r.clusterID)
	case !r.config.MayReplace:
		return errors.New("the config store holds a state of this cluster; to stop the cluster and rebuild that state, pass --replace")
	}
	r.replaced = current
	r.generation = max(r.generation, current.Generation+1)
	return r.checkRunningCluster(ctx, current)
}

// checkRunningCluster checks the preconditions of the restore before that stops a running cluster.
func (r *restorer) checkRunningCluster(ctx context.Context, current *cluster.State) error {
	groups := group.Client{Scheduler: r.scheduler, Network: r.network}
	replicas := listNeededReplicas(current)
	risks := r.describeMissingGeneration(current)
	runningCount := 0
	for _, replica := range replicas {
		isRunning := groups.IsRunning(ctx, current, replica.ID)
		// An empty disk also runs on a config store that went backward, but serves nothing alone.
		if isRunning && !replica.Rebuilding {
			runningCount++
		}
		if !isRunning {
			risks = append(risks, describeSilentReplica(replica)+"; if it cannot start, stop the other replicas")
		}
	}
	risks = append(risks, describeLostGroups(current, func(replica *cluster.Replica) bool { return replica.Rebuilding })...)
	if runningCount == 0 {
		return nil // Replicas that refuse the config store answer only once the restore has begun.
	}
	if r.stored != nil && lineage.CheckDescent(current, r.stored) == nil {
		_, rootRisks, err := r.verifyRoots(ctx, current, r.stored)
		if err != nil {
			return err
		}
		// If a collector has saved a checkpoint meanwhile, it may have deleted those roots.
		verifiedVersion := r.storedVersion
		if err := r.readObjectStore(ctx); err != nil {
			return err
		}
		if r.storedVersion == verifiedVersion {
			risks = append(risks, rootRisks...)
		}
	}
	return r.checkRisks(r.getUnreportedLoss(current).mergeRisks(risks))
}

// describeMissingGeneration returns a risk if the restore that began the generation of state used another object store.
// This one can then hold the later flushes of another cluster, which would be garbage by state.
func (r *restorer) describeMissingGeneration(state *cluster.State) (risks []string) {
	if r.storedVersion == nil || r.storedVersion.Generation >= state.Generation {
		return nil
	}
	return []string{fmt.Sprintf("the object store has no checkpoint of generation %d, so it belongs to another cluster "+
		"or precedes the last restore: check --object-store", state.Generation)}
}

// describeSilentReplacements returns a risk for each replica that did not answer, and that the replaced
// state registered after the newest checkpoint. Its superseded disk can answer, but lacks the later writes.
func (r *restorer) describeSilentReplacements(answers []answer) (risks []string) {
	// A rolled-back state can name a machine that was retired, at any revision.
	if r.replaced == nil || lineage.CheckDescent(r.replaced, r.result.Base) != nil {
		return nil
	}
	plannedAddresses := listAddresses(r.result.Base)
	for _, replica := range listNeededReplicas(r.replaced) {
		version := &cluster.State{Generation: r.replaced.Generation, Revision: replica.Revision}
		isNewer := cluster.CompareVersions(version, r.result.Base) > 0
		hasNewAddress := replica.Address != "" && !slices.Contains(plannedAddresses, replica.Address)
		isItsAnswer := func(a answer) bool { return a.disk != nil && a.disk.address == replica.Address }
		if isNewer && hasNewAddress && !slices.ContainsFunc(answers, isItsAnswer) {
			risks = append(risks, describeSilentReplica(replica))
		}
	}
	return risks
}

// checkStoreIsUnused fails if the cluster still runs on this object store with another
// config store. Two clusters would then share it. Only a copy of it can be restored.
func (r *restorer) checkStoreIsUnused(ctx context.Context, answers []answer) error {
	user := r.result.Base
	if r.stored != nil && r.stored.Generation < user.Generation {
		user = r.stored // The base can be of a cluster that was opened from a copy of this store.
	} else if user == nil || !slices.ContainsFunc(answers, func(a answer) bool { return a.hasOtherConfigStore }) {
		return nil
	}
	probe, err := storeidentity.WriteProbe(ctx, r.scheduler, r.objects)
	if err != nil {
		return err
	}
	defer probe.Delete(ctx, r.objects)
	callContext, cancel := r.scheduler.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	journals := user.ListJournals()
	return r.scheduler.ForEach(callContext, len(journals), len(journals), func(ctx context.Context, index int) error {
		journal := journals[index]
		response, err := r.network.Node(journal.Address).FindProbe(ctx, &pb.FindProbeRequest{Probe: uint64(probe)})
		if err == nil && response.IsFound {
			return fmt.Errorf("node %s at %s uses this object store with another config store: "+
				"check --etcd, stop that cluster, or restore a copy of the object store", journal.Node, journal.Address)
		}
		return nil
	})
}
