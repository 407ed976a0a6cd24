package access

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/memetcd"
	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

// runWithTokenService gives test the context of a request that the first admin token has made before any revocation.
func runWithTokenService(t *testing.T, test func(ctx context.Context, service *TokenService, adminDigest string)) {
	local, err := security.OpenLocalCredentials(t.TempDir())
	require.NoError(t, err)
	var ctx context.Context
	Policy{Identity: local.Identity, Tokens: local.Tokens}.Guard(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		ctx = context.WithoutCancel(request.Context())
	}), IgnoreRefusal).ServeHTTP(httptest.NewRecorder(), newRequest("POST /any", "Authorization", "Bearer "+local.AdminToken))
	require.NotNil(t, ctx)

	loop := virtual.NewLoop(1)
	links, members := network.New(loop, func() time.Duration { return time.Millisecond }), memetcd.NewCluster(loop, []string{"etcd"})
	host := links.AddHost()
	host.AddAddress("etcd")
	members.StartMember(0, host.NewEndpoint(loop.NewProcess("etcd")))
	node, isFinished := links.AddHost().NewEndpoint(loop.NewProcess("node")), false
	node.Process.Go(func() {
		defer loop.Stop()
		store, err := configstore.Open(node.Process.GetScheduler(), members.NewConnector(node))
		if assert.NoError(t, err) && assert.NoError(t, store.CreateCluster(ctx, 1)) && assert.NoError(t, store.Load(ctx)) {
			test(ctx, &TokenService{ConfigStore: store, File: local.Tokens}, security.HashSecret(local.AdminToken))
		}
		isFinished = true
	})
	loop.Schedule(time.Minute, loop.Stop)
	require.NoError(t, loop.Run())
	require.True(t, isFinished, "a request is blocked")
}

func newCreationRequest(t *testing.T, name string) *pb.CreateTokenRequest {
	token, _, err := security.NewToken(name, security.Grant{Scopes: []security.Scope{security.ScopeAdmin}}, 0)
	assert.NoError(t, err)
	return &pb.CreateTokenRequest{Token: pb.NewToken(token)}
}

func TestTokenThatIsRevokedAfterItsAdmissionChangesNoToken(t *testing.T) {
	runWithTokenService(t, func(ctx context.Context, service *TokenService, adminDigest string) {
		service.SaveCheckpoint = func(context.Context, *cluster.State) error { return nil }
		colleague := newCreationRequest(t, "colleague")
		_, err := service.CreateToken(ctx, colleague)
		assert.NoError(t, err)
		_, err = service.ConfigStore.Update(ctx, cluster.RevokeToken(adminDigest))
		assert.NoError(t, err)

		_, err = service.CreateToken(ctx, newCreationRequest(t, "successor"))
		assert.True(t, series.HasCode(err, series.CodeUnauthorized), "err=%v", err)
		_, err = service.RevokeToken(ctx, &pb.RevokeTokenRequest{Name: "colleague", Sha256: colleague.Token.Sha256})
		assert.True(t, series.HasCode(err, series.CodeUnauthorized), "err=%v", err)
		assert.Len(t, service.ConfigStore.Snapshot().Tokens.ByDigest, 1)
	})
}

func TestListSavesTheRevocationWhoseCheckpointHasFailed(t *testing.T) {
	runWithTokenService(t, func(ctx context.Context, service *TokenService, _ string) {
		var saved *cluster.State
		failure := errors.New("the object store is down")
		service.SaveCheckpoint = func(_ context.Context, state *cluster.State) error {
			saved = state
			return failure
		}
		created := newCreationRequest(t, "lost")
		_, _ = service.CreateToken(ctx, created)
		_, err := service.RevokeToken(ctx, &pb.RevokeTokenRequest{Name: "lost", Sha256: created.Token.Sha256})
		assert.ErrorContains(t, err, "a restore could undo it")
		_, err = service.ListTokens(ctx, &pb.ListTokensRequest{SavesCheckpoint: true})
		assert.ErrorContains(t, err, "a restore could undo it")

		saved, failure = nil, nil
		_, err = service.ListTokens(ctx, &pb.ListTokensRequest{SavesCheckpoint: true})
		assert.NoError(t, err)
		assert.True(t, saved != nil && saved.Tokens.IsRevoked[created.Token.Sha256])
	})
}
