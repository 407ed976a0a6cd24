package producer

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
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

// BenchmarkLossOfASite is what each collector with one placement key computes before it can dial its successor.
func BenchmarkLossOfASite(b *testing.B) {
	const rangeCount, ownerCount = 16384, 32
	makeUpdate := func(epoch uint64) *pb.RouteUpdate {
		update := &pb.RouteUpdate{}
		for index := range ownerCount {
			update.Owners = append(update.Owners, &pb.OwnerRoutes{Address: fmt.Sprintf("10.0.%d.%d:8420", epoch, index)})
		}
		for rangeID, draw := range rand.New(rand.NewPCG(epoch, 0)).Perm(rangeCount) {
			owner := update.Owners[draw%ownerCount]
			owner.Ranges, owner.Epochs = append(owner.Ranges, uint32(rangeID)), append(owner.Epochs, epoch)
		}
		return update
	}
	before, err := NewUnassignedTable(rangeCount).Merge(makeUpdate(1))
	require.NoError(b, err)
	update, layout := makeUpdate(2), NewLayout([]series.Stream{series.Named("a")}, rangeCount)
	for b.Loop() {
		queue := New(Config{}, before)
		queue.Submit(time.Unix(1, 0), encodeFrame(queue.GetRouting(), layout, 0))
		after, err := before.Merge(update)
		require.NoError(b, err)
		queue.SetRoutes(time.Unix(2, 0), after)
	}
}
