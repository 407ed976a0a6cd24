package treeread

import (
	"context"

	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/series"
)

// OpenEmptyStream returns a reader of a stream without points.
func (s *StreamStore) OpenEmptyStream() *Reader { return &Reader{Store: s, Changes: NewOverlay(nil)} }

// RawBlocks is Raw without decompression: each leaf that lies in interval, and
// that no other mutation overlaps, goes to emitBlock as a codec block of count
// points starting at the time first. A block is immutable and stays valid.
func (r *Reader) RawBlocks(ctx context.Context, interval series.Interval,
	emitPoints func(series.Points) error, emitBlock func(first int64, count int, block []byte) error,
) error {
	if err := interval.Validate(); err != nil {
		return err
	}
	c := r.NewScanCursor(ctx, interval)
	defer c.Close()
	c.AcceptsBlocks = true
	return c.VisitPieces(interval.End, func(next *Piece) error {
		if next.Entry != nil {
			return emitBlock(next.First, int(next.Count), multirun.GetPreferredBlock(next.Block))
		}
		return emitPoints(next.Points)
	})
}
