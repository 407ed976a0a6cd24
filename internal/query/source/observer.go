package source

import (
	"context"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

type readObserverKey struct{}

// ReadObserver receives streams before a query reads their data. Calls can be concurrent, and can repeat a stream.
type ReadObserver func(ctx context.Context, ids []series.StreamID)

// WithReadObserver returns a context in which every Reader calls observe.
func WithReadObserver(ctx context.Context, observe ReadObserver) context.Context {
	return context.WithValue(ctx, readObserverKey{}, observe)
}

// NameDataQuery returns the kind of a query that reveals points or their statistics, and "" for any other.
func NameDataQuery(query *pb.QueryRequest) string {
	switch {
	case query.GetRaw() != nil:
		return "raw"
	case query.GetWindows() != nil:
		return "windows"
	case query.GetNearest() != nil && !query.GetNearest().IgnoresValue:
		return "nearest"
	case query.GetExcursions() != nil:
		return "excursions"
	case query.GetCompleteness() != nil:
		return "completeness"
	case query.GetDescribe().GetSubject() == pb.QueryRequest_Describe_SUBJECT_CONFLICTS:
		return "conflicts"
	default:
		return ""
	}
}

func reportRead(ctx context.Context, query *pb.QueryRequest, ids []series.StreamID) {
	if observe, isSet := ctx.Value(readObserverKey{}).(ReadObserver); isSet && NameDataQuery(query) != "" {
		observe(ctx, ids)
	}
}
