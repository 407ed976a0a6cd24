package replica

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

func TestStartingReplicaAnswersOnlyAMarkedSealOfItsRegisteredDisk(t *testing.T) {
	for name, test := range map[string]struct {
		change     func(*cluster.State, *cluster.Replica)
		isAnswered bool
	}{
		"registered":      {func(*cluster.State, *cluster.Replica) {}, true},
		"direct seal":     {func(state *cluster.State, _ *cluster.Replica) { state.Journals[journalID].State = cluster.Open }, false},
		"format version":  {func(state *cluster.State, _ *cluster.Replica) { state.FormatVersion = cluster.FormatVersion5 }, false},
		"superseded":      {func(_ *cluster.State, self *cluster.Replica) { self.DiskID++ }, false},
		"other address":   {func(_ *cluster.State, self *cluster.Replica) { self.Address = "other" }, false},
		"outdated copy":   {func(_ *cluster.State, self *cluster.Replica) { self.SavedStartToken = self.StartToken + 1 }, false},
		"restored":        {func(state *cluster.State, _ *cluster.Replica) { state.Generation++ }, false},
		"rolled back":     {func(state *cluster.State, _ *cluster.Replica) { state.Ranges[0] = &cluster.Range{} }, false},
		"another cluster": {func(state *cluster.State, _ *cluster.Replica) { state.ClusterID++ }, false},
	} {
		t.Run(name, func(t *testing.T) {
			state := cluster.NewState(1, 1)
			state.Ranges[0] = state.Ranges[0].Transfer(journalID, 0)
			g, disk := startWithLoggedRecord(t, state)
			g.state = g.state.Clone()
			g.state.Revision++
			g.state.Journals[journalID] = &cluster.Journal{ID: journalID, CreateRevision: 1, Group: firstMember.ID.Group, State: cluster.Sealing}
			self := *g.state.Replicas[firstMember.ID]
			g.state.Replicas[self.ID] = &self
			test.change(g.state, &self)

			directory, err := disk.Open()
			require.NoError(t, err)
			r := New(Dependencies{Scheduler: task.System, Network: g, ConfigStore: g, Directory: directory}, firstMember)
			r.recoverEarly()
			require.NoError(t, r.loadConfigStore(t.Context()))
			request := &pb.SealRequest{Journal: journalID, Revision: 1, Replica: self.ID.String(), Target: protocol.MakeTarget(g.state, self.ID)}
			response, err := r.Seal(t.Context(), request)
			if !test.isAnswered {
				require.ErrorContains(t, err, "is starting")
				return
			}
			require.NoError(t, err)
			require.True(t, response.Abstains)
			require.Len(t, response.Tail, 1)
			_, err = r.StoreTail(t.Context(), &pb.StoreTailRequest{Journal: journalID, Revision: 1, Target: request.Target})
			require.ErrorContains(t, err, "is starting")
		})
	}
}

func TestRestoreInspectsADiskWhoseFirstReadHasFailed(t *testing.T) {
	g, disk := startWithLoggedRecord(t, cluster.NewState(1, 1))
	directory, err := disk.Open()
	require.NoError(t, err)
	r := New(Dependencies{Scheduler: task.System, Network: g, ConfigStore: g, Directory: directory}, firstMember)
	disk.InjectErrors(func(operation memfs.Operation) error {
		if operation.Name == "log-0" {
			return syscall.EMFILE
		}
		return nil
	})
	r.recoverEarly()
	disk.InjectErrors(nil)
	inventory, err := r.InspectDisk(t.Context(), &pb.InspectDiskRequest{})
	require.NoError(t, err)
	require.Len(t, inventory.Journals, 1)
}
