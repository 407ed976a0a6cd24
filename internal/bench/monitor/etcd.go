package monitor

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

// EtcdStatus describes the config store, as its leader reports it.
type EtcdStatus struct {
	// LeaderIndex is an index into the endpoints.
	LeaderIndex   int
	DatabaseBytes int64
}

// GetEtcdStatus fails if no member is the leader.
func (m *Monitor) GetEtcdStatus(ctx context.Context) (EtcdStatus, error) {
	etcd, err := clientv3.New(clientv3.Config{Endpoints: m.etcdEndpoints, TLS: m.dialer.TLSConfig(), Logger: zap.NewNop()})
	if err != nil {
		return EtcdStatus{}, fmt.Errorf("connect to etcd at %s: %w", m.etcdEndpoints, err)
	}
	defer etcd.Close()
	var failures error
	for index, endpoint := range m.etcdEndpoints {
		callContext, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := etcd.Status(callContext, endpoint)
		cancel()
		if err == nil && status.Leader == status.Header.MemberId {
			return EtcdStatus{LeaderIndex: index, DatabaseBytes: status.DbSize}, nil
		}
		failures = errors.Join(failures, err)
	}
	return EtcdStatus{}, errors.Join(fmt.Errorf("no etcd member at %s is the leader", m.etcdEndpoints), failures)
}
