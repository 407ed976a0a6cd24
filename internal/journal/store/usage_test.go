package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/platform/admission"
)

func TestWritersFlushBeforeTheLogLimitOfALargeQuota(t *testing.T) {
	const quotaBytes, writerCount = 100 << 30, 64
	for loggedBytes, expected := range map[int64]bool{protocol.MaxLoggedBytes / 100 * 49: false, protocol.MaxLoggedBytes / 3 * 2: true} {
		s := &Store{
			quotaBytes: quotaBytes, maxStoredBytes: quotaBytes, diskBytes: quotaBytes, writerCount: writerCount,
			journalIndex: journalIndex{log: new(sharedlog.Log), usedBytes: loggedBytes, loggedBytes: loggedBytes},
		}
		require.Equal(t, expected, protocol.GetPressure(s.getUsage(), loggedBytes/writerCount).IsFlushDue(admission.FlushWatermark, 0))
	}
}
