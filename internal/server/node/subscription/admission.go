package subscription

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const (
	// Ranges become live in batches, so that the Log still has what each batch missed meanwhile.
	catchUpBatchRanges = 32
	liveBatchRanges    = 1024
	maxConcurrentReads = 32
)

// rangeListing is the streams of a range that concern a subscriber, at some moment after its start.
type rangeListing struct {
	rangeStart
	// The subscriber has the changes up to the version since.
	since    tree.Version
	selected []series.Stream
	// deleted holds the other streams that the subscriber may have, and that were deleted after since.
	deleted []series.Stream
}

// admitRanges offers all ranges to the sender. Those in behind catch up first.
func (s *session) admitRanges(ctx context.Context, live, behind []rangeStart) error {
	for starts := range slices.Chunk(live, liveBatchRanges) {
		listings, err := s.listRanges(ctx, starts)
		if err != nil {
			return err
		}
		var joining offer
		for _, listing := range listings {
			joining.groups = append(joining.groups, newRangeGroup(listing.after, listing))
		}
		if err := s.makeOffer(ctx, joining); err != nil {
			return err
		}
	}
	for starts := range slices.Chunk(behind, catchUpBatchRanges) {
		if err := s.catchUp(ctx, starts); err != nil {
			return err
		}
	}
	return nil
}

// catchUp offers the changes of ranges up to a present stamp, and then the ranges. What it reads is
// newer than that stamp. That is harmless, because the sender then repeats the later mutations in order.
func (s *session) catchUp(ctx context.Context, starts []rangeStart) error {
	position, err := s.Log.takeStampWhenResumed(ctx, starts)
	if err != nil {
		return err
	}
	listings, err := s.listRanges(ctx, starts)
	if err != nil {
		return err
	}
	if err := s.offerChangedIntervals(ctx, listings); err != nil {
		return err
	}
	var joining offer
	for _, listing := range listings {
		for _, stream := range listing.deleted {
			joining.changes = append(joining.changes, newStreamDeletion(newStreamMessage(stream)))
		}
		joining.groups = append(joining.groups, newRangeGroup(position, listing))
	}
	return s.makeOffer(ctx, joining)
}

func (s *session) listRanges(ctx context.Context, starts []rangeStart) ([]*rangeListing, error) {
	indexes := make([]uint32, len(starts))
	for position, start := range starts {
		indexes[position] = start.Range
	}
	states, release, err := s.Source.SnapshotRanges(ctx, indexes)
	if err != nil {
		return nil, err
	}
	defer release()
	listings := make([]*rangeListing, len(starts))
	err = s.Scheduler.ForEach(ctx, len(starts), maxConcurrentReads, func(ctx context.Context, position int) (err error) {
		listings[position], err = s.listRange(ctx, starts[position], states[position])
		return err
	})
	return listings, err
}

func (s *session) listRange(ctx context.Context, start rangeStart, state tree.RangeState) (_ *rangeListing, err error) {
	listing := &rangeListing{rangeStart: start}
	if state, err = state.LoadIdentities(ctx); err != nil {
		return nil, err
	}
	if listing.since, err = s.Trees.ResolveStamp(ctx, state.Root, start.after); err != nil {
		return nil, err
	}
	if listing.selected, err = s.Trees.ListStreams(ctx, state, s.selection.matches); err != nil {
		return nil, err
	}
	deleted, err := s.Trees.ListDeletedStreams(ctx, state, listing.since)
	if len(deleted) > 0 {
		selected := indexStreams(listing.selected)
		listing.deleted = slices.DeleteFunc(deleted, func(stream series.Stream) bool {
			return selected[stream.ID] != nil || !s.selection.mayHaveMatched(stream)
		})
	}
	return listing, err
}

// loadStoredMetadata replaces each of streams that exists by its stored metadata.
func (s *session) loadStoredMetadata(ctx context.Context, streams []series.Stream) error {
	ids := series.ListIDs(streams)
	states, release, err := s.Source.SnapshotStreams(ctx, ids)
	if err != nil {
		return err
	}
	defer release()
	return s.Scheduler.ForEach(ctx, len(ids), maxConcurrentReads, func(ctx context.Context, index int) error {
		var stored series.Stream
		reader, err := s.Trees.OpenStream(ctx, states[index], ids[index])
		if err == nil {
			stored, err = reader.Stream(ctx)
		}
		if series.HasCode(err, series.CodeNotFound) {
			return nil
		}
		streams[index] = stored
		return err
	})
}
