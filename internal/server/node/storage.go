package node

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const maxRelocatedObjects = 4096

// GetPins implements peer.Node.
func (n *Node) GetPins(ctx context.Context, request *pb.GetPinsRequest) (*pb.GetPinsResponse, error) {
	_, err := n.configStore.WaitUntil(ctx, func(state *cluster.State) bool {
		return state.Revision >= request.Revision
	})
	if err != nil {
		return nil, err
	}
	pins := n.pins.GetPins(cluster.JournalID(request.Journal))
	// This check comes last: the end of an incarnation settles flushes whose outcome is unknown.
	if _, err := n.getWriterOf(cluster.JournalID(request.Journal)); err != nil {
		return nil, err
	}
	response := &pb.GetPinsResponse{SettledFlushes: pins.SettledFlushes}
	for _, index := range slices.Sorted(maps.Keys(pins.Roots)) {
		for _, root := range pins.Roots[index] {
			response.Ranges = append(response.Ranges, index)
			response.Roots = append(response.Roots, root)
		}
	}
	return response, nil
}

// Relocate implements peer.Node.
func (n *Node) Relocate(_ context.Context, request *pb.RelocateRequest) (*pb.RelocateResponse, error) {
	if len(request.Objects) > maxRelocatedObjects {
		return nil, series.Errorf(series.CodeTooLarge, "relocate %d objects: limit is %d", len(request.Objects), maxRelocatedObjects)
	}
	n.relocations.offer(request.Objects) // The collector repeats its request while the objects are sparse.
	return &pb.RelocateResponse{}, nil
}

// VerifyRange implements peer.Node.
func (n *Node) VerifyRange(ctx context.Context, request *pb.VerifyRangeRequest) (*pb.VerifyRangeResponse, error) {
	inc, err := n.getIncarnation()
	if err != nil {
		return nil, err
	}
	if request.Snapshot != 0 {
		return n.verifySnapshot(ctx, request)
	}
	if rangeCount := len(n.configStore.Snapshot().Ranges); int(request.Range) >= rangeCount {
		return nil, series.Errorf(series.CodeInvalid, "verify range %d: the cluster has %d ranges", request.Range, rangeCount)
	}
	hold := n.pins.NewHold(inc.journal.ID)
	defer hold.Release()
	state := hold.PinRange(request.Range)
	if state.IsPartial && state.Ranges[request.Range].Owner != inc.journal.ID {
		return n.forwardVerification(ctx, state, request)
	}
	root := state.Ranges[request.Range].Root
	result := tree.Verification{SkipsLeaves: request.SkipLeaves}
	if err := n.trees.VerifyRange(ctx, request.Range, root, &result); err != nil {
		return nil, err
	}
	response := &pb.VerifyRangeResponse{DamageDigest: result.ComputeDigest(), RepairSavesLeaves: true}
	addVerification(response, &result)
	return response, nil
}

// forwardVerification calls the owner of a range, which is the only node with its current root.
func (n *Node) forwardVerification(
	ctx context.Context, state *cluster.State, request *pb.VerifyRangeRequest,
) (*pb.VerifyRangeResponse, error) {
	owner := state.Ranges[request.Range].Owner
	unavailable := series.Errorf(series.CodeUnavailable, "range %d has no running owner", request.Range)
	// After a restart, the owner can be an earlier journal of this node.
	if !state.IsOpen(owner) || state.Journals[owner].Address == n.config.Address {
		return nil, unavailable
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.scheduler.Go(func() {
		defer cancel()
		_, _ = n.configStore.WaitUntil(ctx, func(state *cluster.State) bool { return !state.IsOpen(owner) })
	})
	response, err := n.network.Node(state.Journals[owner].Address).VerifyRange(ctx, request)
	if ctx.Err() != nil {
		return nil, unavailable
	}
	return response, transport.FromRPCError(err)
}

// MeasureStore implements peer.Node.
func (n *Node) MeasureStore(ctx context.Context, request *pb.MeasureStoreRequest) (*pb.MeasureStoreResponse, error) {
	response := new(pb.MeasureStoreResponse)
	var unchecked []string
	checkIndexes := func() error {
		damages, err := n.findDamagedIndexes(ctx, unchecked)
		response.Damages, unchecked = append(response.Damages, damages...), nil
		return err
	}
	for info, err := range n.objects.List(ctx, "") {
		if err == nil && len(unchecked) == indexCheckBatchSize {
			err = checkIndexes()
		}
		if err != nil {
			return nil, err
		}
		response.ObjectCount++
		response.SizeBytes += uint64(info.Size)
		if request.ChecksIndexes && indexedObjectPattern.MatchString(info.Name) {
			unchecked = append(unchecked, info.Name)
		}
	}
	return response, checkIndexes()
}

// SetRetention implements peer.Node.
func (n *Node) SetRetention(ctx context.Context, request *pb.SetRetentionRequest) (*pb.SetRetentionResponse, error) {
	retention := time.Duration(request.Retention)
	if retention != 0 && retention < cluster.MinRetention {
		return nil, series.Errorf(series.CodeInvalid, "retention is %v, expected at least %v", retention, cluster.MinRetention)
	}
	err := n.changeSetting(ctx, request.Ticket, "retention", retention, cluster.SetRetention(retention))
	if err == nil && retention > 0 {
		err = n.confirmTime(ctx)
	}
	return &pb.SetRetentionResponse{}, err
}

// changeSetting commits decide, which gives the setting called name a new value.
func (n *Node) changeSetting(ctx context.Context, message *pb.CallTicket, name string, value time.Duration, decide cluster.Decision) error {
	ticket, err := n.resolveTicket(message)
	if err != nil {
		return err
	}
	// A ticket from a stale mirror would make another change look like the commit of this one.
	current, err := n.configStore.ReadState(ctx)
	if err == nil && (current.Generation != ticket.Generation || current.Settings.Revision != ticket.SettingsRevision) {
		err = cluster.ErrTicketOutdated
	}
	var updated *cluster.State
	if err == nil {
		updated, err = n.configStore.Update(ctx, cluster.ReplaceSettings(ticket, decide))
	}
	if err != nil {
		return series.AsError(err).WithPrefix("set the %s to %v", name, value)
	}
	slog.Info("set the "+name, "retention", updated.Settings.Retention, "previous", current.Settings.Retention,
		"undo_period", updated.GetUndoPeriod(), "previous_undo_period", current.GetUndoPeriod())
	// A restore that brought back a shorter duration would delete points.
	if err := n.saveCheckpoint(ctx, updated); err != nil {
		return series.Errorf(series.CodeUnavailable, "the %s is now %v, but a restore could undo that: %v", name, value, err)
	}
	return nil
}

// WaitUntilStoreConfirmed must precede a change to the object store from outside an incarnation.
func (n *Node) WaitUntilStoreConfirmed(ctx context.Context) error {
	inc, err := n.getIncarnation()
	if err != nil {
		return err
	}
	return inc.storeGate.WaitUntilConfirmed(ctx)
}

func (n *Node) saveCheckpoint(ctx context.Context, state *cluster.State) error {
	if err := n.WaitUntilStoreConfirmed(ctx); err != nil {
		return err
	}
	return n.saveCompleteState(ctx, state)
}

// saveCompleteState saves a checkpoint that includes state.
func (n *Node) saveCompleteState(ctx context.Context, state *cluster.State) error {
	state, err := configstore.CompleteState(ctx, state, n.configStore.ReadState)
	if err != nil {
		return err
	}
	return n.rootSaver.chain.Save(ctx, state)
}
