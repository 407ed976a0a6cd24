package tree

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

func TestCostOfTagUpdatesIsLinear(t *testing.T) {
	const updateCount, maxBytesPerUpdate = 4000, 8 << 10
	// The owner has one delta, and a replay has one for each block.
	for _, updatesPerDelta := range []int{updateCount, 4} {
		r, stream := newTestRange(t, tinyShape), series.Named("a")
		allocatedBytes := journaltest.MeasureAllocatedBytes(func() {
			for index := 1; index <= updateCount; index++ {
				stream.Tags = map[string]string{strconv.Itoa(index): "x"}
				r.getBuffer(stream.ID).UpdateTags(stream)
				if index%updatesPerDelta == 0 {
					r.takeBuffers(true)
				}
			}
			r.flush(Maintenance{})
		})
		require.Less(t, allocatedBytes, updateCount*maxBytesPerUpdate, "updatesPerDelta=%d", updatesPerDelta)
		streams, err := r.store.ListStreams(t.Context(), r.getSnapshot(), treeread.AcceptAllStreams)
		require.NoError(t, err)
		require.Len(t, streams[0].Tags, updateCount)
	}
}
