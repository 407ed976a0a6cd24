package source

import (
	"context"
	"iter"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// selectRun returns query, restricted to r.Run.
func (r Reader) selectRun(query *pb.QueryRequest) (*pb.QueryRequest, error) {
	switch {
	case r.Run == nil || query.GetDescribe() != nil:
		return query, nil
	case query.GetRaw() == nil:
		return nil, series.Errorf(series.CodeInvalid, "only raw queries can select a run (run=%s)", r.Run)
	default:
		return &pb.QueryRequest{Kind: &pb.QueryRequest_Raw_{Raw: &pb.QueryRequest_Raw{AcceptsBlocks: true, Run: r.Run[:]}}}, nil
	}
}

// interpretRuns completes a received page of the stream id.
func (r Reader) interpretRuns(query *pb.QueryRequest, id series.StreamID, page *pb.Page) {
	if page.HasConflicts && r.ObserveConflict != nil {
		r.ObserveConflict(id)
	}
	// A node of release 0.4.0 ignores the run. It serves only at format version 4, where all points are ordinary.
	if query.GetRaw() != nil && r.Run != nil && !r.Run.IsZero() && !page.IsRunSelected {
		page.Chunks, page.Remainder = nil, nil
	}
}

func newDescribeQuery(subject pb.QueryRequest_Describe_Subject) *pb.QueryRequest {
	return &pb.QueryRequest{Kind: &pb.QueryRequest_Describe_{Describe: &pb.QueryRequest_Describe{Subject: subject}}}
}

// HasConflicts reports, for each of ids, whether runs have different values at a time in interval. Summaries usually answer it.
func (r Reader) HasConflicts(ctx context.Context, ids []series.StreamID, interval series.Interval) ([]bool, error) {
	pages, err := r.FetchFirstPages(ctx, newDescribeQuery(pb.QueryRequest_Describe_SUBJECT_HAS_CONFLICTS), ids, interval, 0)
	if err != nil {
		return nil, err
	}
	results := make([]bool, len(ids))
	for index, page := range pages {
		results[index] = page.HasConflicts
	}
	return results, nil
}

// ScanConflicts yields the result of Conflicts as ScanWindows does.
func (r Reader) ScanConflicts(ctx context.Context, ids []series.StreamID, interval series.Interval) iter.Seq2[series.Part[[]series.Conflict], error] {
	pages := r.ScanPages(ctx, newDescribeQuery(pb.QueryRequest_Describe_SUBJECT_CONFLICTS), ids, interval)
	return ConvertPages(pages, func(page *pb.Page) (conflicts []series.Conflict, _ error) {
		for _, conflict := range page.Conflicts {
			conflicts = append(conflicts, conflict.ToSeries())
		}
		return conflicts, nil
	})
}
