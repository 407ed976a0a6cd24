package query

import (
	"context"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/series"
)

// rollupBytes is about the size of a rollup in a block.
const rollupBytes = 32

// openExpiry applies request.UsesStatistics to the reader, and marks the page if its interval lacks expired data.
func (b *pageBuilder) openExpiry(ctx context.Context, request *pb.QueryRequest) (err error) {
	_, isDescription := request.Kind.(*pb.QueryRequest_Describe_)
	if isDescription && request.GetDescribe().GetSubject() == pb.QueryRequest_Describe_SUBJECT_METADATA {
		return nil
	}
	if b.expiry, err = b.reader.ReadExpiry(ctx); b.expiry == nil {
		return err
	}
	missingEnd := b.expiry.PointsBefore
	if request.UsesStatistics && (request.GetWindows() != nil || isDescription) {
		b.reader, missingEnd = b.reader.WithRollups(b.expiry), b.expiry.StatisticsBefore
		// Windows omit the late points among the rollups, until the next step of the retention adds them.
		late := series.Interval{Start: b.interval.Start, End: min(b.interval.End, b.expiry.GetRollupSpan().End)}
		if late.Start < late.End {
			_, hasLatePoint, err := b.reader.FindFirstTime(ctx, late)
			if err != nil {
				return err
			} else if hasLatePoint {
				missingEnd = b.expiry.PointsBefore
			}
		}
	} else if request.UsesStatistics { // The caller has the rollups.
		missingEnd = max(b.expiry.StatisticsBefore, b.expiry.GetRollupSpan().End)
	}
	if _, isNearest := request.Kind.(*pb.QueryRequest_Nearest_); !isNearest && b.interval.Start < min(missingEnd, b.interval.End) {
		b.page.ExpiredBefore = &missingEnd
	}
	return nil
}

// checkNearest completes the search for the point next to a time. found is nil if there is none.
// It marks the page if an expired point could be nearer, unless the caller only asks for the extent of the data.
func (b *pageBuilder) checkNearest(nearest *pb.QueryRequest_Nearest, usesStatistics bool, found *series.Point) *series.Point {
	if b.expiry == nil {
		return found
	}
	span, end := b.expiry.GetRollupSpan(), b.expiry.PointsBefore
	time, direction := nearest.GetTime(), series.Direction(nearest.GetDirection())
	switch hasRollups := usesStatistics && span.Start < span.End; {
	case !nearest.GetIgnoresValue():
		if time < end || direction != series.Forward && (found == nil || found.Time < end || found.Time > time && uint64(found.Time-time) > uint64(time-end)) {
			b.page.ExpiredBefore = &end
		}
	case hasRollups && direction == series.Forward && time <= span.Start && (found == nil || found.Time > span.Start):
		return &series.Point{Time: span.Start}
	case hasRollups && direction == series.Backward && time >= span.End && (found == nil || found.Time < span.End):
		return &series.Point{Time: span.End - 1}
	}
	return found
}

func (b *pageBuilder) addStatistics(ctx context.Context) error {
	if len(b.expiry.GetRollups()) == 0 {
		return nil
	}
	b.page.Statistics = &pb.KeptStatistics{Span: pb.NewInterval(b.expiry.GetRollupSpan()), Width: b.expiry.Width}
	b.remainingBytes = min(b.remainingBytes, rollup.MaxBlockRollups*rollupBytes)
	var rollups []rollup.Rollup
	err := b.reader.WithRollups(b.expiry).VisitRollups(ctx, b.interval, func(next *rollup.Rollup) error {
		err := b.reserve(next.First, rollupBytes)
		if err == nil {
			rollups = append(rollups, *next)
			b.page.HasConflicts = b.page.HasConflicts || next.Conflicts > 0
			rollups[len(rollups)-1].Conflicts = 0 // A client of release 0.5.0 cannot decode that column.
		}
		return err
	})
	if len(rollups) > 0 {
		b.page.Statistics.Block = rollup.Encode(rollups)
	}
	return err
}

// ReadFlags is that of tree.ExpiryPolicy. It calls the owners of the status streams through Connect, so p must have no Address.
func (p *Peers) ReadFlags(ctx context.Context, streams []series.Stream, interval series.Interval) ([]*rollup.Flags, error) {
	executor := query.Executor{Reader: source.NewReader(p.Scheduler, p.NewRouter(nil))}
	return executor.ReadFlags(ctx, streams, interval)
}
