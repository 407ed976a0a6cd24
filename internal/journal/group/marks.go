package group

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/dedup"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
)

// ReadMarks returns the marks of the first pending slice of base.
func (r *SliceReader) ReadMarks(ctx context.Context, state *cluster.State, base *cluster.Range) (dedup.Table, error) {
	cursor := protocol.NewSliceCursor(base)
	if r.isEmpty(base) {
		return dedup.Table{}, nil
	}
	cursor.Filter = &pb.SliceFilter{SelectsMarks: true}
	response, err := r.filterSlice(ctx, state, cursor)
	if err != nil {
		return dedup.Table{}, err
	}
	end := cluster.Position{Epoch: base.Pending[0].Epoch, Sequence: base.Pending[0].End}
	var table dedup.Table
	table.AddSummaries(slices.Concat(response.Blocks...), end)
	return table, nil
}
