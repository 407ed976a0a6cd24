package node

import (
	"cmp"
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/buildinfo"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/node/flush"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// GetNodeStatus implements peer.Node.
func (n *Node) GetNodeStatus(ctx context.Context, request *pb.GetNodeStatusRequest) (*pb.NodeStatus, error) {
	inc, err := n.getIncarnation()
	if err != nil {
		return nil, err
	}
	if group := request.GetRequiredGroup(); group != "" {
		if _, err := n.groups.ReadClocks(ctx, n.configStore.Snapshot(), group); err != nil {
			return nil, series.Errorf(series.CodeUnavailable, "reach journal group %q: %v", group, err)
		}
	}
	status := inc.getStatus()
	status.Role = inc.health.UpdateRole(request.Role)
	status.ProducerDistance = inc.health.SumProducers()
	status.WidestRange, status.WidestRangeStreamCount = inc.sequencer.FindWidestRange()
	status.ConfigStoreBlocked = n.configStore.IsBlocked()
	status.IsGroupFixed = n.config.JournalGroup != ""
	status.Program = buildinfo.Describe()
	n.diagnostics.AddToStatus(status)
	return status, nil
}

func (inc *incarnation) getStatus() *pb.NodeStatus {
	load := inc.sequencer.GetLoad()
	stall, _ := inc.writer.GetStall()
	status := &pb.NodeStatus{
		Journal:                uint64(inc.journal.ID),
		Revision:               load.Revision,
		AcceptedPointCount:     load.AcceptedPointCount,
		RecentPointsPerSecond:  new(load.RecentPointsPerSecond),
		BacklogPointsPerSecond: load.BacklogPointsPerSecond,
		BacklogMs:              load.BacklogAge.Milliseconds(),
		JournalUtilization:     protocol.GetQuotaUtilization(inc.writer.GetUsage()),
		MaxWriteQueueMs:        new(load.MaxQueueTime.Seconds() * 1000),
		WriteStallMs:           stall.Milliseconds(),
		IsJournalNearlyFull:    protocol.IsNearlyFull(inc.writer.GetUsage()),
		BufferedBytes:          inc.buffers.SizeBytes(),
		UnflushedJournalBytes:  inc.flusher.GetUnflushedBytes(),
		FlushTicket:            inc.flusher.GetTicket(),
		FlushCount:             inc.committer.GetFlushCount(),
		IsStoreThrottled:       inc.flushHealth.IsThrottled(),
		PendingConfirmation:    inc.storeGate.DescribePending(),
		ReplayedBytes:          inc.replayer.GetReplayedBytes(),
	}
	if duration, err := inc.flushHealth.GetFailure(); err != nil {
		status.FlushFailingMs = max(duration.Milliseconds(), 1)
		status.FlushError, status.IsFlushStalled = err.Error(), flush.IsStall(err)
	}
	state := inc.configStore.Snapshot()
	for _, owned := range load.Ranges {
		if record := state.Ranges[owned.Range]; len(record.Pending) > 0 {
			status.ReplayingRanges = append(status.ReplayingRanges, owned.Range)
			status.ReplayingEpochs = append(status.ReplayingEpochs, record.GetOldestEpoch())
		} else if inc.buffers.AddSpilledSlice(record) != record {
			status.SpilledRangeCount++
		}
		status.Ranges = append(status.Ranges, owned.Range)
		status.PointsPerSecond = append(status.PointsPerSecond, owned.PointsPerSecond)
		lastFlush := inc.committer.GetRangeStatus(owned.RangeEpoch)
		status.FlushError = cmp.Or(status.FlushError, lastFlush.Failure)
		if err := tree.RequireApplied(state.Ranges[owned.Range].Root); err != nil {
			status.FlushError = cmp.Or(status.FlushError, series.AsError(err).Message)
		}
		if lastFlush.IsAdvancing {
			status.AdvancingRanges = append(status.AdvancingRanges, owned.Range)
		}
	}
	return status
}

// GetTotalWriteStall returns the time for which records of the open journal have waited with no commit.
func (n *Node) GetTotalWriteStall() time.Duration {
	inc, err := n.getIncarnation()
	if err != nil {
		return 0
	}
	_, total := inc.writer.GetStall()
	return total
}

// Flush implements peer.Node.
func (n *Node) Flush(ctx context.Context, _ *pb.FlushRequest) (*pb.FlushResponse, error) {
	inc, err := n.getIncarnation()
	if err != nil {
		return nil, err
	}
	if _, err := n.configStore.WaitUntil(ctx, inc.replayer.IsFinished); err != nil {
		return nil, err
	}
	return &pb.FlushResponse{}, inc.flushWithSpilled(ctx, func(uint32) bool { return true })
}

// HandOff implements peer.Node.
func (n *Node) HandOff(ctx context.Context, request *pb.HandOffRequest) (*pb.HandOffResponse, error) {
	inc, err := n.getWriterOf(cluster.JournalID(request.Source))
	if err != nil {
		return nil, err
	}
	moves := make([]cluster.Move, len(request.Moves))
	for position, move := range request.Moves {
		key := cluster.RangeEpoch{Range: move.Range, Epoch: move.Epoch}
		moves[position] = cluster.Move{RangeEpoch: key, Target: cluster.JournalID(move.Target)}
	}
	// The ranges are unavailable until the transfer commits, and a coordinator's lease outlasts the loss of the quorum.
	if err := n.configStore.ProbeCommit(ctx); err != nil {
		return nil, err
	}
	return &pb.HandOffResponse{}, inc.handOff(moves)
}

// ChangeGroup implements peer.Node.
func (n *Node) ChangeGroup(_ context.Context, request *pb.ChangeGroupRequest) (*pb.ChangeGroupResponse, error) {
	inc, err := n.getWriterOf(cluster.JournalID(request.Source))
	if err != nil {
		return nil, err
	}
	if n.config.JournalGroup != "" && n.config.JournalGroup != request.Group {
		return nil, series.Errorf(series.CodeInvalid,
			"node %s was started with --journal-group %s", n.config.Name, n.config.JournalGroup)
	}
	inc.nextGroup.Offer(request.Group)
	return &pb.ChangeGroupResponse{}, nil
}
