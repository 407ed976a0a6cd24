//go:build e2e

package etcdmember

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The proxies acknowledge every packet and close no connection, so TCP never ends a stream.
func TestMembersCommitAfterAllRaftStreamsBecomeSilent(t *testing.T) {
	t.Parallel()
	members := startTestMembers(t, testElectionTimeout)
	canCommit := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
		defer cancel()
		_, err := members[0].client.Put(ctx, "key", "")
		return err == nil
	}
	time.Sleep(time.Second) // The streams of the last member connect.
	for _, member := range members {
		member.proxy.SilenceOpenConnections()
	}
	require.Eventually(t, canCommit, time.Minute, retryDelay)
}
