package tree

import (
	"context"
	"errors"

	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// latePoints says that a stream's points before end, at a version of its range, are all within the spans of its rollups.
// Such points stay, so without this record every step would read them again. Losing it or finding it stale only delays an expiry.
type latePoints struct {
	version treeformat.Version
	end     int64
}

// findFirstExpiring returns the time of the first point of stream that a step must read, or series.EndOfTime if there is none.
func (p *expiryPlanner) findFirstExpiring(ctx context.Context, stream *expiringStream) (int64, error) {
	stored, hasLatePoints := p.store.latePoints.Load(stream.ID)
	if !hasLatePoints {
		return stream.stored.Tops[0].First, nil
	}
	late := stored.(latePoints)
	changes, err := p.store.OpenChanges(ctx, p.state, stream.ID, late.version, series.Interval{Start: series.MinTime, End: late.end})
	if err == nil {
		err = changes.VisitIntervals(ctx, func(changed series.Interval) error {
			late.end = rollup.AlignDown(changed.Start, rollup.JoinWidths(stream.Width, treeformat.NewExpiry(stream.stored.Expiry).Width))
			return treeread.ErrStopped
		})
	}
	if err != nil && !errors.Is(err, treeread.ErrStopped) {
		return 0, err
	}
	if late.version = p.version; late.end <= stream.stored.Tops[0].First {
		p.store.latePoints.Delete(stream.ID)
		return stream.stored.Tops[0].First, nil
	}
	p.store.latePoints.Store(stream.ID, late)
	reader, err := p.store.OpenStream(ctx, p.state, stream.ID)
	if err != nil {
		return 0, err
	}
	first, isFound, err := reader.FindFirstTime(ctx, series.Interval{Start: late.end, End: series.EndOfTime})
	if !isFound {
		first = series.EndOfTime
	}
	return first, err
}

// recordLatePoints takes the time before which a step has found only points that stay.
func (p *expiryPlanner) recordLatePoints(stream *expiringStream, end int64) {
	if end > stream.stored.Tops[0].First {
		p.store.latePoints.Store(stream.ID, latePoints{p.version, end})
	}
}
