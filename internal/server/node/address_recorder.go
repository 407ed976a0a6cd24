package node

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const addressRecordingTimeout = 30 * time.Second

var addressRecordingBackoff = retry.Backoff{Initial: 20 * time.Millisecond, Max: time.Second}

// addressRecorder keeps the address of each replica that can hold a write in the object store's checkpoint.
//
// Invariant: the node counts no acknowledgement from another address. A restore that reached only the
// former disks of a group could not tell that they lack writes.
type addressRecorder struct {
	node *Node
	// recorded has the replicas of a checkpoint.
	recorded atomic.Pointer[map[cluster.ReplicaID]*cluster.Replica]
}

func (a *addressRecorder) setRecorded(saved *cluster.State) { a.recorded.Store(new(saved.Replicas)) }

// isRecorded implements writer.Config.IsRecorded.
func (a *addressRecorder) isRecorded(replica *cluster.Replica) bool {
	recorded := a.recorded.Load()
	return recorded != nil && (*recorded)[replica.ID] != nil && (*recorded)[replica.ID].Address == replica.Address
}

func (a *addressRecorder) hasUnrecordedAddress(state *cluster.State) bool {
	for id, replica := range state.Replicas {
		if !a.isRecorded(replica) && state.HasJournalInGroup(id.Group) {
			return true
		}
	}
	return false
}

// inferAddresses relies on the config store, because a node must accept writes if it starts during an outage of the object store.
func (a *addressRecorder) inferAddresses() {
	replicas := maps.Clone(a.node.configStore.Snapshot().Replicas)
	maps.DeleteFunc(replicas, func(_ cluster.ReplicaID, replica *cluster.Replica) bool { return replica.HasNewAddress })
	a.recorded.Store(&replicas)
}

// loadAddresses precedes the first journal.
func (a *addressRecorder) loadAddresses(ctx context.Context) {
	if a.recorded.Load() != nil {
		return
	}
	ctx, cancel := a.node.scheduler.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	if a.readCheckpoint(ctx) != nil {
		a.inferAddresses()
	}
}

// recordAddresses runs until ctx ends.
func (a *addressRecorder) recordAddresses(ctx context.Context) {
	confirm := cluster.ConfirmAddresses(a.isRecorded)
	hasWork := func(state *cluster.State) bool {
		steps, _ := confirm(state)
		return len(steps) > 0 || a.hasUnrecordedAddress(state)
	}
	for failureCount := 1; ; failureCount++ {
		state, err := a.node.configStore.WaitUntil(ctx, hasWork)
		if err == nil && a.hasUnrecordedAddress(state) {
			err = a.findOrSaveCheckpoint(ctx, state)
		}
		if err == nil {
			_, err = a.node.configStore.Update(ctx, confirm)
		}
		if ctx.Err() != nil {
			return
		}
		if err == nil {
			failureCount = 0
			continue
		}
		slog.Warn("a replica at a new address counts only once the object store has that address", "error", err)
		if !addressRecordingBackoff.Wait(ctx, a.node.scheduler, failureCount) {
			return
		}
	}
}

func (a *addressRecorder) findOrSaveCheckpoint(ctx context.Context, state *cluster.State) error {
	ctx, cancel := a.node.scheduler.WithTimeout(ctx, addressRecordingTimeout)
	defer cancel()
	if err := a.readCheckpoint(ctx); err != nil || !a.hasUnrecordedAddress(state) {
		return err
	}
	if state.GetCheckpointDelay() > 0 { // Every node waits for the address, and they can share a large checkpoint.
		if err := a.node.rootSaver.saveRevision(ctx, state.Revision); err != nil {
			return err
		}
		if err := a.readCheckpoint(ctx); err != nil || !a.hasUnrecordedAddress(state) {
			return err
		}
	}
	if err := a.node.SaveCheckpoint(ctx, state); err != nil {
		return err
	}
	a.setRecorded(state)
	return nil
}

// readCheckpoint changes nothing if the object store has no valid checkpoint, or replaces it meanwhile.
func (a *addressRecorder) readCheckpoint(ctx context.Context) error {
	entries, err := checkpoint.List(ctx, a.node.objects)
	newest, isFound := checkpoint.FindNewest(entries)
	if !isFound {
		return err
	}
	saved, err := checkpoint.ReadWithoutRanges(ctx, a.node.objects, newest)
	if errors.Is(err, checkpoint.ErrDamaged) || errors.Is(err, objectstore.ErrNotFound) {
		return nil
	}
	if err == nil {
		a.setRecorded(saved)
	}
	return err
}
