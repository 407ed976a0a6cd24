package replica

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/diskid"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

var firstMember = Config{ID: cluster.ReplicaID{Group: "a"}, GroupSize: 3, Address: "0"}

// openDisk runs the start of firstMember on disk.
func (g *testGroup) openDisk(disk *memfs.Disk) error {
	directory, err := disk.Open()
	require.NoError(g.t, err)
	defer directory.Close()
	r := New(Dependencies{Scheduler: task.System, Network: g, ConfigStore: g, Directory: directory}, firstMember)
	g.replicas.Store(firstMember.Address, r)
	return r.openStore(g.t.Context())
}

// interruptStart is openDisk with a failure of one disk operation, followed by a power loss.
func (g *testGroup) interruptStart(disk *memfs.Disk, operationNumber int) (hasFailed bool) {
	disk.FailOperation(disk.OperationCount()+operationNumber, io.ErrShortWrite)
	hasFailed = g.openDisk(disk) != nil
	disk.InjectErrors(nil)
	disk.Crash(rand.New(rand.NewPCG(1, uint64(operationNumber))))
	return hasFailed
}

func TestInterruptedFirstStartIsNotALostDisk(t *testing.T) {
	for operationNumber, hasFailed := 1, true; hasFailed; operationNumber++ {
		g, disk := &testGroup{t: t, state: cluster.NewState(1, 1)}, memfs.New()
		hasFailed = g.interruptStart(disk, operationNumber)
		require.NoError(t, g.openDisk(disk))
		require.False(t, g.Snapshot().Replicas[firstMember.ID].Rebuilding, "operationNumber=%d", operationNumber)

		directory, err := disk.Open()
		require.NoError(t, err)
		require.NoError(t, diskid.Remove(directory))
		require.NoError(t, directory.Close())
		require.NoError(t, g.openDisk(disk))
		require.True(t, g.Snapshot().Replicas[firstMember.ID].Rebuilding, "a disk that may have served has lost its ID")
	}
}

func TestDiskThatARestoreInspectedWithoutItsIDIsAcceptedAfterAnInterruptedStart(t *testing.T) {
	for operationNumber, hasFailed := 1, true; hasFailed; operationNumber++ {
		g, disk := &testGroup{t: t, state: cluster.NewState(1, 1)}, memfs.New()
		require.NoError(t, g.openDisk(disk))
		restored := *g.state.Replicas[firstMember.ID]
		restored.DiskID, restored.Rebuilding = 0, true
		g.state = g.state.Clone()
		g.state.Generation++
		g.state.Replicas[firstMember.ID] = &restored

		hasFailed = g.interruptStart(disk, operationNumber)
		require.NoError(t, g.openDisk(disk), "operationNumber=%d", operationNumber)
		require.True(t, g.Snapshot().Replicas[firstMember.ID].Rebuilding, "operationNumber=%d", operationNumber)
	}
}

// startWithLoggedRecord returns the disk of a stopped replica, which has a write of epoch 1 in its log.
func startWithLoggedRecord(t *testing.T, state *cluster.State) (*testGroup, *memfs.Disk) {
	g, disk := &testGroup{t: t, state: state}, memfs.New()
	require.NoError(t, g.openDisk(disk))
	directory, err := disk.Open()
	require.NoError(t, err)
	defer directory.Close()
	config := New(Dependencies{Scheduler: task.System}, firstMember).makeStoreConfig()
	require.NoError(t, store.StoreTails(directory, config, []*pb.ReplicationEntry{{Journal: journalID, Record: newFirstRecord()}}))
	return g, disk
}

// copyWithoutSync returns a disk with the files of source in its page cache, as cp leaves them.
func copyWithoutSync(t *testing.T, source *memfs.Disk) *memfs.Disk {
	copied := memfs.New()
	directory, err := copied.Open()
	require.NoError(t, err)
	defer directory.Close()
	for name, content := range readAllFiles(t, source) {
		file, err := directory.Create(name)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte(content), 0)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return copied
}

