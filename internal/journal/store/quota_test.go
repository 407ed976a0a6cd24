package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

const quotaBytes = 256 << 20

// newQuotaFixture returns a replica with quotaBytes, and a function that appends a segment of one large block.
func newQuotaFixture(t *testing.T) (_ *fixture, _ *replica, appendSegment func()) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.config.QuotaBytes = quotaBytes
	r.restart()
	require.NoError(t, r.connect(0))
	frames := batch.Frames{ColumnCount: 1}
	for timestamp := range int64(batch.MaxPoints) {
		frames.Times, frames.Values = append(frames.Times, timestamp), append(frames.Values, f.random.Float64())
	}
	block := batch.Encode(frames, []int32{0})
	layout := record.NewLayout([]*pb.Column{{Stream: pb.NewStream(series.Named("bulk")), Range: 1, Epoch: 1}})
	return f, r, func() {
		f.builder.Add(layout, &pb.Mutation{Points: block})
		r.appendCommitted(f.makeRecord(true, 0))
	}
}

func TestLogFillsHalfOfTheQuotaBeforeWritersFlush(t *testing.T) {
	_, r, appendSegment := newQuotaFixture(t)
	for r.GetStatus().Usage.DirectoryPercent < 50 {
		appendSegment()
	}
	require.InDelta(t, 0.5*quotaBytes, r.disk.UsedBytes(), 0.02*quotaBytes)
	for r.GetStatus().Usage.FreeMemoryBytes > 0 {
		appendSegment()
	}
	require.InDelta(t, 0.82*quotaBytes, r.disk.UsedBytes(), 0.02*quotaBytes)
}

func TestDirectoryStaysWithinTheQuota(t *testing.T) {
	f, r, appendSegment := newQuotaFixture(t)
	// The rewrites start as late as possible, and the log is trimmed only after all of them.
	var times []int64
	for usage := r.GetStatus().Usage; usage.UsedBytes < usage.QuotaBytes; usage = r.GetStatus().Usage {
		if usage.FreeMemoryBytes > 0 {
			appendSegment()
			times = append(times, int64(f.builder.Last()))
			continue
		}
		r.requireTimes(0, 1, f.builder.Last(), times...)
		require.LessOrEqual(t, r.disk.UsedBytes(), int64(quotaBytes))
		r.maintain()
		require.Positive(t, r.GetStatus().Usage.FreeMemoryBytes)
	}
	last := f.builder.Last()
	requireEnd(t, last, r.seal())
	f.setJournalState(cluster.Sealed, last)
	r.requireTimes(0, 1, last, times...)
	require.LessOrEqual(t, r.disk.UsedBytes(), int64(quotaBytes))
	require.GreaterOrEqual(t, r.GetStatus().Usage.UsedBytes, int64(quotaBytes/4*3))
	f.release(0, last)
	f.release(1, last)
	r.requireNoUsage()
}
