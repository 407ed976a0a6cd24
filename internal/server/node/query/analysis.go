package query

import (
	"context"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/formernames"
)

// analysisService adds the facts about status streams to the replies of the service of stored points.
type analysisService struct {
	pbconnect.QueryServiceHandler
	getFormerNames func() formernames.Record
}

// NewAnalysisService returns the public query service of a node. stored is a result of NewService.
func NewAnalysisService(stored pbconnect.QueryServiceHandler, getFormerNames func() formernames.Record) pbconnect.QueryServiceHandler {
	return analysisService{stored, getFormerNames}
}

func (s analysisService) Query(ctx context.Context, request *pb.QueryRequest) (*pb.QueryResponse, error) {
	response, err := s.QueryServiceHandler.Query(ctx, request)
	if err != nil {
		return nil, err
	}
	response.NameFeatures = uint32(s.getFormerNames().GetFeatures())
	if request.GetDescribe() == nil && request.GetChanges() == nil && (request.GetExcursions() == nil || request.GetExcursions().UsesStoredValues) {
		for _, page := range response.Pages {
			page.IncludesFlaggedSamples = true
		}
	}
	return response, nil
}
