package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/journal/diskid"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

const (
	registrationRetryDelay   = 500 * time.Millisecond
	announcementWarningDelay = 2 * time.Second
	// cloneProbeTimeout delays each start of a replica that cannot reach its own address.
	cloneProbeTimeout = 500 * time.Millisecond
)

// lossConfirmationName is the file by which the operator confirms that the member's previous disk is lost.
const lossConfirmationName = "previous-disk-lost"

// ErrNotRestored means that the disk holds data from before a restore that has not inspected it.
var ErrNotRestored = errors.New("did not include this disk")

// registerDisk makes the disk the member of its group. It returns a state that shows this.
func (r *Replica) registerDisk(ctx context.Context) (*cluster.State, error) {
	state := r.configStore.Snapshot()
	saved, err := r.checkHistory(state)
	if err != nil {
		return nil, err
	}
	registration := cluster.Registration{ID: r.config.ID, GroupSize: r.config.GroupSize, Address: r.config.Address,
		RandomDiskID: max(r.scheduler.Random().Uint64(), 1)}
	if registration.StoredDiskID, err = r.readDiskID(state.ClusterID, saved); err != nil {
		return nil, err
	}
	if saved != nil && saved.Generation < state.Generation {
		if err := checkRestoredDisk(registration, state, r.isOutdatedCopy(saved, state)); err != nil {
			return nil, err
		}
		// The registration can replace the record that this check needs, so no later start may repeat it.
		if err := r.checkpoints.save(state); err != nil {
			return nil, err
		}
	}
	if err := r.applyCandidateID(&registration, state.Replicas[r.config.ID]); err != nil {
		return nil, err
	}
	state, err = r.registerWithCheckpoint(ctx, registration, saved)
	if errors.Is(err, cluster.ErrSuperseded) {
		return nil, fmt.Errorf("%w; to replace that disk by this one, delete the file \"identity\" and start again", err)
	}
	if err != nil {
		return nil, err
	}
	diskID := state.Replicas[r.config.ID].DiskID
	if saved != nil && diskID == registration.StoredDiskID {
		// announceStart saves the next checkpoint. If saved is of an earlier generation, it is already replaced.
		r.checkpoints.saved.CompareAndSwap(nil, saved)
	} else if err := r.saveIdentity(state, registration.StoredDiskID); err != nil {
		return nil, err
	}
	return state, errors.Join(r.removeFile(lossConfirmationName), diskid.RemoveCandidate(r.directory))
}

// saveIdentity stores the checkpoint state, and the disk's ID in it unless that is storedDiskID.
func (r *Replica) saveIdentity(state *cluster.State, storedDiskID uint64) error {
	// The checkpoint comes first. Only by it can a later start give up the ID of a cluster that was never used.
	if err := r.checkpoints.save(state); err != nil {
		return err
	}
	if diskID := state.Replicas[r.config.ID].DiskID; diskID != storedDiskID {
		return diskid.Write(r.directory, r.config.ID, state.ClusterID, diskID)
	}
	return nil
}

// applyCandidateID lets the first disk of a member continue its registration after a crash that
// precedes diskid.Write. It would otherwise count as lost. current is the member's record, or nil.
func (r *Replica) applyCandidateID(registration *cluster.Registration, current *cluster.Replica) error {
	if registration.StoredDiskID != 0 {
		return nil
	}
	candidateID, err := diskid.ReadCandidate(r.directory)
	if err != nil {
		return err
	}
	if current == nil {
		// The transaction of an earlier process can still commit.
		registration.RandomDiskID = cmp.Or(candidateID, registration.RandomDiskID)
		return diskid.WriteCandidate(r.directory, registration.RandomDiskID)
	}
	if candidateID != 0 && current.DiskID == candidateID && current.Address == registration.Address {
		registration.RandomDiskID = candidateID
	}
	return nil
}

