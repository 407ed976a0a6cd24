package node

import (
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

func TestNodeThatHasNotSeenTheFinalizationCapturesNoRoot(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		stale := f.configStore.Snapshot().Clone()
		stale.FormatVersion = cluster.FormatVersion1
		f.configStore.mutex.Lock()
		f.configStore.state = stale
		f.configStore.mutex.Unlock()

		_, err := f.node.CaptureRanges(t.Context(), &pb.CaptureRangesRequest{Ranges: []uint32{0}})
		requireCode(t, series.CodeUnavailable, err)
	})
}
