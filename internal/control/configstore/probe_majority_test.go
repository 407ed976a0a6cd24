package configstore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
)

// electingMember reports status at once, and answers a read after a second.
type electingMember struct {
	*delayedMember
	status *etcdserverpb.StatusResponse
}

func (m electingMember) GetStatus(context.Context) (*etcdserverpb.StatusResponse, error) {
	return m.status, nil
}

func TestWaitForMajority(t *testing.T) {
	type statuses = []*etcdserverpb.StatusResponse
	for name, test := range map[string]struct {
		statuses statuses
		expected time.Duration
	}{
		"the leader has just failed": {statuses{nil, {Leader: 1}, {Leader: 1}}, 0},
		"a minority answers":         {statuses{nil, nil, {Leader: 1}}, time.Second},
		"no leader is known":         {statuses{{}, {}, {}}, time.Second},
		"one is a learner":           {statuses{nil, {Leader: 1}, {Leader: 1, IsLearner: true}}, time.Second},
		"a single endpoint":          {statuses{{Leader: 1}}, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var members []etcd.Member
			for _, status := range test.statuses {
				members = append(members, electingMember{&delayedMember{readLatency: time.Second}, status})
			}
			require.Equal(t, test.expected, measureRequest(t, openMembers(t, members...).WaitForMajority), name)
		})
	}
}
