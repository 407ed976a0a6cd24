package audit

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

func TestDeletionWithoutAStoredEntryIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authorizer := startAuthorizer(t, NewForwardingSink(nil, func() []string { return nil }))
		require.NoError(t, authorizer.RecordMutation(t.Context(), streamDeletion, makeStreams("a")))
		require.ErrorContains(t, authorizer.WaitUntilRecorded(t.Context()), "needs an audit entry")
		require.ErrorContains(t, authorizer.RecordMutation(t.Context(), streamDeletion, makeStreams("b")), "needs an audit entry")
		require.Equal(t, 1, authorizer.Log.CountQueuedEntries())
	})
}

func TestOnlyAnAttestationBeginsWithoutAStoredEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := startAuthorizer(t, NewForwardingSink(nil, func() []string { return nil })).Log
		var callCount int
		call := log.newInterceptor(nil)(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
			callCount++
			return connect.NewResponse(new(pb.AttestResponse)), nil
		})
		for range 2 {
			_, err := call(t.Context(), connect.NewRequest(&pb.SetRetentionRequest{Retention: 1}))
			require.ErrorContains(t, err, "needs an audit entry")
		}
		require.Zero(t, callCount)
		_, err := call(t.Context(), connect.NewRequest(new(pb.AttestRequest)))
		require.NoError(t, err)
		require.Equal(t, 1, callCount)
	})
}

func TestUpdateOfTagsNeedsTheScopesWriteAndRead(t *testing.T) {
	grants := []security.Grant{{Scopes: []security.Scope{security.ScopeWrite}}}
	authorizer := &WriteAuthorizer{Log: NewLog("db1:8420"), Caller: security.Caller{Grants: grants}}
	require.NoError(t, authorizer.CheckPermission(pb.Mutation_KIND_POINTS, nil))
	require.ErrorContains(t, authorizer.CheckPermission(pb.Mutation_KIND_UPDATE_TAGS, nil), "needs read")
	grants[0].Scopes = append(grants[0].Scopes, security.ScopeRead)
	require.NoError(t, authorizer.CheckPermission(pb.Mutation_KIND_UPDATE_TAGS, nil))
}

func TestPauseOfTheServerIsNoStallOfTheSink(t *testing.T) {
	t.Parallel()
	isResumed := make(chan struct{})
	authorizer := startAuthorizer(t, func(ctx context.Context, _ []series.AuditEntry) error {
		task.System.Wait(ctx, isResumed)
		return ctx.Err()
	})
	require.NoError(t, authorizer.RecordMutation(t.Context(), streamDeletion, makeStreams("a")))
	authorizer.Log.mutex.Lock() // It stops every task of the Log. The clock of synctest would stop too.
	time.Sleep(maxStoreWait)
	authorizer.Log.mutex.Unlock()
	require.NoError(t, authorizer.RecordMutation(t.Context(), streamDeletion, makeStreams("b")))
	close(isResumed)
	require.NoError(t, authorizer.WaitUntilRecorded(t.Context()))
}
