package store

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

// These limits bound the memory of all filtered reads to about 500 MiB. Large results
// and large blocks have their own limits, so that a short query never waits for them.
const (
	maxSmallResults  = 32
	maxLargeResults  = 8
	largeResultBytes = 128 << 10
	maxSmallInputs   = 16
	maxLargeInputs   = 3
	largeInputBytes  = 4 << 20
	// A filtered read has one worker for each bytesPerWorker of the result of one stream. With more, a
	// read for a small result would load segments that it then discards.
	bytesPerWorker   = 8 << 10
	maxFilterWorkers = 8
	// A rewrite takes about as long as extractionsPerRewrite reads of all records of its segment.
	extractionsPerRewrite = 8
)

var errReleased = errors.New("the range has released a part of the slice")

// sizedSemaphore admits small and large operations separately.
type sizedSemaphore struct {
	small, large task.Semaphore
	largeBytes   int64
}

func (s sizedSemaphore) acquire(ctx context.Context, sizeBytes int64) (release func(), _ error) {
	tokens := s.small
	if sizeBytes >= s.largeBytes {
		tokens = s.large
	}
	if !tokens.AcquireUnlessDone(ctx) {
		return nil, ctx.Err()
	}
	return tokens.Release, nil
}

// filterTokens admits the filtered reads, and their loads of one segment.
type filterTokens struct {
	results, inputs sizedSemaphore
	// marks admits the reads for which resent writes wait. A query can hold its token for the rewrites of several segments.
	marks sizedSemaphore
}

func newFilterTokens(scheduler task.Scheduler) filterTokens {
	newSemaphore := scheduler.NewSemaphore
	return filterTokens{
		results: sizedSemaphore{newSemaphore(maxSmallResults), newSemaphore(maxLargeResults), largeResultBytes},
		inputs:  sizedSemaphore{newSemaphore(maxSmallInputs), newSemaphore(maxLargeInputs), largeInputBytes},
		marks:   sizedSemaphore{newSemaphore(maxSmallResults), newSemaphore(maxLargeResults), largeResultBytes},
	}
}

// FilterSlice is ReadSlice for a request with a filter. It never takes a released segment for an empty one.
func (s *Store) FilterSlice(ctx context.Context, request *pb.ReadSliceRequest) (*pb.ReadSliceResponse, error) {
	filter, err := segment.NewFilter(request.Filter)
	if err != nil {
		return nil, err
	}
	tokens := s.filterTokens.results
	if request.Filter.SelectsMarks {
		tokens = s.filterTokens.marks
	}
	release, err := tokens.acquire(ctx, request.Filter.MaxBytes)
	if err != nil {
		return nil, err
	}
	defer release()
	read := &filteredRead{
		store: s, journal: cluster.JournalID(request.Journal), requested: span.FromMessage(request.Span),
		key: cluster.RangeEpoch{Range: request.Range, Epoch: request.Epoch}, filter: filter, needsMarks: request.Filter.SelectsMarks,
	}
	workerCount := 1
	if len(request.Filter.Stream) > 0 || read.needsMarks { // Identities need their blocks in order.
		streamCount := int64(max(len(filter.ListStreams()), 1))
		workerCount = int(min(max(request.Filter.MaxBytes/streamCount/bytesPerWorker, 1), maxFilterWorkers))
	}
	err = read.run(ctx, workerCount)
	result := new(pb.FilterResult)
	response := &pb.ReadSliceResponse{Span: request.Span, FilterResult: result}
	switch {
	case err == nil:
		response.Blocks, response.FilterResult = filter.GetResult()
		response.FilterResult.EmptySlices = s.findEmptySlices(ctx, read.journal, request.Filter.ProbedSlices)
	case errors.Is(err, errReleased):
		result.Status = pb.FilterResult_STATUS_RELEASED
	case errors.Is(err, segment.ErrResultTooLarge):
		result.Status = pb.FilterResult_STATUS_TOO_LARGE
	default:
		return nil, err
	}
	return response, nil
}

