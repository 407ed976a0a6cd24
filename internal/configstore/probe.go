package configstore

import (
	"context"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// MemberReport is the result of a probe of one etcd member.
type MemberReport struct {
	Endpoint string
	// ReadError is the error of a linearizable read through the member.
	ReadError error
	// The alarms apply to all members, whichever raised them.
	HasNoSpaceAlarm, HasCorruptionAlarm bool
	// UsedBytes omits the free pages of the database. QuotaBytes is 0 before etcd 3.6.
	UsedBytes, QuotaBytes int64
}

// ProbeMembers returns a report for each endpoint.
func (s *Store) ProbeMembers(ctx context.Context) []MemberReport {
	reports := make([]MemberReport, len(s.members))
	var probes sync.WaitGroup
	for index, member := range s.members {
		report := &reports[index]
		report.Endpoint = member.Endpoints()[0]
		probes.Go(func() { _, report.ReadError = member.Get(ctx, clusterKey) })
		probes.Go(func() {
			status, err := s.GetMemberStatus(ctx, index)
			if err != nil {
				return
			}
			// The status has the alarms as text. The RPC that lists them writes to the Raft log.
			alarms := strings.Join(status.Errors, " ")
			report.HasNoSpaceAlarm = strings.Contains(alarms, etcdserverpb.AlarmType_NOSPACE.String())
			report.HasCorruptionAlarm = strings.Contains(alarms, etcdserverpb.AlarmType_CORRUPT.String())
			report.UsedBytes, report.QuotaBytes = status.DbSizeInUse, status.DbSizeQuota
		})
	}
	probes.Wait()
	return reports
}

// GetMemberStatus returns the status of the member with the given index into the endpoints.
func (s *Store) GetMemberStatus(ctx context.Context, index int) (*etcdserverpb.StatusResponse, error) {
	return etcdserverpb.NewMaintenanceClient(s.members[index].ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{})
}

// WaitForQuorum returns once a linearizable read succeeds, whether or not a cluster exists.
func (s *Store) WaitForQuorum(ctx context.Context) error {
	return s.retryAdvisory(ctx, "read from the config store", func(ctx context.Context, member *clientv3.Client) error {
		_, err := member.Get(ctx, clusterKey)
		return err
	})
}
