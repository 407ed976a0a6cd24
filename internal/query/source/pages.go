package source

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

// A scan divides its streams into groups, and fetches each group in rounds. See journal/decisions/query-layer.md.
const (
	// The streams of a round share roundBytes, but the first round of a group gives each at least minPageBytes.
	roundBytes   = pb.MaxResponseBytes
	minPageBytes = 8 << 10
	// A group has as many streams as are expected to fit in one round, within these limits.
	minGroupStreamCount = 32
	maxGroupStreamCount = pb.MaxBatchTargets
	// MaxReadAheadBytes bounds the expected size of the first rounds of the groups that have started. It holds an event of 40,000 streams.
	MaxReadAheadBytes = 160 << 20
	maxStartedGroups  = 32
	// Each range stores its leaves together. If the streams are in the order of their ranges, the first groups are large, and start
	// with pages that just hold an event, so that all of them are read at once.
	sortedGroupStreamCount = 2 * maxGroupStreamCount
	sortedPageBytes        = 4 << 10
	// The owners share their time equally among calls, so groups that start together also end together. These start at about the
	// rate at which they are consumed, so that the first is encoded while the others are read.
	sortedGroupDelay = 25 * time.Millisecond
	// In any other order, a scan of more than one group starts with a shared round, in which each call has whole ranges.
	// The owners cut the leaves of its small pages to the interval. See journal/decisions/fleet-reads.md.
	sharedRoundBytes     = 96 << 20
	minSharedPageBytes   = 2 << 10
	maxSharedStreamCount = sharedRoundBytes / minSharedPageBytes
)

// cursor is the progress of a query on one stream.
type cursor struct {
	id series.StreamID
	// remainder is the interval that has not been fetched, or nil. It is not modified.
	remainder *pb.Interval
	isStarted bool
	pages     []*pb.Page // Fetched and not consumed.
	// bufferedBytes is the size of pages, and receivedBytes includes the consumed ones.
	bufferedBytes, receivedBytes int
}

func newCursors(ids []series.StreamID, interval series.Interval) []*cursor {
	cursors, elements, remainder := make([]*cursor, len(ids)), make([]cursor, len(ids)), pb.NewInterval(interval)
	for index, id := range ids {
		elements[index] = cursor{id: id, remainder: remainder}
		cursors[index] = &elements[index]
	}
	return cursors
}

func (c *cursor) addPage(page *pb.Page) {
	c.pages, c.remainder, c.isStarted = append(c.pages, page), page.Remainder, true
	sizeBytes := page.SizeVT()
	c.bufferedBytes += sizeBytes
	c.receivedBytes += sizeBytes
}

func (c *cursor) popPage() *pb.Page {
	page := c.pages[0]
	c.pages[0], c.pages = nil, c.pages[1:]
	c.bufferedBytes -= page.SizeVT()
	return page
}

// fetchPages appends the next page to each cursor. A page ends at a time and
// the next one starts there, so a retry on any owner neither skips nor repeats.
func (r Reader) fetchPages(ctx context.Context, query *pb.QueryRequest, cursors []*cursor, pageBytes int) error {
	query, err := r.selectRun(query)
	if err != nil {
		return err
	}
	var newIDs []series.StreamID
	for _, current := range cursors {
		if !current.isStarted {
			newIDs = append(newIDs, current.id)
		}
	}
	if err := r.CheckReadIDs(ctx, newIDs); err != nil {
		return err
	}
	return r.fetchUncheckedPages(ctx, query, cursors, pageBytes)
}

