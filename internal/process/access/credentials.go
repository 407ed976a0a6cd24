package access

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/process/signin"
	"github.com/phasordb/phasordb/series"
)

// Mirror is a server's copy of the config store. Reading it needs no quorum.
type Mirror interface {
	// FindState returns nil until the server has loaded a state.
	FindState() *cluster.State
}

// SwitchedMirror is the Mirror of a process that can replace its store. It keeps the last state of the previous one until the next has loaded.
type SwitchedMirror struct {
	store, previous atomic.Pointer[configstore.Store]
}

// SetStore makes m follow store.
func (m *SwitchedMirror) SetStore(store *configstore.Store) {
	if current := m.store.Load(); current != nil && current.ClusterID() != 0 {
		m.previous.Store(current)
	}
	m.store.Store(store)
}

// FindState implements Mirror.
func (m *SwitchedMirror) FindState() *cluster.State {
	for _, store := range []*configstore.Store{m.store.Load(), m.previous.Load()} {
		if store != nil && store.ClusterID() != 0 {
			return store.Snapshot()
		}
	}
	return nil
}

// IsFinalized reports whether the cluster is known to have format version 5, and so no server of release 0.4.0.
func IsFinalized(mirror Mirror) bool {
	state := mirror.FindState()
	return state != nil && state.Permits(cluster.FormatVersion5)
}

// authenticateSecret returns the identity and the grants of a secret.
func (p Policy) authenticateSecret(ctx context.Context, secret string) (actor string, _ []security.Grant, _ error) {
	if secret == "" {
		return "", nil, series.Errorf(series.CodeUnauthorized, "the request has no token: pass --token-file, or the header Authorization: Bearer TOKEN")
	}
	if p.Provider != nil && signin.IsProviderToken(secret) {
		return p.Provider.Authenticate(ctx, secret)
	}
	token, err := p.findToken(secret)
	if err != nil {
		return "", nil, err
	}
	if token.IsExpired(time.Now()) {
		return "", nil, series.Errorf(series.CodeUnauthorized, "token %q expired at %s", token.Name, token.ExpiresAt.Format(time.RFC3339))
	}
	return "token:" + token.Name, []security.Grant{token.GetGrant()}, nil
}

var errUnknownToken = series.Errorf(series.CodeUnauthorized, "the token is unknown or revoked")

func newUnverifiedError(cause string) error {
	return series.Errorf(series.CodeUnavailable, "the server cannot verify the token, because %s; retry, or use --tls-dir on a server machine", cause)
}

type tokenSecretKey struct{}

// getTokenDigest returns the hash of the token of the request of ctx, or "".
func getTokenDigest(ctx context.Context) string {
	secret, isSet := ctx.Value(tokenSecretKey{}).(string)
	if !isSet {
		return ""
	}
	return security.HashSecret(secret)
}

// findToken searches the config store, and then the tokens file. Only the config store knows whether a token of the file is revoked.
func (p Policy) findToken(secret string) (security.Token, error) {
	if p.Cluster != nil {
		state, digest := p.Cluster.FindState(), security.HashSecret(secret)
		switch {
		case state == nil:
			return security.Token{}, newUnverifiedError("it has not read the config store yet")
		case state.Tokens.IsRevoked[digest]:
			return security.Token{}, errUnknownToken
		case !state.IsUsed(): // Coordinators that have lost their disks create such a state.
			return security.Token{}, newUnverifiedError("the config store is new or awaits a restore")
		}
		if token, isFound := state.Tokens.ByDigest[digest]; isFound {
			return token, nil
		}
	}
	token, isFound := p.Tokens.Lookup(secret)
	isOutdated := p.Tokens.IsOutdated()
	if !isFound && !isOutdated {
		token, isFound = p.Tokens.Lookup(secret) // The file may have become usable between the two calls.
	}
	switch {
	case isOutdated:
		return token, series.Errorf(series.CodeUnavailable, "the server cannot verify the token, because its tokens file is missing or invalid")
	case isFound:
		return token, nil
	default:
		return token, errUnknownToken
	}
}
