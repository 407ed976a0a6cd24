package node

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/node/ingest"
	"github.com/phasordb/phasordb/series"
)

type stalledAuthorizer struct{ ingest.Authorizer }

func (stalledAuthorizer) WaitUntilRecorded(context.Context) error {
	return series.Errorf(series.CodeUnavailable, "the object store fails")
}

func TestRefusedDeletionIsNotJournaledAndBlocksNoWrite(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		f.authorizer = stalledAuthorizer{ingest.Unrestricted}
		p := f.connectWithHello(&pb.WriteHello{Producer: 1, Generation: 1, FirstGeneration: 1}, 1)
		p.writePoint(1)
		p.deleteStream()
		require.True(t, p.lastResponse.Load().FailsAuditedMutations)
		p.input <- &pb.WriteRequest{FollowsRefusal: true}
		p.writePoint(2)
		require.Equal(t, 2, p.getDurableCount())
		f.requireTimes(1, 2)
	})
}

// slowAuthorizer stores no entry before the session ends.
type slowAuthorizer struct{ ingest.Authorizer }

func (slowAuthorizer) WaitUntilRecorded(ctx context.Context) error {
	<-ctx.Done()
	return series.AsError(ctx.Err())
}

func TestStoppingNodeLeavesADeletionToItsRetry(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		f.authorizer = slowAuthorizer{ingest.Unrestricted}
		p := f.connectWithHello(&pb.WriteHello{Producer: 1, Generation: 1, FirstGeneration: 1}, 1)
		p.deleteStream()
		f.stop()
		<-p.ctx.Done()
		synctest.Wait()
		require.Equal(t, series.CodeUnavailable, p.getRefusalCode())
		require.False(t, p.lastResponse.Load().FailsAuditedMutations)
		require.Zero(t, p.getDurableCount())
	})
}
