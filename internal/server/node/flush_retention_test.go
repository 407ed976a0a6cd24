package node

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
)

func TestFlushRetentionLastsWhileTheJournalHasSpace(t *testing.T) {
	const quotaBytes = 1000 << 20
	for name, test := range map[string]struct {
		usedPercent, freePercent, growthPercent int64
		hasFillingMember, isEnded               bool
	}{
		"a slow group below 80%":      {usedPercent: 79, freePercent: 5, growthPercent: 1},
		"a slow group at 80%":         {usedPercent: 81, isEnded: true},
		"a fast group with time left": {usedPercent: 55, growthPercent: 30},
		"a fast group without":        {usedPercent: 60, growthPercent: 30, isEnded: true},
		"any group below a third":     {usedPercent: 30, growthPercent: 90},
		"the disk or the log fills":   {usedPercent: 40, freePercent: 3, isEnded: true},
		"it fills in a fast group":    {usedPercent: 40, freePercent: 22, growthPercent: 20, isEnded: true},
		"a smaller replica fills":     {usedPercent: 10, hasFillingMember: true, isEnded: true},
	} {
		usage := &pb.JournalUsage{UsedBytes: test.usedPercent * quotaBytes / 100, QuotaBytes: quotaBytes, FreeDirectoryBytes: cmp.Or(test.freePercent, 100) * quotaBytes / 100}
		cause := findNeedForRelease(cluster.NewState(1, 1), new(cluster.Journal), usage, test.growthPercent*quotaBytes/100, test.hasFillingMember)
		require.Equal(t, test.isEnded, cause != "", "%s: %q", name, cause)
	}
	require.Empty(t, findNeedForRelease(cluster.NewState(1, 1), new(cluster.Journal), nil, 0, false))
}

func TestGrowthMeterOmitsTheChangeToAnotherReplica(t *testing.T) {
	var meter growthMeter
	var usedBytes int64
	for index := range 100 {
		if usedBytes += 10; index == 50 {
			usedBytes += 1 << 30
		}
		actual := meter.addSample(&pb.JournalUsage{UsedBytes: usedBytes})
		if expected := 10 * float64(releaseTime/retentionCheckInterval); index >= 20 {
			require.InEpsilon(t, expected, actual, 0.1)
		}
	}
}

func TestRetainedFlushesCauseNoFlush(t *testing.T) {
	usage := &pb.JournalUsage{UsedBytes: 11 << 30, QuotaBytes: 14 << 30, WriterCount: 32, DirectoryPercent: 80}
	for ownBytes, expected := range map[int64]bool{16 << 20: false, 100 << 20: true} {
		pressure := protocol.GetPressure(estimateUnflushedUsage(usage, ownBytes), ownBytes)
		require.Equal(t, expected, pressure.IsFlushDue(admission.FlushWatermark, 0), "ownBytes=%d", ownBytes)
	}
}
