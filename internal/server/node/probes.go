package node

import (
	"context"
	"errors"
	"time"

	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const journalProbeTimeout = 500 * time.Millisecond

// CheckHealth fails if the node reaches neither the config store nor its
// journal group. With either of them, it can serve or forward requests.
func (n *Node) CheckHealth(ctx context.Context) error {
	if !n.diagnostics.IsConfigStoreLost() {
		return nil
	}
	if err := n.probeJournal(ctx); err != nil {
		return errors.New("the node reaches neither the config store nor a majority of its journal group")
	}
	return nil
}

// CheckConnectivity is like CheckHealth, but fails at the first timeout of the config store.
func (n *Node) CheckConnectivity(ctx context.Context) error {
	if err := n.probeJournal(ctx); err == nil {
		return nil
	}
	ctx, cancel := n.scheduler.WithTimeout(ctx, journalProbeTimeout)
	defer cancel()
	return n.configStore.WaitForQuorum(ctx)
}

func (n *Node) probeJournal(ctx context.Context) error {
	inc, err := n.getIncarnation()
	if err != nil {
		return err
	}
	ctx, cancel := n.scheduler.WithTimeout(ctx, journalProbeTimeout)
	defer cancel()
	return inc.writer.ConfirmOpen(ctx)
}

func (n *Node) probeObjectStore(ctx context.Context) error {
	isUsed := n.configStore.Snapshot().IsUsed()
	err := storeidentity.CheckAnyStore(n.observeThrottling(ctx), n.objects, func(ctx context.Context, member *storeset.Member) error {
		return storeidentity.RequireCheckpoint(ctx, member)
	})
	if errors.Is(err, storeidentity.ErrWrongStore) && !isUsed {
		return nil
	}
	return err
}

// probeStoreWrite stores one byte while the flushes fail. An overloaded store accepts that, unlike one to which the node has no access.
func (n *Node) probeStoreWrite(ctx context.Context) error {
	inc := n.current.Load()
	if inc == nil {
		return nil
	}
	if _, flushError := inc.flushHealth.GetFailure(); flushError == nil {
		return nil
	}
	// An unmounted store must receive no object.
	if err := n.probeObjectStore(ctx); err != nil {
		return err
	}
	probe, err := storeidentity.WriteProbe(n.observeThrottling(ctx), n.scheduler, n.objects)
	if err != nil {
		return err
	}
	probe.Delete(ctx, n.objects)
	// No retry would end the failure, and a node that reports one receives no ranges.
	if !inc.hasPendingStoreWrites() {
		inc.flushHealth.RecordIdleProbe(inc.committer.GetFlushCount())
	}
	return nil
}

// hasPendingStoreWrites reports whether a confirmation, a replay or a flush has yet to record its result in flushHealth.
func (inc *incarnation) hasPendingStoreWrites() bool {
	if !task.TryReceive(inc.storeGate.Confirmed()) {
		return true
	}
	state := inc.configStore.Snapshot()
	return state.OwnsRanges(inc.journal.ID) && (!inc.replayer.IsFinished(state) || inc.flusher.GetUnflushedBytes() > 0)
}

func (n *Node) observeThrottling(ctx context.Context) context.Context {
	if inc := n.current.Load(); inc != nil {
		return objectstore.WithThrottlingObserver(ctx, inc.flushHealth.RecordThrottling)
	}
	return ctx
}
