package sharedlog

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

type unreadableDirectory struct{ vfs.FS }

type unreadableFile struct{ vfs.File }

func (d unreadableDirectory) Open(name string) (vfs.File, error) {
	file, err := d.FS.Open(name)
	return unreadableFile{file}, err
}

func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestLogOpensWithoutAFileWhoseReadsFail(t *testing.T) {
	const fileBytes = 1 << 16
	disk := memfs.New()
	log, _ := openLog(t, disk, fileBytes)
	appendIDs(t, log, 1)
	random := rand.New(rand.NewPCG(1, 0))
	disk.Crash(random)
	directory, err := disk.Open()
	require.NoError(t, err)
	config := Config{FileBytes: fileBytes, Random: random, Scheduler: task.System}
	log, err = Open(unreadableDirectory{directory}, config, func(*pb.ReplicationEntry, Entry) bool { return true })
	require.NoError(t, err)
	require.ErrorIs(t, log.CheckComplete(), syscall.EIO)
	appendIDs(t, log, 2)
	require.NoError(t, log.Trim(time.Unix(1, 0), fileBytes))

	_, ids := openLog(t, disk, fileBytes)
	require.Equal(t, []uint64{1, 2}, ids, "the error was transient")
}
