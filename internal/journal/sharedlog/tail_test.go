package sharedlog

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

func makeMessages(sequence uint64, bodyBytes int) []*pb.ReplicationEntry {
	return []*pb.ReplicationEntry{{Journal: 1, Record: &pb.Record{Sequence: sequence, Commit: sequence - 1, Body: make([]byte, bodyBytes)}}}
}

func requireLastSequence(t *testing.T, log *Log, expected uint64) {
	t.Helper()
	tails, err := ReadTails(log.directory, log.config)
	require.NoError(t, err)
	require.Equal(t, expected-1, tails[1].Commit)
	require.Len(t, tails[1].Records, 1)
	require.Equal(t, expected, tails[1].Records[0].Sequence)
}

func TestSummaryOfAFailedWriteHidesNoLaterEntry(t *testing.T) {
	disk := memfs.New()
	log, _ := openLog(t, disk, 1000)
	released, err := log.Append(makeMessages(1, 5000))
	require.NoError(t, err)
	log.Release(released...)
	_, err = log.Append(makeMessages(2, 10))
	require.NoError(t, err)

	// A copy-on-write file system can run out of space after a part of an overwrite.
	disk.FailOperation(disk.OperationCount()+1, syscall.ENOSPC)
	offset := log.offset
	_, err = log.Append(makeMessages(3, 2000))
	require.Error(t, err)
	_, err = log.handle.WriteAt(log.buffer, offset)
	require.NoError(t, err)

	_, err = log.Append(makeMessages(4, 10))
	require.NoError(t, err)
	requireLastSequence(t, log, 4)
}

func TestTailsIncludeCopiesAndFilesWithADamagedSummary(t *testing.T) {
	disk := memfs.New()
	log, _ := openLog(t, disk, 1000)
	copies, err := log.WriteCopies(append(makeMessages(1, 600), makeMessages(2, 600)...))
	require.NoError(t, err)
	requireLastSequence(t, log, 2)
	file := copies[0].file
	require.NoError(t, disk.FlipBit(file.name, 8*file.size-1))
	requireLastSequence(t, log, 2)
}
