package etcdmember

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Member 1 recovers from 2, 3 and 4. The log of 4 has changes that it has not applied.
func TestCheckDonors(t *testing.T) {
	newChange := func(kind raftpb.ConfChangeType, id uint64) *raftpb.Entry {
		data, err := proto.Marshal(&raftpb.ConfChange{Type: &kind, NodeId: &id})
		require.NoError(t, err)
		return &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: data}
	}
	type entries = []*raftpb.Entry
	for name, test := range map[string]struct {
		unapplied entries
		expected  string
	}{
		"no change":                   {entries{{Data: []byte("put")}}, ""},
		"new learner":                 {entries{newChange(raftpb.ConfChangeAddLearnerNode, 7)}, ""},
		"removal of the member":       {entries{newChange(raftpb.ConfChangeRemoveNode, 1)}, ""},
		"removal of an absent member": {entries{newChange(raftpb.ConfChangeRemoveNode, 6)}, ""},
		"removal of a donor":          {entries{newChange(raftpb.ConfChangeRemoveNode, 2)}, "3 of the 5 voters"},
		"promotion":                   {entries{newChange(raftpb.ConfChangeAddNode, 7)}, "4 of the 7 voters"},
		"two changes":                 {entries{newChange(raftpb.ConfChangeRemoveNode, 6), newChange(raftpb.ConfChangeRemoveNode, 5)}, "2 changes"},
	} {
		t.Run(name, func(t *testing.T) {
			var reports []donorReport
			voterIDs := []uint64{1, 2, 3, 4, 5, 6}
			for _, id := range voterIDs[1:4] {
				reports = append(reports, donorReport{MemberID: id, Voters: map[string]uint64{"own": 1}, Memberships: [][]uint64{voterIDs}})
			}
			require.ErrorContains(t, checkDonors("own", reports[:2]), "4 of the 6 voters")
			require.ErrorContains(t, checkDonors("other", reports), "does not list other")
			var err error
			if reports[2].Memberships, err = listPossibleMemberships(voterIDs, test.unapplied); err == nil {
				err = checkDonors("own", reports)
			}
			if test.expected == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expected)
			}
		})
	}
}