// fetchUncheckedPages is fetchPages without CheckReadIDs.
func (r Reader) fetchUncheckedPages(ctx context.Context, query *pb.QueryRequest, cursors []*cursor, pageBytes int) error {
	call, rangeCount := Call{Ranges: make([]uint32, len(cursors)), MaxItemCount: r.getMaxItemCount()}, r.RangeCount()
	for index, current := range cursors {
		call.Ranges[index] = series.RangeOf(current.id, rangeCount)
	}
	call.Send = func(ctx context.Context, owner Owner, indexes []int) error {
		request := &pb.QueryRequest{Kind: query.Kind, PageBytes: uint32(pageBytes), Snapshot: uint64(r.Snapshot.ID),
			StatusMask: query.StatusMask, RequiresCertainStatus: query.RequiresCertainStatus, UsesStatistics: r.UsesStatistics}
		targets := make([]pb.QueryRequest_Target, len(indexes))
		request.Targets = make([]*pb.QueryRequest_Target, len(indexes))
		for position, index := range indexes {
			target := &targets[position]
			target.Stream, target.Interval, request.Targets[position] = cursors[index].id[:], cursors[index].remainder, target
			if target.Threshold = r.thresholds[cursors[index].id]; query.GetNearest() != nil {
				target.Interval = nil // The owner would ignore it.
			}
		}
		response, err := owner.Query(ctx, request)
		if err != nil {
			return err
		}
		if len(response.Pages) != len(indexes) {
			return series.Errorf(series.CodeDataLoss, "response has %d pages for %d streams", len(response.Pages), len(indexes))
		}
		if formernames.Features(response.NameFeatures)&formernames.OwnStatusStreams != 0 {
			r.hasOwnStatusReply.Store(true)
		}
		for position, page := range response.Pages {
			current := cursors[indexes[position]]
			r.interpretRuns(query, current.id, page)
			if page.ExpiredBefore != nil && r.ObserveExpiry != nil {
				r.ObserveExpiry(current.id, *page.ExpiredBefore)
			}
			if current.isStarted {
				page.Warnings = nil // Those of the first page cover the whole interval.
			}
			current.addPage(page)
		}
		return nil
	}
	return r.CallOwners(ctx, call)
}

// FetchFirstPages returns the first page of each of ids, of about pageBytes. With 0, the owners choose the size.
func (r Reader) FetchFirstPages(ctx context.Context, query *pb.QueryRequest, ids []series.StreamID, interval series.Interval, pageBytes int,
) ([]*pb.Page, error) {
	reportRead(ctx, query, ids)
	cursors := newCursors(ids, interval)
	if err := r.fetchPages(ctx, query, cursors, pageBytes); err != nil {
		return nil, err
	}
	pages := make([]*pb.Page, len(ids))
	for index, current := range cursors {
		pages[index] = current.pages[0]
	}
	return pages, nil
}

type pagePart = series.Part[*pb.Page]

// startedGroup is a group of streams whose first round is in progress or complete.
type startedGroup struct {
	cursors       []*cursor
	expectedBytes int
	rounds        iter.Seq2[[]pagePart, error]
}

