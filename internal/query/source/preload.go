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

// unfinishedPageLoad is the assumed size of a stream that exceeds its first page, in such pages.
const unfinishedPageLoad = 4

// Preloaded is a Reader whose joins start from pages that were fetched together. Many short joins then need no request each.
type Preloaded struct {
	Reader
	interval series.Interval
	pages    map[series.StreamID]*pb.Page
	// maxRoundBytes is the size that the rounds of a long join reach, even if its context has a shortage.
	maxRoundBytes int
	load          float64
}

// Preload fetches the first page of the points of each of ids in interval.
func (r Reader) Preload(ctx context.Context, ids []series.StreamID, interval series.Interval) (*Preloaded, error) {
	if err := interval.Validate(); err != nil {
		return nil, err
	}
	pageBytes := max(budget.ScaleBatch(ctx, preloadBytes)/max(len(ids), 1), minPageBytes)
	pages, err := r.FetchFirstPages(ctx, rawQuery, ids, interval, pageBytes)
	preloaded := &Preloaded{Reader: r, interval: interval, pages: make(map[series.StreamID]*pb.Page, len(pages)), maxRoundBytes: budget.ScaleBatch(ctx, roundBytes)}
	for index, page := range pages {
		load := float64(page.SizeVT()+1) / float64(pageBytes)
		if page.Remainder != nil {
			load = unfinishedPageLoad
		}
		preloaded.pages[ids[index]], preloaded.load = page, preloaded.load+load/float64(len(pages))
	}
	return preloaded, err
}

// GetLoad estimates the mean size of a stream in the interval, as a multiple of that of a first page.
func (p *Preloaded) GetLoad() float64 { return p.load }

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
