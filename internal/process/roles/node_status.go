package roles

import (
	"context"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/server/devicehealth"
	"github.com/phasordb/phasordb/internal/server/node"
)

// nodeService adds the state of the tokens file and the summary of the devices to the status of a node.
type nodeService struct {
	*node.Node
	tokens  *security.TokenStore // It is nil without TLS.
	devices *devicehealth.Tracker
}

func (s nodeService) GetNodeStatus(ctx context.Context, request *pb.GetNodeStatusRequest) (*pb.NodeStatus, error) {
	status, err := s.Node.GetNodeStatus(ctx, request)
	if err == nil {
		status.Devices = s.devices.GetSummary()
	}
	if err == nil && s.tokens != nil {
		if fileError := s.tokens.CheckFile(); fileError != nil {
			status.TokensFileError = fileError.Error()
		}
	}
	return status, err
}