// ScanPages yields all pages of the first stream, then those of the second, and so on, in bounded memory. Each stream has
// at least one page. An error is the last element. Later rounds and groups are fetched while the caller consumes a page.
func (r Reader) ScanPages(ctx context.Context, query *pb.QueryRequest, ids []series.StreamID, interval series.Interval) iter.Seq2[pagePart, error] {
	reportRead(ctx, query, ids)
	return func(yield func(pagePart, error) bool) {
		if err := interval.Validate(); err != nil {
			yield(pagePart{}, err)
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var started []startedGroup
		var unstarted []*cursor
		startedCount, startedBytes, streamBytes := 0, 0, 0 // streamBytes is twice the mean size of a stream in the last group.
		for ; startedCount < len(ids) || len(started) > 0; started[0], started = (startedGroup{}), started[1:] {
			for startedCount < len(ids) && len(started) < maxStartedGroups && startedBytes < budget.ScaleBatch(ctx, MaxReadAheadBytes) {
				if len(unstarted) == 0 && len(started) > 0 && streamBytes <= minPageBytes {
					break // The previous shared round still holds its memory.
				} else if len(unstarted) == 0 {
					var err error
					if unstarted, err = r.fetchSharedRound(ctx, query, ids[startedCount:], interval, streamBytes); err != nil {
						yield(pagePart{}, series.AsError(err))
						return
					}
				}
				group := r.startGroup(ctx, query, unstarted, startedCount, streamBytes)
				unstarted = unstarted[len(group.cursors):]
				started, startedCount, startedBytes = append(started, group), startedCount+len(group.cursors), startedBytes+group.expectedBytes
			}
			for round, err := range started[0].rounds {
				if err != nil {
					yield(pagePart{}, series.AsError(err))
					return
				}
				for index, part := range round {
					if round[index].Data = nil; !yield(part, nil) {
						return
					}
				}
			}
			groupBytes := 0
			for _, finished := range started[0].cursors {
				groupBytes += finished.receivedBytes
			}
			startedBytes, streamBytes = startedBytes-started[0].expectedBytes, 2*groupBytes/len(started[0].cursors)+1
		}
	}
}

// fetchSharedRound returns cursors for the first of ids. They have their first pages if they are many, and may be short.
func (r Reader) fetchSharedRound(ctx context.Context, query *pb.QueryRequest, ids []series.StreamID, interval series.Interval, streamBytes int,
) ([]*cursor, error) {
	rangeCount := r.RangeCount()
	if slices.IsSortedFunc(ids, func(a, b series.StreamID) int {
		return cmp.Compare(series.RangeOf(a, rangeCount), series.RangeOf(b, rangeCount))
	}) {
		return newCursors(ids, interval), nil // Each group has whole ranges.
	}
	cursors := newCursors(ids[:min(len(ids), budget.ScaleBatch(ctx, maxSharedStreamCount))], interval)
	if len(cursors) <= maxGroupStreamCount || streamBytes > minPageBytes {
		return cursors, nil
	}
	return cursors, r.fetchPages(ctx, query, cursors, budget.ScaleBatch(ctx, sharedRoundBytes)/len(cursors))
}

// startGroup starts the first of unstarted, which has the index start. streamBytes is their expected size, or 0 if that is unknown.
func (r Reader) startGroup(ctx context.Context, query *pb.QueryRequest, unstarted []*cursor, start, streamBytes int) startedGroup {
	count := min(max(roundBytes/max(streamBytes, 1), minGroupStreamCount), maxGroupStreamCount)
	count = min(budget.ScaleBatch(ctx, count), len(unstarted))
	pageBytes := max(budget.ScaleBatch(ctx, roundBytes)/count, minPageBytes)
	var delay time.Duration
	if streamBytes == 0 && !unstarted[0].isStarted && start+len(unstarted) > maxGroupStreamCount { // No shared round has preceded.
		count, pageBytes = min(budget.ScaleBatch(ctx, sortedGroupStreamCount), len(unstarted)), sortedPageBytes
		delay = sortedGroupDelay * time.Duration(start) / sortedGroupStreamCount
	}
	group := startedGroup{cursors: unstarted[:count], expectedBytes: count * pageBytes}
	if streamBytes > 0 {
		group.expectedBytes = count * min(streamBytes/2+1, pageBytes)
	}
	group.rounds = task.Prefetch(ctx, r.scheduler, func(yield func([]pagePart, error) bool) {
		if delay > 0 {
			r.scheduler.Sleep(ctx, delay)
		}
		cursors, selected := group.cursors, group.cursors
		if cursors[0].isStarted {
			selected = nil
		}
		for head := 0; head < len(cursors); {
			var err error
			if len(selected) > 0 {
				err = r.fetchPages(ctx, query, selected, pageBytes)
			}
			var round []pagePart
			for ; head < len(cursors) && err == nil; head++ {
				for len(cursors[head].pages) > 0 {
					round = append(round, pagePart{StreamIndex: start + head, Data: cursors[head].popPage()})
				}
				if cursors[head].remainder != nil {
					break
				}
			}
			if !yield(round, err) || err != nil {
				return
			}
			selected, pageBytes = selectRound(ctx, cursors, head)
		}
	})
	return group
}

// selectRound returns the cursor at head, which needs a page, and those for which to read ahead. The
// longer the streams have proved to be, the fewer are selected, and the larger are their pages.
func selectRound(ctx context.Context, cursors []*cursor, head int) (selected []*cursor, pageBytes int) {
	largestBytes, sharedBytes := 1, budget.ScaleBatch(ctx, roundBytes)
	for _, current := range cursors {
		largestBytes = max(largestBytes, current.receivedBytes)
	}
	maxUnfinishedCount := max(sharedBytes/(2*largestBytes), budget.ScaleBatch(ctx, minGroupStreamCount))
	unfinishedCount := 0
	for index := head; index < len(cursors) && unfinishedCount < maxUnfinishedCount; index++ {
		if current := cursors[index]; current.remainder != nil {
			if unfinishedCount++; current.bufferedBytes < roundBytes/minGroupStreamCount {
				selected = append(selected, current)
			}
		}
	}
	return selected, max(sharedBytes/max(len(selected), 1), minPageBytes)
}

// ConvertPages applies convert to each page of a scan.
func ConvertPages[T any](pages iter.Seq2[pagePart, error], convert func(*pb.Page) (T, error)) iter.Seq2[series.Part[T], error] {
	return func(yield func(series.Part[T], error) bool) {
		for page, err := range pages {
			part := series.Part[T]{StreamIndex: page.StreamIndex}
			if err == nil {
				part.Data, err = convert(page.Data)
				part.Warnings = pb.ToWarnings(page.Data.Warnings)
			}
			if !yield(part, err) || err != nil {
				return
			}
		}
	}
}

// CollectParts concatenates the parts of each stream.
func CollectParts[T any](parts iter.Seq2[series.Part[[]T], error], streamCount int) ([][]T, error) {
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
