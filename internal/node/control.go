package node

import (
	"context"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// controlService implements pbconnect.NodeServiceHandler.
type controlService struct{ *node }

func (s controlService) GetNodeStatus(context.Context, *pb.GetNodeStatusRequest) (*pb.NodeStatus, error) {
	inc, err := s.getIncarnation()
	if err != nil {
		return nil, err
	}
	status := &pb.NodeStatus{Journal: uint64(inc.journal.ID), BufferedBytes: inc.buffers.SizeBytes(),
		UnflushedJournalBytes: inc.flusher.unflushedBytes.Load(), ReplayedBytes: inc.replay.replayedBytes.Load(), FlushCount: inc.flushCount.Load()}
	status.ConfigStoreBlocked = s.Config.IsBlocked()
	status.IsGroupFixed = s.config.JournalGroup != ""
	if duration, err := inc.flushHealth.getFailure(); err != nil {
		status.FlushFailingMs, status.FlushError = max(duration.Milliseconds(), 1), err.Error()
	}
	stall, _ := inc.writer.GetStall()
	status.WriteStallMs = stall.Milliseconds()
	status.RecentPointsPerSecond = new(inc.getRecentRate())
	s.diagnostics.addTo(status)
	inc.mutex.Lock()
	defer inc.mutex.Unlock()
	status.Revision, status.AcceptedPointCount = inc.revision, inc.pointCount
	for index, owned := range inc.ranges {
		status.Ranges, status.PointsPerSecond = append(status.Ranges, index), append(status.PointsPerSecond, owned.load.getRate())
		if owned.flushError != nil && status.FlushError == "" {
			status.FlushError = describeSkippedRange(index, owned.flushError)
		}
		if owned.flushProgress.isAdvancing() {
			status.AdvancingRanges = append(status.AdvancingRanges, index)
		}
	}
	return status, nil
}

func (s controlService) Flush(ctx context.Context, _ *pb.FlushRequest) (*pb.FlushResponse, error) {
	inc, err := s.getIncarnation()
	if err != nil {
		return nil, err
	}
	return &pb.FlushResponse{}, inc.flusher.flushAll(ctx)
}

func (s controlService) HandOff(_ context.Context, request *pb.HandOffRequest) (*pb.HandOffResponse, error) {
	inc, err := s.getWriterOf(cluster.JournalID(request.Source))
	if err != nil {
		return nil, err
	}
	moves := make([]cluster.Move, len(request.Moves))
	for position, move := range request.Moves {
		moves[position] = cluster.Move{RangeEpoch: cluster.RangeEpoch{Range: move.Range, Epoch: move.Epoch}, Target: cluster.JournalID(move.Target)}
	}
	return &pb.HandOffResponse{}, inc.handOff(moves)
}

func (s controlService) ChangeGroup(_ context.Context, request *pb.ChangeGroupRequest) (*pb.ChangeGroupResponse, error) {
	inc, err := s.getWriterOf(cluster.JournalID(request.Source))
	if err != nil {
		return nil, err
	}
	if s.config.JournalGroup != "" {
		return nil, series.Errorf(series.CodeInvalid, "node %s was started with --journal-group %s", s.config.Name, s.config.JournalGroup)
	}
	select {
	case inc.nextGroup <- request.Group:
	default: // A change has begun.
	}
	return &pb.ChangeGroupResponse{}, nil
}

// getWriterOf returns the running incarnation if it writes the journal id.
func (n *node) getWriterOf(id cluster.JournalID) (*incarnation, error) {
	inc, err := n.getIncarnation()
	if err == nil && id != inc.journal.ID {
		return nil, series.Errorf(series.CodeNotOwner, "node %s writes journal %v, not %v", n.config.Name, inc.journal.ID, id)
	}
	return inc, err
}
