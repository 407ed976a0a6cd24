package query

import (
	"context"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/codec"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/series"
)

// The memory of a conflict, and of each of its runs.
const (
	conflictBytes    = 160
	conflictRunBytes = 40
)

func (b *pageBuilder) addConflict(conflict series.Conflict) error {
	err := b.reserve(conflict.Start, conflictBytes+len(conflict.Runs)*conflictRunBytes)
	if err == nil {
		b.page.Conflicts = append(b.page.Conflicts, pb.NewConflict(conflict))
	}
	return err
}

// addRun sends the points of one run. The page also ends at its deadline if it has passed only other runs.
func (b *pageBuilder) addRun(ctx context.Context, request *pb.QueryRequest_Raw) error {
	if len(request.Run) != len(series.RunID{}) {
		return series.Errorf(series.CodeInvalid, "run has %d bytes, expected %d", len(request.Run), len(series.RunID{}))
	}
	b.page.IsRunSelected = true
	var pending series.Points
	sendPending := func() {
		if len(pending.Times) == 0 {
			return
		}
		chunk := &pb.Chunk{Count: uint32(len(pending.Times))}
		if request.AcceptsBlocks {
			chunk.Block = codec.Append(nil, pending.Times, pending.Values)
		} else {
			chunk = pb.NewColumnChunk(pending)
		}
		b.page.Chunks, pending = append(b.page.Chunks, chunk), pending.Slice(0, 0)
		b.remainingBytes -= chunkOverheadBytes + chunk.SizeVT()
	}
	defer sendPending()
	return b.reader.WithReadAhead(b.remainingBytes/typicalStoredPointBytes).RawVersions(ctx, b.interval, func(rest multirun.Points) error {
		for len(rest.Times) > 0 {
			if err := b.reserve(rest.Times[0], 0); err != nil {
				return err
			}
			count, _ := rest.MeasurePrefix(minBlockPoints - len(pending.Times))
			rest.Slice(0, count).AppendRunTo(&pending, series.RunID(request.Run))
			if _, rest = rest.Split(count); len(pending.Times) == minBlockPoints {
				sendPending()
			}
		}
		return nil
	})
}
