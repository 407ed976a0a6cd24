package query

import (
	"context"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// DescribeDeclarations serves callers without the scope read, so it copies only the permitted fields.
func (s *service) DescribeDeclarations(ctx context.Context, request *pb.DescribeDeclarationsRequest) (*pb.QueryResponse, error) {
	described, err := s.Query(ctx, &pb.QueryRequest{Targets: request.Targets, Kind: &pb.QueryRequest_Describe_{Describe: &pb.QueryRequest_Describe{}}})
	if err != nil {
		return nil, err
	}
	response := &pb.QueryResponse{Pages: make([]*pb.Page, len(described.Pages))}
	for index, page := range described.Pages {
		if response.Pages[index] = new(pb.Page); page.Stream == nil {
			continue
		}
		declared := &pb.Stream{Id: page.Stream.Id, Tags: map[string]string{}}
		for key, value := range page.Stream.Tags {
			if series.IsDeclaredTag(key) {
				declared.Tags[key] = value
			}
		}
		response.Pages[index].Stream = declared
	}
	return response, nil
}
