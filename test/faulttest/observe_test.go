//go:build e2e

package faulttest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

// maxResidualBytes covers the files of a replica that holds no journal data.
const maxResidualBytes = 4 << 10

func (s *scenario) listRunning(role localcluster.Role) []localcluster.Process {
	return slices.DeleteFunc(s.cluster.Processes(role), func(process localcluster.Process) bool { return process.PID == 0 })
}

func (s *scenario) getNodeService(node localcluster.Process) pbconnect.NodeServiceClient {
	return transport.NewClient(s.dialer, node.Address(), pbconnect.NewNodeServiceClient)
}

func (s *scenario) waitForState(condition func(*cluster.State) bool) (state *cluster.State) {
	s.t.Helper()
	s.runWithTimeout(func(ctx context.Context) (err error) {
		state, err = s.config.WaitUntil(ctx, condition)
		return err
	})
	return state
}

// getJournal waits until the node has an open journal that owns a range.
func (s *scenario) getJournal(node string) (id cluster.JournalID) {
	s.t.Helper()
	s.waitForState(func(state *cluster.State) bool {
		return slices.ContainsFunc(state.Ranges, func(r *cluster.Range) bool {
			id = r.Owner
			return state.IsOpen(id) && state.Journals[id].Node == node
		})
	})
	return id
}

// waitForTakeover returns when every range has left the journal.
func (s *scenario) waitForTakeover(id cluster.JournalID) {
	s.t.Helper()
	s.waitForState(func(state *cluster.State) bool {
		return !slices.ContainsFunc(state.Ranges, func(r *cluster.Range) bool { return r.Owner == id })
	})
}

// waitForProblem returns when the status reports the problem code.
func (s *scenario) waitForProblem(code string) {
	s.t.Helper()
	s.waitUntil(recoveryTimeout, func(ctx context.Context) error {
		status, err := s.connection.Status(ctx)
		if err == nil && !slices.ContainsFunc(status.Problems, func(problem series.Problem) bool { return problem.Code == code }) {
			err = fmt.Errorf("the status has the problems %+v, expected %s", status.Problems, code)
		}
		return err
	})
}

// waitForCatchUp returns the time until the replica votes on every journal and has every record.
func (s *scenario) waitForCatchUp(name string) time.Duration {
	s.t.Helper()
	address := s.cluster.GetProcess(name).Address()
	return s.waitUntil(recoveryTimeout, func(ctx context.Context) error {
		status, err := s.getReplicaStatus(ctx, name)
		for _, journal := range status.GetJournals() {
			if journal.Abstains || journal.MissingRecordCount > 0 || journal.QueuedRecordCount > 0 {
				return fmt.Errorf("%s has not caught up: %v", name, journal)
			}
		}
		for _, replica := range s.config.Snapshot().Replicas {
			if replica.Address == address && replica.Rebuilding {
				return fmt.Errorf("%s is rebuilding", name)
			}
		}
		return err
	})
}

func (s *scenario) flushNodes(ctx context.Context) error {
	for _, node := range s.listRunning(localcluster.RoleNode) {
		if _, err := s.getNodeService(node).Flush(ctx, &pb.FlushRequest{}); err != nil {
			return fmt.Errorf("flush %s: %w", node.Name, err)
		}
	}
	return nil
}

// checkReclaimed measures the directories and the quota of the running replicas.
func (s *scenario) checkReclaimed(ctx context.Context) error {
	for _, replica := range s.listRunning(localcluster.RoleJournal) {
		var totalBytes int64
		files := listFiles(replica.DataDirectory, "*")
		for _, path := range files {
			// The checkpoint is a copy of the cluster state, whose size does not depend on the writes.
			if info, err := os.Stat(path); err == nil && info.Name() != "checkpoint" {
				totalBytes += info.Size()
			}
		}
		if totalBytes > maxResidualBytes {
			return fmt.Errorf("%s holds %d bytes, expected at most %d: %q", replica.Name, totalBytes, maxResidualBytes, files)
		}
	}
	return s.checkJournalsEmpty(ctx)
}

