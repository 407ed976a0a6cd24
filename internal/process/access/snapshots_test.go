package access

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/security"
)

type countingSnapshots struct {
	pbconnect.SnapshotServiceHandler
}

func (countingSnapshots) CreateSnapshot(context.Context, *pb.CreateSnapshotRequest) (*pb.Snapshot, error) {
	return &pb.Snapshot{Cost: &pb.SnapshotCost{StreamCount: 7}}, nil
}

func TestCreatedSnapshotHasCountsOnlyForAReaderOfAllStreams(t *testing.T) {
	write, read := security.Grant{Scopes: []security.Scope{security.ScopeWrite}}, []security.Scope{security.ScopeRead}
	hasCounts := func(grants ...security.Grant) bool {
		ctx := security.WithCaller(t.Context(), security.Caller{Actor: "oidc:ana", Grants: grants})
		snapshot, err := SnapshotGuard{countingSnapshots{}}.CreateSnapshot(ctx, &pb.CreateSnapshotRequest{Name: "event"})
		require.NoError(t, err)
		return snapshot.Cost != nil
	}
	require.False(t, hasCounts(write))
	require.False(t, hasCounts(write, security.Grant{Scopes: read, Prefixes: security.Prefixes{"sub7/"}}))
	require.True(t, hasCounts(write, security.Grant{Scopes: read}))
	require.True(t, hasCounts(), "a certificate")
}
