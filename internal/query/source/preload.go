package source

import (
	"context"
	"iter"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/series"
)

// preloadBytes is the size of the pages of one Preloaded, unless each would be below minPageBytes.
const preloadBytes = 24 << 20

// Preloaded is a Reader whose joins start from pages that were fetched together. Many short joins then need no request each.
type Preloaded struct {
	Reader
	interval series.Interval
	pages    map[series.StreamID]*pb.Page
	// maxRoundBytes is the size that the rounds of a long join reach, even if its context has a shortage.
	maxRoundBytes int
}

// Preload fetches the first page of the points of each of ids in interval.
func (r Reader) Preload(ctx context.Context, ids []series.StreamID, interval series.Interval) (*Preloaded, error) {
	if err := interval.Validate(); err != nil {
		return nil, err
	}
	pages, err := r.FetchFirstPages(ctx, rawQuery, ids, interval, max(budget.ScaleBatch(ctx, preloadBytes)/max(len(ids), 1), minPageBytes))
	preloaded := &Preloaded{r, interval, make(map[series.StreamID]*pb.Page, len(pages)), budget.ScaleBatch(ctx, roundBytes)}
	for index, page := range pages {
		preloaded.pages[ids[index]] = page
	}
	return preloaded, err
}

// Join is Reader.Join.
func (p *Preloaded) Join(ctx context.Context, ids []series.StreamID, interval series.Interval, tolerance time.Duration) iter.Seq2[series.Rows, error] {
	return p.join(ctx, ids, interval, tolerance, func(j *joiner) {
		j.maxRoundBytes = p.maxRoundBytes
		for _, input := range j.inputs {
			if page := p.pages[input.id]; page != nil && interval == p.interval {
				input.addPage(page)
			}
		}
	})
}
