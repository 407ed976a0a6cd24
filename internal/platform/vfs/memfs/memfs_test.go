package memfs

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// createDisk returns an open disk with one durable file, "a".
func createDisk(t *testing.T, contents []byte) (*Disk, vfs.FS) {
	disk := New()
	directory, err := disk.Open()
	require.NoError(t, errors.Join(err, vfs.Publish(directory, "a", contents), directory.SyncDirectory()))
	return disk, directory
}

// readAfterCrash returns the contents of a file on a crashed clone of disk, or nil if it is missing.
func readAfterCrash(t *testing.T, disk *Disk, seed uint64, name string) []byte {
	clone := disk.Clone()
	clone.Crash(rand.New(rand.NewPCG(seed, 0)))
	directory, err := clone.Open()
	require.NoError(t, err)
	contents, err := vfs.ReadFile(directory, name)
	if !errors.Is(err, fs.ErrNotExist) {
		require.NoError(t, err)
	}
	return contents
}

func TestCrashKeepsSyncedBytesAndTearsUnsyncedWrites(t *testing.T) {
	synced, unsynced := bytes.Repeat([]byte{1}, 100), bytes.Repeat([]byte{2}, 3*BlockBytes-100)
	disk, directory := createDisk(t, synced)
	file, err := directory.Open("a")
	require.NoError(t, err)
	_, err = file.WriteAt(unsynced, 100)
	require.NoError(t, err)
	outcomes := map[string]bool{}
	for seed := range uint64(500) {
		actual := readAfterCrash(t, disk, seed, "a")
		if !bytes.HasPrefix(actual, synced) || !bytes.Equal(actual, readAfterCrash(t, disk, seed, "a")) {
			t.Fatalf("seed=%d: the crash lost synced bytes or is not reproducible", seed)
		}
		if len(actual) == 3*BlockBytes {
			outcomes[fmt.Sprint(actual[100], actual[BlockBytes], actual[2*BlockBytes])] = true
		} else {
			outcomes[fmt.Sprint("short, extended=", len(actual) > len(synced))] = true
		}
	}
	if len(outcomes) != 10 {
		t.Errorf("the outcomes are %v, expected 8 subsets of blocks and 2 kinds of shorter file", outcomes)
	}
	require.NoError(t, file.Sync())
	if actual := readAfterCrash(t, disk, 0, "a"); !bytes.Equal(actual, append(synced, unsynced...)) {
		t.Errorf("the crash changed a synced file of %d bytes", len(actual))
	}
}

func TestPublishIsAtomicUnderCrashAtEveryOperation(t *testing.T) {
	disk, directory := createDisk(t, []byte("old"))
	outcomes := map[string]bool{}
	recordOutcomes := func(Operation) error {
		for seed := range uint64(50) {
			outcomes[string(readAfterCrash(t, disk, seed, "a"))] = true
		}
		return nil
	}
	disk.InjectErrors(recordOutcomes)
	require.NoError(t, errors.Join(vfs.Publish(directory, "a", []byte("newer")), directory.SyncDirectory()))
	if len(outcomes) != 2 || !outcomes["old"] || !outcomes["newer"] {
		t.Fatalf("the outcomes during Publish are %v, expected old and newer", outcomes)
	}
	clear(outcomes)
	if _ = recordOutcomes(Operation{}); len(outcomes) != 1 || !outcomes["newer"] {
		t.Fatalf("the outcomes after SyncDirectory are %v, expected newer", outcomes)
	}
}

func TestUnsyncedDirectoryChangesSurviveIndependently(t *testing.T) {
	disk, directory := createDisk(t, []byte("a"))
	require.NoError(t, errors.Join(vfs.Publish(directory, "b", []byte("b")), directory.Remove("a")))
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		outcomes[string(readAfterCrash(t, disk, seed, "a"))+string(readAfterCrash(t, disk, seed, "b"))] = true
	}
	if len(outcomes) != 4 {
		t.Fatalf("the outcomes are %v, expected every subset of a and b", outcomes)
	}
}

func TestCrashInvalidatesHandlesButNotClones(t *testing.T) {
	disk, directory := createDisk(t, []byte("old"))
	clone := disk.Clone()
	file, err := directory.Create("a")
	require.NoError(t, errors.Join(err, file.Sync()))
	disk.Crash(rand.New(rand.NewPCG(1, 0)))
	if fileErr, directoryErr := file.Sync(), directory.Remove("a"); !errors.Is(fileErr, fs.ErrClosed) || !errors.Is(directoryErr, fs.ErrClosed) {
		t.Errorf("handles from before the crash returned %v and %v, expected fs.ErrClosed", fileErr, directoryErr)
	}
	if current, old := readAfterCrash(t, disk, 0, "a"), readAfterCrash(t, clone, 0, "a"); len(current) != 0 || string(old) != "old" {
		t.Errorf("the disk has %q and its clone has %q, expected \"\" and \"old\"", current, old)
	}
}

func TestFlippedBitsAreDurable(t *testing.T) {
	disk, _ := createDisk(t, []byte{0})
	require.NoError(t, disk.FlipBit("a", 3))
	if actual := readAfterCrash(t, disk, 0, "a"); actual[0] != 8 {
		t.Fatalf("the file is %v, expected [8]", actual)
	}
	name := disk.FlipRandomBit(rand.New(rand.NewPCG(1, 0)))
	if actual := readAfterCrash(t, disk, 0, name); bits.OnesCount8(actual[0]^8) != 1 {
		t.Fatalf("the file is %v, expected a difference of one bit from [8]", actual)
	}
}

func TestFullDiskStoresPrefixAndReturnsENOSPC(t *testing.T) {
	disk, directory := createDisk(t, make([]byte, 6))
	disk.SetCapacity(10)
	file, err := directory.Open("a")
	require.NoError(t, err)
	if writtenCount, err := file.WriteAt(make([]byte, 10), 2); writtenCount != 8 || !errors.Is(err, syscall.ENOSPC) || disk.UsedBytes() != 10 {
		t.Fatalf("WriteAt returned %d and %v, expected 8 and ENOSPC", writtenCount, err)
	}
	require.NoError(t, errors.Join(directory.Remove("a"), vfs.Publish(directory, "b", make([]byte, 10))))
}

func TestPublishReportsFailureOfEachOperation(t *testing.T) {
	for step := 1; step <= 4; step++ { // Create, WriteAt, Sync, Rename.
		disk, directory := createDisk(t, []byte("old"))
		disk.FailOperation(disk.OperationCount()+step, syscall.EIO)
		if actual := vfs.Publish(directory, "a", []byte("newer")); !errors.Is(actual, syscall.EIO) || disk.UsedBytes() != 3 {
			t.Errorf("step=%d: Publish returned %v and left %d bytes, expected EIO and 3", step, actual, disk.UsedBytes())
		}
	}
}
