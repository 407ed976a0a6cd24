package replica

import (
	"context"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/journal/diskid"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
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
	require.Equal(t, 1, scanCount)
}

func TestStartRefusesAConfigStoreThatLacksTheEpochOfALoggedRecord(t *testing.T) {
	g, disk := startWithLoggedRecord(t, cluster.NewState(1, 1))
	require.ErrorContains(t, g.openDisk(disk), "this replica has writes of epoch 1")
}

func failLogReads(operation memfs.Operation) error {
	if operation.Method == "ReadAt" && operation.Name == "log-0" {
		return syscall.EIO
	}
	return nil
}

// statusPeer reports one journal, or is unreachable if that is nil.
type statusPeer struct {
	peer.Replica
	journal *pb.ReplicaJournalStatus
}

func (p statusPeer) GetReplicaStatus(context.Context, *pb.GetReplicaStatusRequest) (*pb.ReplicaStatus, error) {
	if p.journal == nil {
		return nil, syscall.ECONNREFUSED
	}
	return &pb.ReplicaStatus{Journals: []*pb.ReplicaJournalStatus{p.journal}}, nil
}

func TestDiskWithAnUnreadableLogFileIsRebuiltOnlyFromACompleteMajority(t *testing.T) {
	complete := &pb.ReplicaJournalStatus{}
	for name, test := range map[string]struct {
		peerJournal                               *pb.ReplicaJournalStatus
		isPeerRebuilding, isRebuilding, isRefused bool
	}{
		"complete peers":       {peerJournal: complete},
		"a rebuilding peer":    {peerJournal: complete, isPeerRebuilding: true, isRefused: true},
		"two rebuilding disks": {peerJournal: complete, isPeerRebuilding: true, isRebuilding: true, isRefused: true},
		"an unreachable peer":  {isRefused: true},
		"an abstaining peer":   {peerJournal: &pb.ReplicaJournalStatus{Abstains: true}, isRefused: true},
		"an incomplete peer":   {peerJournal: &pb.ReplicaJournalStatus{MissingRecordCount: 1}, isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			state := cluster.NewState(1, 1)
			state.Ranges[0] = state.Ranges[0].Transfer(journalID, 0)
			for member, address := range map[int]string{1: "1", 2: "2"} {
				id := cluster.ReplicaID{Group: "a", Member: member}
				state.Replicas[id] = &cluster.Replica{ID: id, GroupSize: 3, Address: address, Rebuilding: test.isPeerRebuilding && member == 1}
			}
			g, disk := startWithLoggedRecord(t, state)
			g.replicas.Store("1", statusPeer{journal: test.peerJournal})
			g.replicas.Store("2", statusPeer{journal: complete})
			g.Snapshot().Replicas[firstMember.ID].Rebuilding = test.isRebuilding
			disk.InjectErrors(failLogReads)
			if err := g.openDisk(disk); test.isRefused {
				require.ErrorIs(t, err, syscall.EIO)
			} else {
				require.NoError(t, err)
			}
			require.Equal(t, test.isRebuilding || !test.isRefused, g.Snapshot().Replicas[firstMember.ID].Rebuilding)
		})
	}
}

func TestInspectionOfADiskWithAnUnreadableLogFileFails(t *testing.T) {
	g, disk := startWithLoggedRecord(t, cluster.NewState(1, 1))
	disk.InjectErrors(failLogReads)
	directory, err := disk.Open()
	require.NoError(t, err)
	r := New(Dependencies{Scheduler: task.System, Network: g, ConfigStore: g, Directory: directory}, firstMember)
	_, err = r.InspectDisk(t.Context(), &pb.InspectDiskRequest{})
	require.ErrorIs(t, err, syscall.EIO)
}
