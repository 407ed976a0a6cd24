package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/checkpoint"
	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/peer"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storeidentity"
	"github.com/phasordb/phasordb/internal/task"
)

const (
	checkpointTimeout = 3 * time.Second
	// earlyProbeTimeout bounds what the comparison with other nodes adds to a start.
	earlyProbeTimeout = 500 * time.Millisecond
	// The timeout of a confirmation and the delay before the next one grow with each failure.
	minConfirmationTimeout = time.Second
	maxConfirmationTimeout = time.Minute
	minConfirmationDelay   = 5 * time.Millisecond
	maxConfirmationDelay   = time.Second
	// A node gives up its journal after this many attempts in which only its own object store failed.
	maxIsolatedAttempts = 5
)

// checkObjectStore refuses a wrong object store before the node can receive ranges.
// It is not conclusive: confirmObjectStore is.
func (n *node) checkObjectStore(ctx context.Context) error {
	for {
		checkContext, cancel := context.WithTimeout(ctx, checkpointTimeout)
		err := storeidentity.CheckContents(checkContext, n.makeIdentityDependencies())
		cancel()
		if err == nil {
			break
		}
		if errors.Is(err, storeidentity.ErrWrongStore) {
			return err
		}
		slog.Error("cannot check that the object store belongs to this cluster", "error", err)
		if n.Config.Snapshot().IsUsed() {
			return nil // The cluster accepts writes while the object store is down.
		}
		if !clock.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
	ctx, cancel := context.WithTimeout(ctx, earlyProbeTimeout)
	defer cancel()
	if err := n.newStoreGate(0).confirmation.Attempt(ctx); errors.Is(err, storeidentity.ErrWrongStore) {
		return err
	}
	return nil
}

// storeGate holds back an incarnation's changes to the object store until that is confirmed.
type storeGate struct {
	confirmation *storeidentity.Confirmation
	confirmed    chan struct{}
	// hasPeerWritten is set by each request of another node, which has just stored its probe.
	hasPeerWritten atomic.Bool
}

func (n *node) newStoreGate(journal cluster.JournalID) *storeGate {
	confirmation := storeidentity.NewConfirmation(n.makeIdentityDependencies(), journal)
	return &storeGate{confirmation: confirmation, confirmed: make(chan struct{})}
}

// confirmObjectStore returns when the gate opens or the incarnation ends. It fails for a wrong store.
func (inc *incarnation) confirmObjectStore() error {
	timeout, delay := minConfirmationTimeout, minConfirmationDelay
	for isolatedCount := 0; isolatedCount < maxIsolatedAttempts; {
		ctx, cancel := context.WithTimeout(inc.ctx, timeout)
		err := inc.storeGate.confirmation.Attempt(ctx)
		cancel()
		if err == nil {
			inc.flushHealth.record(nil)
			close(inc.storeGate.confirmed)
			return nil
		}
		if errors.Is(err, storeidentity.ErrWrongStore) {
			return err
		}
		hasPeerWritten := inc.storeGate.hasPeerWritten.Swap(false)
		if delay == maxConfirmationDelay { // Earlier failures are usual while several nodes start.
			inc.flushHealth.record(fmt.Errorf("confirm the object store: %w", err))
			if hasPeerWritten && !errors.Is(err, storeidentity.ErrUnconfirmed) {
				isolatedCount++
			}
		}
		if !clock.Sleep(inc.ctx, delay) {
			return nil
		}
		timeout, delay = min(2*timeout, maxConfirmationTimeout), min(4*delay, maxConfirmationDelay)
	}
	// If this journal is the oldest, the other nodes wait for it.
	slog.Error("giving up the journal, because only other nodes reach the object store", "journal", inc.journal.ID)
	inc.stop()
	return nil
}

// waitUntilStoreIsConfirmed must precede every change to the object store.
func (inc *incarnation) waitUntilStoreIsConfirmed(ctx context.Context) error {
	select {
	case <-inc.storeGate.confirmed:
		return nil
	case <-inc.ctx.Done():
		return inc.ctx.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// gatedStore is the node's object store, with writes that wait for the running incarnation's storeGate.
type gatedStore struct {
	objectstore.Store
	getIncarnation func() (*incarnation, error)
}

func (s gatedStore) Put(ctx context.Context, name string, data []byte) error {
	inc, err := s.getIncarnation()
	if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	if err := inc.waitUntilStoreIsConfirmed(ctx); err != nil {
		return err
	}
	return s.Store.Put(ctx, name, data)
}

func (s storageService) FindProbe(ctx context.Context, request *pb.FindProbeRequest) (*pb.FindProbeResponse, error) {
	oldest := cluster.JournalID(request.OldestJournal)
	_, err := s.Config.WaitUntil(ctx, func(state *cluster.State) bool { return oldest == 0 || state.IsOldestOpen(oldest) })
	if err != nil {
		return nil, err
	}
	inc, err := s.getIncarnation()
	if request.Journal != 0 {
		inc, err = s.getWriterOf(cluster.JournalID(request.Journal))
	}
	if err != nil {
		return nil, err
	}
	inc.storeGate.hasPeerWritten.Store(true)
	return inc.storeGate.confirmation.Answer(ctx, request)
}

// announceGroup saves a checkpoint before the first journal of a group opens, so
// that a restore knows every replica that can hold a write.
func (n *node) announceGroup(ctx context.Context, state *cluster.State, group string) error {
	if slices.ContainsFunc(state.ListJournals(), func(journal *cluster.Journal) bool { return journal.Group == group }) {
		return nil
	}
	saveContext, cancel := context.WithTimeout(ctx, 2*checkpointTimeout)
	defer cancel()
	// A new checkpoint would make an outdated copy of the store look current.
	err := storeidentity.CheckContents(saveContext, n.makeIdentityDependencies())
	if err == nil {
		err = checkpoint.Save(saveContext, n.config.Objects, state)
	}
	if err != nil {
		slog.Error("waiting for the object store before opening a journal", "group", group, "error", err)
		clock.Sleep(ctx, time.Second)
	}
	return err
}

// waitForObjectStore keeps a node that was sealed because it could not flush
// from receiving ranges again.
func (n *node) waitForObjectStore(ctx context.Context) {
	for {
		probe, err := storeidentity.WriteProbe(ctx, task.System, n.config.Objects)
		if err == nil {
			probe.Delete(ctx, n.config.Objects)
			return
		}
		slog.Error("waiting for the object store before rejoining", "error", err)
		if !clock.Sleep(ctx, time.Second) {
			return
		}
	}
}

func (n *node) makeIdentityDependencies() storeidentity.Dependencies {
	return storeidentity.Dependencies{
		Scheduler:        task.System,
		Network:          peer.NewNetwork(n.Dialer),
		ConfigStore:      n.Config,
		Objects:          n.config.Objects,
		NewPresenceCheck: func() storeidentity.PresenceCheck { return tree.NewPresenceCheck(n.config.Objects) },
	}
}
