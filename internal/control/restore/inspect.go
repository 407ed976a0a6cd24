package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const inspectRetryDelay = 100 * time.Millisecond

// answer is the result of inspecting one address.
type answer struct {
	// disk is nil if no replica of this cluster answered.
	disk *disk
	// hasOtherConfigStore means that a replica runs there which does not see this restore.
	hasOtherConfigStore bool
}

// disk is what a replica holds.
type disk struct {
	replica cluster.ReplicaID
	address string
	id      uint64 // Zero if the disk is new or damaged.
	// checkpoint is nil if the disk is new or damaged.
	checkpoint *cluster.State
	journals   []*pb.JournalInventory
	freedBy    *pb.StateVersion // Nil if the disk has recorded none.
	rebuiltAt  *pb.StateVersion // Nil unless the disk has finished a rebuild under its ID.
	// versionError is set if a later release has written the checkpoint.
	versionError error
}

// hasFreedAfter reports whether the disk has freed records by a later state than saved. A replay would read them as empty.
func (d *disk) hasFreedAfter(saved *cluster.State) bool {
	if d.freedBy == nil || d.freedBy.ClusterId != saved.ClusterID { // The disk can have joined a cluster that was never used.
		return false
	}
	freeingState := &cluster.State{Generation: d.freedBy.Generation, Revision: d.freedBy.Revision}
	return cluster.CompareVersions(freeingState, saved) > 0
}

func checkFormatVersions(answers []answer) error {
	for _, next := range answers {
		if next.disk != nil && next.disk.versionError != nil {
			return fmt.Errorf("read the checkpoint of replica %v: %w", next.disk.replica, next.disk.versionError)
		}
	}
	return nil
}

func listAddresses(state *cluster.State) []string {
	if state == nil {
		return nil
	}
	return listReplicaAddresses(listNeededReplicas(state))
}

func listReplicaAddresses(replicas []*cluster.Replica) (addresses []string) {
	for _, replica := range replicas {
		if replica.Address != "" {
			addresses = append(addresses, replica.Address)
		}
	}
	return addresses
}

// inspectReplicas also asks the addresses that a newer checkpoint names, and stops
// waiting for those that it no longer names, which belong to replaced disks. It asks the
// drained groups only if no other replica answers, to distinguish their cluster from a copy.
func (r *restorer) inspectReplicas(ctx context.Context, restoreID uint64) (answers []answer) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	inspections := newInspectionSet(r.scheduler, func(address string) answer {
		return r.inspectReplica(ctx, address, restoreID)
	})
	answersByAddress := map[string]answer{}
	isPending := func(address string) bool {
		_, isAnswered := answersByAddress[address]
		return !isAnswered
	}
	hasDisk := false
	for {
		addresses := slices.Concat(r.config.ReplicaAddresses, listAddresses(r.replaced), listAddresses(r.result.Base))
		if !hasDisk && r.result.Base != nil && !slices.ContainsFunc(addresses, isPending) {
			addresses = listReplicaAddresses(r.result.Base.ListReplicas())
		}
		if !slices.ContainsFunc(addresses, isPending) {
			break
		}
		for _, address := range addresses {
			inspections.startOnce(address)
		}
		next := inspections.waitForNext()
		answersByAddress[next.address] = next.answer
		if next.disk != nil {
			hasDisk = true
			r.offerState(candidate{state: next.disk.checkpoint, source: "replica " + next.disk.replica.String(), disk: next.disk})
		}
	}
	cancel()
	inspections.discardRemaining()
	for _, address := range slices.Sorted(maps.Keys(answersByAddress)) {
		answers = append(answers, answersByAddress[address])
	}
	return answers
}

// inspectReplica retries until the timeout, because a replica restarts when the restore begins.
func (r *restorer) inspectReplica(ctx context.Context, address string, restoreID uint64) answer {
	ctx, cancel := r.scheduler.WithTimeout(ctx, r.config.ReplicaTimeout)
	defer cancel()
	replica := r.network.Replica(address)
	var failure error
	for {
		inventory, err := replica.InspectDisk(ctx, &pb.InspectDiskRequest{RestoreId: restoreID})
		if err == nil {
			return answer{disk: r.decodeInventory(address, inventory)}
		}
		// A refusal says more than the timeout that ends the last call.
		if !series.HasCode(failure, series.CodeNotOwner) {
			failure = transport.FromRPCError(err)
		}
		if !r.scheduler.Sleep(ctx, inspectRetryDelay) {
			slog.Warn("a replica did not answer", "address", address, "error", failure)
			return answer{hasOtherConfigStore: series.HasCode(failure, series.CodeNotOwner)}
		}
	}
}

// decodeInventory returns nil for a disk with the data of another cluster.
func (r *restorer) decodeInventory(address string, inventory *pb.DiskInventory) *disk {
	found := &disk{replica: cluster.ReplicaID{Group: inventory.Group, Member: int(inventory.Member)}, address: address,
		journals: inventory.Journals, freedBy: inventory.FreedBy, rebuiltAt: inventory.RebuiltAt}
	saved, err := configstore.DecodeCheckpoint(inventory.Checkpoint)
	switch {
	case errors.Is(err, configstore.ErrUnsupportedVersion):
		found.versionError = err
	case err != nil:
	case saved.ClusterID == r.clusterID:
		found.id, found.checkpoint = inventory.DiskId, saved
	case len(inventory.Journals) > 0:
		slog.Warn("ignoring a replica of another cluster", "address", address)
		return nil
	}
	return found
}
