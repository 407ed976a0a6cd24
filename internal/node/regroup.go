package node

import (
	"context"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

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
