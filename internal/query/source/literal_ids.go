package source

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/series"
)

const literalIDVersion = 5

// CheckLiteralIDs is for IDs that were derived as in release 0.4.0. It fails with series.CodeInvalid if one of them has no stream,
// but is the series.LiteralID of an existing name of the form KEY::REST or NAME@UUID. A query of that ID would find no points.
// It searches all ranges if a stream is unknown.
func (r Reader) CheckLiteralIDs(ctx context.Context, ids []series.StreamID) error {
	if !r.SupportsPlacementKeys() {
		return nil
	}
	ids = slices.DeleteFunc(slices.Clone(ids), func(id series.StreamID) bool { return id.Version() != literalIDVersion })
	stored, err := r.DescribeStored(ctx, ids)
	var unknownIDs [][]byte
	for index, stream := range stored {
		if stream == nil {
			unknownIDs = append(unknownIDs, ids[index][:])
		}
	}
	if len(unknownIDs) == 0 {
		return err
	}
	streams, _, err := r.ListStreams(ctx, series.StreamFilter{}, 1, ListOptions{literalIDs: unknownIDs})
	if len(streams) == 0 {
		return err
	}
	return series.Errorf(series.CodeInvalid, "stream %q has the ID %s, but the client has derived %s as release 0.4.0 did; upgrade the client, or use the name",
		streams[0].Name, streams[0].ID, series.LiteralID(streams[0].Name))
}
