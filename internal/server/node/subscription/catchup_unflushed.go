package subscription

import (
	"context"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// maxUnflushedBytes bounds the deltas that one batch of ranges holds while it is sent.
const maxUnflushedBytes = 16 << 20

// offerUnflushed continues through a takeover without its replay. If the subscriber has all of a range's root, it offers
// the end of the pending slices, and the buffers. It returns the ranges for which that is impossible or too large.
func (s *session) offerUnflushed(ctx context.Context, listings []*rangeListing) (remaining []*rangeListing, _ error) {
	states := make([]*tree.RangeState, len(listings))
	_ = s.Scheduler.ForEach(ctx, len(listings), maxConcurrentReads, func(ctx context.Context, index int) error {
		states[index] = s.tryReadUnflushed(ctx, listings[index], maxUnflushedBytes/len(listings))
		return nil
	})
	output := offerWriter{session: s}
	for index, listing := range listings {
		if states[index] == nil {
			remaining = append(remaining, listing)
			continue
		}
		for _, stream := range listing.selected {
			message := newStreamMessage(stream)
			for _, delta := range states[index].Deltas[stream.ID] {
				if err := output.writeDelta(ctx, message, delta); err != nil {
					return nil, err
				}
			}
		}
	}
	return remaining, output.flush(ctx)
}

// tryReadUnflushed returns nil after any failure, because the changed intervals do not depend on it.
func (s *session) tryReadUnflushed(ctx context.Context, listing *rangeListing, maxBytes int) *tree.RangeState {
	if !listing.hasPending || len(listing.selected) == 0 {
		return nil
	}
	state, err := s.Source.ReadUnflushed(ctx, series.ListIDs(listing.selected), listing.position, maxBytes)
	if err != nil {
		return nil
	}
	if version, err := tree.GetVersion(state.Root); err != nil || version != listing.since {
		return nil
	}
	return &state
}

// offerWriter collects changes into offers of about one response.
type offerWriter struct {
	session   *session
	changes   []streamChange
	sizeBytes int
}

func (w *offerWriter) add(change streamChange) {
	w.changes = append(w.changes, change)
	w.sizeBytes += len(change.mutation.Points) + mutationBytes
}

func (w *offerWriter) flush(ctx context.Context) error {
	changes := w.changes
	w.changes, w.sizeBytes = nil, 0
	if len(changes) == 0 {
		return nil
	}
	return w.session.makeOffer(ctx, offer{changes: changes})
}

func (w *offerWriter) writeDelta(ctx context.Context, stream *pb.Stream, delta memtable.Delta) (err error) {
	if delta.DeletesStream() {
		w.add(newStreamDeletion(stream))
	}
	var points series.Points
	chunks, deletions := delta.Chunks(), delta.Deletions()
	for index := 0; index <= len(chunks) && err == nil; index++ {
		for ; len(deletions) > 0 && deletions[0].ChunkCount <= index; deletions = deletions[1:] {
			w.add(newIntervalDeletion(stream, deletions[0].Interval))
		}
		if index == len(chunks) {
			points = delta.DecodeTail()
		} else if points, err = chunks[index].Decode(points); err != nil {
			return err
		}
		if len(points.Times) > 0 {
			w.add(newWrite(stream, points))
		}
		if w.sizeBytes >= fullResponseBytes {
			err = w.flush(ctx)
		}
	}
	return err
}
