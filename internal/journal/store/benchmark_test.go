package store_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/storage/batch"
)

// writeFleetLog writes the log of 64 nodes, with one frame of 625 streams in each record.
func writeFleetLog(b *testing.B, directory vfs.FS, config store.Config, sizeBytes int64) {
	const journalCount, columnCount, recordsPerSegment = 64, 625, 360
	log, err := sharedlog.Open(directory, sharedlog.Config{FileBytes: config.LogFileBytes, Random: config.Random, Scheduler: task.System}, nil)
	require.NoError(b, err)
	defer log.Close()
	frames := batch.Frames{Times: []int64{1}, ColumnCount: columnCount}
	var columns []int32
	for index := range int32(columnCount) {
		frames.Values, columns = append(frames.Values, float64(config.Random.Float32())), append(columns, index)
	}
	var builder record.Builder
	layout := journaltest.MakeLayout(0, columnCount)
	for log.SizeBytes() < sizeBytes {
		builder.Add(layout, &pb.Mutation{Points: batch.Encode(frames, columns)})
		next := builder.Cut(builder.Last(), (builder.Last()+1)%recordsPerSegment == 0).Encode()
		var entries []*pb.ReplicationEntry
		for index := range uint64(journalCount) {
			entries = append(entries, &pb.ReplicationEntry{Journal: index + 1, Record: next})
		}
		_, err := log.Append(entries)
		require.NoError(b, err)
	}
}

func BenchmarkRecoverGibibyteLog(b *testing.B) {
	directory, err := vfs.OpenDirectory(b.TempDir())
	require.NoError(b, err)
	defer directory.Close()
	config := store.Config{QuotaBytes: 8 << 30, LogFileBytes: 16 << 20, Random: rand.New(rand.NewPCG(1, 1)), Scheduler: task.System}
	writeFleetLog(b, directory, config, 1<<30)
	b.ReportAllocs()
	for b.Loop() {
		recovery, err := store.Recover(directory, config)
		require.NoError(b, err)
		_, err = recovery.ListJournals()
		require.NoError(b, err)
	}
}

func BenchmarkReadTailsOfGibibyteLog(b *testing.B) {
	directory, err := vfs.OpenDirectory(b.TempDir())
	require.NoError(b, err)
	defer directory.Close()
	config := store.Config{LogFileBytes: 16 << 20, Random: rand.New(rand.NewPCG(1, 1))}
	writeFleetLog(b, directory, config, 1<<30+8<<20)
	for b.Loop() {
		_, err := sharedlog.ReadTails(directory, sharedlog.Config{FileBytes: config.LogFileBytes, Scheduler: task.System})
		require.NoError(b, err)
	}
}
