package audit

import (
	"errors"
	"testing"
	"testing/synctest"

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
	var checkError error
	if authorizer.CheckPermission(pb.Mutation_KIND_UPDATE_TAGS) == nil {
		checkError = errors.New("the scope write alone permits the update")
	}
	expectedfailure.RequireFailure(t, checkError, "write alone")
}
