package node

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/storegate"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	checkpointTimeout = 3 * time.Second
	// earlyProbeTimeout bounds what the comparison with other nodes adds to a start.
	earlyProbeTimeout = 500 * time.Millisecond
)

// selectFirstStore waits until it knows which of several stores a cluster uses that lists none.
func (n *Node) selectFirstStore(ctx context.Context) error {
	for len(n.objects.ListMembers()) > 1 {
		checkContext, cancel := n.scheduler.WithTimeout(ctx, checkpointTimeout)
		knownDigests, err := n.configStore.ListStoreLocations(checkContext)
		if err == nil {
			err = n.objects.SelectFirst(checkContext, knownDigests)
		}
		cancel()
		if err == nil || errors.Is(err, storeset.ErrAmbiguous) {
			return err
		}
		slog.Error("cannot find the object store that the cluster uses", "error", err)
		if !n.scheduler.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
	return nil
}

// GetObjectStore returns the cluster's object stores as one.
func (n *Node) GetObjectStore() objectstore.Store { return n.objects }

// CheckStore implements peer.Node.
func (n *Node) CheckStore(ctx context.Context, request *pb.CheckStoreRequest) (*pb.CheckStoreResponse, error) {
	return n.storeSync.CheckStore(ctx, request)
}

// CompareRoots implements peer.Node.
func (n *Node) CompareRoots(ctx context.Context, request *pb.CompareRootsRequest) (*pb.CompareRootsResponse, error) {
	if err := n.requireConfirmedWriter(request.Share); err != nil {
		return nil, err
	}
	return n.storeSync.CompareRoots(ctx, request)
}

// CopyObject implements peer.Node.
func (n *Node) CopyObject(ctx context.Context, request *pb.CopyObjectRequest) (*pb.CopyObjectResponse, error) {
	if err := n.requireConfirmedWriter(request.Share); err != nil {
		return nil, err
	}
	return n.storeSync.CopyObject(ctx, request)
}

func (n *Node) requireConfirmedWriter(share *pb.JoinShare) error {
	inc, err := n.getWriterOf(cluster.JournalID(share.GetJournal()))
	if err == nil && !task.TryReceive(inc.storeGate.Confirmed()) {
		return storeidentity.ErrUnconfirmed
	}
	return err
}

// runStoreTasks repairs objects, and on the oldest node readmits stores, once inc has confirmed its stores.
func (n *Node) runStoreTasks(inc *incarnation) {
	n.scheduler.Go(func() { inc.limitFlushRetention(len(n.objects.ListMembers())) })
	if inc.storeGate.WaitUntilConfirmed(inc.ctx) != nil {
		return
	}
	n.scheduler.Go(func() { n.objects.RunRepairs(inc.ctx) })
	if _, err := n.configStore.WaitUntil(inc.ctx, func(state *cluster.State) bool { return state.IsOldestOpen(inc.journal.ID) }); err == nil {
		n.storeSync.RunJoins(inc.ctx, inc.journal.ID)
	}
}

// checkObjectStore refuses a wrong object store before the node can receive ranges.
// It is not conclusive: confirmObjectStore is.
func (n *Node) checkObjectStore(ctx context.Context) error {
	if err := n.selectFirstStore(ctx); err != nil {
		return err
	}
	for {
		checkContext, cancel := n.scheduler.WithTimeout(ctx, checkpointTimeout)
		err := storeidentity.CheckAnyStore(checkContext, n.objects, func(ctx context.Context, member *storeset.Member) error {
			if err := storeidentity.CheckStoreAtStart(ctx, n.identity, member, n.configStore.ReadVersion); err != nil {
				return err
			}
			// Other failures do not delay the start, because the confirmation or the first link repeats this check.
			if err := member.Chain.CheckStore(ctx); errors.Is(err, objectstore.ErrNoConditionalPut) {
				return err
			}
			return nil
		})
		cancel()
		if err == nil {
			break
		}
		if errors.Is(err, storeidentity.ErrWrongStore) || errors.Is(err, objectstore.ErrNoConditionalPut) {
			return err
		}
		slog.Error("cannot check that the object store belongs to this cluster", "error", err)
		if n.configStore.Snapshot().IsUsed() {
			n.addresses.inferAddresses()
			return nil // The cluster accepts writes while the object store is down.
		}
		if !n.scheduler.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
	err := storeidentity.NewConfirmation(n.identity, 0).Attempt(ctx, earlyProbeTimeout)
	if errors.Is(err, storeidentity.ErrWrongStore) {
		return err
	}
	return nil
}

// confirmObjectStore returns when the gate opens or the incarnation ends. It fails for a wrong store.
func (inc *incarnation) confirmObjectStore() error {
	// Replicas refuse a config store that went backward, by which the latest flushes would be garbage.
	if err := inc.writer.ConfirmOpen(inc.ctx); err != nil {
		return nil // It fails only when the incarnation ends.
	}
	var err error
	for err == nil && inc.ctx.Err() == nil && !task.TryReceive(inc.storeGate.Confirmed()) {
		err = inc.confirmUntilPeerSeal()
	}
	if !errors.Is(err, storegate.ErrIsolated) {
		return err
	}
	slog.Error("giving up the journal, because only other nodes reach the object store", "journal", inc.journal.ID)
	inc.stop()
	return nil
}

// confirmUntilPeerSeal is storegate.Gate.Confirm, but returns nil at the seal of a
// journal whose node does not answer. The next attempt must begin before that node has rejoined.
func (inc *incarnation) confirmUntilPeerSeal() error {
	ctx, cancel := context.WithCancel(inc.ctx)
	defer cancel()
	previous := inc.configStore.Snapshot()
	inc.scheduler.Go(func() {
		inc.configStore.Follow(ctx, func(state *cluster.State) {
			for _, id := range inc.storeGate.DescribePending().GetSilentJournals() {
				if previous.IsOpen(cluster.JournalID(id)) && !state.IsOpen(cluster.JournalID(id)) {
					cancel()
				}
			}
			previous = state
		})
	})
	return inc.storeGate.Confirm(ctx, inc.flushHealth.RecordResult, inc.isAwaited)
}

// isAwaited reports whether ranges wait for the node's flushes, or other nodes for the confirmation of the oldest journal.
func (inc *incarnation) isAwaited() bool {
	state := inc.configStore.Snapshot()
	return state.IsOldestOpen(inc.journal.ID) || state.OwnsRanges(inc.journal.ID)
}

// FindProbe implements peer.Node.
func (n *Node) FindProbe(ctx context.Context, request *pb.FindProbeRequest) (*pb.FindProbeResponse, error) {
	oldest := cluster.JournalID(request.OldestJournal)
	_, err := n.configStore.WaitUntil(ctx, func(state *cluster.State) bool { return oldest == 0 || state.IsOldestOpen(oldest) })
	if err != nil {
		return nil, err
	}
	inc, err := n.getIncarnation()
	if request.Journal != 0 {
		inc, err = n.getWriterOf(cluster.JournalID(request.Journal))
	}
	if err != nil {
		return nil, err
	}
	return inc.storeGate.AnswerProbe(ctx, request)
}

// announceGroup saves a checkpoint before the first journal of a group opens, so
// that a restore knows every replica that can hold a write.
func (n *Node) announceGroup(ctx context.Context, state *cluster.State, group string) error {
	// A restore omits a group that its checkpoint shows as drained, so a canceled drain needs another one.
	isAnnounced := group == n.announcedGroup && !state.MayHaveChangedDrain(group, n.announcedState)
	if isAnnounced || state.HasJournalInGroup(group) {
		return nil
	}
	saveContext, cancel := n.scheduler.WithTimeout(ctx, 2*checkpointTimeout)
	defer cancel()
	// A new checkpoint would make an outdated copy of the store look current.
	err := storeidentity.CheckContents(saveContext, n.identity)
	if err == nil {
		err = n.saveCompleteState(saveContext, state)
	}
	if err != nil {
		slog.Error("waiting for the object store before opening a journal", "group", group, "error", err)
		n.scheduler.Sleep(ctx, time.Second)
		return err
	}
	n.addresses.setRecorded(state)
	return nil
}

// findAnnouncedGroup returns a group in which a journal can open while the object store is down, or the empty string.
func (n *Node) findAnnouncedGroup(ctx context.Context, state *cluster.State) string {
	for _, journal := range state.ListJournals() {
		if state.IsGroupAvailable(journal.Group) {
			return journal.Group
		}
	}
	for _, replica := range state.ListReplicas() {
		if group := replica.ID.Group; replica.ID.Member == 0 && state.IsGroupDraining(group) && n.isGroupRunning(ctx, group) {
			return group
		}
	}
	return n.announcedGroup
}

// mayJoinGroup also accepts the result of findAnnouncedGroup until its drain has finished. No state in between
// shows that group as drained, because the creation of a journal fails if any was deleted after state.
func (n *Node) mayJoinGroup(state *cluster.State, group string) bool {
	return state.IsGroupAvailable(group) || (n.config.JournalGroup == "" && group == n.next.Group && state.IsGroupDraining(group))
}