// filteredRead is one call of FilterSlice.
type filteredRead struct {
	store      *Store
	journal    cluster.JournalID
	key        cluster.RangeEpoch
	requested  span.Span
	needsMarks bool

	filterMutex sync.Mutex
	filter      segment.Filter
}

// run passes the blocks that the filter needs to it.
func (r *filteredRead) run(ctx context.Context, workerCount int) error {
	segments, err := r.listSegments()
	if err != nil {
		return err
	}
	err = r.readSegments(ctx, segments, workerCount)
	if err != nil {
		// A segment may have been freed during the read.
		_, listError := r.listSegments()
		return errors.Join(err, listError)
	}
	return nil
}

// listSegments returns the segments of the requested span that are not freed, or errReleased.
func (r *filteredRead) listSegments() (segments []*storedSegment, _ error) {
	s := r.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	j, err := s.findSliceJournal(r.journal, r.requested)
	if err != nil && r.hasFlushed(r.requested.First) {
		return nil, errReleased
	}
	if err != nil {
		return nil, err
	}
	for sequence := r.requested.First; sequence <= r.requested.Last; {
		if freed, isFreed := j.freed.Find(sequence); isFreed {
			// s.releaseState is at least as new as the one that justified the free. So if the
			// range has not flushed these records, their segments did not cover it.
			if r.hasFlushed(sequence) {
				return nil, errReleased
			}
			sequence = freed.Last + 1
			continue
		}
		stored := j.findSegment(sequence)
		if stored == nil {
			return nil, s.newMissingSegmentError(r.journal, sequence)
		}
		segments = append(segments, stored)
		sequence = stored.last + 1
	}
	return segments, nil
}

// hasFlushed requires the mutex of the store.
func (r *filteredRead) hasFlushed(sequence uint64) bool {
	return len(r.store.releaseState.SkipReleased([]cluster.RangeEpoch{r.key}, sequence)) == 0
}

func (r *filteredRead) readSegments(ctx context.Context, segments []*storedSegment, workerCount int) error {
	var covering []*storedSegment
	var summaries []segment.BlockSummary
	identities := map[uint64]blockIdentity{}
	for _, stored := range segments {
		summary, isCovered, err := r.loadSummary(ctx, stored, identities)
		if err != nil {
			return err
		}
		if isCovered {
			covering, summaries = append(covering, stored), append(summaries, summary)
		}
	}
	order := r.filter.OrderBlocks(summaries)
	return r.store.config.Scheduler.ForEach(ctx, len(order), workerCount, func(ctx context.Context, position int) error {
		index := order[position]
		if ctx.Err() != nil || !r.needsBlock(summaries[index]) {
			return ctx.Err()
		}
		return r.readSegment(ctx, covering[index])
	})
}

// blockIdentity is what segments with one segment.Directory.IdentityDigest have in common for a key.
type blockIdentity struct {
	isCovered bool
	digest    uint64
}

// loadSummary is Store.loadSummary, but avoids most reads of evicted indexes, because an outage leaves thousands in a slice.
// It can then return the interval of the whole segment, or omit a block that the filter does not need.
func (r *filteredRead) loadSummary(ctx context.Context, stored *storedSegment, identities map[uint64]blockIdentity,
) (_ segment.BlockSummary, isCovered bool, _ error) {
	r.store.mutex.Lock()
	directory, isEvicted := stored.directory, stored.isIndexEvicted()
	r.store.mutex.Unlock()
	if !isEvicted || r.needsMarks {
		return r.store.loadSummary(ctx, stored, r.key)
	}
	if !r.needsBlock(segment.BlockSummary{Interval: directory.Interval}) {
		return segment.BlockSummary{}, false, nil
	}
	if identity, isKnown := identities[directory.IdentityDigest]; isKnown {
		return segment.BlockSummary{Interval: directory.Interval, IdentityDigest: identity.digest}, identity.isCovered, nil
	}
	summary, isCovered, err := r.store.loadSummary(ctx, stored, r.key)
	identities[directory.IdentityDigest] = blockIdentity{isCovered, summary.IdentityDigest}
	return summary, isCovered, err
}

