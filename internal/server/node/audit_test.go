package node

import (
	"context"
	"testing"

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
		p := f.connectWithHello(&pb.WriteHello{Producer: 1, Generation: 1, FirstGeneration: 1, NumbersMutations: true}, 1)
		p.writePoint(1)
		p.deleteStream()
		require.True(t, p.lastResponse.Load().FailsAuditedMutations)
		p.input <- &pb.WriteRequest{FollowsRefusal: true}
		p.writePoint(2)
		require.Equal(t, 2, p.getDurableCount())
		f.requireTimes(1, 2)
	})
}
