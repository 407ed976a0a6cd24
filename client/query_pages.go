package client

import (
	"context"
	"iter"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/series"
)

const (
	// The streams of a round share roundBytes, but each gets at least minPageBytes.
	roundBytes   = pb.MaxResponseBytes
	minPageBytes = 32 << 10
	// A scan fetches the first page of firstRoundStreamCount streams together,
	// and later pages of readAheadStreamCount streams.
	firstRoundStreamCount = 1024
	readAheadStreamCount  = 32
)

// cursor is the progress of a query on one stream.
type cursor struct {
	id series.StreamID
	// remainder is the interval that has not been fetched, or nil.
	remainder     *pb.Interval
	isStarted     bool
	pages         []*pb.Page // Fetched and not consumed.
	bufferedBytes int
}

func newCursors(ids []series.StreamID, interval series.Interval) []*cursor {
	cursors := make([]*cursor, len(ids))
	for index, id := range ids {
		cursors[index] = &cursor{id: id, remainder: pb.NewInterval(interval)}
	}
	return cursors
}

func (c *cursor) popPage() *pb.Page {
	page := c.pages[0]
	c.pages[0], c.pages = nil, c.pages[1:]
	c.bufferedBytes -= page.SizeVT()
	return page
}

// fetchPages appends the next page to each cursor. A page ends at a time and
// the next one starts there, so a retry on any owner neither skips nor repeats.
func (c *Client) fetchPages(ctx context.Context, query *pb.QueryRequest, cursors []*cursor, pageBytes int) error {
	query, err := c.selectRun(query)
	if err != nil {
		return err
	}
	var newIDs []series.StreamID
	for _, current := range cursors {
		if !current.isStarted {
			newIDs = append(newIDs, current.id)
		}
	}
	if err := c.checkReadIDs(ctx, newIDs); err != nil {
		return err
	}
	return c.fetchUncheckedPages(ctx, query, cursors, pageBytes)
}

// fetchUncheckedPages is fetchPages without checkReadIDs.
func (c *Client) fetchUncheckedPages(ctx context.Context, query *pb.QueryRequest, cursors []*cursor, pageBytes int) error {
	call := routedCall{client: c, ranges: make([]uint32, len(cursors))}
	for index, current := range cursors {
		call.ranges[index] = series.RangeOf(current.id, c.RangeCount())
	}
	call.send = func(ctx context.Context, service pbconnect.QueryServiceClient, indexes []int) error {
		request := &pb.QueryRequest{Kind: query.Kind, PageBytes: uint32(pageBytes), Snapshot: uint64(c.snapshot.ID)}
		for _, index := range indexes {
			request.Targets = append(request.Targets, &pb.QueryRequest_Target{Stream: cursors[index].id[:], Interval: cursors[index].remainder})
		}
		response, err := service.Query(ctx, request)
		if err != nil {
			return err
		}
		if len(response.Pages) != len(indexes) {
			return series.Errorf(series.CodeDataLoss, "response has %d pages for %d streams", len(response.Pages), len(indexes))
		}
		if formernames.Features(response.NameFeatures)&formernames.OwnStatusStreams != 0 {
			c.hasOwnStatusReply.Store(true)
		}
		for position, page := range response.Pages {
			current := cursors[indexes[position]]
			c.interpretRuns(query, current.id, page)
			current.pages, current.remainder, current.isStarted = append(current.pages, page), page.Remainder, true
			current.bufferedBytes += page.SizeVT()
		}
		return nil
	}
	return call.run(ctx)
}

// fetchSinglePages runs a query whose result for each stream is one page.
func (c *Client) fetchSinglePages(ctx context.Context, query *pb.QueryRequest, ids []series.StreamID, interval series.Interval) ([]*pb.Page, error) {
	cursors := newCursors(ids, interval)
	if err := c.fetchPages(ctx, query, cursors, 0); err != nil {
		return nil, err
	}
	pages := make([]*pb.Page, len(ids))
	for index, current := range cursors {
		pages[index] = current.pages[0]
	}
	return pages, nil
}

// Part is a part of the result of a query on several streams.
type Part[T any] = series.Part[T]

// scanPages yields all pages of the first stream, then those of the second, and
// so on, in bounded memory. Each stream has at least one page. An error is the
// last element. The next round is fetched while the caller consumes a page.
func (c *Client) scanPages(ctx context.Context, query *pb.QueryRequest, ids []series.StreamID, interval series.Interval) iter.Seq2[Part[*pb.Page], error] {
	return func(yield func(Part[*pb.Page], error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		rounds, isAbandoned := make(chan []Part[*pb.Page]), make(chan struct{})
		defer close(isAbandoned)
		err := interval.Validate()
		go func() {
			defer close(rounds)
			cursors := newCursors(ids, interval)
			for head := 0; head < len(cursors) && err == nil; {
				selected := selectRound(ctx, cursors[head:])
				err = c.fetchPages(ctx, query, selected, max(budget.ScaleBatch(ctx, roundBytes)/len(selected), minPageBytes))
				var ready []Part[*pb.Page]
				for ; head < len(cursors) && err == nil; head++ {
					for len(cursors[head].pages) > 0 {
						ready = append(ready, Part[*pb.Page]{StreamIndex: head, Data: cursors[head].popPage()})
					}
					if cursors[head].remainder != nil {
						break
					}
				}
				select {
				case rounds <- ready:
				case <-isAbandoned:
					return
				}
			}
		}()
		for ready := range rounds {
			for _, part := range ready {
				if !yield(part, nil) {
					return
				}
			}
		}
		if err != nil {
			yield(Part[*pb.Page]{}, err)
		}
	}
}

// selectRound returns cursors[0], which needs a page, and the cursors for which to read ahead.
func selectRound(ctx context.Context, cursors []*cursor) (selected []*cursor) {
	if !cursors[0].isStarted {
		return cursors[:min(len(cursors), budget.ScaleBatch(ctx, firstRoundStreamCount))]
	}
	unfinishedCount, maxUnfinishedCount := 0, budget.ScaleBatch(ctx, readAheadStreamCount)
	for _, current := range cursors {
		if !current.isStarted || unfinishedCount == maxUnfinishedCount {
			break
		}
		if current.remainder != nil {
			if unfinishedCount++; current.bufferedBytes < roundBytes/readAheadStreamCount {
				selected = append(selected, current)
			}
		}
	}
	return selected
}

// convertPages applies convert to each page of a scan.
func convertPages[T any](pages iter.Seq2[Part[*pb.Page], error], convert func(*pb.Page) (T, error)) iter.Seq2[Part[T], error] {
	return func(yield func(Part[T], error) bool) {
		for page, err := range pages {
			part := Part[T]{StreamIndex: page.StreamIndex}
			if err == nil {
				part.Data, err = convert(page.Data)
			}
			if !yield(part, err) || err != nil {
				return
			}
		}
	}
}

// collectParts concatenates the parts of each stream.
func collectParts[T any](parts iter.Seq2[Part[[]T], error], streamCount int) ([][]T, error) {
	results := make([][]T, streamCount)
	for part, err := range parts {
		if err != nil {
			return nil, err
		}
		if results[part.StreamIndex] == nil {
			results[part.StreamIndex] = part.Data
		} else {
			results[part.StreamIndex] = append(results[part.StreamIndex], part.Data...)
		}
	}
	return results, nil
}
