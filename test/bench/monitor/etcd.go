package monitor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
)

const electionPollInterval = 2 * time.Millisecond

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
		if _, err := m.findEtcdLeader(ctx, formerIndex); err == nil {
			return true
		}
	}
	return false
}

func (m *Monitor) findEtcdLeader(ctx context.Context, skippedIndex int) (EtcdStatus, error) {
	var failures error
	for index := range m.etcdEndpoints {
		if index == skippedIndex {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := m.store.Load().GetMemberStatus(callContext, index)
		cancel()
		if err == nil && status.Leader == status.Header.MemberId {
			return EtcdStatus{LeaderIndex: index, DatabaseBytes: status.DbSize}, nil
		}
		failures = errors.Join(failures, err)
	}
	return EtcdStatus{}, errors.Join(fmt.Errorf("no etcd member at %s is the leader", m.etcdEndpoints), failures)
}
