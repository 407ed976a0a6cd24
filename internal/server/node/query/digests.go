package query

import (
	"context"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/summary"
)

func (b *pageBuilder) addTimeDigests(ctx context.Context, width int64) error {
	columns := new(pb.WindowColumns)
	b.page.Windows = columns
	return b.reader.TimeDigests(ctx, b.interval, width, b.remainingBytes/windowBytes, func(window summary.WindowDigest) error {
		err := b.reserve(window.Start, windowBytes)
		if err == nil {
			columns.Start, columns.Count = append(columns.Start, window.Start), append(columns.Count, window.Count)
			columns.TimeDigest = append(columns.TimeDigest, uint64(window.Digest))
		}
		return err
	})
}
