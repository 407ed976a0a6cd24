// Package restore rebuilds a lost config store.
//
// Whoever deletes data first saves the state that justifies it: a replica on its
// disk, and the garbage collector in the object store. So the newest saved state
// refers only to data that exists, and every later write is still in a journal.
// A restore starts from that state, whatever the age of the backup.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/checkpoint"
	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/configstore"
	"github.com/phasordb/phasordb/internal/gc"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/transport"
)

const inspectRetryDelay = 100 * time.Millisecond

// Config describes a restore.
type Config struct {
	// Store must not be loaded.
	Store   *configstore.Store
	Objects objectstore.Store
	Dialer  *transport.Dialer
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
}

// Result describes a finished restore.
type Result struct {
	// Base is the newest state that was found, and Source says where.
	Base       *cluster.State
	Source     string
	Generation uint64
	// Risks lists the accepted reasons for which acknowledged writes may be missing.
	Risks []string
}

type restorer struct {
	Config
	Result
	clusterID uint64
	// collected is the version by which the garbage collector last deleted, or nil.
	collected *cluster.State
}

// Run replaces the contents of the config store. After an error it can run again.
func Run(ctx context.Context, config Config) (*Result, error) {
	r := &restorer{Config: config}
	if err := r.identifyCluster(ctx); err != nil {
		return nil, err
	}
	r.offerState(r.Backup, "the backup")
	replacement, err := r.Store.BeginRestore(ctx, r.acceptTarget)
	if err != nil {
		return nil, err
	}
	if err := r.readObjectStore(ctx); err != nil {
		return nil, err
	}
	disks := r.inspectReplicas(ctx)
	if r.Base == nil {
		return nil, errors.New("no checkpoint is readable: pass --backup, or --replica with the address of a journal replica")
	}
	if r.Base.Generation >= r.Generation {
		return nil, fmt.Errorf("%s has generation %d, which the object store does not know: check --object-store", r.Source, r.Base.Generation)
	}
	if r.collected != nil && cluster.CompareVersions(r.collected, r.Base) > 0 {
		r.Risks = append(r.Risks, "the newest checkpoint is unreadable, so objects that the restored state needs may have been collected")
	}
	state, risks := planState(r.Base, disks, r.Generation, cluster.JournalID(max(rand.Uint64(), 1)))
	if r.Risks = append(r.Risks, risks...); len(r.Risks) > 0 && !r.AcceptsDataLoss {
		return nil, fmt.Errorf("the restored state cannot be proven complete, so the cluster stays stopped:\n  %s\n"+
			"correct that and run the restore again, or pass --accept-data-loss", strings.Join(r.Risks, "\n  "))
	}
	if err := gc.RecordRestore(ctx, r.Objects, r.clusterID, len(r.Risks) > 0); err != nil {
		return nil, err
	}
	return &r.Result, replacement.Finish(ctx, state)
}

// identifyCluster sets clusterID, and a generation that no earlier restore has used.
func (r *restorer) identifyCluster(ctx context.Context) error {
	entries, err := checkpoint.List(ctx, r.Objects)
	if err != nil {
		return err
	}
	if len(entries) == 0 {
		// Every cluster stores one before its first write.
		if r.Backup == nil || !r.AcceptsDataLoss {
			return errors.New("the object store has no checkpoint: check --object-store; if they were deleted, pass --backup and --accept-data-loss")
		}
		r.Risks = append(r.Risks, "the object store has no checkpoint, so objects that the restored state needs may have been collected")
		r.clusterID, r.Generation = r.Backup.ClusterID, r.Backup.Generation+1
		return nil
	}
	r.clusterID = cmp.Or(r.Backup, entries[0].Version).ClusterID
	for _, entry := range entries {
		if entry.Version.ClusterID != r.clusterID {
			return fmt.Errorf("object %q belongs to cluster %016x, expected %016x: check --object-store and --backup", entry.Name, entry.Version.ClusterID, r.clusterID)
		}
		r.Generation = max(r.Generation, entry.Version.Generation+1)
	}
	return nil
}

