package replica

import (
	"log/slog"
	"sync"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/journal/diskid"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// earlyTails is what a replica knows of its disk while it scans the log.
type earlyTails struct {
	tails store.Tails
	// saved is the checkpoint of the disk.
	saved   *cluster.State
	diskID  uint64
	freedBy *pb.StateVersion

	// isRegistered is the result of isRegisteredDisk, which compares all ranges.
	registrationCheck sync.Once
	isRegistered      bool
}

// recoverEarly reads the disk while the config store is loaded, which takes seconds after a start of all servers. It
// leaves a disk without a valid checkpoint and identity to registerDisk, which may refuse it. It requires inspectionMutex.
func (r *Replica) recoverEarly() {
	startedAt := r.scheduler.Now()
	data, checkpointError := readCheckpoint(r.directory)
	saved, err := configstore.DecodeCheckpoint(data)
	if checkpointError != nil || err != nil {
		return
	}
	diskID, identityError := diskid.Read(r.directory, r.config.ID, saved.ClusterID)
	freed, err := store.ReadFreedSpans(r.directory)
	if identityError != nil || err != nil || diskID == 0 {
		return
	}
	r.recovery, err = store.RecoverTailsFirst(r.directory, r.makeStoreConfig(), func(tails store.Tails) {
		r.earlyTails.Store(&earlyTails{tails: tails, saved: saved, diskID: diskID, freedBy: freed.FreedBy})
		slog.Info("read the ends of the journals", "journals", len(tails), "duration", r.scheduler.Since(startedAt).String())
	})
	if err != nil {
		slog.Warn("cannot read the disk; the start or a restore reads it again", "error", err)
		return
	}
	slog.Info("read the disk", "log_bytes", r.recovery.GetLogBytes(), "duration", r.scheduler.Since(startedAt).String())
}

// sealEarly returns the reply of a replica that is not ready, or nil. After a restart of a whole
// group, each seal needs all members, and the scan of a long log would delay it by many seconds.
//
// The reply abstains. It needs no announcement of this start, because the config store already has the seal. It precedes
// checkStoredEpochs, so the sealer also requires a majority of ready members. Coordinators do that from format version 6 on.
func (r *Replica) sealEarly(request *pb.SealRequest) *pb.SealResponse {
	early, loaded := r.earlyTails.Load(), r.loaded.Load()
	if early == nil || loaded == nil || task.TryReceive(r.ready) {
		return nil
	}
	early.registrationCheck.Do(func() { early.isRegistered = r.isRegisteredDisk(early, loaded) })
	state, target := r.configStore.Snapshot(), request.Target
	if !early.isRegistered || !state.Permits(cluster.FormatVersion6) {
		return nil
	}
	self, journal := state.Replicas[r.config.ID], state.Journals[cluster.JournalID(request.Journal)]
	isTarget := request.Replica == r.config.ID.String() && target.GetDiskId() == early.diskID && target.GetGeneration() == state.Generation
	hasLaterStart := max(self.StartToken, target.GetStartToken()) > loaded.Replicas[r.config.ID].StartToken
	if !isTarget || hasLaterStart || self.DiskID != early.diskID {
		return nil
	}
	if journal == nil || journal.State != cluster.Sealing || journal.CreateRevision != request.Revision || journal.Group != r.config.ID.Group {
		return nil
	}
	response := early.tails.MakeSealResponse(journal.ID)
	response.LostDisk = self.Rebuilding
	return response
}

// isRegisteredDisk reports whether registerDisk will keep the disk's ID, unless its records contradict loaded.
func (r *Replica) isRegisteredDisk(early *earlyTails, loaded *cluster.State) bool {
	record, saved := loaded.Replicas[r.config.ID], early.saved
	return record != nil && record.DiskID == early.diskID && record.Address == r.config.Address &&
		saved.ClusterID == loaded.ClusterID && saved.Generation == loaded.Generation && saved.Permits(cluster.FormatVersion3) &&
		lineage.CheckDescent(loaded, saved) == nil && !hasUnverifiedSpans(early.freedBy, saved, loaded) && !r.isOutdatedCopy(saved, loaded)
}
