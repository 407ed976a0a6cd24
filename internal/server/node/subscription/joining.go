package subscription

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/stamp"
)

const (
	liveBatchRanges = 1024
	// Each range then repeats the Log from the start of its batch, in mutations of few points, so a batch must be short.
	targetBatchPages = 8
)

// joinRanges offers all ranges to the sender. Those that are not live catch up first: the interrupted ones,
// and then the oldest. The progress of exactly these ranges is what a cursor of limited size records.
func (s *session) joinRanges(ctx context.Context, starts []rangeStart) error {
	behind, err := s.joinLiveRanges(ctx, starts)
	if err != nil {
		return err
	}
	if err := s.finishInterruptedCatchUps(ctx, behind); err != nil {
		return err
	}
	if behind, err = s.joinLiveRanges(ctx, behind); err != nil {
		return err
	}
	slices.SortStableFunc(behind, func(a, b rangeStart) int { return stamp.Compare(a.after, b.after) })
	return s.catchUpInBatches(ctx, behind)
}

// catchUpInBatches chooses the size of each batch from the pages that the previous one needed.
func (s *session) catchUpInBatches(ctx context.Context, starts []rangeStart) error {
	for rangeCount := min(targetBatchPages, s.Limits.BatchRanges); len(starts) > 0; {
		batch := starts[:min(rangeCount, len(starts))]
		starts = starts[len(batch):]
		s.offeredPageCount = 0
		if err := s.catchUp(ctx, batch); err != nil {
			return err
		}
		rangeCount = min(max(len(batch)*targetBatchPages/s.offeredPageCount, 1), s.Limits.BatchRanges)
	}
	return nil
}

// joinLiveRanges offers the ranges of which the Log has all undelivered changes. It returns the others.
func (s *session) joinLiveRanges(ctx context.Context, starts []rangeStart) (behind []rangeStart, _ error) {
	live, behind := s.Log.separateLiveRanges(starts)
	for batch := range slices.Chunk(live, liveBatchRanges) {
		listings, err := s.listRanges(ctx, s.Log.joinSnapshots, batch)
		if err != nil {
			return nil, err
		}
		var joining offer
		for _, listing := range listings {
			joining.groups = append(joining.groups, s.newRangeGroup(listing.after, listing))
		}
		if err := s.makeOffer(ctx, joining); err != nil {
			return nil, err
		}
	}
	return behind, nil
}

// finishInterruptedCatchUps advances each of starts that has a catch-up to the stamp of that catch-up.
func (s *session) finishInterruptedCatchUps(ctx context.Context, starts []rangeStart) error {
	for index, start := range starts {
		if start.interrupted == nil {
			continue
		}
		listings, err := s.listRanges(ctx, s.Log.catchUpSnapshots, []rangeStart{start})
		if err != nil {
			return err
		}
		scan := &rangeScan{rangeListing: listings[0], stamp: start.interrupted.stamp}
		if err := s.offerChanges(ctx, []*rangeScan{scan}); err != nil {
			return err
		}
		starts[index].after, starts[index].interrupted = scan.stamp, nil
	}
	return nil
}

// catchUp offers the changes of ranges up to a present stamp, and then the ranges. What it reads is
// newer than that stamp. That is harmless, because the sender then repeats the later mutations in order.
func (s *session) catchUp(ctx context.Context, starts []rangeStart) error {
	now, err := s.Log.takeStampWhenResumed(ctx, starts)
	if err != nil {
		return err
	}
	listings, err := s.listRanges(ctx, s.Log.catchUpSnapshots, starts)
	if err != nil {
		return err
	}
	scans := make([]*rangeScan, len(listings))
	for index, listing := range listings {
		scans[index] = &rangeScan{rangeListing: listing, stamp: now}
	}
	return s.offerChanges(ctx, scans)
}
