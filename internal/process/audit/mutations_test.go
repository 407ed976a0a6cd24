package audit

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestDeletionWithoutAStoredEntryIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authorizer := startAuthorizer(t, NewForwardingSink(nil, func() []string { return nil }))
		refusal := authorizer.RecordMutation(t.Context(), streamDeletion, makeStreams("a"))
		authorizer.WaitUntilRecorded(t.Context())
		var checkError error
		if refusal == nil && authorizer.Log.CountQueuedEntries() > 0 {
			checkError = errors.New("the deletion proceeds without a stored entry")
		}
		expectedfailure.RequireFailure(t, checkError, "without a stored entry")
	})
}

func TestUpdateOfTagsNeedsTheScopesWriteAndRead(t *testing.T) {
	token := &security.Token{Scopes: []security.Scope{security.ScopeWrite}}
	authorizer := &WriteAuthorizer{Log: NewLog("db1:8420"), Caller: security.Caller{Token: token}}
	require.NoError(t, authorizer.CheckPermission(pb.Mutation_KIND_POINTS))
	require.ErrorContains(t, authorizer.CheckPermission(pb.Mutation_KIND_UPDATE_TAGS), "needs read")
	token.Scopes = append(token.Scopes, security.ScopeRead)
	require.NoError(t, authorizer.CheckPermission(pb.Mutation_KIND_UPDATE_TAGS))
}
