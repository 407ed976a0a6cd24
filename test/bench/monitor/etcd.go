package monitor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	electionPollInterval = 2 * time.Millisecond
	// electionRoundTimeout bounds the error of an election's time while a member is silent.
	electionRoundTimeout = 20 * time.Millisecond
)

// EtcdStatus describes the config store, as its leader reports it.
type EtcdStatus struct {
	// LeaderIndex is an index into the endpoints.
	LeaderIndex   int
	DatabaseBytes int64
}

// GetEtcdStatus fails if no member is the leader.
func (m *Monitor) GetEtcdStatus(ctx context.Context) (EtcdStatus, error) {
	return m.findEtcdLeader(ctx, -1)
}

// WaitForEtcdElection returns true when a member other than formerIndex is the leader, and false if ctx ends first.
func (m *Monitor) WaitForEtcdElection(ctx context.Context, formerIndex int) bool {
	for ok := true; ok; ok = task.System.Sleep(ctx, electionPollInterval) {
		roundContext, cancel := context.WithTimeout(ctx, electionRoundTimeout)
		_, err := m.findEtcdLeader(roundContext, formerIndex)
		if cancel(); err == nil {
			return true
		}
	}
	return false
}

// findEtcdLeader asks all members at once, because some can be silent.
func (m *Monitor) findEtcdLeader(ctx context.Context, skippedIndex int) (EtcdStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	leaders := make([]*EtcdStatus, len(m.etcdEndpoints))
	calls := task.StartCalls(task.System, len(leaders), func(index int) error {
		if index == skippedIndex {
			return nil
		}
		status, err := m.store.Load().GetMemberStatus(ctx, index)
		if err == nil && status.Leader == status.Header.MemberId {
			leaders[index] = &EtcdStatus{LeaderIndex: index, DatabaseBytes: status.DbSize}
		}
		return err
	})
	failures := fmt.Errorf("no etcd member at %s is the leader", m.etcdEndpoints)
	for range leaders {
		index, err := calls.Next()
		if leaders[index] != nil {
			return *leaders[index], nil
		}
		failures = errors.Join(failures, err)
	}
	return EtcdStatus{}, failures
}
