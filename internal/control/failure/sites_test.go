package failure

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestSilentSiteWithMostNodesOfAGroupIsSealedWithoutTheTimeout(t *testing.T) {
	const siteNodeCount = 6
	for silentCount, expected := range map[uint64]journalIDs{
		siteNodeCount:     {1, 2, 3, 4, 5, 6},
		siteNodeCount - 1: nil, // As on saturated hosts, most nodes share the silence.
		siteNodeCount + 2: nil,
	} {
		f := newTestFleet(siteNodeCount + 2)
		f.State, f.Detector = f.State.Clone(), Detector{}
		for id, journal := range f.State.Journals {
			journal.Location = cluster.Location(fmt.Sprintf("site%d/rack/%s", (id-1)/siteNodeCount, journal.Location))
		}
		f.observeFor(5*time.Second, func(*pb.WriterLag, int, time.Duration) {})
		sealed, _ := f.observeFor(maxSilence+20*ms, func(lag *pb.WriterLag, _ int, elapsed time.Duration) {
			if lag.Journal <= silentCount {
				lag.Current, lag.Overdue = int64(elapsed), int64(elapsed)
			}
		})
		require.Equal(t, expected, sealed, "silentCount=%d", silentCount)
	}
}
