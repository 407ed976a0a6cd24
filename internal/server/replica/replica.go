// Package replica is the journal role. It serves a store to writers, sealers and
// readers, repairs it from its peers, and reports which writers are alive.
package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

const (
	logFileBytes          = 16 << 20
	spaceReserveBytes     = 4 << 20
	maintainInterval      = 100 * time.Millisecond
	commitSampleInterval  = time.Second
	maxConcurrentRewrites = 4
	scrubInterval         = time.Second
	scrubBytesPerInterval = 4 << 20
	scrubBatchBytes       = scrubBytesPerInterval / 4
	scrubBatchFiles       = 16
)

// Config describes a replica.
type Config struct {
	ID        cluster.ReplicaID
	GroupSize int
	// Address is where other servers reach the replica.
	Address    string
	Location   cluster.Location
	QuotaBytes int64
	// MemoryLimitBytes is the size of the process. It defaults to 2 GiB.
	MemoryLimitBytes int64
	// ProcessorCount is that of store.Config.
	ProcessorCount int
	// LogFileBytes defaults to 16 MiB.
	LogFileBytes int64
	// SpaceReserveBytes is the minimum size of the file that lets the replica start and free space on a disk that
	// another program has filled. It defaults to 4 MiB. If it is negative, there is no such file.
	SpaceReserveBytes int64
}

// ConfigStore is the part of *configstore.Store that a replica uses.
type ConfigStore interface {
	Load(context.Context) error
	Snapshot() *cluster.State
	WaitUntil(context.Context, func(*cluster.State) bool) (*cluster.State, error)
	Follow(context.Context, func(*cluster.State))
	Update(context.Context, cluster.Decision) (*cluster.State, error)
	ReadRestoreID(context.Context) (uint64, error)
}

// Dependencies are a replica's access to the outside.
type Dependencies struct {
	Scheduler task.Scheduler
	Network   peer.Network
	// ConfigStore must not be loaded yet: its state must be read after Directory was
	// locked, which proves that the previous process on this disk has ended.
	ConfigStore ConfigStore
	Directory   vfs.FS
}

// Replica implements peer.Replica. Until it is ready, it serves only InspectDisk, and some seals: see sealEarly.
type Replica struct {
	config      Config
	scheduler   task.Scheduler
	network     peer.Network
	configStore ConfigStore
	directory   vfs.FS

	checkpoints *checkpointWriter
	detector    *detector
	syncs       syncPacer
	// readerStateMutex lets only one reader call applyState, which can wait for the disk.
	readerStateMutex task.Mutex
	// inspectionMutex keeps InspectDisk from reading the disk during recoverEarly, and once isLoaded is set.
	inspectionMutex task.Mutex
	isLoaded        bool
	recovery        *store.Recovery
	// earlyTails is set from the reading of the disk's tails until the replica is ready, and loaded once the config store has a state.
	earlyTails atomic.Pointer[earlyTails]
	loaded     atomic.Pointer[cluster.State]

	// The remaining fields are set before ready is closed.
	ready      chan struct{}
	diskID     uint64
	startToken uint64
	store      *store.Store
	// stop ends Run when the disk has failed or is superseded.
	stop context.CancelCauseFunc
}

// New returns a replica that starts with Run.
func New(dependencies Dependencies, config Config) *Replica {
	scheduler := dependencies.Scheduler
	r := &Replica{
		config: config, scheduler: scheduler, network: dependencies.Network,
		configStore: dependencies.ConfigStore, directory: dependencies.Directory,
		checkpoints:      &checkpointWriter{directory: dependencies.Directory, mutex: scheduler.NewMutex()},
		detector:         newDetector(scheduler),
		readerStateMutex: scheduler.NewMutex(), inspectionMutex: scheduler.NewMutex(), ready: make(chan struct{}),
	}
	r.syncs.isDue, r.syncs.countQueued = task.NewSignal(), func() int { return r.store.CountQueued() }
	r.syncs.loop, _ = dependencies.Network.(peer.EventLoop)
	if config.SpaceReserveBytes >= 0 {
		r.directory = vfs.AddSpaceReserve(r.directory, vfs.SpaceReserveConfig{
			SizeBytes: cmp.Or(config.SpaceReserveBytes, spaceReserveBytes), IsBulkFile: store.IsRecordFile, Mutex: scheduler.NewMutex(),
			IsNeeded: func() bool { return !task.TryReceive(r.ready) || r.store.NeedsSpaceReserve() },
			// Nothing is freed before another checkpoint is written, which the flushes that free records can enlarge.
			GetMinProtectedBytes: func() int64 { return 2 * r.checkpoints.sizeBytes.Load() },
		})
		r.checkpoints.directory = r.directory
	}
	return r
}

