package query

import (
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// getEstimatedBand returns nil for exact windows.
func getEstimatedBand(request *pb.QueryRequest_Windows) *treeread.Band {
	if band := request.GetEstimatedBand(); band != nil {
		return &treeread.Band{Min: band.Min, Max: band.Max}
	}
	return nil
}

// predictAccess describes the reads of pageBuilder.build for pages of pageBytes.
func predictAccess(request *pb.QueryRequest, pageBytes int) treeread.Access {
	switch kind := request.Kind.(type) {
	case *pb.QueryRequest_Raw_:
		if kind.Raw.GetAcceptsBlocks() && len(kind.Raw.GetRun()) == 0 {
			return treeread.Access{Kind: treeread.AccessPoints, MaxCount: 1 + pageBytes/typicalStoredPointBytes}
		}
		return treeread.Access{Kind: treeread.AccessPoints, MaxCount: 1 + pageBytes/pointBytes}
	case *pb.QueryRequest_Windows_:
		return treeread.Access{
			Kind: treeread.AccessWindows, MaxCount: 1 + pageBytes/windowBytes,
			Width: kind.Windows.GetWidth(), NeedsMetadata: !kind.Windows.GetUsesArithmeticMeans(), EstimatedBand: getEstimatedBand(kind.Windows),
		}
	case *pb.QueryRequest_Excursions_:
		return treeread.Access{Kind: treeread.AccessExcursions, Threshold: kind.Excursions.ToSeries()}
	case *pb.QueryRequest_Completeness_:
		return treeread.Access{Kind: treeread.AccessCompleteness, Rate: kind.Completeness.GetRate()}
	case *pb.QueryRequest_Nearest_:
		return treeread.Access{
			Kind: treeread.AccessNearest, Time: kind.Nearest.GetTime(),
			Direction: series.Direction(kind.Nearest.GetDirection()), IgnoresValue: kind.Nearest.GetIgnoresValue(),
		}
	case *pb.QueryRequest_Describe_:
		if kind.Describe.GetSubject() == pb.QueryRequest_Describe_SUBJECT_METADATA {
			return treeread.Access{Kind: treeread.AccessMetadata}
		}
		if kind.Describe.GetSubject() == pb.QueryRequest_Describe_SUBJECT_STATISTICS {
			return treeread.Access{}
		}
		return treeread.Access{Kind: treeread.AccessConflicts}
	default:
		return treeread.Access{}
	}
}