func (r *filteredRead) readSegment(ctx context.Context, stored *storedSegment) error {
	s := r.store
	s.mutex.Lock()
	hasFile, outline, logged, last := stored.directory != nil, stored.outline, stored.records, stored.last
	isReadable, mayRewrite := stored.isComplete() && !stored.isRemoved, stored.awaitsRewrite()
	s.mutex.Unlock()
	if !isReadable {
		return s.newMissingSegmentError(r.journal, stored.first)
	}
	if !hasFile {
		return r.readRecords(ctx, stored, r.selectRecords(outline, logged), mayRewrite)
	}
	located, err := s.locateBlock(stored, r.key, true)
	index := located.index
	if err != nil || !index.Covers(r.key) || !r.needsBlock(index.GetSummary(r.key)) {
		return err
	}
	return s.readStreams(ctx, stored, located, r.key, r.filter.ListStreams(), func(block []byte) error {
		return r.addBlock(block, last, index.GetSummary(r.key).IdentityDigest)
	})
}

// readRecords extracts blocks from some records of a segment, in a small fraction of the time of its rewrite.
// But each query repeats that work, so all queries share the rewrite if many records are evicted, or once they have spent its cost.
func (r *filteredRead) readRecords(ctx context.Context, stored *storedSegment, logged []loggedRecord, mayRewrite bool) error {
	var selectedBytes, evictedBytes int64
	for _, record := range logged {
		selectedBytes += record.entry.SizeBytes
		if record.cached == nil {
			evictedBytes += record.entry.SizeBytes
		}
	}
	r.store.mutex.Lock()
	stored.extractedBytes += selectedBytes
	isRewriteCheaper := stored.extractedBytes > extractionsPerRewrite*stored.size
	r.store.mutex.Unlock()
	if mayRewrite && (evictedBytes >= largeInputBytes || isRewriteCheaper) {
		if err := r.store.rewrite(ctx, stored); err != nil {
			return err
		}
		return r.readSegment(ctx, stored)
	}
	release, err := r.store.filterTokens.inputs.acquire(ctx, evictedBytes)
	if err != nil {
		return err
	}
	defer release()
	records, err := r.store.loadRecords(stored, logged)
	if err != nil {
		return series.Errorf(series.CodeUnavailable, "read %s: %v", stored.getFileName(), err)
	}
	remaining := r.requested
	isRemaining := func(record *pb.Record) bool {
		return record.Sequence >= remaining.First && record.Sequence <= remaining.Last
	}
	for slices.ContainsFunc(records, isRemaining) {
		block, last, err := segment.ExtractBlock(records, r.key, remaining, r.filter.ListStreams()...)
		if err != nil {
			return series.Errorf(series.CodeDataLoss, "read %s: %v", stored.getFileName(), err)
		}
		if err := r.addBlock(block, last, 0); err != nil {
			return err
		}
		remaining.First = last + 1
	}
	return nil
}

func (r *filteredRead) needsBlock(summary segment.BlockSummary) bool {
	r.filterMutex.Lock()
	defer r.filterMutex.Unlock()
	return r.filter.NeedsBlock(summary)
}

// selectRecords takes all records of a segment.
func (r *filteredRead) selectRecords(outline *segment.Outline, logged []loggedRecord) (selected []loggedRecord) {
	r.filterMutex.Lock()
	defer r.filterMutex.Unlock()
	for index, record := range logged {
		if r.filter.NeedsRecord(outline, index) {
			selected = append(selected, record)
		}
	}
	return selected
}

func (r *filteredRead) addBlock(block []byte, sequence, identityDigest uint64) error {
	r.filterMutex.Lock()
	defer r.filterMutex.Unlock()
	return r.filter.AddBlock(block, sequence, identityDigest)
}