func readAllFiles(t *testing.T, disk *memfs.Disk) map[string]string {
	directory, err := disk.Open()
	require.NoError(t, err)
	defer directory.Close()
	names, err := directory.List()
	require.NoError(t, err)
	contents := map[string]string{}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == vfs.SpaceReserveName }) {
		content, err := vfs.ReadFile(directory, name)
		require.NoError(t, err)
		contents[name] = string(content)
	}
	return contents
}

func TestStartMakesACopiedDirectoryDurable(t *testing.T) {
	state := cluster.NewState(1, 1)
	state.Ranges[0] = state.Ranges[0].Transfer(journalID, 0)
	g, original := startWithLoggedRecord(t, state)
	disk := copyWithoutSync(t, original)
	directory, err := disk.Open()
	require.NoError(t, err)
	require.NoError(t, errors.Join(SyncPublishedFiles(directory), directory.Close()))
	require.NoError(t, g.openDisk(disk))
	expected := readAllFiles(t, disk)
	for seed := range uint64(8) {
		crashed := disk.Clone()
		crashed.Crash(rand.New(rand.NewPCG(1, seed)))
		require.Equal(t, expected, readAllFiles(t, crashed), "seed=%d", seed)
	}
}

func TestStartScansTheLogOnce(t *testing.T) {
	state := cluster.NewState(1, 1)
	state.Ranges[0] = state.Ranges[0].Transfer(journalID, 0)
	g, disk := startWithLoggedRecord(t, state)
	scanCount := 0
	disk.InjectErrors(func(operation memfs.Operation) error {
		if operation.Method == "Size" && operation.Name == "log-0" {
			scanCount++
		}
		return nil
	})
	require.NoError(t, g.openDisk(disk))
	require.Equal(t, 2, scanCount, "expected one search for the summary, and one scan")
}

func TestStartRefusesAConfigStoreThatLacksTheEpochOfALoggedRecord(t *testing.T) {
	g, disk := startWithLoggedRecord(t, cluster.NewState(1, 1))
	require.ErrorContains(t, g.openDisk(disk), "this replica has writes of epoch 1")
}

func TestInterruptedRestartIsNotAnOutdatedCopy(t *testing.T) {
	for operationNumber, hasFailed := 1, true; hasFailed; operationNumber++ {
		g, disk := &testGroup{t: t, state: cluster.NewState(1, 1)}, memfs.New()
		require.NoError(t, g.openDisk(disk))
		hasFailed = g.interruptStart(disk, operationNumber)
		require.NoError(t, g.openDisk(disk))
		require.False(t, g.Snapshot().Replicas[firstMember.ID].Rebuilding, "operationNumber=%d", operationNumber)
	}
}

func TestDiskThatHadNoSpaceForItsStartIsNotAnOutdatedCopy(t *testing.T) {
	g, disk := &testGroup{t: t, state: cluster.NewState(1, 1)}, memfs.New()
	require.NoError(t, g.openDisk(disk))
	disk.InjectErrors(failCheckpointWrite)
	for range 2 {
		require.NoError(t, g.openDisk(disk))
		require.False(t, g.Snapshot().Replicas[firstMember.ID].Rebuilding)
	}
}

func TestCopyFromAnEarlierStartIsRebuiltAtTheRegisteredAddress(t *testing.T) {
	for operationNumber, hasFailed := 1, true; hasFailed; operationNumber++ {
		g, original := &testGroup{t: t, state: cluster.NewState(1, 1)}, memfs.New()
		require.NoError(t, g.openDisk(original))
		outdated := original.Clone()
		require.NoError(t, g.openDisk(original))
		hasFailed = g.interruptStart(outdated, operationNumber)
		require.NoError(t, g.openDisk(outdated))
		require.True(t, g.Snapshot().Replicas[firstMember.ID].Rebuilding, "operationNumber=%d", operationNumber)
	}
}
