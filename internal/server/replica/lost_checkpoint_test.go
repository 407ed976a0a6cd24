package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

func TestDiskThatLostTheCheckpointOfItsFreedSpansForgetsThemAndIsRebuilt(t *testing.T) {
	for name, test := range map[string]struct {
		isDamaged, isLost bool
		freedRevision     int64
	}{
		"intact checkpoint":   {freedRevision: 1},
		"damaged checkpoint":  {freedRevision: 1, isDamaged: true, isLost: true},
		"outdated checkpoint": {freedRevision: 100, isLost: true},
	} {
		g, disk := &testGroup{t: t, state: cluster.NewState(1, 1)}, memfs.New()
		for _, id := range []cluster.ReplicaID{{Group: "a", Member: 1}, {Group: "a", Member: 2}} {
			g.state.Replicas[id] = &cluster.Replica{ID: id, GroupSize: 3}
		}
		require.NoError(t, g.openDisk(disk))
		directory, err := disk.Open()
		require.NoError(t, err)
		freed := &pb.FreedSpans{
			Journals: []*pb.ReplicationEntry{{Journal: journalID, Freed: []*pb.Span{{First: 1, Last: 5}}}},
			FreedBy:  &pb.StateVersion{ClusterId: 1, Revision: test.freedRevision},
		}
		require.NoError(t, vfs.PublishDurably(directory, "freed", segment.EncodeEnvelope("PHFR", freed)))
		if test.isDamaged {
			require.NoError(t, vfs.PublishDurably(directory, checkpointName, []byte("damaged")))
		}
		require.NoError(t, directory.Close())

		require.NoError(t, g.openDisk(disk), name)
		require.Equal(t, test.isLost, g.Snapshot().Replicas[firstMember.ID].Rebuilding, name)
		directory, err = disk.Open()
		require.NoError(t, err)
		freed, err = store.ReadFreedSpans(directory)
		require.NoError(t, err)
		require.Equal(t, test.isLost, len(freed.Journals) == 0, name)
	}
}
