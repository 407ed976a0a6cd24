package clusterstatus

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestAdvisoryNamesTheSmallestDomainWithAMajority(t *testing.T) {
	for name, test := range map[string]struct {
		replicas, coordinators string
		etcdMemberCount        int
		isEtcdExternal         bool
		expected               string
	}{
		"unknown locations": {coordinators: "a b c"},
		"one host":          {replicas: "a a a", coordinators: "a a a"},
		"no racks":          {replicas: "a b c", coordinators: "a b c"},
		"one rack":          {replicas: "r/a r/b r/c", coordinators: "r/a r/b r/c"},
		"three sites":       {replicas: "x/r/a y/r/a z/r/a", coordinators: "x/r/a y/r/a z/r/a"},
		"one coordinator":   {replicas: "a b c", coordinators: "a"},
		"external etcd":     {replicas: "a b c", coordinators: "a a b", isEtcdExternal: true},
		"two of five down":  {replicas: "a b c", coordinators: "a a b", etcdMemberCount: 5},
		"shared host": {replicas: "r/a r/a q/c", coordinators: "p/a q/b r/c",
			expected: "host r/a holds 2 of the 3 members of journal group g"},
		"shared rack": {replicas: "p/a q/b r/c", coordinators: "q/a r/b r/c", expected: "rack r holds 2 of the 3 coordinators"},
		"shared site": {replicas: "x/p/a x/q/b x/r/c", coordinators: "y/p/a", expected: "site x holds 3 of the 3 members"},
	} {
		t.Run(name, func(t *testing.T) {
			o := observeHealthyCluster()
			o.members, o.registry.Candidates = make([]configstore.MemberReport, max(test.etcdMemberCount, 1)), nil
			for member, location := range strings.Fields(test.replicas) {
				o.state.Replicas[makeReplicaID(member)].Location = cluster.Location(location)
			}
			for index, location := range strings.Fields(test.coordinators) {
				candidate := &pb.CandidateRecord{Address: strconv.Itoa(index), Location: location}
				o.registry.Candidates = append(o.registry.Candidates, candidate)
			}
			if test.isEtcdExternal {
				o.registry.Coordinators = []configstore.Registration{{}}
				o.isRunning[configstore.Registration{}] = true
			}
			status := o.summarize()
			require.True(t, status.Healthy)
			if test.expected == "" {
				require.Empty(t, status.Advisories)
				return
			}
			require.Len(t, status.Advisories, 1)
			require.Contains(t, status.Advisories[0].Message, test.expected)
		})
	}
}
