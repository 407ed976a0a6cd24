package treeread

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/codec"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/series"
)

// OpenEmptyStream returns a reader of a stream without points.
func (s *StreamStore) OpenEmptyStream() *Reader { return &Reader{Store: s, Changes: NewOverlay(nil)} }

// BlockPart is Count consecutive points of a codec block, which has BlockCount. They follow its first SkipCount, and start at the time First.
type BlockPart struct {
	// Block is immutable and stays valid.
	Block                        []byte
	First                        int64
	Count, SkipCount, BlockCount int
}

// RawBlocks is Raw without decompression: each leaf that lies in interval, and that no other mutation overlaps, goes to emitBlock.
// With acceptsParts, so does one that crosses a bound of interval.
func (r *Reader) RawBlocks(ctx context.Context, interval series.Interval, acceptsParts bool,
	emitPoints func(series.Points) error, emitBlock func(BlockPart) error,
) error {
	if err := interval.Validate(); err != nil {
		return err
	}
	c := r.NewScanCursor(ctx, interval)
	defer c.Close()
	c.AcceptsBlocks, c.acceptsCrossingBlocks = true, acceptsParts
	return c.VisitPieces(interval.End, func(next *Piece) error {
		if next.Entry == nil {
			return emitPoints(next.Points)
		}
		part := BlockPart{Block: multirun.GetPreferredBlock(next.Block), First: next.First, Count: int(next.Count), BlockCount: int(next.Count)}
		if !c.containsEntry(next.Entry) {
			if err := part.clip(interval); err != nil || part.Count == 0 {
				return err
			}
		}
		return emitBlock(part)
	})
}

// clip decodes only the times, which takes a tenth of the time for the values.
func (p *BlockPart) clip(interval series.Interval) error {
	err := codec.VisitTimes(p.Block, func(times []int64) {
		end, _ := slices.BinarySearch(times, interval.End)
		p.SkipCount, _ = slices.BinarySearch(times[:end], interval.Start)
		if p.Count = end - p.SkipCount; p.Count > 0 {
			p.First = times[p.SkipCount]
		}
	})
	if err != nil {
		return series.Errorf(series.CodeDataLoss, "decode the times of the block at time %d: %v", p.First, err)
	}
	return nil
}
