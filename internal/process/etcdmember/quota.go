package etcdmember

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3compactor"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

const (
	quotaCheckInterval = time.Second
	reclaimTimeout     = time.Minute
)

// startCompactor compacts the revisions older than retention until ctx ends; 0
// keeps all. It replaces etcd's automatic compaction, which begins before the
// server has started, and panics if a compaction is due before that.
func startCompactor(ctx context.Context, server *etcdserver.EtcdServer, retention time.Duration) error {
	if retention <= 0 {
		return nil
	}
	compactor, err := v3compactor.New(server.Logger(), v3compactor.ModePeriodic, retention, server.KV(), server)
	if err == nil {
		compactor.Run()
		context.AfterFunc(ctx, compactor.Stop)
	}
	return err
}

// reclaimSpace clears this member's NOSPACE alarm, under which etcd refuses
// every write. Only a burst of history within the retention period can raise it.
func reclaimSpace(ctx context.Context, server *etcdserver.EtcdServer) {
	ctx, cancel := context.WithTimeout(ctx, reclaimTimeout)
	defer cancel()
	for _, alarm := range server.Alarms() {
		// The alarm of a removed member has no other owner.
		isOwn := alarm.MemberID == uint64(server.MemberID())
		if alarm.Alarm != etcdserverpb.AlarmType_NOSPACE || !isOwn && !server.IsIDRemoved(alarm.MemberID) {
			continue
		}
		_, err := server.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: server.KV().Rev(), Physical: true})
		if err == nil || errors.Is(err, mvcc.ErrCompacted) {
			err = server.Defragment()
		}
		if err == nil {
			_, err = server.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
		}
		slog.Warn("the config store reached its quota, and its history was compacted", "size_bytes", server.Backend().Size(), "error", err)
	}
}