// readDiskID returns the disk's ID in the cluster clusterID. saved is the disk's valid checkpoint, or nil.
func (r *Replica) readDiskID(clusterID uint64, saved *cluster.State) (uint64, error) {
	diskID, err := diskid.Read(r.directory, r.config.ID, clusterID)
	if saved != nil || !errors.Is(err, diskid.ErrMismatch) {
		return diskID, err
	}
	journals, inspectionError := r.listStoredJournals()
	if inspectionError != nil || len(journals) > 0 {
		return 0, errors.Join(err, inspectionError)
	}
	// Only the checkpoint could show that the other cluster was never used, so the operator must decide.
	return 0, series.Errorf(series.CodeDataLoss, "%v; the directory has no journal and no valid checkpoint: "+
		"if it is this replica's own and the restore has finished, delete the file \"identity\" and start again", err)
}

// checkRestoredDisk refuses a disk of an earlier generation that the restore has not
// inspected. Its journals can end elsewhere than the restored ones.
func checkRestoredDisk(registration cluster.Registration, state *cluster.State, isOutdatedCopy bool) error {
	record := state.Replicas[registration.ID]
	// The restore records only the address of a disk whose ID it could not read.
	wasInspectedWithoutID := record != nil && record.DiskID == 0 && record.Address == registration.Address
	if (registration.Continues(record) && !isOutdatedCopy) || wasInspectedWithoutID {
		return nil
	}
	return fmt.Errorf("the restore of generation %d %w of replica %v, so the writes that only it holds are missing; "+
		"empty its directory to give them up", state.Generation, ErrNotRestored, registration.ID)
}

// commitRegistration waits while the disk that it replaces runs and is still needed.
func (r *Replica) commitRegistration(ctx context.Context, registration cluster.Registration) (*cluster.State, error) {
	groups := group.Client{Scheduler: r.scheduler, Network: r.network}
	for {
		state := r.configStore.Snapshot()
		current := state.Replicas[registration.ID]
		isRegistered := registration.Continues(current) && current.Address == registration.Address
		if isRegistered && r.isAddressServed(ctx, state) {
			return nil, fmt.Errorf("%w: it answers at %s; stop it, or give this one another address", cluster.ErrCloned, current.Address)
		}
		if current != nil && !isRegistered && r.mayTrustSilence(registration, current) && !groups.IsRunning(ctx, state, current.ID) {
			registration.SilentDiskID = current.DiskID
		}
		state, err := r.configStore.Update(ctx, registration.Decide)
		if !errors.Is(err, cluster.ErrGroupRebuilding) {
			return state, err
		}
		if registration.IsUnverified {
			slog.Warn("this disk has lost its checkpoint or is an outdated copy, and waits for a majority of complete members; " +
				"start the original of a copy, and otherwise, if a majority logs this, run 'phasordb restore --replace'")
		} else {
			slog.Warn("waiting until the other members are rebuilt; if the disk that this one replaces is lost for good, "+
				"create the file \""+lossConfirmationName+"\" in --data-dir", "reason", err)
		}
		if !r.scheduler.Sleep(ctx, registrationRetryDelay) {
			return nil, ctx.Err()
		}
	}
}

// mayTrustSilence reports whether a failed probe shows that the disk of current no longer serves. For an empty
// disk on another machine, only the operator can say so: a partition would otherwise discard every complete disk.
func (r *Replica) mayTrustSilence(registration cluster.Registration, current *cluster.Replica) bool {
	if registration.StoredDiskID != 0 || current.Address == registration.Address {
		return true
	}
	_, err := vfs.ReadFile(r.directory, lossConfirmationName)
	return err == nil
}

// isAddressServed reports whether another process answers as the registered disk. This one is not ready, and refuses the probe.
func (r *Replica) isAddressServed(ctx context.Context, state *cluster.State) bool {
	ctx, cancel := r.scheduler.WithTimeout(ctx, cloneProbeTimeout)
	defer cancel()
	return group.Client{Scheduler: r.scheduler, Network: r.network}.IsRunning(ctx, state, r.config.ID)
}