// Ready returns a channel that is closed once the replica has opened its disk.
func (r *Replica) Ready() <-chan struct{} { return r.ready }

// Run runs the replica until ctx ends, or its disk fails or is superseded.
func (r *Replica) Run(ctx context.Context) error {
	ctx, r.stop = context.WithCancelCause(ctx)
	defer r.stop(nil)
	if err := r.openStore(ctx); err != nil {
		return err
	}
	r.startTasks(admission.WithController(ctx, admission.SelectController(ctx, r.scheduler)))
	close(r.ready)
	r.earlyTails.Store(nil)
	r.loaded.Store(nil)
	r.scheduler.Wait(ctx, nil)
	// If the config store went backward, the next start must refuse it, and an older checkpoint may not show that.
	r.saveCheckpoint()
	return context.Cause(ctx)
}

func (r *Replica) makeStoreConfig() store.Config {
	return store.Config{ID: r.config.ID, QuotaBytes: r.config.QuotaBytes, LogFileBytes: cmp.Or(r.config.LogFileBytes, logFileBytes),
		MemoryLimitBytes: store.GetRecordMemoryLimit(r.config.MemoryLimitBytes), ProcessorCount: r.config.ProcessorCount,
		Random: r.scheduler.Random(), Scheduler: r.scheduler, BeforeDelete: r.checkpoints.save, BeforeWrite: r.checkpoints.saveDeferred}
}

// recoverDisk reads the disk, unless that has been done. It must follow loadConfigStore.
func (r *Replica) recoverDisk() (_ *store.Recovery, err error) {
	if r.recovery == nil {
		r.recovery, err = store.Recover(r.directory, r.makeStoreConfig())
	}
	return r.recovery, err
}

func (r *Replica) listStoredJournals() ([]*pb.JournalInventory, error) {
	recovery, err := r.recoverDisk()
	if err != nil {
		return nil, err
	}
	return recovery.ListJournals()
}

func (r *Replica) openStore(ctx context.Context) error {
	r.inspectionMutex.Lock()
	r.scheduler.Go(func() {
		defer r.inspectionMutex.Unlock()
		r.recoverEarly()
	})
	if err := r.loadConfigStore(ctx); err != nil {
		return err
	}
	loaded := r.configStore.Snapshot()
	state, err := r.registerDisk(ctx)
	if err != nil {
		return err
	}
	r.diskID = state.Replicas[r.config.ID].DiskID
	state, err = r.announceStart(ctx, loaded)
	if err != nil {
		return err
	}
	r.startToken = state.Replicas[r.config.ID].StartToken
	recovery, err := r.recoverDisk()
	if err != nil {
		return err
	}
	r.store, r.recovery = recovery.OpenStore(r.diskID, state), nil
	return nil
}

func (r *Replica) startTasks(ctx context.Context) {
	repeat := func(interval time.Duration, step func()) {
		r.scheduler.Go(func() { r.scheduler.Repeat(ctx, interval, step) })
	}
	r.scheduler.Go(func() { r.configStore.Follow(ctx, func(state *cluster.State) { _ = r.applyState(state) }) })
	r.scheduler.Go(func() { r.recordLocation(ctx) })
	r.scheduler.Go(func() { r.runSync(ctx) })
	r.scheduler.Go(func() { r.runScrub(ctx) })
	r.scheduler.Go(func() { r.runDetector(ctx) })
	r.scheduler.Go(func() { r.limitFlushRetention(ctx) })
	repeat(protocol.LivenessTickInterval, r.reportLiveness)
	repeat(maintainInterval, func() { r.logFailure("free segments", r.store.Maintain(r.scheduler.Now())) })
	repeat(maintainInterval, r.store.EvictRecords)
	repeat(maintainInterval, func() { r.rewriteSegments(ctx) })
	repeat(repairInterval, func() { r.repair(ctx) })
	repeat(peerReleaseInterval, func() { r.applyPeerCheckpoints(ctx) })
	repeat(peerReleaseInterval, func() { r.fetchFreedSpans(ctx) })
	repeat(commitSampleInterval, r.store.SampleCommits)
	repeat(checkpointInterval, r.saveCheckpoint)
}