func (r *restorer) offerState(state *cluster.State, source string) {
	if state != nil && (r.Base == nil || cluster.CompareVersions(state, r.Base) > 0) {
		r.Base, r.Source = state, source
	}
}

// acceptTarget takes only addresses from the present state. If etcd went backward,
// that state can have a higher revision than a checkpoint, and older contents.
func (r *restorer) acceptTarget(current *cluster.State) error {
	switch {
	case current == nil || !current.IsUsed():
		return nil
	case current.ClusterID != r.clusterID:
		return fmt.Errorf("the config store is in use by cluster %016x, and the object store belongs to %016x: check --etcd", current.ClusterID, r.clusterID)
	case !r.MayReplace:
		return errors.New("the config store holds a state of this cluster; to stop the cluster and rebuild that state, pass --replace")
	}
	r.ReplicaAddresses = append(r.ReplicaAddresses, listAddresses(current)...)
	return nil
}

func (r *restorer) readObjectStore(ctx context.Context) error {
	if err := checkpoint.Fence(ctx, r.Objects, r.clusterID, r.Generation); err != nil {
		return err
	}
	entries, err := checkpoint.List(ctx, r.Objects)
	if entries = slices.DeleteFunc(entries, checkpoint.Entry.IsFence); err != nil || len(entries) == 0 {
		return err
	}
	newest := slices.MaxFunc(entries, func(a, b checkpoint.Entry) int { return cluster.CompareVersions(a.Version, b.Version) })
	state, err := checkpoint.Read(ctx, r.Objects, newest)
	if err != nil {
		slog.Warn("a checkpoint is unreadable", "object", newest.Name, "error", err)
	}
	r.collected = newest.Version
	r.offerState(state, "the object store")
	return nil
}

func listAddresses(state *cluster.State) (addresses []string) {
	if state != nil {
		for _, replica := range listNeededReplicas(state) {
			addresses = append(addresses, replica.Address)
		}
	}
	return addresses
}

// inspectReplicas repeats while a newer checkpoint names further addresses.
func (r *restorer) inspectReplicas(ctx context.Context) map[cluster.ReplicaID]*disk {
	disks, isAsked := map[cluster.ReplicaID]*disk{}, map[string]bool{}
	for previousCount := -1; len(isAsked) > previousCount; {
		previousCount = len(isAsked)
		var mutex sync.Mutex
		var calls sync.WaitGroup
		for _, address := range slices.Concat(r.ReplicaAddresses, listAddresses(r.Base)) {
			if isAsked[address] {
				continue
			}
			isAsked[address] = true
			calls.Go(func() {
				inventory := r.inspectReplica(ctx, address)
				if inventory == nil {
					return
				}
				id, found := cluster.ReplicaID{Group: inventory.Group, Member: int(inventory.Member)}, &disk{journals: inventory.Journals}
				if saved, err := configstore.DecodeCheckpoint(inventory.Checkpoint); err == nil && saved.ClusterID == r.clusterID {
					found.checkpoint = saved
				}
				mutex.Lock()
				defer mutex.Unlock()
				disks[id] = found
				r.offerState(found.checkpoint, "replica "+id.String())
			})
		}
		calls.Wait()
	}
	return disks
}

// inspectReplica returns nil if the replica does not answer in time. It retries,
// because a replica restarts when the restore begins.
func (r *restorer) inspectReplica(ctx context.Context, address string) *pb.DiskInventory {
	ctx, cancel := context.WithTimeout(ctx, r.ReplicaTimeout)
	defer cancel()
	service := transport.NewClient(r.Dialer, address, pbconnect.NewRestoreServiceClient)
	for {
		inventory, err := service.InspectDisk(ctx, &pb.InspectDiskRequest{})
		if err == nil {
			return inventory
		}
		if !clock.Sleep(ctx, inspectRetryDelay) {
			slog.Warn("a replica did not answer", "address", address, "error", err)
			return nil
		}
	}
}