// announceStart returns the first state on which the replica may serve. It waits even if etcd refuses
// all writes, because a direct seal that the previous process answered could commit afterward.
func (r *Replica) announceStart(ctx context.Context, loaded *cluster.State) (*cluster.State, error) {
	warning := r.scheduler.AfterFunc(announcementWarningDelay, func() {
		slog.Warn("waiting to record the start of this replica in the config store; " +
			"etcd accepts that write only with a quorum and without a NOSPACE alarm")
	})
	defer warning.Stop()
	state, err := r.configStore.Update(ctx, cluster.AnnounceProcess(r.config.ID, r.diskID, loaded, r.scheduler.Random().Uint32()))
	if err != nil {
		return nil, err
	}
	// No other history has that transaction, so a restore learns from it in which one this disk has served.
	if err := r.checkpoints.saveOrDefer(state); err != nil || r.checkpoints.deferred.Load() != nil {
		return state, err
	}
	_, err = r.configStore.Update(ctx, cluster.RecordSavedStart(r.config.ID, state.Replicas[r.config.ID].StartToken))
	return state, err
}

func (r *Replica) recordLocation(ctx context.Context) {
	// It fails only when the replica stops.
	_, _ = r.configStore.Update(ctx, cluster.SetReplicaLocation(r.config.ID, r.diskID, r.config.Location))
}

// checkHistory fails if, by state, the replica would delete data or take freed data
// for absent. It returns the disk's checkpoint of this cluster, or nil.
func (r *Replica) checkHistory(state *cluster.State) (*cluster.State, error) {
	data, err := readCheckpoint(r.directory)
	if err != nil || data == nil {
		return nil, err
	}
	saved, err := configstore.DecodeCheckpoint(data)
	if errors.Is(err, configstore.ErrUnsupportedVersion) {
		return nil, fmt.Errorf("read the file %q: %w", checkpointName, err)
	}
	if err != nil {
		slog.Warn("replacing a damaged file", "file", checkpointName, "error", err)
		return nil, r.checkStoredEpochs(state)
	}
	if saved.ClusterID != state.ClusterID && !saved.IsUsed() && len(saved.Journals) == 0 {
		// Coordinators that lost their disks create an empty cluster until the restore.
		if journals, err := r.listStoredJournals(); err != nil || len(journals) > 0 {
			return nil, err
		}
		return nil, diskid.Remove(r.directory)
	}
	err = cmp.Or(lineage.CheckDescent(state, saved), r.checkStoredRefusal(state, saved))
	if errors.Is(err, lineage.ErrPromotedTwice) {
		return nil, errors.New("this disk belongs to a part of the cluster that was promoted separately; empty its directory to give up the writes of that part")
	}
	if err != nil {
		return nil, fmt.Errorf("%w; run 'phasordb restore'", err)
	}
	return saved, r.checkStoredEpochs(state)
}

// checkStoredEpochs fails if the disk has writes of an epoch that state lacks, which no
// replay would read. The checkpoint cannot show that, because it may precede their takeover.
func (r *Replica) checkStoredEpochs(state *cluster.State) error {
	journals, err := r.listStoredJournals()
	for _, journal := range journals {
		for position, index := range journal.Ranges {
			if epoch := journal.Epochs[position]; int(index) < len(state.Ranges) && epoch > state.Ranges[index].Epoch {
				return fmt.Errorf("the config store went backward: range %d has epoch %d, but this replica has writes of epoch %d; run 'phasordb restore'",
					index, state.Ranges[index].Epoch, epoch)
			}
			key := cluster.RangeEpoch{Range: index, Epoch: journal.Epochs[position]}
			if err := state.CheckOwner(key, cluster.JournalID(journal.Journal)); err != nil {
				return fmt.Errorf("%w; run 'phasordb restore'", err)
			}
		}
	}
	return err
}