func (r *Replica) saveCheckpoint() {
	if state := r.configStore.Snapshot(); r.checkClone(state) == nil {
		r.logFailure("save a checkpoint", store.WrapWriteError(r.checkpoints.save(state)))
	}
}

// checkClone stops the replica if state shows a later start of its disk.
// That state must not become the checkpoint, whose older start token isOutdatedCopy needs.
func (r *Replica) checkClone(state *cluster.State) error {
	record := state.Replicas[r.config.ID]
	if record.DiskID != r.diskID {
		return nil
	}
	err := cluster.CheckStartToken(r.config.ID, r.startToken, record.StartToken)
	if err != nil {
		r.stop(err)
	}
	return err
}

// applyState stops the replica if it fails.
func (r *Replica) applyState(state *cluster.State) error {
	if err := r.checkClone(state); err != nil {
		return err
	}
	err := r.checkpoints.saveIfUrgent(state)
	if errors.Is(err, errOtherHistory) {
		r.stop(err)
		return err
	}
	if err != nil {
		r.logFailure("save a checkpoint", store.WrapDiskError(err))
		return err
	}
	if err := state.CheckDisk(r.config.ID, r.diskID); err != nil {
		r.stop(err)
		return err
	}
	r.store.ApplyState(state)
	return nil
}

// checkDisk stops the replica if err, an error of the store, is a disk failure.
func (r *Replica) checkDisk(err error) error {
	if _, isDiskError := errors.AsType[*store.DiskError](err); isDiskError {
		r.stop(err)
	}
	return err
}

func (r *Replica) logFailure(operation string, err error) {
	if series.HasCode(err, series.CodeJournalFull) {
		// It recurs at each maintainInterval, and the log may be on the same disk. The status reports it.
		slog.Debug("journal maintenance waits for disk space", "operation", operation, "error", err)
	} else if r.checkDisk(err) != nil {
		slog.Error("journal maintenance failed", "operation", operation, "error", err)
	}
}

func (r *Replica) runSync(ctx context.Context) {
	for r.scheduler.Wait(ctx, r.syncs.isDue) {
		r.syncs.startIntervalIfBusy()
		r.detector.beginSync()
		acknowledge, err := r.store.Sync()
		r.detector.endSync()
		if err == nil && r.store.CountQueued() == 0 {
			acknowledge() // No sync waits for it, and a goroutine would wake another thread.
		} else if err == nil {
			r.scheduler.Go(acknowledge)
		} else if !series.HasCode(r.checkDisk(err), series.CodeJournalFull) {
			return
		}
		if r.store.CountQueued() > 0 {
			r.syncs.requestSync()
		}
	}
}

func (r *Replica) rewriteSegments(ctx context.Context) {
	rewrites := r.store.ListRewrites(ctx, r.scheduler.Now())
	_ = r.scheduler.ForEach(ctx, len(rewrites), maxConcurrentRewrites, func(ctx context.Context, index int) error {
		r.logFailure("rewrite a segment", rewrites[index]()) // One damaged segment must not hold up the others.
		return ctx.Err()
	})
}

func (r *Replica) runScrub(ctx context.Context) {
	for delay := scrubInterval; r.scheduler.Sleep(ctx, delay); {
		var size int64
		for count := 0; count < scrubBatchFiles && size < scrubBatchBytes; count++ {
			size += r.store.Scrub()
		}
		delay = scrubInterval / 4 * time.Duration(1+size/scrubBatchBytes)
	}
}
