package configstore

import (
	"context"
	"errors"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// MemberReport is the result of a probe of one etcd member.
type MemberReport struct {
	Endpoint string
	// ReadError is the error of a linearizable read through the member.
	ReadError error
	// IsDiverged means that the endpoint serves another config store than the one that the Store has loaded.
	IsDiverged bool
	// The alarms apply to all members, whichever raised them.
	HasNoSpaceAlarm, HasCorruptionAlarm bool
	// UsedBytes omits the free pages of the database. QuotaBytes is 0 before etcd 3.6.
	UsedBytes, QuotaBytes int64
}

// ProbeMembers returns a report for each endpoint.
func (s *Store) ProbeMembers(ctx context.Context) []MemberReport {
	reports := make([]MemberReport, len(s.pool.members))
	probes := task.StartCalls(s.scheduler, len(reports), func(index int) MemberReport {
		return probeMember(ctx, s.scheduler, s.pool.getCheckedMember(index))
	})
	for range reports {
		index, report := probes.Next()
		reports[index] = report
	}
	return reports
}

func probeMember(ctx context.Context, scheduler task.Scheduler, member etcd.Member) MemberReport {
	read := task.StartCalls(scheduler, 1, func(int) error { return checkQuorum(ctx, member) })
	status, _ := member.GetStatus(ctx) // It is nil after an error.
	_, readError := read.Next()
	// The status has the alarms as text. The RPC that lists them writes to the Raft log.
	alarms := strings.Join(status.GetErrors(), " ")
	return MemberReport{
		Endpoint:           member.Endpoint(),
		ReadError:          readError,
		IsDiverged:         errors.Is(readError, errDivergedMember),
		HasNoSpaceAlarm:    strings.Contains(alarms, etcdserverpb.AlarmType_NOSPACE.String()),
		HasCorruptionAlarm: strings.Contains(alarms, etcdserverpb.AlarmType_CORRUPT.String()),
		UsedBytes:          status.GetDbSizeInUse(),
		QuotaBytes:         status.GetDbSizeQuota(),
	}
}

func checkQuorum(ctx context.Context, member etcd.Member) error {
	_, err := member.Get(ctx, etcd.GetRequest{Key: clusterKey})
	return err
}

// GetMemberStatus returns the status of the member with the given index into the endpoints.
func (s *Store) GetMemberStatus(ctx context.Context, index int) (*etcdserverpb.StatusResponse, error) {
	return s.pool.members[index].GetStatus(ctx)
}

// WaitForQuorum returns once a linearizable read succeeds, whether or not a cluster exists.
func (s *Store) WaitForQuorum(ctx context.Context) error {
	return s.pool.retryAdvisory(ctx, "read from the config store", checkQuorum)
}

// IsLoaded reports whether Snapshot may be called.
func (s *Store) IsLoaded() bool { return s.snapshots.getCurrent() != nil }
