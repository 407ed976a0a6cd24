package flush

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
)

func TestFlushesDoNotPauseWhileTheJournalIsNearlyFull(t *testing.T) {
	const stepCount, stepDuration = 4, 5 * time.Millisecond
	for usedPercent, expectsPause := range map[int64]bool{40: true, 70: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx := admission.WithController(t.Context(), admission.NewController(task.System, 2))
			journal := &flushingNode{cluster: &flushCluster{usedPercent: usedPercent}}
			go NewFlusher(FlusherConfig{
				Scheduler: task.System, Health: NewHealth(task.System), Journal: journal, Buffers: writebuffer.NewSet(task.System, 1<<20, 1),
				GetState: func() *cluster.State { return cluster.NewState(1, 1) },
			}).Run(ctx)
			time.Sleep(2 * flushCheckInterval)

			admission.StartSlowly(ctx)
			startTime := time.Now()
			for range stepCount {
				require.NoError(t, admission.RunInClass(ctx, admission.Flush, func(context.Context) error {
					time.Sleep(stepDuration)
					return nil
				}))
			}
			require.Equal(t, expectsPause, time.Since(startTime) > stepCount*stepDuration, "usedPercent=%d", usedPercent)
		})
	}
}

// pinnedLog is a directory that is still full of released records, after all writers but one have flushed.
type pinnedLog struct {
	Journal
	usage *pb.JournalUsage
}

func (l pinnedLog) GetUsage() *pb.JournalUsage { return l.usage }

func TestJournalSpaceCausesAFlush(t *testing.T) {
	const partBytes = 1000 // Of the quota, for each writer.
	for name, test := range map[string]struct {
		directoryPercent, unflushedBytes int64
		isStaggered                      bool
		quotaPercent                     int
		expected                         bool
	}{
		"nothing to free":       {directoryPercent: 90, unflushedBytes: 20, isStaggered: true},
		"enough to free":        {directoryPercent: 90, unflushedBytes: 200, isStaggered: true, expected: true},
		"first flush":           {directoryPercent: 30, unflushedBytes: 400, expected: true},
		"before the first":      {directoryPercent: 30, unflushedBytes: 300},
		"later flush":           {directoryPercent: 30, unflushedBytes: 400, isStaggered: true},
		"first, raised percent": {directoryPercent: 30, unflushedBytes: 400, quotaPercent: 100},
	} {
		usage := &pb.JournalUsage{UsedBytes: test.unflushedBytes, QuotaBytes: 8 * partBytes, WriterCount: 8, DirectoryPercent: test.directoryPercent}
		flusher := NewFlusher(FlusherConfig{
			Scheduler: task.System, Journal: pinnedLog{usage: usage}, Buffers: writebuffer.NewSet(task.System, 1<<20, 1), QuotaPercent: test.quotaPercent,
			JournalID: 1, GetState: func() *cluster.State { return cluster.NewState(1, 1) },
		})
		flusher.jitter, flusher.isStaggered, flusher.frozenAt = 0.5, test.isStaggered, time.Now()
		flusher.CountWrite(test.unflushedBytes)
		require.Equal(t, test.expected, flusher.isJournalLarge(), name)
	}
}