func listFiles(directory, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, pattern)) // The patterns are valid.
	return paths
}

// waitForSegmentFiles returns when the replica has rewritten a segment of the journal.
func (s *scenario) waitForSegmentFiles(name string, id cluster.JournalID) {
	s.t.Helper()
	s.waitUntil(recoveryTimeout, func(context.Context) error {
		if len(listFiles(s.cluster.GetProcess(name).DataDirectory, fmt.Sprintf("segment-%v-*", id))) == 0 {
			return fmt.Errorf("%s has no segment file of journal %v", name, id)
		}
		return nil
	})
}

// findLeader waits until every coordinator is a voter, and returns the one whose etcd member is the leader.
func (s *scenario) findLeader() (name string) {
	s.t.Helper()
	etcd := s.cluster.DialEtcd()
	s.waitUntil(recoveryTimeout, func(ctx context.Context) error {
		for index, endpoint := range etcd.Endpoints() {
			status, err := etcd.Status(ctx, endpoint)
			if err != nil {
				return err
			}
			if status.IsLearner {
				return fmt.Errorf("%s is a learner, expected a voter", localcluster.CoordinatorName(index))
			}
			if status.Leader == status.Header.MemberId {
				name = localcluster.CoordinatorName(index)
			}
		}
		if name == "" {
			return errors.New("etcd has no leader")
		}
		return nil
	})
	return name
}

// requireNoProgress fails the test if a write that is called within blockedDuration
// is acknowledged, for a stream that selects accepts.
func (s *scenario) requireNoProgress(selects func(series.Stream) bool) {
	s.t.Helper()
	since := time.Now()
	time.Sleep(blockedDuration)
	for _, stream := range s.clients.ListProgressing(since) {
		if selects(stream) {
			s.t.Fatalf("stream %s acknowledged a write, expected none", stream.Name)
		}
	}
}

func selectAll(series.Stream) bool { return true }

// selectOwnedBy must follow the kill of the journal's node, because rebalancing can move its ranges until then.
func (s *scenario) selectOwnedBy(id cluster.JournalID) func(series.Stream) bool {
	s.t.Helper()
	state, err := s.config.ReadState(s.t.Context())
	s.require(err)
	ranges := state.Ranges
	if !slices.ContainsFunc(ranges, func(r *cluster.Range) bool { return r.Owner == id }) {
		s.t.Fatalf("journal %v owns no range, expected that its takeover has not started", id)
	}
	return func(stream series.Stream) bool { return ranges[series.RangeOf(stream.ID, len(ranges))].Owner == id }
}

func (s *scenario) hasLogged(name, text string) bool {
	s.t.Helper()
	return s.cluster.CountLogEntries(name, text) > 0
}

func (s *scenario) waitUntilListening(name string) {
	s.t.Helper()
	s.waitUntil(recoveryTimeout, func(context.Context) error {
		connection, err := net.DialTimeout("tcp", s.cluster.GetProcess(name).Address(), time.Second)
		if err == nil {
			err = connection.Close()
		}
		return err
	})
}

func (s *scenario) getReplicaStatus(ctx context.Context, name string) (*pb.ReplicaStatus, error) {
	return transport.NewClient(s.dialer, s.cluster.GetProcess(name).Address(), pbconnect.NewJournalServiceClient).GetReplicaStatus(ctx, &pb.GetReplicaStatusRequest{})
}

func (s *scenario) checkJournalsEmpty(ctx context.Context) error {
	for _, replica := range s.listRunning(localcluster.RoleJournal) {
		status, err := s.getReplicaStatus(ctx, replica.Name)
		if err != nil {
			return err
		}
		if status.Usage.UsedBytes != 0 {
			return fmt.Errorf("%s uses %d bytes of its quota, expected 0", replica.Name, status.Usage.UsedBytes)
		}
	}
	return nil
}
