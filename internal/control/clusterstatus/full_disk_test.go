package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
)

func TestEmptyReplicaOnAFullDiskIsAProblem(t *testing.T) {
	o := observeHealthyCluster()
	o.replicas[makeReplicaID(0)].Usage = &pb.JournalUsage{}
	problems := o.summarize().Problems
	require.Len(t, problems, 1)
	require.Equal(t, "journal_full", problems[0].Code)
}
