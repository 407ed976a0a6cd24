package group

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/marks"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
)

// ReadMarks returns the marks of the first pending slice of base. It needs format version 4.
func (r *SliceReader) ReadMarks(ctx context.Context, state *cluster.State, base *cluster.Range) (marks.Table, error) {
	cursor := protocol.NewSliceCursor(base)
	if cursor.IsDone() {
		return marks.Table{}, nil
	}
	cursor.Filter = &pb.SliceFilter{SelectsMarks: true}
	response, err := r.filterSlice(ctx, state, cursor)
	if err != nil {
		return marks.Table{}, err
	}
	end := cluster.Position{Epoch: base.Pending[0].Epoch, Sequence: base.Pending[0].End}
	return marks.AppendEncoded(marks.Table{}, slices.Concat(response.Blocks...), end), nil
}
