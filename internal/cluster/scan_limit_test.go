package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestScansOfOtherCallersLeaveOneToEachCaller(t *testing.T) {
	state := NewState(1, 1)
	createScan := func(callerNumber int) error {
		added := &Snapshot{Snapshot: series.Snapshot{Name: series.FormatScanSnapshotName(time.Unix(1e9, 0), uint32(len(state.Snapshots)), fmt.Sprint("token:", callerNumber))}}
		err := state.checkSnapshotLimits(added, true)
		if err == nil {
			state.Snapshots[added.Name] = added
		}
		return err
	}
	for index := range MaxScanSnapshots {
		require.NoError(t, createScan(index/MaxOwnedScans))
	}
	for callerNumber := 100; callerNumber < 180; callerNumber++ {
		require.NoError(t, createScan(callerNumber))
		require.True(t, series.HasCode(createScan(callerNumber), series.CodeTooLarge))
	}
	require.True(t, series.HasCode(createScan(180), series.CodeTooLarge), "the number of scans is bounded")
}
