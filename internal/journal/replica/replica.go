// Package replica is the journal role: it drives a store with goroutines, a
// clock and the network.
package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/presence"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/server"
	"github.com/phasordb/phasordb/internal/transport"
	"github.com/phasordb/phasordb/internal/vfs"
	"github.com/phasordb/phasordb/series"
)

const (
	logFileBytes          = 16 << 20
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
	ID            cluster.ReplicaID
	GroupSize     int
	DataDirectory string
	QuotaBytes    int64
}

type replica struct {
	*server.Environment
	id          cluster.ReplicaID
	diskID      uint64
	store       *store.Store
	checkpoints *checkpointWriter
	detector    *detector
	hasQueued   clock.Signal
	// stop ends the process when its disk has failed or is superseded.
	stop context.CancelCauseFunc
}

// Run runs a replica until ctx ends, or its disk fails or is superseded.
func Run(ctx context.Context, env *server.Environment, config Config) error {
	// The lock proves that the previous process on this disk has ended, so it
	// precedes the read of the config store.
	directory, err := vfs.OpenDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	storeConfig := store.Config{ID: config.ID, QuotaBytes: config.QuotaBytes, LogFileBytes: logFileBytes,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
	if err := loadConfigStore(ctx, env, directory, storeConfig); err != nil {
		return err
	}
	state, err := registerDisk(ctx, env, directory, storeConfig, config.GroupSize)
	if err != nil {
		return fmt.Errorf("open %s: %w", config.DataDirectory, err)
	}
	storeConfig.DiskID = state.Replicas[config.ID].DiskID
	r := &replica{Environment: env, id: config.ID, diskID: storeConfig.DiskID, detector: newDetector(), hasQueued: clock.NewSignal()}
	r.checkpoints = &checkpointWriter{directory: directory}
	if err := r.checkpoints.save(state); err != nil {
		return err
	}
	storeConfig.BeforeDelete = r.checkpoints.save
	if r.store, err = store.Open(directory, storeConfig, state); err != nil {
		return err
	}
	ctx, r.stop = context.WithCancelCause(ctx)
	r.start(ctx)
	go clock.Repeat(ctx, checkpointInterval, func() { r.logFailure("save a checkpoint", r.checkpoints.save(r.Config.Snapshot())) })
	<-ctx.Done()
	return context.Cause(ctx)
}

func (r *replica) start(ctx context.Context) {
	go r.Config.Follow(ctx, r.applyState)
	go r.runSync(ctx)
	go clock.Repeat(ctx, maintainInterval, func() { r.logFailure("free segments", r.store.Maintain(time.Now())) })
	go clock.Repeat(ctx, maintainInterval, r.rewriteSegments)
	go clock.Repeat(ctx, repairInterval, func() { r.repair(ctx) })
	go clock.Repeat(ctx, commitSampleInterval, r.store.SampleCommits)
	go r.runScrub(ctx)
	go r.runDetector(ctx)
	r.Mux.Handle(transport.AppendPath, transport.FramedHandler(r.serveAppends))
	r.Mux.Handle(presence.Pattern, presence.NewHandler(r.detector.openPresence))
	r.Mux.Handle(pbconnect.NewJournalServiceHandler(service{r}, transport.HandlerOptions()))
	r.ExportMetrics(r.collectMetrics)
	r.SetReady()
}

func (r *replica) applyState(state *cluster.State) {
	r.logFailure("save a checkpoint", r.checkpoints.saveIfDisksChanged(state))
	if err := state.CheckDisk(r.id, r.diskID); err != nil {
		r.stop(err)
		return
	}
	r.store.ApplyState(state)
}

// checkDisk stops the replica if err, an error of the store, is a disk failure.
func (r *replica) checkDisk(err error) error {
	if _, isTyped := errors.AsType[*series.Error](err); err != nil && !isTyped {
		r.stop(fmt.Errorf("disk failure: %w", err))
	}
	return err
}

func (r *replica) logFailure(operation string, err error) {
	if r.checkDisk(err) != nil {
		slog.Error("journal maintenance failed", "operation", operation, "error", err)
	}
}

func (r *replica) runSync(ctx context.Context) {
	for r.hasQueued.Wait(ctx) {
		acknowledge, err := r.store.Sync()
		if r.checkDisk(err) != nil {
			return
		}
		go acknowledge()
		if r.store.CountQueued() > 0 {
			r.hasQueued.Notify()
		}
	}
}

func (r *replica) rewriteSegments() {
	var group errgroup.Group
	group.SetLimit(maxConcurrentRewrites)
	for _, rewrite := range r.store.ListRewrites(time.Now()) {
		group.Go(rewrite)
	}
	r.logFailure("rewrite segments", group.Wait())
}

func (r *replica) runScrub(ctx context.Context) {
	for delay := scrubInterval; clock.Sleep(ctx, delay); {
		var size int64
		for count := 0; count < scrubBatchFiles && size < scrubBatchBytes; count++ {
			size += r.store.Scrub()
		}
		delay = scrubInterval / 4 * time.Duration(1+size/scrubBatchBytes)
	}
}
