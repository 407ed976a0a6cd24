package producer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
)

func TestMergeCopiesOnlyTheChangedChunksAndTracksTheOwners(t *testing.T) {
	const rangeID = routesPerChunk + 1
	assignRange := func(table *RouteTable, address string, epoch uint64) *RouteTable {
		merged, err := table.Merge(&pb.RouteUpdate{Owners: []*pb.OwnerRoutes{{Address: address, Ranges: []uint32{rangeID}, Epochs: []uint64{epoch}}}})
		require.NoError(t, err)
		return merged
	}
	first := assignRange(NewUnassignedTable(rangeID+1), "a", 1)
	second := assignRange(first, "b", 2)
	require.Same(t, second, assignRange(second, "a", 1))
	require.Same(t, first.chunks[0], second.chunks[0])
	require.Equal(t, []uint32{rangeID}, second.listChangedRanges(first))
	for expected, table := range map[string]*RouteTable{"a": first, "b": second} {
		require.Equal(t, expected, table.GetRoute(rangeID).Owner.Address)
		require.Equal(t, []*Owner{{Address: expected}}, table.ListOwners())
	}
}
